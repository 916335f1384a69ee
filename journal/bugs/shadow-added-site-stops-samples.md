# A shadow cluster took no sample after a site was added

Found by a model that tested the running cluster.

- **Symptom:** Samples stopped for good, also after a restart with the new topology.
- **Cause:** The supervisor and the replayers took their sites from the first deployment.
- **Fix and cost:** They take those of the topology on the command line. Until the restart, each cycle says why it
  has no sample: the running replayers cannot map the new site's series.
- **Test:** `tests/shadow/test_shadow_command.py`.
