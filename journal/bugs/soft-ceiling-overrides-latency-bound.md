# A soft ceiling moved interactive traffic above its bound

Found by a model that tested 0.6.0.

- **Symptom:** Under a soft ceiling of 25% on the only fast link, 20 of 45 Gbps took a detour of 80 ms, against a bound of 45 ms.
- **Cause:** The solve that raises soft ceilings knew no classes, and all later solves treat its result as a limit. The headend too filled the soft budget of all paths first.
- **Fix and cost:** That solve has a separate demand for interactive traffic, with a cost above its bound. A solve for interactive traffic alone would not do, since it cannot see the default traffic that has only the same link. The headend raises its soft budget by what its interactive traffic needs on bounded paths. With classes and a soft ceiling, that solve has up to twice the demands.
- **Test:** `test_only_interactive_traffic_exceeds_a_soft_ceiling_for_its_bound` in `tests/test_latency_bounds.py`.
