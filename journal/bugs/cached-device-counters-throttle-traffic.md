# Cached counters made a headend throttle constant traffic

**Found by.** A model that tested 0.6.0.

**How it showed.** With counters that were refreshed in turn every 2 s, the rate limits admitted 80% of traffic that fitted.

**Cause.** The agent read an unchanged counter as idle, and a refresh as a burst.

**Fix.** Until any counter has changed in two successive polls, each rate is measured between its counter's changes and holds for two refresh periods. That period is the device's, so the first change after a pause is no burst. No rate is reported until the period is known, since a partial set would make the other pairs look idle.

**Cost.** A device with both live and cached offered counters counts as live.

**Test.** `tests/router/test_cached_counters.py`.
