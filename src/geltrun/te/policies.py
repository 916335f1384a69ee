"""Round path flows to one table of policies per headend."""

from collections.abc import Sequence

import numpy as np

from geltrun.model.arrays import FloatArray, build_offsets, select_rows
from geltrun.model.classes import NO_CLASSES, select_classes
from geltrun.model.paths import PathSet
from geltrun.model.plan import PolicyTable
from geltrun.model.traffic import compute_pair_keys
from geltrun.solver.compiled_paths import CompiledPathSet, compile_paths
from geltrun.te.pairs import SliceTraffic


def build_policy_tables(
    routers: Sequence[int], traffic: SliceTraffic, paths: PathSet, class_flow_gbps: FloatArray
) -> dict[int, PolicyTable]:
    """Return, by router, a policy for each class of each demand that has a path."""
    demands, path_count = traffic.demands, np.diff(paths.demand_offset)
    if not traffic.has_classes:
        demand = np.flatnonzero(path_count)
        paths = CompiledPathSet(build_offsets(path_count[demand]), paths.path_offset, paths.arc)
        table = PolicyTable.from_flows(
            demands.target[demand], paths, class_flow_gbps[0], NO_CLASSES
        )
    else:
        demand, row = np.nonzero(((traffic.class_gbps > 0) & (path_count > 0)).T)
        if demands.has_classes:
            key = compute_pair_keys(demands.source[demand], demands.target[demand], row)
            demand, row = (index[np.argsort(key, kind="stable")] for index in (demand, row))
        offset, path_index = select_rows(paths.demand_offset, demand)
        row_start = row * paths.path_count
        paths = compile_paths(paths).gather_paths(offset, path_index)
        flow_gbps = class_flow_gbps.take(row_start.take(paths.path_demand) + path_index)
        table = PolicyTable.from_flows(
            demands.target[demand], paths, flow_gbps, row.astype(np.int8)
        )
    bounds = np.searchsorted(demands.source[demand], np.add.outer(routers, [0, 1])).tolist()
    return {
        router: slice_table(table, *bound) for router, bound in zip(routers, bounds, strict=True)
    }


def slice_table(table: PolicyTable, start: int, end: int) -> PolicyTable:
    """The arrays are copies, so that one stored plan does not keep the whole table in memory."""
    demand_offset = table.paths.demand_offset[start : end + 1]
    path_offset = table.paths.path_offset[demand_offset[0] : demand_offset[-1] + 1]
    arc = table.paths.arc[path_offset[0] : path_offset[-1]]
    return PolicyTable(
        table.endpoint[start:end].copy(),
        table.rate_limit_gbps[start:end].copy(),
        PathSet(demand_offset - demand_offset[0], path_offset - path_offset[0], arc.copy()),
        table.weight[demand_offset[0] : demand_offset[-1]].copy(),
        select_classes(table.traffic_class, slice(start, end)),
    )
