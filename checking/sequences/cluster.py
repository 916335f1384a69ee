"""A simulated cluster that the operator's Python API drives, on the virtual clock.

The commands run unchanged, with their turn, guard, rounds and cluster directory. Only the channel
to a node, the clock, the threads and the transfer of a deployment's files are replaced.
"""

import asyncio
import random
import selectors
from collections.abc import Callable, Coroutine, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import patch

import grpc

from checking.operator import FOLLOW_INTERVAL_S, MigratingDeployment
from geltrun.lab.simulation.cluster import SimulatedCluster
from geltrun.lab.simulation.environment import Environment, WriteOutcome
from geltrun.lab.simulation.processes import RouterProcess
from geltrun.model.deployment import Deployment, Network, RouterConfig
from geltrun.model.device import NO_LIMITS, build_idle_measurements, build_router_state
from geltrun.model.messages import RouterState
from geltrun.model.migration import LoadedDeployments
from geltrun.model.node import NodeId
from geltrun.model.scenario import Scenario
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ShareMode
from geltrun.node.authentication import write_cluster_key
from geltrun.node.inventory import Inventory, InventoryEntry
from geltrun.ops.operations import client, drain, preview, runner, turn
from geltrun.protocols.rpc.control_messages import encode_routings, encode_state
from geltrun.protocols.rpc.generated import operations_pb2
from geltrun.protocols.rpc.operations_messages import decode_intent_write, encode_operational_state
from geltrun.storage.deployment import read_deployment, write_deployment
from geltrun.storage.run_directory import RunDirectory, RunManifest, write_json
from geltrun.storage.selection import DeploymentCatalog
from geltrun.te.shares.jobs import BidJob, BidResult

CALL_DELAY_S = 0.01
RETRY_DELAY_S = 0.5  # The real delay would spend a third of the CPU time on polling.


class DiskEnvironment(Environment):
    def __init__(self, network: Network) -> None:
        """The devices have the limits for which ``network`` was provisioned."""
        if max_path_count := network.max_paths_per_policy:
            self.device_limits = replace(NO_LIMITS, max_paths_per_policy=max_path_count)
        self.full_disks: set[NodeId] = set()

    def draw_write_outcome(self, node: NodeId) -> WriteOutcome:
        has_space = node not in self.full_disks
        return WriteOutcome(is_stored=has_space, is_reported=has_space)


class CommandedCluster(SimulatedCluster):
    deployment: MigratingDeployment
    environment: DiskEnvironment

    def __init__(
        self, scenario: Scenario, deployment: Deployment, settings: ClusterSettings, root: Path
    ) -> None:
        """Write the operator's cluster directory to ``root``, and start the nodes."""
        super().__init__(
            scenario,
            MigratingDeployment.from_deployment(deployment, deployment),
            settings,
            range(deployment.network.slice_count),
            lambda _: lambda _: None,
            DiskEnvironment(deployment.network),
            has_share_agents=settings.share_mode is ShareMode.DYNAMIC,
        )
        self.root, directory = root, RunDirectory(root)
        write_deployment(deployment, directory.deployment_directory)
        directory.write_manifest(RunManifest(settings, 1, is_simulated=False))
        write_cluster_key(directory.key_path)
        entries = {str(node): InventoryEntry("127.0.0.1", 0, str(node)) for node in self.machines}
        write_json(Inventory(entries), directory.inventory_path)
        self._generator = random.Random(scenario.seed)
        self.failed_solver_slices: set[int] = set()
        if shares := self.share_network:
            shares.run_bid_job = partial(self._run_bid_job, shares.run_bid_job)
        self.start_nodes()
        self._follow_routers()

    def load_router_config(self, router: int, selection: LoadedDeployments) -> RouterConfig:
        catalog = DeploymentCatalog(RunDirectory(self.root).deployment_directory)
        return catalog.read_router_config(router, selection)

    @contextmanager
    def connect_operator(self) -> Iterator[None]:
        """Inside this context, a command of the API calls these nodes and advances their clock."""

        def run_coroutine(coroutine: Coroutine[Any, Any, None]) -> None:
            with asyncio.Runner(loop_factory=partial(_VirtualLoop, self)) as loop_runner:
                loop_runner.run(coroutine)

        async def send_deployment(channel: _Channel, name: str, directory: Path, *_: Any) -> None:
            await channel.check_reachable()
            if name not in self.deployment.deployments:
                self.deployment.deployments[name] = read_deployment(directory)

        def read_time() -> float:
            return self.scheduler.now_s

        clock = SimpleNamespace(time=read_time, monotonic=read_time)
        thread = SimpleNamespace(run=asyncio.to_thread)
        with ExitStack() as stack:
            for module, name, value in (
                *((module, "time", clock) for module in (client, drain, turn)),
                (client, "RETRY_DELAY_S", RETRY_DELAY_S),
                (client, "secrets", SimpleNamespace(randbits=self._generator.getrandbits)),
                (client, "NodeChannel", lambda _, node: _Channel(self, node)),
                (client, "send_deployment", send_deployment),
                (turn, "random", self._generator),
                (preview, "WorkerThread", lambda _: thread),
                (runner, "asyncio", SimpleNamespace(**vars(asyncio) | {"run": run_coroutine})),
            ):  # With ``create``, this also runs on a release that lacks one of the names.
                stack.enter_context(patch.object(module, name, value, create=True))
            yield

    def read_router_state(self, router: RouterProcess) -> RouterState:
        core, offered_gbps = router.core, self.get_offered_rates(router.node.index)
        measurements = build_idle_measurements(core.config, router.synchronizer.blocked_links)
        counts = (offered_gbps * 1e9).astype("uint64")
        measurements = replace(
            measurements,
            offered_gbps=offered_gbps,
            offered_byte_count=counts,
            admitted_byte_count=counts,
        )
        inputs = core.get_status(), core.policies, core.allowance, measurements
        return replace(
            build_router_state(core.config, *inputs, router.read_clock()),
            ungranted_arc_count=core.shares.ungranted_arc_count,
            expired_routing=core.find_expired_routing(),
        )

    def _run_bid_job(
        self, run_job: Callable[[int, BidJob], BidResult | None], router: int, job: BidJob
    ) -> BidResult | None:
        has_failed = self.deployment.network.router_slice[router] in self.failed_solver_slices
        return None if has_failed else run_job(router, job)

    def _follow_routers(self) -> None:
        """Restart a controller on its routers' deployment, as its service does."""
        for process in [each for processes in self.controllers.values() for each in processes]:
            if deployment_id := process.core.find_next_deployment():
                self.deployment.controller_ids[process.node.index] = deployment_id
                self.stop_controller(process)
                self.start_controller(process.machine)
        self.scheduler.call_later(FOLLOW_INTERVAL_S, self._follow_routers)


