# One late read made cached counters count as live

**Found by.** A model that reviewed the fixes of drivers.

**How it showed.** A device that refreshed its counters in turn every 2 s left a read unanswered for about 3 s. From then on, the rate limits admitted 82% of constant traffic that fitted, against 100% before.

**Cause.** The agent dated every change by its poll. After a gap all counters had changed, and one of them changed again in the next poll, which is the test for live counters. A shorter gap shortened the measured period for good.
A site that a migration added also made all counters look idle for one period.

**Fix.** A poll interval above 2.5 times the recent median is a gap. Its changes give no period and no rate, and the next change counts as one period's. New shapes start without a period.

**Test.** `tests/router/test_cached_counters.py`: `test_a_gap_in_the_polls_changes_no_rate` and `test_no_counter_looks_idle_after_a_site_is_added`; the case `connectors/cached-device-counters-throttle-traffic` with `--gaps`.
