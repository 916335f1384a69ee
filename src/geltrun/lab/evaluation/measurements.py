"""Link loads and deliveries as router processes measured them. A simulation has none."""

import itertools
import math
from bisect import bisect_right
from dataclasses import dataclass, field

import msgspec
import numpy as np

from geltrun.lab.dataplane.pacing import MAX_STEP_INTERVAL_S, PROPAGATION_CYCLES
from geltrun.lab.evaluation.conditions import FIRST_SECOND_S, Environment
from geltrun.model.arrays import FloatArray, IntArray, resize_with_zeros
from geltrun.model.events import LinkLoadChanged
from geltrun.model.node import NodeId, Role
from geltrun.model.topology import compute_utilization
from geltrun.ops.history.faults import ROUTER_FAULTS
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RunDirectory


@dataclass(eq=False)
class CycleMeasurement:
    sample_time_s: float
    sample_load_gbps: FloatArray  # [arc]
    peak_utilization: FloatArray  # [arc], without the first second after a failure
    delivered_gbps: float = 0.0  # mean over the cycle
    # The same without the dips that are shorter than a change takes to cross the emulated links.
    sustained_gbps: float = 0.0
    healthy_policer_drop_gbps: float = 0.0
    sites: set[int] = field(default_factory=set)  # whose log has a measurement


def read_measurements(
    run_directory: RunDirectory, environment: Environment, sample_times_s: dict[int, float]
) -> dict[int, CycleMeasurement]:
    """Return the measurements of the consecutive cycles that are keys of ``sample_times_s``."""
    topology, settings = environment.network.topology, environment.settings
    measurements = {
        cycle: CycleMeasurement(time_s, np.zeros(topology.arc_count), np.zeros(topology.arc_count))
        for cycle, time_s in sample_times_s.items()
    }
    since_s = settings.get_cycle_start(min(measurements)) - FIRST_SECOND_S
    until_s = settings.get_cycle_start(max(measurements) + 1)
    for site in range(topology.site_count):
        path = run_directory.get_event_log_path(NodeId(Role.ROUTER, site))
        events = itertools.takewhile(
            lambda event: event.time_s < until_s, read_events(path, [LinkLoadChanged], since_s)
        )
        arcs = topology.find_outgoing_arcs(site)
        records = [_pad_record(e, len(arcs)) for e in events if isinstance(e, LinkLoadChanged)]
        _insert_outages(records, environment, site)
        _add_router_records(measurements, environment, arcs, records)
        time_s = np.maximum.accumulate([record.time_s for record in records])
        delivered_gbps = np.array([0.0, *(record.delivered_gbps for record in records)])
        for cycle, measurement in measurements.items() if records else ():
            measurement.sites.add(site)
            measurement.sustained_gbps += _average_peaks(environment, cycle, time_s, delivered_gbps)
    return measurements


def compute_propagation_time(environment: Environment) -> float:
    """Return the longest time that a change takes to cross the emulated links."""
    max_time_s = MAX_STEP_INTERVAL_S * environment.network.max_segment_depth
    return min(PROPAGATION_CYCLES * environment.settings.cycle_s, max_time_s)


def _average_peaks(
    environment: Environment, cycle: int, time_s: FloatArray, rate_gbps: FloatArray
) -> float:
    """Return the mean of each propagation time's highest rate. Rate ``i`` ends at ``time_s[i]``."""
    settings = environment.settings
    window_count = int(settings.cycle_s / compute_propagation_time(environment))
    start_s, end_s = map(settings.get_cycle_start, (cycle, cycle + 1))
    end_s = min(end_s, environment.end_s)
    indexes = np.searchsorted(time_s, np.linspace(start_s, end_s, window_count + 1), "right")
    return float(np.mean([rate_gbps[i : j + 1].max() for i, j in itertools.pairwise(indexes)]))


def _pad_record(record: LinkLoadChanged, arc_count: int) -> LinkLoadChanged:
    """Append the outgoing arcs that only a larger topology of the run has."""
    arrays = record.capacity_gbps, record.slice_load_gbps, record.policer_drop_gbps
    capacity, load, drop = (resize_with_zeros(array, arc_count) for array in arrays)
    replaced_gbps = resize_with_zeros(record.replaced_gbps, arc_count)
    return LinkLoadChanged(
        record.time_s, capacity, load, drop, record.delivered_gbps, replaced_gbps
    )


def _insert_outages(records: list[LinkLoadChanged], environment: Environment, site: int) -> None:
    """A router's last reading does not hold while it is down."""
    for fault in environment.faults:
        if fault.target == site and fault.kind in ROUTER_FAULTS:
            index = bisect_right(records, fault.start_s, key=lambda record: record.time_s)
            for last in records[index - 1 : index] if index else ():
                no_load_gbps = np.zeros_like(last.slice_load_gbps)
                arrays = last.capacity_gbps, no_load_gbps, no_load_gbps
                records.insert(index, LinkLoadChanged(fault.start_s, *arrays, 0.0))
                if not any(
                    record.time_s <= fault.end_s for record in records[index + 1 : index + 2]
                ):
                    records.insert(index + 1, msgspec.structs.replace(last, time_s=fault.end_s))


def _add_router_records(
    measurements: dict[int, CycleMeasurement],
    environment: Environment,
    arcs: IntArray,
    records: list[LinkLoadChanged],
) -> None:
    settings = environment.settings
    failed_at_s = np.full(len(arcs), -math.inf)  # on the router's own clock, like the loads
    for index, record in enumerate(records):
        failed_at_s[record.capacity_gbps < records[max(index - 1, 0)].capacity_gbps] = record.time_s
        replaced_at_s = records[index + 1].time_s if index + 1 < len(records) else math.inf
        replaced_at_s = min(replaced_at_s, environment.end_s)
        # A rogue plan's flows are still in transit for some hops after the plan is replaced.
        is_rogue = environment.find_rogue_slices(record.time_s)
        is_rogue |= environment.find_rogue_slices(record.time_s - settings.cycle_s / 2)
        load_gbps = record.slice_load_gbps.sum(axis=0) - is_rogue @ record.policer_drop_gbps
        utilization = compute_utilization(load_gbps - record.replaced_gbps, record.capacity_gbps)
        for cycle, measurement in measurements.items():
            start_s = max(record.time_s, settings.get_cycle_start(cycle))
            end_s = min(replaced_at_s, settings.get_cycle_start(cycle + 1))
            if end_s <= start_s:
                continue
            counted_s = np.clip(end_s - failed_at_s - FIRST_SECOND_S, 0.0, end_s - start_s)
            np.maximum.at(measurement.peak_utilization, arcs, utilization * (counted_s > 0))
            dropped_gigabits = float(~is_rogue @ record.policer_drop_gbps @ counted_s)
            measurement.healthy_policer_drop_gbps += dropped_gigabits / settings.cycle_s
            measurement.delivered_gbps += (
                record.delivered_gbps * (end_s - start_s) / settings.cycle_s
            )
            if start_s <= measurement.sample_time_s < end_s:
                measurement.sample_load_gbps[arcs] = record.slice_load_gbps.sum(axis=0)
