"""The admitted rates that a router derives from its device's counters."""

from types import SimpleNamespace

import numpy as np
import pytest
from numpy.testing import assert_allclose

from geltrun.router.admission_meter import AdmissionMeter


def measure_last_rates(*samples):
    """Each sample is (time_s, offered bytes, admitted bytes) of the first of two targets."""
    meter = AdmissionMeter()
    for time_s, offered, admitted in samples:
        state = SimpleNamespace(
            time_s=time_s,
            offered_gbps=np.array([150.0, 1.0]),
            offered_byte_count=np.uint64([offered, 0]),
            admitted_byte_count=np.uint64([admitted, 0]),
        )
        rate_gbps = meter.measure_rates(state)
    return rate_gbps


def test_the_rate_is_of_the_last_second():
    rate_gbps = measure_last_rates((0, 0, 1), (1, 300, 301), (1.5, 450, 401), (2, 600, 501))
    assert_allclose(rate_gbps, [100, np.nan])


def test_cached_counters_keep_the_last_ratio():
    assert measure_last_rates((0, 10, 10), (30, 40, 20), (59, 40, 20))[0] == 50


def test_a_reset_gives_no_rate():
    assert np.isnan(measure_last_rates((0, 10, 10), (1, 40, 20), (2, 50, 5))).all()


def test_a_driver_that_counts_no_admissions_has_no_rates():
    assert measure_last_rates((0, 10, 0), (1, 40, 0)) is None


def measure_cached_rates(offered_cache, admitted_cache, admitted_fraction):
    """Return the rates from 30 s to 60 s of two targets with 100 Gbps each.

    A cache is the period and the offset of each target's refreshes, in polls of 0.1 s.
    """

    def count_bytes(poll, period, offsets):
        return (1000 + poll - (poll - np.array(offsets)) % period) * 1000

    meter, rates_gbps = AdmissionMeter(), []
    for poll in range(600):
        state = SimpleNamespace(
            time_s=poll / 10,
            offered_gbps=np.full(2, 100.0),
            offered_byte_count=np.uint64(count_bytes(poll, *offered_cache)),
            admitted_byte_count=np.uint64(admitted_fraction * count_bytes(poll, *admitted_cache)),
        )
        rates_gbps.append(meter.measure_rates(state))
    return np.array(rates_gbps[300:])


def test_counters_that_are_refreshed_in_turn_keep_their_own_ratios():
    assert_allclose(measure_cached_rates((100, [0, 50]), (100, [0, 50]), 0.5), 50)


@pytest.mark.parametrize(
    ("offered_period", "admitted_period", "admitted_offset"),
    [
        *[(100, 100, 50), (100, 100, 1), (100, 70, 0), (100, 1, 0), (1, 100, 0), (50, 100, 0)],
        *[(1, 7, 0), (1, 13, 0), (1, 15, 0), (5, 15, 0)],
    ],
)
def test_counters_of_different_ages_show_no_drops(offered_period, admitted_period, admitted_offset):
    caches = (offered_period, [0, 0]), (admitted_period, [admitted_offset] * 2)
    assert not (measure_cached_rates(*caches, 1) < 100).any()


def test_a_device_that_starts_to_drop_everything_admits_nothing():
    assert measure_last_rates((0, 10, 10), (1, 40, 40), (2, 70, 40), (3, 100, 40))[0] == 0


def test_admitted_counters_without_classes_give_no_rates():
    state = SimpleNamespace(
        time_s=0.0,
        offered_gbps=np.ones((3, 2)),
        offered_byte_count=np.ones((3, 2), np.uint64),
        admitted_byte_count=np.ones(2, np.uint64),
    )
    assert AdmissionMeter().measure_rates(state) is None


def test_drops_show_after_live_counters_that_are_read_with_jitter():
    samples = (0, 10, 10), (0.5, 30, 20), (1, 40, 40), (2, 70, 40)
    assert measure_last_rates(*samples)[0] == 0


def test_a_device_that_stops_dropping_everything_admits_its_traffic():
    samples = (0, 10, 10), (1, 40, 10), (1.5, 55, 25), (2, 70, 40)
    assert measure_last_rates(*samples)[0] == 150
