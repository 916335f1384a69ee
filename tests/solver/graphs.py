"""Random small graphs, and their paths by enumeration."""

import itertools

import networkx
import numpy as np

from tests.topologies import build_topology

SITE_COUNT = 8
SOURCE, TARGET = np.indices((SITE_COUNT, SITE_COUNT), np.int32).reshape(2, -1)


def generate_topology(rng):
    """The last site is isolated. Self-loops, parallel links and zero capacities occur."""
    links = [(*rng.integers(SITE_COUNT - 1, size=2), rng.integers(8), 1) for _ in range(16)]
    return build_topology(links, SITE_COUNT)


def enumerate_paths(topology, is_usable, max_hops):
    """Return every simple path of each (SOURCE, TARGET) pair, as lists of arcs."""
    graph = networkx.empty_graph(SITE_COUNT, networkx.MultiDiGraph)
    for arc in np.flatnonzero(is_usable):
        graph.add_edge(topology.arc_tail[arc], topology.arc_head[arc], key=int(arc))
    return [
        [
            [arc for *_, arc in path]
            for path in networkx.all_simple_edge_paths(graph, *pair, max_hops)
            if path
        ]
        for pair in zip(SOURCE, TARGET, strict=True)
    ]


def convert_to_lists(paths):
    arcs = [path.tolist() for path in np.split(paths.arc, paths.path_offset[1:-1])]
    return [arcs[start:end] for start, end in itertools.pairwise(paths.demand_offset)]
