# The idle plan of a drained router kept its neighbour's drain from completing

**Found by.** A model that tested the operator's tools.

**How it showed.** A site and one of its routers were drained. `drain --router` of that router's neighbour exited with 3 and blamed a controller, although no traffic used the neighbour.

**Cause.** The drained router may not cross its sibling at the drained site, so its only paths end at the neighbour, as a last resort. The command waited for a plan without them, which cannot exist.

**Fix.** A router does not report such paths while both its plan and its policies are idle. It attracts no traffic then, and any that still arrives raises its limits, so the command waits again.
Letting it cross its sibling would have changed the rule in every path search. The modes without allowances have no idle plans, and still wait.

**Test.** `test_the_idle_plan_of_a_drained_router_does_not_delay_its_neighbours_drain`, and the case `tools/idle-drained-router-blocks-drain`.
