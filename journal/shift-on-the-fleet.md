# What a shift of traffic costs on `fleet`

## The problem

In [the drill](fleet-drill.md), two slices' traffic rises 1.6 times and the others' falls. That cycle carried 97.4 to 98.1%, and later ones 98.8 to 99.2% of the optimum.
The simulation of the same shift on 250 routers (seed 9411) carried 99.15% and 99.3 to 99.4%. So the causes were either CPU time, which it does not charge, or the larger sites. They were both.

All figures are from single runs, simulated or offline.

## A relay paused before it answered

A relay's job for the shift takes 3.6 s on 1,000 routers, of which 0.9 s check its own gain. It then paused for twice its job, to use a third of a core.
The lenders had finished the same solve, saw no gain of their own, and slept while the borrowers' requests waited.

Percent of the offered traffic that is lost on 250 routers, with each job charged twice its CPU time (1.9 s for the shift) and each plan 0.6 s:

| | Last bid after | At 5 s | At 8 s | At 10 s | Mean of 30 s |
| --- | --- | --- | --- | --- | --- |
| No CPU time | | 0.5 | 0.5 | 0.35 | 1.48 |
| Before | 11.0 s | 4.3 | 2.2 | 2.2 | 2.23 |
| The pause may be 10 s in arrears, and all relays publish a large shortfall unasked | 5.1 s | 4.8 | 0.5 | 0.5 | 1.92 |

The two changes were not timed apart, and the last row also has the lower threshold for steps that is described below. While link state changes, only a request may skip the pause, so that a storm costs no more CPU time than before.

A shortfall is 10% of a borrower's claims in the shift, and under 0.6% otherwise; the threshold is 5%. At first it also counted a lender's own burst. That replaced a recall by a publication, which lent the burst's reserve, and a test failed.

## The siblings' reserve took the margin

The reserve was said to displace no traffic. But it took all of an arc's spare budget, for whichever router its solve preferred, and left none for the others' errors.
Gbps lost by a busy slice of 122,000 Gbps and by a quiet one, on 1,000 routers (seed 9412), with the real planner and headends:

| The reserve | Busy: settled | One row later | Quiet: one row later | Quiet: lost of a withdrawn router's traffic |
| --- | --- | --- | --- | --- |
| takes all spare budget (before) | 454 | 1,134 | 212 | 8.9% |
| is absent | 71 | 809 | 122 | 18.9% |
| takes half of it | 180 | 932 | 141 | 12.9% |
| follows 6% of headroom on each path | 124 | 912 | 199 | 8.8% |
| **leaves 6% of each arc's load** | 73 | 832 | 166 | 8.4% |
| leaves 12% | 74 | 809 | 144 | 12.4% |

The busy slice now loses 73% of a withdrawn router's traffic until its next plan, instead of 64%. On the drill's seed, its settled loss fell from 399 to 60 Gbps.

We had suspected the share rule. On the drill's seed, the best routings inside the settled shares lose only 0.04 points more than the optimum.

## On real machines

The next run of the drill had both changes, and a core for each router. The shift's cycle carried 100.06% of central and 98.7% of the optimum, and the later cycles without a region's fault 99.3 to 99.9% of the optimum.
It had more machines and other fixes too, so it does not isolate these.

## What remains

| Cause | Points of a cycle |
| --- | --- |
| The shift: 1.5 s for a reading, the solve, and 2 s for the transfer and the plans | 0.6 without CPU time, once |
| The first second of each row of 30 s, which the headends have yet to meter | 0.07 |
| The next 9 s, until the controllers read their counters | 0.2 |
| The estimates' bias, and the margin of `interactive` traffic, on full links | 0.1 to 0.3 |

The overloaded rows of `backbone` have neither siblings nor CPU time, so the two changes above do not affect them.

## Smaller steps

Between two rows, 3% of the traffic changes by over 35%. A router reported such steps only if they summed to 15% of its traffic, so most waited 10 s for the counters. The threshold is now 3%.
That came after the run above. On `backbone`, seed 7, two cycles:

| Workload | Of the optimum | p1 satisfaction | Churn | Plans per router |
| --- | --- | --- | --- | --- |
| `on-off`, before | 99.55% | 91% | 63.6% | 38.9 |
| `on-off`, a single threshold of 3% | 99.72% | 96% | 59.7% | 40.3 |
| `on-off-1.3`, before | 96.86% | 63% | 177.5% | 47.3 |
| `on-off-1.3`, a single threshold of 3% | 97.73% | 72% | 164.9% | 46.0 |
| `on-off-1.3`, as built | 97.74% | 72% | 164.7% | 46.0 |

The shift's rows on 250 routers gain about 0.03 points. Four rows of `demo` (seed 211) keep their throughput within 0.01 points, with 1 to 2% more plans and up to 4% more churn.
Of 300 new random networks (from seeds 61000 and 62000), none has a cycle under 96.8% of central.
With a single threshold, brief small steps would suppress the reports of large ones for a cycle, and a small report would delay a large one by up to 10 s. So the detector keeps both thresholds.
