# A controller without an added router's address exited

**Found by.** A model that tested the running cluster.

**How it showed.** `commit` succeeded, and the controller exited with "node router-6 is not in the inventory".

**Cause.** It fetched the inventory only if a file was missing. A router's share stream to such an address failed likewise.

**Fix.** `prepare` sends the added addresses with the files. A controller treats a missing address as a missing file. A router drops share messages for it, and fetches it from a mirror.

**Cost.** None.

**Test.** `tests/ops/operations/test_added_site.py`, also with `--gnmi-reads`, where a controller calls every router.

With that option, the controller of another slice exited too: the case `operations/gnmi-controller-lacks-added-address`.
