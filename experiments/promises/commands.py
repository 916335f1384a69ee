"""Concurrent operators, who use the command line and repeat each command until it is confirmed."""

import asyncio
import itertools
import sys
import time

from experiments.promises.recording import Action
from geltrun.storage.deployment import read_network

GELTRUN = [sys.executable, "-m", "geltrun"]
HOLD_CYCLES = 3
CIRCUIT_CAPACITY_GBPS = {"circuit resize --capacity-gbps=10": 10.0, "circuit retire": 0.0}


class Operator:
    def __init__(self, directory, record, program=GELTRUN, is_forced=True):
        """Without ``is_forced``, each command prints its prediction to standard output."""
        self._directory, self._record, self._program = directory, record, program
        self._is_forced = is_forced
        self._cycle_s = directory.read_manifest().settings.cycle_s

    async def send_command(self, name, target):
        """Run ``name``, such as "drain --link", on ``target``. Return whether it is confirmed."""
        words = name.split()
        options = [words.pop()] if words[-1].startswith("--") else []
        if self._is_forced and words[0] in ("drain", "circuit", "migrate"):
            options.insert(0, "--force")  # The targets are random, so a change may lose traffic.
        commands, index = self._record.commands, len(self._record.commands)
        commands.append(Action(name, target, time.time(), float("inf"), "no reply"))
        process = await asyncio.create_subprocess_exec(
            *[*self._program, *words, self._directory.root, *options, str(target)],
            stdout=asyncio.subprocess.DEVNULL if self._is_forced else None,
            stderr=asyncio.subprocess.PIPE,
        )
        try:
            _, message = await process.communicate()
        except asyncio.CancelledError:
            process.kill()
            await process.communicate()
            raise
        error = f"status {process.returncode}: {message.decode()}" if process.returncode else ""
        commands[index] = commands[index]._replace(end_s=time.time(), error=error)
        return not error

    async def repeat_command(self, name, target):
        while not await self.send_command(name, target):
            await asyncio.sleep(self._cycle_s / 4)

    async def alternate_commands(self, name, targets, generator, on_confirmed=None):
        """Apply ``name`` to one of ``targets`` and reverse it, forever."""
        while True:
            target = generator.choice(targets)
            if await self.send_command(name, target):
                if on_confirmed:
                    await on_confirmed(target)
                await asyncio.sleep(HOLD_CYCLES * self._cycle_s)
            await self.repeat_command(f"un{name}", target)
            await asyncio.sleep(HOLD_CYCLES * self._cycle_s)

    async def alternate_deployments(self, other_directory, links, generator):
        """Migrate with dynamic shares, and back with static ones, forever.

        Each migration restores a circuit that was resized or retired before it.
        """
        targets = (other_directory, "static"), (self._directory.deployment_directory, "dynamic")
        for deployment_directory, share_mode in itertools.cycle(targets):
            name = generator.choice(list(CIRCUIT_CAPACITY_GBPS))
            await self.repeat_command(name, generator.choice(links))
            await asyncio.sleep(self._cycle_s / 2)
            for step in ("prepare", "commit", "finish"):
                await self.repeat_command(f"migrate {step} --to", str(deployment_directory))
                await asyncio.sleep(self._cycle_s / 4)
            await self.repeat_command("shares", share_mode)
            await asyncio.sleep(self._cycle_s / 2)

    async def send_commands(self, slices, generator, other_directory=None, on_drain=None):
        """Drain links, sites and routers, freeze ``slices`` and migrate, forever."""
        topology = read_network(self._directory.deployment_directory).topology
        links = range(topology.link_count)
        operators = [
            self.alternate_commands("freeze --slice", slices, generator),
            self.alternate_commands("drain --link", links, generator, on_drain),
            self.alternate_commands("drain --site", topology.site_names, generator),
        ]
        is_redundant = topology.site_router_count[topology.router_site] > 1
        if names := list(itertools.compress(topology.router_names, is_redundant)):
            operators.append(self.alternate_commands("drain --router", names, generator))
        if other_directory:
            operators.append(self.alternate_deployments(other_directory, links, generator))
        async with asyncio.TaskGroup() as group:
            for operator in operators:
                group.create_task(operator)
