"""Open bugs in which a slice's share stays below traffic that would fit."""

import pytest

from benchmarks.simulated_run import provision_scenario, simulate_and_evaluate
from geltrun.lab.evaluation.report import EvaluationOptions
from geltrun.model.scenario import Scenario
from geltrun.model.shares import ShareMode
from tests.router.shares.test_lending import (
    BOTTLENECK_LINKS,
    FIRST_PAIR,
    SECOND_PAIR,
    build_series,
    mark_conflict,
    measure_admitted_gbps,
    start_cluster,
)
from tests.topologies import build_topology

pytestmark = pytest.mark.usefixtures("silence_logging")


@pytest.mark.parametrize(
    ("earlier_gbps", "delay_s"),
    [
        (32, 15),
        (32, 5),
        pytest.param(38, 5, marks=mark_conflict("a rise under 35% waits for the next reading")),
        (40, 50),
    ],
)
def test_a_rise_of_a_lender_gets_its_static_share(monkeypatch, earlier_gbps, delay_s):
    monkeypatch.setattr("geltrun.lab.emulator.readings.LOG_ERROR_DEVIATION", 0.0)
    rates = {FIRST_PAIR: [150], SECOND_PAIR: [earlier_gbps] * 10 + [44]}
    links, history = [*BOTTLENECK_LINKS, (1, 4, 8000, 5)], {(1, 4): 3000}
    if delay_s > 15:  # Traffic on another link keeps the rise below the slice's tolerance.
        rates[1, 4] = [3000]
    cluster = start_cluster(rates, links, (0, 1, 1, 1, 1), history)
    assert measure_admitted_gbps(cluster, [SECOND_PAIR], 100 + delay_s, 104 + delay_s) > 0.99 * 44


@pytest.mark.parametrize(
    "share_mode",
    [
        ShareMode.DYNAMIC,
        pytest.param(ShareMode.STATIC, marks=mark_conflict("static shares ignore a shift of load")),
    ],
)
def test_uneven_slices_carry_95_percent_of_central(share_mode):
    traffic = build_series({FIRST_PAIR: [76] * 30, SECOND_PAIR: [4]})
    history = build_series({FIRST_PAIR: [40] * 4, SECOND_PAIR: [40]})
    scenario = Scenario(build_topology(BOTTLENECK_LINKS), traffic, history, 2, rows_per_cycle=30)
    options = EvaluationOptions(breakdown_cycle_count=0, worker_count=1)
    report = simulate_and_evaluate(
        scenario, provision_scenario(scenario, 1), options, share_mode=share_mode
    )
    assert report.cycles[0].throughput_vs_central >= 0.95


def test_a_recall_ends_once_the_lender_no_longer_needs_it(monkeypatch):
    """The rise is too small a part of the lender's traffic to start a solve."""
    monkeypatch.setattr("geltrun.lab.emulator.readings.LOG_ERROR_DEVIATION", 0.0)
    rates = {FIRST_PAIR: [35], SECOND_PAIR: [60] * 14 + [75] * 2 + [60], (1, 4): [3000]}
    history = {FIRST_PAIR: 3, SECOND_PAIR: 90, (1, 4): 3000}
    cluster = start_cluster(rates, [*BOTTLENECK_LINKS, (1, 4, 8000, 5)], (0, 1, 1, 1, 1), history)
    assert measure_admitted_gbps(cluster, [FIRST_PAIR], 160, 164) < 30
    assert measure_admitted_gbps(cluster, [FIRST_PAIR], 270, 290) > 0.99 * 35
