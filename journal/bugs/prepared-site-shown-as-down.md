# `events` listed an outage of a site that was only prepared

**Found by.** A model that tested the running cluster.

**Symptom.** 40 s after a `prepare` that added a site, its router was shown as down since cycle 0.

**Cause.** Prepared neighbours time it out, and an outage without records starts at the epoch.

**Fix.** Such an outage starts at the first commit of the site.

**Test.** `test_an_added_router_is_down_only_from_its_commit`, and the case `prepared-site-shown-as-down`.
