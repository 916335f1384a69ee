# Parallel oversized requests stopped another slice

**Found by** a model that tested the running cluster.

**Symptom.** A faulty controller kept 16 plans of 60 MB in flight to one router. Its neighbour took the link down, and another slice carried 69 of 85 Gbps.

**Cause.** gRPC copied and parsed all complete requests back to back on the event loop, before any size was checked, so hellos were late.

**Fix.** Every node reads a caller's unary requests one at a time, at up to 50 MB/s. A smaller limit per message lost: deployment files need 64 MiB, and plans of 12 MB also showed the bug. It costs a lock and two timers per call, and a request that is stuck in transit delays its caller's next by up to 1 s. Messages on streams are [not paced](subscribe-flood-stops-other-slice.md).

**Tests.** `tests/node/test_request_reader.py`, and `tests/cases/core/request-flood-stops-other-slice`.
