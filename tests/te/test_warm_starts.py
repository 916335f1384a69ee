"""What the solves of controllers and relays reuse, and which ones they omit."""

from dataclasses import replace

import numpy as np
import pytest

from geltrun.model.classes import LatencyBound
from geltrun.model.codec import compute_digest
from geltrun.model.deployment import Network
from geltrun.model.settings import Mode
from geltrun.model.traffic import Demands
from geltrun.te import joint_routing
from geltrun.te.planner import Planner
from geltrun.te.shares.allocation import ShareAllocator
from geltrun.te.shares.flows import FlowSolver
from geltrun.te.shares.jobs import NetworkTraffic
from geltrun.te.warm_starts import WarmStarts
from tests.te.test_planner import DEMO, DEMO_SITES, LADDER, build_config, build_estimate
from tests.topologies import build_topology

OUTAGE_LINKS = [link for site in DEMO_SITES[::4] for link in DEMO.topology.find_site_links(site)]


@pytest.mark.parametrize(
    ("down_counts", "expected"),
    [
        ([0, 40, 40, 0], 0),
        ([0, 40, 20], 0),
        ([0, 40, 33], 1),  # most of the outage lasts
        ([0, 4, 0], 1),  # no outage
        ([0, 4, 8, 40, 0], 0),  # it began with a small failure
        ([0, 4, 4, 40, 4], 2),  # the small failure lasts
        ([0, 40, 3, 0], 2),
    ],
)
def test_a_solve_starts_from_the_last_solution_unless_an_outage_has_ended(down_counts, expected):
    starts, arcs = WarmStarts(), np.arange(100)
    for index, count in enumerate(down_counts[:-1]):
        starts = starts.add_solution(arcs >= count, index)
    assert starts.select_solution(arcs >= down_counts[-1]) == expected


def test_the_plans_after_an_outage_do_not_depend_on_those_during_it():
    topology, estimate = DEMO.topology, build_estimate(DEMO.traffic.get_demands(0))
    config = build_config(topology, estimate)

    def plan_states(*states):
        planner = Planner(config, Mode.BUDGETED)
        for links in states:
            capacity_gbps = topology.compute_arc_capacity(links)
            result = planner.compute_routings(estimate, capacity_gbps, config.share, DEMO_SITES)
        return compute_digest(result.routings)

    assert plan_states([], OUTAGE_LINKS, []) == plan_states([], [])


def build_traffic(network, rate_gbps, down_links=()):
    capacity_gbps = network.topology.compute_arc_capacity(down_links)
    constraints = network.build_path_constraints()
    return NetworkTraffic(rate_gbps[None], capacity_gbps, constraints, np.ones(2, bool))


def test_the_bids_after_an_outage_do_not_depend_on_those_during_it():
    topology, site_count = DEMO.topology, DEMO.topology.site_count
    network = Network(topology, 2, np.arange(site_count) % 2, 8, site_count)
    rate_gbps = 0.2 * DEMO.traffic.get_demands(0).to_dense(site_count)

    def solve_states(*states):
        allocator = ShareAllocator(network, np.full((2, topology.arc_count), 0.5))
        return [allocator.solve_network(build_traffic(network, rate_gbps, e)).bid for e in states]

    expected = solve_states([], [])[-1]
    assert solve_states([], OUTAGE_LINKS[:8], [])[-1] == pytest.approx(expected, abs=1e-9)


def test_a_relay_solves_for_the_guarantee_only_around_a_loss(monkeypatch):
    """Sites 0 and 1 both send to site 3 across one link of 100 Gbps."""
    topology = build_topology([(0, 2, 400, 4), (1, 2, 400, 4), (2, 3, 100, 40)])
    network, solve_classes, calls = (
        Network(topology, 2, np.arange(4) % 2, 4, 4),
        FlowSolver.solve_classes,
        [],
    )
    monkeypatch.setattr(
        FlowSolver, "solve_classes", lambda *e: calls.append(e) or solve_classes(*e)
    )
    allocator, counts = ShareAllocator(network, np.full((2, topology.arc_count), 0.5)), []
    for first_gbps in 20, 200, 20, 20:
        rate_gbps = np.zeros((4, 4))
        rate_gbps[:2, 3] = first_gbps, 40
        bid = allocator.solve_network(build_traffic(network, rate_gbps)).bid
        assert bid[0, 1, 4] > 0.399
        counts.append(len(calls))
    assert counts == [0, 2, 4, 4]


def test_the_guarantee_holds_on_a_link_whose_loss_is_negligible_for_both_slices():
    """Both slices send 100,000 Gbps to site 2, and small rates over 10 Gbps to site 3."""
    topology = build_topology([(0, 2, 2e5, 4), (1, 2, 2e5, 4), (2, 3, 10, 4)])
    network, rate_gbps = Network(topology, 2, np.arange(4) % 2, 4, 4), np.zeros((4, 4))
    rate_gbps[:2, 2], rate_gbps[:2, 3] = 1e5, (9, 4)
    allocator = ShareAllocator(network, np.full((2, topology.arc_count), 0.5))
    bid = allocator.solve_network(build_traffic(network, rate_gbps)).bid
    assert bid[0, :, 4] == pytest.approx([0.6, 0.4], abs=0.03)


def test_unreachable_traffic_causes_no_joint_solve(monkeypatch):
    ends = np.zeros(6, np.int32), np.repeat(np.array([3, 5], np.int32), 3)
    estimate = build_estimate(Demands(*ends, np.ones(6), np.tile(np.arange(3, dtype=np.int8), 2)))
    config = build_config(LADDER, build_estimate(estimate.demands.merge_classes()))
    config = replace(config, network=replace(config.network, latency_bound=LatencyBound()))
    monkeypatch.delattr(joint_routing, "_solve_jointly")
    inputs = LADDER.compute_arc_capacity(), config.share, [0]
    result = Planner(config, Mode.BUDGETED).compute_routings(estimate, *inputs)
    assert result.diagnostics["planned_gbps"] == pytest.approx(3, abs=0.02)
