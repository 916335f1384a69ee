# A frozen slice's BGP policies crossed a drained link

**Found.** A model that tested the running cluster with GoBGP froze a slice and drained a link. The command succeeded, and the peer kept two
policies over the link.

**Cause.** A frozen controller renews its old weights, and relies on the router to refit them. BGP carried the weights without that step.

**Fix.** The announcer applies the router's rule for dead arcs to each plan, for drained and for retired links.

**Cost.** The announced weights only omit those paths. Unlike an emulated router's, they are not fitted to a budget.

**Test.** `test_frozen_plan_is_announced_without_drained_and_retired_links` in `tests/protocols/bgp/test_announcer.py`.
