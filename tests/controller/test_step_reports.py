"""A router reports large steps of its noisy readings, and its controller's estimate follows."""

from dataclasses import replace

import numpy as np
import pytest

from geltrun.controller.estimator import Estimator
from geltrun.lab.emulator.readings import RouterReadings
from geltrun.model.classes import CLASS_COUNT, TrafficClass
from geltrun.model.flows import TrafficReading
from geltrun.model.messages import RouterStatus, StepReport
from geltrun.model.plan import ForwardingKind
from geltrun.model.settings import ClusterSettings
from geltrun.model.traffic import BYTES_PER_GIGABIT, CounterReads, DemandView
from geltrun.protocols.rpc.control_messages import decode_status, encode_status
from geltrun.router.steps import StepDetector
from tests.controller.test_demand_changes import HUB, simulate_rows
from tests.lab.emulator.test_feed import build_scenario
from tests.te.test_planner import LADDER, build_config, build_estimate

KEY = 3 * CLASS_COUNT + TrafficClass.DEFAULT


@pytest.mark.parametrize(
    ("readings_gbps", "expected_gbps"),
    [
        pytest.param({10: 90, 20: 90}, {10: 90}, id="rise"),
        pytest.param({10: 0, 20: 50}, {10: 0, 20: 50}, id="pause"),
        pytest.param({10: 60, 20: 46}, {}, id="noise"),
        pytest.param({10: np.nan, 10.5: 90}, {10.5: 90}, id="lost reading"),
        pytest.param({10: 1, 20: 1.5}, {10: 1}, id="small part of the traffic"),
        pytest.param({10: 1, 20: 3}, {10: 1, 20: 3}, id="small step"),
        pytest.param(
            {10: 1, 20: 3, 29.5: 90}, {10: 1, 20: 3, 29.5: 90}, id="large step after a small one"
        ),
        pytest.param(
            {10: 1, 20: 3, 22: 1, 40: 3, 60: 90}, {10: 1, 20: None, 60: 90}, id="brief small steps"
        ),
        pytest.param({10: 90, 19.5: 5, 20: 5}, {10: 90, 20: 5}, id="one report in 10 s"),
        pytest.param({10: 90, 12: 5, 40: 90, 400: 5}, {10: None, 400: 5}, id="brief steps"),
        pytest.param({900: 90, 10: 90, 20: 5}, {900: 90, 20: 5}, id="clock steps back"),
    ],
)
def test_a_router_reports_only_large_lasting_steps(readings_gbps, expected_gbps):
    detector, reported_gbps = StepDetector(ClusterSettings()), {}
    detector.record_reading(np.array([0, np.nan, 20, 50]))
    for time_s, rate_gbps in readings_gbps.items():
        detector.record_short_reading(TrafficReading(time_s, np.array([0, np.nan, 20, rate_gbps])))
        if report := detector.report:
            reported_gbps[report.time_s] = dict(report.rates_gbps).get(KEY)  # None if withdrawn
    assert reported_gbps == expected_gbps


def test_short_readings_have_the_noise_bias_and_loss_of_the_others():
    readings = RouterReadings(build_scenario([2.0] * 4, peak_read_loss=0.2))
    times_s, rates_gbps = zip(*readings.list_short_readings(0, 1200), strict=True)
    assert times_s[:4] == (1.5, 2.0, 301.5, 302.0)
    error, regular_error = np.log(np.array(rates_gbps) / 2), np.log(readings.read_pairs(1) / 2)
    assert np.nanstd(error) == pytest.approx(0.042 * 2**0.5, rel=0.05)
    assert np.nanstd(error[0] - error[1]) == pytest.approx(0.042 * 2**0.5, rel=0.05)
    assert np.nanmean(error[0] * regular_error) == pytest.approx(0.042**2, rel=0.15)
    assert np.isnan(error).mean() == pytest.approx(0.2, abs=0.03)


def read_counter(estimator, time_s, gigabits):
    byte_count = np.array([gigabits * BYTES_PER_GIGABIT], np.uint64)
    estimator.update(CounterReads(0, np.array([0]), np.array([3]), byte_count, np.array([time_s])))
    return get_rates(estimator)


def get_rates(estimator):
    return estimator.compute_estimate(0).demands.rate_gbps


def start_estimator():
    """Return an estimator that has measured 2 Gbps until 20 s."""
    estimator = Estimator(build_config(LADDER, build_estimate({(0, 3): 2})), 300.0)
    for time_s in 0.0, 10.0, 20.0:
        read_counter(estimator, time_s, 2 * time_s)
    return estimator


def test_an_increment_that_began_before_a_reported_step_is_no_measurement():
    estimator = start_estimator()
    assert estimator.apply_steps(0, StepReport(26.5, ((KEY, 10.0),)), 26.5)
    assert read_counter(estimator, 30.0, 100) == pytest.approx([10])
    assert read_counter(estimator, 40.0, 110) == pytest.approx([1])
    assert not estimator.apply_steps(0, StepReport(26.5, ((KEY, 10.0),)), 26.5)


@pytest.mark.parametrize(
    ("key", "rate_gbps", "time_s"),
    [
        (KEY, np.nan, 25),
        (KEY, -1, 25),
        (-2, 9, 25),
        (KEY + 9, 9, 25),
        (KEY + 1, 9, 25),
        (KEY, 9, 5),
    ],
)
def test_an_invalid_or_outdated_report_changes_no_estimate(key, rate_gbps, time_s):
    estimator = start_estimator()
    assert not estimator.apply_steps(0, StepReport(time_s, ((key, rate_gbps),)), time_s)
    assert get_rates(estimator) == pytest.approx([2])


def test_a_report_of_a_pair_without_any_read_gives_a_finite_deviation():
    estimator, key = start_estimator(), 2 * CLASS_COUNT + TrafficClass.DEFAULT
    assert estimator.apply_steps(0, StepReport(25, ((key, 10.0),)), 25)
    assert get_rates(estimator) == pytest.approx([10, 2])
    assert np.isfinite(estimator.compute_estimate(0).log_deviation).all()


def test_a_complete_report_changes_no_measured_estimate():
    assert not start_estimator().apply_steps(0, StepReport(25, ((KEY, 10.0),), True), 25)


def test_a_matrix_that_bypasses_the_estimator_ignores_reports():
    estimator = start_estimator()
    estimator.update(DemandView(0, build_estimate({(0, 3): 4}).demands))
    assert not estimator.apply_steps(0, StepReport(25, ((KEY, 10.0),)), 25)


@pytest.mark.parametrize("report", [None, StepReport(7.5, ((1, 0.0), (KEY, 2.5)), True)])
def test_a_status_keeps_its_report_on_the_wire(report):
    status = RouterStatus(0, "test", 1, 1, 1, ForwardingKind.PLAN, 1.0, 2.0, ())
    assert decode_status(encode_status(replace(status, step_report=report))).step_report == report


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Without short readings, a swap waits for a read."
)
def test_swaps_without_short_readings_lose_under_five_percent(monkeypatch):
    monkeypatch.setattr("geltrun.lab.emulator.readings._SHORT_READINGS_PER_ROW", 0)
    rate_gbps = np.where(np.arange(30) // 6 % 2, 5.0, 90.0)
    [cycle] = simulate_rows(HUB, {(0, 3): rate_gbps, (1, 3): 95 - rate_gbps})
    assert cycle.throughput_vs_central >= 0.95
