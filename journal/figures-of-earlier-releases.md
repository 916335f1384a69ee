# Figures of earlier releases

The manual had these tables until 0.6.0. Up to 0.5.0 the slices agreed by [rounds of prices](share-rule.md), and link state flooded over every bundle.
The tables depend on those mechanisms, so they no longer describe the product. They stay here because most are of far longer runs than their replacements,
and for comparison. "This release" in them is an early 0.6.0.

Measuring again showed three benchmarks that no longer ran correctly, although the tests import every one. `circuit_changes` never prepared its migration,
`offline_commands` imported 42% of the demo's traffic once its links joined routers, and `operations` ignored that its migration was refused, and that its cluster had ended.
`python -m benchmarks all --quick` finds the faults that end in an error, in about half an hour on one core.

## Traffic classes, 0.4.0 and 0.5.0

Simulated runs of 6 cycles, with 15% interactive, 45% default and 40% bulk traffic. The three classes are in
percent of the optimum, and the totals in percent of offered traffic. The rows marked † are of 0.5.0, and the others of 0.4.0.

- `links` fails the largest bundle, the largest by capacity times latency, and the largest shared-risk group, each
  for one cycle.
- `controllers` kills every controller after cycle 0. Its figures by class cover three cycles on the last plan and
  two on safe plans.

| workload | faults | interactive | default | bulk | within bound | worst bulk pair | total | without classes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| peak † | none | 99.994% | 99.979% | 99.924% | 99.970% | 10.8% | 99.96% | 99.97% |
| peak † | links | 99.994% | 99.979% | 99.918% | 99.970% | 37.0% | 99.96% | 99.96% |
| peak † | controllers | 99.920% | 99.353% | 95.936% | 99.916% | 0.0% | 98.39% | 98.75% |
| peak-1.3 | none | 99.986% | 99.948% | 96.330% | 99.933% | 2.0% | 98.33% | 98.94% |
| peak-1.3 | links | 99.986% | 99.880% | 96.411% | 99.928% | 2.0% | 98.12% | 98.73% |
| peak-1.3 | controllers | 99.884% | 98.263% | 82.005% | 99.736% | 0.0% | 92.93% | 93.99% |
| slice-shift-1.3 † | none | 99.986% | 99.585% | 94.113% | 99.857% | 0.8% | 89.57% | 90.68% |
| slice-shift-1.3 | links | 99.983% | 99.445% | 92.878% | 99.933% | 0.9% | 88.95% | 90.41% |
| slice-shift-1.3 † | controllers | 99.779% | 95.702% | 84.885% | 99.439% | 0.0% | 85.65% | 86.79% |
| longhaul | none | 99.995% | 99.983% | 99.935% | 99.951% | 48.8% | 99.97% | 99.98% |
| longhaul | links | 99.990% | 99.057% | 100.390% | 99.840% | 18.0% | 95.89% | 96.09% |
| longhaul | controllers | 99.997% | 99.798% | 97.638% | 99.919% | 2.0% | 99.13% | 99.42% |

Alone in the network, all interactive traffic fits its latency bound. No promise is violated, but these runs do not
test isolation. The [journal](traffic-classes.md) has the causes of the losses, and those in a longer outage.

## Scarce CPU time, commit 2174d26

### `backbone` on 2 cores

    geltrun generate backbone backbone --seed 101
    geltrun provision backbone deployment
    taskset -c 0,1 geltrun run backbone --deployment deployment --cycles 4 --cycle-seconds 60 --shares MODE

| shares | delivered, of offered, in two runs | worst cycle, of central | violated promises |
| --- | --- | --- | --- |
| dynamic | 99.4%, 99.1% | 98.8%, 98.1% | none |
| static | 99.5%, 99.2% | 99.0%, 98.0% | none |

### Starvation and recovery

    taskset -c 0,1 uv run python -m benchmarks.scarce_cpu SCENARIO DEPLOYMENT OUTPUT OPTIONS

The benchmark runs a cluster under `geltrun start` and then holds it to one core for 50 s, or until `shares static` has returned. Traffic is what the
logged policies admit, of the offered traffic. It has recovered once it stays within one point of its earlier level for 10 s. Each row is one run.

The rows of `backbone` add `--start-delay 75 --starve-at 50`, and the others `--start-delay 30 --starve-at 35`. The network of 80 sites comes from the generator
of `backbone` with seed 102, 330 bundles, 950 links, 6,000 demands, 250 Tbps and 8 slices.

