# A corrected address was ignored

**Found by.** A model that tested the running cluster.

**How it showed.** After a cancelled addition, `prepare --inventory` succeeded and kept the cancelled site's address.

**Cause.** Existing entries always prevailed, in the operator's file and on the nodes.

**Fix.** The CSV prevails for the routers that the target adds. The nodes store those entries, and neighbours reconnect. After the slice's commit, another address is refused. A node that is down during the correction keeps the old address until a step with `--inventory` reaches it.

**Cost.** None.

**Test.** `tests/ops/operations/test_added_site.py`.
