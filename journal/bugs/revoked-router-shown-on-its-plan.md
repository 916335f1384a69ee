# A revoked router was on its plan in past states

**Found by** a model that compared past states with polls.

**Symptom.** For 11 s polls had a revoked router as `empty`, and past states as `plan`.

**Cause.** A quarantine changes a router's status, but its log had only the plan with zero rate limits.

**Fix.** A router process logs `QuarantineChanged`, which checkpoints keep. A simulation has no polls, and does not log
it.

**Test.** `test_a_quarantined_router_is_empty_in_past_states`, and `tests/cases/audit/checker/check_history.py`.
