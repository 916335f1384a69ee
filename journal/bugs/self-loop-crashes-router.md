# A self-loop crashed its router

**Found by** a model that tested the running cluster.

**Symptom.** The router of a site with a self-loop exited at each start. `simulate` reported 58% of central and a false excess over the shares.

**Cause.** An owner's tables have a column for both arcs of a self-loop, and the data plane has no port for them.

**Fix.** `ShareOwner.compute_policer_share` returns only the columns of ports. Removing the arcs from the tables would change the share messages
during an upgrade.

**Test.** `tests/test_self_loops.py`.
