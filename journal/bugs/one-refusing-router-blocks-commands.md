# One refusing router blocked every command

**Found.** A model that tested the running cluster restarted one of six routers with a wrong `cluster.key`.

**Cause.** One call's error ended its whole round.

**Fix.** A node that refuses, fails or has no address counts as not responding. Its error is raised only if the command still needs it.
So a drain is not confirmed for such a router while its links are up.

**Cost.** A refusal by a needed router can be reported 2 s later.

**Test.** `test_refusing_router_fails_only_a_command_that_needs_it` in `tests/ops/operations/test_routine_changes.py`.
