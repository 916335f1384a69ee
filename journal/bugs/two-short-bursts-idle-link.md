# Two short bursts idled a link for half a minute

Found by a model that tested the running cluster. It was a regression from [the reports of steps](swap-inside-slice-loses-throughput.md).

**Symptom.** Two interactive bursts of 2 s, 10 s apart, beside another router's constant traffic. Cycles carried 92% of central, where they had 99%.

**Cause.** A burst's end could be reported only 10 s after its start. The reading at that time showed the second burst, whose end was never reported.

**Fix.** When a step turns out to be brief, the router withdraws its report at once. That message has no rates, so the controller still gets at most one reading
in 10 s. It restores the estimates from before the report, and follows the counters.

**Cost.** The first brief step in a cycle causes two plans, and holds its allowance for about its own duration.
After a dip of 2 s on a full link, a pair is thus limited for 2 s. That cost an interactive pair 0.6% of its cycle on each of three seeds.

**Tests.** `test_a_burst_of_two_seconds_keeps_no_allowance_after_its_end`, and the case `core/two-short-bursts-idle-link`.
