"""Fails several machines at once at peak load, and checks what clients saw.

    python -m experiments.promises.drills reboots OUTPUT_DIRECTORY --seed 211

A drill is one scripted combination of faults. With ``--operate``, commands run concurrently.
"""

import argparse
import asyncio
import math
import random
import shutil
import sys
import time
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from dataclasses import replace
from pathlib import Path

import numpy as np
import psutil
from scipy.sparse import csr_array
from scipy.sparse.csgraph import breadth_first_order

from experiments.promise_audit import check_record, save_record
from experiments.promises.analysis import LEASE_CYCLES
from experiments.promises.commands import Operator
from experiments.promises.machines import configure_machines, map_stopped_time
from experiments.promises.recording import Action, Record, poll_cluster
from experiments.promises.workload import (
    SHIFT_PERIOD_S,
    add_workload_arguments,
    build_scenario,
    write_workload,
)
from geltrun.lab.generator.dynamics import divide_cycles
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import Fault, FaultKind
from geltrun.node.inventory import get_node_slice

RUN_S = 1200
ROW_S = 10
POLL_INTERVAL_S = 0.2
OBSERVATION_S = 15
SUSPEND_S = 20
# Seconds after the epoch. A link is cut 2 s after each fault of a leader.
LEADER_KILL_S, LEADER_PAUSE_S, SLICE_SHARE_OUTAGE_S, FULL_SHARE_OUTAGE_S = 38, 98, 40, 130
SCHEDULED_FAULT_S = 300
PARTITION_SITE_COUNTS = {40: 5, 160: 10}  # by the seconds after the epoch
PARTITION_S = 60
RANDOM_FAULT_COUNT = 10


