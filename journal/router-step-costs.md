# What one wake-up, refit and plan cost a router

## Problem

With 1,000 routers on 32 cores, a quiet cycle of 60 s took 483 CPU s, and a region's outage and return kept every core busy ([the table](where-the-time-goes.md)).
The profile of that run, at 41c96333 and by the routers' main threads, showed three costs outside link state, shares and the emulation:

| Cost | Quiet cycle, of 535 CPU s | Outage, of 368 | Return, of 2,938 |
| --- | --- | --- | --- |
| The timer task. When quiet, nearly all of it is two polls per second | 105 | | |
| The fit's machine code | 2 | 29 | 144 |
| Arc capacities, computed by five callers per merge | | 17 | 74 |
| Python loops over all down links, for the budget and the ingress state; comparing that set with itself | | 10 | 61 |

A whole step of the core calls 114 different functions. It takes 0.06 ms with warm caches, and about 0.45 ms in a router that has slept.
So a repeated call is nearly free, and the cost is in how many steps run and how much distinct code each touches.

## What each change gained alone

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| A poll without an input or a deadline runs no step | the timer task in a quiet cycle of `fleet`, CPU s. It includes that hellos without news no longer count as inputs | 105 | 47 |
| One link state's capacities are cached, and the budget intersects sets | `RoutingBudget.set_links` in `fleet`'s outage, CPU s | 10.3 | 4.1 |
| The kernels check indexes once per call, not at each hop | a fit of 941 paths and 5,300 hops on 1,500 arcs | 100% | 85% |
| A round updates only the congested arcs' prices | the same | 85% | 62% |
| The rounds skip dead paths, and arcs that cannot be overloaded | the same; with a region down | 62% | 56%; 52% |
| Only the confirmation that releases a reply runs a step | steps per plan for neighbours' confirmations and echoes, by reading | up to one per neighbour | 1 |
| A save of the neighbours' sequences alone logs and syncs nothing | saves that sync the log, per router in 40 s of an outage and return of 300 routers | 19.5 | about 7 |

The fits are those of 29 routers' stored plans, timed alternately in one process: 1.8 ms before and 1.0 ms after. They admit the same traffic to six digits.
The two runs of `fleet` were on different machines, had different seeds, and include other changes.

Smaller ones were not timed alone: the timer follows a deadline that moves later, a heartbeat's sync does not wake the event loop, a step skips the checks of
migrations and quarantines that cannot apply, and a node reads its wall clock from a file only if its scenario steps that clock.

Three alternating runs of 42 routers without faults, with only these changes, could not show a gain: 208 to 262 ms per router in 30 s before, and 236 to 295 after.
Other jobs shared their two cores. In so small a network, plans and hellos take most of the time, and the idle polls at most 6%.

## The idle poll

The poll must stay: it finds a stopped neighbour within 0.6 s, a pause of the router itself, and an overload. The simulation never polls, so the cores' deadlines
are already complete. On processes, three things happen without a step, and each now sets `Sequencer.needs_advance`: an update with news, a clock that is
corrected or unconfirmed, and a pause. A router that is not synchronized, or whose own links have changed, always steps.

The first version also stopped calling the data plane's `set_policies`, by which the emulator notices a suspend and renews its counters. An idle poll now repeats the last state.

## Why routers refit

Fits of 180 routers of `backbone` on 10 cores, by cause, in one run with a counter added:

| Cause | One router stops | 45 stop | They return |
| --- | --- | --- | --- |
| A plan, in either phase | 440 | 546 | 1,970 |
| A link under the limits in force has failed | 441 | 652 | 0 |
| A share has fallen below them | 377 | 589 | 1,350 |
| An arc has returned, or an increase admits more | 108 | 187 | 484 |
| The deferred refit, which makes the result independent of the order | 243 | 154 | 376 |

Safety or a plan requires three quarters or more, and under 2% of the tables followed another within 20 ms. So the router has little left to merge or to defer. Fewer refits need fewer plans, changes of shares and batches of failures.

## What did not help

- **Trimming the limits instead of refitting** would apply to the 1 to 8% of those decreases that cut only headroom. Each would also add a table, which costs the log and the data plane more than the fit.
- **`SCHED_BATCH`, also with slices of 20 ms.** Two in five of a busy router's runs end by preemption, and we expected longer runs to keep the caches warm. Switching the policy between the cycles of one run,
  a rollout of `backbone` took 11.8 and 13.1 CPU s normally, 12.1 and 12.2 with it, and 12.4 to 12.5 with the slices.
- **Garbage collection and page faults.** The collector is not among the 30 hottest symbols under `perf`, and a quiet router has 50 faults per minute.
- **Reordering the hops,** so that successive ones write to different elements, gained 3%. The loops are bound by their instruction count.
- **Timing versions of the kernels one after the other** showed a gain of 50% for the first change, which was the machine's load. Alternating them showed 15%.
- **Indexing by an array and `take`** need numba's runtime library, hence `take_values`.
- **Dropping the notification of all neighbours after a write,** or the save that follows it, would lengthen the time in which a restored image goes unnoticed. Not built.

## What stands in the way

- A fit nearly always runs all 22 rounds, and half of its time is now the two passes over the hops per round. Fewer rounds [cost throughput](headend-fitting.md#thirty-rounds).
- An idle poll still costs about 0.25 ms, a third of it in reading `/proc` for ten neighbours.
- The rest is flat: the interpreter has 60% of the time during an outage, and no function of the step has more than 2%.
- With varying traffic, the first 8 s of a cycle of 300 routers cost each 148 ms: 4.2 plans in two rollouts, 3 refits, and share messages for a fifth of the time. The fit had 5.5%.
