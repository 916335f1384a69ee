"""A simulated slice follows changes of demand on a full link, with 95% of central in each cycle."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.simulated_run import provision_scenario, simulate_and_evaluate
from geltrun.lab.evaluation.report import EvaluationOptions
from geltrun.model.classes import TrafficClass
from geltrun.model.scenario import Fault, FaultKind, Scenario, TelemetryModel
from geltrun.model.traffic import TrafficSeries
from tests.topologies import build_topology

pytestmark = pytest.mark.usefixtures("silence_logging")

INTERACTIVE, DEFAULT, BULK = TrafficClass
HUB = [(0, 2, 400, 5), (1, 2, 400, 5), (2, 3, 100, 5)]


def simulate_rows(links, rows, row_s=10.0, model=TelemetryModel.COUNTERS, faults=()):
    """Return the cycles. ``rows`` has the Gbps of each row by (source, target[, class])."""
    source, target, *classes = np.array(list(rows), np.int32).T.copy()
    rate_gbps = np.array(list(rows.values()), float).T.copy()
    traffic = TrafficSeries(source, target, rate_gbps, 0.0, row_s, *map(np.int8, classes))
    history = traffic.build_series(np.tile(rate_gbps.mean(axis=0), (3, 1)), 0.0, 300.0)
    scenario = Scenario(
        build_topology(links), traffic, history, 1, faults=faults, rows_per_cycle=round(300 / row_s)
    )
    scenario = replace(scenario, telemetry=replace(scenario.telemetry, model=model))
    options = EvaluationOptions(breakdown_cycle_count=0, worker_count=1)
    return simulate_and_evaluate(scenario, provision_scenario(scenario, 1), options).cycles


@pytest.mark.parametrize(
    ("interactive_gbps", "bulk_gbps"),
    [
        pytest.param([80] * 6 + [5] * 24, 80, id="step"),
        pytest.param([80] * 6 + [0] * 24, 390, id="stop beside a flood"),
        pytest.param(np.linspace(80, 5, 30), 200, id="ramp"),
    ],
)
def test_the_fall_of_a_fully_served_pair_releases_its_allowance(interactive_gbps, bulk_gbps):
    rows = {(0, 3, INTERACTIVE): interactive_gbps, (1, 3, BULK): [bulk_gbps] * 30}
    [cycle] = simulate_rows(HUB, rows, model=TelemetryModel.UNIFORM)
    assert cycle.throughput_vs_central >= 0.95


def test_a_stop_releases_its_allowance_before_two_reads_confirm_it():
    rows = {(0, 3, INTERACTIVE): [80] * 6 + [0] * 24, (1, 3, BULK): [390] * 30}
    assert simulate_rows(HUB, rows)[0].throughput_vs_central >= 0.95


def test_a_gradual_shift_between_two_routers_keeps_the_throughput_promise():
    shift_gbps = 40 * np.sin(2 * np.pi * np.arange(120) / 30)
    for cycle in simulate_rows(HUB, {(0, 3): 49 + shift_gbps, (1, 3): 49 - shift_gbps}):
        assert cycle.throughput_vs_central >= 0.95
        assert cycle.delivered_gbps >= 0.95 * 98


SWAP_CONFLICT = pytest.mark.xfail(
    reason="One rate limit rises only after the other has fallen, so each swap loses about 2 s.",
    raises=AssertionError,
    strict=True,
)


@pytest.mark.parametrize(
    ("interval_s", "low_gbps", "classes"),
    [(60, 5, ()), (64, 0, (BULK,)), pytest.param(20, 5, (), marks=SWAP_CONFLICT)],
)
def test_swaps_inside_a_slice_lose_under_five_percent(interval_s, low_gbps, classes):
    rate_gbps = np.where(np.arange(0, 600, 4) // interval_s % 2, low_gbps, 95.0 - low_gbps)
    rows = {(0, 3, *classes): rate_gbps, (1, 3, *classes): 95 - rate_gbps}
    assert min(cycle.throughput_vs_central for cycle in simulate_rows(HUB, rows, 4.0)) >= 0.95


def test_a_pair_that_starts_after_the_last_read_of_a_cycle_does_not_starve():
    [cycle] = simulate_rows(HUB, {(0, 3): [150] * 30, (1, 3): [0] * 29 + [50]})
    assert cycle.starved_pair_count == 0


@pytest.mark.parametrize("restart_s", [205, 302])
def test_a_restarted_controller_plans_for_the_current_traffic(restart_s):
    rate_gbps = np.where(np.arange(0, 600, 10) < restart_s - 50, 90.0, 5.0)
    cycle, offset_s = divmod(restart_s, 300)
    restart = Fault(FaultKind.CONTROLLER_KILL, 0, cycle, cycle, offset_s=offset_s)
    cycles = simulate_rows(HUB, {(0, 3): rate_gbps, (1, 3): 95 - rate_gbps}, faults=(restart,))
    assert cycles[cycle].delivered_gbps >= 0.99 * 95


@pytest.mark.parametrize("burst_rows", [[21], [21, 26]])
def test_a_burst_of_two_seconds_keeps_no_allowance_after_its_end(burst_rows):
    burst_gbps = np.where(np.isin(np.arange(150), burst_rows), 90, 2)
    [cycle] = simulate_rows(
        HUB, {(0, 3, INTERACTIVE): burst_gbps, (1, 3, DEFAULT): [90] * 150}, 2.0
    )
    assert cycle.throughput_vs_central >= 0.98


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="The plan for a brief dip arrives after its end."
)
def test_an_interactive_pair_loses_nothing_after_a_brief_dip():
    def measure_loss(dip_gbps):
        rows = {(0, 3, INTERACTIVE): [40] * 52 + [dip_gbps] + [40] * 97, (1, 3, BULK): [90] * 150}
        interactive = simulate_rows(HUB, rows, 2.0)[0].classes["interactive"]
        return 1 - interactive.delivered_gbps / interactive.offered_gbps

    assert measure_loss(2) <= measure_loss(40) + 0.001
