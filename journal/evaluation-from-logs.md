# Evaluating a run from its logs

## Problem

Promise 3 covers every instant, so sampling link loads cannot check it. A `backbone` cycle has about 700 forwarding
changes, and a day has to be evaluated in a few minutes, the same way for processes and simulations.

## Replay

A change replaces one headend's flows, so loads are updated by that headend's difference. Deliveries need the
network-wide fixed point of link drops only while a live link drops. Measured under the profiler, on a loaded machine:

| Path | Per change | Per cycle |
| --- | --- | --- |
| incremental (mode `budgeted`) | 0.35 ms | 0.26 s |
| warm-started fixed point (mode `lp`, always congested, a quarter of the changes) | 3.4 ms | 0.65 s |

I expected the linear programs to dominate. They took 0.27 s a cycle, less than reading the policies (0.6 s with
one-cycle ranges), the loss breakdown (0.85 s) or compressing the trace (1.0 s). So the baselines run in every cycle
and only the breakdown is sampled. A `growth` cycle with its breakdown takes 24 s.

Two independent checks agree. A plain-Python recomputation from the trace matches to 1e-6 in all three modes (a test).
In a demo run with every kind of fault, routers' own counters matched to 1e-15 of capacity in 15 of 16 cycles. In the
other, a router had returned less than a second earlier.

## Rate limits against shares

True demand can hide a missing shrink phase or bridge when it does not fill the limits. The check therefore also sums
each slice's limits. Logging allowances would show the same, but would trust the router to enforce them.

The first version failed promise 3 on any excess. The first `backbone` run, on a machine with a load average in the
hundreds, tripped it while true load stayed at 99.3%. I suspected stale timestamps. In all 11 episodes a router was in
fact still on its plan 0.51 to 0.62 s after its bridge time, against a bridge of 0.5 s. The excess, from 0.1% to 9% of a
link at the start of an episode, was real, and timer lateness became a stated assumption. But an excess of 0.1% does not
contradict a promise of 105%. Now every excess is reported, and one above 5% fails the promise.

## Reference for isolation

| Option | Verdict |
| --- | --- |
| a second simulation, for `simulate` | exact; chosen |
| a simulation as the reference of a run of processes | rejected: a late acknowledgment changes the budget of the next solve, so plans can differ without any fault |
| a second run of processes | doubles the wall time and has the same weakness; available as `--reference` |
| other slices keep their leases and lose nothing to a rogue | weaker, but needs no second run; the default for `run`, and named in the verdict |

## Routers that are down

The trace holds only what routers recorded, so it cannot show an outage. Inserting `empty` changes would look like a
lost plan and would still miss transit traffic. Ignoring outages would overstate throughput. The report counts the loss,
gives the baselines the same dead links, and lists the outage under `faults`.