| network | options | traffic while starved, mean | lowest | s until traffic recovers | s until all grants are current | `shares static` |
| --- | --- | --- | --- | --- | --- | --- |
| 80 sites | | 99.5% | 97.4% | 0 | 0 | |
| 80 sites | `--machines 2`, on 4 cores | 97.3% | 93.7% | 5 | 11 | |
| 80 sites | `--machines 2`, on 6 cores | 92.8% | 89.3% | 4 | 8 | |
| 80 sites | `--busy-processes 10` | 97.6% | 94.6% | 8 | 10 | |
| 80 sites | `--busy-processes 10 --shares static` | 99.4% | 97.4% | 0 | | |
| 80 sites | `--busy-processes 60` | 89.8% | 68.9% | 5 | 9 | |
| `backbone` | `--cores 2 --starve-seconds 120 --static-after 80` | 99.6% | 97.5% | 0 | 0 | 17 s |
| `backbone` | `--static-after 15` | 98.9% | 92.0% | 28 | 7 | 44 s |

- With `--machines 2`, half of the routers' adjacencies use gRPC and send a hello every 0.2 s. Late hellos still take links down,
  mostly before the routers have detected the overload. The two runs had 31 and 10 such timeouts.
- With 60 busy processes, a router gets about 0.1% of a core. That run violates the throughput promise, with a cycle at 93.5% of central.
  No other run violates a promise.
- In the last row the cluster returns to only 2 cores. Twenty-four routers did not answer the command in time. All routers were static 52 s after its start.

## Forecast error, 0.3.0

uv run python -m benchmarks.provisioning --tables tolerance

