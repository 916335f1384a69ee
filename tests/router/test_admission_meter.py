"""The admitted rates that a router derives from its device's counters."""

from types import SimpleNamespace

import numpy as np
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
