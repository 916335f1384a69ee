# An unlisted second controller left a restarted router empty for minutes

**Found by** [fault schedules](../ten-thousand-schedules.md): mixed seed 99104980.

**How it showed.** The leader had stopped, and a router restarted with an unverifiable store. The only running controller stayed a standby.

**Cause.** An instance that is alone in its inventory polls again when the last heartbeat would time out, up to 0.6 cycles later. The restarted router pushed a status without any heartbeat, which it ignored.
The checker allows such a copy a cycle, but notices one only while no message or write is disturbed. That stays, since it errs on the strict side.

**Fix.** Such a status makes it poll at once.

**Test.** `test_an_unlisted_copy_takes_over_when_a_router_restarts_without_its_leader`.
