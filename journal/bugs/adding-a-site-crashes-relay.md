# Adding a site crashed a relay

**Found by.** A model that tested the running cluster.

**How it showed.** `migrate prepare` ended the relay with an `IndexError`. If the site was adjacent, pricing failed and the slice lent nothing for a lease.

**Cause.** The relay replaced its tables at once, but its pricing rounds only once it had the added router's rates. It also missed a change of topology that left the shares' array equal.

**Fix.** When the number of sites or links changes, the relay stops using the rounds, and keeps them only for their prices. It discards a queued message of a removed site.

**Cost.** None.

**Test.** `tests/router/shares/test_changed_topology.py`.
