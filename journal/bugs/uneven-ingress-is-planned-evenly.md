# A new leader planned a site's uneven traffic as if it were even

Found by a model that tested the fix for [idle plans](../idle-plans.md). No release has this bug.

**Symptom.** Two routers of a site measured 76 and 14 Gbps, behind a link of 100 Gbps. After a takeover, and in a controller's first plan, the busier one admitted 52 Gbps for up to two cycles. 0.6.0 kept its limit at 85 Gbps.

**Cause.** The controller took a router with an unknown plan and under half of its part for one that waits with an idle plan, and divided the site's estimate evenly. A standby knows no plans, so it did that before every job.
The traffic had no step, so no router reported one. The emulator always divides evenly, so only a driver shows this.

**Fix.** `RouterStatus.has_idle_plan` replaces the guess. A first job waits up to 1 s for the status of a router with under half of its part.
A lower threshold would have needed no new field, but fails for a site whose second router is only a backup. A router of 0.6.0 does not set the field, and does not wait for a plan with rate limits either.

**Test.** `test_the_next_controller_plans_for_a_site_whose_routers_have_uneven_traffic`, and the case `devices/uneven-ingress-is-planned-evenly`.
