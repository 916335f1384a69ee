# `status` showed no delivered traffic with drivers

**Found by** a model that tested the running cluster.

**Symptom.** With a driver that does not measure `delivered_gbps`, live `status` and the page showed 0 of 60 Gbps. The past state showed 60.

**Cause.** Only the log replaced the default of 0 by NaN.

**Fix.** One `StateReader` marks what a driver has not measured, for the log, `GetState`, gNMI and the metrics. A snapshot now says itself whether its loads are measured; that was inferred from the deliveries.

**Tests.** `test_deliveries_are_unknown_unless_the_driver_reports_some`, `test_the_paths_give_the_deliveries_that_no_driver_measures`, and `tests/cases/clients/driver-status-shows-no-delivery`.
