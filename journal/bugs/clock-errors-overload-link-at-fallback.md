# Two clock errors of 1.8 s overloaded a link at a fallback

**Found by.** A model that tested the running cluster.

**How it showed.** Two routers of a slice first started 1.8 s ahead and 1.8 s behind. After their controller was killed, one used its safe plan while the other still used its plan, and a link reached 132%.

**Cause.** The controller tolerates 2 s on either side of its own clock, but the bridge's margin covers 2.25 s between routers.

**Fix.** If the acknowledgments prove that a router is over 2 s behind another, its plans have a bridge time that is 2 s earlier. An earlier bridge only holds less, so no reservation changes.

[Correcting the clocks at a first start](one-wrong-clock-stops-loans.md) alone would leave the same range after other histories. A wider margin for all would cost every fallback, and would stall a rollout beside the later bridge times of 0.4.0.

**Cost.** That router's bridge lasts 2 s longer. An excess of less than a request's round trip cannot be proven.

**Test.** `test_routers_with_distant_clocks_stay_within_their_share_at_a_fallback` in `tests/router/test_clocks.py`, and the case of this name.
