# A heal overlooked a revoked router whose own heal was in flight

**Found by.** `python -m benchmarks.fault_schedules --mixed --first-seed 51027210 --schedules 1`, one of 1,200 schedules.

**How it showed.** A slice used 1.5 of an arc where its share was 0.9. Routers 3 (a member) and 4 (revoked, with an old plan) restarted on either side of router 1. Links 1-4 and 1-3 healed within 0.2 s.

**Cause.** A heal is held down only if it connects a revoked router that has not echoed. Both ends of 1-3 still had router 4's advertisement with link 1-4 down, so router 4 looked unreachable. Router 1's end of that link was up, and router 4 was already sending.

**Fix.** In that search, a link counts as up if only routers that have not echoed report it down. Such a router may hold nothing down, so its report proves nothing. An informed end that reports the link down makes the same check before it changes its report.
The first fix ignored only the revoked routers' reports, which passes this seed. But a router of another slice that has discarded the generation also heals a link without the check, so the rule now covers every router.

**Cost.** After a failure that only the revoked router's end sees, a heal may wait for `ECHO_TIMEOUT_S`. Beside a revoked router that is still down, a heal can wait for one more echo. Neither was measured on processes.

**Test.** `test_a_heal_waits_for_a_revoked_router_whose_own_heal_is_in_flight` in `tests/lab/simulation/test_recorded_schedules.py`.
