"""Faults on the processes of the audit's own cluster."""

import asyncio
import itertools
import json
import resource
import time
from collections import defaultdict
from contextlib import suppress

import psutil

from experiments.promises.recording import Action
from geltrun.model.node import NodeId, Role

PROCESS_FAULTS = ("kill_process", "pause_process")
STORE_FAULTS = ("wipe_store", "corrupt_store", "restore_store")
DISK_FAULTS = ("fail_writes", "restart_without_writes")
NODE_FAULTS = [
    *itertools.product([Role.ROUTER], PROCESS_FAULTS + STORE_FAULTS + DISK_FAULTS),
    *itertools.product([Role.CONTROLLER], PROCESS_FAULTS + DISK_FAULTS),
    *itertools.product([Role.REPLAYER], PROCESS_FAULTS),
    (Role.ROUTER, "restart_controller_during_pause"),
]
DURATION_CYCLES = (0.5, 1.5, 4.5)  # the longest outlasts a lease
MIN_ELECTION_PAUSE_S = 10.0  # a restart, the 3 s wait for the paused router, and one cycle


class FaultInjector:
    def __init__(self, directory, network, record, supervisor_id, generator):
        self._directory, self._generator = directory, generator
        self._network, self._record = network, record
        self._node_locks = defaultdict(asyncio.Lock)
        self._supervisor = psutil.Process(supervisor_id)

    async def inject_faults(self, slice_index, faults, end_s):
        """Apply the iterator ``faults`` to one slice's nodes, one at a time, until ``end_s``."""
        cycle_s, generator = self._directory.read_manifest().settings.cycle_s, self._generator
        while (start_s := time.time()) < end_s - cycle_s:
            role, name = next(faults)
            site = generator.choice(self._network.find_slice_routers(slice_index))
            node = NodeId(role, site if role is Role.ROUTER else slice_index)
            duration_s = min(generator.choice(DURATION_CYCLES) * cycle_s, end_s - start_s)
            await self.inject_fault(name, node, duration_s)
            await asyncio.sleep(generator.uniform(0.2, 1.2) * cycle_s)

    async def inject_fault(self, name, node, duration_s):
        async with self._node_locks[node]:
            start_s = time.time()
            await getattr(self, name)(node, duration_s)
            self._record.faults.append(Action(name, node, start_s, time.time()))

    async def wipe_link_ends(self, slices, link):
        """Wipe, one after the other, the routers in ``slices`` that store a drain of ``link``."""
        topology = self._network.topology
        for site in (topology.link_source[link], topology.link_target[link]):
            if self._network.router_slice[site] in slices:
                await self.inject_fault("wipe_store", NodeId(Role.ROUTER, int(site)), 0)

    async def kill_process(self, node, _duration_s):
        process = await self._find_process(node)
        process.kill()
        while await self._find_process(node) == process:
            await asyncio.sleep(0.005)

    async def pause_process(self, node, duration_s):
        process = await self._find_process(node)
        process.suspend()
        await asyncio.sleep(duration_s)
        process.resume()

    async def wipe_store(self, node, duration_s):
        for path in await self._suspend_store(node):
            path.unlink()
        await self.kill_process(node, duration_s)

    async def restore_store(self, node, duration_s):
        """Copy the store, and replace it with that copy after ``duration_s``."""
        backup = {path: path.read_bytes() for path in await self._suspend_store(node)}
        (await self._find_process(node)).resume()
        await asyncio.sleep(duration_s)
        for path in await self._suspend_store(node):
            path.unlink()
        for path, content in backup.items():
            path.write_bytes(content)
        await self.kill_process(node, duration_s)

    async def restart_controller_during_pause(self, router, duration_s):
        controller = NodeId(Role.CONTROLLER, int(self._network.router_slice[router.index]))
        duration_s = max(duration_s, MIN_ELECTION_PAUSE_S)
        await asyncio.gather(
            self.pause_process(router, duration_s), self.inject_fault("kill_process", controller, 0)
        )

    async def corrupt_store(self, node, duration_s):
        """Overwrite the write-ahead log, and the database from an offset that may be its end."""
        offset = self._generator.choice((0, 60, 4096, 2**40, 2**40))
        for path in await self._suspend_store(node):
            content = path.read_bytes()
            start = offset if path.suffix == ".sqlite" else 0
            path.write_bytes(content[:start] + self._generator.randbytes(len(content[start:])))
        await self.kill_process(node, duration_s)

    async def fail_writes(self, node, duration_s):
        """Set RLIMIT_FSIZE to 0, also for each process that replaces the node's current one."""
        end_s, limits = time.time() + duration_s, resource.getrlimit(resource.RLIMIT_FSIZE)
        while time.time() < end_s:
            with suppress(psutil.NoSuchProcess):
                (await self._find_process(node)).rlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
            await asyncio.sleep(0.05)
        with suppress(psutil.NoSuchProcess):
            (await self._find_process(node)).rlimit(resource.RLIMIT_FSIZE, limits)

    async def restart_without_writes(self, node, duration_s):
        await self.kill_process(node, duration_s)
        await self.fail_writes(node, duration_s)

    async def _suspend_store(self, node):
        (await self._find_process(node)).suspend()
        await asyncio.sleep(0.05)
        return sorted((self._directory.root / "nodes" / str(node)).glob("store.sqlite*"))

    async def _find_process(self, node):
        """Wait for the node's process, and accept only a descendant of the supervisor."""
        while True:
            for entry in json.loads(self._directory.process_list_path.read_text()):
                with suppress(psutil.NoSuchProcess):
                    if entry["node"] == str(node):
                        process = psutil.Process(entry["pid"])
                        if self._supervisor in process.parents():
                            return process
            await asyncio.sleep(0.005)
