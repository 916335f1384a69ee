"""The matrix between sites that a snapshot's routers are offered."""

import numpy as np

from geltrun.model.classes import CLASS_COUNT, NO_CLASSES, TrafficClass
from geltrun.model.deployment import PlanningModel
from geltrun.model.traffic import Demands
from geltrun.ops.inspection.snapshot import Snapshot


def build_site_demands(snapshot: Snapshot, model: PlanningModel) -> tuple[Demands, list[int]]:
    """Also return the sites whose traffic is unknown, which have the forecast of ``model``.

    A router in service whose part is unknown counts with the mean of its siblings with traffic.
    """
    topology, is_in_service = snapshot.topology, snapshot.is_in_service
    site_count, router_site = topology.site_count, topology.router_site
    rate_gbps = np.zeros((site_count, site_count, CLASS_COUNT))  # [source, target, class]
    is_measured, has_traffic = np.zeros((2, topology.router_count), bool)
    router_gbps = {router: each.offered_gbps for router, each in snapshot.routers.items()}
    for router, each in (router_gbps | snapshot.unreachable_target_gbps).items():
        offered_gbps = np.nan_to_num(each)
        classes = slice(None) if offered_gbps.ndim == 2 else TrafficClass.DEFAULT
        rate_gbps[router_site[router], : offered_gbps.shape[-1], classes] += offered_gbps.T
        is_measured[router], has_traffic[router] = True, offered_gbps.any()
    silent_count, active_count = (
        np.bincount(router_site, each, site_count)
        for each in (is_in_service & ~is_measured, has_traffic)
    )
    rate_gbps *= (1 + silent_count / np.maximum(active_count, 1))[:, None, None]
    is_complete = topology.find_sites_with(is_in_service) & (silent_count == 0)
    is_unknown = ~is_complete & (active_count == 0)
    forecast = model.build_estimate().demands
    forecast = forecast.select_pairs(is_unknown[router_site[forecast.source]])
    index = router_site[forecast.source], forecast.target, forecast.pair_class
    np.add.at(rate_gbps, index, forecast.rate_gbps)
    source, target, traffic_class = np.nonzero(rate_gbps)
    has_classes = snapshot.network.has_classes or (traffic_class != TrafficClass.DEFAULT).any()
    demands = Demands(
        source.astype(np.int32),
        target.astype(np.int32),
        rate_gbps[source, target, traffic_class],
        traffic_class.astype(np.int8) if has_classes else NO_CLASSES,
    )
    return demands, np.flatnonzero(is_unknown).tolist()
