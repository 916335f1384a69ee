# A data plane that never double counts, and that stays out of the way

All figures are from a 32-core AMD EPYC VM that ran other work at the same time. Each is one run.

## Ordering

Flow rates travel hop by hop, so an arc receives them in no particular order. A headend's new path
can arrive before the withdrawal of its old one, and one headend's growth can overtake another's
acknowledged shrink. A correct rollout then reads as an overload, and the policer drops a healthy
slice's traffic.

Options that we rejected on paper, and did not build:

- **Acknowledge a shrink only once it has drained.** It is the most physical. But it puts two waves
  across the whole network into every cycle's latency, and a paused transit router of another slice
  would delay acknowledgments.
- **Measure in event time, with watermarks.** It needs heartbeats on every arc, stalls behind a
  paused neighbour, and turns clock skew into false overloads.
- **Delay an increase until it fits the share.** That is clamping: it would hide a controller that
  skips the shrink phase.

We chose to stop counting a flow as soon as it is known to have been replaced. Nothing waits. Flows
carry their headend's generation and the end of their lease; replies carry the generation to the
controller, whose next requests carry the vector of them back.

`python -m experiments.flow_ordering` replays the rollouts of a two-cycle `backbone` run (seed 1)
through forwarders in memory, with a random delay per arc. Readings with a slice above its share:

| Design | Delays up to 1 ms | Up to 2 s |
| --- | --- | --- |
| no ordering | 96 | 654 |
| generations only | 36 | 448 |
| generations and the vector clock | 0 | 0 |

We had expected the unordered design to put links above 100%. It did not: the worst link read 99.0%
in all six cases, because other slices left room. Its visible harm is false policer drops.

The price is a low reading until the replacement arrives. Bytes by the readings were 98.9% of bytes
by the policies at cycles of 5 s on 32 cores, and 85% in a two-cycle run on 4 contended cores, where
start-up ran into cycle 0. Holding the last consistent reading would fill the gap, but would prolong
an overload after a member fails, so we did not.

## Cost

An update replaces all flows of one arc, and is sent only if they changed. A message costs far more
in gRPC and in wake-ups than in bytes, so per-flow deltas would gain little, and with whole states
each queue has a length of one.

Our first guess was 0.3 ms per message. With cold caches in 180 processes it was about twice that.
CPU seconds of all routers over 14 s, on safe plans, at cycles of 5 s:

| gRPC options | Main threads | gRPC's threads |
| --- | --- | --- |
| default (two runs) | 28.0, 21.8 | 18.0, 11.9 |
| no bandwidth probing, fixed window | 22.8 | 3.3 |
| also no retries and no channelz (not kept) | 23.0 | 2.7 |

Without probing the window must be set. At a round trip of 250 ms, a 6 MB message took 0.28 to
0.53 s by default, 1.8 s without probing, and 0.28 s with a fixed window of 8 MiB.

## Congestion collapse

The first design stepped as soon as an input changed, up to 50 times per cycle. On a starved machine
it collapsed: busy routers slowed the controllers, slow rollouts kept the flows changing, and routers
used about 70 CPU-seconds per cycle without ever settling. Hubs took 30 s to accept their neighbours'
streams, so a hold time of 3 s at start-up declared healthy links down; it is now 30 s.

| Step | Cores | Cycle | Result |
| --- | --- | --- | --- |
| all routers step on one grid, and back off when a step starts late | 32 | 10 s | 17 CPU-s per cycle; rollouts of 0.4 to 0.7 s |
| the same | 4 | 15 s | collapse: 3 of 8 slices planned in each cycle |
| also half as many steps per cycle, and routers at niceness 12 | 4 | 25 s | settles; 8 of 8 slices, in 12.7 s and then 3.7 s |

We had expected the backoff to be enough. It is not: a fair scheduler gives a controller the same 2%
of a core as each of 180 busy routers, whatever their timers show. The changes within a row were not
measured apart, for lack of a quiet machine.

## Repair

Changes to flows that cross a newly failed link bypass the grid. At 50 ms per hop, a repair took up
to 955 ms to show in the failed bundle's readings, too close to the one second that the overload
promise allows, so it is 20 ms. Moving the ordinary steps off the cycle's start cut the median
headend's repair from 106 to 190 ms to 35 to 40 ms (seed 1; the machine's other load differed).

Three later runs on seed 101 were up to ten times slower. In the one that we sampled, Linux's
autogroup scheduling gave the whole cluster about 10 cores, because niceness counts only within a
session and the batch jobs ran in others. With its own group's priority raised, the same commit met
the target.
