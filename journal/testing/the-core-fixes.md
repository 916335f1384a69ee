# Testing the core's fixes

A model that tested the running cluster compared 122abb7 with the release 9ade125.

| Run | Verdict |
| --- | --- |
| Node-by-node upgrade of 8 routers with full links, by the changelog's steps; once | Links stayed at or below 100%, and durability held. Two of four judged cycles of 15 s were below 95% of central, with static shares and restarts. |
| The same with dynamic shares, against those steps; once | Links stayed at or below 100%, and durability held. `verify` reported rate limits 0.103% of a link above the shares, and a cycle at 84.5% of central. One router logged a traceback, which was not read. None of these was traced. |
| Bursts every 150 s beside a flood | Regression: `tests/cases/core/periodic-burst-loses-to-flood`. |
| Reruns after a lost disk | Regression: `tests/cases/core/leftover-lineage-blocks-rerun`. |
| A rerun with a user's directory inside `deployment/` | Refused, and the file remained. |

## The changed checks, by reading

- `test_generation_revokes_the_plan_until_the_next_one` and the reservation model are as strict as before.
- `test_verify_detects_a_planted_bug` has the same assertions but excludes erasures, so it no longer exposes that `verify` misses one in simulated logs.
  Simulated routers have since come to log `StoreOpened`, and the test includes erasures again.
- The shortfall test is weaker by design: it requires the static load, not the whole share. It adds an upper bound.
- The tests of a fall's retention protect the lender less. The new "overdue" case asserts the expiry that causes the burst regression.
- The block-size test covered removed code. A relay's memory at 1,000 sites is unmeasured.
- `checking/loan_invariants.py` follows the floor from 10% to 3%, which weakens C48's "a tenth".

## Not tried

Slow disks, the existing cases' variants and controls, self-loops, and the changes in `controller/` and `lab/dataplane`.
Two leads from reading: a directory of 0.4.0 has an empty lock file, so its first rerun may overwrite an edited scenario;
and a node that is killed with queued events leaves no `LogGap`.
