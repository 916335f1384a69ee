"""Align values and paths of one list of (source, target) pairs with another."""

from collections.abc import Sequence

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray, build_offsets
from geltrun.model.paths import PathSet
from geltrun.model.topology import Topology
from geltrun.model.traffic import DemandEstimate, Demands, compute_pair_keys

# An idle or unobserved pair is planned at this fraction of the mean rate of a pair.
_MIN_RATE_FRACTION = 1e-3
_MIN_RATE_GBPS = 1e-9
_UNOBSERVED_LOG_DEVIATION = 0.5


def complete_estimate(
    estimate: DemandEstimate, sites: Sequence[int], site_count: int
) -> DemandEstimate:
    """Return an estimate with a positive rate for every pair from ``sites`` to another site."""
    source = np.repeat(np.sort(np.array(sites, np.int32)), site_count)
    target = np.tile(np.arange(site_count, dtype=np.int32), len(sites))
    source, target = source[source != target], target[source != target]
    index = _match_pairs(source, target, estimate.demands)
    rate_gbps = take_matches(estimate.demands.rate_gbps, index, 0.0)
    min_rate_gbps = max(_MIN_RATE_FRACTION * rate_gbps.sum() / max(len(index), 1), _MIN_RATE_GBPS)
    return DemandEstimate(
        estimate.cycle,
        Demands(source, target, np.maximum(rate_gbps, min_rate_gbps)),
        take_matches(estimate.log_deviation, index, _UNOBSERVED_LOG_DEVIATION),
    )


def regroup_paths(
    topology: Topology, paths: PathSet, demands: Demands, limit_gbps: FloatArray
) -> PathSet:
    """Return the paths that join a pair of ``demands`` over arcs with a positive ``limit_gbps``.

    The demands of ``paths`` must be in ascending order of (source, target).
    """
    source = topology.arc_tail[paths.arc[paths.path_offset[:-1]]]
    target = topology.arc_head[paths.arc[paths.path_offset[1:] - 1]]
    demand = _match_pairs(source, target, demands)
    is_selected = (demand >= 0) & (paths.compute_path_minimum(limit_gbps) > 0)
    selected = paths.select_paths(is_selected)
    path_count = np.bincount(demand[is_selected], minlength=len(demands.source))
    return PathSet(build_offsets(path_count), selected.path_offset, selected.arc)


def take_matches(value: FloatArray, index: IntArray, default: float) -> FloatArray:
    """Return ``value[index]``, with ``default`` where the index is -1."""
    return np.append(value, default)[index]


def _match_pairs(source: IntArray, target: IntArray, reference: Demands) -> IntArray:
    """Return each pair's index in ``reference``, or -1."""
    key = compute_pair_keys(source, target)
    reference_key = compute_pair_keys(reference.source, reference.target)
    index = np.searchsorted(reference_key, key)
    return np.where(np.append(reference_key, -1)[index] == key, index, -1)
