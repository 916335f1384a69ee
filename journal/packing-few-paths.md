# Packing flows onto few paths

## Problem

The solver splits flows freely. For a device that takes one or two paths per policy, the planner, the guard and the headend each kept the heaviest paths, and never looked at the room on any other.
Which path is heaviest depends on noise and on the warm start, so the three disagreed. In [500 random sequences](command-sequences.md), 26 accepted commands lost more than predicted, and 49 harmless ones were refused.

Two of the examples had other causes: [a hard ceiling](bugs/guard-rounds-above-hard-ceiling.md) and [a reserved allowance](bugs/guard-ignores-reserved-safe-allowance.md) that the guard left out.

## Options

| Option | Result |
| --- | --- |
| A pessimistic guard | Not built. It trades wrong answers for refusals. |
| An integer program | Not built. Its time has no bound, and a timeout would make plans depend on the machine. |
| **A local search, shared by the planner and the guard** | Chosen. If both come near the best packing, they agree without sharing any state. |

The search starts from the heaviest paths, adds wide and spare paths as candidates, and moves flows while the arcs' overload falls. Chains of up to six moves find swaps.
A cost on each moved Gbps keeps plans stable, and a cost in the last 12% of a budget leaves room for noise. The planner packs into the hard budget, since a soft one is sized for split flows.

The headend then spoiled good plans in three ways, each found by one seed:

- It kept one policy's headroom, and a lower class's limit, while another policy lost traffic with its dropped path (456, 795). It now regrows the limits in order of class.
- Its fit spills a few percent onto other paths, after which the heaviest need not be the planned one, nor have room (179). It now also tries the planned paths, and then the widest.
- Our first choice among those tables was by strict priority. That saved 7 Gbps of default traffic for 228 of bulk (199), where the old code had lost 28. It now weighs the classes as the planner does: 19, 3 and 1.

A wrong guess on the way: we took seed 199 for a path without a fitted flow, and allowed those. That alone changed nothing.

## Results

| Sequences with a violation; harmless refusals | 0.6.0 | Before | The first search | Final |
| --- | --- | --- | --- | --- |
| Seeds 0 to 499, on which we worked | 72; 26 | 26; 49 | 8; 30 | 6; 30 |

With the fixes to shares that landed beside it, the counts are 6 and 31. So five more harmless commands are refused than in 0.6.0.

`python -m benchmarks.device_limits peak --seed 8124`, of the optimum, one run each:

| Paths per policy | Before | After |
| --- | --- | --- |
| 2, which only the routers know | 98.78% | 99.20% |
| 1, which only the routers know | 94.33% | 95.04% |
| 1, which the planner knows too | 97.64% (0.6.0) | 99.56% |

CPU time of one slice's plan on `backbone`, the median of six, on a busy machine. Without a limit no code has changed.

| Paths per policy | Forecast: before; always searching; now | 1.4 times that: before; always searching; now |
| --- | --- | --- |
| 1 | 26; 105; 68 ms | 29; 287; 295 ms |
| 2 | 19; 117; 21 ms | 24; 478; 297 ms |
| 4 | 19; 177; 21 ms | 24; 675; 30 ms |

The search gained nothing with four paths, so it is skipped while the heaviest paths cost under 0.2% of the flow. A headend whose limit drops traffic rounds in 1 to 2 ms, instead of 0.4.

## What remains

Relays bid for split flows, so a slice's shares need not hold any packing, and a packing that fits exactly fails on a noisy estimate (seeds 79, 409 and 444, by 1.2 to 1.4 points).
Of the refusals that we read, several are right by rules that the check does not apply. It forces only the `migrate prepare` whose commit would lose (468), tries two subsets of the faults (200),
and counts a path through a drained router as a path (47). In 482 a router has no permitted path left, and the guard does not know that its sibling then takes its traffic.
