# A relay that was briefly short of CPU time ended its slice's loans

**Found by.** A model that traced [the missed cycles of an audit](combined-faults-lose-throughput.md).

**How it showed.** The repairs after a fault made a hub's timers late for about 2 s. That hub was a relay, and its slice then lost a fifth of its traffic for 10 to 25 s.

**Cause.** An overloaded relay discarded its prices at once, and an overload lasts at least 8 s. So the loans ended just when a failure had made them necessary, and every slice replanned twice.

**Fix.** The relay stops pricing only when the overload has lasted a share lease. Until then it bids every 2 s, with its other share work.

**Cost.** One bid per 2 s for up to 40 s. The other relays count it as late meanwhile. On a ring, a lender had its loan back after 15 to 25 s instead of 12 s.

**Rejected.** Never stopping kept the loans under a lasting overload too, but the other relays' prices never settled, and they computed up to 12 times as many bids as without an overload.

**Test.** `test_a_short_overload_ends_no_loan` in `tests/router/test_overload.py`.
