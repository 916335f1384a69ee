"""The link loads of ``plan --deployment`` against a simulation of the same traffic."""

from itertools import pairwise
from pathlib import Path

import numpy as np
import pytest

from benchmarks.predicted_loads import compare_loads
from benchmarks.simulated_run import provision_scenario
from geltrun import api
from geltrun.lab.generator.classes import DEFAULT_CLASS_MIX, assign_classes
from geltrun.lab.generator.presets import generate_scenario
from geltrun.model.paths import PathSet
from geltrun.te.offline.controller_splits import apply_splits

pytestmark = pytest.mark.usefixtures("silence_logging")


def test_the_busiest_link_and_its_utilization_are_those_of_a_simulation():
    scenario = api.read_scenario(Path(__file__).parent / "intercontinental")
    predicted, simulated = compare_loads(scenario, provision_scenario(scenario, 1))
    assert predicted.argmax() == simulated.argmax()
    assert predicted.max() == pytest.approx(simulated.max(), abs=0.03)


NOISY_PEAK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it is 70%, and 61 to 66% in four simulations"
)


@pytest.mark.parametrize(
    ("seed", "load", "has_classes", "down_links"),
    [
        (316, 0.75, True, []),
        (322, 0.6, False, [4, 5]),
        pytest.param(322, 0.6, False, [], marks=NOISY_PEAK),
    ],
)
def test_the_peak_is_predicted_after_a_shift_of_traffic(seed, load, has_classes, down_links):
    scenario = generate_scenario("small", seed, 8, load)
    if has_classes:
        scenario = assign_classes(scenario, DEFAULT_CLASS_MIX)
    predicted, simulated = compare_loads(scenario, provision_scenario(scenario, 1), down_links)
    assert predicted.max() == pytest.approx(simulated.max(), abs=0.03)


@pytest.mark.parametrize(("limit_gbps", "min_gbps"), [(100, 10), (9, 8.5), (2, 2)])
def test_flows_follow_the_splits_as_far_as_they_fit(limit_gbps, min_gbps):
    feasible = PathSet.from_lists([[[0], [1]], [[0]]]), np.array([8.0, 2.0, 3.0])
    splits = PathSet.from_lists([[[1]], []]), np.ones(1)
    paths, flow_gbps = apply_splits(feasible, splits, np.array([11.0, limit_gbps]))
    assert paths.sum_by_demand(flow_gbps) == pytest.approx([10, 3])
    assert min_gbps - 1e-6 <= paths.compute_arc_load(flow_gbps, 2)[1] <= limit_gbps + 1e-6


@pytest.mark.parametrize("load", [0.8, 2])
def test_the_controllers_splits_fit_the_links_that_are_up(load):
    scenario = generate_scenario("small", cycle_count=3)
    topology, rows = scenario.topology, list(map(scenario.traffic.get_demands, range(3)))
    deployment = provision_scenario(scenario, 1)
    options = {"deployment": deployment, "load": load, "max_utilization": 0.9}
    options["down_links"] = api.find_links(topology, "paris")
    cold = api.plan_traffic(topology, rows[2], **options)
    plan = api.plan_traffic(topology, rows[2], earlier_demands=rows[:2], **options)
    assert plan.summary.carried_gbps == pytest.approx(cold.summary.carried_gbps)
    assert plan.links != cold.links
    assert plan.summary.max_utilization <= 0.9 * (1 + 1e-8)
    live_arcs = {(link.source, link.target) for link in plan.links if link.capacity_gbps}
    for demand in plan.demands:
        assert all(live_arcs.issuperset(pairwise(path.sites)) for path in demand.paths)
