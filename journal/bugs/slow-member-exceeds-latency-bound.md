# A bundle's slow member exceeded a latency bound

Found by a model that tested 0.6.0.

- **Symptom:** A bundle of 10 and 70 ms took all interactive traffic under a bound of 45 ms, beside an idle detour of 42 ms. `verify` said that all of it was within the bound.
- **Cause:** Every bound used the bundle's mean latency, 40 ms.
- **Fix and cost:** Bounds, the refusal of a policy, `verify` and the report use `Topology.arc_max_latency_ms`, the slowest live member. With classes the costs of routing use it too, because a search by the mean would keep finding the bundle and never the detour. At first all routing used it. That was wrong twice: a random network without classes (seed 2020) fell to 94.8% of central, and routers select their relays by these latencies, so old and new ones could have disagreed. Stretch is still measured with the mean. Equal members keep the bits of their mean: without that, the deployment of `backbone` changed, and a router could not have recomputed a stored safe plan. A policy that only the mean satisfied is now refused.
- **Test:** `tests/test_latency_bounds.py`.
