"""A partition and its heal with TLS and long round trips, on one machine. It needs root.

    python -m experiments.large_cluster.two_regions DIRECTORY [--routers N] [--slices N]

A quarter of the routers and each slice's second controller are in a network namespace of their own,
so most slices get a leader on each side. Each controller shares a core with at most one other, and
the routers get the remaining cores. Other load on the machine saturates those. The output has the
seconds from each heal to the fences and plans of that region, and the changes of leader.
"""

import argparse
import fcntl
import heapq
import json
import multiprocessing
import os
import select
import struct
import subprocess
import sys
import time
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

import numpy as np
import psutil

from benchmarks.commands import GELTRUN, run_geltrun
from experiments.fault_costs.breakdown import format_quantiles
from experiments.large_cluster import drill, machines, timeline
from geltrun.model.node import Role
from geltrun.model.scenario import FaultKind
from geltrun.node.inventory import list_nodes
from geltrun.ops.formats.scenario import read_scenario, write_scenario
from geltrun.storage.deployment import read_network
from geltrun.storage.run_directory import RunDirectory

MAIN_HOST, REGION_HOST, REPLAYER_HOST = HOSTS = "10.9.0.1", "10.9.0.2", "10.9.0.3"
ONE_WAY_DELAY_S = 0.075
PARTITIONS_S, END_S, START_DELAY_S = [(35, 80), (125, 160)], 185, 45
WINDOW_S = 20  # after each heal; a later fence or plan is printed as this
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001


def prepare_cluster(arguments: argparse.Namespace) -> np.ndarray:
    """Return the routers of the region. A drain leaves records of commands, as in the drill."""
    directory = arguments.directory
    scenario_path, deployment = directory / "scenario", directory / "deployment"
    if not deployment.exists():
        options = "--seed", arguments.seed, "--routers", arguments.routers, "--cycles", 4
        run_geltrun("generate", "fleet", scenario_path, *options, "--hold-peak", "--classes")
        scenario = read_scenario(scenario_path)
        drain = drill.Step("drain", FaultKind.ROUTER_DRAIN, [0], 8, 18)
        scenario = replace(
            scenario,
            traffic=replace(scenario.traffic, interval_s=float(drill.CYCLE_S)),
            slice_count=arguments.slices,
            controllers_per_slice=drill.CONTROLLERS_PER_SLICE,
            faults=tuple(drain.list_faults()),
        )
        write_scenario(scenario, scenario_path)
        run_geltrun("provision", scenario_path, deployment)
    network, rows = read_network(deployment), ["node,host,port,data_directory"]
    is_in_region = drill.assign_regions(network.topology) == drill.PARTITIONED_REGION
    nodes = list_nodes(network, controllers_per_slice=drill.CONTROLLERS_PER_SLICE)
    for port, node in enumerate(nodes, machines.FIRST_PORT):
        index = int(is_in_region[node.index]) if node.role is Role.ROUTER else node.instance
        host = REPLAYER_HOST if node.role is Role.REPLAYER else HOSTS[index]
        rows.append(f"{node},{host},{port},nodes/{node}")
    (inventory_path := directory / "inventory.csv").write_text("\n".join(rows) + "\n")
    options = "--inventory", inventory_path, "--deployment", deployment, "--output", arguments.run
    run_geltrun("configure", scenario_path, *options, "--start-delay", START_DELAY_S)
    run_geltrun("certify", arguments.run, f"{arguments.run}-authority")
    return np.flatnonzero(is_in_region)


def create_namespace(stack: ExitStack, host: str) -> tuple[list[str], int]:
    """Return the prefix of a command that runs in it, and the descriptor of its only link."""
    name = f"region{os.getpid()}-{host[-1]}"
    subprocess.run(["ip", "netns", "add", name], check=True)
    stack.callback(subprocess.run, ["ip", "netns", "delete", name], check=True)
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN_NO_PI))
    subprocess.run(["ip", "link", "set", name, "netns", name], check=True)
    commands = f"link set lo up\naddress add {host}/24 dev {name}\n"
    commands += f"link set {name} up mtu 60000 txqueuelen 20000\n"
    subprocess.run(["ip", "-n", name, "-batch", "-"], input=commands, text=True, check=True)
    return ["nsenter", f"--net=/run/netns/{name}"], descriptor


