# The alert for a full disk is silent after a controller's restart

Found by a model that tested the running cluster and its commands.

- **Symptom:** A router failed 23 saves and fell back to its safe plan, and `GeltrunStoreFailing` never fired.
- **Cause:** The router could not store the new controller's fence, so it was sent no plan, and only refused plans were counted.
- **Fix and cost:** A fence that cannot be stored logs `PlanRefused` with version 0. Counts of refused plans include those.
- **Test:** `tests/router/test_core.py`.
