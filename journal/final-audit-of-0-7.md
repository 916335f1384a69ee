# The final audit of 0.7.0

A model that wrote none of the product recorded what clients sent and got while nodes failed under load, and checked the record against each promise.
It did so before the last fixes, and again on the final source. Every run is listed.

    experiments/promises/run_full_size.sh OUTPUT_DIRECTORY 7101
    python -m experiments.promises.upgrade OLD_GELTRUN_PROGRAM OUTPUT_DIRECTORY --seed 7201 --routers 24 --policy --poll-seconds 1
    python -m experiments.promises.stored_data write OLD_VIRTUAL_ENVIRONMENT DIRECTORY --seed 1701    # and `check DIRECTORY`

## The cluster of 180 sites

`backbone` is held at its peak, with 230 routers, so 50 sites have two. It has classes, ten rules of a policy, and a standby per slice. Controllers and clients use mutual TLS.
The routers share one supervisor and use Unix sockets, so TLS between routers is not exercised. Cycles take 45 s in real time, which makes each loss count 6.7 times as much as in cycles of 300 s.

| Cycles | Events |
| --- | --- |
| 0 to 4 | Slice 0 loses both controllers and falls back. Two of its routers lose power, one on plans and one on safe plans. Other leaders are paused, cut off and rogue |
| 5 to 7 | Unforced drains of a router and of a group, their reversal, and a freeze |
| 8 to 10 | A fibre cut, a power loss, a lost disk, a pause, and a killed leader beside three restarts. From cycle 9 to 14, half of the slices have 1.3 times their traffic, and the others 0.7 |
| 11 to 14 | 15 routers lose power for 30 s. 15 others are cut off for 25 s. Two more drains |
| 15, 16 | The traffic shifts back while one slice's share messages are lost |

Clients poll each router every 2 s, and the controllers and the routers that fail singly every 0.4 s. So they miss brief states. `geltrun report` replays every logged one, and gives the central baseline.

## Results

All runs have seed 7101, which also found the bugs, and each is a single run. The virtual machine is saturated from the shift on.

| Run | Source | Cores | Promises 1 to 4, by `report` | Worst link | Worst cycle with controllers up, of central | Loan revocations |
| --- | --- | --- | --- | --- | --- | --- |
| 1, of 14 cycles | Before the last fixes | 14 | Held, but for a false verdict on overload | 99.9% | **92.7%**; two more under 95%, at 94.0 and 94.7% | 1 |
| 2 | 2311bdb0 | 14 | Held | 99.9% | **91.4%** | 1 |
| 3 | With the fix of the heal | 14, beside a simulation | Its `report` was stopped. No client saw a violation of them | | Unknown. Clients saw 94.1% of the offered traffic | 0 |
| **4** | **bc98df5a, the final one** | 16 | **Held** | 99.8% | **96.4%** | 0 |

In run 4 `report` found all five promises held, and the drains, the freeze, the ceilings and the exclusions too. It had two more cores than the runs that missed, so the fix of the heal may not be the only reason.

| Cycle of run 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 16 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `report`, % of central | 100.1 | 100.1 | 100.2 | 99.8 | 96.4 | 97.4 | 98.1 | 96.9 | 96.7 | 98.7 | 99.8 |
| Clients, % of the traffic between connected sites | 99.7 | 99.8 | 99.7 | 98.7 | 95.0 | 96.1 | 97.5 | **94.4** | 95.8 | 96.3 | 99.1 |

Those are all cycles with controllers up, apart from the inherent limit. That is cycle 15, whose shift meets lost share messages: 97.1% of central, and 95.9% for the clients. In cycles 0 to 4, without slice 0's controllers, all slices together carried at least 99.4% of central.
The clients read the routers' delivery counters, whose emulated flows lag on busy CPUs, and compare them with a bound that central need not reach. So they confirm promise 5 in every cycle but 12, where only the replay does.

The 45 checks of the clients judged 95,644 replies of routers in run 4. Nine had no case. These four failed:

