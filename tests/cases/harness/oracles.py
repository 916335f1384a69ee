"""``geltrun plan``, and linear programs over all paths that share no code with its solver."""

import json
from collections import defaultdict

import numpy as np
from scipy.optimize import linprog
from scipy.sparse import coo_array


def sum_arc_capacity(links):
    """``links`` holds (source, target, capacity_gbps, ...) of full-duplex links."""
    capacity_gbps = defaultdict(float)
    for source, target, link_gbps, *_ in links:
        if source != target and link_gbps > 0:
            capacity_gbps[source, target] += link_gbps
            capacity_gbps[target, source] += link_gbps
    return dict(capacity_gbps)


def _build_flow_constraints(arcs, pairs, extra_count):
    """Columns: a flow per (source, arc), a carried rate per pair, and ``extra_count`` others."""
    sites = {
        site: index
        for index, site in enumerate(sorted({s for each in [*arcs, *pairs] for s in each}))
    }
    sources = {site: index for index, site in enumerate(sorted({pair[0] for pair in pairs}))}
    flow_count = len(sources) * len(arcs)
    conservation, load = [], []
    for commodity in sources.values():
        for arc, (tail, head) in enumerate(arcs):
            column, base = commodity * len(arcs) + arc, commodity * len(sites)
            conservation += [(base + sites[tail], column, 1), (base + sites[head], column, -1)]
            load.append((arc, column, 1))
    for index, (source, target) in enumerate(pairs):
        column, base = flow_count + index, sources[source] * len(sites)
        conservation += [(base + sites[source], column, -1), (base + sites[target], column, 1)]
    shape = len(sources) * len(sites), flow_count + len(pairs) + extra_count
    return _build_matrix(conservation, shape), load, flow_count


def _build_matrix(entries, shape):
    rows, columns, values = zip(*entries, strict=False)
    return coo_array((np.array(values, float), (rows, columns)), shape=shape).tocsr()


def solve_max_throughput(capacity_gbps, rate_gbps, min_rate_gbps=None):
    """Return the most traffic that any routing carries, with ``min_rate_gbps`` for each pair."""
    arcs, pairs = list(capacity_gbps), list(rate_gbps)
    if not arcs or not pairs:
        return 0.0
    conservation, load, flow_count = _build_flow_constraints(arcs, pairs, 0)
    bounds = [(0, None)] * flow_count + [
        ((min_rate_gbps or {}).get(p, 0), rate_gbps[p]) for p in pairs
    ]
    result = linprog(
        np.r_[np.zeros(flow_count), -np.ones(len(pairs))],
        _build_matrix(load, (len(arcs), conservation.shape[1])),
        list(capacity_gbps.values()),
        conservation,
        np.zeros(conservation.shape[0]),
        bounds,
        method="highs",
    )
    return -result.fun if result.success else None


def solve_lowest_peak(capacity_gbps, rate_gbps):
    """Return the least peak utilization that carries ``rate_gbps``, whose pairs are reachable."""
    arcs, pairs = list(capacity_gbps), list(rate_gbps)
    conservation, load, flow_count = _build_flow_constraints(arcs, pairs, 1)
    last_column = conservation.shape[1] - 1
    load += [(index, last_column, -capacity_gbps[arc]) for index, arc in enumerate(arcs)]
    bounds = [(0, None)] * flow_count + [(rate_gbps[p], rate_gbps[p]) for p in pairs] + [(0, None)]
    result = linprog(
        np.r_[np.zeros(last_column), 1.0],
        _build_matrix(load, (len(arcs), last_column + 1)),
        np.zeros(len(arcs)),
        conservation,
        np.zeros(conservation.shape[0]),
        bounds,
        method="highs",
    )
    if not result.success:
        raise RuntimeError(result.message)
    return result.fun


def run_plan(workspace, *arguments):
    """Return the JSON of ``plan``, or None if it exits with status 2, and its stderr."""
    result = workspace.run_geltrun("plan", *arguments, "--json", expected_statuses=(0, 2))
    return None if result.returncode else json.loads(result.stdout), result.stderr.strip()
