# A call without a peer address logged a traceback

**Found by** a model that tested the running cluster, once.

**Symptom.** A router without certificates logged a `ValueError` from the check of a caller's user, and kept running.

**Cause.** The check parsed a port from gRPC's name for the peer, which had none.

**Fix.** Such a call counts as one whose connection is closed, and is refused.

**Test.** The test of `find_peer_user` in `tests/node/test_calls.py`.
