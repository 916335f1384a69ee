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

## The whole table

The manual now has all 57 rows on 121e93ab, with three cycles each. Seven are under 99% of the optimum, all at 1.3 times the peak; `on-off-1.3` has 96.5%.
The earlier table follows. Its runs were longer, so it is no side-by-side comparison. In it `safe-plans` has 97.55%, against 97.20% now, which was not traced.

Its figures are of earlier releases, whose slices agreed by rounds of prices: the rows marked † of 0.5.0, and all others of 0.4.0.

The ordinary day, the long outage and each Abilene week are simulated as up to 24 independent windows of 12 or
84 cycles. Each window but the first starts two cycles early. Those cycles count only in the plan counts and the
causes of loss.

| workload | of offered | of optimum | worst cycle, of optimum | of central | worst cycle, of central | stretch | p1 satisfaction | starved pairs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ordinary-day | 99.96% | 99.96% | 99.7% | 100.21% | 100.0% | 1.085 | 100% | 0 |
| half-load | 99.99% | 99.99% | 99.9% | 100.02% | 100.0% | 1.058 | 100% | 0 |
| peak † | 99.97% | 99.97% | 100.0% | 100.23% | 100.0% | 1.085 | 100% | 0 |
| peak-1.15 | 99.91% | 99.91% | 99.9% | 100.57% | 99.9% | 1.092 | 98% | 0 |
| peak-1.3 | 99.04% | 99.18% | 99.0% | 101.17% | 99.5% | 1.103 | 88% | 0 |
| heavy-drift | 99.95% | 99.95% | 99.9% | 100.39% | 99.9% | 1.090 | 100% | 0 |
| heavy-drift-1.15 | 99.80% | 99.83% | 99.8% | 100.90% | 99.8% | 1.099 | 97% | 0 |
| heavy-drift-1.3 † | 97.46% | 98.43% | 98.2% | 101.07% | 98.7% | 1.110 | 32% | 0 |
| site-surge | 99.64% | 99.92% | 99.9% | 100.26% | 99.9% | 1.087 | 96% | 0 |
| site-surge-1.15 | 99.05% | 99.80% | 99.7% | 100.53% | 99.8% | 1.092 | 88% | 0 |
| site-surge-1.3 | 97.70% | 99.18% | 99.0% | 101.33% | 99.8% | 1.101 | 33% | 0 |
| region-shift | 99.93% | 99.93% | 99.9% | 100.55% | 99.9% | 1.088 | 99% | 0 |
| region-shift-1.15 | 98.34% | 99.60% | 99.5% | 100.93% | 100.0% | 1.098 | 50% | 0 |
| region-shift-1.3 | 94.98% | 98.64% | 98.4% | 101.20% | 99.7% | 1.115 | 19% | 0 |
| slice-shift | 97.96% | 99.40% | 99.1% | 100.68% | 99.7% | 1.099 | 57% | 0 |
| slice-shift-1.15 | 94.24% | 98.98% | 98.9% | 100.83% | 99.8% | 1.104 | 21% | 0 |
| slice-shift-1.3 † | 90.79% | 99.00% | 98.7% | 101.77% | 100.6% | 1.106 | 18% | 0 |
| uniform | 99.99% | 99.99% | 100.0% | 99.99% | 100.0% | 1.086 | 100% | 0 |
| own-high | 99.99% | 99.99% | 100.0% | 100.10% | 100.1% | 1.092 | 100% | 0 |
| own-low | 99.98% | 99.98% | 100.0% | 99.98% | 100.0% | 1.082 | 100% | 0 |
| slice-bias | 99.99% | 99.99% | 100.0% | 99.99% | 100.0% | 1.086 | 100% | 0 |
| bundle-failures | 99.97% | 99.97% | 100.0% | 100.25% | 100.0% | 1.083 | 100% | 0 |
| safe-plans | 97.55% | 97.55% | 97.4% | 97.82% | 97.6% | 1.097 | 63% | 0 |
| long-outage | 97.38% | 97.38% | 96.2% | 97.68% | 96.9% | 1.097 | 61% | 0 |
| longhaul | 99.98% | 99.98% | 100.0% | 99.98% | 100.0% | 1.122 | 100% | 0 |
| longhaul-failures | 95.16% | 99.91% | 99.8% | 100.17% | 100.0% | 1.213 | 60% | 0 |
| demo † | 98.05% | 99.88% | 99.4% | 100.30% | 99.9% | 1.077 | 96% | 0 |
| abilene-0.3 | 100.00% | 100.00% | 99.1% | 100.01% | 99.9% | 1.001 | 100% | 0 |
| abilene-0.6 | 99.96% | 99.99% | 98.5% | 100.04% | 99.5% | 1.009 | 100% | 0 |
| abilene-0.9 | 97.55% | 99.72% | 96.9% | 100.10% | 97.7% | 1.019 | 87% | 0 |
| rf1755 | 99.94% | 99.94% | 99.8% | 100.21% | 100.0% | 1.062 | 100% | 0 |
| rf6461 | 99.96% | 99.96% | 99.9% | 100.00% | 99.9% | 1.025 | 100% | 0 |
| cogentco | 99.99% | 99.99% | 100.0% | 99.99% | 100.0% | 1.091 | 100% | 0 |
| uscarrier | 99.96% | 99.96% | 99.9% | 99.96% | 99.9% | 1.073 | 99% | 0 |
| interoute | 99.77% | 99.77% | 99.7% | 99.87% | 99.7% | 1.096 | 100% | 0 |
| uninett2010 | 99.98% | 99.98% | 99.9% | 99.98% | 99.9% | 1.038 | 100% | 0 |
| ring † | 99.95% | 99.95% | 99.7% | 99.95% | 99.7% | 1.000 | 100% | 0 |
| conduit-cut † | 100.00% | 100.00% | 100.0% | 100.00% | 100.0% | 1.110 | 100% | 0 |
| fluctuation | 99.95% | 99.95% | 99.9% | 99.99% | 100.0% | 1.085 | 99% | 0 |
| fluctuation-1.3 † | 98.66% | 98.86% | 98.7% | 99.53% | 99.4% | 1.103 | 85% | 0 |
| step | 99.81% | 99.85% | 99.5% | 99.98% | 99.9% | 1.086 | 97% | 0 |
| step-1.3 † | 97.38% | 98.60% | 98.0% | 99.88% | 99.5% | 1.101 | 57% | 0 |
| on-off | 99.32% | 99.32% | 99.2% | 100.07% | 100.0% | 1.091 | 90% | 0 |
| on-off-1.3 | 95.78% | 96.58% | 96.3% | 100.40% | 100.0% | 1.109 | 61% | 0 |
| cuts | 99.95% | 99.95% | 99.9% | 99.99% | 100.0% | 1.085 | 99% | 0 |
| cuts-1.3 | 98.47% | 98.93% | 98.8% | 99.64% | 99.5% | 1.105 | 74% | 0 |
| longhaul-fluctuation | 99.98% | 99.98% | 100.0% | 99.98% | 100.0% | 1.121 | 100% | 0 |
| longhaul-step | 99.72% | 99.77% | 99.5% | 99.85% | 99.7% | 1.124 | 98% | 0 |
| longhaul-burst | 99.90% | 99.91% | 99.8% | 99.96% | 99.9% | 1.120 | 99% | 0 |
| longhaul-on-off | 99.63% | 99.63% | 99.6% | 99.74% | 99.7% | 1.119 | 95% | 0 |
| longhaul-cuts | 95.17% | 99.91% | 99.8% | 100.05% | 100.0% | 1.142 | 52% | 0 |
| demo-fluctuation † | 97.96% | 99.94% | 99.8% | 100.11% | 100.0% | 1.052 | 98% | 0 |
| demo-step † | 97.94% | 99.94% | 99.8% | 100.11% | 100.0% | 1.052 | 98% | 0 |
| demo-burst † | 93.83% | 99.82% | 99.6% | 100.31% | 100.0% | 1.087 | 92% | 0 |
| demo-on-off † | 95.74% | 99.64% | 99.4% | 100.27% | 100.2% | 1.072 | 91% | 0 |
| demo-cuts † | 81.62% | 99.69% | 99.3% | 102.84% | 100.0% | 1.187 | 60% | 0 |
