# Measuring a failure from the event

**Problem.** `link_failures` compared a failure's cycle with that cycle's final throughput. A loss that was
never repaired therefore counted as none, and the percentiles of rollouts left out the superseded ones.

## Decisions

- **The reference is the optimum of the damaged network,** at each instant, so changes of demand cancel.
- **The loss before the event is subtracted.** On `backbone`, a steady 0.5% below the optimum is 900,000
  gigabits per cycle, which would hide most failures. `lost_gigabits` keeps the raw figure.
- **The window is one cycle from the event,** across the cycle's boundary.
- **Settled is not repaired.** Static shares settle within 2 s, on a loss that then lasts.
- **The benchmark holds one peak matrix,** ranks targets by their load under the optimal routing, and chains
  five failures in each simulation. Every design then meets the same failures.

## Release 0.2.0

    python -m benchmarks.failure_loss --release GELTRUN_COMMAND_OF_0.2.0 --offset 0

Seed 101 and the 20 busiest of each kind, provisioned and simulated by 0.2.0. It cannot fail anything in
mid-cycle, so its failures fall on a cycle's start. Losses are avoidable gigabits in 300 s.

| Network | Controllers | Kind | Mean | Worst | Floor, mean | Never repaired | Settled, p99 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `backbone` | up | bundle | 284,158 | 1,724,852 | 137 | 11 | 1.13 |
| `backbone` | up | group | 573,496 | 1,736,392 | 309 | 16 | 1.17 |
| `backbone` | up | site | 335,746 | 882,803 | 289 | 10 | 1.65 |
| `backbone` | down | bundle | 779,086 | 1,971,327 | 137 | 20 | 0.00 |
| `backbone` | down | group | 1,753,694 | 2,566,320 | 307 | 20 | 0.00 |
| `backbone` | down | site | 1,570,965 | 3,317,733 | 286 | 20 | 0.03 |
| `longhaul` | up | bundle | 398,825 | 806,240 | 229 | 20 | 1.29 |
| `longhaul` | up | group | 373,730 | 792,882 | 220 | 19 | 1.29 |
| `longhaul` | up | site | 475,783 | 767,629 | 238 | 20 | 41.66 |
| `longhaul` | down | bundle | 889,551 | 1,390,485 | 230 | 20 | 0.10 |
| `longhaul` | down | group | 896,605 | 1,712,211 | 220 | 20 | 0.10 |
| `longhaul` | down | site | 984,340 | 1,594,282 | 237 | 20 | 0.10 |

A first sample of moving shares, at commit d8cd329, had the five busiest of `longhaul` and the controllers up.
Bundles cost a mean of 28,890 gigabits instead of 540,652, and sites 82,029 instead of 474,158. Three of the
five sites took 41 to 44 s to settle.

## The result

[The full comparison](../docs/benchmarks/faults.md) is of commit 8167a45. With the controllers down, the loss hardly
changed, and the worst group of `backbone` costs more than before (3.19 against 2.57 million gigabits). Part of that is
the measure: it subtracts the earlier steady loss, which was about 0.23 million gigabits for 0.2.0 and is now near 0.

A heal causes no fewer replans than in 0.2.0. These are that release's counts from
`benchmarks.region_heal --release GELTRUN_COMMAND_OF_0.2.0 --offset 0`, each with the cycle's regular plan:

| workload | fault | replans in 30 s, mean (worst) | triggered by link state |
| --- | --- | --- | --- |
| peak | none | 1.0 (1) | 0.0 (0) |
| peak | partition | 2.0 (2) | 1.0 (1) |
| peak | outage | 3.0 (3) | 2.0 (2) |
| longhaul | none | 1.0 (1) | 0.0 (0) |
| longhaul | partition | 2.0 (2) | 1.0 (1) |
| longhaul | outage | 3.0 (3) | 2.0 (2) |

The simulation heals every link at one instant, so it does not reproduce the nine replans that 0.2.0 had on real machines.
