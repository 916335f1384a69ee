# Announcer stops after lost connection

Found by a model that tested the running cluster and its commands.

- **Symptom:** After a lost connection, a controller never called GoBGP again.
- **Cause:** grpc.aio raised `CancelledError`, which ended the task.
- **Fix and cost:** The announcer retries unless its own task is being cancelled. No cost.
- **Test:** `tests/protocols/bgp/test_announcer.py`.
