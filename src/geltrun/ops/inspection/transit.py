"""Attributes the drops of a snapshot's links to the demands that cross them.

Routers measure a link's load after the drops upstream, so a path's pass fractions multiply. A
simulation's loads are before those drops, and there a path passes what its worst link does.
"""

from functools import lru_cache

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.classes import CLASS_COUNT
from geltrun.ops.inspection.snapshot import Snapshot

CACHED_SNAPSHOT_COUNT = 3


@lru_cache(CACHED_SNAPSHOT_COUNT)
def compute_dropped_rates(snapshot: Snapshot) -> dict[int, FloatArray]:
    """Return, by headend, the part of its ``admitted_gbps`` that is lost in transit."""
    network = snapshot.network
    class_gbps = np.zeros((CLASS_COUNT, *snapshot.slice_load_gbps.shape))
    flows = {}
    for site, router in snapshot.routers.items():
        paths, flow_gbps = router.policies.paths, router.path_flow_gbps
        hop_class = router.policies.policy_class[paths.path_demand[paths.hop_path]]
        hop_index = hop_class, network.router_slice[site], paths.arc
        np.add.at(class_gbps, hop_index, flow_gbps[paths.hop_path])
        flows[site] = flow_gbps, hop_index
    pass_fraction = _compute_pass_fraction(snapshot, class_gbps)
    combine = np.multiply if snapshot.has_measured_loads else np.minimum
    dropped_gbps = {}
    for site, (flow_gbps, hop_index) in flows.items():
        router, path_fraction = snapshot.routers[site], np.ones_like(flow_gbps)
        combine.at(path_fraction, router.policies.paths.hop_path, pass_fraction[hop_index])
        policy_gbps = router.policies.paths.sum_by_demand(flow_gbps * (1 - path_fraction))
        dropped_gbps[site] = router.policies.scatter_rates(policy_gbps, router.offered_gbps.shape)
    return dropped_gbps


def _compute_pass_fraction(snapshot: Snapshot, class_gbps: FloatArray) -> FloatArray:
    """Return ``[class, slice, arc]``. A live arc without a measurement passes everything."""
    load_gbps = snapshot.slice_load_gbps
    policed_fraction = snapshot.policer_drop_gbps / np.where(load_gbps > 0, load_gbps, np.inf)
    fraction = _drop_by_priority(class_gbps, policed_fraction)
    queued_gbps = (class_gbps * fraction).sum(axis=1, keepdims=True)
    fraction *= _drop_by_priority(queued_gbps, 1 - 1 / np.maximum(snapshot.utilization, 1))
    return fraction * (snapshot.capacity_gbps > 0)


def _drop_by_priority(class_gbps: FloatArray, drop_fraction: FloatArray) -> FloatArray:
    """Return each class's pass fraction if ``drop_fraction`` is lost, lowest class first."""
    limit_gbps = class_gbps.sum(axis=0) * (1 - np.nan_to_num(drop_fraction))
    excess_gbps = class_gbps.cumsum(axis=0) - limit_gbps
    class_fraction = excess_gbps / np.where(class_gbps > 0, class_gbps, np.inf)
    return np.asarray(1 - class_fraction.clip(0, 1))
