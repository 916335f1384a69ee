# A controller with a restored inventory exited at every start

**Found by.** A model that tested the running cluster.

**How it showed.** After a restore from before a site was added, the controller exited with status 2.

**Cause.** Its cached selection needed an address that the restored `inventory.json` lacked.

**Fix.** It starts on the first deployment, and [fetches the address](stale-inventory-crashes-nodes.md).

**Cost.** None.

**Test.** `tests/ops/operations/test_added_site.py`.
