# `plan` selected its matrix by traffic that uses no link

Found by a model that tested the running cluster and its commands.

- **Symptom:** With a diagonal that peaked at night, `plan` routed 20 instead of 160 Gbps.
- **Cause:** The total that selects the busiest matrix included self demands.
- **Fix and cost:** It omits them, at no cost.
- **Test:** `test_the_busiest_matrix_of_a_plan_ignores_self_demands` in `tests/ops/formats/test_router_rows.py`, and the case `clients/plan-selects-matrix-by-self-demand`.
