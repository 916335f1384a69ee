# The latency bound cost up to 17% of central

Found by `benchmarks.random_networks`: six of its nine misses (seeds 2070, 2080, 2102, 2223, 2229 and 2260).

**Cause.** Interactive traffic kept its fast route over several full links, and lower classes were dropped there. With exact rates, HiGHS
carries only 76 to 94% of central on those networks if interactive traffic keeps its bound.

**The conflict.** So no routing keeps both the bound and 95% of central. [An earlier fix](interactive-takes-needed-link.md) kept the bound.
The 95% is the brief's promise, so now the bound yields.

**Fix,** at each of the three levels that enforced the bound:

- Relays tell each other what the prices would drop. Above 3% of all traffic, interactive claims avoid the arcs whose price nears the drop price.
- A plan that loses over 3% moves toward a joint solve without the bound, no further than to a loss of 3%, or to within 1% of that solve.
- A headend used to return that traffic to its bound at once. It keeps the plan's detour if its own lower classes gain by it.

**Cost.** Interactive traffic can exceed its bound beside a full link. A slice does not know central's throughput, so it also yields under an
overload in which the bound costs only 1 to 5%. Once relays yield, they yield until lower classes fit, and not only until they lose 3%.

**Tests.** `test_the_latency_bound_costs_*` in `tests/te/test_priorities.py`. `test_interactive_traffic_keeps_its_bound_while_bulk_is_dropped`
has the expected failure for the bound.

**Where it gains little.** With the relays' detours switched off, seed 9067 of the random networks falls from 98.1 to 93.3% of central. But seed 9026 loses nothing, and its
`interactive` traffic above the bound falls from 47% to 0.2%. For seed 9095 it falls from 5% to 0, at a cost of 0.2 points. The planner's own detours made little difference on six such seeds.
Requiring a detour to save 0.4 of the drop price over the prices along it changed neither 9026 nor 9095, and was not kept. This stays open.

**An audit's record.** The checker once found over 5% of a headend's `interactive` traffic above the bound in 108 of 882 samples, with seed 9103.
We simulated that workload with 16 sites and no faults. With dynamic shares under 0.001% is above the bound, and at most 0.1% at 1.2 times the load. With static shares it is 0.5 to 0.6%,
with or without the planner's detours. The checker counts samples without loans too, and has no exemption for traffic that would otherwise be dropped.
That is the likely cause, but the record itself was not reproduced.
