# Testing clocks, snapshots, share outages and commands in partitions

A model tested commit 76a24948 on real processes, on four cores. It found eight bugs. Each has a case that showed the bug in two runs, and passed with `--control`.

## What ran

[`experiments/fault_episodes`](../../experiments/fault_episodes/record.py) runs 8 routers on 6 sites in 2 slices, with classes, a hard ceiling, an exclusion and a standby per slice.
Each node has its own network namespace, boot ID and wall clock. An episode of 55 s overlaps two or three faults or commands. The record has every command's result, and every router's reply to a poll each 0.4 s.

```sh
experiments/fault_episodes/run.sh OUTPUT 7 --shift 1.6 --pair-gbps 12 --kinds partition,image,share_outage,freeze
python experiments/fault_episodes/check.py OUTPUT
```

| Seeds | Cycle | Episodes | Faults |
| --- | --- | --- | --- |
| 1, 2, 3 | 300, 300, 20 s | 30 | Kills, reboots, wiped and restored stores, pauses, partitions, one-way cuts, clock steps, slow disks, failed links, share outages and commands |
| 4 | 300 s | 7 | A region reboots behind a cut, with one clock error of -5 s to 10^7 s |
| 5 | 60 s | 12 | All nodes reboot with such a region; disk images; share outages; freezes |
| 6, 7 | 5, 300 s | 24 | Commands and circuit changes beside partitions, share outages and restores, with shifted traffic |
| 8 | 30 s | 0 | None, at twice the load |
| 9 | 5 s | 8 | Partitions, pauses and kills without controllers, so that siblings inherit |

That is 81 episodes and 97 commands. The episodes' reboots only replace the boot ID, and their disk images are copies with hard links to the markers.
A separate test lost the unsynced writes of four routers, by copying their mounted loop device without a sync: seven times each on ext4 and XFS.

## What held

- No poll showed an overloaded link, allowances above a link's capacity, policer drops for over 1.5 s, a falling version, traffic on drained equipment, or a router that was `empty` for over 4 s.
- No node exited or logged a traceback. `verify` found no overload and no breach of the policy in the eight runs with faults.
- After all 14 power losses, each router resumed its last plan and the confirmed drain or undrain, without a controller.

The checker has no optimum, so it only marks low throughput. The marks that were examined were explained by lost capacity, a freeze, a share outage, the floor after a heal, the emulated flows' delay, or a replayer's clock.
`verify` failed throughput in 10 of 126 cycles of 5 s (seed 6), which was not traced. Isolation was not compared with a reference run.

## What broke

The episodes showed the two clock bugs. The others came from reading the code.

| Case | Promise | Result |
| --- | --- | --- |
| `plans/snapshot-without-reboot-resumes-old-plan` | B2, C59 | With an unchanged boot ID, a restored router ignores its neighbour's lost sequence, and forwards by version 2 after acknowledging 4 |
| `operations/drain-ignores-share-outage` | O4, O6 | An unforced drain predicts no loss, and loses 77 of 80 Gbps of interactive traffic |
| `operations/reversed-drain-reports-success` | O11 | A drain that waits for a cut-off router reports success after another operator's undrain |
| `operations/fallback-reverses-router-drain` | O11, C79 | At a later fallback, 46 of 60 Gbps end at the drained router again |
| `operations/freeze-confirmed-beside-second-leader` | O19, O20 | The leader beyond a cut changes paths after `freeze` has succeeded |
| `answers/wrong-clock-start-fails-durability` | V20 | `verify` reports a lost plan after a group accepted one on a wrong clock |
| `core/replayer-clock-delays-ingress-move` | B5, C75 | A returned router gets no traffic, and its site loses a third |
| `core/generation-id-of-another-slice` | C37, C103 | Routers flood and echo a generation with another slice's ID. No lost traffic was shown |

## Leads

**An allowance that falls without a fault** repeats in simulation, but did not in four runs on processes (885 s in all; the longest loss was 1.7 s).

```sh
geltrun generate demo SCENARIO --seed 6 --cycles 3 --classes --hold-peak --load 2.2    # then delete its events
geltrun simulate SCENARIO
```

At 602 s, slice 0's share of arc 48 falls from 74.5 to 7.2 Gbps, and that of arc 62 rises from 1.2 to 130. Router 11 has hardly any allowance on arc 62.
For 7.9 s its pair to site 13 gets 3.3 of 13.4 Gbps of `interactive` traffic, and no `default` or `bulk`. With the same rows in another order, every 20 s, that lasted 11 and 14 s.
By reading, `GainEstimator.estimate_gain` does not weigh classes, and `ReplanPolicy.compute_replan_time` ignores a gain under 4% of an overloaded slice's loss.

**Inheritance behind an undetected cut** was neither shown nor ruled out. Seed 9 had no excess, but its links have no delay.
By reading, it needs two adjacent routers that are paused together for 2 to 3 s, and lasts one flood.

Not tried:

- A restored router that gets a new plan before it hears of a lost sequence does not pass that on. Nor does the boundary router repeat it after another restart.
- An undrained router that restarts without a controller forgets that its plan is for the drain (`IngressAnnouncement._drained_version`), and may attract traffic that it cannot carry.
- A drain that is confirmed while a group's clock is ahead counts that group's plans as expired. The correction may revive them.
- A replayer whose clock is behind records moves in the past, which would change counters that were already read.
- The guard counts a controller without a quorum as working for the routers that it reaches.
