# A short pause during a start set a router's clock back

**Found by.** The random fault schedules (mixed seed 81030616).

**How it showed.** Without any clock fault, four routers ran 1.8 s behind.

**Cause.** A starting router was paused for 0.85 s while a response waited for it. It assumed that a slow exchange is slow before the response, so it stepped 0.85 s too far back, and passed that time on.

**Fix.** A router without a confirmed time asks once more if a slow response shows another time. It uses the second response however slow, because on a starved machine none is fast.

**Cost.** A start on a clock that is off by more than a round trip can take 0.1 s longer.

**A second fix.** If every response was read late, an error of up to 1 s remained. An update cannot arrive before it was sent, so the next one from the same neighbour proves the lag.
For 30 s after such a step, the router moves forward by a proven lag of over 0.25 s, up to the slow round trip. That interrupts nothing. The test is `test_a_later_update_corrects_the_step_of_late_responses`.

**Still open.** The first step is still wrong, because a request that was read late gives the same measurement. It has an expected failure.

**Test.** `test_a_pause_before_a_response_is_read_does_not_set_the_clock_back` in `tests/router/test_clocks.py`.
