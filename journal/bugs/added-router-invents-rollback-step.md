# An added router's start read as a rollback

- **Found by:** a model that tested 0.6.0.
- **How it showed:** `events` listed a `prepare` of the old deployment.
- **Cause:** A log's first step with two deployments was always taken for a `prepare`, but an added router starts after the commit.
- **Fix:** That step has the description of the last step of any router to the same deployments.
- **Test:** `test_a_router_that_starts_after_a_commit_prepares_no_old_deployment`, and the case `tools/added-router-invents-rollback-step`.
