"""The named, seeded workloads that the benchmarks share. Run this module to list them."""

import argparse
import os
from collections.abc import Sequence
from dataclasses import dataclass, replace
from enum import StrEnum
from pathlib import Path

import numpy as np
from tabulate import tabulate

from geltrun.lab.generator.dynamics import add_shift, add_transfers, divide_cycles
from geltrun.lab.generator.imported import synthesize_traffic
from geltrun.lab.generator.presets import generate_scenario
from geltrun.lab.generator.scaling import scale_to_utilization
from geltrun.lab.generator.traffic import HEAVY_DRIFT, ORDINARY_DRIFT, Drift, TrafficSettings
from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.deployment import Network
from geltrun.model.ingress import split_demands
from geltrun.model.scenario import Fault, FaultKind, Scenario, TelemetryModel, TelemetrySettings
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands, TrafficSeries
from geltrun.ops.formats.scenario import read_scenario
from geltrun.ops.formats.topology_import import TopologyOptions, import_topology
from geltrun.ops.formats.traffic_import import import_traffic

DATA_DIRECTORY = Path(
    os.environ.get("GELTRUN_PUBLIC_DATA", Path(__file__).parents[2] / "shared" / "data")
)
REGION_BOUNDARY_LONGITUDES = (-30, 60)  # the Americas; Europe and Africa; Asia and Oceania
FAILED_BUNDLE_COUNT = 3
ROWS_PER_CYCLE = 10
STEP_PERIOD_CYCLES = 2.4
CUT_OFFSET_S = 140.0
ZOO_DEFAULT_CAPACITY_GBPS = 10.0
# Name: (topology file, demand file, unit of the delays).
REPETITA_FILES = {
    "rf1755": ("rf1755_real_hard.graph", "rf1755_real_hard.demands", "ms"),
    "rf6461": ("rf6461_real_hard.graph", "rf6461_real_hard.demands", "ms"),
    "cogentco": ("Cogentco.graph", "Cogentco.0000.demands", "us"),
}
ZOO_FILES = {
    name.lower(): f"{name}.graphml" for name in ("UsCarrier", "Interoute", "Uninett2010", "Kdl")
}


class Shift(StrEnum):
    HEAVY_DRIFT = "heavy-drift"
    SITES = "site-surge"  # 8 sites x2.5
    REGION = "region-shift"  # one region x1.6
    SLICES = "slice-shift"  # two slices x1.6, the others x0.8


