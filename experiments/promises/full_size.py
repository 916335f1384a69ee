"""Audits `backbone` with several routers per site, classes, a policy, standbys and TLS.

    python -m experiments.promises.full_size prepare OUTPUT_DIRECTORY --seed 7101
    python -m experiments.promises.full_size run OUTPUT_DIRECTORY
    python -m experiments.promises.full_size run OUTPUT_DIRECTORY --reference
    python -m experiments.promises.full_size_checks OUTPUT_DIRECTORY

Three supervisors run the routers, leaders and standbys. No command is forced. The reference run
has the first cycles without their controller faults. See journal/final-audit-of-0-7.md.
"""

import argparse
import asyncio
import multiprocessing
import pickle
import random
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from dataclasses import replace
from pathlib import Path

import numpy as np
import psutil

from benchmarks.fault_events import find_boundary_links
from experiments.promises.commands import GELTRUN, Operator
from experiments.promises.policies import add_tags, write_policies
from experiments.promises.recording import Record, poll_cluster
from geltrun.lab.generator.classes import assign_classes
from geltrun.lab.generator.presets import generate_scenario
from geltrun.lab.supervisor.local_run import reserve_loopback_ports
from geltrun.model.node import Role
from geltrun.model.scenario import Fault, FaultKind
from geltrun.node.frames.sockets import raise_descriptor_limit
from geltrun.node.inventory import list_nodes
from geltrun.ops.formats.scenario import write_scenario
from geltrun.storage.deployment import read_network
from geltrun.storage.run_directory import RunDirectory

CYCLE_S, CYCLE_COUNT, REFERENCE_CYCLE_COUNT = 45, 17, 4
SHIFTED_CYCLES, SHIFT_FACTORS = slice(9, 15), (1.3, 0.7)  # of the even and the odd slices
UNCONTROLLED_SLICE, FROZEN_SLICE, REGION_FRACTION = 0, 6, 0.07
# Shard 0 has the controllers, and the routers that fail outside a region.
POLL_INTERVALS_S, INTENT_POLL_INTERVAL_S = (0.4, 2.0, 2.0), 6.0  # [shard]
START_DELAY_S, COMMAND_ATTEMPT_COUNT, MIN_AVAILABLE_GIB = 50, 3, 4
ROUTER_HOST, *CONTROLLER_HOSTS = (f"127.0.2.{index}" for index in range(1, 4))


def find_region(topology, longitude_sign):
    """Return the routers of the most eastern sites, or with a sign of -1 the most western."""
    order = np.argsort(-longitude_sign * topology.longitude)
    is_included = topology.site_router_count[order].cumsum() <= (
        REGION_FRACTION * topology.router_count
    )
    return np.flatnonzero(np.isin(topology.router_site, order[is_included])).tolist()


def list_redundant_routers(network, slice_index):
    """Return one router of each of the slice's sites that have several, the largest site first."""
    topology = network.topology
    routers = {topology.router_site[r]: r for r in network.find_slice_routers(slice_index)}
    sites = sorted(routers, key=lambda site: -topology.site_router_count[site])
    return [int(routers[site]) for site in sites if topology.site_router_count[site] > 1]


def list_faults(network, seed):
    topology, generator, faults = network.topology, random.Random(seed), []

    def add_faults(kind, targets, start_s, end_s, instance=0):
        (cycle, offset_s), (end_cycle, end_offset_s) = (
            divmod(t, CYCLE_S) for t in (start_s, end_s)
        )
        times = {"offset_s": float(offset_s), "end_offset_s": float(end_offset_s)}
        faults.extend(
            Fault(kind, int(target), cycle, end_cycle, instance=instance, **times)
            for target in targets
        )

    def draw_routers(*slices):
        return [generator.choice(network.find_slice_routers(index)) for index in slices]

    power_loss, hubs = FaultKind.ROUTER_POWER_LOSS, list_redundant_routers(network, 0)
    for instance in range(len(CONTROLLER_HOSTS)):
        add_faults(FaultKind.CONTROLLER_KILL, [UNCONTROLLED_SLICE], 35, 215, instance)
    add_faults(FaultKind.CONTROLLER_PAUSE, [1], 55, 85)
    add_faults(FaultKind.CONTROLLER_PARTITION, [2], 100, 130)
    add_faults(FaultKind.CONTROLLER_ROGUE, [3], 135, 160)
    add_faults(power_loss, hubs[:1], 65, 83)  # Its siblings inherit while plans are in force.
    add_faults(power_loss, hubs[-1:], 188, 203)  # They inherit on safe plans.
    cut = min(topology.group_links.values(), key=lambda links: abs(len(links) - 20))
    add_faults(FaultKind.LINK_DOWN, cut, 382, 412)
    add_faults(power_loss, list_redundant_routers(network, 5)[:1], 390, 410)
    add_faults(FaultKind.ROUTER_DISK_LOSS, draw_routers(4), 425, 428)
    add_faults(FaultKind.ROUTER_PAUSE, draw_routers(7), 440, 455)
    add_faults(FaultKind.CONTROLLER_KILL, [4], 465, 495)
    add_faults(FaultKind.ROUTER_RESTART, draw_routers(1, 4, FROZEN_SLICE), 468, 473)
    add_faults(power_loss, find_region(topology, 1), 505, 535)
    add_faults(
        FaultKind.LINK_DOWN, find_boundary_links(topology, find_region(topology, -1)), 590, 615
    )
    add_faults(FaultKind.SHARE_OUTAGE, [2], 675, 705)
    return tuple(faults)


