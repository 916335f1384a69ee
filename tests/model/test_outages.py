"""Which solution is kept for the end of an outage."""

from geltrun.model.outages import MAX_ONSET_S, OutageOnset


def test_an_outage_that_begins_in_small_steps_replaces_nothing():
    onset = OutageOnset()
    assert onset.record_solution(0.0, 0.0)
    assert not any(onset.record_solution(0.01 * step, 100.0 + step) for step in range(1, 30))
    assert not onset.record_solution(0.3, 100 * MAX_ONSET_S)
    assert onset.record_solution(0.01, 100 * MAX_ONSET_S + 1)


def test_a_small_failure_that_lasts_replaces_the_kept_solution():
    onset = OutageOnset()
    assert not onset.record_solution(0.01, 0.0)
    assert onset.record_solution(0.01, MAX_ONSET_S + 1)
    assert not onset.record_solution(0.01, MAX_ONSET_S + 2)
