# The report of a new pair made planning fail

**Found by** a model, while it fixed [the even division](even-division-throttles-busy-router.md). Another model found it independently, on processes. 0.6.0 has the same code.

**How it showed.** `planning of cycle 1 failed: log_deviation[1] is nan`. The slice kept its last plans until that pair's first counter read. A new pair got 1.6 of 90 Gbps for 10 s, and the drain of an added router timed out.

**Cause.** A router's report of a step counts as a measurement. If the pair had never been read, the age of its last read was NaN, and so was its deviation.
A job that had failed also dropped its requests, so a drain or a failure then waited for a change of traffic or for the next cycle.

**Fix.** Only a positive age adds variance. A failed job is repeated after 10 s, when there is another read.

**Test.** `test_a_report_of_a_pair_without_any_read_gives_a_finite_deviation`, `test_a_failed_solve_is_repeated_without_any_further_change`, and the case `tools/first-traffic-of-a-pair-fails-planning`.
