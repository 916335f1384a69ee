import numpy as np
import pytest
from scipy.sparse.csgraph import dijkstra

from geltrun.model.path_constraints import PathConstraints
from geltrun.model.paths import PathSet
from geltrun.solver.compiled_paths import match_paths, merge_paths
from geltrun.solver.paths import (
    add_priced_paths,
    compute_distances,
    find_diverse_paths,
    find_shortest_paths,
    search_paths,
)
from tests.solver.graphs import SOURCE, TARGET, convert_to_lists, enumerate_paths, generate_topology
from tests.topologies import build_topology


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize("max_hops", [1, 2, 3, None])
def test_searches_agree_with_enumeration(seed, max_hops):
    rng = np.random.default_rng(seed)
    topology = generate_topology(rng)
    weight = rng.choice([0, 0, 1, 2, 9, 30, np.inf], topology.arc_count)
    arguments = topology, weight, SOURCE, TARGET
    distance = compute_distances(*arguments, PathConstraints(max_hops))
    shortest = convert_to_lists(find_shortest_paths(*arguments, PathConstraints(max_hops)))
    diverse = convert_to_lists(find_diverse_paths(*arguments, 4, PathConstraints(max_hops)))
    for demand, paths in enumerate(enumerate_paths(topology, weight < np.inf, max_hops)):
        if not paths:
            assert shortest[demand] == diverse[demand] == []
            assert distance[demand] == (0 if SOURCE[demand] == TARGET[demand] else np.inf)
            continue
        (path,) = shortest[demand]
        assert (distance[demand], len(path)) == min((weight[p].sum(), len(p)) for p in paths)
        assert weight[path].sum() == distance[demand]
        assert diverse[demand][0] == path
        assert all(candidate in paths for candidate in diverse[demand])
        assert len(set(map(tuple, diverse[demand]))) == len(diverse[demand]) <= 4


def test_search_from_many_sources_transits_no_drained_site():
    rng, site_count, drained_sites = np.random.default_rng(0), 70, [3, 40, 69]
    links = [(*rng.choice(site_count, 2, replace=False), 1, 1) for _ in range(150)]
    topology = build_topology(links, site_count)
    weight = rng.uniform(1, 2, topology.arc_count)
    source, target = np.indices((site_count, site_count)).reshape(2, -1)
    paths, distance = search_paths(
        topology, weight, source, target, np.inf, PathConstraints(None, frozenset(drained_sites))
    )
    for site in range(site_count):
        matrix = np.zeros((site_count, site_count))
        matrix[topology.arc_tail, topology.arc_head] = weight
        matrix[[each for each in drained_sites if each != site]] = 0
        assert distance[source == site] == pytest.approx(dijkstra(matrix, indices=site))
    assert paths.sum_by_demand(paths.sum_along_paths(weight)) == pytest.approx(
        np.nan_to_num(distance, posinf=0)
    )


@pytest.mark.parametrize("max_count", [4, 99])
def test_merge_of_many_paths_agrees_with_lists(max_count):
    rng = np.random.default_rng(0)
    lists = [
        [rng.integers(3, size=(rng.integers(6), 2)) + np.array([0, 3]) for _ in range(300)]
        for _ in range(3)
    ]
    merged = merge_paths(*map(PathSet.from_lists, lists), max_count=max_count)
    for paths, *rows in zip(convert_to_lists(merged.paths), *lists, strict=True):
        distinct = list(dict.fromkeys(map(tuple, np.concatenate(rows))))
        unlimited_count = len(set(map(tuple, np.concatenate(rows[:2]))))
        assert list(map(tuple, paths)) == distinct[: max(max_count, unlimited_count)]


def test_candidates_include_the_long_way_around_a_ring():
    ring = build_topology([(site, (site + 1) % 51, 1, min(site, 1)) for site in range(51)])
    arguments = ring, ring.arc_latency_ms, np.array([0]), np.array([1]), 4
    assert np.diff(find_diverse_paths(*arguments).path_offset).tolist() == [1, 50]
    assert np.diff(find_diverse_paths(*arguments, PathConstraints(49)).path_offset).tolist() == [1]


def test_candidates_are_disjoint_in_a_full_mesh_without_latency():
    mesh = build_topology([(low, high, 1, 0) for high in range(5) for low in range(high)])
    paths = find_diverse_paths(mesh, mesh.arc_latency_ms, np.array([0]), np.array([1]), 4)
    assert len(set(paths.arc)) == len(paths.arc) == 1 + 2 + 2 + 2


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({}, [[[4], [0, 2]], [[2]]]),
        ({"min_gain": 0.7}, [[[4]], [[2]]]),
        ({"constraints": PathConstraints(max_hops=1)}, [[[4]], [[2]]]),
    ],
)
def test_priced_path_is_added_only_if_it_gains(options, expected):
    triangle = build_topology([(0, 1, 1, 0.1), (1, 2, 1, 0.1), (0, 2, 1, 0.8)])
    paths, ends = PathSet.from_lists([[[4]], []]), (np.array([0, 1]), np.array([2, 2]))
    merged = add_priced_paths(triangle, paths, triangle.arc_latency_ms, *ends, **options)
    assert convert_to_lists(merged.paths) == expected


def test_merge_keeps_each_path_once_and_locates_both_inputs():
    first = PathSet.from_lists([[[0], [1, 2]], [], [[5]]])
    second = PathSet.from_lists([[[3, 4], [0]], [[7]], []])
    merged = merge_paths(first, second)
    assert convert_to_lists(merged.paths) == [[[0], [1, 2], [3, 4]], [[7]], [[5]]]
    assert [index.tolist() for index in merged.indexes] == [[0, 1, 4], [2, 0, 3]]


def test_match_with_an_empty_set():
    paths, empty = PathSet.from_lists([[[0]]]), PathSet.from_lists([[]])
    assert match_paths(paths, empty).tolist() == [-1]
    assert match_paths(empty, paths).tolist() == []


@pytest.mark.parametrize("weight", [-1.0, np.nan])
def test_invalid_weight_is_refused(weight):
    with pytest.raises(ValueError, match="arc_weight must be non-negative"):
        compute_distances(
            build_topology([(0, 1, 1, 1)]), np.full(2, weight), SOURCE[:2], TARGET[:2]
        )


def test_site_index_out_of_range_is_refused():
    with pytest.raises(ValueError, match="site outside 0 to 1"):
        compute_distances(build_topology([(0, 1, 1, 1)]), np.ones(2), SOURCE[:3], TARGET[:3])
