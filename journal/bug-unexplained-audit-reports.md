# Four unexplained reports of an audit

**Found by.** A model that [audited machine faults](audit-of-machine-faults.md) on 0.4.0. Its records were not kept, and runs of processes do not repeat exactly, so each cause below is an inference from the symptom.

| Report | Bug with that symptom |
| --- | --- |
| Rate limits 2.4% of a link above the shares (seed 414) | [A false verdict](bug-restart-races-with-revocation.md) |
| A plan above its allowance on a partly drained bundle for 0.6 s (seed 226) | [A delayed plan undid a drain](bug-drain-returns-before-undrain-plan.md), or [a returning router had missed it](bug-returning-site-uses-drained-link.md) |
| A restored router of a frozen slice changed its paths at a migration step (seed 226) | [Its plan was withheld](bug-frozen-router-gets-other-paths.md) from the restarted controller |
| One owner's grants were missing for 5 s (seed 215) | An owner with an old disk [waited 3 s](bug-missed-step-of-another-slice.md) for skipped steps before it began to grant. The audit excuses the time after a restart, so this is the least certain. |

All of these are fixed. One new run each of seeds 226 and 215, at 3c8ec81a, had no such report in 31,454 checks of drained links, 8,131 of frozen paths and 2,631 of grants.
