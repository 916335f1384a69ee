# Two pollers that took turns doubled the traffic

Found by a model that tested the running cluster and its commands.

- **Symptom:** 48 polls of 80 Gbps became 24 of 160. Release 0.4.0 was right.
- **Cause:** A column `host` was taken to name routers.
- **Fix and cost:** Under `host`, `node` or `exporter`, names are routers only if each belongs to one of several sources. Otherwise pollers and
  evenly spaced routers give the same file, which needs `--traffic-interval`.
- **Test:** `test_hosts_that_take_turns_may_be_pollers_or_routers` in `tests/ops/formats/test_router_rows.py`, and the case `clients/alternating-pollers-double-traffic`.
