"""Kills a router process at random points of an install, and checks the plan that it recovers."""

import argparse
import asyncio
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Sequence
from contextlib import closing, suppress
from dataclasses import dataclass, field, replace
from enum import StrEnum
from pathlib import Path

import grpc
import numpy as np
from tabulate import tabulate
from tqdm import trange

from geltrun.lab.supervisor.local_run import reserve_loopback_ports
from geltrun.lab.supervisor.processes import NodeProcess, ProcessGroup
from geltrun.model.codec import compute_digest
from geltrun.model.deployment import Deployment, RouterConfig
from geltrun.model.errors import RunError
from geltrun.model.events import RouterStarted
from geltrun.model.messages import Fence
from geltrun.model.node import NodeId, Role
from geltrun.model.plan import Plan
from geltrun.model.settings import LEASE_CYCLES, ClusterSettings
from geltrun.node.authentication import Authenticator, write_cluster_key
from geltrun.node.context import STORE_FILE_NAME
from geltrun.node.entry import NodeOptions
from geltrun.node.transport import Connector
from geltrun.protocols.rpc.clients import RouterClient
from geltrun.router.core import build_initial_record
from geltrun.storage.deployment import read_deployment, write_deployment
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RunDirectory, RunManifest
from geltrun.storage.store import SqliteStore

TIMEOUT_S = 60.0
# The kill comes up to this many install times after an acknowledgment, during later installs.
KILL_WINDOW_INSTALLS = 3


class Outcome(StrEnum):
    ACKNOWLEDGED = "recovered the last acknowledged plan"
    IN_FLIGHT = "recovered the whole plan that was in flight"
    LOST = "lost an acknowledged plan"
    TORN = "recovered a plan that was never sent"


@dataclass
class PlanSender:
    """The client, and its record of what it sent and what was acknowledged."""

    config: RouterConfig
    settings: ClusterSettings
    generator: np.random.Generator
    sent_digests: dict[int, str] = field(default_factory=dict)  # by version
    acknowledged_version: int = 0
    install_times_s: list[float] = field(default_factory=list)

    async def install_plan(self, client: RouterClient, boot_nonce: int) -> None:
        plan = self._build_plan(len(self.sent_digests) + 1, boot_nonce)
        self.sent_digests[plan.version] = compute_digest(plan)
        started_s = time.perf_counter()
        reply = await client.send_request(plan, TIMEOUT_S)
        if reply.refusal:
            raise RunError(f"version {plan.version} was refused: {reply.detail}")
        self.acknowledged_version = plan.version
        self.install_times_s.append(time.perf_counter() - started_s)

    async def install_until_killed(
        self, client: RouterClient, boot_nonce: int, process: NodeProcess
    ) -> None:
        async def install_plans() -> None:
            while True:
                await self.install_plan(client, boot_nonce)

        await self.install_plan(client, boot_nonce)
        window_s = KILL_WINDOW_INSTALLS * np.median(self.install_times_s[-20:])
        # A thread, because the event loop rounds its timers to milliseconds.
        killer = threading.Timer(self.generator.uniform(0, window_s), process.kill)
        killer.start()
        installer = asyncio.create_task(install_plans())
        await asyncio.to_thread(process.join)
        # An acknowledgment that is already in the socket must be read before it is judged.
        with suppress(grpc.aio.AioRpcError, TimeoutError):
            await asyncio.wait_for(installer, 0.2)

    def classify_recovery(self, version: int, digest: str) -> Outcome:
        if version < self.acknowledged_version:
            return Outcome.LOST
        if digest != self.sent_digests.get(version):
            return Outcome.TORN
        return Outcome.ACKNOWLEDGED if version == self.acknowledged_version else Outcome.IN_FLIGHT

    def _build_plan(self, version: int, boot_nonce: int) -> Plan:
        """Return the safe plan with new random limits and weights."""
        config, policies = self.config, self.config.safe_routing.policies
        policies = replace(
            policies,
            rate_limit_gbps=self.generator.uniform(0, policies.rate_limit_gbps),
            weight=self.generator.integers(1, 2**12, len(policies.weight), np.uint32),
        )
        cycle = self.settings.get_cycle(time.time())
        lease_end_s = self.settings.get_cycle_start(cycle + LEASE_CYCLES)
        return Plan(
            config.deployment_id,
            config.slice_index,
            config.site,
            election_id=1,
            version=version,
            cycle=cycle,
            bridge_at_s=lease_end_s,
            safe_at_s=lease_end_s,
            boot_nonce=boot_nonce,
            routing=replace(config.safe_routing, policies=policies),
        )


