# A lender with repeated steps stayed at its minimum

Found by a model that tested the running cluster. It was a regression from [reporting steps](periodic-burst-loses-to-flood.md), and is in no release.
That change was later undone, and with it this fix and its tests.

**Symptom.** A lender's traffic halved every 15 s and recovered gradually. It admitted 64% of it. With sudden rises and gradual falls, a cycle carried 78% of central.

**Cause.** Each step made the router ignore its next two readings, and only steps changed the rate meanwhile. So the gradual part was never seen.

**Fix.** A pair follows every change of the meter while its readings may be ignored. That alone made loans follow noise, always one step late. So a pair
with three steps between two readings is left to its readings, unless it doubles or halves.

Simulated for 300 s. Each cell has the percent of the link that is used, and the percent of the lender's traffic that is admitted.

| The lender's traffic | Without reported steps | Following the meter | And ignoring fluctuations |
| --- | --- | --- | --- |
| sudden falls | 95; 92 | 97; 98 | 97; 98 |
| sudden rises | 94; 94 | 94; 95 | 94; 95 |
| 20% of noise in every second | 95; 93 | 95; 89 | 95; 93 |

**Tests.** `test_loans_follow_the_gradual_changes_between_repeated_steps` and `test_loans_do_not_follow_fluctuations_of_one_second`.
