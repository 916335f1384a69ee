"""Delivered traffic while a cluster of processes is short of CPU time, and its recovery.

The cluster runs under ``geltrun start`` on the cores that this process may use. For a while its
processes are then held to fewer of them. Traffic is what the logged policies admit.
"""

import argparse
import math
import os
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import numpy as np
import psutil
from numpy.lib.stride_tricks import sliding_window_view
from tabulate import tabulate

from benchmarks.commands import GELTRUN, run_geltrun
from benchmarks.logged_policies import get_router_rates
from geltrun.lab.supervisor.local_run import reserve_loopback_ports
from geltrun.model import events
from geltrun.model.arrays import FloatArray
from geltrun.model.node import NodeId, Role
from geltrun.model.shares import ShareMode
from geltrun.node.inventory import list_nodes
from geltrun.ops.formats.scenario import read_scenario
from geltrun.storage.deployment import read_network
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RunDirectory

SAMPLE_INTERVAL_S = 0.5
# Traffic has recovered once it stays within one point of its earlier level for 10 s. A later dip,
# such as the one of each cycle's rollout, does not count.
RECOVERY_TOLERANCE = 0.01
RECOVERY_SAMPLE_COUNT = 20


@contextmanager
def start_cluster(arguments: argparse.Namespace) -> Iterator[RunDirectory]:
    nodes, cluster = list_nodes(read_network(arguments.deployment)), arguments.output / "cluster"
    hosts = [f"127.0.0.{2 + index}" for index in range(arguments.machines)]
    inventory_path = arguments.output / "nodes.csv"
    arguments.output.mkdir(parents=True)
    with reserve_loopback_ports(nodes) as inventory, ExitStack() as stack:
        rows = (
            f"{name},{hosts[index % len(hosts)]},{entry.port},nodes/{name}\n"
            for index, (name, entry) in enumerate(inventory.entries.items())
        )
        inventory_path.write_text("node,host,port,data_directory\n" + "".join(rows))
        run_geltrun(
            *("configure", arguments.scenario, "--deployment", arguments.deployment),
            *("--inventory", inventory_path, "--output", cluster, "--shares", arguments.shares),
            *("--cycle-seconds", arguments.cycle_seconds, "--start-delay", arguments.start_delay),
        )
        for host in hosts:
            command = [*GELTRUN, "start", str(cluster), "--host", host]
            supervisor = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
            stack.callback(supervisor.terminate)
        yield RunDirectory(cluster)


def set_cluster_affinity(cores: Sequence[int]) -> None:
    for process in psutil.Process().children(recursive=True):
        with suppress(psutil.NoSuchProcess):
            for thread in process.threads():
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(thread.id, cores)


@contextmanager
def starve_cluster(core_count: int, busy_process_count: int) -> Iterator[None]:
    cores = sorted(os.sched_getaffinity(0))
    with ExitStack() as stack:
        for _ in range(busy_process_count):
            process = stack.enter_context(subprocess.Popen([sys.executable, "-c", "while 1: pass"]))
            stack.callback(process.kill)
        set_cluster_affinity(cores[:core_count])
        yield
    set_cluster_affinity(cores)


def time_static_command(directory: RunDirectory) -> float:
    """Return the duration of ``geltrun shares CLUSTER static``; infinity if it fails."""
    start_s = time.monotonic()
    exit_status = subprocess.call([*GELTRUN, "shares", str(directory.root), "static"])
    return math.inf if exit_status else time.monotonic() - start_s


def select_latest(log: Sequence[events.Event], event_type: type, time_s: FloatArray) -> list:
    """Return the last event of ``event_type`` before each time, or None."""
    selected = [event for event in log if isinstance(event, event_type)]
    counts = np.searchsorted([event.time_s for event in selected], time_s)
    return [selected[count - 1] if count else None for count in counts]


