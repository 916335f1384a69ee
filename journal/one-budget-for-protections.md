# One budget for a bid's protections, and publication by gain

## The problem

[The whole-network rule](independent-claims.md) carried more than 0.5.0 under overload, but served small pairs worse, caused more churn and plans, and settled a step in 31 s.
A large lender of a higher class lost 1%. Its margins were priced by duals, class by class, in 50 lines with five parameters.

## What changed, and what each change gained alone

Simulated, single runs. Seeds 7 and 211 were used for tuning. `heavy-drift-1.3` on seed 7; rows marked * have two cycles, the others three.

| Step | Of the optimum | p1 | Churn | Plans | Refits |
| --- | --- | --- | --- | --- | --- |
| 0.5.0 | 98.55% | 86% | 33.7% | 27.7 | 32.7 |
| c1ce8338 | 98.80% | 79% | 41.6% | 31.7 | 37.2 |
| Convex combinations instead of prices; a reserve only after a burst * | 98.79% | 77% | 41.4% | 31.1 | 34.0 |
| Publish for a gain of 0.3% instead of by a deadband on claims * | 98.79% | 76% | 38.0% | 31.1 | 32.0 |
| A first tier up to the mean pair's rate, and 1% of slack * | 98.75% | 87% | 37.9% | 27.9 | 33.6 |
| Recall only above 1% of an arc, and ignore gains under 30% of the remaining loss | 98.71% | 87% | 33.8% | 27.1 | 21.7 |
| Common steps, together with the relays' rounds and the compiled fit | 98.71% | 87% | 31.9% | 25.0 | 17.9 |

- **The budget.** The relay solves with all protections, and moves toward solves without them until the lowest rates that the readings allow lose at most 4.7%.
- **The reserve** follows a peak only if a step led to it. `demo-step` on seed 211 went from 31 to 11 s.
- **Common steps.** A change of 12% in most of a router's pairs is a step, for relays and controllers: 11 to 4 s. For the relays alone it gained nothing, since the controllers' estimates lagged.
- **The scatter.** The higher classes keep their recent peak, up to 6%, outside the budget. That restored both limits of `tests/test_classes.py`. Beside a flood all classes do: 97.1 to 99.3% of static on `shared-link`.

The first percentile, with one solve and the real planner (throughput of offered; p1):

| Price rounds | Before | First 60% of each pair | First 20 Gbps | 1% slack | Both | Link penalty 0.3 | 4% slack |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 96.84%; 85% | 97.02%; 70% | 96.94%; 68% | 97.01%; 81% | 97.01%; 77% | 96.98%; 84% | 97.01%; 70% | 96.72%; 72% |

## What failed

- **A protected fraction of each pair** spreads the cuts over more pairs. An absolute first tier puts them on the few large ones.
- **Detecting denied loans without a solve,** by the narrowest arc of each path. Slices declared denials on `backbone` without any fault: 96.3%.
- **Ignoring a request within 1 s of a publication** left inconsistent bids once relays decided by their own gain. A relay now publishes its last solution, and solves again only for new readings.
- **Lowering all rates at once** for the budget hid the borrower's demand too, and a ring carried 92.5%. A pair with drops now counts at its reading.
- A churn penalty of 0.5 moved 12% less capacity, and changed the shares as often.

## On other seeds

[The benchmarks](../docs/benchmarks/throughput.md) have the figures. All five overloaded rows that were compared gained 0.03 to 0.38 points, but none halved its gap, and `heavy-drift-1.3` stays at 98.4%.
Over half of that gap is the controllers' estimates and lag. Two of 1,000 random networks, both with classes, had a cycle under 95%, and neither had at c1ce8338.
In both, the later stages still had a protection, so the budget missed its cost: a small cost of the latency bound (40967: 93.8 to 98.6%), and the first tier (40824: 94.5 to 95.3%; 97.3% at c1ce8338).
The other figures predate that fix. `demo-step` on seed 101 settles in 35 s (0.5.0: 38 s), which was not traced.

## Not done

- **A frozen slice does not bid its frozen paths.** Those come from its controller, and become the safe plan's if that controller is killed. Other slices' forwarding would then change, against promise 1.
  The relay's own routes are no substitute, because a headend's allowance is a fixed fraction of the share on the plan's arcs. So `FrozenShares` stays. This is an argument; it was not built.
- **A slice without a controller** on a narrow detour, and swaps inside a slice, are unchanged. Both depend on the plan's allowances, which the rule must not know.
- The rule has 920 lines, against 1,089 before and 1,493 in 0.5.0. The aim was 746.

## Three regressions that the full suite found

- **The bound gave way too early.** Stage 1 dropped the latency bound with the guarantee, under their budget of 1.5%, which counted an interactive *margin* as traffic. A bound that cost 0.7% was exceeded by 1.6 Gbps.
  Stage 1 now keeps the bound, and only the total budget drops it. Both seeds above still pass. A cost for the bound in the later stages changed nothing.
- **A lender's margin costs its borrower more.** With 62 and 35 Gbps on a link of 100, five seeds deliver 95.5 Gbps on average, against 96.4 before this rule and 95.9 in 0.5.0.
  The prediction is 94.7, against 97.0 and 96.6. That is the price of the lender's 1%, and it is not fixed. The test of predictions required 96.0 before it simulated anything.
  Its expected failure now comes at that assertion, and a second case of 33.5 Gbps shows the original one. A second reader rejected a version that compared the delivery with the lower prediction.
- **The scatter and the margin added up.** Network 9230 fell from 95.2 to 94.3% of central, and 41594, the one miss in 1,000 new networks (41000 to 41999), from 97.1 to 92.3%. The scatter is now part of the margin.

| Change, alone | 9230 | 41594 | A large lender of a higher class |
| --- | --- | --- | --- |
| No scatter | 95.5% | 97.3% | not rerun; it lost 1% before the scatter existed |
| The scatter counts in the budget | 94.9% | 97.4% | loses 2.9% |
| A budget of 3.5% | 95.0% | 92.8% | loses 2.2% |
| Scatter only inside the provisioned share | 94.3% | 92.3% | passes |
| The scatter is part of the margin (chosen) | 95.4% | 97.2% | passes |

Those networks were used for tuning. A new sweep on f129633f (42000 to 42999) has three misses: 42547 (95.0%), 42733 (94.0%) and 42973 (94.6%). They were not traced.

`benchmarks.share_guarantee demo abilene-0.9` on 121e93ab, before these fixes, met every target: at least 98.6% of static shares in the worst cycle of an outage with reboots and 100.0% without,
99.6% for the worst other slice, 98.4% toward a flooded site, and 100.0% in the worst cycle of fast traffic.
