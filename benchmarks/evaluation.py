"""CPU time and memory of `geltrun verify` per cycle, on logs like those of a cluster of machines.

In a simulation all routers refit at the same instant, and none logs link readings. So its logs
are copied with a clock offset for each router, heartbeats, and a reading every 2.5 s.
"""

import argparse
import dataclasses
import heapq
import os
import shutil
import subprocess
import sys
from collections.abc import Iterator, Sequence
from operator import attrgetter
from pathlib import Path

import joblib
import msgspec
import numpy as np
from tabulate import tabulate

from benchmarks.commands import run_geltrun
from benchmarks.fault_events import find_boundary_links, find_nearest_routers
from benchmarks.workloads import find_site_slices
from geltrun.lab.generator.dynamics import add_shift
from geltrun.lab.simulation.runner import simulate_scenario
from geltrun.model.deployment import Network
from geltrun.model.events import Event, Heartbeat, LinkLoadChanged, NodesStopped
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ShareMode
from geltrun.ops.formats.scenario import read_scenario, write_scenario
from geltrun.storage.deployment import read_deployment, read_network
from geltrun.storage.event_log import HEARTBEAT_INTERVAL_S, EventLogWriter, read_events
from geltrun.storage.run_directory import RunDirectory
from geltrun.te.parallel import create_parallel

MAX_CLOCK_OFFSET_S = 0.002
READING_INTERVAL_S = 2.5  # a router logs one every 5 s during changes, and the settled ones


def add_group_cut(scenario: Scenario) -> Scenario:
    """Take down a shared-risk group of about 30 links, from second 155 for one cycle."""
    links = min(scenario.topology.group_links.values(), key=lambda each: abs(len(each) - 30))
    faults = tuple(Fault(FaultKind.LINK_DOWN, link, 0, 1, offset_s=155.0) for link in links)
    return dataclasses.replace(scenario, faults=faults)


