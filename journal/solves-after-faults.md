# Solves after faults

## The problem

In the drill of 1,000 routers, a relay's solve in a half-returned network took 4 to 23 s, and a controller's 2 to 11 s. Their late results were the tail of a return and of a heal.
On one machine, the jobs of a region's outage and return took 231 CPU s in the relays and 112 in the controllers.

We expected slow convergence of the sweeps. The logs showed only about 40 sweeps in each overloaded plan, so the time was elsewhere.

## Method

    python -m experiments.solve_replay.episodes FIXTURE JOBS
    python -m experiments.solve_replay FIXTURE/deployment JOBS/bid-0 JOBS/plan-0 [--evaluate-shares]

The first command models a series of faults, and `experiments.fault_costs --record-jobs` saves the jobs of real processes. The second replays either on one core.
It fits each plan with the real headend, and can solve each slice exactly inside a bid's shares. *Classes* is the drill's `fleet` (seed 9703) with its shifted traffic, which overloads two slices.
The other columns are `fleet` (seed 9702) at its peak. A *half* return has a random half of the region's routers up.

## Result

CPU s of one job: the median (worst) of three alternating runs of 979d20a8 and c4ee8593, on a busy machine whose equal runs differ by up to a factor of two.
The controllers' slices are not those on which we tuned. A controller's job has the shares from before the event.

| Job | Relay, classes | Relay | Controller, classes | Controller |
| --- | --- | --- | --- | --- |
| First | 9.2 (10.6) to 4.4 (4.7) | 2.2 (2.3) to 0.47 (0.65) | 6.3 (8.2) to 2.9 (3.9) | 0.53 (0.61) to 0.55 (0.76) |
| Steady | 2.1 (2.3) to 0.77 (1.0) | 0.38 (0.40) to 0.21 (0.27) | 0.83 (1.0) to 0.46 (0.56) | 0.22 (0.22) to 0.25 (0.27) |
| One router fails | 2.2 (3.2) to 1.2 (1.5) | 0.58 (0.61) to 0.18 (0.25) | 1.2 (1.6) to 0.46 (0.51) | 0.32 (0.34) to 0.34 (0.35) |
| A region fails | 4.2 (5.1) to 1.6 (2.1) | 0.85 (1.0) to 0.23 (0.32) | 2.6 (3.0) to 0.86 (0.99) | 0.63 (0.76) to 0.35 (0.49) |
| Half returns | 14.7 (16.2) to 4.6 (5.5) | 2.5 (2.7) to 1.6 (2.4) | 10.7 (11.4) to 3.9 (4.5) | 0.75 (0.83) to 0.57 (0.75) |
| 90% have returned | 9.6 (12.3) to 1.4 (1.8) | 2.5 (2.7) to 1.3 (1.9) | 6.1 (6.2) to 1.2 (1.6) | 0.62 (0.79) to 0.39 (0.45) |
| A partition | 4.3 (4.6) to 1.2 (1.4) | 1.2 (1.5) to 0.65 (0.80) | 1.4 (1.5) to 0.77 (0.85) | 0.79 (0.97) to 0.41 (0.54) |
| It heals | 7.5 (7.6) to 0.6* | 2.2 (2.7) to 0.3* | 4.4 (5.4) to 1.3 (1.8) | 0.48 (0.74) to 0.28 (0.28) |

\* Single runs of an earlier commit. A relay now reuses its bid at a heal, without any solve.

**A half-returned network is still two to eight times as slow as a steady one, and a steady plan without classes is no faster.**

On real processes, one run each of `fleet`'s outage and return on 32 cores, on different machines and with other changes: 96 planning jobs took 112 CPU s (the longest 3.6 s) at 41c96333,
and 107 took 33 (0.65 s) at 50174b84. The relays' 243 solves took 231 CPU s (7.3 s), and then 284 took 67 (3.0 s).

### Throughput

| Comparison | Change, in points of the offered traffic |
| --- | --- |
| Plans of the table above, without classes | -0.008 to +0.002 |
| With classes, and the event's shares | -0.005 to +0.06 |
| With classes, and the shares before the event | -0.27 (90% returned) to +0.46 (the heal). Those solves use all their rounds, so their start matters |
| The flows of the relays' solves | -0.03 to +0.01. With classes, 0.03 points move from the margin of `interactive` traffic to `bulk` |
| The most that a bid's shares carry, on `backbone` with classes (seed 9704, not tuned on) and without | -0.01 to +0.003. The worst slice against its static shares is within 0.03 points of before |
| 64 recorded plans of three slices of `backbone`, through an outage and a cut | -0.005 to +0.02, in 2.2 CPU s instead of 3.1 |
| 152 recorded jobs of their relays | -0.03 to +1.2, in 4.4 CPU s instead of 6.8 |

