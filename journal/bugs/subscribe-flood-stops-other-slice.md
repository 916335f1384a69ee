# Parallel oversized subscriptions stopped another slice

**Found by** a model that tested the running cluster.

**Symptom.** A controller sent 60 MB on each of 16 gNMI subscriptions. A neighbour took that router's link down, and another slice carried 73 of 85 Gbps.

**Cause.** Only unary requests were paced.

**Fix.** A slice's controllers may have one subscription per router, which is their only method with a stream of requests. They use none. Reading streams under the caller's lock lost, because an idle stream would delay that caller's other calls. The streams of routers, replayers, `observer` and `operator` are still not paced.

**Tests.** `test_a_controller_cannot_send_on_parallel_subscriptions`, and `tests/cases/clients/subscribe-flood-stops-other-slice`.
