# An earlier command reversed a later one

**Found.** A model that tested the running cluster let `shares dynamic` or `circuit resize` wait for a router, and started an opposite
command. The earlier one won when the router returned.

**Cause.** The version was created, or raised above the records read, after the wait.

**Fix.** A version dates from the command's start, and is raised only above its first read. That read omits records dated between the
start and the response. A migration that has to wait first writes its ballot to the routers that respond, since the two commands would
otherwise race for the first step.

**Cost.** A record from a clock that is ahead can fall in that interval. The command then fails, and succeeds when repeated.

**Test.** `test_waiting_shares_command_does_not_reverse_a_later_one` and the two tests after it in
`tests/ops/operations/test_drain.py`.
