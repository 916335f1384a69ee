# A slice whose solver failed kept its claims

**Found by** a model that tested 0.6.0. Two minutes after the fault, an idle slice still held 48% of a link, and another admitted 45.6 of 80 Gbps.

**Cause.** A failed or stalled solver reset only the retained share. The relay went on sending rates, so the others pooled its slice and kept its last claims. Its own owners got no claims at all, and kept the old ones of every slice.

**Fix.** A relay withdraws its bid once its solver has given no result for a lease. It then sends a bid that claims nothing and retains everything, which a peer of 0.6.0 also understands, and gives its owners the other slices' claims.
The others no longer pool that slice, so they claim no detour across its shares. A failure now resets only the solver's state, and no longer what the relay knows of its peers.

Withdrawing at the first failure would be simpler. But then one crash of the solver would end the loans on which the slice's traffic runs. Silence instead of the empty bid would take a second lease, which exceeds the promised minute.

**Cost.** A solve that takes over 40 s ends its slice's loans until it has finished. It already ended that slice's lending.

**Left.** The last rates of a router whose readings have stopped are still claimed. They are the best estimate, and dropping them would drop that router's borrowed traffic.

**Test.** `test_the_claims_of_a_faulty_solver_end_within_a_minute`, and `core/failed-solver-keeps-idle-loans`.
