# Testing supervised machines and upgrades

A model that tested the running cluster read the supervisor, the credentials, the stores and the commands. It then ran the unchanged
programs of commit 3c8ec81a, and release 0.4.0, on three cores. The scripts and cases are in `tests/cases/operations/`.

## Finds

Each showed in at least 2 of 2 runs, and not in its one control run. The symptoms were measured; the causes come from reading the code.

| Case | What happens | At 97e14ee6 (one run) |
| --- | --- | --- |
| `new-cluster-inherits-old-commands` | Surviving nodes of an old cluster pass their records to a new one over Unix sockets. It then admits nothing. | fixed |
| `retried-migration-reverses-retirement` | A second attempt at a migration restores a retired circuit without `--force`. | fixed |
| `moved-data-directory-leaves-node-running` | A surviving node whose data directory has changed is neither adopted nor stopped. | fixed |
| `drain-beside-frozen-slice-exceeds-limit` | An unforced drain predicts at most 0.34%, and loses 2.0 to 2.7%. 0.4.0 loses 1.9%. The cause is not traced. | open |
| `readded-router-refuses-its-controller` | A running router whose site is removed and added to another slice gets no plans. | open |

## Upgrades from 0.4.0

Each had an earlier migration, a drained link, a drained site and a frozen slice in force, and ran once with static and once with dynamic shares.
No plan version fell, no router fell back, no command was lost, and no frozen path changed.

| Run | Worst link, static and dynamic | Throughput |
| --- | --- | --- |
| `rolling_upgrade.py`, 21 nodes in turn, to 97e14ee6 | 100.0% and 97.6% | It held, in the 2 and 3 cycles that `verify` could judge. |
| The same to 3c8ec81a, with TLS or controllers first | 98.4% and 98.7% | 2 of 6 cycles missed, the worst before the upgrade. Up to four clusters shared the cores. |
| `machine_drill.py --old`, four machines under `start` | 75.1% and 90.8% | Not judged apart from the faults below. |

A copy of `rolling_upgrade.py` ran `shares static` with the new release, as the guide says. In the first row, sampled delivery fell
as low as 64%, and `verify` had no records of some router for 40 and 47 s.

## What else held

- `machine_drill.py` ran twice for 600 s, once with TLS. During its commands it killed and paused nodes, killed supervisors and commands,
  and restarted machines. Between them it restored machines 12 times. The cluster always converged to the model, no link exceeded 100%,
  and no drained link carried traffic. Most cycles missed the throughput, with faults in nearly each one.
- Of 38 unforced drains and circuit changes that were accepted on one random network, 36 lost at most 1.2%. The other two are the find above.
- A drained router that was stopped or paused while one added circuit was replaced by another caught up.
- `systemd-analyze verify` of systemd 252 accepts the units, with the path of the executable replaced. `node` exits with 2 without its
  authority or scenario, or with an empty `run.json`. It exits with 3 without its deployment, or with a damaged key.
- `configure`, `simulate` and `provision` refused to write to a cluster, and `certify` refused another authority.

## Leads

- With dynamic shares, `events` lists lapsed grants in every slice from the first upgraded router to the last, even across a pause of 35 s.
  The two releases may not lend to each other. The guide's `shares static` avoids it.
- A restarted router reports no offered traffic for 0.6 to 1.4 s, which the check of a drain would believe. None of 16 drains was accepted that way.
- `circuit add` was refused once for cutting off a pair, while a machine with a controller restarted.
- A router starts with another node's certificate.
- After going back from an added circuit and adding another one, `events` and `verify` exit with 2. The manual names this limit for `report`.
- Not tried: a running systemd, nodes of an unprivileged user, expired certificates, and restored disk images.