def prepare_inputs(root, seed, router_count):
    root.mkdir(parents=True)
    options = {"hold_peak": True, "router_count": router_count}
    scenario = add_tags(assign_classes(generate_scenario("backbone", seed, CYCLE_COUNT, **options)))
    write_policies(scenario, root / "policy.toml", root / "unused-policy.toml")
    write_scenario(scenario, root / "scenario")
    command = [*GELTRUN, "provision", "scenario", "deployment", "--policy=policy.toml"]
    subprocess.run(command, cwd=root, check=True)
    network, topology = read_network(root / "deployment"), scenario.topology
    site_factor = np.empty(topology.site_count)
    site_factor[topology.router_site] = np.array(SHIFT_FACTORS)[network.router_slice % 2]
    rate_gbps = scenario.traffic.rate_gbps.copy()
    rate_gbps[SHIFTED_CYCLES] *= site_factor[scenario.traffic.source]
    traffic = replace(scenario.traffic, rate_gbps=rate_gbps, interval_s=float(CYCLE_S))
    scenario = replace(scenario, traffic=traffic)
    faults = list_faults(network, seed)
    scenario = replace(scenario, faults=faults, controllers_per_slice=len(CONTROLLER_HOSTS))
    write_scenario(scenario, root / "scenario")
    faults = [f for f in faults if f.start_cycle < REFERENCE_CYCLE_COUNT]
    faults = tuple(fault for fault in faults if fault.kind.role is not Role.CONTROLLER)
    write_scenario(replace(scenario, faults=faults), root / "reference-scenario")


def write_inventory(path, network, inventory):
    """Routers use Unix sockets between each other. Controllers and clients use mutual TLS."""
    rows = ["node,host,port,data_directory"]
    for node in list_nodes(network, len(CONTROLLER_HOSTS)):
        host = CONTROLLER_HOSTS[node.instance] if node.role is Role.CONTROLLER else ROUTER_HOST
        rows.append(f"{node},{host},{inventory.get_entry(node).port},nodes/{node}")
    path.write_text("\n".join(rows))


def record_nodes(directory, shard_index):
    """Poll one shard of the nodes from 10 s before cycle 0 to the last cycle, and save them."""
    manifest, network = directory.read_manifest(), read_network(directory.deployment_directory)
    nodes = [n for n in list_nodes(network, len(CONTROLLER_HOSTS)) if n.role is not Role.REPLAYER]
    record, intervals_s = (
        Record(is_passive=False),
        (POLL_INTERVALS_S[shard_index], INTENT_POLL_INTERVAL_S),
    )
    time.sleep(max(manifest.settings.epoch_s - 10 - time.time(), 0))
    duration_s = manifest.settings.get_cycle_start(manifest.cycle_count) - time.time()
    failing_routers = {f.target for f in directory.read_faults() if f.kind.role is Role.ROUTER}
    failing_routers -= set(find_region(network.topology, 1))
    shard = [n for n in nodes if n.role is Role.CONTROLLER or n.index in failing_routers]
    if shard_index:
        shard = [n for n in nodes if n not in shard][shard_index - 1 :: len(POLL_INTERVALS_S) - 1]
    with suppress(TimeoutError):
        polls = poll_cluster(directory, network, record, *intervals_s, shard)
        asyncio.run(asyncio.wait_for(polls, duration_s))
    save_shard(directory, shard_index, record)


def save_shard(directory, name, record):
    with (directory.root / f"audit-{name}.pickle").open("wb") as file:
        pickle.dump(record, file)


