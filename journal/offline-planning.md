# Offline planning

## Problem

An operator asks whether the network survives a failure or growth. A controller's penalties would
distort the answer: on a very small link the utilization penalty can exceed the value of the traffic,
so the plan would drop traffic that fits. `geltrun plan` uses the same terms with smaller weights and
a maximum on each link's penalty, and prints a certified upper bound beside the result.

## Options

| Design | `backbone`, carried of 610,697 Gbps |
| --- | --- |
| Paths from the maximum-throughput program, then one regularized solve | 610,494 |
| Paths from the regularized problem's own prices; the bound only if traffic is lost (chosen) | 610,493 |

The wrong guess was that the first design lost 200 Gbps for lack of paths: path generation recovered
none of it. The second stays because it needs no linear program when everything fits. Their times
are not comparable, since the solver changed between the two runs. At 1.3 times the load on `growth`
the plan carries 3,324,820 Gbps against a bound of 3,324,831.

## The slowest command

A what-if on `growth` spent 6.4 of 22 profiled seconds building Python objects for 500,000 demands,
of which the tables show ten. They are now built on first use. Three alternating runs on a busy machine:

| Version | Seconds | Peak MiB |
| --- | --- | --- |
| Eager | 21.9, 18.2, 24.9 | 645 |
| On first use | 12.6, 16.4, 15.4 | 389 |

The rest is two solves and the bound. Warm-starting the what-if from the baseline was not tried.
