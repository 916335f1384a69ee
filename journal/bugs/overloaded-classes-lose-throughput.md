# An overloaded slice with classes carried 87 to 95% of the maximum

**Partly reversed** by [one limit on priorities](../one-limit-on-priorities.md): the exact solve and its limit of 100 pairs are gone.

Found by comparing the planner with HiGHS on random networks of one slice: 10 of 400 had a plan under 95.5%.

**Cause.** Interactive traffic is solved first. That fixed its detours above the bound, and which pairs lose it, without regard to lower classes.
Half of the ten were low only in their first plan.

**Fix.** A slice of up to 100 pairs that loses over 3% moves toward one exact solve of all classes. None of 800 networks is then under 95.5%.

**Cost.** Such plans take longer, and their controller loads HiGHS (36 MB). Larger slices do not have this bound.

**Test.** `test_every_plan_of_an_overloaded_slice_with_classes_carries_95_percent`.