def measure_durability(
    deployment: Deployment, directory: RunDirectory, kill_count: int, seed: int
) -> tuple[Counter[Outcome], list[float]]:
    """Return the outcomes and the install times on the router with the largest safe plan."""
    site = int(np.argmax([len(routing.policies.paths.arc) for routing in deployment.safe_routings]))
    config = deployment.build_router_config(site)
    settings = ClusterSettings(epoch_s=time.time())
    write_deployment(deployment, directory.deployment_directory)
    directory.write_manifest(RunManifest(settings, 1, is_simulated=False))
    write_cluster_key(directory.key_path)
    routers = [NodeId(Role.ROUTER, index) for index in range(len(deployment.safe_routings))]
    sender = PlanSender(config, settings, np.random.default_rng(seed))
    with reserve_loopback_ports(routers) as inventory, closing(ProcessGroup()) as group:
        options = NodeOptions(directory, inventory, routers[site])
        with closing(SqliteStore(options.data_directory / STORE_FILE_NAME)) as store:
            store.save(build_initial_record(config))
        # A restarted router responds only once its neighbours have.
        topology = deployment.network.topology
        for neighbour in topology.arc_head[topology.find_outgoing_arcs(site)]:
            asyncio.run(group.start_node(NodeOptions(directory, inventory, routers[neighbour])))
        outcomes = asyncio.run(_run_kills(group, options, sender, kill_count))
    return outcomes, sender.install_times_s


async def _run_kills(
    group: ProcessGroup, options: NodeOptions, sender: PlanSender, kill_count: int
) -> Counter[Outcome]:
    config, log_path = sender.config, options.directory.get_event_log_path(options.node)
    fence = Fence(config.deployment_id, config.slice_index, config.site, election_id=1)
    controller = NodeId(Role.CONTROLLER, config.slice_index)
    authenticator = Authenticator.from_directory(options.directory, str(controller))
    connector = Connector(options.inventory, None, authenticator)
    outcomes: Counter[Outcome] = Counter()
    for start_index in trange(kill_count + 1, disable=None):
        log_path.unlink(missing_ok=True)
        process = await group.start_node(options)
        async with connector.open_channel(options.node) as channel:
            client = RouterClient(channel)
            status = (await client.send_request(fence, TIMEOUT_S)).status
            if start_index > 0:
                started = next(read_events(log_path, [RouterStarted]))
                assert isinstance(started, RouterStarted)
                outcomes[sender.classify_recovery(status.version, started.digest)] += 1
            await sender.install_until_killed(client, status.boot_nonce, process)
        process.close()
    return outcomes


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("deployment_directory", type=Path)
    parser.add_argument("--kills", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=101)
    arguments = parser.parse_args(argv)
    deployment = read_deployment(arguments.deployment_directory)
    with tempfile.TemporaryDirectory() as name:
        directory = RunDirectory(Path(name))
        outcomes, times_s = measure_durability(
            deployment, directory, arguments.kills, arguments.seed
        )
    print(tabulate([(each, outcomes[each]) for each in Outcome], ["outcome", "kills"], "github"))
    p50_ms, p99_ms = np.quantile(times_s, [0.5, 0.99]) * 1e3
    print(f"\n{len(times_s)} acknowledged installs: p50 {p50_ms:.1f} ms, p99 {p99_ms:.1f} ms")


if __name__ == "__main__":
    main()
