"""The named synthetic scenarios."""

from dataclasses import dataclass, field, replace

import numpy as np

from geltrun.lab.generator.network import NetworkShape, generate_topology
from geltrun.lab.generator.risk_groups import add_risk_groups
from geltrun.lab.generator.routers import add_routers
from geltrun.lab.generator.sites import generate_sites
from geltrun.lab.generator.traffic import (
    ORDINARY_DRIFT,
    DailyCycle,
    Drift,
    TrafficSettings,
    apply_drift,
    generate_gravity_matrix,
    generate_traffic,
    scale_demands,
)
from geltrun.model.errors import InputError
from geltrun.model.limits import check_load, check_traffic_size
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.model.topology import Topology


@dataclass(frozen=True)
class Preset:
    shape: NetworkShape
    max_pair_count: int
    peak_gbps: float
    slice_count: int
    traffic: TrafficSettings = field(default_factory=TrafficSettings)
    router_count: int | None = None  # None for one router per site
    has_faults: bool = False


PRESETS = {
    "small": Preset(
        NetworkShape(site_count=14, bundle_count=28, link_count=96, mean_utilization=0.6),
        max_pair_count=14 * 13,
        peak_gbps=16e3,
        slice_count=3,
        has_faults=True,
    ),
    "backbone": Preset(
        NetworkShape(site_count=180, bundle_count=850, link_count=2400, mean_utilization=0.73),
        max_pair_count=30_000,
        peak_gbps=600e3,
        slice_count=8,
    ),
    "growth": Preset(
        NetworkShape(site_count=1000, bundle_count=5000, link_count=13_333, mean_utilization=0.73),
        max_pair_count=250_000,
        peak_gbps=2600e3,
        slice_count=32,
        traffic=TrafficSettings(history_row_count=24, history_interval_s=7200.0),
    ),
    "longhaul": Preset(
        NetworkShape(
            site_count=80,
            bundle_count=128,
            link_count=640,
            mean_utilization=0.68,
            distance_exponent=1.0,
        ),
        max_pair_count=80 * 79,
        peak_gbps=70e3,
        slice_count=6,
    ),
}
PRESETS["demo"] = replace(PRESETS["small"], router_count=17)
PRESETS["fleet"] = replace(PRESETS["backbone"], router_count=1000)


def generate_scenario(
    preset: str | Preset,
    seed: int = 1,
    cycle_count: int | None = None,
    load: float = 1.0,
    *,
    drift: Drift = ORDINARY_DRIFT,
    hold_peak: bool = False,
    router_count: int | None = None,
) -> Scenario:
    """Return a scenario whose traffic starts six cycles before the global daily peak.

    The topology and the history depend only on ``preset`` and ``seed``: ``load`` and ``drift``
    are unforecast. With ``hold_peak`` every cycle is at the peak. ``router_count`` overrides the
    preset's, and changes neither the sites, the long-haul links nor the traffic.
    """
    if isinstance(preset, str) and preset not in PRESETS:
        raise InputError(f"preset is {preset!r}; expected one of {', '.join(PRESETS)}")
    check_load(load)
    definition = PRESETS[preset] if isinstance(preset, str) else preset
    settings = replace(definition.traffic, load=load, drift=drift, hold_peak=hold_peak)
    if cycle_count is not None:
        check_traffic_size(str(preset), cycle_count, definition.max_pair_count)
        settings = replace(settings, cycle_count=cycle_count)

    network_rng, traffic_rng = np.random.default_rng(seed).spawn(2)
    sites = generate_sites(network_rng, definition.shape.site_count)
    matrix = generate_gravity_matrix(network_rng, sites.latency_ms, definition.max_pair_count)
    # Capacity was bought for an older matrix than the history's, with each pair at its own peak.
    daily_cycle = DailyCycle(matrix, sites.longitude)
    past_matrix = apply_drift(network_rng, matrix, len(sites.names), ORDINARY_DRIFT)
    planned_matrix = scale_demands(past_matrix, daily_cycle.compute_max_factor())
    planned_matrix = scale_demands(
        planned_matrix, definition.peak_gbps / float(planned_matrix.rate_gbps.sum())
    )
    topology = generate_topology(network_rng, sites, planned_matrix, definition.shape)
    topology = add_risk_groups(topology)
    router_count = router_count or definition.router_count or topology.site_count
    if router_count != topology.site_count:
        topology = add_routers(topology, router_count)
    history, traffic = generate_traffic(
        traffic_rng, matrix, sites.longitude, definition.peak_gbps, settings
    )
    faults = _build_demo_faults(topology) if definition.has_faults else ()
    faults = tuple(fault for fault in faults if fault.start_cycle < traffic.row_count)
    return Scenario(topology, traffic, history, definition.slice_count, seed=seed, faults=faults)


def _build_demo_faults(topology: Topology) -> tuple[Fault, ...]:
    largest_bundle = int(np.bincount(topology.link_bundle).argmax())
    member = topology.find_bundle_links(largest_bundle)[0]
    router = topology.find_site_routers(topology.get_site_index("frankfurt"))[0]
    return (
        Fault(FaultKind.ROUTER_RESTART, router, start_cycle=2),
        Fault(FaultKind.CONTROLLER_KILL, 1, start_cycle=3, end_cycle=8),
        Fault(FaultKind.LINK_DOWN, member, start_cycle=9, end_cycle=11),
    )
