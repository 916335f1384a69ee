# An audit of 0.6.0

Flooding, share recovery, the share rule, the clocks, the controllers' pacing, the policers of migrations and the command guard were redesigned at the same time.
A model that wrote none of the code repeated [the audit of machine faults](audit-of-machine-faults.md) on processes. No limit, seed or workload of an existing check was changed, and every run is listed.

    python -m experiments.promises.upgrade OLD_GELTRUN_PROGRAM OUTPUT_DIRECTORY --seed 601
    python -m experiments.promises.drills random OUTPUT_DIRECTORY --seed 226 --cycle-seconds 20
    python -m experiments.promises.drills partitions OUTPUT_DIRECTORY --seed 211 --cycle-seconds 60    # 30 on two cores
    python -m experiments.promises.drills solvers OUTPUT_DIRECTORY --seed 603 --cycle-seconds 20
    python -m experiments.promise_audit --run OUTPUT_DIRECTORY --seed 602 --cycles 26 --cycle-seconds 20 --controllers 2 --polls-per-second 100

## Results

Each cluster has 20 routers in 4 slices at peak load, on its own cores of a busy machine. Each row is one run, with the verdicts of that version's `verify`.

| Run (seed, cores) | Commit | Worst link | Worst judged cycle, of central | Judged cycles below 95% |
| --- | --- | --- | --- | --- |
| Upgrade from 0.5.0 (601, 4) | e53fe6d3 | 99.9% | **94.9%** | 1 of 12 |
| The same, from 0.5.0 to 0.5.0 | 2586a361 | 99.8% | 95.0% | 0 of 13 |
| `random` (226, 4) | 3733f870 | 100.0% | 95.6% | 0 of 10 |
| | 013b4a24 | 100.0% | 95.5% | 0 of 9 |
| Supervised, with commands (602, 4) | 3733f870 | 99.8% | **92.7%** | 8 of 23 |
| | 2586a361 | 99.8% | **89.0%** | 6 of 23 |
| `solvers` (603, 4) | 3733f870 | 99.9% | 95.3% | 0 of 15 |
| `partitions` (211, 4) | 3733f870 | 99.9% | 97.4% | 0 of 3 |
| | b5944b28 | 100.0% | 97.4% | 0 of 3 |
| `partitions --operate` (604, 4) | e53b3480 | 100.0% | 96.2% | 0 of 3 |
| `partitions` (211, 2) | 3733f870 | 100.0% | **92.9%** | 1 of 7 |
| | 3733f870 without b04080d8 | 99.9% | 95.5% | 0 of 7 |
| | e53b3480 | 99.9% | **91.9%** | 1 of 7 |
| | b5944b28 | 99.8% | **93.8%** | 1 of 7 |
| | 2586a361 | 99.9% | **52.0%** | 3 of 9 |

Promises 1 and 3 held in every run with a controller's fault, and 3 in the others too. Promise 4 held in `random` and in the supervised runs, and no lease expired in the others.
Promise 2 held, except that `verify` reports the stores that the supervised audit corrupts, as it is meant to. No client saw a stale plan.

`random` judges few cycles: 6 or 7 have a controller's fault (the other slices had at least 97.3%), and 7 or 8 are unknown, because power losses discard records.
An [earlier run of 0.5.0](bugs/combined-faults-lose-throughput.md) had 81.9%. It was not repeated.

## Violations

**Promise 5, with commands beside faults.** The worst cycle had static shares, a drained site, a site without links, and a migration that a full disk kept open for 112 s.
Central has no shares. The miss is older than 0.6.0, whose worst cycle is better, but which missed in two more cycles. The two runs drew different faults, since the draws depend on timing.

**Promise 5, during an upgrade.** The guide requires static shares, and the workload shifts 30% of its traffic meanwhile. The client measured 92.4% of the optimum, and 92.2% without a change of version.
No other check failed in 30,264 replies. Each router was back on a plan within 0.7 s, and `shares dynamic` was refused half-way.

**A heal on two cores revokes all loans.** Links healed at 100 s and 220 s. Relays logged `revoking all loans` at 103.9, 104.0, 225.2 and 225.3 s, and three times in each later run.
No router had restarted for 40 s. At the first heal of the first run, neither relay had yet reported that it was short of CPU time, so `OVERLOAD_FACTOR` did not apply.
Since b04080d8, `FloorFallback.is_revocation_due` waits 3.5 s also while share messages arrive. Without that commit there was no revocation, and the worst cycle held.
But the whole drill lost no less (40% of a cycle, against 37 to 42%), and that commit ends a floor of 14 s. On four cores no loan was revoked.

**Over 5 s to a plan after a restart.** In each run of `random`, 2 of 30 restarts were late, both in cycle 10, where three routers restart beside a paused and a dead one.
By its log, router 3 accepted a plan 5.3 s and 5.5 s after its start. Meanwhile its controller fenced it twice, and revoked the other two routers. On two cores, one router of each run with b04080d8 took 6.6 to 7.8 s.

**Over 10 s to a takeover,** on two cores: up to 13.0 s, for one to four of eight leaders. On four cores the slowest took 7.2 s.

**A running router stopped for 1.8 s,** on two cores at b5944b28, 7 s after the restart of its only live neighbour. 0.5.0 stops the same router. It was not traced.

## Reports of the client that are no violations

| Report | Cause |
| --- | --- |
| A slice's allowances sum to up to 139%, a takeover lasts 46 to 55 s, or a healthy slice has an `empty` router | The scenario has cut all links of one router, which is then revoked. The sums hold over the routers that reach each arc. 0.5.0 has the same reports. |
| 0% of the optimum after a drill, and 7.4 s for router 3 (`random`, first run) | The recorder itself stalled, 11 times, for up to 2.7 s. It now freezes its objects against garbage collection, and the second run had no gap above 0.6 s. |
| A standby took over from a working leader (`random`, second run) | It was that leader itself, restarted on an empty disk. It took 8.3 s to start, so its fault had ended over 10 s before. |

The shares that summed to 105% late in a partition recurred on 0.5.0 (108.4%), and in no run of 0.6.0.

## What the audit covers

The [earlier checks](promise-audit.md) cover the five promises, confirmed commands, recovery and takeover times, clocks and the expiry of loans. These are new:

| Promise of the manual | Result |
| --- | --- |
| Policers fit their link, also during a migration | held in every reply, 50,353 of them in the run with commands |
| One router's restart revokes no loans | held in 8 restarts of each run of `random`, which had no revocation at all |
| Allowances fit an arc, over the routers that reach it | held in the partitions and in the run with commands |
| A relay survives its solver process | All were killed before a shift: 94% of the optimum for 15 s. One slice's was stopped for 60 s, without a visible loss; `JOB_TIMEOUT_S` would replace it only after 300 s. |

The first version of the second check could not fail, because a router's status omits revocations. It now reads the routers' text logs.

Not exercised: the guard's refusals and the turn of unforced drains (the audit forces its commands), priority of classes across slices, disk images that are restored together,
the election of a time at a first start, isolation against a reference run, several machines, and 180 routers.
