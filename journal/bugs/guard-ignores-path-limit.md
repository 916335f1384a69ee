# The guard ignored the limit of paths per policy

Found by a model that tested 0.6.0.

**Symptom.** With one path per policy, a drain predicted no loss and lost 28%.

**Cause.** Neither the predictor nor the fit of a frozen or safe plan read `max_paths_per_policy`.

**Fix.** The predictor applies the planner's `limit_weighted_paths`, which also corrects `plan --deployment`, and the fit applies the routers' `round_policies`. A migration that lowers the limit counts as a reduction.

**Test.** `test_drain_is_predicted_within_the_path_limit`, and the case `operations/guard-ignores-path-limit`.
