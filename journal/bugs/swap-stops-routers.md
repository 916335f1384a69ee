# Routers that swapped all arcs admitted nothing between two plans

**Found by** a test of the rollout (X35).

**Cause.** Each router needed what another still held, so no first plan had any allowance. The rollout sent those plans anyway, since nothing else would release an allowance.

**Fix.** If two or more routers are in that state, each first keeps its old paths with half of its allowance. The released halves then carry the new paths, and the rest follows.
The rollout takes one more phase. A router that needs all of its allowance loses half of its traffic for two round trips, in place of all for one; its `interactive` traffic is served first.

**Test.** `test_a_router_keeps_its_plan_until_it_can_get_part_of_the_next`, which had expected two empty plans for the swap, and now expects none.
