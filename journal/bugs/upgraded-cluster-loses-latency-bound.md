# The upgraded network lost its settings

Found by a model that tested 0.6.0.

- **Symptom:** `plan CLUSTER --upgrades --output` wrote the default latency bound, which the next migration put into force.
- **Cause:** The scenario was built from defaults, and not from the options of the plan.
- **Fix and cost:** It has the bound with which it was planned, and the settings of its source. A cluster keeps its forecast as the history.
- **Test:** `test_the_upgraded_network_of_a_cluster_keeps_its_settings_and_forecast` in `tests/te/offline/test_plan_inputs.py`.
