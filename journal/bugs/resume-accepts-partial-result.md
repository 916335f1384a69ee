# A resume accepts a partial result

Found by a model that tested the running cluster and its commands.

- **Symptom:** After a restart during a store's outage, the report counted 10 of 100 Gbps.
- **Cause:** The number of series was stored only at a start. A first start had none, and accepted any result.
- **Fix and cost:** Replayers store the number whenever it changes. A first start, or one with another server or query, refuses a partial result, even if the missing store holds none of its series: nothing tells the two apart.
- **Test:** `tests/shadow/test_restarts.py` and `tests/shadow/prometheus/test_matrix.py`.
