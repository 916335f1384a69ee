# An awaited echo waited for seconds, since its origin was unreachable

**Found by.** The random fault schedules (mixed seed 96002819).

**How it showed.** A router held its link down for over 5 s after its only running neighbour had started. A controller revoked it meanwhile, so it was `empty` until its next plan.

**Cause.** A heal waits for the echoes of the revoked routers behind it. The flooder ranked an advertisement by whether its origin was reachable, and those routers are unreachable because of the hold.
So each echo waited for a hello, or for 4 to 8 s, at every hop.

**Fix.** The echo of a revoked router is sent over the tree at once, and to the neighbours outside it after the short repair delay, whether or not its origin is reachable. So is the echo of a cut.
A large group instead collects its echoes and passes them on together.

**Cost.** In a simulation of link state alone, the return of 45 routers of `backbone` took 12,988 instead of 11,469 messages. Heals and echoes now go up the tree half as often in a series, which saves about 500 of those.

**Test.** `test_the_echo_of_a_revoked_router_behind_a_held_link_is_forwarded_promptly`.
