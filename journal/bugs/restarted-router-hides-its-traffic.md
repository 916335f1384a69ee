# The check of a drain believed a restarted router's zero traffic

**Found.** A model that tested the running cluster saw a restarted router report no traffic for 0.6 to 1.4 s. None of its 16 drains hit that interval.

**Cause.** The prediction took a responding router's rates as measured.

**Fix.** A router whose rates and counters are all zero counts with its forecast.

**Cost.** So does a site that has traffic in its history, but has sent nothing since its router started.

**Test.** `test_router_that_has_counted_no_traffic_yet_counts_with_its_forecast` in `tests/ops/operations/test_guard.py`.
