# A cancelled driver call stopped programming for good

**Found by.** A model that tested 0.6.0.

**How it showed.** After a device had hung for 7 s, its router left the network until its agent was restarted. Nothing was logged.

**Cause.** grpc.aio ends the calls of a closed channel with `CancelledError`, which silently ended the task that applies states. The same held for `run`, and for a `run` that returned.

**Fix.** Each call has a task of its own. A cancellation that the agent did not request, and a return of `run`, are failures like any other.

**Test.** `tests/drivers/test_agent.py`: `test_a_cancelled_call_is_reported_and_repeated`, `test_a_run_that_ends_or_hangs_is_reported_and_repeated`.
