# An audit of machine faults

The resets and revocations of loans, the clock votes and the elections were changed at the same time. A model that wrote none of them read each change,
scripted executions against its argument, and repeated [the previous audit](audit-of-loans-and-standbys.md) on processes.
[The changed checks](review-of-changed-tests.md) have their own entry.

    python -m experiments.promises.drills SUITE OUTPUT_DIRECTORY --seed N [--no-shifts] [--operate] [--cycle-seconds S]
    python -m experiments.promise_audit --run OUTPUT_DIRECTORY --seed N --cycles 26 --cycle-seconds 20 --controllers 2 --polls-per-second 100

## Method

Each cluster has 20 routers in 4 slices at peak load, as processes on one machine. These things differ from the previous audit:

- A recovery counts from the start of the process, and not from its first reply. With a controller up it ends only with a plan. The time counts only while a neighbour runs.
- New drills reboot one router three times, and stop three routers together with their clocks. No machine was really suspended.
- A drill's loss is sampled each second, against the optimum among the routers that reply. Emulated flows move one hop per second, and a neighbour on the
  same machine is detected after 3 s. Both are part of the loss, and so is the usual distance from the optimum. `--no-shifts` removes the 30% shifts between slices.

## Each fault by itself

These ran at 1db3fed on otherwise idle machines with 8 cores, in cycles of 300 s and without shifts, on seeds 401 to 405. The reboots ran twice, and the table has the worse figure.
No check of the client failed.

| Fault | Slowest router to admit by a plan | To leave the floor of its shares | Loss, of a cycle |
| --- | --- | --- | --- |
| A slice reboots, and one of its routers stays down | 1.2 s | 3.6 s | 0.69% |
| All routers of a slice but one stay down | 1.3 s | 4.9 s | 0.75% |
| Everything reboots, and one router stays down | 1.6 s | 3.8 s | 2.9% |
| Without controllers and one neighbour, a router reboots, and then all do | 1.3 s | 3.6 s | 3.2% |
| One router reboots three times | 1.1 s | 1.4 s | 0.44% |
| Three boots with clocks that are 1 h ahead, 1 h behind and 5 s ahead | 1.1 s | 1.7 s | 0.95% |
| Disks from before a migration, or empty ones | 3.4 s | 3.5 s | 1.4% |
| Restored and empty disks in a frozen slice with a drained site | 3.3 s | 3.7 s | 3.2%, with the drain's |
| A machine stops for 20 s with its clocks, and its wall clock is set 0 or 15 s later | | | 0.24%, 0.31% |
| Every leader is killed, and a bundle is cut 2 s later | | | 0.05% |

- Nine takeovers after a kill or a pause took 3.7 to 5.1 s. Two after a controller's partition took 4.5 and 4.8 s, in supervised runs.
- Steps of running wall clocks, from 0.8 s to 30 years, stopped no router and ended no grant in 8,906 replies. The sampled loss was 0.014% and 0.107%.
  It is steady and has no control run, so this measure cannot resolve 0.01%.
- With a read-only file system mounted over `/dev/shm`, `geltrun run` on `demo` restarted a killed router and delivered 99.9% of the optimum.
- In partitions with failing leaders, the worst cycle of 60 s had 96.0% of central (seed 406).

## Findings that were fixed

| Finding | Cause | Found by |
| --- | --- | --- |
| A frozen slice got new paths across a drained site, and kept them. | A pushed status holds only new advertisements, but the controller rebuilt its database from the last statuses. The simulation pushes all of them. | `random`, seed 226 |
| `shares static` loaded a link to 106%, although the rate limits fitted. | Echoes had replaced a delay of 5 s, and carried no causal context for the emulated flows. | seeds 215 and 226 |
| After a boot with a slow clock, 25% of all traffic was lost for 8 s. | The emulator took the correction for a starved CPU, and backed off. | `reboots`, seed 306 |
| After a rogue leader, all routers of its slice admitted nothing for 0.4 s. | Each of them lost the whole excess in the first phase of the rollout. | seed 215 |
| A standby took over 1.5 s after a router's return. | The leader's first heartbeat to that router took longer than the takeover delay. | `random`, seed 226 |
| No slice borrowed for an hour. | Two routers revoked all loans while their clocks were an hour ahead. | a script |
| A healthy router stepped its clock back by 100 s. | Two stopped neighbours outvoted it. The schedules always set a wall clock at the resume. | a script |
| A policer passed a tenth of a slice's provisioned share. | The steps of a revocation kept their order only for floods under 0.4 s. | a script |
| A resumed router's old flows loaded a link to 101.4%. | The emulator counted them from the synchronization until its next step. | `random`, seed 226 |
| `verify` reported 102.6% where the routers had measured 99.8%. | It policed a rogue slice at its largest share within the clock skew. | seed 411 |

