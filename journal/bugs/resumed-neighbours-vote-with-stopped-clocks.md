# Resumed neighbours set a starting router's clock back by 15 s

**Open.**

**Found by.** Mixed fault schedule 62012. It passes on 0.6.0 and on the final commit, where its random draws differ. The scripted case behaves the same on 0.6.0.

**How it showed.** A router restarted while a hypervisor had stopped both its neighbours. At their resume it stepped back by the length of the stop, and admitted traffic on that clock. In the scripted case that lasts 24 ms, until the neighbours are corrected.

**Cause.** A resumed router's wall clock is right and its node clock is behind. `ClockVoting.vote_s` ignores a wall clock that is that far off, so both neighbours voted with their node clocks, and outvoted the starting router.

**Not fixed.** It was found after the source freeze. The thing to try is that a router casts no vote between a forward step of its wall clock and its neighbours' responses.

**Test.** `test_router_that_starts_beside_stopped_machines_admits_nothing_on_their_time`, which is expected to fail.
