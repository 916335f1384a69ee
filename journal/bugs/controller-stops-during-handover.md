# A controller that stopped during a handover left a site throttled

**Found by** a model that tested the [handover](../handover-between-siblings.md) on processes. No release has this bug. Its second half, a drain without a controller, was a known issue of 0.6.0.

**How it showed.** The only controller stopped in the 1.1 s in which traffic returns to a router. The site then admitted 53 of 80 Gbps until the leases ended. After a drain without a controller, it admitted about half.

**Cause.** Only a controller replaced the temporary allowances. Routers on plans [inherited](../inheriting-on-plans.md) only from a sibling that they could not reach.

## The options

Only the last was built.

| Option | Why not |
| --- | --- |
| A second, timed allowance in each plan | The router that gains must wait for twice the clock error. A new leader that misses it would have to reserve an allowance that it has never seen, so the proof of the reservations changes |
| The sibling delivers the final plan, once it has lowered its own allowance | That message can be late, and meet a newer plan of the sibling. The reservations change again |
| Handovers only beside a standby | Each return would lose 30 Gbit without one |
| A router claims whenever it drops traffic after its return | In an overload, each return would flood a slice's declarations beside a working controller |
| **The existing plan claim, with smaller declarations** | Its argument depends neither on the cause of a claim, nor on what a router declares, nor on what a controller has sent |

**Fix.** A handover's plan names the router's settled allowance. That grants nothing. If no plan or fence follows for 8 s, a router whose settled allowance is larger makes a plan claim, and its siblings declare at most their settled allowances.
The siblings of a router that is drained do the same, and that router declares 1%.

- A declaration could not change during a claim, and still cannot. A router that needs another one refuses claims and requests until all have been withdrawn. If it refused only claims, two heirs that are out of phase could keep it at 1%.
- At an undrain the heirs go back to a request at once. Waiting for the timeout held the returned router at 1% for 3 s.
- A drain in the router's store counts only if its previous process has left a plan claim. Otherwise each restart beside a drained sibling would flood declarations beside a working controller.
  The first fix ignored every drain at a start. A model that tested it restarted an heir, and the site admitted 43 of 70 Gbps from then on.
- The delay is 8 s, since the plan for a drain waits up to 5 s for loans, and a declaration holds a new plan back for a round trip.
- The field is absent from other plans, so their digests are those of 0.6.0. A router of another version is not sent it, since it would log another digest.

**Results.** The controller was stopped at 14 instants from 0 to 2 s after a drain, an undrain and a return, with and without classes. In 81 of the 84 simulations, the site admitted all 80 Gbps 12 s later.
The other three admitted 55 to 67 Gbps. Their controller stopped between the two phases of a rollout, which takes a round trip, and costs any slice throughput in 0.6.0 too.

**Cost.** One optional field of a plan. The site still loses traffic for 8 s. A controller that needs over 8 s for the plan of a drain, and makes no handover, causes one claim.

**Still open.** A frozen slice has no heirs for a drain, since a controller that runs sends no plan there either, and its next renewal would end the claim. An heir that restarts within those 8 s forgets the drain. Each router of the slice that stops or returns interrupts the claim for another 8 s.
The guard predicts the loss of the first 8 s as if it lasted.

**Test.** `test_a_controller_that_stops_during_a_handover_leaves_the_planned_allowances`, `test_routers_finish_a_handover_of_classes_whose_controller_has_stopped`, `test_heirs_divide_the_planned_allowance_of_a_drained_sibling`,
`test_an_heir_that_restarts_inherits_from_a_drained_sibling`, `test_an_undrained_router_regains_its_planned_allowance_while_other_heirs_keep_claiming`, and the case `sites/controller-stops-during-handover`. `test_heirs_inherit_from_a_drained_sibling_in_a_frozen_slice` is an expected failure.
