from dataclasses import replace

import networkx as nx
import numpy as np
import pytest

from geltrun.cli.main import main
from geltrun.lab.generator.presets import generate_scenario
from geltrun.model.errors import InputError
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.formats.scenario import write_scenario
from geltrun.router.headend import fit_policies
from geltrun.storage.deployment import read_deployment
from geltrun.te.plan_check import verify_routings
from geltrun.te.provision import pipeline
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment
from geltrun.te.provision.reproducible import provision_reproducibly
from tests.topologies import build_topology

RING = build_topology([(site, (site + 1) % 6, 100, 1) for site in range(6)])
TOPOLOGIES = {
    "ring": RING,
    "disconnected": build_topology([(0, 1, 10, 1), (2, 3, 10, 1), (3, 4, 10, 1)], site_count=6),
    "zero_capacity": build_topology([(0, 1, 10, 1), (1, 2, 10, 9), (0, 2, 0, 1), (2, 3, 0, 1)]),
    "no_live_link": build_topology([(0, 1, 0, 1)]),
    "self_loop_and_zero_latency": build_topology([(0, 0, 5, 0), (0, 1, 5, 0), (1, 0, 5, 0)]),
    "long_overloaded_chain": build_topology([(site, site + 1, 10, 1) for site in range(29)]),
}


def build_history(topology, row_count=3, mean_gbps=1.0):
    source, target = np.indices((topology.site_count,) * 2, np.int32).reshape(2, -1)
    rate_gbps = np.random.default_rng(1).exponential(mean_gbps, (row_count, len(source)))
    return TrafficSeries(source, target, rate_gbps, 0.0, 300.0)


def assert_valid_deployment(deployment):
    network, topology = deployment.network, deployment.network.topology
    capacity_gbps = topology.compute_arc_capacity()
    assert set(network.router_slice) == set(range(network.slice_count))
    assert np.all(deployment.share > 0)
    assert np.all(deployment.share.sum(axis=0) <= 1)
    assert deployment.share.sum(axis=0) == pytest.approx(1)
    for index, share in enumerate(deployment.share):
        sites = network.find_slice_routers(index)
        routings = {site: deployment.safe_routings[site] for site in sites}
        verify_routings(network, routings, capacity_gbps, share)
    graph = nx.empty_graph(topology.site_count)
    graph.add_edges_from(np.c_[topology.arc_tail, topology.arc_head][capacity_gbps > 0].tolist())
    for site, routing in enumerate(deployment.safe_routings):
        served_routers = routing.policies.endpoint[routing.policies.rate_limit_gbps > 0]
        assert set(served_routers) == nx.descendants(graph, site)


@pytest.mark.parametrize("name", TOPOLOGIES)
def test_safe_plans_serve_every_reachable_pair_inside_the_shares(name):
    topology = TOPOLOGIES[name]
    settings = ProvisionSettings(2, training_sample_count=18)
    assert_valid_deployment(provision_deployment(topology, build_history(topology), settings))


def test_safe_plans_starve_no_pair_that_the_history_lacks():
    scenario = generate_scenario("small", cycle_count=1)
    topology, history = scenario.topology, scenario.history
    history = history.select_pairs(np.arange(len(history.source)) % 10 > 0)
    settings = ProvisionSettings(3, training_sample_count=18)
    matrix_gbps = scenario.traffic.get_demands(0).to_dense(topology.site_count)
    routings = provision_deployment(topology, history, settings).safe_routings
    for routing, offered_gbps in zip(routings, matrix_gbps, strict=True):
        budget_gbps = (
            routing.allowance.to_dense(topology.arc_count) * topology.compute_arc_capacity()
        )
        policies = fit_policies(routing.policies, budget_gbps, offered_gbps)
        assert np.all(policies.rate_limit_gbps >= 0.02 * policies.select_rates(offered_gbps))


@pytest.mark.parametrize(
    "history",
    [
        build_history(RING, row_count=1),
        build_history(RING, mean_gbps=0.0),
        TrafficSeries(np.zeros(0, np.int32), np.zeros(0, np.int32), np.zeros((1, 0)), 0.0, 300.0),
        TrafficSeries(np.zeros(1, np.int32), np.ones(1, np.int32), np.ones((2, 1)), 0.0, 300.0),
    ],
    ids=["one_row", "all_zero", "no_pair", "one_pair"],
)
@pytest.mark.parametrize("slice_count", [1, 6])
def test_degenerate_history_gives_a_valid_deployment(history, slice_count):
    assert_valid_deployment(provision_deployment(RING, history, ProvisionSettings(slice_count)))


@pytest.mark.parametrize(
    ("settings", "expected_message"),
    [
        (ProvisionSettings(7), "slice_count is 7; expected 1 to 6"),
        (ProvisionSettings(2, max_segment_depth=2), "expected at least 3.* 's0' to 's3'"),
        (ProvisionSettings(2, site_slice=(0, 1)), "puts 2 sites"),
        (ProvisionSettings(2, site_slice=(0,) * 6), r"in slices \[0\]"),
    ],
)
def test_impossible_settings_are_refused(settings, expected_message):
    with pytest.raises(InputError, match=expected_message):
        provision_deployment(RING, build_history(RING), settings)


def test_given_slices_and_path_count_are_respected():
    settings = ProvisionSettings(2, paths_per_demand=1, site_slice=(0, 1) * 3)
    deployment = provision_deployment(RING, build_history(RING), settings)
    assert tuple(deployment.network.router_slice) == settings.site_slice
    assert set(np.diff(deployment.planning_model.paths.demand_offset)) == {1}


def test_only_busy_arcs_that_slices_share_are_regularized():
    topology = build_topology([(0, 1, 10, 1), (1, 2, 10, 1), (2, 3, 1000, 1)])
    source, target = np.array([[0, 1], [3, 3]], np.int32)
    history = TrafficSeries(source, target, np.array([[4.0, 4.0]]), 0.0, 300.0)
    deployment = provision_deployment(topology, history, ProvisionSettings(2))
    assert np.flatnonzero(deployment.planning_model.is_regularized).tolist() == [2]


def test_deployment_id_depends_on_the_history_and_not_on_the_worker_count(monkeypatch):
    monkeypatch.setattr(pipeline, "MIN_PARALLEL_PATH_COUNT", 0)

    def compute_id(mean_gbps, worker_count):
        history = build_history(RING, mean_gbps=mean_gbps)
        settings = ProvisionSettings(3, worker_count=worker_count)
        return provision_deployment(RING, history, settings).deployment_id

    assert compute_id(20.0, 1) == compute_id(20.0, 2) != compute_id(21.0, 1)


def test_command_writes_a_deployment_that_ignores_the_future_traffic(tmp_path):
    scenario = generate_scenario("small")
    settings = ProvisionSettings(scenario.slice_count, training_sample_count=9)
    expected = provision_reproducibly(scenario.topology, scenario.history, settings)
    write_scenario(replace(generate_scenario("small", load=2.0), seed=5), tmp_path / "scenario")
    directories = str(tmp_path / "scenario"), str(tmp_path / "deployment")
    assert main(["provision", *directories, "--training-samples", "9"]) == 0
    assert read_deployment(tmp_path / "deployment").deployment_id == expected.deployment_id
