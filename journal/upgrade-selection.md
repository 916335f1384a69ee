# Selecting the upgrades that survive a sweep

## Problem

`plan --sweep --upgrades` [ranked single circuits](upgrades-during-failures.md) by their gain in one failure. It did not say which set suffices, or what that costs.
On `backbone` (seed 8123) its first row gained 200 Gbps in a failure that loses 911. That ranking is deleted; commit 887d9316 has it.

## Options

| Option | Result |
| --- | --- |
| One MILP with a flow for each failure, source and arc | Exact. 0.5 s on average at 4 to 9 sites. On `backbone` it would have 443 million flows. It is the reference in `benchmarks.upgrades` |
| Greedy, by gain per cost | Not built. Bundles in series gain nothing alone, and it gives no bound |
| Benders' decomposition with metric inequalities | Chosen. The product's maximum-throughput solver tests one failure in about 0.1 s, and its prices give the cut |

Any prices give a valid cut, so the first-order solver's tolerance cannot make one wrong. It can only hide a small loss: `backbone`'s baseline loses 4.8 of 603,045 Gbps.
So a test of an integer set that finds no cut is repeated with the exact refinement.

Three parts were there from the first version, and **were not measured alone**: rounds of the linear relaxation before the integer ones, a cut for each region that the priced arcs enclose,
and testing only the failures that have lost traffic. With them `backbone` needs 4 rounds (2 s), and `longhaul` (seed 5, 68 failures with loss, 91 circuits) 19. Nearly all time is in the two sweeps.

## The prediction is not an ideal routing

Interactive traffic keeps to its latency bound even if that displaces other traffic, and dynamic shares leave a little capacity idle. So a set that satisfies every cut can still lose traffic in the sweep.
Each such failure gets a correction: at least the lost Gbps more, on the arcs that the prediction prices.

| Change | Case | Cost before | After | Bound |
| --- | --- | --- | --- | --- |
| Divide the prices by the value of the lost traffic and cap them at 1, in place of dividing by the highest. An arc that limits interactive traffic has a price of 8,192, so the cut had demanded circuits there and nowhere else | `demo` with classes, seed 5 | 5,100 | 4,800 | 4,500 |
| The same | with a deployment and `--survive default` | 1,600 | 1,000 | 900 |
| Price an arc without capacity at its detour. At 0, no new route could satisfy a correction | random case 29 with classes | 299.8 | 256.1, the optimum by enumeration | 234 |

The first two rows also include repeating only the corrected failures between sweeps, which is meant to save time. A correction is a guess, so the reported bound stops at the first one.
Of 90 further random cases with classes, 89 cost within 1% of the bound and one 3.6% more. Of 24 with a deployment, three were 4.5, 14 and 50% above it; for the last (3 circuits in place of 2) enumeration found no cheaper set.
None lost traffic afterwards, nor did 60 cases whose capacities span six orders of magnitude.

## Wrong guesses

- Every new cut was raised to exceed the present count by 0.0001 circuits, so that HiGHS's tolerance could not return the same set. For a fractional count of 0.99999 that excluded the integer 1.
  The "lower bound" was then 413.2 where HiGHS found 413.0. I first blamed the MIP gap. Only an integer count is excluded now.
- Fractional counts were rounded to six digits, which violated their own cuts again: three useless rounds on `backbone` with classes.

## Results

- 100 networks that I did not tune on (seeds 1000 to 1099): the cost equals HiGHS's in all, and no sweep loses traffic afterwards. On the 20 tuning seeds the worst is 0.37% above it.
- Run times are in [the manual](../docs/benchmarks/offline-commands.md#upgrades).
- Simulated, `demo` seeds 21 and 22 at their peak, the cycle after each of the four costliest groups fails: 93.0 to 97.4% of traffic is delivered before the upgrades, and 99.2 to 100% after.
  The selection fits exactly, whereas a cluster keeps margins for noisy counters.

## Costs are not a part of the topology

A field of `Topology` would put prices into every router's deployment, and change its checksum. Also, many inventories have a routing metric or free text under `cost`, and those files load in 0.5.0.
So only `plan --sweep --upgrades` parses the column strictly, and `import` copies it if it can.

## A link's worst utilization under a deployment

The sweep's exact routing fills short paths, which the controllers do not. `plan --fail-bundle` replays all of their plans, which is too slow for each of 1,448 failures.
Error against that replay of each link's worst utilization over all bundle failures, in points, on three `demo` networks at a load of 0.6:

| Controllers' plans per failure | Mean | Worst link | Time, of the replay |
| --- | --- | --- | --- |
| none | 5.5 to 6.6 | 32 | 0 |
| one, on the settled shares | 2.5 to 3.3 | 24 | 21% |
| one, on the baseline's shares | 0.4 to 2.2 | 30; the network's peak 2.6 too low | 22% |
| both in turn (chosen) | 0.8 to 1.6 | 16 | 41% |
