# A router that a drain had skipped returned to the link

**Found.** A model that tested the running cluster switched off a drained site that was its slice's only router, so that nothing revoked
its plan. On its return it sent 80 Gbps over a link that had been drained meanwhile.

**Cause.** `drain` does not wait for a drained site that is switched off. Under a lease a router follows a drain only with its next plan, so
that router resumed its old plan over the link, which may have been shut down.

**Fix.** If the command has skipped a router, it marks the drain's record as complete before it returns. Routers follow a complete drain
whatever their plan, and a returning one hears of it before any neighbour accepts its traffic.

Following every drain at once after a restart was rejected: it loses traffic during a pending drain, and in a frozen slice that still
crosses a drained site.

**Cost.** One more write in such a drain. The mark is the sign of the version's step, which routers of 0.4.0 store and flood unchanged.

**Test.** `test_enforced_drain_applies_to_a_plan_that_predates_it` in `tests/router/test_drains.py`, and
`test_complete_drain_is_enforced_if_it_has_skipped_a_router` in `tests/ops/operations/test_drain.py`.
