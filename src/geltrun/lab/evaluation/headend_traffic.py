"""The loads and deliveries of one router's policies.

This runs for each of up to 200,000 changes per cycle, so it reuses its buffers. New memory misses
the cache, and ``malloc`` is slow in a heap that holds a thousand routers' tables.
"""

import numpy as np

from geltrun.lab.evaluation.arc_loads import LOAD, NO_LOAD, Records
from geltrun.lab.evaluation.forwarding import (
    ABOVE_BOUND,
    DELAY,
    DELIVERED,
    NO_FLOW_CLASSES,
    FlowClasses,
    PathFlows,
    exceeds_bound,
)
from geltrun.model.arrays import BoolArray, FloatArray, IntArray, sum_by_index
from geltrun.model.classes import NO_CLASSES
from geltrun.model.plan import NO_POLICIES, PolicyTable
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands
from geltrun.solver.compilation import compile_in_place, compile_inline
from geltrun.solver.vectors import prefetch_row

# The rates are 0 between calls of _route_traffic. A dead arc's latency is infinite.
_ARC = np.dtype([("admitted", "f8"), ("limit", "f8"), ("latency_ms", "f8")])
_PREFETCHED_HOPS = 256


class Workspace:
    """The temporary arrays that all headends share."""

    def __init__(self, topology: Topology) -> None:
        self.max_limit_gbps = float(topology.compute_arc_capacity().sum()) + 1
        self.arcs = np.zeros(topology.arc_count, _ARC)
        self.load = np.zeros(topology.arc_count + 1, LOAD)
        self.indexes = np.zeros((3, 0), np.uint32)


