# An added router got a running router's address

**Found by** a model that tested 0.6.0.

**How it showed.** The inventory numbered the routers by the rows of the new scenario, in which the added site was second. `prepare` and `commit` accepted it, and the router could not start.

**Cause.** Added routers follow the deployed ones, which the guide did not say, and nothing checked the address.

**Fix.** `prepare` refuses an address that a deployed node has, and names the added router.

**Test.** `test_site_is_added_and_removed` in `tests/ops/operations/test_added_site.py`.
