"""A part of ``benchmarks.random_networks``: every cycle carries 95% of central."""

import numpy as np
import pytest

from benchmarks.random_networks import simulate_network
from benchmarks.simulated_run import provision_scenario, simulate_and_evaluate
from geltrun.lab.evaluation.report import EvaluationOptions
from geltrun.model.classes import TrafficClass
from geltrun.model.scenario import Scenario
from geltrun.model.traffic import TrafficSeries
from tests.topologies import build_topology

pytestmark = pytest.mark.usefixtures("silence_logging")


@pytest.mark.parametrize(
    "seed",
    [
        *(5, 10, 20, 25, 76, 80, 116, 131, 160, 1042, 2020, 2070, 2080, 2102, 2114, 5191),
        *(4108, 4202, 6175, 6180, 8205, 9021, 9230, 20081, 41594),
    ],
)
def test_every_cycle_of_a_random_network_keeps_the_throughput_promise(seed):
    result = simulate_network(seed)
    if result.max_utilization > 1 + 1e-6:
        pytest.fail(f"max_utilization is {result.max_utilization}; expected at most 1")
    assert min(result.cycle_ratios) >= 0.95


def evaluate_constant_traffic(links, history, rates, slice_count):
    """Return the report. A key of ``history`` is (source, target) or (source, target, class)."""
    source, target, *classes = np.array(list(history), np.int32).T.copy()
    traffic, past = (
        TrafficSeries(
            source, target, np.array([row] * 3, float), 0.0, 300.0, *map(np.int8, classes)
        )
        for row in (rates, list(history.values()))
    )
    scenario = Scenario(build_topology(links), traffic, past, slice_count)
    options = EvaluationOptions(breakdown_cycle_count=0, worker_count=1)
    return simulate_and_evaluate(scenario, provision_scenario(scenario, 1), options)


def simulate_constant_traffic(links, history, rates, slice_count):
    return evaluate_constant_traffic(links, history, rates, slice_count).cycles


def simulate_long_pair(full_arc_count, short_gbps):
    """s0 sends its forecast along a line, and the other sites more than theirs over one arc."""
    links = [(site, site + 1, 100, 5) for site in range(full_arc_count + 1)]
    history = {(0, len(links)): 90} | {link[:2]: 5 for link in links[1:]}
    return evaluate_constant_traffic(links, history, [90] + [short_gbps] * full_arc_count, 2)


@pytest.mark.parametrize(("full_arc_count", "short_gbps"), [(2, 90), (3, 30), (3, 90), (5, 150)])
def test_a_long_pair_yields_several_full_links_to_another_slice(full_arc_count, short_gbps):
    for cycle in simulate_long_pair(full_arc_count, short_gbps).cycles:
        assert cycle.throughput_vs_central >= 0.95


@pytest.mark.parametrize(
    "full_arc_count",
    [
        1,
        pytest.param(
            3,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="that would cost 43% of central"
            ),
        ),
    ],
)
def test_a_long_pair_keeps_what_its_static_share_would_carry(full_arc_count):
    # The short pairs carry at most 10 Gbps each beside 90 Gbps of the long one.
    report = simulate_long_pair(full_arc_count, 90)
    long_pairs = [each for each in report.most_limited_demands if each.source == "s0"]
    assert min((each.delivered_gbps for each in long_pairs), default=90) >= 88
    for cycle in report.cycles:
        assert cycle.delivered_gbps >= 88
        assert cycle.delivered_gbps <= 90 + 12 * full_arc_count
        assert cycle.min_pair_satisfaction <= 12 / 90


@pytest.mark.parametrize("traffic_class", [TrafficClass.INTERACTIVE, TrafficClass.DEFAULT])
def test_a_class_margin_and_an_idle_slices_floor_idle_under_five_percent(traffic_class):
    links = [(site, 3, 400, 5) for site in range(3)] + [(3, 4, 100, 5)]
    history = {(0, 4, TrafficClass.BULK): 5, (1, 4, traffic_class): 5, (2, 4, traffic_class): 85}
    for cycle in simulate_constant_traffic(links, history, [150, 20, 0], 3):
        assert cycle.throughput_vs_central >= 0.95
