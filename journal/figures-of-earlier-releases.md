# Figures of earlier releases

The manual had these tables until 0.6.0. Up to 0.5.0 the slices agreed by [rounds of prices](share-rule.md), and link state flooded over every bundle.
The tables depend on those mechanisms, so they no longer describe the product. They stay here because most are of far longer runs than their replacements,
and for comparison. "This release" in them is an early 0.6.0.

Measuring again showed three benchmarks that no longer ran correctly, although the tests import every one. `circuit_changes` never prepared its migration,
`offline_commands` imported 42% of the demo's traffic once its links joined routers, and `operations` went on sending commands after its cluster had ended.
`python -m benchmarks all --quick` finds such faults, in about half an hour on one core.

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
