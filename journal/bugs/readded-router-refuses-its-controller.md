# A router that was added to another slice refused its controller

**Found.** A model that tested the running cluster added a site, went back, started its router again, and added the site to the other slice. The
router got no plan until its next restart.

**Cause.** It authorized the controller of the slice that it had at its start.

**Fix.** It authorizes that of the deployment that it has loaded. Exiting instead would have needed a supervisor.

**Cost.** None.

**Test.** `test_running_router_follows_its_site_to_another_slice` in `tests/ops/operations/test_added_site.py`.
