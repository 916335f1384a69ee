# A forgotten generation stopped healthy routers

**Found by.** The random fault schedules, on 0.4.0.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 9007172, 41000340 | A delayed status from a router's earlier start made the controller adopt a generation that it had just forgotten, and announce it. | Only a status of the start that last replied reports a generation. |
| 9007537, 9017650 | A paused router returned with a generation that had ended cycles ago. Its ID was above the current one, because campaigns had outpaced the one round per cycle. | Rounds follow the clock, at 16 per cycle. A generation does not revoke a plan whose cycle began after both it and the router's own generation had ended. |
| 7700069 | The same within one cycle: a later revocation had a lower ID than a forgotten one. | The same rounds, if the two are a few sixteenths of a cycle apart. |
| scripted | A router that was restored from a backup flooded the generation in it, although it held nothing. | A start floods the stored generation only with a plan that it can resume as a member. Every other holder floods its own copy. |
| 57000196 | A router was stopped with its clocks while an announcement waited for it. At the resume the announcement seemed recent. | An announcement needs a synchronized adjacency, and the step of the wall clock ends all of them. |

Ordering generations by their end would need no rate, but one from a clock that was ahead would then outrank all later ones.

**Still open.** After a power loss, a revoked router can boot before every member, and resume its plan. When a member then resumes its own, both hold the same allowance.
One must stop, or a link is overloaded. The member's plan is the later acknowledged one, so the revoked router stops. The exemption in `checking/containment.py` now covers only that conflict.

A router that was paused or cut off also returns with a forgotten generation, and so does one whose wall clock stays unset after a stop. The checker reports these (seed 71061049).
An unbuilt fix: a plan could say that every router reported in its election, which makes all generations with lower IDs obsolete.
Discarding generations at a resume was rejected by reasoning: a pause can end before the neighbours have noticed it, and that router may be the one that must tell a revoked neighbour.

**Cost.** An ID may now be 2⁵² above a router's, so that a router without a store accepts a fence for as many cycles as before. A router of 0.4.0 refuses a jump of 2²⁴ rounds, which the first version made in a cluster of 1.12 million cycles (`upgraded-controller-exceeds-election-increment`, found by a model that tested the running cluster). So the round now leads the cycle by at most 2²³, and after 559,000 cycles grows by one per cycle, as before.

**Test.** `test_delayed_status_of_an_earlier_start_revives_no_generation` and the tests with "expired" or "forgotten" in their names, in `tests/controller/test_generations.py`. The conflict, the pause and the unset clock are expected failures.
