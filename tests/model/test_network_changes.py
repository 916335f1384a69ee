"""Which later changes a deployment lacks, and what a fresh export keeps of a retired circuit."""

from dataclasses import replace

import numpy as np
import pytest

from geltrun.model.alignment import Alignment
from geltrun.model.classes import LatencyBound
from geltrun.model.deployment import Network
from geltrun.model.network_changes import find_reversed_changes
from tests.topologies import build_topology

LINKS = [(0, 1, 100, 1), (1, 2, 100, 1), (2, 0, 100, 1)]
TOPOLOGY = replace(build_topology(LINKS), circuit_ids={0: "A", 1: "B", 2: "C"})
BASE = Network(TOPOLOGY, 1, np.zeros(3, np.int32), 12, 100)


def change_network(network, **fields):
    if hasattr(network, min(fields)):
        return replace(network, **fields)
    return replace(network, topology=replace(network.topology, **fields))


@pytest.mark.parametrize(
    ("fields", "expected_text"),
    [
        ({"link_capacity_gbps": np.array([100, 50, 100.0])}, "circuit B"),
        ({"link_latency_ms": np.array([1, 9, 1.0])}, "circuit B"),
        ({"risk_groups": {"duct": (1,)}}, "circuit B"),
        ({"link_tags": {"leased": (1,)}}, "circuit B"),
        ({"site_tags": {"restricted": (1,)}}, "site 's1'"),
        ({"max_segment_depth": 8}, "--max-segment-depth"),
        ({"max_paths_per_policy": 2}, "--max-paths-per-policy"),
        ({"latency_bound": LatencyBound()}, "latency bound"),
    ],
)
def test_deployment_with_changes_of_its_own_lacks_a_later_change(fields, expected_text):
    current = change_network(BASE, **fields)
    own_tags = {"alpine": (1, 2)}
    [change] = find_reversed_changes(BASE, current, change_network(BASE, site_tags=own_tags))
    assert expected_text in change.describe_change(current.topology)
    merged = change_network(current, site_tags=own_tags | fields.get("site_tags", {}))
    assert not find_reversed_changes(BASE, current, merged)
    assert not find_reversed_changes(current, current, BASE)


def test_circuit_that_an_export_lacks_keeps_its_tags_and_groups():
    deployed = replace(TOPOLOGY, link_tags={"satellite": (0, 2)}, risk_groups={"sky": (2,)})
    export = replace(
        build_topology(LINKS[:2]), circuit_ids={0: "A", 1: "B"}, link_tags={"satellite": (1,)}
    )
    topology = Alignment.from_topologies(deployed, export).topology
    assert topology.retired_links == {2}
    assert (topology.link_tags, topology.risk_groups) == ({"satellite": (1, 2)}, {"sky": (2,)})
