"""Adds to a snapshot the traffic that no responding router measures.

That is the traffic of an unreachable router that is still in service, and that of a site with no
router in service. It is the site's total less what the site's routers measure, so traffic that has
moved to a sibling counts once.
"""

from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, resize_with_zeros
from geltrun.model.classes import CLASS_COUNT, TrafficClass
from geltrun.model.ingress import compute_offered_fractions
from geltrun.ops.inspection.snapshot import Snapshot, omit_self_demand


def find_incomplete_sites(snapshot: Snapshot, is_in_service: BoolArray) -> list[int]:
    """Return the sites that have an unreachable router, or no router in service."""
    topology = snapshot.topology
    is_incomplete = ~topology.find_sites_with(is_in_service)
    is_incomplete[topology.router_site[snapshot.unreachable_sites]] = True
    return np.flatnonzero(is_incomplete).tolist()


def add_missing_traffic(
    snapshot: Snapshot, site_gbps: Mapping[int, FloatArray], is_in_service: BoolArray
) -> Snapshot:
    """``site_gbps`` has the last known total of each site, by target or by class and target.

    A responding router's part is offered to it, and none of it is admitted.
    """
    topology, routers = snapshot.topology, dict(snapshot.routers)
    unreachable_gbps: dict[int, FloatArray] = {}
    unreachable_routers = set(snapshot.unreachable_sites) - snapshot.unrecorded_routers
    has_part = compute_offered_fractions(topology, is_in_service) > 0
    for site in find_incomplete_sites(snapshot, is_in_service):
        members = topology.find_site_routers(site)
        measured = {each: routers[each].offered_gbps for each in members if each in routers}
        silent = unreachable_routers.intersection(members)
        unreachable_gbps |= {e: np.zeros(topology.site_count) for e in silent if not has_part[e]}
        receivers = [each for each in silent if has_part[each]]
        if not is_in_service[members].any():
            receivers += [each for each, rate_gbps in measured.items() if not rate_gbps.any()]
        is_known = all(e in measured or e in silent or not has_part[e] for e in members)
        if not (receivers and is_known and site in site_gbps):
            continue
        rates_gbps = [site_gbps[site], *(-each for each in measured.values())]
        missing_gbps = sum_offered_rates(rates_gbps, topology.site_count).clip(0) / len(receivers)
        missing_gbps = omit_self_demand(missing_gbps, topology, members[0])
        for router in receivers:
            if router in silent:
                unreachable_gbps[router] = missing_gbps
            else:
                routers[router] = replace(
                    routers[router],
                    offered_gbps=missing_gbps,
                    measured_admitted_gbps=np.zeros_like(missing_gbps),
                )
    return replace(snapshot, routers=routers, unreachable_target_gbps=unreachable_gbps)


def sum_offered_rates(rates_gbps: list[FloatArray], site_count: int) -> FloatArray:
    """The sum has classes if any term has. A term without them is of the default class."""
    total_gbps = np.zeros((CLASS_COUNT, site_count))
    for each in rates_gbps:
        classes = slice(None) if each.ndim == 2 else TrafficClass.DEFAULT
        total_gbps[classes] += resize_with_zeros(np.nan_to_num(each), site_count)
    has_classes = any(each.ndim == 2 for each in rates_gbps)
    return total_gbps if has_classes else total_gbps[TrafficClass.DEFAULT]
