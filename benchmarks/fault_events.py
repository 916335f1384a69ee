"""The kinds of fault that the benchmarks inject, and the summary of what their events cost."""

import math
from collections.abc import Collection, Sequence

import numpy as np

from geltrun.lab.evaluation.network_events import NetworkEvent
from geltrun.lab.simulation.flooding import DETECTION_DELAY_S, PAUSE_DETECTION_DELAY_S
from geltrun.model.scenario import FaultKind
from geltrun.model.topology import Topology

FAULT_KINDS = {
    "bundle": FaultKind.LINK_DOWN,
    "group": FaultKind.LINK_DOWN,  # a shared-risk group
    "partition": FaultKind.LINK_DOWN,  # of a region
    "power-loss": FaultKind.ROUTER_POWER_LOSS,
    "region-outage": FaultKind.ROUTER_POWER_LOSS,
    "reboot": FaultKind.ROUTER_POWER_LOSS,  # without an outage
    "pause": FaultKind.ROUTER_PAUSE,
    "clock-step": FaultKind.CLOCK_STEP,
    "controller-kill": FaultKind.CONTROLLER_KILL,
    "controller-pause": FaultKind.CONTROLLER_PAUSE,
    "controller-partition": FaultKind.CONTROLLER_PARTITION,
}


def find_nearest_sites(topology: Topology, site: int, site_count: int) -> tuple[int, ...]:
    """Return ``site`` and the sites nearest to it, by great-circle distance."""
    latitude, longitude = np.radians(topology.latitude), np.radians(topology.longitude)
    cosine = np.sin(latitude) * np.sin(latitude[site])
    cosine += np.cos(latitude) * np.cos(latitude[site]) * np.cos(longitude - longitude[site])
    return tuple(sorted(np.argsort(-cosine)[:site_count].tolist()))


def find_boundary_links(topology: Topology, sites: Collection[int]) -> tuple[int, ...]:
    is_crossing = np.isin(topology.link_source, sites) != np.isin(topology.link_target, sites)
    return tuple(np.flatnonzero(is_crossing).tolist())


def describe_events(kind: str, phase: str, events: Sequence[NetworkEvent]) -> dict[str, object]:
    """``phase`` is "start" or "end". Times count from the neighbours' detection, if any."""
    detection_s = DETECTION_DELAY_S
    if (kind, phase) == ("pause", "start"):
        detection_s = PAUSE_DETECTION_DELAY_S
    times_s = [math.inf if e.near_optimum_s is None else e.near_optimum_s for e in events]
    quantiles_s = np.quantile(times_s, [0.5, 0.99], method="inverted_cdf") - detection_s
    avoidable_gigabits = [event.avoidable_gigabits for event in events]
    return {
        "fault": kind,
        "at its": phase,
        "count": len(events),
        "mean Gb": f"{np.mean(avoidable_gigabits):,.0f}",
        "worst Gb": f"{max(avoidable_gigabits):,.0f}",
        "s to 99%: p50, p99": ", ".join(
            f"{max(each, 0.0):.2f}" if each < math.inf else "never" for each in quantiles_s
        ),
        "over 5 s": sum(time_s - detection_s > 5.0 for time_s in times_s),
    }
