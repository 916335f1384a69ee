# A migration to classes tripled the traffic of a shadow report

Found by a model that tested the running cluster.

- **Symptom:** 60 Gbps were reported as 180.
- **Cause:** The rates without classes were broadcast to the three classes of the new deployment.
- **Fix and cost:** The migration is refused. The guide already required another `--output` for other classes, since
  the stored samples have no class. A directory that 0.4.0 migrated in this way keeps wrong samples, and must be created again.
- **Test:** `tests/shadow/test_shadow_command.py`.