| Check | Result |
| --- | --- |
| A plan within 5 s of a router's start | 16 of 22 took 6.5 to 18.6 s: the 15 that returned together, and the one without its disk |
| A takeover within 10 s | 18.3 s beside a router's restart. The other one took 7.5 s |
| 95% of the offered traffic, 15 s after a leader's fault | 94.6% after that takeover |
| The same, near a cycle's end | 91.7% in cycle 13, about 10 s after the heal |

Seven unforced commands were confirmed, and held from then on. The drain of a site was refused beside the 15 stopped routers, and its repetition had not ended with the run. So neither that nor a change of a circuit was exercised at this size.

**Isolation.** The reference run repeats cycles 0 to 3 without the controllers' faults. In cycles 1 to 3, the four slices without a fault admitted within 0.06% of it. In cycle 0, while the first plans arrive, all slices admitted 0.9 to 1.4% more.
Processes cannot match bit for bit, so `geltrun simulate` ran the same four cycles on the final source, with its own reference: all 206 routers of the other slices matched bit for bit.
In run 4 no router refused and no policer dropped anything of the rogue controller, so on processes only runs 1 and 2 show that fault.

## The upgrade, and stored data

| Run from 0.6.0, on one core | Before the last fixes | Final source |
| --- | --- | --- |
| `guided-upgrade-keeps-traffic --unfrozen`: a policy, a drained router and group, and a drain for each restart where the site has another router in service | Passed | Passed |
| The same with the freeze in force, so that routers restart undrained | Passed, also with `--go-back` | Its own checks passed, but `verify` exited with 1, in 3 of 3 runs |
| `experiments.promises.upgrade`: 24 routers at the peak, with those, a migration and shifts of 30% | Throughput violated: 88.8% of central | Throughput violated: 87.3%, and 10 of 24 cycles under 95%. No other check failed in 11,745 replies |

No run lost a plan, a drain, a freeze or a rule of the policy, or overloaded a link. `verify` never called drains or fallback violated, which had been a lead. **But an upgrade with a freeze in force does lose traffic,** as the guide says.

- Two or three undrained restarts leave a cycle of 15 s at 87 to 93% of central. The runs that passed had 90 to 93% too, but there the logs left those cycles unknown. The earlier `verify` gives the same verdict on the later logs. So that verdict is right, and the case expects one that depends on timing.
- The larger run has static shares, a frozen slice and forced drains. Its clients saw under 95% from before the first restart.

Runs that 9beb04d, 918a7ab, 9ade125, 2586a361 and 76a24948 wrote opened whole, both times: equal fields, figures and verdicts, and every reading command succeeded.

The drill `siblings` (seed 7301) ran once, on one saturated core. No check of safety failed. Two restarts were late, and 15 s after the drill it delivered 86%, since its controllers had taken 17 s to start.

## Sizing the run, and wrong guesses

| Attempt, on 14 cores | Outcome |
| --- | --- |
| 260 routers, cycles of 30 s, rows of 15 s, a poll every 0.8 s, a region behind TLS | Saturated from cycle 0, whose rollout took 33 s. Stopped after 5 minutes, without a record. We blamed a kernel's compilation, but that had ended before cycle 0 |
| 230 routers and one row per cycle; only the reference run | Still saturated. The polls alone cost the routers about 3 cores, and links to the region timed out. No safety check failed, and cycles delivered 94.6 to 99.7% of the traffic |
| Cycles of 45 s, a poll every 2 s, one supervisor for all routers | Run 1. The machine idles between rollouts, and is saturated from the shift on |

In run 1 the commands began beside the faults, and only one was confirmed. Later runs have three more cycles for them, and the same faults.
A poll timed out after 1 s, and each failed poll excused its slice, so three checks had no case at all. Now the timeout is 8 s, and only an injected fault excuses a slice.

## Finds

The first three are fixed.

