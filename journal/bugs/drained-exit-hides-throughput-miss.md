# `verify` said that throughput held at 61%, beside a drained exit router

**Found by** a model that tested 0.6.0.

**Symptom.** A router was drained, and its sibling's uplink failed. The drained router kept forwarding the site's 200 Gbps, but both baselines took
them for unreachable. That hid any other loss of up to 200 Gbps, and `report` printed 198% of the optimum.

**Cause.** The evaluation had its own copy of the rule for drains, which knew neither the kind of a drain nor stranded routers.
Nothing compared the delivered traffic with the optimum.

**Fix.** The baselines and the loss breakdown call the controllers' rule, `LinkState.add_stranded_routers`. A cycle that loses over 5% of its servable traffic and
delivers over 105% of the optimum makes the promise `not_exercised`. `verify` solves the optimum for that if a cycle exceeds 105% of central.

**Options that lost.**

- An exception for such a cycle. A frozen plan may cross a drained site, so it is not always a bug, and the other verdicts are still needed.
- A comparison with central alone, which needs no second solve. Central has noisy estimates, so a correct cluster can exceed it by any amount.
- No exemption for a cycle that delivers 95% of all servable traffic. Its verdict uses no baseline, and `verify` solves none.

**Tests.** `test_the_baselines_cross_a_drained_router_that_is_its_siblings_only_exit`, `test_a_miss_far_above_the_optimum_is_not_held`,
and the [comparison with HiGHS](../optimum-against-highs.md).
