"""Upgrades a cluster at peak load by docs/guides/upgrade.md, and checks what clients saw.

python -m experiments.promises.upgrade OLD_GELTRUN_PROGRAM OUTPUT_DIRECTORY --seed 201
"""

import argparse
import asyncio
import sys
import time
from dataclasses import replace
from pathlib import Path

import numpy as np

from experiments.promise_audit import check_record, save_record
from experiments.promises.commands import Operator
from experiments.promises.machines import configure_machines
from experiments.promises.recording import Action, Record, poll_cluster
from experiments.promises.workload import add_workload_arguments, build_scenario, write_workload
from geltrun.model.node import Role
from geltrun.model.software import SOFTWARE_VERSION

CYCLE_COUNT, CYCLE_S = 45, 20.0
POLL_INTERVAL_S = 0.2
UPGRADE_ORDER = Role.CONTROLLER, Role.REPLAYER, Role.ROUTER  # as in the guide
RESTART_TIMEOUT_S = 90


async def wait_for_plans(record, nodes, since_s):
    """Wait until ``nodes`` have replied after ``since_s``, each router with a plan in force."""

    def is_ready(node):
        sent_s, _, reply = record.polls[node][-1]
        is_router = node.role is Role.ROUTER
        return sent_s > since_s and reply and (not is_router or reply.status.kind == "plan")

    async with asyncio.timeout(RESTART_TIMEOUT_S):
        while not all(is_ready(node) for node in nodes if node.role is not Role.REPLAYER):
            await asyncio.sleep(POLL_INTERVAL_S)


def check_router_versions(record):
    """Raise ``RuntimeError`` unless each router's last reply names ``SOFTWARE_VERSION``."""
    for node, polls in record.polls.items():
        reply = next(call.reply for call in reversed(polls) if call.reply)
        if node.role is Role.ROUTER and reply.status.software_version != SOFTWARE_VERSION:
            raise RuntimeError(f"{node} runs {reply.status.software_version} after the upgrade")


def list_equipment_drains(topology):
    """With several routers per site, return the drains of one router and of the smallest group."""
    redundant_routers = np.flatnonzero(topology.site_router_count[topology.router_site] > 1)
    if not len(redundant_routers):
        return []
    group = min(topology.group_links, key=lambda name: len(topology.group_links[name]))
    return [
        ("drain --router", topology.router_names[redundant_routers[-1]]),
        ("drain --group", group),
    ]


async def upgrade_cluster(machines, record, old_program, poll_interval_s):
    directory, network = machines.directory, machines.network
    old_operator, operator = Operator(directory, record, old_program), Operator(directory, record)
    for node in machines.nodes:
        machines.start_node(node, old_program)
    await asyncio.sleep(directory.read_manifest().settings.get_cycle_start(1) - time.time())
    observer = asyncio.create_task(poll_cluster(directory, network, record, poll_interval_s))
    target = str(directory.root.parent / "shifted-deployment")
    for step in ("prepare", "commit", "finish"):
        await old_operator.repeat_command(f"migrate {step} --to", target)
    await old_operator.repeat_command("circuit resize --capacity-gbps=10", 20)
    await old_operator.repeat_command("drain --link", 7)
    await old_operator.repeat_command("drain --site", network.topology.site_names[-1])
    drains = list_equipment_drains(network.topology)
    for name, drain_target in drains:
        await old_operator.repeat_command(name, drain_target)
    await old_operator.repeat_command("freeze --slice", 1)
    await operator.repeat_command("shares", "static")  # The operator's machine is upgraded first.
    await asyncio.sleep(2 * CYCLE_S)
    for index, node in enumerate(sorted(machines.nodes, key=lambda n: UPGRADE_ORDER.index(n.role))):
        start_s = time.time()
        await machines.kill_nodes([node])
        machines.start_node(node)
        await wait_for_plans(record, machines.nodes, time.time())
        record.faults.append(Action("upgrade", node, start_s, time.time()))
        print(f"{node}: {time.time() - start_s:.1f} s", flush=True)
        await asyncio.sleep(3)
        if index == network.topology.site_count // 2:
            await operator.repeat_command("drain --link", 40)
    await asyncio.sleep(CYCLE_S)
    check_router_versions(record)
    await operator.repeat_command("shares", "dynamic")
    await asyncio.sleep(3 * CYCLE_S)
    await operator.repeat_command("unfreeze --slice", 1)
    for name, drain_target in drains:
        await operator.repeat_command(f"un{name}", drain_target)
    await operator.repeat_command("undrain --link", 7)
    await operator.repeat_command("undrain --site", network.topology.site_names[-1])
    await asyncio.sleep(CYCLE_S)
    for step in ("prepare", "commit", "finish"):
        await operator.repeat_command(f"migrate {step} --to", str(directory.deployment_directory))
    await asyncio.sleep(CYCLE_S)
    observer.cancel()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_program")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=201)
    parser.add_argument("--tls", action="store_true", help="also gives each node its own address")
    parser.add_argument("--poll-seconds", type=float, default=POLL_INTERVAL_S)
    add_workload_arguments(parser)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True)
    record, old_program = Record(is_passive=False), [arguments.old_program]
    scenario = build_scenario(arguments.seed, CYCLE_COUNT, CYCLE_S, arguments.routers)
    scenario = replace(scenario, faults=())
    write_workload(scenario, arguments.output_directory, old_program, has_policy=arguments.policy)
    with configure_machines(arguments.output_directory, 1, old_program, arguments.tls) as machines:
        try:
            asyncio.run(upgrade_cluster(machines, record, old_program, arguments.poll_seconds))
        finally:
            save_record(machines.directory, record)
    return check_record(machines.directory, record)


if __name__ == "__main__":
    sys.exit(main())
