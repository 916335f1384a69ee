from itertools import pairwise

import numpy as np
import pytest

from geltrun.controller.interim_routing import ShortestPaths
from geltrun.solver.entering_paths import EnteringPathSearch
from tests.topologies import build_topology


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("max_hops", [1, 3, 12])
def test_paths_are_the_shortest_over_distinct_last_arcs_within_the_limits(seed, max_hops):
    rng, site_count, max_path_count = np.random.default_rng(seed), 12, 3
    ends = [rng.choice(site_count, 2, replace=False).tolist() for _ in range(40)]
    topology = build_topology([(*end, 1, rng.uniform(1, 9)) for end in ends], site_count=site_count)
    latency_ms, is_allowed = topology.arc_latency_ms, rng.random(topology.arc_count) < 0.8
    is_target = (rng.random(site_count) < 0.6) & (np.arange(site_count) > 0)
    search = EnteringPathSearch(topology, latency_ms, max_hops, max_path_count)
    paths = search.find_paths(0, is_allowed, is_target)

    prefixes = ShortestPaths(topology, 0, latency_ms, is_allowed, max_hops - 1)
    arcs = [paths.arc[start:end].tolist() for start, end in pairwise(paths.path_offset)]
    for site, (start, end) in enumerate(pairwise(paths.demand_offset)):
        last_arcs = np.flatnonzero(is_allowed & (topology.arc_head == site) & is_target[site])
        last_arcs = last_arcs[np.isfinite(prefixes.distance[topology.arc_tail[last_arcs]])]
        rows = prefixes.trace_paths(topology.arc_tail[last_arcs])
        expected = [[*row[row >= 0], arc] for row, arc in zip(rows, last_arcs, strict=True)]
        expected = [path for path in expected if site not in topology.arc_head[path[:-1]]]
        expected.sort(key=lambda path: latency_ms[path].sum())
        assert arcs[start:end] == expected[:max_path_count]
