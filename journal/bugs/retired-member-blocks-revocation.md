# A retired member kept a cut-off router from being revoked

**Found by.** A model that tested the running cluster.

**How it showed.** A site's only bundle failed, except for a member of capacity 0. Its slice carried 68% of the optimum until the heal.

**Cause.** A router echoed a generation only while a bundle was wholly down, and the retired member kept its signal. The controller judges by capacity, so it waited for that echo.

**Fix.** A router echoes while any of its links is down.

**Cost.** A router with a partly failed bundle floods one more advertisement per generation.

**Test.** `test_router_whose_bundles_keep_only_a_retired_member_is_revoked` in `tests/controller/test_generations.py`, and the case `retired-member-blocks-revocation`.
