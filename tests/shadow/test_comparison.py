from types import SimpleNamespace

import numpy as np
import pytest

from geltrun.lab.evaluation.forwarding import compute_deliveries
from geltrun.lab.generator.presets import generate_scenario
from geltrun.model.link_state import LinkState
from geltrun.model.settings import ClusterSettings
from geltrun.model.topology import Topology
from geltrun.ops.inspection.snapshot import Snapshot
from geltrun.shadow import archive
from geltrun.shadow.comparison import Comparison, Outcome, PeakLoad, compare_routings
from geltrun.shadow.report import summarize_rows
from geltrun.shadow.shortest_path import ShortestPathRouting
from geltrun.solver.paths import find_shortest_paths
from tests.triangle_network import write_router_triangle

# A reaches D through B, with 100 Gbps, and through C, with 40 Gbps. E has no link.
DIAMOND = Topology(
    tuple("ABCDE"),
    *np.zeros((2, 5)),
    *np.int32([[0, 1, 0, 2], [1, 3, 2, 3]]),
    np.array([100.0, 100, 100, 40]),
    np.array([0.1, 0.2, 0.15, 0.15]),
)


@pytest.mark.parametrize(
    ("unused_links", "drained_sites", "expected_gbps", "expected_load_gbps"),
    [
        ((), (), 100, [60, 60, 60, 60]),
        ([3], (), 100, [120, 100, 0, 0]),
        ((), [1], 40, [0, 0, 120, 100]),
    ],
)
def test_equal_cost_paths_share_traffic(
    unused_links, drained_sites, expected_gbps, expected_load_gbps
):
    offered_gbps = np.zeros((1, 5, 5))
    offered_gbps[0, 0, 3:] = 120
    routing = ShortestPathRouting(DIAMOND, unused_links, drained_sites)
    delivered_gbps, load_gbps = routing.route_traffic(offered_gbps)
    assert delivered_gbps == pytest.approx([expected_gbps])
    assert load_gbps[::2] == pytest.approx(expected_load_gbps)


def test_without_ties_the_baseline_equals_forwarding_along_single_paths():
    scenario = generate_scenario("small")
    topology, demands = scenario.topology, scenario.traffic.merge_classes().get_demands(0)
    demands = demands.build_demands(3 * demands.rate_gbps)
    paths = find_shortest_paths(topology, topology.arc_latency_ms, demands.source, demands.target)
    flow_gbps = demands.rate_gbps[paths.path_demand]
    expected_gbps = compute_deliveries(paths, flow_gbps, topology.compute_arc_capacity()).sum()
    offered_gbps = demands.to_dense(topology.site_count)[None]
    delivered_gbps, _ = ShortestPathRouting(topology, (), ()).route_traffic(offered_gbps)
    assert expected_gbps < 0.9 * offered_gbps.sum()
    assert delivered_gbps == pytest.approx([expected_gbps], rel=1e-4)


def test_the_archive_is_bounded_and_keeps_its_totals(tmp_path, monkeypatch):
    monkeypatch.setattr(archive, "MAX_ROW_COUNT", 3)
    for index in range(12):
        outcome = Outcome(np.array([index * 1.0]), 0.0, PeakLoad(1 - index / 12, 0.0, ("A", "B")))
        comparison = Comparison(1.0, np.array([11.0]), np.ones(2), outcome, outcome)
        archive.add_comparison(tmp_path / "archive", index // 2, comparison)
    rows = archive.read_comparisons(tmp_path / "archive")
    assert [row[:2] for row in rows] == [(0, 3), (4, 4), (5, 5)]
    total = summarize_rows(rows, ClusterSettings())
    assert (total.sampled_s, total.geltrun.throughput_vs_offered) == (12, 0.5)
    assert total.geltrun.max_utilization == 1


def test_forwarding_like_the_baseline_has_its_figures_after_drains():
    """A sends 90 Gbps to D over a bundle with a drained member, and around the drained site B."""
    topology = Topology(
        tuple("ABCD"),
        *np.zeros((2, 4)),
        *np.int32([[0, 1, 0, 0, 2], [1, 3, 2, 2, 3]]),
        np.array([100.0, 100, 100, 100, 400]),
        np.array([1.0, 1, 5, 5, 5]),
    )
    load_gbps = np.zeros((1, topology.arc_count))
    load_gbps[0, [topology.find_arc("A", "C"), topology.find_arc("C", "D")]] = 90
    rate_gbps = np.array([0, 0, 0, 90.0])
    router = SimpleNamespace(
        offered_gbps=rate_gbps, admitted_gbps=rate_gbps, compute_arc_load=lambda _: load_gbps[0]
    )
    snapshot = Snapshot(
        SimpleNamespace(network=SimpleNamespace(topology=topology, has_classes=False)),
        0.0,
        True,
        {0: router},
        LinkState(drained_links=frozenset([3]), drained_sites=frozenset([1])),
        topology.compute_arc_capacity(),
        np.ones_like(load_gbps),
        load_gbps,
        np.zeros_like(load_gbps),
    )
    row = archive.ArchiveRow(0, 0, compare_routings(snapshot, 1.0))
    figures = summarize_rows([row], ClusterSettings())
    for routing in figures.geltrun, figures.shortest_path:
        assert (routing.max_utilization, routing.latency_stretch) == pytest.approx((0.9, 1))


def test_the_baseline_delivers_at_the_nearest_router_of_a_site(tmp_path):
    topology = write_router_triangle(tmp_path)
    offered_gbps = np.zeros((1, 5, 3))
    sources = list(map(topology.get_router_index, ("a1", "a2", "c")))
    offered_gbps[0, sources, topology.get_site_index("B")] = 70
    delivered_gbps, load_gbps = ShortestPathRouting(topology, (), ()).route_traffic(offered_gbps)
    assert delivered_gbps == pytest.approx([170])
    loads = {topology.get_arc_routers(arc): load_gbps[arc] for arc in np.flatnonzero(load_gbps)}
    assert loads == pytest.approx({("a1", "b1"): 140, ("a2", "a1"): 70, ("c", "b2"): 70})


def test_the_baseline_ends_at_a_drained_router_only_as_a_last_resort(tmp_path):
    topology = write_router_triangle(tmp_path)
    offered_gbps = np.zeros((1, 5, 3))
    offered_gbps[0, topology.get_router_index("a1"), topology.get_site_index("B")] = 10
    drained = [topology.get_router_index("b1")]

    def list_entered_routers(unused_links):
        routing = ShortestPathRouting(topology, unused_links, drained, drained)
        delivered_gbps, load_gbps = routing.route_traffic(offered_gbps)
        assert delivered_gbps == pytest.approx([10])
        return {topology.get_arc_routers(arc)[1] for arc in np.flatnonzero(load_gbps)}

    assert {"b1", "b2"} & list_entered_routers(()) == {"b2"}
    assert list_entered_routers(topology.find_router_links(topology.get_router_index("b2"))) == {
        "b1"
    }
