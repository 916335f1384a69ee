# How a headend fits its policies

**Partly reversed.** A refit no longer runs thirty rounds. It [ends as soon as the loads fit](planner-speed.md#the-headend), and after 22 rounds at most.

## The problem

A router knows its true offered rates, and may use its allowance as it likes. That is a small
maximum-flow problem (179 policies, about 1,000 paths), solved about 150,000 times in a simulated day
by a process that has numpy but no solver. The first version kept admitted traffic in place and put
the excess on paths with spare budget. It stayed 0.17 points below the LP on the same paths however
many rounds it ran, because a burst needs other policies to move aside.

## Options

Recorded calls of `backbone`, seed 1, peak load. The gap is to the LP's upper bound. Times exclude
setup and rounding, on a busy machine. The two tables have plans of 4.9 and 7.0 paths per policy.

| Method | Gap | Time | Traffic moved |
| --- | --- | --- | --- |
| none | 0.604% | | |
| fill spare budget, 3 rounds (8 rounds: the same gap) | 0.165% | 0.3 ms | 0.1% |
| overfill, shrink and refill, 3 times | 0.061% | 1.2 ms | 0.4% |
| iterative scaling of arc factors, 10 rounds | 0.052% | 0.8 ms | 0.4% |
| the same, 60 rounds | 0.021% | 4.5 ms | 0.4% |
| multiplicative updates of the flows, 10 rounds | 0.027% | 1.3 ms | 1.0% |

| Method | Gap | Time | Paths with traffic, per policy |
| --- | --- | --- | --- |
| none | 0.522% | | 1.79 |
| iterative scaling, 12 rounds | 0.046% | 1.3 ms | 3.10 |
| + minor standbys stay idle, and no drop without congestion | 0.043% | 1.4 ms | 1.99 |
| + the last fill prefers the widest path (not kept) | 0.043% | 1.5 ms | 1.93 |
| + momentum 0.5 | 0.032% | 1.5 ms | 1.93 |
| + momentum 0.8 | 0.022% | 1.6 ms | 1.94 |
| multiplicative updates of the flows | 0.033% | 1.4 ms | 3.23 |

We chose scaling with momentum 0.8 and ten rounds. `experiments/planner_ablation.py` keeps the
pooling-only and fill-only headends.

## What went wrong

- Plain scaling puts a little traffic on every standby of every policy, and the data plane pays for
  each such flow. A unit test found it; throughput did not show it.
- Without momentum, a 40% overload moves too little traffic in 12 rounds: a two-policy test delivered
  6.8 of a possible 9 Gbps.
- We assumed that an entropy penalty cannot starve a pair. The factors multiply along a path, and
  simulations under overload found pairs below 1% of their demand. The headend now reserves a tenth
  of each demand first, for at most 0.01 points.
- The whole call takes about 2 ms on a busy machine, twice the aim. It is some 30 passes over the hops
  in numpy.

## Traffic that varies inside a cycle

With independent 15% variation around each cycle's rates, a headend that fits in time recovers 2.5
points at peak load. One that always fits to the previous sample loses 0.3 points against not fitting
at all. So fitting pays for changes that outlast its reaction time of one second, and costs a little
for faster ones; a real router should feed it rates averaged over about that time.

## Thirty rounds

[Sampled allowances](sampled-allowances.md) leave more to the headend, and the tables above had no
overload. These are gaps to the LP on recorded calls with those allowances, seed 1.

| Method | `peak` | `heavy-drift-1.3` |
| --- | --- | --- |
| scaling, 10 rounds | 0.024% | 0.159% |
| 20 rounds | 0.014% | 0.088% |
| 30 rounds | 0.012% | 0.069% |
| **30 rounds, standby preference 0.03 in place of 0.01** | 0.013% | 0.065% |
| 60 rounds | 0.011% | 0.045% |
| primal-dual gradient, 20 steps | 0.025% | 0.120% |
| primal-dual gradient, 40 steps | 0.008% | 0.058% |

A call now takes about 3 ms on a busy machine. Stopping once the loss is small saved no measurable time.
