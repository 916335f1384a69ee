# A short read failure misdated cached counters for a minute

**Found by.** A model that tested this release.

**How it showed.** A device refreshed its counters every 30 s, and was unreadable for 3 s across a refresh. The controller then overestimated its traffic, and dropped up to 7 Gbps of another router's.

**Cause.** A change after a gap made the agent forget the refresh interval, so for two refreshes it served old values with the present time.

**Fix.** It keeps the interval, and dates that change by the phase of the refreshes.

**Left.** A restarted agent still needs two refreshes to learn the interval. `--gnmi-cache-seconds` covers that.

**Test.** `tests/router/test_counter_refreshes.py`.
