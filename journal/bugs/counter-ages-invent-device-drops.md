# `status` invented or hid drops on a device with cached counters

A model that tested the fixes after 0.6.0 found it. If a device refreshed its offered and admitted counters 5 s apart, `status` showed 80 of 80 Gbps as limited in half of the polls; 0.6.0 showed none. If it refreshed its policies in turn, `status` showed 20 of 40 dropped Gbps.

## Cause

All counters of a router shared one span of a second, which ended at a change of any of them.

## Fix

Each pair of counters has its own span, which ends when the offered one changes. A pair whose admitted counter changes alone, or by far more than the offered one, has no ratio, so the views use its rate limit. A rate for each counter from the times of its own changes was rejected by calculation: an error of one poll in a period of 1 s would show as a loss of 10%. Counters with different classes also give no ratio, and no longer raise an error.

A second tester, also a model, found a form that this left. With a live offered counter and an admitted one that is refreshed every 1.3 s, `status` showed 80 of 80 Gbps as limited in 4 of 20 polls. No span had a ratio above 1.5, and some had no admitted bytes. A pair now also has no ratio if its admitted counter skips a change of the offered one and then catches up in one poll. The ratio of each poll alone was rejected by reasoning: jitter between the reads of two live counters would then hide real drops.

## Test

`test_counters_of_different_ages_show_no_drops` and `test_counters_that_are_refreshed_in_turn_keep_their_own_ratios` in `tests/router/test_admission_meter.py`.
