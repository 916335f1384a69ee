# Nobody inherited from a router that failed together with a neighbour

**Found by.** A model that tested the running cluster.

**How it showed.** On safe plans, a router and one of its neighbours were killed. Its sibling got all of the site's traffic, and kept only its own allowance.

**Cause.** Neither end of the link between the two advertised it as down. So `find_absent_routers` still saw an exit, and took the router for being in service.

**Fix.** A sibling that the heir cannot reach is absent too. It may be running beyond a partition, and claim the heir's allowance in turn. That is safe, because a claim is confirmed by the cut and not by the reason for it.
At the heal each is named, stops being an heir, and sends 1% until the other has withdrawn.

**Test.** `test_heirs_inherit_from_a_sibling_that_fails_together_with_a_neighbour`, and the case of this name.
