# The guard expected new plans on a router with a full disk

Found by a model that tested 0.6.0.

**Symptom.** A drain predicted no loss, timed out, and lost 7% once the router's lease had ended.

**Cause.** The guard judged a router only by the age of its plan.

**Fix.** A router whose last write failed is predicted on its safe plan. So is one whose controller has loaded another deployment.

**Test.** `test_router_that_cannot_store_a_plan_is_predicted_on_its_safe_plan`, and the case `operations/drain-ignores-router-with-full-disk`.
