# A frozen controller renewed an expired plan over a drained link

**Found.** A model that tested the running cluster drained a link while routers were on their safe plans, or switched off. A frozen controller then gave
them their old paths, and 77 to 80% was delivered.

**Cause.** A drain cannot check a plan that is not in force, and the controller checked such a plan only for drained sites and retired links.

**Fix.** It also replaces the plan with candidate paths if all paths of a pair cross drained links.

**Test.** `test_expired_plan_is_replaced_if_all_paths_of_a_pair_are_drained`, and the cases `operations/freeze-revives-plan-over-drained-link` and
`operations/frozen-router-returns-to-drained-link`.
