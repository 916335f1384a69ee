# An added site without links or an address blocked all commands

Found by a model that tested the running cluster and its commands.

- **Symptom:** `prepare` accepted a deployment with a planned site that had no circuit and no router. After the commit, a controller and every
  maintenance command exited with "node router-6 is not in the inventory".
- **Cause:** Only the neighbours of an added router checked that the inventory had it, and this site had none.
- **Fix:** `prepare` refuses a deployment that adds a router without an address, and names `--inventory`.
- **Test:** `test_site_is_added_and_removed` in `tests/ops/operations/test_added_site.py`, and the case `maintenance/site-without-links-blocks-commands`.
