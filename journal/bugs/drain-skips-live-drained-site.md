# `drain` skipped a drained site that still sent traffic

**Found.** A model that tested the running cluster cut a drained site's router off from the operator, and drained one of its links. The
command returned while the link carried 60 Gbps.

**Cause.** The wait skipped every drained site that did not respond.

**Fix.** It shares the migration's rule: such a site is skipped only if no responding router accepts its traffic. A drain of only that
site does not need it, since no router transits itself.

**Cost.** None.

**Test.** `test_drain_waits_for_a_drained_site_whose_traffic_a_neighbour_accepts` in `tests/ops/operations/test_drain.py`. A test in
`tests/ops/operations/test_intent.py` asserted the old rule, and now asserts this one.
