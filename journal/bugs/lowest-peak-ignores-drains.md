# The lowest peak ignored drains

Found by a model that tested 0.6.0.

- **Symptom:** `plan CLUSTER --lowest-peak` printed 22.5% beside a drained router, where a link must carry 45%.
- **Cause:** It had its own copy of the what-if, without drained sites and routers.
- **Fix and cost:** It takes the demands and the constraints from the same predictor as the plan.
- **Also:** The predictor lacked the rule for stranded routers, so `plan` lost the traffic of a router whose only exit is a drained sibling. It now applies that rule to each failure.
- **Test:** `test_the_lowest_peak_obeys_drains` in `tests/te/offline/test_plan_inputs.py`.
