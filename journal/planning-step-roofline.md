# The planning step's roofline, on `backbone` and `fleet`

## The problem

The targets are a warm step of 0.15 s on `fleet`, and on `backbone` one that is 70 times faster than the best free solver's central
solve, which means about 14 ms. The first step with routers took 0.16 to 0.36 s, and `backbone`'s 26 to 50 ms, by seed and machine.

## The result

**Both targets are missed.** CPU seconds of a warm step: the medians of three alternating runs, on a machine with a load average of 150.

| Workload, seed | c1ce8338 | Now |
| --- | --- | --- |
| `peak-1.3`, 101 | 0.042, 0.042, 0.033 | 0.039, 0.037, 0.036 |
| `peak-1.3`, 102 | 0.048, 0.049, 0.039 | 0.034, 0.031, 0.028 |
| `peak-1.3`, 103 | 0.029, 0.030, 0.024 | 0.029, 0.027, 0.025 |
| `fleet`, 101 | | 0.32, 0.31, 0.23 |
| `fleet`, 102 | | 0.28, 0.31, 0.26 |

Against HiGHS `hipdlp`, the step is 34 times faster on seed 101 and 25 times on seed 102. On an idle machine, the first half of the changes below took
`fleet` (seed 101) from 0.35 to 0.37 s down to 0.28 to 0.30 s (aafc04d5 against 4bab7c10, three alternating runs); the second half was not timed there.
Seed 1, on which we tuned, takes 0.13 to 0.16 s, because its slice needs one round of new paths where seed 101 needs four.

## The roofline

A slice of `fleet` has 22,000 pairs, and its plans 130,000 paths with 700,000 hops and 190,000 allowance entries. That is 6 times the
pairs of `backbone`, and 10 times the hops. One indexed pass over the hops takes about 0.45 ms, at 0.65 ns per hop. The floor counts the passes that the method needs:

| Stage | Needs | Floor, ms | Measured, ms (seed 1, after the changes) |
| --- | --- | --- | --- |
| Estimator | a logarithm and 150 bytes for each of 171,000 pairs | 2 | 12 |
| Anchor | 3 passes over the paths with flow | 0.5 | 11 |
| Solve | 8 sweeps of 2 passes over 450,000 hops; 2 searches of 129 sources | 7 | 45 |
| Backups and bursts | 2 searches, and writing the paths | 3 | 28 |
| Reserve | 2 full sweeps | 2 | 15 |
| Allowances and limits | 5 passes over the hops, 10 over the entries | 4 | 26 |
| Check | 1 pass | 0.5 | 6 |

The floors are estimates. The step is 7 times above their sum, and no function has over 12% of it. The distance is mispredicted loop exits on
paths of five hops, and the rebuilding of ragged arrays between stages. On `backbone` about 1,500 calls from Python add 3 ms.

## Each change by itself

CPU milliseconds in profiles on a busy machine, single runs; differences under 10% are noise.

| Change | `fleet` | `backbone` |
| --- | --- | --- |
| Predict the headends' flows in one kernel, per router and only for unserved policies | 29 to 12 | 3.4 to 2.8 |
| Cache the backup search's hop counts, and copy its distances without extracting paths | 8.6 to 2.2 | |
| Divide allowances on the paths with flow, in place, with powers in single precision | 26 to 17 | within noise |
| Insert a round's new paths without a sort | | 0.27 to 0.04 per round |
| Relax 32 sources with explicit vectors on aligned rows | 7.0 to 4.0 per search of 128 | |
| Half the burst paths for siblings | about 12% of the step | |
| Bound the maximum throughput with its last prices, and skip its solve | | 41 to 33 on seed 3; it applies on seeds 2 and 3, not on 101 |
| Tracing only the needed paths of backup policies after a site's failure | 600 to 260 | |

A controller also predicts the headends' flows up to three times per read, on its event loop, so the first change counts there too.

## What failed

| Attempt | Result |
| --- | --- |
| Fill the solver's blocks block by block, without an array per hop | 3.6 ms against 2.0: the compiler emitted branches |
| Add only new paths with a large gain in Gbps | fewer paths, more rounds, no faster, and 0.05 to 0.35 points less on `backbone` |
| A shorter retention of idle paths | within noise |
| Bound the maximum with the regularized solve's prices | never within 2%: headroom prices too many arcs |
| Keep freed memory from the kernel | page faults are under 5% of a step |

Untried, and the only way that we see to the target on `backbone`: leave small, served pairs out of a steady step altogether.

## The GIL

We expected the solve to delay the controller's event loop. `python -m experiments.planner_thread` shows the reverse. The kernels release the
GIL so often that the loop waits 0.13 ms on average, and at worst 1 ms (5 ms on `fleet`). But a busy loop keeps the GIL for a whole switch interval after each of those releases. Single runs:

| Solve beside a saturated loop, ms | `backbone` | `fleet` |
| --- | --- | --- |
| alone | 33 | about 200 |
| switch interval 5 ms, Python's default | 2,474 | 5,857 |
| 0.2 ms | 161 | 694 |
| **0.02 ms** | 96 | 466 |

A child process would remove the rest. It would add the pickling of each estimate and plan (7 ms and 140 ms on the busy machine), a second copy of
numba, and a protocol for the planner's forked state. So the controller sets the interval.