The isolation table of `benchmarks.share_guarantee` is as in 0.6.0. The worst other slice, and its traffic toward a flooded site, get 99.7% and 98.6% of static on `demo` (99.7% and 98.4% before),
and 99.3% on `shared-link`, as before. Only the two floods ran on `abilene-0.9`, with 100.0% and 99.9%. The tables of outages and of fast traffic were not repeated.

### Deployments of 0.6.0

Safe plans use these solves, so provisioning now gives another ID, and a router's recomputed file differs from that of 0.6.0. On `small`, the safe plans carry up to 0.13 points less in one slice.
With a deployment of 0.6.0 on processes, in one run each, a router with a truncated file admitted traffic after 6 s, and a controller fetched a truncated network file.
A controller without a standby cannot replace its own file, in either version.

## What each change gains

Single runs, each against the row before it. Differences under 20% are noise.

| Relay, with classes | Steady | Half returned | Heal |
| --- | --- | --- | --- |
| Before, in a run beside two other processes | 2.8 | 29 | |
| Omit the pairs without a rate, which are four of five, and the empty tiers | 1.1 | 10.6 | 4.5 |
| Search backward from the sites; one search for both demands of a pair; one pass for all slices' loads; a threshold for moves that priorities do not shrink | 1.2 | 8.3 | 3.7 |
| One demand per pair and a gap of 0.3% for the guarantee; no paths of negligible gain; no long tail after the last round; start from before the outage | 0.8 | 5.8 | 0.6 |
| Excuse overloads of 0.025%, and end the guarantee's rounds sooner | 0.65 | 4.0 | 0.6 |

Without classes the network is mostly uncongested. Omitting the guarantee's solves while no pair loses then took a first job from 1.55 to 0.38 s, a steady one from 0.35 to 0.18 s and an outage's from 0.59 to 0.18 s.

| Controller | Gain |
| --- | --- |
| Backup policies: one kernel per router for the search, and one insertion for all. The policies are identical | 0.41 to 0.11 s in an outage, and 0.71 to 0.19 s in a partition |
| With classes: unreachable pairs cause no joint solve. The joint solves start from each class's own paths with flow, and from the existing flows and prices | half returned, 3.3 to 2.5 s; the heal, 10.9 to 4.4 s on a busier machine |
| No second solve of the lower classes unless the joint one shows a gain, no rounding of a maximum that is not needed, and the start from before the outage | half returned, 2.5 to 1.6 s; the heal, 4.4 to 2.3 s |

The start from before an outage has a second use. The solve after a return stays near the routings and bids that were restored, instead of moving back toward those of the outage.
Where nothing was restored it moves more traffic: 10% instead of 4% in the last step of a return.

## What failed

| Attempt | Result |
| --- | --- |
| Count only the part of a path's gain that the split penalty lets move | 10% faster. But two relays with different noise then disagreed on 3.7% of their claims after a partition, against 2.6% before, and 2.2% with the full gain |
| Drop new paths below 10% of the round's mean gain, instead of 3% | No clear gain. With it, and with 0%, one predicted peak utilization was 3.0 to 3.9 points from its simulation; it is 2.1 now and was 2.7. That difference is noise of one network |
| The relay's threshold for moves in a controller's main solve | It changed which of two links is the busiest in a prediction, and gained nothing measurable |
| Skip the guarantee unless a *slice* loses 0.05% | A small link can be contested within that. The rule is now per pair |
| Keep the solution with the most live arcs as the start for returns | After any lasting failure it would never be replaced |
| Bound the maximum of the classes by the joint solve's prices | 3 to 8% too high; it must be within 2% |
| Fewer paths per backup policy: 8 or 4 instead of 16 | A partition's plans have 148,000 or 91,000 paths instead of 217,000. But they admit 0.8 or 3.3 points less after the heal, so the count stays |
| Store a search's rows only where a lane has improved | 15 to 50% slower, by mispredictions |
| A controller's `malloc` settings in the relay's process | no difference |

## What is left

- **Rounds of paths.** An overloaded network needs 8 to 12, since each adds one path per pair. With classes a relay's round takes 35 ms of search and 55 ms of sweeps.
  A controller runs up to five such solves in a row. Untried: a first solve of only the large pairs, and a loose solve of the relay's reference stages.
- **A steady plan has a flat profile.** No function has over 9% of it; see [its roofline](planning-step-roofline.md).
- **The GIL.** Beside a saturated thread, a job without classes takes 0.5 to 0.9 s when steady, as before. In an outage it takes 1.0 to 1.4 s instead of 1.1 to 2.4 s.
- **A solve still changes every routing.** One router's failure moves 4% of a slice's traffic. Only the job's test for a gain keeps routings unchanged.
