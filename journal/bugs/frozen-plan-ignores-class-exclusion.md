# A frozen plan without classes ignored a class's exclusion

Found by a model that tested 0.6.0.

- **Symptom:** A frozen slice migrated to a deployment with classes. All of its interactive traffic kept crossing an excluded link, and `verify` said that the exclusions held.
- **Cause:** A table without classes carries every class, but controllers, routers and `verify` checked it as `default` only.
- **Fix and cost:** `fit_routing` gives each class a copy of each policy, so exclusions, priorities and latency bounds apply to the renewed plan. Routers and `verify` hold a table without classes to the exclusions of all classes. The renewed plan is three times as large.
- **Test:** `test_a_plan_without_classes_is_bound_by_the_exclusions_of_every_class` in `tests/test_exclusions.py`, and `test_a_table_without_classes_violates_the_exclusion_of_any_class` in `tests/lab/verification/test_policy_checks.py`.
