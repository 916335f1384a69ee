# Scenario generator

## Problem

`backbone` has 2,400 links of at most 400 Gbps and must carry 600 Tbps at a mean utilization of 0.7.
That fixes the mean path length near 2 hops. A good routing must carry nearly everything, and
shortest paths must not. No figure below involves slices or controllers: the generator was fixed
before they ran, so it is not fitted to them.

## Options

Seeds 1 to 3 (first row) or 1 to 5, peak cycle, routed by 150 Frank-Wolfe steps on an exponential
link cost.

| Design | Mean hops | Mean utilization | Links below 400 Gbps | Largest bundle |
| --- | --- | --- | --- | --- |
| 1,200 bundles; each gets the smallest speed that covers its load | 1.61 to 1.65 | 0.51 to 0.52 | 26 to 48 | 8 to 15 |
| 850 shorter bundles and less local traffic | 1.92 to 2.01 | 0.60 to 0.63 | 0 to 1 | 9 to 41 |
| + total capacity fixed first; random bundles keep a legacy speed (chosen) | 1.93 to 2.02 | 0.70 to 0.71 | 394 to 539 | 15 to 69 |

The wrong guess was that a speed per bundle, rounded up, would give a mix of speeds. Members are
allocated to equalize load, so all bundles round up to the same speed. Legacy bundles give the mix,
the target utilization on each seed, and bundles with tens of members.

With the chosen design the good routing's busiest link is at 0.95 to 0.97. Lowest-latency routing
overloads a third of the arcs, the worst 7 to 11 times; fewest-hop routing reaches 2.0 to 2.6.

The cost is that 850 bundles are 1,700 arcs, not 4,800, so the solver has fewer prices than on 2,400
unbundled links. `growth` has 10,000 arcs.

## Traffic

| Change per cycle, traffic-weighted | Median | p90 | p99 |
| --- | --- | --- | --- |
| Abilene | 6.3% | 24.6% | 90.6% |
| `backbone`, AR(1) with Student's t steps | 6.5% | 20% to 21% | 59% to 68% |

The tail is lighter than Abilene's, so results on measured traffic remain necessary.

`--load` scales only the traffic. Scaling the history too would tell provisioning about the overload.
It also lets all workloads of a seed share one deployment.

The first region shift kept the region at 1.6 times its absolute traffic under a fixed total. For a
region with 45% of the traffic that halves the others, a ratio above 3. Shift factors are now relative
to the other sites, and the load sets the total.
