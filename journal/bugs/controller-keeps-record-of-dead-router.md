# A controller kept a failed command while its only router was down

**Found.** The model that ran the first fault campaign noted it in [operator-intent.md](../operator-intent.md).

**Cause.** A router's reported records were discarded only after its restart.

**Fix.** They are also discarded once it stops answering, and another router, asked at least 3 s later, reaches all but two sites at
most. A confirmed record has three copies, so that router has it. A majority would not do: a freeze can be confirmed in a minority
region.

**Still open.** With three or more routers out of reach, the controller keeps the command. Take two executions in which one of those routers
reports the record and stops. In one the command also reached the other two and was confirmed, and in the other it failed. The controller receives the
same messages in both. Discarding the record regardless was tried, and ends the confirmed freeze of the second test below. A second write that marks
a record as confirmed only moves the doubt to that write. As the guide says, a failed command may take effect, and reversing it ends it.

**Test.** `test_controller_discards_a_record_whose_only_router_stays_down` and
`test_controller_keeps_a_confirmed_freeze_whose_routers_are_all_down` in `tests/ops/operations/test_intent.py`. The expected failure is
`test_controller_ends_a_failed_freeze_while_three_routers_are_down`.