def add_large_faults(scenario: Scenario, network: Network) -> Scenario:
    """Add a shift between slices, a power loss of 2% of the routers and a partition of a quarter.

    The shift lasts from 0.7 to 1.4 cycles. The faults start in cycle 0 and end in cycle 1.
    """
    topology, traffic, rng = scenario.topology, scenario.traffic, np.random.default_rng(101)
    factor = np.where(find_site_slices(network)[traffic.source] % 4 == 0, 1.6, 0.8)
    scenario = add_shift(scenario, factor / np.average(factor, weights=traffic.rate_gbps[0]), 0.7)
    sites = rng.choice(topology.router_count, max(topology.router_count // 50, 1), replace=False)
    links = find_boundary_links(
        topology, find_nearest_routers(topology, 0, topology.site_count // 4)
    )
    faults = (
        *(Fault(FaultKind.ROUTER_POWER_LOSS, site, 0, 1, offset_s=80.0) for site in sites.tolist()),
        *(Fault(FaultKind.LINK_DOWN, link, 0, 1, offset_s=240.0) for link in links),
    )
    return dataclasses.replace(scenario, faults=scenario.faults + faults)


def write_simulation(directory: RunDirectory, arguments: argparse.Namespace) -> None:
    """Simulate the peak with rows of 30 s."""
    cycle_count, worker_count = arguments.cycles, arguments.workers
    options = "--seed", 101, "--cycles", cycle_count, "--hold-peak", "--rows-per-cycle", 10
    run_geltrun("generate", arguments.preset, directory.scenario_directory, *options)
    paths = directory.scenario_directory, directory.deployment_directory
    run_geltrun("provision", *paths, "--training-samples", 8, "--workers", worker_count)
    scenario, deployment = add_group_cut(read_scenario(paths[0])), read_deployment(paths[1])
    if arguments.large_faults:
        scenario = add_large_faults(scenario, deployment.network)
    write_scenario(scenario, paths[0])
    settings = ClusterSettings(share_mode=ShareMode.DYNAMIC)
    simulate_scenario(
        scenario, deployment, settings, cycle_count, directory, worker_count=worker_count
    )


def generate_readings(
    network: Network, site: int, delivered_gbps: float, end_s: float
) -> Iterator[Event]:
    """The loads are random: their number decides the cost, and their values do not."""
    topology, rng = network.topology, np.random.default_rng(site)
    capacity_gbps = topology.compute_arc_capacity()[topology.find_outgoing_arcs(site)]
    for time_s in np.arange(0.0, end_s, READING_INTERVAL_S).tolist():
        load_gbps = rng.uniform(
            0, capacity_gbps / network.slice_count, (network.slice_count, len(capacity_gbps))
        )
        yield LinkLoadChanged(
            time_s, capacity_gbps, load_gbps, 0 * load_gbps, delivered_gbps, load_gbps[0]
        )
        if time_s % HEARTBEAT_INTERVAL_S == 0:
            yield Heartbeat(time_s)


def copy_log(source: Path, target: Path, added: Iterator[Event], offset_s: float) -> None:
    writer = EventLogWriter(target)
    for event in heapq.merge(read_events(source), added, key=attrgetter("time_s")):
        writer.append(msgspec.structs.replace(event, time_s=event.time_s + offset_s))


def write_cluster(simulation: RunDirectory, cluster: RunDirectory, worker_count: int) -> None:
    shutil.copytree(simulation.scenario_directory, cluster.scenario_directory)
    shutil.copytree(simulation.deployment_directory, cluster.deployment_directory)
    manifest, network = simulation.read_manifest(), read_network(cluster.deployment_directory)
    cluster.write_manifest(dataclasses.replace(manifest, is_simulated=False))
    end_s = manifest.settings.get_cycle_start(manifest.cycle_count)
    traffic = read_scenario(cluster.scenario_directory).traffic
    topology = network.topology
    site_gbps = np.bincount(traffic.target, traffic.rate_gbps.max(axis=0), topology.site_count)
    delivered_gbps = (site_gbps / topology.site_router_count)[topology.router_site]

    def copy_node(source: Path, target: Path) -> None:
        role, _, index = source.stem.partition("-")
        if role != "router":
            return copy_log(source, target, iter(()), 0.0)
        readings = generate_readings(network, int(index), delivered_gbps[int(index)], end_s)
        return copy_log(
            source, target, readings, MAX_CLOCK_OFFSET_S * int(index) / topology.router_count
        )

    create_parallel(worker_count)(
        joblib.delayed(copy_node)(path, cluster.log_directory / path.name)
        for path in simulation.log_directory.glob("*.events")
    )
    EventLogWriter(cluster.get_event_log_path("supervisor-router-0")).append(NodesStopped(end_s))


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="for both runs; an existing one is reused")
    parser.add_argument("--preset", default="growth")
    parser.add_argument("--cycles", type=int, default=2)
    parser.add_argument(
        "--large-faults", action="store_true", help="a shift, a power loss and a partition"
    )
    parser.add_argument("--workers", type=int, default=16, help="verify itself has one")
    arguments = parser.parse_args(argv)
    simulation, cluster = (
        RunDirectory(arguments.directory / name) for name in ("simulation", "cluster")
    )
    if not simulation.root.exists():
        write_simulation(simulation, arguments)
    if not cluster.root.exists():
        write_cluster(simulation, cluster, arguments.workers)
    command = [sys.executable, "-m", "geltrun", "verify", str(cluster.root), "--workers", "1"]
    with subprocess.Popen(command) as process:
        _, _, usage = os.wait4(process.pid, 0)
    cycle_count = cluster.read_manifest().cycle_count
    log_bytes = sum(path.stat().st_size for path in cluster.log_directory.iterdir())
    row = {
        "cycles": cycle_count,
        "log MiB per cycle": round(log_bytes / 2**20 / cycle_count),
        "CPU s per cycle": round((usage.ru_utime + usage.ru_stime) / cycle_count, 2),
        "peak MiB": usage.ru_maxrss // 1024,
    }
    print(tabulate([row], "keys", "github"))


if __name__ == "__main__":
    main()
