# `status` listed a removed router as unreachable

**Found.** A model that tested the running cluster added a site, and went back.

**Cause.** The poll covers the inventory, which keeps the router's address for another attempt.

**Fix.** A silent router that the running deployment lacks is left out. One that still responds is reported as before.

**Test.** `test_site_is_added_and_removed`.
