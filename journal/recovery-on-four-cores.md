# Batching by the measured delay, so that a return ends on four cores

One run of `backbone` on 4 cores of a saturated machine had installed no plan and never recovered. Release 0.5.0 had been measured on 2 cores, but without
faults. So we ran both on 4 cores: seed 8123, at its peak, in cycles of 30 s. One router stops at 15 s and returns at 45 s. Then 45 routers stop at 90 s and return at 120 s.
The machine's other 28 cores were mostly busy, and a message cost about three times what [flooding.md](flooding.md) states. Each figure is one run.

| | 0.5.0 | Before (711cd38d) | After, with the pending part |
| --- | --- | --- | --- |
| Last controller starts, s into cycle 0 | 0 | 5 (7 in a profiled run) | 1 |
| First plan, s | 2 | 10 (11) | 3 |
| The 45 s after one router's return: mean of the optimum, and loss | 95.7%, 1,155 Tb | 95.9%, 1,117 Tb | 99.0%, 271 Tb |
| 45 to 60 s after 45 return | 47.4% | 52.5% | 58.0% |
| 75 to 90 s | no plan for the last 40 s of the log | 53.8% | 65.3% |
| 105 to 120 s | | no plan for the last 59 s of the log | 98.4% |
| 165 to 180 s | | | 99.3% |
| Most utilized link | 97.8% | 99.7% | 99.7% |

So 0.5.0 collapses too, and only the first start was a regression. The first two logs end 79 and 114 s after the return, so that their collapse never ends is an inference.
Other jobs shared the 4 cores during the first minutes of the run before the change, and during the first 50 s of the run after the change.

## The first start

We did not reproduce a start without any plan, but found why it is late. Every router had niceness 6 for its first 6 s, and a relay's solver process inherited that for good.
At a first start that is 180 routers and 8 solvers against the 8 controllers, which need seconds to load their kernels. That priority is meant for a router
that returns, so it now applies only after cycle 0 has begun. The profiled run had all other changes but not this one, so its first two rows show this gain alone.

## The collapse

No hold time expired after the return, and no probe, pause or clock vote took links down in numbers. The routers' timers were 2 s late (median of those over 1 s), for 85 to 100% of the time.
One pass of a router's event loop took that long, and every batching interval under overload was shorter: 0.1 s for shares, 0.6 s for merges and for the updates to
neighbours outside the flooding topology. So each pass did everything, and nothing was batched. A gRPC call needs several passes, so plans missed their deadline of 10 s.

- For the first 50 s, link state took over half of the routers' time.
- Then grants went unrenewed. Each of 180 owners' grants expired at its own time, and each expiry could cost every router a refit: 220 changes of grants per second.
- The controllers took a quarter of the CPU time. Routers that had missed the response timeout no longer counted as installing, so each change of link state started a solve: 17 rollouts in 5 s without one accepted plan.
- Each change of link state also polled all routers of a separated slice after 0.5 s: 74 calls per second missed their deadline.

## The change

- The *overload ratio* is the recent delay of the router's timer over 0.1 s, from 1 to 10. Flooding's intervals and the interval between a router's heals are multiplied by it.
  Partial failures, commands and a router's own advertisement still never wait. No timeout has changed.
- The share interval grows with its square, up to the 2 s of 0.5.0.
- Within that interval, loans are returned early and lent shares are taken back late. Both only lower what a headend uses.

Two changes of the controller were in the measured run, but are **not merged**: `experiments/pending/controllers-wait-for-slow-routers.diff` of c1ce8338. [They were dropped](controller-traffic.md).

- A router that has an open request and still reports its status counts as installing.
- A change of links polls a router later by the lateness of its last reply.

With both, `FaultSchedule` seed 50 violates `share` at 162.4 s: routers 2 and 4, on plan versions 20 and 19, hold 1.35 of an arc whose share is 0.9. With either alone it passes.
They only move solves and polls in time, on which safety must not depend. So this is probably a bug that exists without them, and the diff reproduces it. [The cause](schedules-after-local-recovery.md) is a generation ID that two slices share.

There was time for one profiled run and one long run, so the gain of each of these alone is not known. In the profiled run, link-state messages fell to 3.7 per router and second, nearly all of them hellos.

The cost: at a ratio of 10, a router merges a series of failures every 6 s, so the assumed flooding time of 1 s is exceeded by more. Timers that are 1 s late had already exceeded it.

## Left open

- Fix that, merge the controller's part, and repeat the run. The merged part alone, in one run, had a first plan after 2 s, and 56.0%, 95.5% and 97.4% at 60, 120 and 150 s after the return.
- Recovery takes two minutes, and 10 cores were not measured again. The ratio exceeds 1 there too, in a storm.
- The relays stay starved afterwards, as they have the same share of the CPUs as any router and several times the work. They missed most reads of 3 s, and
  grants on up to a quarter of the arcs kept lapsing. A supervisor could start relays at a lower niceness.
- Each request or response of a synchronization forces a merge, which was two thirds of the remaining merges.
- Each generation and each cut makes about every router advertise an echo: over 200 advertisements in 20 s.
- A restart of all routers was not run on 4 cores.
