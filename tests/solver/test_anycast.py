"""Searches and bounds on random networks with several routers per site, against enumeration."""

from dataclasses import replace

import networkx
import numpy as np
import pytest
from scipy import optimize

from benchmarks.standard_form import build_standard_form
from geltrun.model.classes import NO_CLASSES
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.paths import PathSet
from geltrun.model.topology import Routers
from geltrun.model.traffic import Demands
from geltrun.solver.backup_paths import find_backup_paths
from geltrun.solver.paths import (
    find_diverse_paths,
    find_paths_over_arcs,
    search_paths,
    search_paths_backward,
)
from geltrun.solver.throughput import build_throughput_problem, maximize_throughput
from tests.solver.graphs import convert_to_lists
from tests.topologies import build_topology

ROUTER_SITE = np.array([0, 1, 2, 0, 1, 3, 0, 2, 3], np.int32)
SOURCE, TARGET = np.indices((len(ROUTER_SITE), 4), np.int32).reshape(2, -1)
CONSTRAINTS = [
    PathConstraints(),
    PathConstraints(max_hops=2),
    PathConstraints(None, frozenset([0, 4])),
    PathConstraints(4, frozenset([0, 3, 6, 2])),  # all of site 0, and a part of site 2
]


def build_router_topology(links, router_site):
    topology = build_topology(links, max(router_site) + 1)
    names = tuple(f"r{router}" for router in range(len(router_site)))
    return replace(topology, routers=Routers(names, np.array(router_site, np.int32)))


def generate_topology(rng):
    links = [(*rng.integers(len(ROUTER_SITE), size=2), rng.integers(8), 1) for _ in range(20)]
    return build_router_topology(links, ROUTER_SITE)


def enumerate_paths(topology, is_usable, constraints):
    """Return each pair's permitted paths, as the rules state them."""
    drained, graph = constraints.drained_routers, networkx.empty_graph(9, networkx.MultiDiGraph)
    for arc in np.flatnonzero(is_usable):
        graph.add_edge(topology.arc_tail[arc], topology.arc_head[arc], key=int(arc))
    result = []
    for source, target in zip(SOURCE.tolist(), TARGET.tolist(), strict=True):
        siblings, ends = map(topology.find_site_routers, (ROUTER_SITE[source], target))
        avoided = drained - set(siblings if drained >= set(siblings) else [source]) | set(ends)
        paths = [
            [arc for *_, arc in path]
            for end in ends
            for path in networkx.all_simple_edge_paths(graph, source, end, constraints.max_hops)
            if path and not any(tail in avoided for tail, *_ in path)
        ]
        result.append([p for p in paths if topology.arc_head[p[-1]] not in drained] or paths)
    return result


def find_common_routers(topology, paths):
    routers = [set(topology.arc_head[path].tolist()) for path in paths]
    return set.intersection(*routers) if routers else set()


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("constraints", CONSTRAINTS)
def test_searches_return_only_permitted_paths(seed, constraints):
    rng = np.random.default_rng(seed)
    topology = generate_topology(rng)
    weight = rng.choice([0, 0, 1, 2, 9, 30, np.inf], topology.arc_count)
    shortest, distance = search_paths(topology, weight, SOURCE, TARGET, np.inf, constraints)
    backups = find_backup_paths(topology, weight, shortest, np.full(len(SOURCE), 3), constraints)
    rows = enumerate_paths(topology, weight < np.inf, constraints)
    for demand, (paths, first, others) in enumerate(
        zip(rows, *map(convert_to_lists, (shortest, backups)), strict=True)
    ):
        is_local = ROUTER_SITE[SOURCE[demand]] == TARGET[demand]
        best = min(((weight[path].sum(), len(path)) for path in paths), default=(np.inf, 0))
        assert distance[demand] == (0 if is_local else best[0])
        assert [(weight[path].sum(), len(path)) for path in first] == [best] * bool(paths)
        common, unavoidable = (
            find_common_routers(topology, e) for e in (first + others[:3], paths)
        )
        assert len(others) == 3 * bool(paths) + (
            find_common_routers(topology, first + others) < common
        )
        assert len(others) == 4 or common == unavoidable
        assert all(path in paths for path in first + others)
    assert not constraints.find_drained_transits(topology, backups).any()


@pytest.mark.parametrize("seed", range(10))
def test_candidates_and_last_hop_paths_end_at_the_first_router_of_the_site(seed):
    rng = np.random.default_rng(seed)
    topology, constraints = generate_topology(rng), PathConstraints(max_hops=4)
    weight = rng.choice([0, 1, 9, 30], topology.arc_count).astype(float)
    rows = enumerate_paths(topology, weight < np.inf, constraints)
    diverse = convert_to_lists(
        find_diverse_paths(topology, weight, SOURCE, TARGET, 4, PathConstraints(4))
    )
    for paths, found in zip(rows, diverse, strict=True):
        assert bool(found) == bool(paths)
        assert all(path in paths for path in found)
    arcs = np.flatnonzero(topology.is_long_haul & (topology.arc_head_site != 0))
    found = find_paths_over_arcs(topology, weight, 0 * arcs, arcs, constraints)
    assert found.path_count
    for arc, paths in zip(arcs, convert_to_lists(found), strict=True):
        assert all(path in rows[topology.arc_head_site[arc]] and path[-1] == arc for path in paths)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("load", [0.3, 10])
def test_bounds_enclose_highs_optimum_while_drains_change(seed, load):
    rng = np.random.default_rng(seed)
    topology, solution = generate_topology(rng), None
    for constraints in CONSTRAINTS:
        capacity = topology.compute_arc_capacity(rng.choice(topology.link_count, 2))
        rate = load * rng.lognormal(0, 1.5, len(SOURCE))
        demands = Demands(SOURCE, TARGET, rate)
        solution = maximize_throughput(topology, capacity, demands, solution, 1e-5, constraints)

        paths = PathSet.from_lists(enumerate_paths(topology, capacity > 0, constraints))
        form = build_standard_form(build_throughput_problem(paths, capacity, rate))
        expected = -optimize.linprog(form.linear, form.matrix, form.bound).fun
        assert solution.throughput_gbps - 1e-6 <= expected <= solution.upper_bound_gbps + 1e-9
        assert solution.gap <= 1e-5


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("constraints", CONSTRAINTS[:2])
@pytest.mark.parametrize("max_weight", [np.inf, 3.0])
def test_a_backward_search_returns_a_shortest_permitted_path(seed, constraints, max_weight):
    rng = np.random.default_rng(seed)
    topology = generate_topology(rng)
    weight = rng.choice([0, 0, 1, 2, 9, 30, np.inf], topology.arc_count)
    inputs = topology, weight, SOURCE, TARGET, max_weight, constraints, NO_CLASSES
    rows = enumerate_paths(topology, weight < np.inf, constraints)
    for paths, found in zip(rows, convert_to_lists(search_paths_backward(*inputs)), strict=True):
        costs = [(weight[path].sum(), len(path)) for path in paths]
        expected = [min(costs)] if costs and min(costs)[0] < max_weight else []
        assert [(weight[path].sum(), len(path)) for path in found] == expected
        assert all(path in paths for path in found)
