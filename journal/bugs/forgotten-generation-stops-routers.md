# A forgotten generation stopped healthy routers

**Found by.** The random fault schedules, on 0.4.0.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 9007172, 41000340 | A delayed status from a router's earlier start made the controller adopt a generation that it had just forgotten, and announce it. | Only a status of the start that last replied reports a generation. |
| 9007537, 9017650 | A paused router returned with a generation that had ended cycles ago. Its ID was above the current one, because campaigns had outpaced the one round per cycle. | Rounds follow the clock, at 16 per cycle. A generation does not revoke a plan whose cycle began after both it and the router's own generation had ended. |
| 7700069 | The same within one cycle: a later revocation had a lower ID than a forgotten one. | The same rounds, if the two are a few sixteenths of a cycle apart. |
| scripted | A router that was restored from a backup flooded the generation in it, although it held nothing. | A start floods the stored generation only with a plan that it can resume as a member. Every other holder floods its own copy. |
| 81080176 | A member flooded its stored generation although its plan had expired. | It does so only if its start ends without a confirmed clock. |
| 57000196 | A router was stopped with its clocks while an announcement waited for it. At the resume the announcement seemed recent. | An announcement needs a synchronized adjacency, and the step of the wall clock ends all of them. |

Ordering generations by their end would need no rate, but one from a clock that was ahead would then outrank all later ones.

**Still open.** After a power loss, a revoked router can boot before every member, and resume its plan. When a member then resumes its own, both hold the same allowance.
One must stop, or a link is overloaded. The member's plan is the later acknowledged one, so the revoked router stops. The exemption in `checking/containment.py` now covers only that conflict.

**A paused or cut-off carrier** (seed 71061049). A restart may always forget a generation, so a router now does the same whenever that is equivalent to a restart: when either end has each of its
bundles down, or it starts over on a corrected clock. It then needs a new response from every neighbour. A resumed router sends its queued updates before it knows that, so a receiver takes
generations only with the response that brings the bundle up. If an ignored one has overtaken that response, it asks again. A bundle that is down at the receiver alone is the exception, since only that end can echo.

| Option, rejected by reasoning | Why not |
| --- | --- |
| A plan for which every router reported makes lower IDs obsolete | A later revocation can have a lower ID, after lost disks within a sixteenth of a cycle. Ignoring it would overload a link. |
| Discard at every resume | The neighbours may not have noticed the pause, and this router may have to tell a revoked one. |
| Discard when no router of the slice is reachable | A neighbour with another view keeps its copy, and never floods it again. |

A router keeps its own slice's generation, because a plan of it may be on its way, and a status stream cannot withdraw an advertisement. That case stays open, as do a group that was cut off
together, and a wall clock that stays unset after a stop. An attempt let a revoked router discard its own slice's generation too. `test_router_that_alone_has_its_links_down_is_revoked` then failed,
because only that router can echo the generation.

**A paused sender** (seed 91000674). A restarted router got a forgotten generation from a neighbour that had been suspended for 160 s. No process can send then: the simulation opened each new stream
without asking whether its sender was paused. It now waits for the resume, which also stops restarted routers from learning link state and sequences that way. The test is
`test_router_that_starts_beside_a_paused_one_gets_no_generation_from_it`.

**Cost.** The bundles of a resumed router can come up one round trip later. An ID may now be 2⁵² above a router's, so that a router without a store accepts a fence for as many cycles as before. A router of 0.4.0 refuses a jump of 2²⁴ rounds, which the first version made in a cluster of 1.12 million cycles (`upgraded-controller-exceeds-election-increment`, found by a model that tested the running cluster). So the round now leads the cycle by at most 2²³, and after 559,000 cycles grows by one per cycle, as before.

**Test.** `test_delayed_status_of_an_earlier_start_revives_no_generation` and the tests with "expired" or "forgotten" in their names, in `tests/controller/test_generations.py`. The conflict, the router of the same slice and the unset clock are expected failures.
