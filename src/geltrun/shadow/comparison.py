"""Compare the routers' forwarding with shortest-path routing of the same traffic."""

from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from geltrun.lab.verification.traffic import UTILIZATION_TOLERANCE
from geltrun.model.arrays import FloatArray
from geltrun.model.classes import CLASS_COUNT
from geltrun.model.topology import compute_utilization
from geltrun.ops.inspection.snapshot import Snapshot
from geltrun.shadow.shortest_path import ShortestPathRouting

_build_routing = lru_cache(maxsize=1)(ShortestPathRouting)


@dataclass(frozen=True, order=True)
class PeakLoad:
    utilization: float
    time_s: float
    link: tuple[str, str]


@dataclass(frozen=True, eq=False)
class Outcome:
    """Of one routing."""

    delivered_gigabits: FloatArray  # [class]
    overloaded_s: float
    peak: PeakLoad

    def __add__(self, other: "Outcome") -> "Outcome":
        return Outcome(
            self.delivered_gigabits + other.delivered_gigabits,
            self.overloaded_s + other.overloaded_s,
            max(self.peak, other.peak),
        )


@dataclass(frozen=True, eq=False)
class Comparison:
    """The totals of one or more samples. Without classes, the class axis has length 1."""

    duration_s: float
    offered_gigabits: FloatArray  # [class]
    # Admitted gigabits times milliseconds: on the routers' paths, and on the baseline's.
    delay: FloatArray
    geltrun: Outcome
    shortest_path: Outcome

    def __add__(self, other: "Comparison") -> "Comparison":
        return Comparison(*(value + vars(other)[name] for name, value in vars(self).items()))


def compare_routings(snapshot: Snapshot, duration_s: float) -> Comparison:
    """Return the totals if the state of ``snapshot`` lasts for ``duration_s``.

    Only a prepared router, which does not run yet, may lack measurements.
    """
    network, link_state = (
        snapshot.network,
        snapshot.link_state.add_stranded_routers(snapshot.topology),
    )
    unused_links = link_state.down_links | link_state.drained_links
    withdrawn_routers = link_state.withdrawn_routers | link_state.stranded_routers
    routing = _build_routing(
        network.topology, unused_links, link_state.drained_sites, withdrawn_routers
    )
    shape = CLASS_COUNT if network.has_classes else 1, *routing.lowest_latency_ms.shape
    offered_gbps, admitted_gbps, delay = np.zeros(shape), np.zeros(shape), np.zeros(2)
    for site, router in snapshot.routers.items():
        offered_gbps[:, site], admitted_gbps[:, site] = router.offered_gbps, router.admitted_gbps
        delay[0] += router.compute_arc_load(network.topology.arc_count) @ routing.latency_ms
    delay[1] = (admitted_gbps * routing.lowest_latency_ms).sum()
    # A policer does not count its drops by class.
    drop_fraction = min(np.nansum(snapshot.policer_drop_gbps) / (admitted_gbps.sum() or 1.0), 1.0)
    delivered_gbps = admitted_gbps.sum(axis=(1, 2)) * (1 - drop_fraction)

    def build_outcome(
        capacity_gbps: FloatArray, delivered_gbps: FloatArray, load_gbps: FloatArray
    ) -> Outcome:
        utilization = compute_utilization(load_gbps, capacity_gbps)
        link = network.topology.get_arc_routers(utilization.argmax())
        peak = PeakLoad(float(utilization.max()), snapshot.time_s, link)
        is_overloaded = peak.utilization > 1 + UTILIZATION_TOLERANCE
        return Outcome(delivered_gbps * duration_s, duration_s * is_overloaded, peak)

    # Traffic that has not left a fully drained link yet still has that link's capacity.
    usable_gbps = snapshot.usable_capacity_gbps
    capacity_gbps = np.where(usable_gbps > 0, usable_gbps, snapshot.capacity_gbps)
    entering_gbps = offered_gbps.copy()
    entering_gbps[:, snapshot.withheld_routers] = 0.0
    return Comparison(
        duration_s,
        offered_gbps.sum(axis=(1, 2)) * duration_s,
        delay * duration_s,
        build_outcome(capacity_gbps, delivered_gbps, np.nansum(snapshot.slice_load_gbps, axis=0)),
        build_outcome(routing.capacity_gbps, *routing.route_traffic(entering_gbps)),
    )
