# Ambiguous traffic files were read wrongly

Found by models that tested the commands.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An export that contains another was summed: 54 Gbps for 33. Two equal routers could count once. | Only the number of repeated polls decided. | The rows are routers if their sum continues the adjacent rates. They are an overlap if the single polls are too many for missed ones. The rest is refused. |
| A shared poll with rounded or incomplete copies was summed. | Copies had to be identical. | Rounded copies count once. Others are refused. |
| Evenly spaced routers were separate polls, at a fraction of the rate. | Only the times decided. | A router column gives the interval. Without one, alternating rates are refused. |
| A short, sparse export got too long an interval. | Its times also fit staggered or late polls. | Refused. |
| A pair that is polled less often was 0 between its rows. | A periodic job has the same rows. | Refused. |
| A row with `#` was an error, an unknown site, or traffic. | Only topologies had comments. | It is a comment, or refused where an ignored cell may own the `#`. |
| A column such as `uptime` or `last_seen` made a file invalid. | Any two time-like values of a pair counted as polls. | They must belong to one router and class, under a header that may be a time's. |

Each refusal names an option that selects either meaning. It replaces a result only where two networks give the same file.

**Cost.** Some files that were read correctly now need the option. Of generated files, that is 15% of the short, sparse exports and 2.5% of
the staggered polls. So does each file with unnamed routers whose varying rates are exactly equal.

**Open.** Unnamed, evenly spaced routers with similar rates give the rows of one router that is polled more often, and to refuse those would
refuse most files. So do unequal ones in under 24 rows, unless their interval is 300 s. Likewise, an export without any odd bin has twice the interval.

**Failed attempt.** Refusing every file whose rows all occur twice also refused two routers of one constant rate. The rates must now vary.
Spaced routers were first assigned to a fixed grid. A model that tested this found a peak of 120 Gbps for 80 where the poller drifted, so their steps are counted.

Accepting a periodic pair with only three rows as idle between them removed 5 refusals among 750 generated flow exports. It also turned 28 refusals among 250 files with a slower
poller into wrong rates, so it was undone: both have the same rows.

Sorted exports of constant rates that overlap in over half of their polls are summed. Refusing them if the polls at both ends are single
also refused two routers that each missed one poll, and was undone.

**Tests.** `tests/ops/formats/test_edited_files.py`, `test_poll_times.py`, and the case `contained-export-is-summed`.
