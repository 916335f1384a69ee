# One caller could hold all calls of a router

**Found by** a model that read the code.

**Symptom.** A controller could open `WatchStatus` streams up to the server's limit, after which the
neighbours of other slices were refused.

**Cause.** The limit was only for all callers together.

**Fix.** Authorization counts each caller's open calls, for every method.

**Test.** `test_one_caller_cannot_hold_all_calls_of_a_router`.
