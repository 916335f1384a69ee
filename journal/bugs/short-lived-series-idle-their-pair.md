# Short-lived series made their pair idle

Found by a model that tested the running cluster and its commands.

- **Symptom:** If a series of a pair started or ended every 4 scrapes, `shadow` kept an old rate for 144 polls, and then offered 0 of 40 Gbps.
  Frequent resets did the same. Release 0.4.0 was right.
- **Cause:** The common span needs valid increments of all series, and the first and last steps of a series are not valid.
- **Fix:** If no valid span ends within 12 updates, each series' adjacent increments stand for its missing ones. Small series that
  have ended no longer count beside their successors. After an outage, a pair waits until all of its returning series can have a rate.
- **Cost:** A series counts as ended only 12 polls after its last sample, so such a pair follows a change 12 to 24 polls late.
  A start reads the long window if any series has just ended. A series with under four samples still adds nothing.
- **A regression:** The first version also filled the time in which a series was absent before it restarted at 0. Two paths that took turns counted twice
  (`clients/recreated-series-count-twice`).
- **Test:** `test_a_pair_is_followed_while_its_counters_keep_restarting` in `tests/shadow/prometheus/test_generated_counters.py`, the tests after it,
  and the case `clients/short-lived-series-idle-their-pair`.
