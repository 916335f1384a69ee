# The baseline

Commit `0f4059344c659ce7f8c7d12edc2ed27685bc06ad`, tagged `baseline`, is the first that ran the
cycle end to end at full size. Later versions are measured against it. It already has hedged rate
limits, path generation and headend pooling. Its shares are the slices' loads in the reference
routing, without training.

All figures are from a 32-core AMD EPYC VM that ran other work at the same time.

## `backbone` as processes

    geltrun generate backbone bb --seed 101
    geltrun run bb --trace --cycle-seconds 20

180 routers, 8 controllers and 8 replayers; 12 peak cycles; noisy counters with 5% loss.

| Measure | Result |
| --- | --- |
| worst link by the routers' counters | 99.4% |
| largest difference between the counters and the trace | below 1e-15 of capacity |
| throughput | 99.17% of central (98.9% in the worst cycle), 98.91% of the optimum |
| latency stretch | 1.103 |
| cycle latency | p50 0.49 s, p99 0.83 s |
| memory of all nodes (proportional set size) | 7.0 GiB |
| pairs on which two controllers' estimates differ by 10% or more | 24.2% |
| largest slice's part of the history's traffic | 12.6% |

## The three modes

`geltrun simulate bb --mode MODE`, on the same scenario.

| Mode | Worst link | Overloaded cycles | Excess (Gbps) | Of central | Of the optimum |
| --- | --- | --- | --- | --- | --- |
| `lp` | 464% | 12 | 9,964 | 98.88% | 98.62% |
| `regularized` | 460% | 12 | 6,321 | 99.34% | 99.08% |
| `budgeted` | 99.4% | 0 | 0 | 99.20% | 98.94% |

## Abilene

Week 1 as history, 4 slices, `--utilization 0.6`.

| Run | Worst link | Of central | Worst cycle | Cycles below 95% |
| --- | --- | --- | --- | --- |
| first day of week 2, simulated | 96.0% | 99.26% | 83.9% | 13 of 288 |
| its first hour, as processes | 80.0% | 97.61% | 91.5% | 2 of 12 |

## What went wrong

The first full-size run used cycles of 5 s while a second full-size run shared the machine. It
collapsed: routers spent 74 CPU-seconds per cycle on flow updates, rollouts took 25 s, and the
retries added to the load. No link exceeded 99.2%, but timers fired up to 1.5 s late. We had
expected the solver to be the bottleneck of a run, and it was the emulated data plane; see
[data-plane.md](data-plane.md).

Of the 6,400 Gbps that `budgeted` loses in simulation, 5,100 are due to the estimate being one
cycle old and only 400 to the shares. On ordinary traffic the work is in hedging, not in budgets.
