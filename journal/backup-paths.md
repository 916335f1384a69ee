# Backup paths, their allowances, and detours

## The problem

Backup paths were a pair's cheapest idle paths, which often share a bundle or a conduit with its primary. Now
one A* search per backup path penalizes every bundle and shared-risk group of the primary.

We failed each of the six busiest bundles and groups (seed 1, peak load), let the shares settle, and refitted
the headends without a replan. A cell is percent of offered traffic, and the pairs under 1% summed over the cases.

| | `backbone`, bundles | groups | `longhaul`, bundles | groups |
| --- | --- | --- | --- | --- |
| plan, cheapest idle paths | 99.64 (4) | 98.94 (108) | 94.42 (60) | 92.48 (130) |
| **plan, disjoint backup paths** | 99.59 (2) | 98.90 (6) | 94.46 (66) | 92.55 (70) |
| safe plan, before | 96.05 (125) | 95.20 (298) | 92.11 (140) | 90.18 (219) |
| **safe plan, now** | 96.27 (101) | 95.48 (134) | 92.36 (53) | 90.57 (66) |
| bound: any paths inside the same allowances | | | 94.93 | 93.07 |
| bound: the plan's paths, with the slice's budget pooled | 100.00 | 99.98 | 99.34 | 98.71 |
| a replan | 100.00 | 100.00 | 99.55 | 98.90 |

We expected disjoint backup paths to recover most of the lost traffic. They keep small pairs connected, and
barely change the total. The bounds show why: the paths suffice, but a slice's new share is divided among its
headends in the old proportions. Only a replan, or allowances that depend on the failure, can close that gap.

## Allowances for backup paths

Giving backup paths 10%, 25% and 50% of an arc's spare budget admits 92.55%, 92.78% and 93.00% after a group
fails on `longhaul`. From 10% to 25% costs stale plans 0.1 points at half load, so plans use 15%, and safe
plans, which no replan follows, 30%. Dividing it by the fourth root of the backup paths' traffic in place of the
square root starves a quarter fewer pairs of `backbone`'s safe plans at the same total; we use the power 0.35.

Safe plans must serve static and dynamic shares. Computing them for 0%, 50% and 80% of the way to the
dynamic shares admits 96.27%, 96.66% and 96.69% under dynamic shares, and 95.25%, 94.79% and 94.27% under
static ones. We use 40%, with more headroom per pair, which returns about 0.15 in both.

## Detours

The penalties on utilization moved traffic to paths of twice the latency to spread headroom. A cost on long
paths could drop traffic under load. Instead, after the solve, flow above 1.5 times the lowest latency moves
to the shortest path as far as that has spare budget. Detoured traffic falls from 5.0% to 1.3% at half load
and from 6.7% to 5.1% at peak load. Fresh plans lose nothing at peak load, and stale plans 0.03 points.
