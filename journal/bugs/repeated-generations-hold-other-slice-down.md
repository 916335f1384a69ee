# A campaign loop held another slice's healed links down

**Found by** a model that tested 0.6.0.

**Symptom.** While one controller announced a generation every 5 ms, a restarted router of another slice
admitted nothing for up to 12.5 s.

**Cause.** A healed link waits until the revoked routers have echoed their slice's newest generation. Each echo
was outdated when it arrived.

**Fix.** A slice may have 8 generations at once, and then one every 2 s. Each router counts those that it hears
of too, so a controller gains nothing by using all of its routers. The restarts took 0.2 to 0.3 s.
[Caller limits](../caller-limits.md) has the rejected options.

**Test.** `test_campaign_loop_floods_one_generation_per_interval`; the case
`core/repeated-generations-hold-other-slice-down`.
