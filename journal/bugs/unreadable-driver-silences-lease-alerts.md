# An unreadable device silenced the lease's alerts

**Found by** a model that tested the running cluster.

**Symptom.** While `read_state` raised, three routers were in fallback for 75 s, and only `GeltrunNodeDown` fired.

**Cause.** The driver's exception failed the whole scrape.

**Fix.** The scrape then has the control plane's metrics alone. `GeltrunNodeDown` no longer covers that case, so a gauge and `GeltrunDataPlaneUnreadable` do. `status` had [the same fault](unreadable-driver-shown-as-unreachable.md).

**Tests.** `test_an_unreadable_device_keeps_the_metrics_of_the_lease`, and `tests/cases/clients/unreadable-driver-silences-lease-alerts`.
