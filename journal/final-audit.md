# The final audit of 0.6.0

A model that wrote none of the product listed the promises of the brief and the manual, recorded what clients sent and received while nodes failed at peak load, and checked the record against each promise.
All judgments are that model's. Each row is a single run on processes, on three or four cores of a busy machine. Every run is listed, and none was repeated to get a better result.

The first round ran on 281b5123 to 41731e72, so that findings could be fixed. The second ran on **e9775738** with new seeds.
Two later changes to the product are in no run: b9b4c317, for clocks before 1970, and 37a58474, which changes only `verify`.

## Method

    python -m experiments.promises.stored_data write RELEASE_VIRTUAL_ENVIRONMENT STORED --seed 2401    # for each release
    experiments/promises/run_all.sh OUTPUT_DIRECTORY 2201 GELTRUN_0_5_PROGRAM 0-3 4-6 STORED...

A client polls every router and controller four or five times a second, and records each operator's command and each fault. The networks have 20 sites, 24 routers, 4 slices and three classes.
Each has two policies, between which it migrates. They have soft and hard ceilings, exclusions of links and of a site by class and pair, and latency bounds.
The client resolves the rules itself, and computes the optimum under them with HiGHS. `geltrun verify` judges the same run from the nodes' logs.

The earlier tools assumed one router per site and no policy. After their extension, `experiments.promises.mutations` planted 39 bugs in a record. The checks found all 36 that had cases there.
Those for clock steps, long share outages and the throughput after a drill had none.

## Promises

| Promise | Result in the second round |
| --- | --- |
| 1: a controller's fault affects only its slice | Held. A rogue controller stopped only its own six routers. There was no reference run, so the loss of the other slices meanwhile (down to 84.9% of central, beside faults of their own) is not attributed |
| 2: one complete plan, kept across restarts | Held: no client saw a stale or mixed plan. `verify` reported four violations in one run: two stores that the audit had corrupted, and two false ones (below) |
| 3: no overload | Held. No link was above 100%, in any poll or replay |
| 4: three cycles, then the safe plan | Held |
| 5: 95% of central in every cycle | **Missed** under overlapping faults, and with forced drains, freezes or static shares. Held through single faults |
| Exclusions, hard ceilings and latency bounds, also in migrations and beside a rogue controller | Held |
| Confirmed drains, freezes, share modes, circuits and migrations stay in force | Held, apart from the last resort of a router's drain (below) |
| A standby takes over within 10 s | Held in 13 of 13. One of 12 took 11.0 s in the first round |
| A restarted router has a plan within 5 s | **Missed** in 26 of 44 restarts of `machines`, by up to 3 s. Its first reply took 4.4 s (median) on three cores, and traffic 0.9 s more (at most 2.7 s) |
| No policer drops a healthy slice's traffic | **Missed** after restarts, as is known, for up to 3.1 s on busy cores |
| `shadow` offers the measured traffic, reports what routers deliver, and resumes after SIGKILL | Held: rates within 0.001%, and the report within 0.2 points of the polls |
| A cluster of 0.5.0 upgrades node by node with a drain, a freeze and a migration in force | Nothing stored was lost, and each router had a plan again within 2 s. One mixed cycle delivered 93.7% of the optimum, with static shares and a frozen slice |
| Stored data of every release opens | Held for 0.2.0 to 0.5.0: every decoded field of the scenario, 2 deployments, 14 stores and 21 logs, the reports' figures and verdicts, and 11 commands |

Not exercised: Open vSwitch, BGP, TLS, several machines, the guard's refusals (the audit forces its commands), and networks above 24 routers.

## Runs

The throughput is that of `verify`, over the cycles with controllers up. Values above 95% are lower bounds.

| Run | Cycle | First round: seed, worst cycle, cycles below 95% | Second round |
| --- | --- | --- | --- |
| `commands`: process and disk faults in three slices, with five concurrent operators | 20 s | 1201: **89.5%**, 8 of 23 | 2201: **87.8%**, 8 of 22 |
| `machines`: up to 10 of 32 nodes fail together | 30 s | 1226: **87.3%**, 4 of 9 | 2205: **88.7%**, 1 of 5 |
| `partitions`, with the loss of all leaders and with commands | 30 s | 1604: **94.8%**, 1 of 6 | 2206: **94.7%**, 1 of 6 |
| `reboots`, with commands | 30 s | 1605: **90.0%**, 1 of 3 | Not repeated |
| `siblings`: routers fail on safe plans | 20 s | 1701: 96.7%, 0 of 2 | 2207: 98.7%, 0 of 2 |
| `upgrade` (20 routers, no policy) | 20 s | 1101: 95.4%, 0 of 18 | 2204: **94.5%**, 1 of 18, while every node still ran 0.5.0 |
| `shadow`, by the client and against the optimum | 15 s | 1301: **90.0%**, 3 of 9, with a frozen slice | 2202: 98.1%, 0 of 13 |
| `cycles`: single faults with a policy, on 17 routers | 4 s; 20 s | 1501: 96.0%; 97.3%, 0 of 12 | 2203, at 20 s only: 98.4%, 0 of 12 |