def summarize_logs(
    directory: RunDirectory, start_s: float, end_s: float, stop_s: float
) -> dict[str, object]:
    """The starvation lasted from ``start_s`` to ``end_s``, and the cluster ran until ``stop_s``."""
    settings = directory.read_manifest().settings
    scenario = read_scenario(directory.scenario_directory)
    time_s = np.arange(start_s, stop_s, SAMPLE_INTERVAL_S)
    offered_gbps, admitted_gbps, ungranted_count, dynamic_count = np.zeros((4, len(time_s)))
    lost_count = 0
    for site in range(scenario.topology.router_count):
        event_types = events.ForwardingChanged, events.GrantsChanged, events.NeighbourLost
        log = list(
            read_events(directory.get_event_log_path(NodeId(Role.ROUTER, site)), event_types)
        )
        lost_count += sum(isinstance(event, events.NeighbourLost) for event in log)
        for index, change in enumerate(select_latest(log, events.ForwardingChanged, time_s)):
            cycle = settings.get_cycle(time_s[index])
            offset_s = settings.get_offset(cycle, time_s[index])
            rate_gbps = get_router_rates(scenario, site, cycle * scenario.cycle_s + offset_s)
            offered_gbps[index] += rate_gbps.sum()
            if change:
                admitted_gbps[index] += change.policies.compute_path_flow(rate_gbps).sum()
        for index, grants in enumerate(select_latest(log, events.GrantsChanged, time_s)):
            ungranted_count[index] += not grants or grants.ungranted_arc_count
            dynamic_count[index] += not grants or grants.mode is ShareMode.DYNAMIC

    def compute_delay(is_pending: np.ndarray, since_s: float) -> str:
        last_s = math.inf if is_pending[-1] else time_s[is_pending].max(initial=-math.inf)
        return f"{max(last_s + SAMPLE_INTERVAL_S - since_s, 0.0):.1f}"

    fraction = admitted_gbps / offered_gbps
    min_fraction = sliding_window_view(fraction, RECOVERY_SAMPLE_COUNT).min(axis=1)
    stable_at_s = time_s[np.flatnonzero(min_fraction >= fraction[0] - RECOVERY_TOLERANCE)]
    is_degraded = time_s < stable_at_s[stable_at_s >= end_s].min(initial=math.inf)
    return {
        "admitted before": f"{fraction[0]:.2%}",
        "admitted while starved, mean": f"{fraction[time_s < end_s].mean():.2%}",
        "admitted, lowest": f"{fraction.min():.2%}",
        "admitted at the end": f"{fraction[-1]:.2%}",
        "neighbours declared dead": lost_count,
        "s from the end until traffic is within one point": compute_delay(is_degraded, end_s),
        "s from the end until all grants are current": compute_delay(ungranted_count > 0, end_s),
        "s from the start until all routers are static": compute_delay(dynamic_count > 0, start_s),
    }


def sleep_until(time_s: float) -> None:
    time.sleep(max(time_s - time.time(), 0.0))


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in "scenario", "deployment", "output":
        parser.add_argument(name, type=Path)
    parser.add_argument("--shares", choices=list(ShareMode), default=ShareMode.DYNAMIC)
    parser.add_argument("--machines", type=int, default=1, help="loopback addresses, with hellos")
    parser.add_argument("--cycle-seconds", type=float, default=60.0)
    parser.add_argument("--start-delay", type=float, default=40.0)
    parser.add_argument("--starve-at", type=float, default=20.0, help="seconds into cycle 0")
    parser.add_argument("--starve-seconds", type=float, default=50.0)
    parser.add_argument("--recovery-seconds", type=float, default=45.0)
    parser.add_argument("--cores", type=int, default=1, help="while starved")
    parser.add_argument("--busy-processes", type=int, default=0, help="that share those cores")
    parser.add_argument(
        "--static-after", type=float, help="seconds into the starvation to run `shares static`"
    )
    arguments, results = parser.parse_args(argv), {}
    with start_cluster(arguments) as directory:
        start_s = directory.read_manifest().settings.epoch_s + arguments.starve_at
        sleep_until(start_s)
        with starve_cluster(arguments.cores, arguments.busy_processes):
            if arguments.static_after is not None:
                sleep_until(start_s + arguments.static_after)
                results["s for `shares static`"] = f"{time_static_command(directory):.1f}"
            sleep_until(start_s + arguments.starve_seconds)
        end_s = time.time()
        sleep_until(stop_s := end_s + arguments.recovery_seconds)
    results |= summarize_logs(directory, start_s, end_s, stop_s)
    print(tabulate(results.items(), ["measure", "result"], "github"), flush=True)
    run_geltrun("verify", directory.root)


if __name__ == "__main__":
    main()
