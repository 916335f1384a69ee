# Single pairs got under 1% of their demand

Found by the benchmarks of classes and of outages. Partly fixed.

We fitted the safe plans of `backbone` to rows of its traffic, at static shares, and traced each policy under 1%.

| Cause | Policies | Result |
| --- | --- | --- |
| A headend halved the width for bulk's floor twice, so the floor was a quarter of the width. | 3 to 13 of 90,000 | Fixed; 0 to 1 remain. |
| A safe plan had almost no allowance on a full arc for a site without history, or for a backup path. | 6 in 12 failures, in two slices | Each router gets 4% of an even part, and of its backups' traffic. 3 remain, and the total falls by 0.04 points. |
| The headend's interactive traffic uses all of its allowance. | 70 to 260, at 1.3 times the peak | Open. |

**Failed attempts.** Moving interactive traffic off the blocked floors saved at most 3 policies, because in nine cases of ten that headend
drops interactive traffic too. A floor would then break the order of classes. Reserving 10% for backups left 2 starved pairs and cost 0.11 points.

**Before a replan.** A pair that starts with over 15% of its router's traffic now gets a plan [in about 2 s](swap-inside-slice-loses-throughput.md)
(`test_a_pair_that_starts_after_the_last_read_of_a_cycle_does_not_starve`). The workload `on-off-1.3` still has one starved pair in its six cycles, with 0.7%.
We suspected the budget of plans, but both reads after that pair's start caused a plan. Its counter was lost in both, and it had resumed at 2.5 times its last rate.

**Still open.** A fixed allowance cannot be 1% of an unknown demand, on a safe plan or before a replan. A floor also
[yields to the promise of 95%](protected-fraction-loses-throughput.md).

**Tests.** `test_headend_gives_bulk_its_floor_on_half_of_a_narrow_arc` and `test_a_site_without_history_does_not_starve_on_a_safe_plan` in
`tests/te/test_floor.py`. The second has an expected failure for a demand of four times the link.
