# Five unexplained reports of audits

**Found by.** A model that [audited machine faults](../audit-of-machine-faults.md) on 0.4.0 made the first four. Its records were not kept, and runs of processes do not repeat exactly.
Another model ran seeds 226 and 215 on 0.4.0 again, on starved CPUs, and scripted the likely causes.

**Rate limits 2.4% of a link above the shares (seed 414).** The same report recurred on 0.4.0, with 15.7% (seed 226). A router was paused, its neighbours had taken its links down,
and its controller had given its allowance away. `verify` still counted its limits. That is [a false verdict](restart-races-with-revocation.md): today's `verify` finds no excess in the same logs.
The test is `test_a_router_whose_neighbours_refuse_its_traffic_holds_no_share`.

**A restored router of a frozen slice changed its paths again at a migration step (seed 226).** A script reproduces this on 0.4.0. [A part of the bug](frozen-interim-paths-change.md) had remained.

**A plan above its allowance on a partly drained bundle for 0.6 s (seed 226).** It did not recur, so its cause is inferred.
[A delayed plan undid a drain](drain-returns-before-undrain-plan.md), or [a returning router had missed it](returning-site-uses-drained-link.md). The excess of only 0.18 Gbps fits the second,
since such a router is on the floor of its shares. Both are fixed, and their tests fail on 0.4.0.
`tests/router/test_audit_reports.py` applies the audit's own measure to a plan that arrives just after a drain was confirmed, following an undrain or a lost store. Both give the report on 0.4.0, and pass now.

**One owner's grants were missing for 5 s (seed 215).** The audit allows 5 s after a migration step or a change of the share mode, and it ran on a machine that was short of CPU time.
An overloaded router ran the share protocol every 2 s, and a grant takes up to four such runs. On 0.4.0, 33 of 40 random sets of overloaded routers and timer phases lacked grants after 5 s,
and without overload none of about 120 sequences did. In these runs the grants of a whole slice's owners were missing. Overloaded routers now run the protocol more often while grants are awaited.
The same test file scripts one of them, which fails on 0.4.0. The audit's records are lost, so for both reports this shows a sufficient cause, and not that it was the one.

**A link at 105.5%, and rate limits 15% above the shares (seed 215, after 0.4.0, on two cores).** The logs were kept, and `verify` was right. Half of a bundle failed at 160.27 s.
The starved routers took about 0.5 s per hop to flood that, and the last headend fitted its limits at 162.28 s. Meanwhile one installed a larger plan. The link was above 100% for 0.44 s after its exempt second.
Its router answered no poll from 159.8 to 163.2 s, and reported no overload. This is [the open bug of a member's failure on starved routers](failure-behind-paused-router.md).
Only headroom for every member's failure would rule it out. `test_member_failure_behind_slow_links_is_repaired_within_a_second` is its expected failure.
