"""What ``plan`` and the API accept, and what they keep of their inputs."""

import math
from dataclasses import replace

import numpy as np
import pytest

from geltrun import api
from geltrun.model.topology import Routers
from tests.commands import run_command
from tests.policy_network import write_tagged_scenario
from tests.solver.test_anycast import build_router_topology
from tests.topologies import build_topology

RING = build_topology([(0, 1, 400, 1), (1, 2, 400, 1), (2, 3, 400, 1), (3, 0, 400, 1)])
DEMANDS = api.build_demands(RING, {("s0", "s1"): 100})
SETTINGS = """
    paths_per_demand = 3
    controllers_per_slice = 2
    [classes]
    latency_factor = 1.05
    latency_slack_ms = 0.5
"""
DEVICE_HEADER = "circuit_id,a_site,a_device,z_site,z_device,capacity_gbps,latency_ms\n"


def test_demands_may_have_any_order():
    demands = api.Demands(np.array([3, 0, 2]), np.array([0, 1, 1]), np.array([100, 200, 300]))
    summary = api.plan_traffic(RING, demands).summary
    assert (summary.carried_gbps, summary.upper_bound_gbps) == pytest.approx((600, 600))


@pytest.mark.parametrize("name", ["demands", "earlier_demands"])
@pytest.mark.parametrize(
    ("arrays", "expected_text"),
    [
        (([0], [1], [math.nan]), "rate_gbps is nan"),
        (([0], [1], [-1.0]), "rate_gbps is -1.0"),
        (([-1], [1], [1.0]), "source has the index -1"),
        (([0], [2**32 + 1], [1.0]), "target has the index 4294967297"),
        (([0.5], [1], [1.0]), "expected 1 integers"),
        (([0, 1], [1], [1.0]), "expected 1 integers"),
        (([0], [1], ["1"]), "expected 1 numbers"),
        (([0], [1], [1.0], [3]), "traffic_class has the index 3"),
        (([0, 0], [1, 1], [1.0, 2.0]), "repeats an earlier pair"),
    ],
)
def test_invalid_demands_are_refused(name, arrays, expected_text):
    invalid = api.Demands(*map(np.array, arrays))
    with pytest.raises(api.InputError, match=f"^{name}.*{expected_text}"):
        api.plan_traffic(RING, **{"demands": DEMANDS, name: invalid})


@pytest.mark.parametrize(
    "function", [api.plan_traffic, api.run_sweep, api.find_lowest_peak_utilization]
)
@pytest.mark.parametrize(
    "options",
    [
        {"down_links": None},
        {"down_links": [1.5]},
        {"down_links": [True]},
        {"down_bundles": ["s0", "s1"]},
        {"drained_sites": [0]},
        {"load": "2"},
        {"max_utilization": None},
        {"deployment": "directory"},
        {"latency_bound": 1.2},
        {"demands": {("s0", "s1"): 1}},
        {"topology": "links.csv"},
    ],
)
def test_an_argument_of_another_type_is_refused_by_name(function, options):
    with pytest.raises(api.InputError, match=min(options)):
        function(**{"topology": RING, "demands": DEMANDS} | options)


@pytest.mark.parametrize(
    ("call", "name"),
    [
        (lambda: api.drain_equipment("cluster", links="0", timeout_s=None), "timeout_s"),
        (lambda: api.drain_equipment("cluster", links="0", force="no"), "force"),
        (lambda: api.freeze_slice("cluster", 0.5), "slice_index"),
        (lambda: api.resize_circuit("cluster", "0", capacity_gbps="100"), "capacity_gbps"),
        (lambda: api.rank_upgrades(RING, DEMANDS, worker_count=1.5), "worker_count"),
        (lambda: api.append_circuits(RING, [api.Circuit("s0", "s1", "1", 1, 1)]), "capacity_gbps"),
        (lambda: api.import_traffic("traffic.csv", RING, interval_s=0), "interval_s"),
        (lambda: api.TopologyOptions(default_latency_ms=-1), "default_latency_ms"),
        (lambda: api.read_deployment(None), "directory"),
        (lambda: api.read_deployment("a\0b"), "directory"),
        (lambda: api.plan_traffic(RING, DEMANDS, max_utilization=10**400), "max_utilization"),
        (lambda: api.plan_traffic(RING, DEMANDS, down_links=np.array(0.5)), "down_links"),
        (lambda: api.build_demands(RING, {("s0", "s1"): 10**400}), "rate_gbps"),
    ],
)
def test_the_other_functions_check_their_arguments_too(call, name):
    with pytest.raises(api.InputError, match=name):
        call()


