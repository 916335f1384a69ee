# The optimum against an independent linear program

The baselines share their path search and their rule for drains with the controllers, so one mistake can hide in both. 0.6.0 had the opposite fault,
a [second copy of the rule](bugs/drained-exit-hides-throughput-miss.md). We kept one rule, and check it with a program that imports nothing from the product:
`tests/lab/evaluation/reference_optimum.py` has flows per arc, HiGHS, and the manual's rules for ingress, transit, egress, ceilings and exclusions.

Each network has 3 to 6 sites of 1 to 3 routers in shuffled rows, and up to two failed links, a failed router, a drained link, three drained routers and a drained site.
Half have classes. The test writes logs and reads the report, so it covers the history and the warm start too.

```sh
python -m tests.lab.evaluation.test_optimum_against_highs 0 500
```

| Code | Networks that agree | Largest excess of the optimum over HiGHS |
| --- | --- | --- |
| Before the fix, seeds 0 to 39 | 37 of 40 | |
| After it, seeds 0 to 499 | 500 of 500, in 87 s | 0.006% |

Each class's optimum and the offered traffic agree too. CI runs the first 40 seeds.

**A wrong guess.** We first required the central baseline to equal the optimum when its estimates are exact. Seeds 60, 154 and 457 failed, by 0.6% to 3%.
Its program was optimal in each. But central has no rate limit, so a demand's excess takes capacity from others before a link drops it. That is its definition,
so the test requires equality only where all connected traffic fits.

**Not covered.** A segment depth that binds, which the optimum ignores, and migrations.