The first two were regressions, and the fault schedules cannot reach either.

## Why promise 5 failed under combined faults

Seed 226 of `random` had 88% of central in cycles of 20 s. A timeline of each slice's loans showed two causes.

1. **A reboot beside a dead router revoked all loans for 14 s.** The restarted relay had to find out again that the router was isolated. That took longer than the 2.75 s
   for which a restarted router waited for grants. Isolation is now flooded, and the wait is 3.5 s.
2. **The operator's commands.** They select static shares, a deployment for the opposite shift, drains and freezes. Central has no shares and no freeze.

| Worst cycle, of central | With commands | Without |
| --- | --- | --- |
| Before | 83.2%, with slow starts (see below) | 92.8% |
| Isolation is flooded | | 94.0% |
| The wait is 3.5 s, among other changes (017bc6f) | 92.7% | 95.9% |
| After the last fixes | 92.8% | 96.6% |

Each figure is one run. They leave out 9 to 12 of about 24 cycles, for a controller's fault or for missing records. In the cycles with a controller's fault,
the other slices had 97.0% and 91.5% in the last two runs without commands. So promise 5 held in only one of them.

## Wrong guesses

- Restarts took up to 15 s at a load average of 100, which looked like scarce CPU. Each restarted node was importing the audit's own modules again. Without that they took 1.3 to 2.6 s on the busy machine.
- A relay that hears late of a router's return seemed able to acknowledge a later grant in its name. Twelve scripted timings passed, because the relay's own headend refuses that grant's digest.
- `verify` gave seed 215 a cycle of 78.6% in which the client saw 95%. A router had restarted while its replayer was paused, and so was offered no traffic.

## After the last fixes

These ran on a shared machine. `verify` fails promise 2 for each restored store, by design. No router measured an overload, and no client saw a stale plan.

| Run (seed, commit) | Promise 1 | Promise 3, worst link | Promise 4 | Promise 5, worst cycle |
| --- | --- | --- | --- | --- |
| Supervised (215, 20ca761) | held | held, 99.7% | held | violated, 91.1% |
| Supervised (414, 20ca761, verified at bbf3842) | held | violated (see below), 99.6% | a false alarm | violated, 92.5% |
| `random` with commands (226, 20ca761) | held | held, 99.8% | held | violated, 92.8% |
| `random` (226, bbf3842) | held | held, 99.9% | held | violated, 91.5% beside a controller's fault |
| `outages` (413, 20ca761) | held | held, 99.8% | | held, 97.5% |
| Upgrade from 0.3.0 (412, 017bc6f) | held | held, 99.3% | | held, 95.9% |

## Open

- **Promise 5 is missed under combined faults in cycles of 20 s.**
- **Shares take up to 5 s to return,** and not one flooding bound, if another router of the slice has just failed or the share protocol is down.
- **`verify` reports rate limits 2.4% of a link above the shares** in cycle 2 of seed 414. The client's checks pass in that cycle. The cause is unknown.
- **`verify` has two false alarms.** It counts a restarted router's rate limits while its neighbours still have its links down (`outages`, in one of two runs).
  It also reports a late fallback if a router starts on a restored store with its clock an hour behind (seed 414).
- **Policers still drop for a moment** after an owner's restart and after a circuit change.
- **The client does not excuse a router whose links the scenario has cut.** It adds that router's revoked allowance to its slice's, and expects it to get plans.
  Without that router, the sums hold on seeds 215 and 414. The checks were left as they are.
- **Three of its reports are unexplained.** A plan exceeded its allowance on a partly drained bundle by 0.18 Gbps for 0.6 s (seed 226). One owner's grants were missing for
  at least 5 s (seed 215). A restored router of a frozen slice changed its paths again at a migration step (seed 226, twice).

## Promise 5, repeated after 0.4.0

A model simulated this network with classes, at peak load and without shifts or commands, shortly before e742c019. Each figure is the worst cycle of one run, in percent of central.

| Faults (seed) | Cycles of 20 s | 60 s | 300 s |
| --- | --- | --- | --- |
| The two partitions and their heals (406) | 95.7 | 96.6 | 98.2 |
| A router resumes 4 s before a cycle, in which a link is down and another router loses power or its disk (226) | 98.3 | | 99.9 |
| The audit's scheduled faults, without those of controllers (215) | 99.1 | | |

So the misses do not repeat where nodes start and compute in simulated time. That does not clear the processes. The supervised audit (215, e742c019) had only
two cores of a busy machine, and routers took up to 22 s to get a plan. It had 8 of 23 cycles under 95%, the worst at 63%, and one link at 105.5% by `verify`,
though no router measured over 100%. [The link](bugs/unexplained-audit-reports.md) and [such cycles](bugs/combined-faults-lose-throughput.md) were traced later.
