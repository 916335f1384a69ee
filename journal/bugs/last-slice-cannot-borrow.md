# The last slice could not borrow

Found by a model that tested the running cluster.

**Symptom.** With the only other slice's routers down, a slice admitted 57 of 90 Gbps on a link of 100.

**Cause.** A relay without a peer ran no rounds, so the claims from before the failure stayed. The prices also assumed that an absent slice retains its shares, although the owners lend those of an isolated one.

**Fix.** A relay runs rounds alone if some slice is isolated, and such a slice retains nothing in them. It pauses 10 ms between rounds, so that they do not block its router.

**Test.** `test_the_last_slice_borrows_the_shares_of_one_whose_routers_are_down` in `tests/router/shares/test_lending.py`.