class Drills:
    def __init__(self, machines, record, seed):
        self._generator = random.Random(seed)
        self._machines, self._record, self._network = machines, record, machines.network
        self._operator = Operator(machines.directory, record)
        settings = machines.directory.read_manifest().settings
        self._epoch_s, self._cycle_s = settings.epoch_s, settings.cycle_s

    async def reboot_slice_without_one_router(self):
        missing, *others = self._list_nodes(Role.ROUTER, self._find_largest_slice())
        async with self._power_off([missing]):
            await self._reboot_nodes(others)

    async def reboot_slice_without_most_routers(self):
        router, *missing = self._list_nodes(Role.ROUTER, 0)
        async with self._power_off(missing):
            await self._reboot_nodes([router, *self._list_nodes(Role.CONTROLLER, 0)])

    async def reboot_cluster_without_one_router(self):
        *others, missing = self._machines.nodes
        async with self._power_off([missing]):
            await self._reboot_nodes(others)

    async def reboot_router_without_controllers_and_neighbour(self):
        topology = self._network.topology
        async with self._power_off(self._list_nodes(Role.CONTROLLER)):
            async with self._power_off([NodeId(Role.ROUTER, int(topology.arc_head[0]))]):
                await self._reboot_nodes([NodeId(Role.ROUTER, int(topology.arc_tail[0]))])
                routers = self._list_nodes(Role.ROUTER)
                await self._reboot_nodes([r for r in routers if r.index != topology.arc_head[0]])
            await asyncio.sleep(OBSERVATION_S)

    async def step_running_clocks(self):
        nodes = [node for role in Role for node in self._list_nodes(role, 1)]
        for step_s in (20, -3600, 1e9, 0.8):
            async with self._step_clocks(nodes, step_s):
                await asyncio.sleep(OBSERVATION_S / 2)

    async def boot_with_wrong_clocks(self):
        """Each reboot is in another slice, because a link's third failure in a row is damped."""
        for index, step_s in enumerate((3600, -3600, 5)):
            nodes = self._list_nodes(Role.ROUTER, index)[:2]
            nodes += self._list_nodes(Role.CONTROLLER, index)
            async with self._step_clocks(nodes, step_s):
                await self._reboot_nodes(nodes)

    async def pause_router(self):
        async with self._pause_node(NodeId(Role.ROUTER, 0)):
            await asyncio.sleep(OBSERVATION_S)

    async def suspend_machine(self, wall_clock_delay_s=0):
        """As under a hypervisor, no clock counts the time. The wall clock is set afterwards."""
        nodes = self._list_nodes(Role.ROUTER, 2)[:3]
        async with AsyncExitStack() as pauses:
            for node in nodes:
                await pauses.enter_async_context(self._pause_node(node))
            await asyncio.sleep(SUSPEND_S)
            for node in nodes:
                map_stopped_time(self._machines.get_root(node))[0] += SUSPEND_S
            if wall_clock_delay_s:
                async with self._step_clocks(nodes, -SUSPEND_S):
                    await pauses.aclose()
                    await asyncio.sleep(wall_clock_delay_s)
        await asyncio.sleep(OBSERVATION_S)

    async def suspend_machine_with_late_time_service(self):
        await self.suspend_machine(wall_clock_delay_s=OBSERVATION_S)

    async def reboot_router_three_times(self):
        for _ in range(3):
            await self._reboot_nodes(self._list_nodes(Role.ROUTER, 0)[-1:])

    async def restore_from_before_migration(self):
        routers = self._list_nodes(Role.ROUTER, 1)
        nodes = routers + self._list_nodes(Role.CONTROLLER, 1)
        await self._back_up_disks(nodes)
        target = self._machines.directory.root.parent / "shifted-deployment"
        for step in ("prepare", "commit", "finish"):
            await self._operator.repeat_command(f"migrate {step} --to", str(target))
        await self._reboot_nodes(routers[-1:], "restore_store")
        await self._operator.repeat_command("circuit resize --capacity-gbps=10", 5)
        await self._reboot_nodes(nodes, "restore_store")
        await self._reboot_nodes(nodes[1:], "wipe_store")

    async def restore_frozen_slice_with_drained_site(self):
        topology, slice_index = self._network.topology, self._find_largest_slice()
        routers = self._list_nodes(Role.ROUTER, slice_index)
        nodes = routers + self._list_nodes(Role.CONTROLLER, slice_index)
        site_name = topology.site_names[np.bincount(topology.arc_head_site).argmax()]
        await self._back_up_disks(nodes)
        await self._operator.repeat_command("drain --site", site_name)
        await self._operator.repeat_command("freeze --slice", slice_index)
        await self._reboot_nodes(routers[:1], "restore_store")
        await self._reboot_nodes(nodes, "restore_store")
        async with self._power_off(routers[:1]):
            await self._reboot_nodes(nodes[1:], "wipe_store")
        await asyncio.sleep(OBSERVATION_S)
        await self._operator.repeat_command("unfreeze --slice", slice_index)
        await self._operator.repeat_command("undrain --site", site_name)

    async def kill_leaders(self):
        await self._sleep_until(LEADER_KILL_S)
        async with self._power_off(self._list_leaders()):
            await asyncio.sleep(2 * OBSERVATION_S)

    async def pause_leader(self):
        await self._sleep_until(LEADER_PAUSE_S)
        slice_index = self._network.router_slice[0]
        async with self._pause_node(self._list_leaders()[slice_index]):
            await asyncio.sleep(2 * OBSERVATION_S)

    async def kill_leaders_with_router(self):
        async with self._power_off([*self._list_leaders(), NodeId(Role.ROUTER, 3)]):
            await asyncio.sleep(OBSERVATION_S)

    async def reboot_in_share_outages(self):
        for start_s in (SLICE_SHARE_OUTAGE_S, FULL_SHARE_OUTAGE_S):
            await self._sleep_until(start_s + 5)
            for slice_index in (0, 1, 0):
                await self._reboot_nodes(self._list_nodes(Role.ROUTER, slice_index)[-1:])
        await self._sleep_until(FULL_SHARE_OUTAGE_S + SCHEDULED_FAULT_S + 2 * OBSERVATION_S)

    async def fail_nodes_in_partitions(self):
        for start_s in PARTITION_SITE_COUNTS:
            await self._sleep_until(start_s + OBSERVATION_S)
            async with self._power_off(self._list_leaders()):
                await self._reboot_nodes([NodeId(Role.ROUTER, 0)])
            await self._sleep_until(start_s + PARTITION_S)

    async def fail_random_machines(self):
        """Overlap an outage or pause of some nodes with a reboot or disk loss of others."""
        generator, routers = self._generator, self._list_nodes(Role.ROUTER)
        nodes = routers + self._list_nodes(Role.CONTROLLER)
        await self._back_up_disks(nodes)
        for _ in range(RANDOM_FAULT_COUNT):
            paused, missing, *others = generator.sample(nodes, generator.choice((3, 5, 10)))
            name = generator.choice(("power_loss", "restore_store", "wipe_store"))
            async with self._pause_node(paused), self._power_off([missing]):
                await asyncio.sleep(generator.uniform(0, 4))
                await self._reboot_nodes(others, name)
            await asyncio.sleep(generator.uniform(3, OBSERVATION_S))

    async def reboot_routers_until_leases_end(self):
        async with self._power_off(self._list_nodes(Role.CONTROLLER, 1)):
            for _ in range(6):
                await self._reboot_nodes([self._generator.choice(self._list_nodes(Role.ROUTER, 1))])

    async def fail_siblings_on_safe_plans(self):
        """Siblings inherit allowances. One router is still down when the controllers return."""
        topology, generator = self._network.topology, self._generator
        is_redundant = topology.site_router_count[topology.router_site] > 1
        routers = [node for node in self._list_nodes(Role.ROUTER) if is_redundant[node.index]]
        async with AsyncExitStack() as last_outage:
            async with self._power_off(self._list_nodes(Role.CONTROLLER)):
                await asyncio.sleep(LEASE_CYCLES * self._cycle_s)
                for start_fault in (self._pause_node, lambda node: self._power_off([node])) * 2:
                    async with start_fault(generator.choice(routers)):
                        await asyncio.sleep(OBSERVATION_S / 2)
                    await asyncio.sleep(OBSERVATION_S / 2)
                await last_outage.enter_async_context(self._power_off([generator.choice(routers)]))
                await asyncio.sleep(OBSERVATION_S / 2)
            await asyncio.sleep(OBSERVATION_S / 2)

    async def kill_solvers(self):
        """Kill every relay's solver just before a shift. No node fails, so nothing is excused."""
        await self._sleep_until(SHIFT_PERIOD_S - 1)
        for process in self._list_solvers():
            process.kill()
        await asyncio.sleep(3 * OBSERVATION_S)

    async def pause_solver(self):
        """Stop the solvers of one slice before a shift, for half of the time until the next one."""
        await self._sleep_until(2 * SHIFT_PERIOD_S - 1)
        processes = self._list_solvers(1)
        for process in processes:
            process.suspend()
        await asyncio.sleep(SHIFT_PERIOD_S / 2)
        for process in processes:
            with suppress(psutil.NoSuchProcess):  # Its router may have replaced it.
                process.resume()

    def _list_solvers(self, slice_index=None):
        routers = map(self._machines.get_process, self._list_nodes(Role.ROUTER, slice_index))
        processes = [child for router in routers for child in router.children()]
        if not processes:
            raise RuntimeError(f"no router has a solver process (slice_index={slice_index})")
        return processes

    async def _sleep_until(self, offset_s):
        await asyncio.sleep(self._epoch_s + offset_s - time.time())

    def _find_largest_slice(self):
        return int(np.bincount(self._network.router_slice).argmax())

    def _list_nodes(self, role, slice_index=None):
        nodes = (node for node in self._machines.nodes if node.role is role)
        return [n for n in nodes if slice_index in (None, get_node_slice(self._network, n))]

    def _list_leaders(self):
        return [
            node
            for node in self._list_nodes(Role.CONTROLLER)
            if not next(c.reply for c in reversed(self._record.polls[node]) if c.reply).is_standby
        ]

    @asynccontextmanager
    async def _power_off(self, nodes, name="power_loss"):
        start_s = time.time()
        await self._machines.kill_nodes(nodes)
        for node in nodes:
            if node.role is Role.ROUTER:
                self._machines.get_host_faults(node).discard_unsynced_writes()
        yield
        for node in nodes:
            self._record.faults.append(Action(name, node, start_s, time.time()))
            await asyncio.to_thread(self._machines.start_node, node)

    @asynccontextmanager
    async def _pause_node(self, node):
        start_s = time.time()
        self._machines.get_process(node).suspend()
        yield
        self._machines.get_process(node).resume()
        self._record.faults.append(Action("pause_process", node, start_s, time.time()))

    @asynccontextmanager
    async def _step_clocks(self, nodes, step_s):
        """A step is not recorded as a fault, because it excuses nothing."""
        for node in nodes:
            self._machines.get_host_faults(node).step_wall_clock(step_s)
        yield
        for node in nodes:
            self._machines.get_host_faults(node).step_wall_clock(-step_s)

    async def _back_up_disks(self, nodes):
        for node in nodes:
            root = self._machines.get_root(node)
            shutil.rmtree(root.with_suffix(".backup"), ignore_errors=True)
            async with self._pause_node(node):
                shutil.copytree(root, root.with_suffix(".backup"), symlinks=True)

    async def _reboot_nodes(self, nodes, name="power_loss"):
        async with self._power_off(nodes, name):
            for root in map(self._machines.get_root, nodes):
                if name == "restore_store":
                    shutil.rmtree(root)
                    shutil.copytree(root.with_suffix(".backup"), root, symlinks=True)
                elif name == "wipe_store":
                    shutil.rmtree(root / "data")
                    shutil.rmtree(root / "migration", ignore_errors=True)
            await asyncio.sleep(3)
        await asyncio.sleep(OBSERVATION_S)


