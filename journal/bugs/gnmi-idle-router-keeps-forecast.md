# With gNMI, an idle router keeps its forecast

Found by a model that tested the running cluster and its commands.

- **Symptom:** A site without traffic kept 80 Gbps of a link, and another site lost 10.
- **Cause:** A router lists no counter that is 0, and the estimator counted omissions only for routers with a listed counter.
- **Fix and cost:** `CounterReads.empty_sites` names the routers that answered without counters. It never leaves the controller, so no protocol changes.
- **Test:** `tests/protocols/gnmi/test_reader.py`.
