"""The division of a site's traffic among its routers."""

import numpy as np

from geltrun.model.ingress import compute_ingress_fractions, find_local_pairs, split_demands
from geltrun.model.topology import Routers, Topology
from geltrun.model.traffic import Demands

# Site a has routers 0 and 2, so its routers are not adjacent rows.
TOPOLOGY = Topology(
    ("a", "b"),
    np.zeros(2),
    np.zeros(2),
    np.array([0, 2, 0], np.int32),
    np.array([1, 1, 2], np.int32),
    np.full(3, 100.0),
    np.ones(3),
    routers=Routers(("a1", "b1", "a2"), np.array([0, 1, 0], np.int32)),
)
DEMANDS = Demands(
    np.array([0, 0, 1], np.int32), np.array([0, 1, 0], np.int32), np.array([2, 8, 5.0])
)


def test_traffic_enters_in_equal_parts() -> None:
    demands = split_demands(DEMANDS, TOPOLOGY)
    assert demands.to_dense(2, 3).tolist() == [[1, 4], [5, 0], [1, 4]]
    assert np.all(np.diff(demands.pair_keys) > 0)
    assert find_local_pairs(demands, TOPOLOGY).tolist() == [True, False, False, True, False]


def test_siblings_take_the_part_of_a_router_out_of_service() -> None:
    demands = split_demands(DEMANDS, TOPOLOGY, np.array([False, True, True]))
    assert demands.to_dense(2, 3).tolist() == [[0, 0], [5, 0], [2, 8]]


def test_site_without_a_router_in_service_has_no_ingress() -> None:
    fraction = compute_ingress_fractions(TOPOLOGY, np.array([False, True, False]))
    assert fraction.tolist() == [0, 1, 0]
