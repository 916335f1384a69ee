# Idle routers kept 5 to 10% of a full link each

Found by a model that tested the running cluster, and by comparing the planner with HiGHS on random inputs.

**Cause.** A pair that may resume kept an allowance of 5% of its last rate, with no limit on the sum.

**Fix.** Together they get 2.5% of an arc's budget, or what the active pairs' margins leave of it.

**Failed attempt.** All of the spare budget plus 2.5% carried 91% on processes, where the active pair's estimate was too low.

**Cost.** Until the next plan, one of several such pairs can resume with less than its floor.

**Test.** `test_pairs_that_may_resume_idle_under_five_percent_of_a_full_link`.
