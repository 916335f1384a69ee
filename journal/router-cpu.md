# The cost of a cycle on 180 processes

## Problem

The goals for [`backbone` on one machine](../docs/benchmarks/scaling.md) are 0.25 s of a router's CPU time and 4 MiB of logs per cycle, and a cycle p99
of 0.4 s. Commit 2174d26 missed each by a factor of about two.

## Profile and floors

Each router sampled its own stack on its main thread's CPU clock. These are milliseconds per router and cycle at that commit, in one run on a busy machine.

| Part | Count per cycle | ms |
| --- | --- | --- |
| the emulated data plane: steps, flow updates and readings | 24 steps | 100 |
| fitting and logging policies | 24 | 67 |
| the share protocol and its messages | | 41 |
| gRPC's and the store's threads | 9 plans | 37 |
| requests and link state, mostly for witnesses | 9 plans | 31 |
| the event loop, the timers, the start and the rest | | 127 |

A plan costs about 9 ms and a refit 4.5 ms. Two plans, one refit, the data plane and the start give a floor of about 0.18 s. Their records, with the
readings and the first keyframes, are about 2 MiB. A rollout's two steps take 2 x 180 x 9 ms on 32 cores, so with 0.1 s of planning the latency's floor is 0.2 s.

The largest gap is therefore the number of plans and refits, not the cost of one. Three of the run's four cycles start with a link event. Shares then move
for several seconds, every router refits at each move, and the controllers replan three or four times. On a quiet cluster a plan is acknowledged
in 30 ms. At a cycle's start it takes 110 to 200 ms, because all 180 routers need a core at once.

## What we changed

| Change | ms before | ms after |
| --- | --- | --- |
| A headend builds its flows at a step, not at each refit. | 11 | 4, and some of it moved into the step |
| A receiver does not check that segments form a path. A router drops such a flow anyway. | 18 | 10 |
| A Unix stream calls its handler directly, without a task. | 65 | 57 |
| Moving a deadline wakes no task. | not measured alone | |
| A renewed lease waits for the headend's next change, or until shortly before the sent flows expire. | not measured alone | |
| A known advertisement, a witness's confirmation and a reading cost no pass over the router's outputs. | not measured alone | |

The profiles are of different runs on a busy machine, so differences of a few milliseconds are noise. Meanwhile the controllers learned to send fewer plans,
and a restarted one to load its kernels faster. On an idle machine, three alternating runs each:

| | 2174d26 | dda1987 |
| --- | --- | --- |
| a router's CPU time per cycle | 0.49 to 0.50 s | 0.36 to 0.39 s |
| logs per cycle | 7.5 to 8.0 MiB | 5.2 to 5.5 MiB |
| cycle p99 | 0.64 to 2.03 s | 0.43 to 0.54 s |

[Rounding the limits' headroom](event-log.md#near-the-entropy) came after that. In the next three pairs of runs, mostly on a busy host, 98d1b7d took 0.38 to
0.46 s against 0.47 to 0.56 s, wrote 4.7 to 5.1 MiB against 8.1 to 8.8, and had a p99 of 0.64 to 0.94 s against 0.81 to 2.03 s.

The p99 of 2 s, whose cause we had not found before, is cycle 0 of a
checkout's first run, in which all eight controllers planned for 1.7 s. Later runs have numba's cache.

## What did not help

- **The fit itself.** It takes 1.3 ms with warm caches, half of it in up to 22 rounds of scaling. Only 1% of the paths have no budget, so leaving those out gains nothing.
- **uvloop.** In one run with it the routers did almost no repairs or steps. We did not look for the cause, since the loop's own time is only about 35 ms.
- **Longer steps of the data plane, or fewer logged readings,** would gain only by measuring less. We did not try them.

## What remains

A router still gets 7 plans and does 12 refits per cycle. The goals need about 4 and 7.
