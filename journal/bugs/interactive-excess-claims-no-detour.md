# Interactive traffic claimed no detour for its excess

Found by a model that traced a miss of `benchmarks.random_networks` (seeds 35, 116 and 184).

**Symptom.** With more interactive traffic than its fastest links carry, prices stayed at their maximum and never converged. The bid filter
then ignored a correct slice, and cycles carried 94% of central.

**Cause.** Interactive claims weigh latency ten times more and the price ten times less, so no price in range moved them to a slow route.
The planner does use such routes before it drops the traffic.

**Fix.** Just above the price at which default traffic is dropped, the excess is routed like default traffic.

The detour's larger share then exposed a fault of the headend. It added spare margin to the paths above the latency bound, which raised
their weights: 37 instead of 30 Gbps left the bound. That margin now goes to bounded paths only.

**Cost.** One more evaluation per round while there is an excess. Beyond what its provisioned shares carry, interactive traffic that crosses several full links yields to default traffic sooner.

**Tests.** `test_interactive_traffic_claims_a_slow_detour_for_its_excess`, and `test_interactive_traffic_leaves_its_bound_only_instead_of_being_dropped` for the headend.
