# A plan with millions of paths stalled a router

**Found by.** A model that tested the running cluster.

**How it showed.** A plan with 2,000,000 paths kept a router busy for longer than its neighbours' hold time. They took its links down, and another slice lost up to 24% of its traffic.

**Cause.** The router hashed, validated, saved and fitted arrays of any length on the event loop that sends its hellos.

**Fix.** It first compares the numbers of policies, paths, segments, allowance arcs and drained links with their limits, which takes constant time.

**Cost.** None. Receiving and copying a message of up to 64 MiB still runs on the event loop.

**Test.** `test_invalid_plan_is_refused_whole` in `tests/router/test_core.py`.
