# The latency bound cost up to 17% of central

Found by `benchmarks.random_networks`: six of its nine misses (seeds 2070, 2080, 2102, 2223, 2229 and 2260).

**Cause.** Interactive traffic kept its fast route over several full links, and lower classes were dropped there. With exact rates, HiGHS
carries only 76 to 94% of central on those networks if interactive traffic keeps its bound.

**The conflict.** So no routing keeps both the bound and 95% of central. [An earlier fix](bug-interactive-takes-needed-link.md) kept the bound.
The 95% is the brief's promise, so now the bound yields.

**Fix,** at each of the three levels that enforced the bound:

- Relays tell each other what the prices would drop. Above 3% of all traffic, interactive claims avoid the arcs whose price nears the drop price.
- A plan that loses over 3% moves toward a joint solve without the bound, no further than to a loss of 3%, or to within 1% of that solve.
- A headend used to return that traffic to its bound at once. It keeps the plan's detour if its own lower classes gain by it.

**Cost.** Interactive traffic can exceed its bound beside a full link. A slice does not know central's throughput, so it also yields under an
overload in which the bound costs only 1 to 5%. Once relays yield, they yield until lower classes fit, and not only until they lose 3%.

**Tests.** `test_the_latency_bound_costs_*` in `tests/te/test_priorities.py`. `test_interactive_traffic_keeps_its_bound_while_bulk_is_dropped`
has the expected failure for the bound.
