# A flood of one small site stopped rerouting everywhere

Found by a model that tested the running cluster.

**Symptom.** A slice offered 35 Gbps to a site with one link of 10 Gbps. Another slice no longer moved to its idle detour, and every cycle carried 84% of central.

**Cause.** A bid said only *that* its slice flooded a site. The others then retained their static routing on every contended arc.

**Fix.** A bid names the flooded sites, and the rule applies only to their arcs. That alone would leave the same loss where the detour ends at the flooded site.
So a slice also retains at most 3% of such an arc above its claim.

**Cost.** With seed 101, the worst other slice of `rf1755` carries 99.8% of static shares instead of 100.0%, and 98.9% toward the flooded site instead of 99.6%.
`demo` is unchanged at 99.7% and 95.2%. Beside a relay of 0.4.0, neither hears of the other's floods.

**Tests.** `test_unrelated_traffic_does_not_stop_a_lender_from_rerouting`, `test_a_lender_reroutes_toward_a_flooded_site`, and the case `core/overloaded-stub-stops-rerouting`.
