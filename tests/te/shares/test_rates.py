import numpy as np
import pytest

from geltrun.te.shares.rates import ReportedRates


def compute_rates(*inputs):
    """An input is a reading, or two successive values of the meter. Return the rate after each."""
    rates, results = ReportedRates((1,)), []
    for each in inputs:
        if isinstance(each, tuple):
            rates.apply_steps(*np.array(each, float)[:, None])
        else:
            rates.record_reading(np.array([each], float))
        results.append(rates.rate_gbps[0])
    return results


def test_a_rate_keeps_the_error_of_its_readings_across_steps_and_idle_periods():
    assert compute_rates(21, (20, 80), (80, 0), (0, 40)) == pytest.approx([21, 84, 0, 42])


def test_a_small_change_of_the_meter_is_left_to_the_readings():
    assert compute_rates(10, (10, 11)) == [10, 10]


def test_only_the_two_readings_after_a_step_can_be_stale():
    assert compute_rates(10, (10, 40), 10, 25, 25) == [10, 40, 40, 40, 25]
