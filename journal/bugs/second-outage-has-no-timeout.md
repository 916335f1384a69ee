# A router's second stall in a cycle had no timeout

**Found by** a model that tested the running cluster.

**Symptom.** A router that had answered one campaign late hung later in the cycle. The controller kept planning for it.

**Cause.** A router that returned was exempt from the timeout until the next cycle, so that a slow one would not leave and rejoin often.

**Fix.** Only two consecutive replies after the timeout exempt a router, and one timely reply ends the exemption.

**Failed attempt.** Without any exemption, a router with a round trip of 50 s left and rejoined with each request, and never got its final plan.

**Test.** `tests/controller/test_session.py`.
