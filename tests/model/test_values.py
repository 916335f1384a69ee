import numpy as np

from geltrun.model.codec import compute_digest, decode_value, encode_value
from geltrun.model.paths import PathSet
from geltrun.model.plan import NO_POLICIES, PolicyTable
from tests.topologies import build_topology


def build_policies():
    paths = PathSet.from_lists([[[0], [2, 4]], [], [[2]]])
    weight = np.array([3, 1, 1], np.uint32)
    return PolicyTable(np.array([1, 2, 3], np.int32), np.array([8, 1, np.inf]), paths, weight)


def test_parallel_links_form_one_bundle_in_either_orientation():
    topology = build_topology([(2, 1, 100, 1), (0, 1, 10, 1), (1, 2, 300, 5)])
    assert topology.arc_tail.tolist() == [2, 1, 0, 1]
    assert topology.arc_head.tolist() == [1, 2, 1, 0]
    assert topology.arc_latency_ms.tolist() == [4, 4, 1, 1]
    assert topology.compute_arc_capacity().tolist() == [400, 400, 10, 10]
    assert topology.compute_arc_capacity({0}).tolist() == [300, 300, 10, 10]


def test_policies_admit_up_to_the_rate_limit_and_split_by_weight():
    offered_gbps = np.array([0.0, 20, 5, 7])
    assert build_policies().compute_path_flow(offered_gbps).tolist() == [6, 2, 7]
    assert NO_POLICIES.compute_path_flow(offered_gbps).tolist() == []


def test_selection_keeps_each_path_with_its_demand():
    paths = build_policies().paths
    expected = PathSet.from_lists([[[2]], [[0], [2, 4]]])
    assert compute_digest(paths.select_demands(np.array([2, 0]))) == compute_digest(expected)
    expected = PathSet.from_lists([[[2, 4]], [], []])
    selected = paths.select_paths(np.array([False, True, False]))
    assert compute_digest(selected) == compute_digest(expected)


def test_encoding_round_trips_and_omits_cached_properties():
    policies = build_policies()
    decoded = decode_value(encode_value(policies), PolicyTable)
    assert decoded.compute_splits().tolist() == [0.75, 0.25, 1]
    assert compute_digest(decoded) == compute_digest(policies)
