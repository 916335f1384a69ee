# The cycle against its targets

`benchmarks/cycle_latency.py` on a virtual machine of 32 cores that ran nothing else. 0.5.0 and 36d2f2a0 alternated, and these are all runs in their order.
"Withheld" is the hypervisor's steal time during the `steady` run, in CPU seconds.

## `backbone`, seed 7311

| Version | `steady`: p50; p99, s | CPU s | Of central | Withheld | `failure`: to the last acknowledgment, s | `machine`: p50; p99, s | 100 ms: p50; p99, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 0.708; 2.405 | 562 | 100.04% | 231 | 1.007 | 0.772; 2.562 | |
| 36d2f2a0 | 0.712; 0.944 | 333 | 100.09% | 127 | 0.395 | 1.083; 1.212 | 0.673; 1.087 |
| 0.5.0 | 0.610; 1.108 | 591 | 100.08% | 156 | 0.525 | 0.685; 2.741 | |
| 36d2f2a0 | 0.317; 0.419 | 317 | 100.13% | 13 | 0.475 | 0.379; 1.225 | 0.474; 0.511 |
| 0.5.0 | 0.442; 0.743 | 525 | 100.10% | 2 | 0.559 | 0.688; 2.552 | |
| 36d2f2a0 | 0.286; 0.436 | 302 | 100.12% | 0 | 0.363 | 0.478; 1.556 | 0.413; 0.532 |

The medians give a p99 that is 2.5 times lower, 1.8 times less CPU time and a replan that is 1.4 times faster, against targets of 5, 4 and 4.
**None of that is a gain over [7e6c5edc](recovery-against-0-5.md#the-cycle-and-a-failure-at-7e6c5edc).** The first ratio rose only because the hypervisor slowed two runs of 0.5.0; in the last pair it is 1.7.

The CPU time per cycle rises during these four cycles in both versions: 42, 50, 61 and 64 s in the last run. We did not examine it. In a profile on six cores it was 48, 57, 55 and 48.

| | Now | Floor | Distance |
| --- | --- | --- | --- |
| CPU time of the run | 317 s | [106 s](process-roofline.md) | 3 times |
| cycle p50 | 0.32 s | [0.04 s](cycle-roofline.md): the solve, and 360 plans on 32 cores | 8 times |
| the same with round trips of 100 ms | 0.47 s | 0.24 s | 2 times |

The floors are estimates. A third of the CPU time precedes cycle 0, and [the rest has no peak](lease-requests.md#what-remains-on-one-machine).

## 1,000 routers

Seed 9473, cycles of 60 s, each with 1,920 CPU s. Only 36d2f2a0 ran, so this is no comparison with [the earlier runs](fleet-drill.md#without-faults-on-one-machine).

| Network | Busy CPU s by cycle | Slowest rollout by cycle, s | Of central | Withheld in the run |
| --- | --- | --- | --- | --- |
| `fleet` | 946; 793; 672 | 10.8; 5.2; 3.0 | **94.05%, a violation** | 160 |
| `fleet` | 586; 746; 649 | 2.8; 4.4; 3.5 | 100.00% | 4 |
| `fleet` | 1,032; 795; 1,119 | 20.2; 3.4; 60.6 | 98.06% | 1,971 |
| `growth` | 1,756; 1,836 | 28.9; 52.2 | 96.24% | 92 |

The CPU time no longer grows from cycle to cycle, unless the hypervisor withholds a large part of the machine.

**The violation's cause is not known,** since the machine's logs were not kept. A late rollout does not explain it: the third run's were later, and lost less.
It was the first run of `fleet` on its machine, as was the one violation of the earlier series, whose cycle 0 carried 87%. We suspected a kernel that the warm-up does not compile, but 200 routers
after the same warm-up compiled none in a node. First use of the virtual machine's memory, which could pause routers at their start, is the next guess.

## The simulation

`geltrun simulate` of the same `backbone`, 12 cycles with the report, one run of each version side by side on 16 cores each: 152 s and 446 CPU s for 0.5.0, and 164 s and 348 CPU s now.
It uses two or three cores, so it is still bound by its serial part, and is no faster. We did not repeat the whole day.
