# A controller kept a failed command while its only router was down

**Found.** The model that ran the first fault campaign noted it in [operator-intent.md](operator-intent.md).

**Cause.** A router's reported records were discarded only after its restart.

**Fix.** They are also discarded once it stops answering, and another router, asked at least 3 s later, reaches all but two sites at
most. A confirmed record has three copies, so that router has it. A majority would not do: a freeze can be confirmed in a minority
region.

**Cost.** With three or more routers out of reach, the controller cannot tell a failed command from a confirmed one, and keeps it.

**Test.** `test_controller_discards_a_record_whose_only_router_stays_down` and
`test_controller_keeps_a_confirmed_freeze_whose_routers_are_all_down` in `tests/ops/operations/test_intent.py`.
