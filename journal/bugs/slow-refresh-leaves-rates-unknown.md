# A cache with slow refreshes never had a rate

**Found by.** A model that tested the fix for [gaps in the polls](gap-in-polls-makes-cached-counters-live.md), which had caused it. It was in no release.

**How it showed.** A device refreshed its counters in the first read after its cache had expired, which took 0.3 s longer than the other reads.
When traffic moved between two policies, the headend kept its limits and admitted 62.5% (2 of 2 runs). With fast refreshes it admitted all within 6 s.

**Cause.** Every change arrived in a poll above 2.5 times the median, so each counted as a gap, and the rates stayed unknown.
With uneven polls, a change could also count as following a gap only later, when the median had fallen. The bytes of two periods then counted as one period's.

**Fix.** The median is of the polls that had a change. The change after a gap counts only its own bytes.
The first three polls count in any case: without them, early gaps made 28 of 80 simulated caches count as live, against 9 before and now.

**Test.** `tests/router/test_cached_counters.py`: `test_a_cache_whose_refreshes_delay_their_polls_has_rates` and `test_uneven_polls_never_count_two_refreshes_as_one`; the case `connectors/slow-refresh-leaves-rates-unknown`.
