# A scheduled drain that never happened was listed

**Found by** a model that tested the fixes after 0.6.0.

**Symptom.** `start` lacked the operator's certificate and could not issue a scenario's `router_drain`. `events` and `report` listed it.

**Cause.** Drains and clock steps were taken from the schedule without evidence. Under `geltrun node` nobody applies either.

**Fix.** A scheduled drain has the times that the routers logged. A clock step is listed only if a supervisor was running its router.

**Tests.** `test_a_scheduled_drain_is_listed_as_the_routers_logged_it` and `test_a_scheduled_clock_step_needs_a_supervisor`.
