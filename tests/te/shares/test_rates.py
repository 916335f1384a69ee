"""Which of a router's readings determine the rates that it reports."""

import numpy as np
import pytest

from geltrun.te.shares.rates import ReportedRates


def record_readings(*readings):
    """Return one pair's rate after ``readings``. A list holds short readings."""
    rates = ReportedRates((1, 1))
    for reading in readings:
        if isinstance(reading, list):
            for rate_gbps in reading:
                rates.record_short_reading(np.full((1, 1), rate_gbps, float))
        else:
            rates.record_reading(np.full((1, 1), reading, float))
    return rates.rate_gbps.item()


def test_noisy_or_lost_short_readings_change_no_rate():
    assert record_readings(20, [24, np.nan, 17]) == 20


def test_a_mean_that_can_include_the_time_before_a_step_does_not_reverse_it():
    assert record_readings(20, [60], 20, 45) == 60
    assert record_readings(20, [60], 20, 45, 30) == 30


def test_a_pair_follows_gradual_changes_while_its_means_are_ignored():
    assert record_readings(45, [20, 25, 31], 35, [39]) == 39


@pytest.mark.parametrize(("changed_count", "expected_gbps"), [(20, 15), (5, 20)])
def test_a_small_change_is_a_step_only_if_most_pairs_have_it(changed_count, expected_gbps):
    rates = ReportedRates((1, 20))
    rates.record_reading(np.full((1, 20), 20.0))
    rates.record_short_reading(np.where(np.arange(20) < changed_count, 15.0, 20.0)[None])
    assert rates.rate_gbps[0, 0] == expected_gbps


def test_a_fluctuating_pair_has_its_mean_rate():
    assert record_readings(20, [60, 20, 60, 20], 40, [60, 20]) == 40
