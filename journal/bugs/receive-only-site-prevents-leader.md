# Sites with only inbound links kept a slice from electing a leader

**Found by.** A model that tested the running cluster.

**How it showed.** Without any fault, both instances of a slice stayed standbys if such sites held most of its votes.

**Cause.** The controller followed only the arcs with capacity, so such a router was neither reached nor disconnected. By the same mistake, it revoked an unresponsive router with only outbound links, which still sent traffic.

**Fix.** For elections, a bundle connects its ends if either direction has capacity.

**Test.** The two tests with `only_receives` and `only_sends` in their names in `tests/controller/test_generations.py`, and the case `receive-only-site-prevents-leader`.
