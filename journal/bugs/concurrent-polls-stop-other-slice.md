# Concurrent polls of one controller stopped another slice

**Found by** a model that tested 0.6.0.

**Symptom.** With 4,000 open polls, no call was refused, the router missed its hellos, and another slice admitted
10.9 of 40 Gbps.

**Cause.** A framed poll was read and answered without yielding, so the count of open calls never exceeded 1, and
one pass of the event loop served every ready connection before any timer. Idle connections had no limit either.

**Fix.** Each caller has a [budget of CPU time](../caller-limits.md), and a call counts as open from its header on.
Handshakes have a budget per host, refusals their own, and connections a limit per caller. An oversized frame now
gets `RESOURCE_EXHAUSTED`, as documented; it got `INVALID_ARGUMENT`.

**Test.** `tests/node/test_caller_limits.py`; the case `core/concurrent-polls-stop-other-slice`.