def forward_packets(descriptors: list[int], epoch_s: float) -> None:
    """The replayers stand for the users, so their packets are neither delayed nor lost."""
    packets: list[tuple[float, int, bytes]] = []
    while True:
        timeout_s = max(packets[0][0] - time.time(), 0) if packets else None
        for descriptor in select.select(descriptors, [], [], timeout_s)[0]:
            packet, now_s = os.read(descriptor, 65536), time.time()
            if packet[0] >> 4 != 4:  # IPv6's router solicitations
                continue
            source, target = packet[15] - 1, packet[19] - 1
            if HOSTS.index(REPLAYER_HOST) in (source, target):
                os.write(descriptors[target], packet)
            elif not any(start_s <= now_s - epoch_s < end_s for start_s, end_s in PARTITIONS_S):
                heapq.heappush(packets, (now_s + ONE_WAY_DELAY_S, target, packet))
        while packets and packets[0][0] <= time.time():
            _, target, packet = heapq.heappop(packets)
            os.write(descriptors[target], packet)


def run_cluster(run_directory: Path, slice_count: int) -> None:
    epoch_s = RunDirectory(run_directory).read_manifest().settings.epoch_s
    relay_core, *cores = sorted(os.sched_getaffinity(0))
    controller_cores, router_cores = cores[:slice_count], cores[slice_count:]
    with ExitStack() as stack:
        prefixes, descriptors = zip(*(create_namespace(stack, host) for host in HOSTS), strict=True)
        relay = multiprocessing.Process(target=forward_packets, args=(descriptors, epoch_s))
        relay.start()
        stack.callback(relay.kill)
        os.sched_setaffinity(relay.pid, [relay_core])
        for host, prefix in zip(HOSTS, prefixes, strict=True):
            command = [*prefix, *GELTRUN, "start", run_directory, "--host", host]
            command = ["taskset", "-c", ",".join(map(str, router_cores)), *command]
            stack.callback((supervisor := subprocess.Popen(command, stdout=sys.stderr)).wait)
            stack.callback(supervisor.terminate)
        time.sleep(max(epoch_s - 5 - time.time(), 0))
        for row in json.loads((run_directory / "processes.json").read_text()):
            role, index, instance = f"{row['node']}-0".split("-")[:3]
            core_index = (int(index) + int(instance)) % slice_count
            for thread in psutil.Process(row["pid"]).threads() if role == "controller" else ():
                os.sched_setaffinity(thread.id, [controller_cores[core_index]])
        while (time_s := time.time() - epoch_s) < END_S:
            print(f"{time_s:.0f} s, MiB:", machines.summarize_memory(run_directory), flush=True)
            time.sleep(15)


def print_heals(run_directory: Path, region: np.ndarray) -> None:
    timeline.write_timeline(run_directory)
    with (run_directory / timeline.TIMELINE_NAME).open() as file:
        rows = [line.rstrip("\n").split("\t") for line in file]
    nodes = {f"router-{router}" for router in region}
    for _, healed_at_s in PARTITIONS_S:
        window = [(float(time_s) - healed_at_s, *row) for time_s, *row in rows]
        window = [row for row in window if 0 <= row[0] < WINDOW_S]
        print(f"the heal at {healed_at_s} s; half, 90% and all of the region's routers:")
        for name in "FenceAccepted", "PlanAccepted":
            first_s = {node: time_s for time_s, node, each, _ in reversed(window) if each == name}
            print(f"  {name}", format_quantiles([first_s.get(node, WINDOW_S) for node in nodes]))
        for time_s, node, name, value in window:
            if name == "LeadershipChanged":
                print(f"  {time_s:.1f} s: {node} is a standby: {value}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path)
    parser.add_argument("--routers", type=int, default=400)
    parser.add_argument("--slices", type=int, default=3)
    parser.add_argument("--seed", type=int, default=9784)
    parser.add_argument("--run", type=Path, help="the new cluster; default: DIRECTORY/run")
    arguments = parser.parse_args()
    arguments.run = (arguments.run or arguments.directory / "run").resolve()
    region = prepare_cluster(arguments)
    run_cluster(arguments.run, arguments.slices)
    print_heals(arguments.run, region)


if __name__ == "__main__":
    main()