**The earlier audit's 88.5%** ([policies](audit-of-policies.md)) is explained neither by a policy nor by short cycles alone. With the same kinds of single fault, even cycles of 4 s held the promise.
That run also had a freeze, a migration and drains, and with those the miss remains in cycles of 20 s. Every cycle of `commands` that missed had a migration or a circuit command in progress, and nearly all had drains,
static shares or routers with a fault too. Central has no shares, and reroutes in no time. Cycles of 300 s were not run; they would dilute the restarts, but not the static shares.

## Findings

| Finding | State |
| --- | --- |
| `drain --router` returned while safe plans still ended at that router: 19 Gbps of one router's traffic. `verify` did not look at the ends of paths | Fixed. The command now waits, and `verify` checks the ends of a controller's plans |
| When a partition healed, backup policies sent up to 480 Gbps to a drained router until the next plan | Fixed in 9efdbe50 |
| In a partition, a standby that had just taken over sent two plans that ended at a drained router: 350 Gbps per headend for 11 s (seed 1604, 180 s). Only the classes with an exclusion did so, although they had a permitted path to the sibling | **Open.** Neither a simulated takeover nor a new planner on the same network reproduces it |
| `verify` reports a lost write if a router loses its disk while its wall clock is before cycle 0 | Fixed in 37a58474. On the same logs, `verify` now reports only the two corrupted stores |
| Traffic ended at a drained router throughout a partition (seed 2206), which had left it only an excluded path to the sibling | Intended, but the guide promised otherwise. It now says so |
| The baseline of `shadow` ignores the policy, and so beat geltrun under a hard ceiling (81.6% against 79.6%) | The guide now says so |
| Measured loads exceeded a hard ceiling in 1% of polls, as was known | Fixed in a0b48a6b; no poll of the second round did |
| A warning about NaN with a rogue controller; a traceback when a caller died | Fixed |

## Reports that are no violations of the product under test

| Report | Cause |
| --- | --- |
| A slice's allowances sum to up to 200% | All links of one router were cut, and it was revoked. The sums hold over the routers that reach each arc |
| Policers sum to 100.3% during the upgrade's first migration | Every node still ran 0.5.0 |
| A standby took over from a working leader; grants lapsed during clock steps | Both fell inside a migration's commit or finish, which restart controllers and pause grants |
| `verify` failed isolation in the first round | A wiped router policed borrowed traffic for 3 s while another slice's controller was rogue. This is the miss after restarts above |
| A report of 0.2.0 changed from 98.9% to 96.1% in the first round | Its routers had stalled in cycle 0, which 0.2.0 did not see. 0.3.0 and 0.5.0 also compute 96.1% |

The auditor changed three of the client's checks after they had failed, each for documented behaviour: a frozen slice changes its paths with the policy, a circuit keeps its capacity until the command
that reduces it returns, and an heir's safe allowance grows. The optimum also began to obey the drains of sites and routers. The first attempt at `shadow` was stopped for a mistake in the script, and the next compared the offered rates in the wrong order of sites.

## Second reading

Every change to an existing test or checker from 281b5123 to 37a58474 was read. For the 358 cases, that meant comparing every comparison and numeric constant by script, and reading the differences.

| Change | Judgment |
| --- | --- |
| A fixture turned off two new mechanisms in all recorded fault schedules | **Weaker; restored.** They now run with and without |
| A test of a planted quorum bug turned off restored routings, so its twin could no longer fail | **Weaker; restored.** The twin runs both ways |
| `test_siblings_carry_a_drained_routers_traffic_on_safe_plans` passes against another reference: the same drain with controllers | Accepted. Its original assertion still fails (15.3 against 3.7 Gbps), so such a drain is not free of loss |
| `checking/devices.py` has tighter deadlines, but excuses a returning router until its device has caught up | Accepted. That one case lost its bound during faults |
| A planted bug is found with seed 2 in place of 12. Four seeds of expected failures passed by chance, and three became scripted ones | Accepted |
| One case upgrades from 0.5.0 in place of 0.4.0, and two pass an option that the product now requires | Accepted |
| A step of 8.7% is now expected to be reported; the test of a policy's migration waits for a whole cycle | Accepted |
| `verify` counts a start with version 0 in another database file as a lost disk (37a58474) | Accepted. It is a wider excuse, but needs the proof that a restore needs. The same file, an unknown one or a corrupt store still fails |
| The other changes to `verify` and the invariants | As strict, or stricter |
