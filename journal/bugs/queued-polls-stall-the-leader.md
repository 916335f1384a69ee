# Queued polls stalled the leader when its routers returned

**Found by.** The controllers' logs in a drill of `fleet` on 219 machines (41c96333).

**How it showed.** 114 routers of a slice returned, and the leader's core did not run for 4.3 s. Its heartbeats stopped, a standby that had just restarted took over, and the slice admitted nothing for 10 s. A heal did the same to another slice.

**Cause.** A poll waits 10 s for a connection, and the next one starts after 2 s. So five were open to each stopped router. At its return each took a connection with a TLS handshake, and each reply had the whole link-state database,
since all had been encoded without a cursor. Such a reply costs the controller 2 ms. That was inferred from the logged timeouts and this cost; the stall was not profiled.

**Fix.** Only one poll is open to a disconnected router. A standby also builds no interim routings any more, which had taken up to 1 s of its event loop.

**Test.** `test_only_one_poll_awaits_the_return_of_a_disconnected_router`.