The worst of 4 simulated cycles of `backbone` with dynamic shares, in percent of central. Load is the total over the
forecast peak. The first row is ordinary drift. [Static shares](../docs/benchmarks/throughput.md#static-shares) tolerate less.

| forecast error | load 1.0 | load 1.3 |
| --- | --- | --- |
| drift: sigma 0.1 per site, 0.25 per pair | 100.0% | 99.4% |
| drift: sigma 0.25 per site, 0.62 per pair | 99.9% | 98.6% |
| drift: sigma 0.4 per site, 1 per pair | 99.7% | 99.1% |
| drift: sigma 0.6 per site, 1.5 per pair | 99.1% | 100.1% |
| 8 sites x2.5 | 99.9% | 100.0% |
| 8 sites x4 | 99.9% | 100.3% |
| 8 sites x6 | 99.8% | 100.2% |
| 2 slices x1.2 | 100.0% | 100.1% |
| 2 slices x1.4 | 100.0% | 100.5% |
| 2 slices x1.5 | 99.9% | 100.5% |
| 2 slices x1.6 | 99.9% | 100.6% |
| 2 slices x1.8 | 99.5% | 100.6% |

## Dynamic against static shares, 0.4.0 and 0.5.0

Each case is simulated twice, with [loans](../docs/design/shares.md) and with static shares. Percentages are of the static run's traffic.
The rows marked † are of this release. The others are from 0.4.0 and 0.5.0, whose slices agreed by rounds of prices.
No link exceeded 100% in any case. [Scarce CPU time](../docs/benchmarks/scarce-cpu.md) and [the ordinary workloads](../docs/benchmarks/throughput.md#static-shares) have their own pages.

Two rules were added after a first run on seed 101 had missed a target, so that seed is not held out. The other seed of `rf1755`,
and the networks `rf6461` and `uninett2010`, were first run afterwards.

### Outage

The share messages of one slice, or of all, are lost for an hour. New grants were in force 2 to 3 s after each outage.
The case with reboots is too slow to simulate on `backbone`, so this table omits that network.

| workload | worst cycle | worst cycle if routers reboot in the outage | most Gbps policed in such a cycle |
| --- | --- | --- | --- |
| demo | 100.0% | 98.8% | 0.04 |
| shared-link | 100.0% | 98.8% | 0 |
| abilene-0.9 | 100.0% | 99.0% | 0 |
| longhaul | 100.0% | 98.8% | 0.05 |
| rf1755 | 100.0% | 99.0% | 0 |

### Isolation

One slice claims every link, offers 100 times its traffic to one site or to all, or has one of 18 bugs in its relay, of which six are false readings. That makes 22 cases, and made 19 in earlier releases.
The rows of three cases have only the claims and the two floods of a site. No other slice's traffic was policed.

| workload | seeds | cases per seed | worst other slice | the same, toward the flooded site |
| --- | --- | --- | --- | --- |
| peak | 101 | 19 | 100.0% | 100.0% |
| heavy-drift-1.3 | 101 | 19 | 99.4% | 99.1% |
| longhaul | 101 | 19 | 99.8% | 99.8% |
| abilene-0.9 | 101 | 19 | 99.9% | 100.0% |
| demo † | 101 | 22 | 99.7% | 98.4% |
| shared-link † | 101; 102 to 104 | 22; 1 | 99.3% | 99.3% |
| rf1755 | 101; 102 | 19; 3 | 99.0% | 99.5% |
| rf6461 | 101 | 3 | 99.7% | 99.0% |
| uninett2010 | 101 | 3 | 99.8% | 98.7% |

### Fast traffic

In a *swap*, two halves of the slices alternate between 0.1 and 1.9 times their traffic. In a *burst*, half of the slices rise from 0.2 to 4 times for 10 s.
Twenty cases cover both kinds at ten periods from 10 s to an hour. The larger networks ran a selection from 10 to 300 s.
A slice cannot foresee its first burst, so a single cycle can be worse than the run. The figures are totals, and
[a lender can lose more](../docs/design/shares.md#limits) to a borrower.

| workload | seeds | cases per seed | worst run | worst cycle | swaps every 300 s |
| --- | --- | --- | --- | --- | --- |
| peak | 101 | 5 | 99.9% | 99.7% | 115% |
| longhaul | 101 | 7 | 99.9% | 99.6% | 109% |
| abilene-0.9 | 101 | 20 | 99.9% | 99.5% | 115% |
| demo | 101 | 20 | 99.4% | 99.0% | 104% |
| rf1755 | 101 | 7 | 99.6% | 99.3% | 119% |
| shared-link † | 101 | 20 | 99.1% | 98.7% | 168% |

## Faults, 0.3.0 to 0.5.0

### A day of faults

    uv run python -m benchmarks.fault_day --seed 307 --workers 9 --jobs 8

**The worst of the 288 cycles carries 99.60% of the optimum**, against a target of 98.5%. The mean is 99.95%. No promise is violated, and no link exceeds 99.99%.

The day is simulated in 24 independent parts of 12 cycles, with two controllers per slice. One fault is drawn in each cycle of a part but the first and the last.
A controller's fault is skipped while its slice has no standby, which leaves 231 faults. Each lasts up to six cycles and ends inside its part, so faults overlap.
`--shard INDEX COUNT` and `--results DIRECTORY` divide the work among machines.

| fault | count | worst cycle with its start | worst cycle with its end |
| --- | --- | --- | --- |
| Power loss of up to 6 nearby routers | 32 | 99.82% | 99.60% |
| Reboot of up to 6 | 36 | 99.91% | - |
| Pause of up to 6 | 32 | 99.60% | 99.73% |
| Clock step of up to 6, by 1 s to four months | 27 | 99.88% | 99.80% |
| Partition of up to 18 sites | 23 | 99.90% | 99.86% |
| Kill of an active controller | 26 | 99.93% | 99.90% |
| Pause of an active controller | 30 | 99.88% | 99.60% |
| Partition of an active controller | 25 | 99.73% | 99.73% |

### Loss per kind of fault

    uv run python -m benchmarks.failure_loss --seed 307 --jobs 32
    uv run python -m benchmarks.failure_loss --seed 307 --jobs 32 --kinds bundle --controllers standby down

Add `--workload longhaul` for that network. The target is to be within 1% of the optimum 5 s after the detection, at p99.
With the active controllers up, every heal meets it, and so does every failure of a link, router or clock. A controller's failure meets it too.
**The start of a partition or of a region's outage misses it.** No promise is violated.

Up to 20 of the busiest targets of each kind fail for 300 s, one at a time, on constant traffic. A partition or a region's outage affects a quarter of
the sites. The controller rows combine kills, pauses and partitions. Losses are [avoidable](../docs/reference/report.md) gigabits. The time runs from the detection until throughput
*stays* within 1% of the optimum, and "never" means not within the 300 s. The p99 of 20 failures is their worst.
In the rows with a standby or no controller, every active controller is paused at the instant of the failure.

| network | fault | failure, Gb: mean; worst | failure, s: p50; p99 | failures over 5 s | heal, Gb: mean; worst | heal, s: p50; p99 |
| --- | --- | --- | --- | --- | --- | --- |
| backbone | bundle | 3,756; 9,638 | 0.00; 0.26 | 0 of 20 | 825; 3,522 | 0.00; 0.00 |
| backbone | shared-risk group | 10,861; 63,397 | 0.26; 0.41 | 0 of 20 | 575; 2,763 | 0.00; 0.00 |
| backbone | power loss | 11,683; 48,264 | 0.35; 1.26 | 0 of 20 | 11,766; 23,885 | 0.58; 1.28 |
| backbone | reboot | 5,280; 10,870 | 0.55; 0.64 | 0 of 20 | - | - |
| backbone | pause | 16,513; 60,735 | 0.03; 1.26 | 0 of 20 | 6,503; 12,053 | 0.27; 0.65 |
| backbone | partition | 477,693; 1,445,986 | 17.89; never | 16 of 20 | 112,843; 130,036 | 0.96; 2.10 |
| backbone | region outage | 183,981; 346,296 | 17.94; 34.42 | 16 of 20 | 221,473; 256,798 | 1.67; 3.18 |
| backbone | clock step | 184; 640 | 0.00; 0.00 | 0 of 20 | 170; 849 | 0.00; 0.00 |
| backbone | controller | 195; 640 | 0.00; 0.00 | 0 of 24 | 212; 849 | 0.00; 0.00 |
| backbone | bundle, with a standby | 12,438; 22,717 | 0.00; 3.94 | 0 of 20 | 739; 3,533 | 0.00; 0.00 |
| backbone | bundle, no controller | 701,987; 1,216,756 | 0.00; 0.00 | 0 of 20 | 6; 20 | 0.00; 0.00 |
| longhaul | bundle | 11,023; 56,192 | 1.40; 2.26 | 0 of 20 | 158; 452 | 0.00; 0.48 |
| longhaul | shared-risk group | 9,387; 38,155 | 0.47; 1.94 | 0 of 14 | 308; 1,380 | 0.00; 1.79 |
| longhaul | power loss | 11,571; 36,521 | 1.68; 3.73 | 0 of 20 | 2,103; 4,146 | 0.80; 1.33 |
| longhaul | reboot | 802; 1,467 | 0.55; 0.87 | 0 of 20 | - | - |
| longhaul | pause | 14,390; 41,140 | 1.45; 3.91 | 0 of 20 | 1,494; 3,365 | 0.46; 1.82 |
| longhaul | partition | 49,701; 246,787 | 0.74; never | 9 of 20 | 16,707; 21,427 | 1.31; 3.62 |
| longhaul | region outage | 21,398; 131,636 | 1.68; never | 10 of 20 | 31,525; 38,850 | 1.73; 2.07 |
| longhaul | clock step | 0; 1 | 0.00; 0.00 | 0 of 20 | 0; 0 | 0.00; 0.00 |
| longhaul | controller | 0; 1 | 0.00; 0.00 | 0 of 18 | 0; 0 | 0.00; 0.00 |
| longhaul | bundle, with a standby | 19,872; 63,494 | 4.45; 6.06 | 4 of 20 | 167; 455 | 0.00; 0.48 |
| longhaul | bundle, no controller | 776,775; 1,156,911 | never; never | 20 of 20 | 18; 261 | 0.30; 0.68 |

These figures are from 0.5.0, which kept the shares of a cut-off region's routers for 14 s and lent nothing in a partition's minority. That caused most of the slow recoveries.
With a standby, the repair of a bundle's failure waits for the takeover.

### Combined faults

    uv run python -m benchmarks.faults --seed 307 --tables recovery

Each cell has the figure of `backbone` and then that of `--workload longhaul`. Times count from the last fault of each case.
The loss is the avoidable loss of that fault, as a fraction of a cycle's traffic. No promise is violated.

| case | every router admits after s | within 1% of the optimum after s | loss | the cycle, of the optimum |
| --- | --- | --- | --- | --- |
| A small router is down, and the rest of its slice reboots | 0.96; 0.40 | 1.5; 2.7 | 0.043%; 0.113% | 99.94%; 99.87% |
| A router is down, and all others reboot (`longhaul` only) | 1.10 | 3.8 | 1.075% | 98.91% |
| All controllers and a neighbour are down, and the largest router reboots | 0.16; 0.03 | 0.6; never | 0.006%; 0.006% | 99.18%; 93.46% |
| The wall clock of a thirtieth of the routers steps by 20 s | 0; 0 | 0; 0 | 0.000%; 0.000% | 99.97%; 99.98% |
| They reboot with that clock | 0.15; 0.10 | 1.0; 1.1 | 0.015%; 0.016% | 99.96%; 99.97% |
| Every active controller is killed, paused or cut off; all routers have a standby's plan after 5.8 s | 0; 0 | 0; 0 | 0.000%; 0.000% | 99.97%; 99.98% |
| After the standbys have taken over, the busiest bundle fails | 0; 0 | 0; 1.4 | 0.001%; 0.025% | 99.97%; 99.96% |

### Overload

    uv run python -m benchmarks.overload --jobs 10 --workers 3
    uv run python -m benchmarks.overload --seeds 101 --cycles 40 --divergences 0.5 \
        --models uniform own_high own_low slice_bias

Each controller starts each cycle at a random moment, every tenth router takes 0.1 to 30 s per disk write, and 1% of
control messages are lost. Each simulation has 20 cycles. The `counters` model ignores the disagreement setting.
This table was measured on version 0.3.0.

| telemetry | disagreement | cycles | cycles above 100% | of offered | cycles with starved pairs | most starved pairs |
| --- | --- | --- | --- | --- | --- | --- |
| counters | 15% | 600 | 0 | 99.63% | 5 | 2 |
| uniform | 15% | 600 | 0 | 99.66% | 1 | 1 |
| own_high | 15% | 600 | 0 | 99.67% | 5 | 4 |
| own_low | 15% | 600 | 0 | 99.66% | 4 | 1 |
| slice_bias | 15% | 600 | 0 | 99.66% | 4 | 2 |
| uniform | 50% | 40 | 0 | 99.61% | 0 | 0 |
| own_high | 50% | 40 | 0 | 99.51% | 0 | 0 |
| own_low | 50% | 40 | 0 | 99.53% | 0 | 0 |
| slice_bias | 50% | 40 | 0 | 99.66% | 0 | 0 |

### Isolation

    uv run python -m benchmarks.faults --seed 307 --tables isolation fallback

One controller is faulty for six cycles. In every case, the routers of the other slices match the fault-free run
bit for bit.

| controller | rogue Gbps policed | others' Gbps dropped |
| --- | --- | --- |
| killed | 0 | 0 |
| paused | 0 | 0 |
| cut off | 0 | 0 |
| rogue, gross | 14,551 | 0 |
| rogue, creeping | 1,720 | 0 |

### Fallback

From the same command. During each outage a router restarts and a link fails. No promise is violated.

| controllers down | cycles | worst cycle / no fault | first cycle back / no fault |
| --- | --- | --- | --- |
| 1 | 1 | 99.96% | 100.01% |
| 1 | 2 | 99.95% | 100.00% |
| 1 | 3 | 99.79% | 100.00% |
| 1 | 4 | 99.81% | 100.00% |
| 1 | 5 | 99.51% | 100.00% |
| 1 | 6 | 99.70% | 100.00% |
| 8 | 6 | 97.17% | 100.00% |

## Throughput of an early 0.6.0 beside 0.5.0

uv run python -m benchmarks.throughput WORKLOAD... --cycles 2

Seed 101, one run each, with 0.5.0 in parentheses. Rows on `backbone` have two cycles, and the others all of theirs. Churn, plans and refits are per router and cycle.

| workload | of optimum | p1 satisfaction | churn of all changes | plans | refits |
| --- | --- | --- | --- | --- | --- |
| peak-1.3 | 99.16% (99.13) | 85% (84) | 33.4% (27.9) | 24.0 (30.6) | 15.8 (34.4) |
| heavy-drift-1.3 | 98.37% (98.21) | 32% (27) | 27.3% (32.4) | 28.9 (32.9) | 21.5 (32.1) |
| region-shift-1.3 | 98.88% (98.50) | 19% (19) | 23.8% (24.6) | 22.8 (26.5) | 15.4 (28.8) |
| slice-shift-1.15 | 99.05% (98.93) | 24% (22) | 20.5% (20.2) | 12.4 (15.2) | 9.6 (25.1) |
| slice-shift-1.3 | 98.91% (98.83) | 19% (18) | 26.3% (25.3) | 14.9 (19.4) | 11.2 (27.0) |
| fluctuation-1.3 | 99.01% | 86% | 56.5% | 38.3 | 42.8 |
| cuts-1.3 | 98.98% | 83% | 66.5% | 40.0 | 45.7 |
| demo | 99.94% (99.88) | 97% (96) | 4.6% (4.9) | 7.4 (7.1) | 2.8 (5.9) |
| demo-fluctuation | 99.95% (99.94) | 98% (98) | 4.6% (5.3) | 6.2 (5.8) | 7.7 (9.1) |
| demo-step | 99.95% (99.94) | 98% (98) | 5.4% (5.3) | 6.2 (6.2) | 7.5 (9.4) |
| demo-burst | 99.83% (99.82) | 92% (92) | 12.3% (16.2) | 13.3 (13.2) | 11.3 (18.9) |
| demo-on-off | 99.64% (99.64) | 91% (91) | 18.7% (22.2) | 17.5 (19.2) | 17.4 (48.7) |
| demo-cuts | 99.75% (99.69) | 60% (60) | 78.6% (97.0) | 24.8 (27.5) | 16.2 (95.7) |
| ring | 99.97% (99.95) | 100% (100) | 0.0% (0.0) | 1.8 (1.9) | 0.6 (0.6) |
| conduit-cut | 100.00% (100.00) | 100% (100) | 2.2% (2.6) | 2.3 (2.5) | 0.7 (2.1) |

`demo-step` settles in 35 s (38 s) on this seed, because another burst starts 30 s after its step. It takes 4 s (11 s) on seed 211, which was used for tuning.

## Throughput, 0.4.0 and 0.5.0

The worse result of `--seeds 102 103`:

| workload | of offered | of optimum | worst cycle, of optimum | of central | worst cycle, of central | stretch | p1 satisfaction | starved pairs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| half-load | 99.99% | 99.99% | 99.9% | 99.99% | 100.0% | 1.073 | 100% | 0 |
| heavy-drift-1.3 | 96.95% | 98.47% | 98.4% | 101.10% | 98.9% | 1.122 | 27% | 0 |
| slice-shift-1.3 | 94.55% | 98.45% | 98.3% | 101.18% | 99.3% | 1.119 | 17% | 0 |
| step-1.3 | 96.59% | 98.69% | 98.0% | 100.01% | 99.5% | 1.115 | 59% | 0 |
| on-off-1.3 | 96.03% | 96.69% | 96.3% | 100.40% | 99.7% | 1.119 | 60% | 0 |
| safe-plans | 97.23% | 97.23% | 96.5% | 97.58% | 96.9% | 1.116 | 61% | 0 |
| longhaul-failures | 91.24% | 99.85% | 99.5% | 100.13% | 99.7% | 1.224 | 35% | 0 |
| longhaul-cuts | 92.83% | 99.57% | 99.1% | 100.23% | 99.8% | 1.189 | 50% | 0 |
| demo | 99.99% | 99.99% | 99.9% | 100.05% | 100.0% | 1.040 | 100% | 0 |
| demo-burst | 95.67% | 99.30% | 98.5% | 99.98% | 99.6% | 1.128 | 97% | 0 |

### Step response

Seconds until the admitted traffic stays within 1% of its settled value, after the slower of two steps.
Any later second below that level counts, as at the start of a later row in `step-1.3`.

| workload | seed 101 | seeds 102 and 103 |
| --- | --- | --- |
| step | 15 |  |
| step-1.3 | 121 | 46, 91 |
| longhaul-step | 15 |  |
| longhaul-burst | 14 |  |
| demo-step | 46 |  |
| demo-burst | 41 | 16, 16 |

In this release, with all other traffic constant:

| workload | seed 101 | seeds 102 and 103 |
| --- | --- | --- |
| demo-isolated-step | 0 | 11, 3 |
| demo-isolated-burst | 5 | 5, 5 |
| longhaul-isolated-step | 4 | |

A shortened run of the first step of `peak-isolated-step` and of `peak-1.3-isolated-step` settled in 4 s on seed 7.

### Where traffic is lost

Percent of offered traffic in a sample of the cycles, by [cause](../docs/reference/report.md).

| workload | capacity | share | paths | estimate | lag | rollout |
| --- | --- | --- | --- | --- | --- | --- |
| ordinary-day | 0.00% | 0.00% | 0.00% | 0.00% | 0.00% | 0.03% |
| peak-1.3 | 0.14% | 0.20% | 0.01% | 0.24% | 0.22% | 0.16% |
| heavy-drift-1.3 | 1.07% | 0.61% | 0.02% | 0.40% | 0.37% | 0.16% |
| slice-shift-1.3 | 8.46% | 0.70% | 0.01% | 0.12% | 0.11% | 0.06% |
| on-off | 0.00% | 0.00% | 0.00% | 0.02% | 0.06% | 0.56% |
| on-off-1.3 | 0.76% | 0.62% | 0.01% | 0.59% | 0.56% | 1.49% |
| longhaul-cuts | 4.94% | 0.04% | 0.00% | 0.01% | 0.01% | 0.06% |

### Costs

Per cycle of five minutes:

| workload | churn between cycles | churn of all changes | replans per slice | plans per router | refits per router |
| --- | --- | --- | --- | --- | --- |
| peak | 1.6% | 3.3% | 2.2 | 3.0 | 5.6 |
| heavy-drift-1.3 | 6.0% | 23.2% | 8.7 | 17.1 | 8.6 |
| fluctuation | 1.8% | 5.2% | 6.1 | 6.5 | 23.3 |
| on-off-1.3 | 17.7% | 200.2% | 30.0 | 59.6 | 74.0 |
| longhaul-on-off | 4.7% | 22.3% | 14.4 | 19.6 | 25.9 |

The share protocol's traffic on `backbone`:

    uv run python -m benchmarks.share_protocol DEPLOYMENT --seed 8123

| workload | messages/s, all routers | kbit/s, all routers | kbit/s, median router | kbit/s, busiest relay |
| --- | --- | --- | --- | --- |
| peak | 66 | 1,403 | 1.6 | 212 |
| fluctuation | 101 | 2,276 | 2.0 | 323 |
| on-off-1.3 | 162 | 4,108 | 4.3 | 567 |

### Static shares

With `--shares static`:

| workload | of optimum | worst cycle, of central | churn of all changes | replans per slice |
| --- | --- | --- | --- | --- |
| peak | 99.82% | 99.8% | 2.9% | 2.0 |
| slice-shift-1.3 | 93.61% | 95.6% | 12.7% | 4.6 |
| step-1.3 | 94.70% | 93.0% | 31.9% | 12.2 |
| on-off | 98.58% | 99.2% | 35.8% | 15.4 |
| longhaul-cuts | 96.96% | 92.6% | 70.6% | 14.1 |
| safe-plans | 96.37% | 96.4% | 1.4% | 0.0 |

## Operator commands, 0.4.0

One run of `demo` as processes on 8 cores, on constant traffic that exceeds the network's capacity. Times include the command's
start-up. Admitted traffic is in percent of offered, over one cycle from the command's start. The first row is the
undisturbed cluster.

| command | seconds | mean admitted (%) | least admitted (%) |
| --- | --- | --- | --- |
| migrate status out | 1.05 | 89.37 | 89.35 |
| drain out --link 0 --dry-run | 3.66 | 89.37 | 89.31 |
| drain out --link 0 | 4.47 | 89.12 | 84.98 |
| undrain out --link 0 | 0.89 | 89.23 | 85.26 |
| drain out --site tokyo --force | 3.68 | 87.91 | 84.08 |
| undrain out --site tokyo | 1.06 | 88.22 | 84.72 |
| freeze out --slice 0 | 0.98 | 89.38 | 89.35 |
| unfreeze out --slice 0 | 1.08 | 89.42 | 89.39 |
| circuit add out NEW-1 tokyo paris --capacity-gbps 400 --latency-ms 20 | 6.18 | 88.58 | 84.90 |
| circuit resize out NEW-1 --capacity-gbps 100 | 5.80 | 88.29 | 84.92 |
| circuit retire out NEW-1 | 5.80 | 87.28 | 85.33 |
| migrate prepare out --to new | 1.32 | 87.74 | 84.77 |
| migrate commit out --to new | 1.45 | 88.55 | 85.58 |
| migrate finish out --to new | 1.52 | 89.03 | 86.40 |

The routers measured a worst link of 100.00%, and no policer drop. Static shares admit about 85.6% of this traffic, so a drain
or a migration briefly loses about what the loans gain.
