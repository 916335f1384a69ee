# All cases, and the fault schedules, on 0.7.0

**Question.** Do the 510 cases, 10,000 fault schedules and the audit at 180 sites pass on the source of 0.7.0? CI runs 208 of the cases, and the others have not run since the work on speed.
Together that is about 50 core hours and 40 GiB at once, which eight cores do not hold, so it runs on one machine of 32 cores.

## Open cases that accepted either outcome

Six of the eight did, because their limit lay at the bug's usual size. The runner no longer has that option.

| Case | Change | Result; its control |
| --- | --- | --- |
| `core/periodic-burst-loses-to-flood` | The limit is its promise of 99%, not 90% | 90.7%; 100% |
| `core/slow-rise-drops-interactive` | The limit is 1%, not 4%. The control has little bulk, since constant traffic loses 2.6% too | 6.1%; 0.2% |
| `core/short-dip-drops-interactive` | Any sample with most traffic dropped counts, not four | 1.75 s; none |
| `core/gradual-shift-inside-slice-loses-throughput` | The shift is twice as fast; `--slow` is the old one | 92.1 to 92.5% in three runs; 99.2% |
| `core/lender-of-higher-class-idles-link` | The lender has 85 Gbps; `--smaller-lender` has the old 70 | 93.0% in three runs; 97.0% |
| `operations/retire-precedes-its-loans` | It delays the relays' solves itself | |

## The cases that CI does not run

301 ran on 84dc7fe3, on 18 saturated cores of a shared machine. 292 were right.

| Case | Result |
| --- | --- |
| `core/concurrent-polls-stop-other-slice`, `core/dropped-first-heartbeat-causes-second-takeover` | Real bugs, since fixed. [The first](bugs/call-budget-never-ends-a-pass.md) had been fixed before, and nothing had run its case since |
| `devices/fragments-take-another-path` | A known issue |
| `devices/switch-drill`, and four cases without a verdict | Right on cores of their own. On shared ones, a killed agent's switch took 8 to 10 s to repair |
| `planning/paused-router-shown-as-link-failure` | `events` listed a link between two routers that were paused in turn as down for a whole pause. It was right in one more run on other cores. Not traced |

The 25 cases of `shadow` that take at most about two minutes are in CI again. Each passed about four times with `--cases-per-core 6`, and the two that had been intermittent in 0.6.0 passed 30 more times.
We did not find why those two had failed.

## Later runs

- `test_fault_schedules_keep_the_invariants_if_every_cut_counts_as_large` adds seeds until each rule has applied. Its 20 no longer reached one rule, so it may now draw 100. No second reader has seen that.
- 84dc7fe3 and a869e574 ran alternately three times on `backbone` (seed 9431, 32 idle cores). The cycle's median was 0.30 s (0.25 to 0.31) against 0.32 s (0.26 to 0.37), and the run's CPU time 230 s against 212 s. The ranges overlap.

## All cases on the last source

301 ran on bc98df5a, which differs from 2f5bbba1 in the source only by the dating of live counters; one more ran on 2f5bbba1. `devices/fragments-take-another-path` and `operations/guided-upgrade-keeps-traffic` (with a freeze) fail.
`devices/show-demand-ignores-device-drops` failed on shared cores (`status` had a loss of 15 Gbps, the receiver 38), and then passed nine times on its own. So did `core/leftover-lineage-blocks-rerun`, which CI runs, after its `geltrun run` had exited with 1.
`core/sawtooth-lender-stays-at-minimum` had no verdict, and then passed. The faulty callers passed once on `backbone`: 99.98%, and no link failure.

## Fault schedules

| Commit | Kind and first seed | Schedules | Violations |
| --- | --- | --- | --- |
| bc98df5a | inheritance with devices, 98500000 | 600 | floor: 98500089, 98500261; containment: 98500202, 98500500 |
| bc98df5a | mixed, 99300000 | about 680 | liveness: 99300047 |
| 2f5bbba1 | mixed, 99400000 | 9,960 | containment: 99400261, 99400900, 99402503, 99405721, 99406114, 99406309, 99408569, 99409397; progress: 99400475; floor: 99400478; lease: 99407747 |

- Two batches of 20 had not ended when the machine was given back. We do not know whether they hung.
- 99400900, 99405721, 99406114, 99406309 and 99300047 fail on 84dc7fe3 too. The other seven of that last run pass there, which shows nothing, since the draws shift.
- 99300047: two of a site's three routers are undrained together. In each rollout both are withheld, by the code in `Rollout._attracts_too_soon`, so no rollout ends, and their leases run out. No fix was tried.
- 99407747: router 4 steps its clock back by 152 s, and resumes a plan that had expired 90 s earlier. A link then comes up. The others were not traced.

## Leads that nobody traced

- With `fsync`s of 2.5 s and cycles of 8 s, a slice with a router down carries 73%. In the cycle after a router's return, an unreachable member held one to 67%.
- A controller that was killed in its first rollout, on an overloaded core, left one router with 1% of its allowance until it returned.
- A device whose agent has stopped stays `READY`. With two adjacent ones, a tester's model of the devices lost their traffic.
- On devices that take 1.5 s and a link that is 90% full, a returning router lost 47% of its site's traffic for 4 s.
- With one path and `min_rate_gbps=1`, the new rounding gave a policy no rate in 8 of 12,000 random tables where the old one did.

## A case that was too fast

`clients/simulate-hangs-on-closed-stderr` waits for the progress bar, which appears after 3 s. Its two cycles now take about that long, so it once ended without a verdict. It simulates eight, which take 11 s, with the same timeout. No second reader has seen that.
