# An unreachable router's old plan got a newer LOCAL_PREF

**Found.** A model that read the announcer noted it, and a test with GoBGP confirmed the repeated announcement.

**Cause.** The first plan of a new election round raised the LOCAL_PREF of all of the instance's plans. For a router that it no longer
reached, that outranked another instance's later plan.

**Fix.** Each plan keeps the round in which it was acknowledged.

**Cost.** None.

**Test.** `test_new_round_does_not_repeat_the_plan_of_an_unreachable_router` in `tests/protocols/bgp/test_announcer.py`.