SUITES = {
    "reboots": [
        Drills.reboot_slice_without_one_router,
        Drills.reboot_slice_without_most_routers,
        Drills.reboot_cluster_without_one_router,
        Drills.reboot_router_without_controllers_and_neighbour,
        Drills.step_running_clocks,
        Drills.boot_with_wrong_clocks,
    ],
    "suspends": [
        Drills.reboot_router_three_times,
        Drills.pause_router,
        Drills.suspend_machine,
        Drills.suspend_machine_with_late_time_service,
    ],
    "disks": [Drills.restore_from_before_migration, Drills.restore_frozen_slice_with_drained_site],
    "random": [Drills.fail_random_machines, Drills.reboot_routers_until_leases_end],
    "partitions": [Drills.fail_nodes_in_partitions],  # in cycles of at most PARTITION_S
    "standbys": [Drills.kill_leaders, Drills.pause_leader, Drills.kill_leaders_with_router],
    "outages": [Drills.reboot_in_share_outages],
    "siblings": [Drills.fail_siblings_on_safe_plans],  # needs --routers, and short cycles
    "solvers": [Drills.kill_solvers, Drills.pause_solver],
}
CONTROLLERS_PER_SLICE = {"standbys": 3, "random": 2, "partitions": 2}


def list_scheduled_faults(scenario, suite):
    """Return the link cuts and share outages of ``suite``, which the replayers inject."""

    def build_fault(kind, target, start_s, duration_s=SCHEDULED_FAULT_S):
        cycle, offset_s = divmod(start_s, int(scenario.cycle_s))
        end_cycle = cycle + math.ceil(duration_s / scenario.cycle_s)
        return Fault(kind, int(target), cycle, end_cycle, offset_s=float(offset_s))

    topology, slices = scenario.topology, range(scenario.slice_count)
    if suite == "partitions":
        graph = csr_array((np.ones(topology.arc_count), (topology.arc_tail, topology.arc_head)))
        rank = np.argsort(breadth_first_order(graph, 0, return_predecessors=False))
        link_ranks = rank[[topology.link_source, topology.link_target]]
        return tuple(
            build_fault(FaultKind.LINK_DOWN, link, start_s, PARTITION_S)
            for start_s, site_count in PARTITION_SITE_COUNTS.items()
            for link in np.flatnonzero((link_ranks < site_count).sum(axis=0) == 1)
        )
    if suite == "outages":
        return (
            build_fault(FaultKind.SHARE_OUTAGE, 0, SLICE_SHARE_OUTAGE_S),
            *(build_fault(FaultKind.SHARE_OUTAGE, index, FULL_SHARE_OUTAGE_S) for index in slices),
        )
    if suite != "standbys":
        return ()
    arcs = np.flatnonzero(topology.arc_tail == 0)
    return tuple(
        build_fault(FaultKind.LINK_DOWN, link, start_s + 2)
        for arc, start_s in zip(arcs, (LEADER_KILL_S, LEADER_PAUSE_S), strict=False)
        for link in np.flatnonzero((topology.link_arcs == arc).any(axis=1))
    )


