# The report of a new pair made planning fail

**Found by** a model, while it fixed [the even division](even-division-throttles-busy-router.md). 0.6.0 has the same code.

**How it showed.** `planning of cycle 1 failed: log_deviation[1] is nan`. The slice kept its last plans until that pair's first counter read.

**Cause.** A router's report of a step counts as a measurement. If the pair had never been read, the age of its last read was NaN, and so was its deviation.

**Fix.** Only a positive age adds variance.

**Test.** `test_a_report_of_a_pair_without_any_read_gives_a_finite_deviation`.
