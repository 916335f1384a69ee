# Interactive traffic was dropped after a short dip

Found by a model that tested the running cluster and its commands.

- **Symptom:** After a dip of 2 s beside `bulk` of another router of its slice, most `interactive` traffic was dropped for 1.2 s. Release 0.4.0 had no such gap.
- **Cause:** By reading, the controller planned for a reported fall of metered traffic at once, and gave the allowance to `bulk`.
- **Fix:** Reports of metered traffic were [replaced](swap-inside-slice-loses-throughput.md) by reports of large steps in the noisy readings.
- **Still open:** Those reports also give the allowance away. The case loses 1.75 s on both 0.5.0 and 0.6.0. Ignoring a reported fall would instead idle the link until the counters confirm it, 10 to 20 s later.
- **Test:** `test_an_interactive_pair_loses_nothing_after_a_brief_dip` in `tests/controller/test_demand_changes.py` checks a dip that those still report. The original trigger is the case `core/short-dip-drops-interactive`.
