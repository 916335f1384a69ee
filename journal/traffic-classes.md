# Traffic classes

**Partly reversed.** Priority across slices is no longer strict, because one slice could then take another's capacity.
It now comes from [provisioning](../docs/design/provisioning.md#training-the-shares). Priority inside a slice is unchanged.

## Problem

A headend limited requests and backups alike. The goal was three classes with strict priority across slices:
99.99% of the optimum for interactive traffic (99.9% without controllers), within a latency bound, for at most one
point of total throughput, and at no cost to a scenario without classes.

Unless stated, figures are settled states on seed 1 at 1.3 times the peak: shares, plans and refits computed in turn
without the protocol. `docs/benchmarks/classes.md` has the simulated results on another seed.

## Representation

| Option | Verdict |
| --- | --- |
| A virtual endpoint per class (`target + class * site_count`) | No field changes, but a migration changes `site_count`, and the solver's kernels would index sites out of range without an error. Not built |
| A class axis on everything | Every stored digest changes, and every caller. Not built |
| An optional `traffic_class` field that is not encoded when absent | Chosen. Bytes and digests without classes are those of version 1. The risk is a constructor that drops the field, so the types have `select_pairs` and `build_demands` |

Slicing, candidate paths and provisioned shares use the sum of the classes. The latency bound is in the deployment,
because safe plans depend on it and routers and controllers must agree on it.

## Where interactive traffic was lost

With priority in plans and refits alone, `backbone` carried 99.969% of it. An exact solve of each headend's problem
gained under 0.01 points in every state, so the refit was not the cause.

**The second before a headend meters a change** lost 5.3% of interactive traffic, or 175 ppm of a cycle. A rate
limit is per policy, so only a margin helps, and on a full link bulk pays for it.

| Margin | Lost in that second | Total delivered (98.58% without classes) |
| --- | --- | --- |
| none | 5.3% | 98.47% |
| **10%** | **2.6%** | **97.85%** |
| 12% | 2.4% | 97.64% |
| 20% | 1.9% | 96.91% |

I expected a margin that is smaller on long paths, which cross more full links, to do better. By hops it gave 2.7%
and 97.77%, and by latency 2.6% and 97.73%: the same curve. Planning for the margin in the controller gained 0.07
points and was left out. Changes are heavy-tailed, so no margin within one point removes this loss.

**A burst beyond the headend's allowances** (one pair, 3 to 11 times its rate) loses 0.1% until the next plan. Without
controllers that loss stays. More burst paths changed nothing (99.903% against 99.902%), and reserving a quarter of
every budget gained 0.01 points for 1.7 points of total.

**Pairs without history** had almost no allowance in safe plans. Giving them 30% of a gravity rate raised
interactive traffic from 99.67% to 99.90%, for 0.1 points of total.

**A failure without controllers** moves traffic to standbys on full arcs, where the headend has no allowance. Safe
plans can keep allowance for a part of the interactive traffic that standbys would receive:

| Part | `backbone`: interactive, total | `longhaul`: interactive, total |
| --- | --- | --- |
| 0 | 99.67%, 86.6% | 96.9%, 81.0% |
| **0.6** | **99.81%, 86.2%** | **98.2%, 80.9%** |
| 1.5, and all of it on the lowest-latency path | 99.86%, 83.9% | 99.2%, 79.7% |

None reaches 99.9%. A slice's share follows traffic, but its division among the headends does not without a controller.

## The latency bound is decided by the claims

On `longhaul` 0.71% of interactive traffic left its bound after a fresh plan, because the slice had no share on the
short path: claims weighed hops more than latency. A latency cost of 32 for interactive claims gave 0.17%, and 48 gave
0.02%, for 0.04 points of total.

## Two mistakes

- **Margins broke promise 5** when most traffic was interactive. With 60 Gbps of it on a 100 Gbps link, a claim
  margin of 1.6 left another slice's bulk 11 Gbps, and the headend's margin idled 6. The standard mix hid this,
  since a slice's own bulk fills its margin. The idle parts are now limited to 4% of an arc and 2% of a headend's traffic.
- **The central baseline was handicapped.** Class values of 100, 10 and 1 inflate the objective, so its load-spreading
  phase met its relative tolerance at once, and geltrun seemed to deliver 112% of central. With tolerances scaled by the
  mean value, the baseline delivers 97.5% of the next row with classes and 97.7% without.

## The optimum of a class

A lexicographic optimum has no cheap certificate. The report uses what each class adds to the certified optimum of the
classes above it. That is exact for interactive traffic, and for default wherever both fit. It overstates what bulk
can get: at 1.5 times the peak, priority itself costs 0.5 points of the total.
