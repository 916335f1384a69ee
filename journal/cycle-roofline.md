# The roofline of a cycle

`cycle_latency_s` runs from a controller's reads to its last acknowledgment. On `backbone`, 0.5.0 needs 0.45 s (p50) and 0.85 s (p99) on 32 cores. The aim was a p99 of 0.17 s.
A run of four cycles has 32 samples, so its p99 is its slowest rollout, which is usually one of cycle 0.

    python benchmarks/cycle_latency.py DIRECTORY [--executable GELTRUN]

## The stages

A slice has about 23 routers, and a plan about 29 kB. "Before" is CPU time at c1ce8338 or just after it, from the profiles of single runs on 10 busy cores (seed 8123).
Each wake-up runs with cold caches, 5 to 10 times slower than in a loop. **The floors are estimates**, for this language and one process per node.

| Stage | Runs | Before | Floor | The floor is |
| --- | --- | --- | --- | --- |
| Reads | once | not in the latency | | The feed holds an early request |
| Estimate | once; 13 times in cycle 0 | 3 ms, and 3 to 10 ms for the gain | 1 ms | A few passes over 3,700 pairs |
| Solve | once | 22 ms warm, 30 to 39 ms cold | 12 ms | [The solver's own roofline](../docs/benchmarks/solver.md) |
| Grants, encoding, digest, log | per plan, serially in the controller | 0.5 ms | 0.1 ms | Three passes over 29 kB |
| Transport and decoding of the reply | likewise | 1 ms, and 2.6 ms in gRPC's threads | 0.1 ms | Two system calls |
| Transport, decoding and validation | per plan, in its router | 3 ms, of which validation is 0.7 | 0.3 ms | One wake-up, and one pass over 2,900 segments |
| Store and event log | likewise | 5 ms per write; 2.3 writes per plan | 1 ms | One fsync of each |
| Refit | likewise | 2 ms | 0.25 ms | 34 passes over the segments |
| Witnesses | likewise | 13 messages, 4 ms | 4 messages, 0.6 ms | Two wake-ups of each witness, and one of the router |
| Emulated flows | likewise | about 3 ms | 0 | A real network has none |
| Second phase | all from "Grants" on, again | the same | the same, without the paths | |

## The two bounds

**The serial chain** is the estimate, the solve, and twice: 23 requests, one router's work, and 23 replies. At the floors that is 13 ms + 2 × (4.6 + 2.2) ms = 27 ms.
One slice that rolled out alone on idle cores took 130 ms before this work.

It has four sequential round trips: to the router and from there to its witnesses, in each phase. Cycle 0 had a fifth, for the votes of a quorum.
With 100 ms to the routers and 10 ms to a router's nearest neighbours, they add 220 ms.

**The machine** must install 360 plans in the same instant. At 22 ms each that is 8 CPU seconds, or 0.25 s of 32 cores; at the floors it is 0.8 CPU seconds.
The emulated traffic changes at the same instant, which costs each router a flood of flows, a refit and a round of the share protocol.
On 10 cores the cycle's rollout took 1.8 s, or 18 CPU seconds, so that background was over half of it. **This bound decides**, and no change of the protocol's waits moves it.

## Why two phases remain

| Idea | Why it was not built |
| --- | --- |
| No second phase for a router that only shrinks | A replan already omits it, but rarely can: allowances sum to the whole share, and a router has hundreds of arcs. The cycle's own plan always needs it, to extend the bridge time once all leases are renewed. |
| A grower that waits only for its own shrinkers | Every router shares some arc with nearly every other. |
| Half of the routers shrink first, and the others get one plan | On each arc, that needs the first half to release what the second takes, which fails on half of the arcs. |
| A renewal in place of the cycle's plan | Each further solve improves the plan. On two slices, the predicted loss of the first plan was 0.71% and 0.66%, and 0.65% and 0.62% after one earlier solve. It would also leave cycle 0, and so the p99, unchanged. |
| A second phase that is not durable | It would save about a quarter of a rollout. But a restart would then lose allowance and bridge time that the router has acknowledged. |
| Witnesses that overlap the fsync | A router that crashed in the write would find a witnessed sequence that its store lacks, and erase the store. The fsync is 1 ms. |
| Two witnesses only | The other neighbours verify a reboot while those two are down. They are now told after the rollout, in an update that replaces a hello. |
| A first solve that starts from the forecast's | It saves 4 to 7 ms. |

[Another entry](controller-traffic.md) has the changes and what they gained.
