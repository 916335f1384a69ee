# A data plane that never double counts, and that stays out of the way

**Partly reversed.** [Unix sockets](#unix-sockets-within-one-run) are no longer limited to one run: `geltrun start` uses them too.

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

**Later: the totals did not need the rules.** On 1,000 machines the endpoints counted 93.7% of the
replay. Part of that was our artifact: a replaced flow is still forwarded and delivered, and we left it
out of the deliveries too. An instant needs a consistent state; an integral does not, because a late
withdrawal and a late arrival cancel. Deliveries and sent bytes now ignore generations. On `backbone`
they are 98.7% to 99.4% of the replay over four cycles with two link failures. What remains is delay:
in a two-cycle run on four cores the flows took 12 s of cycle 0 to cross the network for the first time
(93.0% in all), and from then on samples 2 s apart showed no dip at a rollout.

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

### Unix sockets within one run

Partly reversed: `geltrun start` now uses these sockets too. That, the backoff and the expiry of flows are in [scarce-cpu.md](scarce-cpu.md).

Routers still used about 30 CPU-seconds per `backbone` cycle. By the kernel's per-thread times gRPC's
threads took 40% of it, and one whole core even while the network was idle. Each process has 16 such
threads here, whatever its CPU affinity, and over half of their samples were in the kernel. We found no
option for the pool's size. Fewer messages were no way out either: an arc must send once for each hop
position that its flows have, unless we stop measuring the states inside a rollout.

So `geltrun run` carries the two streams between routers over Unix sockets on the event loop. One commit
with the switch off and on, alternately three times on an idle machine (`benchmarks.local_repair`,
seed 102, `--cycles 4 --cycle-seconds 4`; a link fails or returns in three of the cycles):

| | gRPC | Unix sockets |
| --- | --- | --- |
| CPU time of all routers, with start-up | 184-223 s | 126-134 s |
| link failure to last acknowledgment | 0.89-1.07 s | 0.75-0.86 s |
| cycle latency, p99 | 0.73-0.88 s | 0.57-0.62 s |
| local repair, last headend | 156-212 ms | 128-175 ms |

We had hoped for 60% less, and got 30%. What is left is flat: receiving and validating updates 27%,
installing plans 18%, forwarding steps 15%, mostly small numpy calls with cold caches. The price is a
second transport of 130 lines, and that only `geltrun start` and the tests exercise gRPC between routers.

A failure at a cycle's start costs two solves in sequence: the counters arrive 10 ms into the cycle and
the advertisement after 40 ms. Cancelling the first solve would save about 0.2 s; we did not build it.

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
