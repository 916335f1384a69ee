# One caller's unread requests locked out another slice's controller

**Found by** a model that tested the running cluster.

**Symptom.** With 6,144 Gets from another slice's controller, a router refused its own controller's plans, and the slice fell back. 0.4.0 did not.

**Cause.** The [pacing of requests](request-flood-stops-other-slice.md) queued calls before they counted toward their caller's limit, so they filled the server's 4,096.

**Fix.** The caller is authenticated before its request is read, and its limit also applies to its unread requests. That costs a second check of the identity per call. gRPC still buffers up to 8 MiB for each of them.

**Tests.** `test_a_callers_waiting_requests_count_toward_its_limit`, and `tests/cases/clients/queued-calls-lock-out-controller`.