async def send_commands(directory, network, record):
    """Run two operators side by side. Each repeats a command that is refused or times out."""
    operator, topology = Operator(directory, record, is_forced=False), network.topology
    epoch_s = directory.read_manifest().settings.epoch_s

    async def send_with_retries(name, target):
        for _ in range(COMMAND_ATTEMPT_COUNT):
            if await operator.send_command(name, target):
                return

    async def apply_and_reverse(start_s, hold_s, name, target):
        await asyncio.sleep(epoch_s + start_s - time.time())
        await send_with_retries(name, target)
        await asyncio.sleep(hold_s)
        await operator.repeat_command(f"un{name}", target)

    async def drain_routers():
        for start_s, slice_index in ((222, 7), (555, 1)):
            name = topology.router_names[list_redundant_routers(network, slice_index)[-1]]
            await apply_and_reverse(start_s, 45, "drain --router", name)

    async def change_network():
        group = min(topology.group_links, key=lambda name: abs(len(topology.group_links[name]) - 8))
        site = topology.site_names[np.argsort(np.bincount(topology.arc_head_site))[60]]
        await apply_and_reverse(235, 15, "drain --group", group)
        await apply_and_reverse(300, 90, "freeze --slice", FROZEN_SLICE)
        await apply_and_reverse(520, 15, "drain --site", site)
        await send_with_retries("circuit resize --capacity-gbps=10", 20)

    async with asyncio.TaskGroup() as group:
        group.create_task(drain_routers())
        group.create_task(change_network())


async def monitor_memory(settings, cycle_count):
    """Return at the last cycle's end. Raise ``MemoryError`` before the machine has no memory."""
    while (remaining_s := settings.get_cycle_start(cycle_count) - time.time()) > 0:
        if (available_gib := psutil.virtual_memory().available / 2**30) < MIN_AVAILABLE_GIB:
            raise MemoryError(f"{available_gib:.1f} GiB available; expected {MIN_AVAILABLE_GIB}")
        await asyncio.sleep(min(remaining_s, 0.5))


async def operate_cluster(directory, network, record, has_commands):
    manifest = directory.read_manifest()
    async with asyncio.TaskGroup() as group:
        tasks = (
            [group.create_task(send_commands(directory, network, record))] if has_commands else []
        )
        await monitor_memory(manifest.settings, manifest.cycle_count)
        for task in tasks:
            task.cancel()


def run_cluster(root, is_reference):
    name = "reference" if is_reference else "cluster"
    network, directory = read_network(root / "deployment"), RunDirectory(root / name)
    record, context = Record(is_passive=False), multiprocessing.get_context("spawn")
    raise_descriptor_limit()
    with ExitStack() as stack:
        nodes = list_nodes(network, len(CONTROLLER_HOSTS))
        inventory = stack.enter_context(reserve_loopback_ports(nodes))
        write_inventory(root / f"{name}.csv", network, inventory)
        command = ["configure", "reference-scenario" if is_reference else "scenario"]
        command += ["--deployment=deployment", f"--output={name}", f"--inventory={name}.csv"]
        command += [f"--cycles={REFERENCE_CYCLE_COUNT if is_reference else CYCLE_COUNT}"]
        for words in ([*command, f"--start-delay={START_DELAY_S}"], ["certify", name, "authority"]):
            subprocess.run([*GELTRUN, *words], cwd=root, check=True, stdout=subprocess.DEVNULL)
        for host in (ROUTER_HOST, *CONTROLLER_HOSTS):
            command = [*GELTRUN, "start", directory.root, f"--host={host}"]
            supervisor = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
            stack.callback(supervisor.terminate)
        recorders = [
            context.Process(target=record_nodes, args=(directory, index), daemon=True)
            for index in range(len(POLL_INTERVALS_S))
        ]
        for recorder in recorders:
            recorder.start()
        asyncio.run(operate_cluster(directory, network, record, not is_reference))
    save_shard(directory, "commands", record)
    for recorder in recorders:
        recorder.join()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=("prepare", "run"))
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=7101)
    parser.add_argument("--routers", type=int, default=230)
    parser.add_argument("--reference", action="store_true", help="without controller faults")
    arguments = parser.parse_args()
    root = arguments.output_directory.resolve()
    if arguments.step == "prepare":
        return prepare_inputs(root, arguments.seed, arguments.routers)
    return run_cluster(root, arguments.reference)


if __name__ == "__main__":
    sys.exit(main())
