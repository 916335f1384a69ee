# A latency rule discarded the only candidate of a bundle

A model that reviewed the fixes of `plan --upgrades` found it before a release, in 2 of 192 random networks. `plan` printed "No candidate removes the baseline's loss", although the candidates sufficed.

## Cause

If the selected circuits together break a latency rule, the selection discards the one whose removal leaves the fewest violations. When no single removal helps, all of them tie, and the first could be a circuit that slows nothing.

## Fix

Only a circuit that slows its bundle is discarded. 600 random networks, among them those 192, then had no remaining loss.

## Test

`test_a_latency_rule_discards_no_candidate_that_is_as_fast_as_its_bundle` in `tests/te/offline/test_upgrade_selection.py`.
