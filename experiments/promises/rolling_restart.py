"""Restarts each router of sites that have several by docs/guides/operations.md, then kills some.

    python -m experiments.promises.rolling_restart OUTPUT_DIRECTORY --seed 701

The loss is the scenario's traffic minus what the routers' polled rates say that they deliver.
"""

import argparse
import asyncio
import random
import subprocess
import sys
import time
from dataclasses import replace
from pathlib import Path

import numpy as np
from tabulate import tabulate

from experiments.promise_audit import save_record
from experiments.promises.commands import GELTRUN
from experiments.promises.machines import configure_machines
from experiments.promises.recording import Action, Record, poll_cluster
from geltrun.lab.generator.presets import generate_scenario
from geltrun.model.ingress import split_demands
from geltrun.model.node import NodeId, Role
from geltrun.ops.formats.scenario import write_scenario

CYCLE_COUNT, CYCLE_S = 60, 20.0
POLL_INTERVAL_S = 0.2
REBOOT_S, OUTAGE_S, OBSERVATION_S = 3, 10, 10


async def run_command(record, *arguments):
    """Return whether the command succeeds."""
    start_s, pipe = time.time(), asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(*GELTRUN, *arguments, stdout=pipe, stderr=pipe)
    _, message = await process.communicate()
    error = f"status {process.returncode}: {message.decode()}" if process.returncode else ""
    record.commands.append(Action(arguments[0], arguments[-1], start_s, time.time(), error))
    return not error


async def reboot_router(machines, record, router, duration_s):
    node, start_s = NodeId(Role.ROUTER, router), time.time()
    await machines.kill_nodes([node])
    await asyncio.sleep(duration_s)
    record.faults.append(Action("kill_process", node, start_s, time.time()))
    await asyncio.to_thread(machines.start_node, node)


async def restart_routers(machines, record, routers, killed_routers):
    directory, names = machines.directory, machines.network.topology.router_names
    for node in machines.nodes:
        machines.start_node(node)
    await asyncio.sleep(directory.read_manifest().settings.get_cycle_start(1) - time.time())
    observer = asyncio.create_task(
        poll_cluster(directory, machines.network, record, POLL_INTERVAL_S)
    )
    await asyncio.sleep(1)
    start_s = time.time()
    await asyncio.sleep(OBSERVATION_S)
    record.drills.append(Action("none", routers[0], start_s, time.time()))
    for router in routers:
        start_s, name = time.time(), names[router]
        if not await run_command(record, "drain", directory.root, "--router", name):
            continue
        await reboot_router(machines, record, router, REBOOT_S)
        while not await run_command(record, "show", directory.root, "router", name):
            await asyncio.sleep(POLL_INTERVAL_S)
        await run_command(record, "undrain", directory.root, "--router", name)
        record.drills.append(Action("drain, reboot, undrain", router, start_s, time.time()))
    await asyncio.sleep(OBSERVATION_S)
    for router in killed_routers:
        start_s = time.time()
        await reboot_router(machines, record, router, OUTAGE_S)
        record.drills.append(Action("unplanned kill", router, start_s, time.time()))
        start_s = time.time()
        await asyncio.sleep(OBSERVATION_S)
        record.drills.append(Action("return", router, start_s, time.time()))
    observer.cancel()


def sample_delivered_gbps(record, times_s):
    """Return the sum over the routers' last polls at ``times_s``; a failed poll counts as 0."""
    total_gbps = np.zeros(len(times_s))
    for node, calls in record.polls.items():
        if node.role is Role.ROUTER:
            gbps = np.array([call.reply.delivered_gbps if call.reply else 0.0 for call in calls])
            total_gbps += gbps[np.searchsorted([c.sent_s for c in calls], times_s) - 1]
    return total_gbps


def print_losses(record, scenario):
    demands = split_demands(scenario.traffic.get_demands(0), scenario.topology)
    router_gbps, rows = np.bincount(demands.source, demands.rate_gbps), []
    for name, router, start_s, end_s, _ in record.drills:
        first, last = (round(each / POLL_INTERVAL_S) for each in (start_s, end_s))
        times_s = (np.arange(first, last) + 0.9) * POLL_INTERVAL_S  # just before the next poll
        lost_gbps = router_gbps.sum() - sample_delivered_gbps(record, times_s)
        parts_gbps = lost_gbps.clip(min=0), (-lost_gbps).clip(min=0)
        seconds = [each.sum() * POLL_INTERVAL_S / router_gbps[router] for each in parts_gbps]
        row = [name, scenario.topology.router_names[router], end_s - start_s, *seconds]
        rows.append([*row, 100 * (1 - lost_gbps.max() / router_gbps.sum())])
    headers = ["Step", "Router", "Duration, s", "Lost, s of its ingress", "Excess, s", "Minimum, %"]
    print(tabulate(rows, headers, "github", floatfmt=".2f"))
    for command in record.commands:
        if command.error and command.name != "show":
            print(f"{command.name} {command.target}: {command.error}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=701)
    parser.add_argument("--routers", type=int, default=24)
    parser.add_argument("--load", type=float, default=0.5, help="of the peak")
    parser.add_argument("--kills", type=int, default=4, help="routers to kill without a drain")
    arguments = parser.parse_args()
    root, record = arguments.output_directory, Record(is_passive=False)
    scenario = generate_scenario(
        "demo",
        arguments.seed,
        cycle_count=1,
        load=arguments.load,
        hold_peak=True,
        router_count=arguments.routers,
    )
    rate_gbps = scenario.traffic.rate_gbps[:1].repeat(CYCLE_COUNT, axis=0)
    traffic = replace(scenario.traffic, rate_gbps=rate_gbps, interval_s=CYCLE_S)
    scenario, topology = replace(scenario, traffic=traffic, faults=()), scenario.topology
    write_scenario(scenario, root / "scenario")
    command = [*GELTRUN, "provision", root / "scenario", root / "deployment"]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    routers = np.flatnonzero(topology.site_router_count[topology.router_site] > 1).tolist()
    killed_routers = random.Random(arguments.seed).sample(routers, arguments.kills)
    with configure_machines(root) as machines:
        try:
            asyncio.run(restart_routers(machines, record, routers, killed_routers))
        finally:
            save_record(machines.directory, record)
    print_losses(record, scenario)
    sys.stdout.flush()
    return subprocess.run([*GELTRUN, "verify", machines.directory.root]).returncode


if __name__ == "__main__":
    sys.exit(main())
