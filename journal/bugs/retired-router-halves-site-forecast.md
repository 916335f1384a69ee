# A retired router kept half of its site's forecast

Found by a model that tested 0.6.0.

- **Symptom:** After the circuits of one of two routers were retired, safe plans admitted 48 of 60 Gbps of interactive traffic beside bulk.
- **Cause:** Provisioning divided a site's traffic among all routers, and a change of circuits kept the old division.
- **Fix and cost:** The forecast and the training samples count only the routers in service, and `circuit` divides the forecast again.
- **Test:** `test_a_router_whose_circuits_are_retired_has_no_part_of_the_forecast` in `tests/te/test_siblings.py`.
