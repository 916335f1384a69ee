# A policy without flow was announced with an even split

**Found.** A model that tested the running cluster with GoBGP overloaded it with interactive traffic. Policies to which the plan gave nothing
were announced with the weight 1 on every path. Version 0.4.0 withdrew them.

**Cause.** [An earlier fix](frozen-drain-keeps-bgp-policies.md) passed every plan through the router's rule for dead arcs, which gives
weights to the backups of any policy that has none.

**Fix.** Only a policy with a planned flow gets those weights.

**Cost.** None.

**Test.** `test_policy_without_flow_is_not_announced` in `tests/protocols/bgp/test_announcer.py`.