class _Channel:
    """Serves the unary methods that commands call, with their real messages."""

    def __init__(self, cluster: CommandedCluster, node: NodeId) -> None:
        self._cluster, self._node = cluster, node

    def unary_unary(self, path: str, *_: object, **__: object) -> Callable[..., Any]:
        async def call_method(request: Any, **_: object) -> object:
            await self.check_reachable()
            return self._handle_request(path.rpartition("/")[2], request)

        return call_method

    unary_stream = stream_unary = stream_stream = unary_unary

    async def close(self) -> None:
        pass

    async def check_reachable(self) -> None:
        await asyncio.sleep(CALL_DELAY_S)
        if not self._cluster.find_process(self._node):
            metadata = grpc.aio.Metadata()
            raise grpc.aio.AioRpcError(grpc.StatusCode.UNAVAILABLE, metadata, metadata, "stopped")

    def _handle_request(self, method: str, request: Any) -> object:
        cluster = self._cluster
        process = cluster.find_process(self._node)
        core = process.core
        match method:
            case "WriteIntent":
                process.run_step(partial(core.receive_intent, decode_intent_write(request)))
                return encode_operational_state(core.get_operational_state())
            case "GetOperationalState":
                process.run_step(lambda _: None)
                return encode_operational_state(core.get_operational_state())
            case "GetState":
                return encode_state(cluster.read_router_state(process))
            case "GetFreeze":
                return operations_pb2.Freeze(
                    is_frozen=core.is_frozen,
                    deployment_id=core.config.deployment_id,
                    is_standby=core.is_standby,
                    election_id=core.election_id,
                )
            case "GetFrozenPlans":
                routings = core.get_frozen_routings()
                selected = {router: routings[router] for router in routings.keys() & request.sites}
                return operations_pb2.FrozenPlans(plans=encode_routings(selected))
            case "ProbeRouters":
                return operations_pb2.Sites(sites=cluster.routers.keys() & request.sites)
        raise NotImplementedError(f"method {method} of {self._node} is not simulated")


class _VirtualLoop(asyncio.SelectorEventLoop):
    """Runs the cluster whenever it would wait. The work of a thread takes no time."""

    def __init__(self, cluster: CommandedCluster) -> None:
        class Selector(selectors.SelectSelector):
            def select(self, timeout: float | None = None) -> list[Any]:
                if timeout is None:
                    raise RuntimeError("the command waits without a timer")
                scheduler.run_until(scheduler.now_s + timeout)
                return []

        self._scheduler = scheduler = cluster.scheduler
        super().__init__(Selector())

    def time(self) -> float:
        return self._scheduler.now_s

    def run_in_executor(self, _: object, function: Callable[..., Any], *arguments: Any) -> Any:
        future = self.create_future()
        try:
            future.set_result(function(*arguments))
        except Exception as error:  # noqa: BLE001 (the caller of the thread receives it)
            future.set_exception(error)
        return future
