# A slice lent the share of a failed router, which its sibling needed

**Found by** a model that tested 0.6.0. After a router's failure its site admitted 47 of 80 Gbps of `interactive` traffic for 11 s, while another slice's `bulk` rose.

**Cause.** The relay solved at once, with the failed router's rates, which had no path, and the sibling's old half. Only a later reading corrected that.

**Fix.** `router/shares/ingress_moves.py`. When link state changes the routers in service, the relay divides their site's rates evenly, and sends those to its peers. For two readings and the move's 3 s, no router counts with less.
The same applies to a drain, an undrain and a return. A rise in the readings still counts meanwhile.

The first version also lowered a drained router's rates at once. Its traffic stays for a second, so it lost its loans too early: 0.24 Gb in `test_rollout_for_a_drain_loses_nothing_at_half_load`.
A router now keeps its old part for 1 s, or for 3 s when a sibling returns. A second reader, a model, noted that a router which stops together with a neighbour keeps a link that nobody reports. So unreachable routers are out of service.

A model that read the change saw that the return of an idle sibling halved the busy router's rates, although no traffic moved. A router now returns with the part that it had when it left. If the relay does not know that, it lowers no reading.

If the failed router was the relay, its successor lacks its rates, and has not seen the change. It infers the failure from a missing cut, and assumes that the predecessor had as much traffic as its siblings.

| Option | Why not |
| --- | --- |
| Each router scales its own rates | A router that returns has none to scale |
| Every relay divides every site at each solve | It would hide a lasting uneven split, and a peer of 0.6.0 would solve other inputs |
| Short readings of a move in the emulator | That changes the laboratory, and a driver need not have short readings |

**Cost.** For those 1 or 3 s the moving part is claimed twice, which displaces other slices' lower classes on a full link. If a sibling has reported the moved traffic before a new relay starts, its slice claims up to twice that site's traffic for 23 s. A peer that hears of the change first can solve twice.

**Left.** A router that returns without a usable reading to a relay that never had its rates still stops its slice's lending for up to 10 s (`test_a_router_that_returns_to_a_new_relay_without_a_reading_ends_no_loan`).
Any guess at its rates would lend what it may need, which `test_a_lost_reading_after_a_restart_does_not_count_as_no_traffic` forbids. A fix must copy the rates to the relay's successor, which takes a new message. We did not build it.

**Test.** `tests/router/shares/test_ingress_moves.py`, and `sites/relay-lends-failed-siblings-share`.
