"""A controller follows a large step of its routers' metered rates before its next read."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.simulated_run import provision_scenario, simulate_and_evaluate
from geltrun.controller.reported_steps import ReportedSteps
from geltrun.lab.evaluation.report import EvaluationOptions
from geltrun.model.classes import NO_CLASSES, TrafficClass
from geltrun.model.settings import ClusterSettings
from geltrun.model.traffic import DemandEstimate, Demands
from geltrun.protocols.rpc.control_messages import decode_status, encode_status
from geltrun.router.meter import TrafficMeter
from tests.controller.test_rate_corrections import STATUS
from tests.te.test_priorities import expect_failure
from tests.test_classes import build_scenario


def estimate_after_metering(metered_gbps, now_s):
    """``metered_gbps`` has one pair's rate by time. Its reads show 50 Gbps, as do another's."""
    settings = ClusterSettings()
    meter, steps = TrafficMeter(settings), ReportedSteps([0, 1], np.full(3, 400.0), settings)
    for time_s, rate_gbps in metered_gbps.items():
        meter.set_offered(np.array([0, 0, rate_gbps]), time_s - 1)
        meter.advance(time_s)
        status = replace(STATUS, stepped_rates_gbps=meter.stepped_rates_gbps)
        steps.record_status(decode_status(encode_status(status)), time_s)
    demands = Demands(np.array([0, 1]), np.array([2, 2]), np.full(2, 50.0))
    return steps.apply_steps(DemandEstimate(0, demands, np.zeros(2)), now_s).demands.rate_gbps[0]


@pytest.mark.parametrize(
    ("metered_gbps", "now_s", "expected_gbps"),
    [
        pytest.param({1: 50, 10: 90}, 10, 90, id="rise"),
        pytest.param({1: 50, 10: 0}, 10, 0, id="stop"),
        pytest.param({1: 50, 10: 90, 15: 85}, 15, 85, id="small change after a step"),
        pytest.param({1: 50, 10: 1e18}, 10, 400, id="above the site's capacity"),
        pytest.param({1: 90}, 1, 50, id="first metering"),
        pytest.param({1: 20, 10: 55}, 10, 50, id="the reads agree"),
        pytest.param({1: 50, 10: 90, 40: 90}, 41, 50, id="expired"),
        pytest.param({1: 50, 10: 90, 11: 5}, 11, 50, id="faster than plans"),
    ],
)
def test_only_a_recent_large_step_replaces_the_reads(metered_gbps, now_s, expected_gbps):
    assert estimate_after_metering(metered_gbps, now_s) == expected_gbps


@pytest.mark.parametrize(
    ("interval_s", "low_gbps", "has_classes"),
    [
        (60, 5, False),
        (64, 0, True),
        pytest.param(8, 5, False, marks=expect_failure("Each swap loses the metering delay.")),
    ],
)
def test_swaps_inside_a_slice_lose_under_5_percent(interval_s, low_gbps, has_classes):
    rates = {(0, TrafficClass.DEFAULT): 47.5, (1, TrafficClass.BULK): 47.5}
    scenario = build_scenario(rates, slice_count=1)
    history = scenario.history
    if not has_classes:
        history = replace(history, traffic_class=NO_CLASSES)
    rate_gbps = np.where(np.arange(0, 600, 4) // interval_s % 2, low_gbps, 95.0 - low_gbps)
    traffic = history.build_series(np.column_stack([rate_gbps, 95 - rate_gbps]), 0.0, 4.0)
    scenario = replace(scenario, traffic=traffic, history=history, rows_per_cycle=75)
    options = EvaluationOptions(breakdown_cycle_count=0, worker_count=1)
    report = simulate_and_evaluate(scenario, provision_scenario(scenario, 1), options)
    assert min(cycle.throughput_vs_central for cycle in report.cycles) >= 0.95
