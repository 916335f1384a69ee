# Repairs without a gain send no plans

## The problem

One router's failure on `backbone` caused two rollouts in every slice, and its return two more: one for the link state, and one for the shares that follow. The second was required whenever the budget had grown by 0.5%.
In many slices its result carried what the installed plans did already. Each rollout is two plans, two saves and about eight messages to witnesses for every router.

## Options

| Option | Result |
| --- | --- |
| **Predict the current routings' loss, and then the new ones'. Roll out only if the difference saves 0.008 s of traffic before the next cycle's plan** | Chosen for each repair after an event's first. Without a loss there is no solve either |
| The same for the first repair | Rejected. It would seldom apply: of 32 random failures of a bundle or a router, 25 cost a slice at least 0.02% without new plans. The first repair also replaces the backup paths that the failure has used up |
| Replan only the routers that a failure concerns ([partial replans](partial-replans.md)) | Rejected. With 40% of the routers, the loss stayed within 0.002% of the full plan's in 7 of 16 failures on `backbone`, and in 11 of 16 on `fleet`. The others then need three solves, 0.9 s instead of 0.5 on `fleet`, and kept routers have less headroom |
| Delay the first repair until the shares have come | Rejected by argument. It loses the repair's gain for 1.5 s in every failure |
| One plan per router in a cycle | Impossible within promise 4. A router may extend its bridge time only once all others have renewed their leases. With one plan it would bridge a cycle early, or fall back a cycle late |
| One phase in a repair | The rollout already sends one plan to a router whose target is free. That is rare, because a solve allots the whole share |

The prediction is that of the [gain estimate](replan-deadband.md). A gain counts in any prefix of the classes, so interactive traffic cannot be traded for bulk, and a starved pair that new routings would serve always counts.
Routings that were [restored](returning-regions.md) are not kept, since they can be many cycles old.

## Measurements

Plans that the event caused on `backbone` (seed 9701), as processes on 10 cores in cycles of 15 s, one run each. The share protocol changed between the two runs too.

| | Before | After |
| --- | --- | --- |
| One router stops | 726 | 476 |
| It returns | 765 | 405 |

**Alone, it gains much less in longer cycles,** where a smaller gain pays for a rollout. In a simulation of `backbone` in cycles of 60 s, the busiest bundle, the busiest site and a region fail and return in turn:

| | Every repair is rolled out | Only those with a gain |
| --- | --- | --- |
| Plans in seven cycles | 7,818 | 7,640 |
| Avoidable loss of the six events, Gb | 632,345 | 632,364 |
| Worst cycle, of the optimum | 98.2804% | 98.2804% |

## What stands in the way of one rollout per event

We expected most later rollouts to be useless. They are not: each transfer of shares costs the installed plans 0.2 to 3% of the slice's traffic, which a new plan wins back.
So an event has one rollout for its link state and one for each transfer, and a region's return one more for the restored routings. Fewer rollouts need fewer transfers, or cost throughput.
