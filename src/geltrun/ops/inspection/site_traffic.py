"""The matrix between sites that a snapshot's routers are offered."""

import numpy as np

from geltrun.model.classes import CLASS_COUNT, NO_CLASSES, TrafficClass
from geltrun.model.deployment import PlanningModel
from geltrun.model.ingress import find_routers_in_service
from geltrun.model.traffic import Demands
from geltrun.ops.inspection.snapshot import Snapshot


def build_site_demands(snapshot: Snapshot, model: PlanningModel) -> tuple[Demands, list[int]]:
    """Also return the sites that no router has measured, which have the forecast of ``model``.

    A silent router that is in service counts with the mean of its siblings that have traffic.
    """
    topology, state = snapshot.topology, snapshot.link_state
    site_count, router_site = topology.site_count, topology.router_site
    rate_gbps = np.zeros((site_count, site_count, CLASS_COUNT))  # [source, target, class]
    is_measured, has_traffic = np.zeros((2, topology.router_count), bool)
    for router, each in snapshot.routers.items():
        offered_gbps = np.nan_to_num(each.offered_gbps)
        classes = slice(None) if offered_gbps.ndim == 2 else TrafficClass.DEFAULT
        rate_gbps[router_site[router], : offered_gbps.shape[-1], classes] += offered_gbps.T
        is_measured[router], has_traffic[router] = True, offered_gbps.any()
    unusable_links = state.down_links | state.drained_links
    is_in_service = find_routers_in_service(topology, unusable_links, state.withdrawn_routers)
    silent_count, active_count = (
        np.bincount(router_site, each, site_count)
        for each in (is_in_service & ~is_measured, has_traffic)
    )
    rate_gbps *= (1 + silent_count / np.maximum(active_count, 1))[:, None, None]
    is_unknown = ~topology.find_sites_with(is_measured) | (silent_count > 0) & (active_count == 0)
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
