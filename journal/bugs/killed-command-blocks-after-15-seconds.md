# A command that was killed long ago blocked the next for 15 s

**Found by** a model that tested 0.6.0.

**How it showed.** A `freeze` that started 30 s after the kill of a `drain` waited for its turn.

**Cause.** The timeout started at the waiting command's first read, since the turn's record has no age.

**Fix.** Routers report for how long they have had that record. A time inside the record was rejected: an operator whose clock is 11 s ahead would displace every running command.

**Cost.** While all routers run 0.6.0, or have just restarted, the wait remains.

**Test.** `test_turn_that_a_router_reports_as_expired_is_taken_without_a_wait` in `tests/ops/operations/test_turn.py`.