| Find | Cause |
| --- | --- |
| The heal of 15 routers revoked all loans, in runs 1 and 2 | The smaller side's cut puts all others on the floor of its links. Relays run at a high priority, so they did not count as short of CPU time, and waited only 3 s for owners that did |
| `verify` called overload violated, with no link above 99.9% | It ended a rogue period with the last rogue plan. That plan's successor was a shrink plan, which fitted only 11 ms later, when another router had shrunk too |
| `report` stayed in one process for over 7 minutes | Each pass decoded every router's whole log, and a freeze adds all paths of all plans to those. We first blamed a threshold of 16 events, which the fast run exceeded too. With the fix it took 156 s |
| A takeover took 17 to 23 s (open) | A router stopped 3 s after the leader. The standby campaigned again to revoke it, and those fences named the ID before its own first one. Each round took 5 to 8 s |
| Unforced commands took 28 to 65 s without faults, and up to 276 s with them (open) | They predict again after a new fault, and run one at a time. One drain was refused for 0.6 Gbps of `interactive` traffic, which was not traced |

## The checks

`may_inherit` had been widened to excuse any allowance beside an absent sibling in a slice without a controller. It is that of 0.6.0 again. In the added case, an heir may now only gain,
only on its plan's arcs, and only up to what the slice's other live routers leave. In run 2 that judged 6 replies: all passed, and all failed when raised by 5%.

Two checks took a drained router's idle plan for a stop, and now accept it. The checks of paths use arrays, so 95,000 replies take about a minute.
`experiments.promises.mutations` planted a bug for each of 34 checks in the records of two small runs, and each was detected in at least one.

The check that policers pass the present allowances reported 1 and 6 replies in runs 1 and 2, by at most 0.6% of a link. It takes each router's least allowance over three polls, and a transfer can lower and raise one in between.
In run 2 no report remained over the routers whose allowance was the same in the adjacent polls. No policer dropped a healthy slice's traffic. The check is unchanged.

## What 0.6.0 had weakened or dropped

| Promise of 0.5.0 | Now | Evidence |
| --- | --- | --- |
| A delayed plan cannot undo a drain | Holds, and is back in the manual | `test_plan_that_would_undo_a_drain_is_refused_until_the_undrain` |
| `drain` names slices without new plans, and accepts either deployment's circuits | The same | `test_routine_changes.py`, `test_drain_of_an_added_circuit_waits_only_for_plans_that_can_use_it` |
| A freeze outlasts lost stores | The same | `test_freeze_outlasts_the_loss_of_every_store_of_its_slice` (new) |
| Going back has the same limits; a removed circuit's drain passes to no other; an old directory fetches the deployments | The same | `test_commit_and_going_back_are_limited_unless_prepare_was_forced`, `test_drain_follows_a_removed_circuit_to_its_next_row`, `test_directory_from_before_a_migration_can_drain` |
| A recalled share is lent again in about 100 s | The same, as two minutes | `test_a_recall_ends_once_the_lender_no_longer_needs_it` |
| Backups get 15% of the spare budget | The same | `test_a_backup_path_gets_fifteen_percent_of_the_spare_budget` (new) |
| 99% of static shares beside a flood or a relay's bug | Back in the README, for small networks | `benchmarks.share_guarantee demo shared-link --tables isolation`: at least 99.3% |
| Within 1% in under 2 s after a bundle, group or site fails | Back in the README | `benchmarks.failure_loss --seed 307 --count 2`: at most 1.2 s. The 2.9 s was a region's outage |
| A paused pair keeps 5% of its last rate | Was never true, and stays out | 0.5.0 and 0.7.0 both admit 1.5 to 2.2%, to the last digit, on the full link of `test_replan_policy.py` |
| A takeover in about 5 s | Stays out | 7 to 8 s in this audit, with polls of up to 2 s |
| Loans resume 4 s after a revocation | A trade-off | About 21 s on the ring of `test_reactions.py` |
| Long runs; a step 33 times faster than a free solver | Not measured again, and stay out | The benchmarks' index says so |
| Classes across slices, the static guarantee, a share outage beside a link failure, the floor, the recall's threshold, a frozen slice's share, heals, starts, restored neighbours, witnesses, scarce CPUs, stalls, replans, refits, slow devices, cached counters, the exemptions of `verify`, `plan --deployment` | Trade-offs. The changelog of 0.6.0 now lists their costs | Read in the manual and the journal, not measured again |
| Commands one at a time, refused predictions, upgrades from one release, the rules of `import` and `shadow` | Trade-offs that the changelog already had | Likewise |

None was lost by accident.