async def run_drills(machines, record, arguments):
    directory, drills = machines.directory, Drills(machines, record, arguments.seed)
    for node in machines.nodes:
        machines.start_node(node)
    await asyncio.sleep(directory.read_manifest().settings.epoch_s + OBSERVATION_S - time.time())
    async with asyncio.TaskGroup() as group:
        clients = [poll_cluster(directory, machines.network, record, POLL_INTERVAL_S)]
        if arguments.operate:
            slices, generator = range(machines.network.slice_count), random.Random(arguments.seed)
            target = arguments.output_directory / "shifted-deployment"
            clients.append(Operator(directory, record).send_commands(slices, generator, target))
        tasks = [group.create_task(client) for client in clients]
        await asyncio.sleep(OBSERVATION_S)
        for run_drill in SUITES[arguments.suite]:
            start_s = time.time()
            await run_drill(drills)
            await asyncio.sleep(OBSERVATION_S)
            record.drills.append(Action(run_drill.__name__, "", start_s, time.time()))
            print(f"{run_drill.__name__} is complete", flush=True)
        for task in tasks:
            task.cancel()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("suite", choices=SUITES)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--operate", action="store_true", help="drain, freeze and migrate")
    parser.add_argument("--no-shifts", action="store_true", help="so that only faults lose traffic")
    parser.add_argument("--seed", type=int, default=211)
    parser.add_argument("--cycle-seconds", type=int, choices=(20, 30, 60, 300), default=300)
    add_workload_arguments(parser)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True)
    cycle_s = arguments.cycle_seconds
    scenario = build_scenario(arguments.seed, RUN_S // cycle_s, float(cycle_s), arguments.routers)
    scenario = replace(scenario, faults=list_scheduled_faults(scenario, arguments.suite))
    scenario = divide_cycles(scenario, cycle_s // ROW_S)
    options = {"has_shifts": not arguments.no_shifts, "has_policy": arguments.policy}
    write_workload(scenario, arguments.output_directory, **options)
    record = Record(is_passive=False)
    instance_count = CONTROLLERS_PER_SLICE.get(arguments.suite, 1)
    with configure_machines(arguments.output_directory, instance_count) as machines:
        try:
            asyncio.run(run_drills(machines, record, arguments))
        finally:
            save_record(machines.directory, record)
    return check_record(machines.directory, record)


if __name__ == "__main__":
    sys.exit(main())
