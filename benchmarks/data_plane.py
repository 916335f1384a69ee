"""Compares the routers' own link readings with their policies, in the output of `geltrun run`."""

import argparse
import json
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from tabulate import tabulate

from benchmarks.logged_policies import get_router_rates
from geltrun.model.arrays import FloatArray
from geltrun.model.events import ForwardingChanged, LinkLoadChanged
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import Scenario
from geltrun.ops.formats.scenario import read_scenario
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RunDirectory

SAMPLES_PER_CYCLE = 50
SETTLED_ERROR = 1e-6  # of an arc's capacity


@dataclass(frozen=True)
class RouterHistory:
    changes: list[ForwardingChanged]
    readings: list[LinkLoadChanged]

    @classmethod
    def from_log(cls, directory: RunDirectory, site: int) -> "RouterHistory":
        events = list(read_events(directory.get_event_log_path(NodeId(Role.ROUTER, site))))
        return cls(
            [event for event in events if isinstance(event, ForwardingChanged)],
            [event for event in events if isinstance(event, LinkLoadChanged)],
        )


@dataclass
class LoadComparison:
    """Outside mode budgeted, and after a failure, drops make the two differ for good reason."""

    measured_gbps: FloatArray  # [sample, arc], by the routers' readings
    expected_gbps: FloatArray  # [sample, arc], by the policies, without delay or drops
    max_utilization: float = 0.0  # over every reading
    max_policer_drop_gbps: float = 0.0
    reading_count: int = 0
    change_counts: Counter[str] = field(default_factory=Counter)  # by kind


def compare_loads(directory: RunDirectory, scenario: Scenario) -> LoadComparison:
    manifest, topology = directory.read_manifest(), scenario.topology
    settings = manifest.settings
    samples = np.arange(manifest.cycle_count * SAMPLES_PER_CYCLE)
    sample_s = settings.epoch_s + (samples + 0.5) * settings.cycle_s / SAMPLES_PER_CYCLE
    result = LoadComparison(*np.zeros((2, len(samples), topology.arc_count)))
    for site in range(topology.router_count):
        history = RouterHistory.from_log(directory, site)
        load_gbps = np.array([each.slice_load_gbps.sum(axis=0) for each in history.readings])
        capacity_gbps = np.array([each.capacity_gbps for each in history.readings])
        utilization = load_gbps[capacity_gbps > 0] / capacity_gbps[capacity_gbps > 0]
        result.max_utilization = utilization.max(initial=result.max_utilization)
        drop_gbps = max(each.policer_drop_gbps.sum() for each in history.readings)
        result.max_policer_drop_gbps = max(result.max_policer_drop_gbps, drop_gbps)
        result.reading_count += len(history.readings)
        result.change_counts.update(each.kind for each in history.changes)
        reading_index = np.searchsorted([each.time_s for each in history.readings], sample_s) - 1
        result.measured_gbps[:, topology.find_outgoing_arcs(site)] = load_gbps[reading_index]

        change_index = np.searchsorted([each.time_s for each in history.changes], sample_s) - 1
        sample_cycle = samples // SAMPLES_PER_CYCLE
        for cycle, index in set(zip(sample_cycle, change_index, strict=True)):
            policies = history.changes[index].policies
            offered_gbps = get_router_rates(scenario, site, cycle * scenario.cycle_s)
            flow_gbps = policies.compute_path_flow(offered_gbps)
            result.expected_gbps[(sample_cycle == cycle) & (change_index == index)] += (
                policies.paths.compute_arc_load(flow_gbps, topology.arc_count)
            )
    return result


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    directory = RunDirectory(parser.parse_args(argv).output_directory)
    manifest, scenario = directory.read_manifest(), read_scenario(directory.scenario_directory)
    result = compare_loads(directory, scenario)
    capacity_gbps = np.maximum(scenario.topology.compute_arc_capacity(), 1e-9)
    error = (np.abs(result.measured_gbps - result.expected_gbps) / capacity_gbps).max(axis=1)
    error = error.reshape(manifest.cycle_count, SAMPLES_PER_CYCLE)
    usage = json.loads(directory.resource_usage_path.read_text())[Role.ROUTER]
    log_bytes = sum(path.stat().st_size for path in directory.log_directory.glob("router-*"))
    router_cycle_count = scenario.topology.router_count * manifest.cycle_count
    rows = {
        "plans per router and cycle": result.change_counts["plan"] / router_cycle_count,
        "refits per router and cycle": result.change_counts["repair"] / router_cycle_count,
        "readings": result.reading_count,
        "highest utilization in any reading": result.max_utilization,
        "highest policer drop of a router (Gbps)": result.max_policer_drop_gbps,
        "largest difference at a cycle's end (of capacity)": error[:, -1].max(),
        "seconds per cycle with any difference": (error > SETTLED_ERROR).mean()
        * manifest.settings.cycle_s,
        "bytes by readings over bytes by policies": result.measured_gbps.sum()
        / result.expected_gbps.sum(),
        "CPU seconds per cycle, all routers, with start-up": usage["cpu_s"] / manifest.cycle_count,
        "largest router, resident (MiB)": usage["max_resident_mib"],
        "all routers, proportional (MiB)": usage["max_total_mib"],
        "event logs per cycle, all routers (MiB)": log_bytes / 2**20 / manifest.cycle_count,
    }
    print(tabulate(rows.items(), ["measure", "value"], "github"))


if __name__ == "__main__":
    main()
