# A second reading of the share protocol's speed-ups

A model that had not written them read e994700d, 20c71363, 116b8bc9, 18b032f9, aa273edd and 9a7d1e0a. It ran the simulation on the first three, and only read the others. It tested nothing on processes, and nothing beside a 0.6.0 router.

## What was checked

| Question | Method | Result |
| --- | --- | --- |
| Does the agent skip work that would have changed something? | After each change of its inputs, a wrapper forced the view, the cuts, the advertisements and the shares to be recomputed, and compared them. 39 random schedules, 8,400 changes | One difference: a relay kept its probe for one more step. It changed no share |
| Can a new wait last for ever? | Reading: the settling time of a job, the wait for answers, the extended round | Each has a bound. A relay that changes its digest can delay each publication of the others by 2 to 10 s |
| Can fewer updates overload a link? | Reading: a member that gets no update acknowledges nothing, so its owner keeps the reservation | No |
| Does 0.6.0 accept `SliceClaims.links_digest`? | Reading: the struct is a map, whose unknown keys are ignored, and a missing digest is 0 | Yes |
| Can an arc that keeps its shares starve a slice, or suspend a healthy one? | Reading: kept shares sum to at most 1, and cover every retained, held and claimed share. A relay measures a shortfall against its claims and its provisioned shares | No. A slice can have a tenth less than its new share with headroom, and shares now depend on their history |

## Found

Both concern how long an overloaded router stays on the floor, on the ring of six routers. Neither overloads a link.

| Case | Before | After |
| --- | --- | --- |
| Two routers start alone | 7.5 s | 45.5 s |
| Three routers start alone | 7.5 s | 19 s, and a loan revocation |
| A router restarts and gets no share messages, while another restarts every 4 s | 6.5 s | 24.5 s |

In the first two, the relay of an overloaded minority neither wrote its cut nor reached the revocation. Since 116b8bc9 both take 15.5 s, without a revocation. The third is the intended deferral of the flooded request.

One lead from reading 9a7d1e0a was not run. A single router that resumes from a pause counts all routers outside the cut as its group. Beside an outage of 15 others, its fallbacks then take four times as long.

## Changed tests

One case of `test_a_recorded_schedule_detects_a_planted_bug` was replaced by `test_the_checks_detect_a_cut_that_outlasts_a_return`.
It plants the same bug, expects the same invariants, and also runs without the bug, so it is as strict for the checker. It no longer shows that a random schedule reaches that bug.

Seed 96002657 went from an expected failure to a passing case, because its draws shifted. A scripted test still shows its bug.
