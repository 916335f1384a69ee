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

## A second attempt

**Both targets are still missed.** A warm step became 3 to 13% faster, and 30% on one seed by luck.

Milliseconds on an idle machine, each the median of five steps, in three alternating runs. Both sides have a controller's settings of BLAS and
malloc, which the benchmark lacked. The right column has only the first two changes below.

| Workload, seed | Sweeps | 887d9316 | Then |
| --- | --- | --- | --- |
| `fleet`, 101 | 24 | 225, 232, 239 | 205, 213, 231 |
| `fleet`, 102 | 20 | 256, 267, 274 | 231, 289, 241 |
| `fleet`, 103 | 8 | 155, 157, 166 | 158, 160, 158 |
| `peak-1.3`, 101 | 20 | 36, 36, 38 | 36, 37, 37 |
| `peak-1.3`, 102 | 16 | 29, 29, 31 | 29, 29, 30 |
| `peak-1.3`, 103 | 24 | 26, 27, 28 | 26, 25, 25 |

So those two changes gained nothing measurable there except on the slow seeds of `fleet`. The idle machine was not free for the final code. The next table has
the median ratio of 15 to 60 steps that alternate on one core of a busy machine, each against the row before it. Under 2% is noise.

| Change | `fleet`, seed 2 | `peak-1.3`, seed 1 |
| --- | --- | --- |
| Add a round's paths to the blocks in place, and price the demands on the blocks | -2% | -6% |
| Refresh single backups every 32 plans and keep surplus ones; kernels for the anchor, the check, the trend and the egress | -6% | -4% |
| Skip the blocks that a step does not change; cache the latencies | -3% | -2% |
| Start the solve for maximum throughput on the plan's paths | | 0; -25% on seed 101 |
| All, against 887d9316 | -7%; -3% on seed 1 | -30% on seed 101, -7% on seed 102 |

We had read the profile of seed 101 before the last change. Its gain there is luck: the new prices bound the next maximum a little more tightly, so
that step skips the solve. Other steps now run it where they did not. The maxima are equal within 0.06 points.
Against HiGHS `hipdlp` the step is 44, 29 and 63 times faster on seeds 101, 102 and 104. The last is due to the peer, which needs 2.3 s there.

The blocks leave the plans' throughput equal in every digit. The backups' change moves it by -0.004 to +0.008 points in six successive plans, with real headends.

### What failed

A slow step has five to eight rounds, and the later ones add a few dozen paths for large pairs. `python -m experiments.path_rounds` has the first three
designs. Its throughput is that of the cycle that was read, on seeds 1 and 2.

| Attempt | Result |
| --- | --- |
| End the rounds by the gain that the churn penalty permits, at 0.01% of the traffic | 2 to 7% fewer searches, for 0.001 points. At 0.03%, up to 0.017 points less |
| Four more last hops for each large pair, from the second round | Seven rounds become four, but each costs more: no faster. `fleet` carried 0.02 points more, with failures among its cases |
| No full sweep after a round | 8 to 39% fewer visits, and up to 0.026 points less |
| Two to four sweeps for the siblings' reserve | 1 to 8% less reserve, for about 3 to 7 ms |
| 8 or 16 sources per search | no faster, and up to 1.6 times slower |
| Scale the old prices for a tighter bound on the maximum | the best factor is 1 |

A profile by line has only the sweeps (13%), the searches and the backups above 4%. Fusing passes cannot halve that. The targets need a step
that keeps its path sets and entries between plans, so that a steady pair costs no merge, match or gather.