@dataclass(frozen=True)
class SyntheticWorkload:
    """Workloads with equal ``preset`` and seed share a topology, a history and a deployment."""

    preset: str = "backbone"
    load: float = 1.0  # the total after any shift, over the forecast peak
    shift: Shift | None = None
    telemetry: TelemetryModel = TelemetryModel.COUNTERS
    has_bundle_failures: bool = False
    has_controllers: bool = True  # otherwise all are down, and routers use their safe plans
    hold_peak: bool = True
    cycle_count: int = 12

    def build_scenario(self, seed: int, site_slice: IntArray | None) -> Scenario:
        rng = np.random.default_rng([seed, 1])
        drift = self._build_drift(rng, seed, site_slice)
        scenario = generate_scenario(
            self.preset, seed, self.cycle_count, self.load, drift=drift, hold_peak=self.hold_peak
        )
        faults = self._build_faults(rng, scenario.topology) if self.has_bundle_failures else ()
        if not self.has_controllers:
            slices = range(scenario.slice_count)
            faults += tuple(Fault(FaultKind.CONTROLLER_KILL, index, 0) for index in slices)
        return replace(scenario, telemetry=TelemetrySettings(self.telemetry), faults=faults)

    def _build_drift(
        self, rng: np.random.Generator, seed: int, site_slice: IntArray | None
    ) -> Drift:
        if self.shift in (None, Shift.HEAVY_DRIFT):
            return HEAVY_DRIFT if self.shift else ORDINARY_DRIFT
        if self.shift is Shift.SLICES:
            return Drift(source_factor=_draw_slice_factors(rng, site_slice))
        topology = generate_scenario(self.preset, seed, 1).topology
        if self.shift is Shift.SITES:
            return Drift(source_factor=np.where(rng.permutation(topology.site_count) < 8, 2.5, 1))
        region = np.digitize(topology.longitude, REGION_BOUNDARY_LONGITUDES)
        return Drift(source_factor=np.where(region == rng.integers(3), 1.6, 1))

    def _build_faults(self, rng: np.random.Generator, topology: Topology) -> tuple[Fault, ...]:
        """Fail large bundles one after another, for the rest of the run."""
        bundles = _choose_large_bundles(rng, topology)
        return tuple(
            Fault(FaultKind.LINK_DOWN, int(link), number * self.cycle_count // (len(bundles) + 1))
            for number, bundle in enumerate(bundles, start=1)
            for link in np.flatnonzero(topology.link_bundle == bundle)
        )


@dataclass(frozen=True)
class PublicWorkload:
    network: str
    peak_utilization: float = 0.9  # of the best routing, in the median cycle
    cycle_count: int = 12

    def build_scenario(self, seed: int, site_slice: IntArray | None = None) -> Scenario:
        if self.network == "abilene":
            return self._build_abilene(seed)
        if self.network in REPETITA_FILES:
            graph_name, demands_name, latency_unit = REPETITA_FILES[self.network]
            directory = DATA_DIRECTORY / "repetita"
            options = TopologyOptions(latency_unit=latency_unit)
            topology = import_topology(directory / graph_name, options)
            mean = import_traffic(directory / demands_name, topology).get_demands(0)
        else:
            path = DATA_DIRECTORY / "topology-zoo" / ZOO_FILES[self.network]
            options = TopologyOptions(default_capacity_gbps=ZOO_DEFAULT_CAPACITY_GBPS)
            topology, mean = import_topology(path, options), None
        settings = TrafficSettings(self.cycle_count, hold_peak=True)
        history, traffic = synthesize_traffic(topology, seed, settings, mean)
        scenario = Scenario(topology, traffic, history, seed=seed)
        return scale_to_utilization(scenario, self.peak_utilization)

    def _build_abilene(self, seed: int) -> Scenario:
        directory = DATA_DIRECTORY / "abilene"
        topology = import_topology(directory / "Abilene")
        history = import_traffic(directory / "AbileneTM", topology, "abilene")
        traffic = import_traffic(directory / "AbileneTM2", topology, "abilene")
        traffic = replace(traffic, start_time_s=history.end_time_s)
        week = Scenario(topology, traffic, history, slice_count=4, seed=seed)
        week = scale_to_utilization(week, self.peak_utilization)
        rate_gbps = week.traffic.rate_gbps[: self.cycle_count]
        return replace(week, traffic=replace(week.traffic, rate_gbps=rate_gbps))


class Change(StrEnum):
    STEP = "step"  # two slices x1.6 and the others x0.8, at the same total; then back
    BURST = "burst"  # the fourth largest pair x6; then back
    ON_OFF = "on-off"  # a quarter of the pairs
    CUTS = "cuts"  # three large bundles at once, for two cycles in every three


@dataclass(frozen=True)
class DynamicWorkload:
    """The workload ``base`` in fluctuating rows of 30 s, with changes in mid-cycle."""

    base: str
    change: Change | None = None
    cycle_count: int = 6
    is_isolated: bool = False  # the traffic is constant, except for ``change``

    def build_scenario(self, seed: int, site_slice: IntArray | None) -> Scenario:
        scenario = build_workload(self.base, seed, self.cycle_count, site_slice)
        scenario, rng = divide_cycles(scenario, ROWS_PER_CYCLE), np.random.default_rng([seed, 2])
        source, rate_gbps = scenario.traffic.source, scenario.traffic.rate_gbps[0]
        if self.is_isolated:
            rows_gbps = np.tile(rate_gbps, (scenario.traffic.row_count, 1))
            scenario = replace(scenario, traffic=replace(scenario.traffic, rate_gbps=rows_gbps))
        match self.change:
            case Change.STEP:
                factor = _draw_slice_factors(rng, site_slice)[source]
                factor /= np.average(factor, weights=rate_gbps)
                return add_shift(scenario, factor, STEP_PERIOD_CYCLES)
            case Change.BURST:
                factor = np.where(np.arange(len(source)) == np.argsort(-rate_gbps)[3], 6.0, 1.0)
                return add_shift(scenario, factor, STEP_PERIOD_CYCLES)
            case Change.ON_OFF:
                return add_transfers(scenario, 0.25)
            case Change.CUTS:
                faults = tuple(
                    Fault(FaultKind.LINK_DOWN, link, cycle, cycle + 2, offset_s=CUT_OFFSET_S)
                    for cycle in range(1, self.cycle_count, 3)
                    for bundle in _choose_large_bundles(rng, scenario.topology)
                    for link in np.flatnonzero(scenario.topology.link_bundle == bundle).tolist()
                )
                return replace(scenario, faults=faults)
        return scenario


@dataclass(frozen=True)
class RingWorkload:
    """Eight sites on a ring of 100 Gbps links, and a 40 Gbps pair that the history lacks."""

    cycle_count: int = 6

    def build_scenario(self, seed: int, site_slice: IntArray | None) -> Scenario:
        sites, unknown = np.arange(8, dtype=np.int32), np.full(8, np.nan)
        names, neighbours = tuple(f"s{site}" for site in sites), np.roll(sites, -1)
        topology = Topology(
            names, unknown, unknown, sites, neighbours, np.full(8, 100.0), np.ones(8)
        )
        matrix_gbps = np.zeros((8, 8))
        matrix_gbps[sites, neighbours] = matrix_gbps[neighbours, sites] = 2.0

        def build_series(row_count: int) -> TrafficSeries:
            source, target = np.array(np.nonzero(matrix_gbps), np.int32)
            rate_gbps = np.tile(matrix_gbps[source, target], (row_count, 1))
            return TrafficSeries(source, target, rate_gbps, 0.0, 300.0)

        history = build_series(24)
        matrix_gbps[seed % 8, (seed + 4) % 8] = 40.0
        return Scenario(topology, build_series(self.cycle_count), history, seed=seed)


@dataclass(frozen=True)
class SharedLinkWorkload:
    """Two slices send about 45 Gbps each across one link of 100 Gbps."""

    cycle_count: int = 4

    def build_scenario(self, seed: int, site_slice: IntArray | None) -> Scenario:
        unknown, (source, target) = np.full(4, np.nan), np.array([[0, 1, 2], [2, 2, 3]], np.int32)
        capacity_gbps, latency_ms = np.array([[4000.0, 4000.0, 100.0], [4.0, 4.0, 40.0]])
        names = "a", "b", "hub", "sink"
        topology = Topology(names, unknown, unknown, source, target, capacity_gbps, latency_ms)
        rate_gbps = np.tile(np.random.default_rng(seed).uniform(42, 48, 2), (self.cycle_count, 1))
        traffic = TrafficSeries(source[:2], np.full(2, 3, np.int32), rate_gbps, 0.0, 300.0)
        return Scenario(topology, traffic, traffic, slice_count=2, seed=seed)


@dataclass(frozen=True)
class StoredWorkload:
    """A scenario in the directory ``cases`` beside the public data."""

    name: str
    cycle_count: int | None = None

    def build_scenario(self, seed: int, site_slice: IntArray | None) -> Scenario:
        scenario = read_scenario(DATA_DIRECTORY.parent / "cases" / self.name)
        traffic = replace(
            scenario.traffic, rate_gbps=scenario.traffic.rate_gbps[: self.cycle_count]
        )
        return replace(scenario, traffic=traffic, seed=seed)


def _choose_large_bundles(rng: np.random.Generator, topology: Topology) -> IntArray:
    """Draw from the largest tenth."""
    bundle_gbps = topology.compute_arc_capacity()[::2]
    largest = np.flatnonzero(bundle_gbps >= np.quantile(bundle_gbps, 0.9))
    return rng.choice(largest, FAILED_BUNDLE_COUNT, replace=False)


def _draw_slice_factors(rng: np.random.Generator, site_slice: IntArray | None) -> FloatArray:
    if site_slice is None:
        raise ValueError("a slice shift requires site_slice, from the deployment")
    slices = rng.choice(site_slice.max() + 1, 2, replace=False)
    return np.where(np.isin(site_slice, slices), 1.6, 0.8)


Workload = (
    SyntheticWorkload
    | PublicWorkload
    | DynamicWorkload
    | RingWorkload
    | SharedLinkWorkload
    | StoredWorkload
)
LOAD_SUFFIXES = {"": 1.0, "-1.15": 1.15, "-1.3": 1.3}
WORKLOADS: dict[str, Workload] = {
    "ordinary-day": SyntheticWorkload(hold_peak=False, cycle_count=288),
    "half-load": SyntheticWorkload(load=0.5),
    **{
        f"{shift or 'peak'}{suffix}": SyntheticWorkload(load=load, shift=shift)
        for shift in (None, *Shift)
        for suffix, load in LOAD_SUFFIXES.items()
    },
    **{
        model.replace("_", "-"): SyntheticWorkload(telemetry=model)
        for model in TelemetryModel
        if model is not TelemetryModel.COUNTERS
    },
    "bundle-failures": SyntheticWorkload(has_bundle_failures=True),
    "safe-plans": SyntheticWorkload(has_controllers=False),
    "long-outage": SyntheticWorkload(has_controllers=False, hold_peak=False, cycle_count=48),
    "longhaul": SyntheticWorkload("longhaul"),
    "longhaul-failures": SyntheticWorkload("longhaul", has_bundle_failures=True),
    "growth": SyntheticWorkload("growth"),
    "fleet": SyntheticWorkload("fleet"),
    "demo": SyntheticWorkload("small"),  # the demo with one router per site
    "demo-routers": SyntheticWorkload("demo"),
    **{f"abilene-{level}": PublicWorkload("abilene", level, 2016) for level in (0.3, 0.6, 0.9)},
    **{network: PublicWorkload(network) for network in (*REPETITA_FILES, *ZOO_FILES)},
    "ring": RingWorkload(),
    "shared-link": SharedLinkWorkload(),
    "conduit-cut": StoredWorkload("conduit-cut"),
    **{
        f"{change or 'fluctuation'}{suffix}": DynamicWorkload(f"peak{suffix}", change)
        for change in (None, Change.STEP, Change.ON_OFF, Change.CUTS)
        for suffix in ("", "-1.3")
    },
    **{
        f"{base}-{change or 'fluctuation'}": DynamicWorkload(base, change)
        for base in ("longhaul", "demo")
        for change in (None, *Change)
    },
    **{
        f"{base}-isolated-{change}": DynamicWorkload(base, change, is_isolated=True)
        for base in ("peak", "peak-1.3", "longhaul", "demo")
        for change in (Change.STEP, Change.BURST)
    },
}


def build_workload(
    name: str, seed: int, cycle_count: int | None = None, site_slice: IntArray | None = None
) -> Scenario:
    """``site_slice[site]`` is required by the ``slice-shift`` and ``step`` workloads only."""
    workload = replace(WORKLOADS[name], cycle_count=cycle_count or WORKLOADS[name].cycle_count)
    return workload.build_scenario(seed, site_slice)


def select_cycles(scenario: Scenario, start: int, stop: int | None) -> Scenario:
    """Return these cycles, with their own noise. Faults keep their times from the run's start."""
    traffic, row_count = scenario.traffic, scenario.rows_per_cycle
    rate_gbps = traffic.rate_gbps[start * row_count : stop and stop * row_count]
    start_time_s = traffic.start_time_s + start * scenario.cycle_s
    traffic = replace(traffic, rate_gbps=rate_gbps, start_time_s=start_time_s)
    return replace(scenario, traffic=traffic, seed=scenario.seed + start)


def get_provisioning_workload(name: str) -> str:
    """Return the workload that represents all with the same topology and history."""
    workload = WORKLOADS[name]
    if isinstance(workload, DynamicWorkload):
        return get_provisioning_workload(workload.base)
    if not isinstance(workload, SyntheticWorkload):
        return name
    return {"backbone": "peak", "small": "demo", "demo": "demo-routers"}.get(
        workload.preset, workload.preset
    )


def main(argv: Sequence[str] | None = None) -> None:
    argparse.ArgumentParser(description=__doc__).parse_args(argv)
    rows = [
        (name, ", ".join(f"{key}={value}" for key, value in vars(workload).items() if value))
        for name, workload in WORKLOADS.items()
    ]
    print(tabulate(rows, ["workload", "definition"], "github"))


if __name__ == "__main__":
    main()


def find_site_slices(network: Network) -> IntArray:
    """Return ``slice[site]``. All routers of a site are in one slice."""
    first_router = np.unique(network.topology.router_site, return_index=True)[1]
    return network.router_slice[first_router]


def build_router_matrix(demands: Demands, topology: Topology) -> FloatArray:
    """Return Gbps[router, (class,) site], without the traffic of a site to itself."""
    demands = split_demands(demands.select_pairs(demands.source != demands.target), topology)
    return demands.to_dense(topology.site_count, topology.router_count)