class HeadendTraffic:
    """One router's policies, and the traffic that they carry of its pairs."""

    def __init__(self, router: int, demands: Demands, pair_totals: FloatArray) -> None:
        self._router, self._demands, self._pair_totals = router, demands, pair_totals
        self.load = self._load_buffer = NO_LOAD
        self._counted_until_s = 0.0
        self._map_pairs(NO_POLICIES)

    def _map_pairs(self, table: PolicyTable) -> None:
        own, source = self._demands, np.full(len(table.endpoint), self._router)
        traffic_class = own.traffic_class if table.has_classes else NO_CLASSES
        policy = Demands(own.source, own.target, own.rate_gbps, traffic_class).find_pairs_in(
            Demands(source, table.endpoint, table.rate_limit_gbps, table.traffic_class)
        )
        self._table, self._pairs = table, np.flatnonzero(policy >= 0)
        self._policies = policy[self._pairs]
        self._policy_totals, output = np.zeros((2, len(self._pair_totals), len(source)))
        self.flows = PathFlows(table.paths, table.weight, 0.0 * source, NO_FLOW_CLASSES, output)
        self.set_rates(own.rate_gbps)

    def set_rates(self, rate_gbps: FloatArray) -> None:
        """Set what is offered to each pair. A policy without a class can carry several."""
        self._demands, rate_gbps = self._demands.build_demands(rate_gbps), rate_gbps[self._pairs]
        self._offered_gbps = sum_by_index(self._policies, rate_gbps, len(self._table.endpoint))

    def route_traffic(
        self, table: PolicyTable, classes: FlowClasses, workspace: Workspace, uses_arc: BoolArray
    ) -> tuple[float, float]:
        """Set ``flows``, ``load`` and ``uses_arc[arc]``.

        Return the admitted Gbps, and those that dead arcs drop.
        """
        if not _has_equal_policy_keys(self._table, table):
            self.add_pair_totals()
            self._map_pairs(table)
        self._table, paths, (_, _, unit_gbps, _, output) = table, table.paths, self.flows
        self.flows = PathFlows(paths, table.weight, unit_gbps, classes, output)
        if paths.path_count >= workspace.indexes.shape[1]:
            workspace.indexes = np.zeros((3, 2 * paths.path_count + 1), np.uint32)
        admitted_gbps, drop_gbps, arc_count = _route_traffic(
            paths.demand_offset, paths.path_offset, paths.arc, table.weight, table.rate_limit_gbps,
            workspace.max_limit_gbps, self._offered_gbps, classes.max_latency_ms,
            classes.arc_max_latency_ms, workspace.arcs, workspace.indexes, workspace.load, uses_arc,
            unit_gbps, output,
        )  # fmt: skip
        if arc_count > len(self._load_buffer):
            self._load_buffer = np.empty(arc_count + arc_count // 4, LOAD)
        self.load = self._load_buffer[:arc_count]
        self.load.view(np.uint8)[:] = workspace.load[:arc_count].view(np.uint8)  # not by field
        return admitted_gbps, drop_gbps

    def count_deliveries(self, until_s: float) -> None:
        """Call this before the output of ``flows`` changes."""
        if until_s != self._counted_until_s:
            self._policy_totals += self.flows.output * (until_s - self._counted_until_s)
            self._counted_until_s = until_s

    def add_pair_totals(self) -> None:
        """Move the counted deliveries from the policies to their pairs."""
        offered_gbps = self._offered_gbps[self._policies]
        fraction = self._demands.rate_gbps[self._pairs] / (offered_gbps + (offered_gbps == 0))
        self._pair_totals[:, self._pairs] += self._policy_totals[:, self._policies] * fraction
        self._policy_totals[:] = 0.0


def _has_equal_policy_keys(first: PolicyTable, second: PolicyTable) -> bool:
    if first.paths is second.paths:  # a refit
        return True
    return (
        np.array_equal(first.endpoint, second.endpoint)
        and first.has_classes == second.has_classes
        and np.array_equal(first.policy_class, second.policy_class)
    )


@compile_in_place
def _route_traffic(
    policy_offset: IntArray,
    path_offset: IntArray,
    arc: IntArray,
    weight: IntArray,
    rate_limit_gbps: FloatArray,
    max_limit_gbps: float,
    offered_gbps: FloatArray,
    max_latency_ms: FloatArray,
    arc_max_latency_ms: FloatArray,
    arcs: Records,
    indexes: IntArray,
    load: Records,
    uses_arc: BoolArray,
    unit_gbps: FloatArray,
    output: FloatArray,
) -> tuple[float, float, int]:
    """Set the last four arrays as if only dead arcs dropped traffic.

    Return the admitted and the dropped total, and the number of entries in ``load``.
    """
    used, used_policy, total_weight = indexes[0], indexes[1], unit_gbps
    used_count = _list_weighted_paths(policy_offset, weight, used, used_policy, indexes[2])
    output[:] = total_weight[:] = total_gbps = dropped_gbps = 0.0
    for index in range(used_count):
        total_weight[used_policy[index]] += weight[used[index]]
    for index in range(used_count):
        path, policy, latency_ms = used[index], used_policy[index], 0.0
        split = weight[path] / total_weight[policy]
        gbps = min(offered_gbps[policy], rate_limit_gbps[policy]) * split
        limit_gbps = min(max_limit_gbps, rate_limit_gbps[policy]) * split
        prefetch_row(arc, path_offset[path] + _PREFETCHED_HOPS)
        for hop in range(np.uint32(path_offset[path]), np.uint32(path_offset[path + 1])):
            row = arcs[np.uint32(arc[hop])]
            row.admitted += gbps
            row.limit += limit_gbps
            latency_ms += row.latency_ms
            if latency_ms == np.inf:  # No traffic reaches the arcs beyond a dead one.
                break
        total_gbps += gbps
        if latency_ms == np.inf:
            dropped_gbps += gbps
            continue
        output[DELIVERED, policy] += gbps
        output[DELAY, policy] += gbps * latency_ms
        if len(max_latency_ms) and exceeds_bound(
            arc, path_offset, path, arc_max_latency_ms, max_latency_ms[policy]
        ):
            output[ABOVE_BOUND, policy] += gbps
    for index in range(len(unit_gbps)):
        admitted_gbps = min(offered_gbps[index], rate_limit_gbps[index])
        unit_gbps[index] = admitted_gbps / max(total_weight[index], 1.0)
    return total_gbps, dropped_gbps, _take_load(arcs, load, uses_arc)


@compile_inline
def _list_weighted_paths(
    policy_offset: IntArray, weight: IntArray, paths: IntArray, policies: IntArray, steps: IntArray
) -> int:
    """Store the ``paths`` that have a weight and their ``policies``, and return their number.

    The loops have no branch: one over each policy's few paths would mispredict its end.
    """
    steps[: len(weight)] = policy = count = 0
    for offset in policy_offset[1:]:
        steps[np.uint32(offset)] += 1
    for path in range(len(weight)):
        policy += steps[path]
        paths[np.uint32(count)], policies[np.uint32(count)] = path, policy
        count += weight[path] != 0
    return count


@compile_inline
def _take_load(arcs: Records, load: Records, uses_arc: BoolArray) -> int:
    """Move the rates of the loaded ``arcs`` to the start of ``load``, and return their number."""
    count = 0
    for index in range(len(arcs)):
        load[np.uint32(count)].arc = index
        uses_arc[index] = is_used = arcs[index].limit != 0
        count += is_used
    for index in range(count):
        entry, row = load[index], arcs[load[index].arc]
        entry.admitted, entry.limit = row.admitted, row.limit
        row.admitted = row.limit = 0.0
    return count
