import networkx as nx
import numpy as np
import pytest

from geltrun.lab.generator.presets import generate_scenario
from geltrun.te.provision.slicing import partition_sites
from tests.topologies import build_topology


def partition_by_capacity(topology, sourced_gbps, slice_count):
    affinity = np.zeros((topology.site_count, topology.site_count))
    affinity[topology.arc_tail, topology.arc_head] = topology.compute_arc_capacity()
    return partition_sites(topology, np.array(sourced_gbps, float), affinity, slice_count)


@pytest.mark.parametrize("preset", ["backbone", "longhaul"])
def test_slices_are_connected_and_balanced_with_the_heaviest_sites_apart(preset):
    scenario = generate_scenario(preset, cycle_count=1)
    topology, history, slice_count = scenario.topology, scenario.history, scenario.slice_count
    sourced_gbps = np.bincount(history.source, history.rate_gbps.sum(axis=0))
    site_slice = partition_by_capacity(topology, sourced_gbps, slice_count)

    assert np.bincount(site_slice, sourced_gbps).max() <= 1.08 * sourced_gbps.sum() / slice_count
    assert len(set(site_slice[np.argsort(-sourced_gbps)[:slice_count]])) == slice_count
    graph = nx.Graph(np.c_[topology.link_source, topology.link_target].tolist())
    for index in range(slice_count):
        assert nx.is_connected(graph.subgraph(np.flatnonzero(site_slice == index)))


def test_ring_is_cut_where_the_affinity_is_lowest_and_leaves_move_with_their_site():
    ring_links = [(site, (site + 1) % 8, 1 if site % 4 == 0 else 100, 1) for site in range(8)]
    topology = build_topology(ring_links + [(site, site + 8, 1, 1) for site in range(8)])
    site_slice = partition_by_capacity(topology, [2, 1, 1, 1] * 2 + [1] * 8, 2)
    assert site_slice.tolist() == [0, 1, 1, 1, 1, 0, 0, 0] * 2


def test_balance_takes_priority_over_connectivity_on_a_star():
    topology = build_topology([(0, leaf, 10, 1) for leaf in range(1, 24)])
    assert np.bincount(partition_by_capacity(topology, np.ones(24), 3)).max() <= 10