def test_an_iterator_or_a_single_item_stands_for_a_list():
    assert len(api.sweep_failures(RING, DEMANDS, iter(["bundle"]))) == 4
    for down_links in 0, iter([0]), np.array([0]):
        assert api.plan_traffic(RING, DEMANDS, down_links=down_links).summary.latency_stretch == 3


@pytest.mark.parametrize(
    ("options", "expected"),
    [({}, 0.25), ({"drained_routers": "r1"}, 0.5), ({"drained_sites": "s2"}, 0.5)],
)
def test_the_lowest_peak_obeys_drains(options, expected):
    """Router r0 has the direct link of site 0. Its sibling r1 has the detour through site 2."""
    links = [(0, 1, 1000, 0.1), (0, 2, 200, 1), (1, 3, 200, 1), (3, 2, 200, 1)]
    topology = build_router_topology(links, [0, 0, 1, 2])
    demands = api.build_demands(topology, {("s0", "s1"): 100})
    peak_utilization = api.find_lowest_peak_utilization(topology, demands, **options)
    assert peak_utilization == pytest.approx(expected, rel=1e-3)


def test_a_drained_router_still_relays_for_a_sibling_that_has_no_other_exit():
    """So do the controllers. Router r1 has the only other link of site 0."""
    topology = build_router_topology([(0, 1, 400, 0.1), (0, 2, 100, 1), (1, 2, 100, 1)], [0, 0, 1])
    inputs = topology, api.build_demands(topology, {("s0", "s1"): 60})
    plan = api.plan_traffic(*inputs, drained_routers="r0", down_links=[2])
    assert plan.summary.carried_gbps == pytest.approx(60)
    failures = api.sweep_failures(*inputs, "bundle", drained_routers="r0")
    assert [each.lost_gbps for each in failures] == [0, 0, 0]


def build_dual_homed_inputs():
    """Site 0 has the routers r0 and r1. It sends 60 Gbps, and receives 20."""
    topology = build_router_topology([(0, 1, 400, 0.1), (0, 2, 100, 1), (1, 2, 100, 1)], [0, 0, 1])
    return topology, api.build_demands(topology, {("s0", "s1"): 60, ("s1", "s0"): 20})


@pytest.mark.parametrize(
    "options", [{"drained_routers": ["r0", "r1"]}, {"drained_routers": "r0", "down_routers": "r1"}]
)
def test_a_site_without_a_router_in_service_sends_nothing(options):
    inputs = build_dual_homed_inputs()
    summary = api.plan_traffic(*inputs, **options).summary
    assert (summary.offered_gbps, summary.unreachable_gbps) == (80, 60)
    assert (summary.carried_gbps, summary.upper_bound_gbps) == pytest.approx((20, 20), rel=1e-2)
    assert api.find_lowest_peak_utilization(*inputs, **options) <= 0.201


def test_the_links_of_a_site_without_a_router_in_service_keep_their_capacity():
    inputs, routers = build_dual_homed_inputs(), ["r0", "r1"]
    sweep = api.run_sweep(*inputs, ["bundle"], drained_routers=routers)
    for links in api.plan_traffic(*inputs, drained_routers=routers).links, sweep.links:
        assert [each.capacity_gbps for each in links] == [400, 400, 100, 100, 100, 100]


