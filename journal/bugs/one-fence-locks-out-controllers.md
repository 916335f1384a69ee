# One faulty request locked every later controller out

**Found by.** A model that tested the running cluster.

**How it showed.** One router got a fence or a plan with the highest ID or version that it accepted. No later controller could install plans on the others.

**Cause.** The limit was relative to each router's own value. A controller must exceed the highest one, which the other routers refused.

**Fix.** All routers have one limit, 2⁵² plus 2³⁰ per second since cycle 0. That leaves room for 64 campaigns per second, for 136 years. Raising the others in steps was rejected by reasoning,
because 2,048 faulty requests would still exhaust the range.

**Cost.** While routers of 0.4.0 run, their lower limit still applies.

**Test.** `test_highest_value_that_one_router_accepts_locks_no_controller_out` in `tests/controller/test_generations.py`, and the case `one-fence-locks-out-controllers`.
