# The trace's shares summed to 126% of a link

**Found by** a model that tested 0.6.0.

**Symptom.** One clock step in cycle 3 made `share_fraction` wrong from cycle 0 on. So did any run on several machines.

**Cause.** Where clocks may differ, the replay gives each slice its largest share within twice `clock_error_s`. The trace exported that bound.
In a run with a migration, its first entries were a second bound: each slice's largest share in any deployment.

**Fix.** The trace reads the logged shares in a stream of its own, and starts from the first deployment's.

**The replay keeps the bound.** Two clocks date a headend's shrink and the policer's, so exact shares would invent drops and violations. The bound does hide a real drop within
that time of a change of shares. The routers' own count, `measured.healthy_policer_drop_gbps`, has it, and the manual now says so.

**Test.** `test_the_trace_has_the_logged_shares_where_clocks_may_differ`.