def test_the_failure_of_a_drained_routers_sibling_loses_all_that_the_site_sends():
    failures = api.sweep_failures(*build_dual_homed_inputs(), "router", drained_routers="r0")
    failure = next(each for each in failures if each.name == "r1")
    assert (failure.lost_gbps, failure.unreachable_gbps) == pytest.approx((60, 60))


def test_no_upgrade_is_bought_for_traffic_that_a_drained_site_does_not_send():
    topology, demands = build_dual_homed_inputs()
    options = {"drained_routers": ["r0", "r1"], "load": 4}
    assert not api.rank_upgrades(topology, demands, **options)
    assert not api.select_upgrades(topology, demands, kinds=(), **options).circuits


@pytest.mark.parametrize(
    ("routers", "rows", "expected"),
    [
        (("a1", "a2", "b1"), ["s0,a2,s1,b1"], [("a2", "b1")]),
        (("a1", "a2", "b1"), ["s0,A2,s1,"], [("a2", "b1")]),
        (("s0/pe1", "pe2", "s1/pe1"), ["s0,pe2,s1,pe1"], [("pe2", "s1/pe1")]),
        (None, ["s0,a1,s1,b1", "s0,a2,s1,b1", "s0,a1,s0,a2"], [("s0", "s1")] * 2),
    ],
)
def test_the_devices_of_candidates_are_routers_of_the_network(tmp_path, routers, rows, expected):
    topology = build_topology([(0, 1, 100, 1)])
    if routers:
        topology = replace(topology, routers=Routers(routers, np.int32([0, 0, 1])))
    path = tmp_path / "candidates.csv"
    path.write_text(DEVICE_HEADER + "".join(f"N{i},{e},100,2\n" for i, e in enumerate(rows)))
    candidates = api.read_candidates(path, topology=topology)
    assert [(each.source, each.target) for each in candidates] == expected


def test_a_candidate_at_a_device_of_another_site_is_refused(tmp_path):
    topology = build_router_topology([(0, 2, 100, 1), (1, 3, 100, 1)], [0, 0, 1, 2])
    (path := tmp_path / "candidates.csv").write_text(DEVICE_HEADER + "N1,s0,r3,s1,r2,100,2\n")
    with pytest.raises(api.InputError, match="expected a router of the site 's0': r0, r1"):
        api.read_candidates(path, topology=topology)


@pytest.fixture
def scenario_directory(tmp_path):
    classes = "interactive", "default"
    return write_tagged_scenario(tmp_path / "scenario", classes, row_count=1, events=SETTINGS)


def write_upgrades(network, *options):
    output_directory = network.parent / "upgraded"
    arguments = "--sweep=bundle", "--upgrades", "--output", output_directory, "--workers=1"
    assert run_command("plan", network, *arguments, *options) == 0
    return api.read_scenario(output_directory)


def check_settings(upgraded, latency_factor=1.05):
    assert upgraded.latency_bound == api.LatencyBound(latency_factor, 0.5)
    counts = upgraded.slice_count, upgraded.paths_per_demand, upgraded.controllers_per_slice
    assert counts == (2, 3, 2)


def test_the_upgraded_scenario_has_the_settings_with_which_it_was_planned(scenario_directory):
    check_settings(write_upgrades(scenario_directory, "--latency-factor=1.5"), 1.5)
    traffic_path = scenario_directory / "history.npz"
    check_settings(write_upgrades(scenario_directory, "--traffic", traffic_path))


def test_the_upgraded_network_of_a_cluster_keeps_its_settings_and_forecast(scenario_directory):
    traffic = dict(np.load(path := scenario_directory / "traffic.npz"))
    np.savez(path, **traffic | {"rate_gbps": traffic["rate_gbps"] / 4})
    run_directory = scenario_directory.parent / "run"
    run_command("simulate", scenario_directory, "--output", run_directory)
    check_settings(upgraded := write_upgrades(run_directory))
    history = api.read_scenario(scenario_directory).history
    assert upgraded.history.rate_gbps == pytest.approx(history.rate_gbps)
