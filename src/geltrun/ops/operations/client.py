"""An operator's calls to the nodes of a running cluster."""

import asyncio
import secrets
import statistics
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import TypeVar, cast

import grpc
import msgspec

from geltrun.model.deployment import Network
from geltrun.model.errors import InputError, RunError
from geltrun.model.intent import (
    CommandOrigin,
    IntentRecord,
    IntentWrite,
    OperationalState,
    Version,
    has_later_turn,
)
from geltrun.model.messages import ControllerState, RouterState
from geltrun.model.migration import LoadedDeployments
from geltrun.model.node import NodeId, Role
from geltrun.model.plan import Routing
from geltrun.node.frames.channel import NodeChannel
from geltrun.node.frames.sockets import raise_descriptor_limit
from geltrun.node.inventory import Inventory
from geltrun.node.transport import OPERATOR, Connector, MetadataInterceptor
from geltrun.ops.operations.commands import (
    Command,
    Result,
    Round,
    States,
    omit_later_records,
    read_quorum,
)
from geltrun.ops.operations.result import CommandResult
from geltrun.protocols.rpc.clients import RouterClient, fetch_controller_state
from geltrun.protocols.rpc.control_messages import decode_routings
from geltrun.protocols.rpc.deployment_files import (
    INVENTORY_NAME,
    download_deployment,
    fetch_file,
    send_deployment,
)
from geltrun.protocols.rpc.generated import operations_pb2
from geltrun.protocols.rpc.generated.operations_pb2_grpc import (
    ControllerOperationsStub,
    RouterOperationsStub,
)
from geltrun.protocols.rpc.operations_messages import decode_operational_state, encode_intent_write
from geltrun.storage.deployment import read_manifest, read_network, write_deployment
from geltrun.storage.run_directory import RunDirectory, write_json
from geltrun.storage.selection import MIRRORS_PER_SLICE, DeploymentCatalog, list_mirrors

RETRY_DELAY_S = 0.1
# A node whose response is not required is awaited for this long after the last first response.
PROBE_TIMEOUT_S = 2.0
FIRST_ROUTER = NodeId(Role.ROUTER, 0)  # Its cached selection is that of the directory.

_REFUSAL_CODES = (grpc.StatusCode.INVALID_ARGUMENT, grpc.StatusCode.PERMISSION_DENIED)
_NO_RESPONSE_CODES = (
    grpc.StatusCode.UNAVAILABLE,
    grpc.StatusCode.DEADLINE_EXCEEDED,
    grpc.StatusCode.CANCELLED,
    grpc.StatusCode.RESOURCE_EXHAUSTED,
)

Response = TypeVar("Response")


class TurnLostError(RunError):
    """Another command has taken the turn."""


class OperatorClient:
    """A call raises ``InputError`` if a node refuses it, and ``RunError`` if it fails.

    That ends a command only if it needs the node. Otherwise the node counts as not responding.
    """

    def __init__(
        self,
        directory: RunDirectory,
        timeout_s: float,
        interceptors: tuple[MetadataInterceptor, ...] = (),
    ) -> None:
        self.timeout_s = timeout_s
        self._inventory_path = directory.inventory_path
        raise_descriptor_limit()
        connector = Connector.from_directory(directory, OPERATOR)
        self._connector = replace(connector, interceptors=interceptors)
        self.cluster_id = connector.authenticator.cluster_id
        self.settings = directory.read_manifest().settings
        self.catalog = DeploymentCatalog(directory.deployment_directory)
        self._channels: dict[NodeId, NodeChannel] = {}
        self.version = create_version()
        # Of the first ``fetch_quorum``, without the records of commands that started later.
        self.start_states: States = {}
        # While this is set, every write carries it, and every round fails if it is superseded.
        self.turn_record: IntentRecord | None = None
        self.turn_copy_count = 0  # the routers that must store a write of the turn's holder
        self._first_response_at_ms: dict[int, int] = {}  # by router
        self.origin: CommandOrigin | None = None  # routers log it with a write
        self.result = CommandResult("", "", "")
        self.on_message: Callable[[str], object] | None = None

    def report_message(self, message: str) -> None:
        self.result.messages.append(message)
        if self.on_message:
            self.on_message(message)

    def find_active_directory(self, states: States) -> Path:
        """Return the directory of the deployment that most of ``states`` have in force."""
        counts = Counter(state.selection.active_id for state in states.values())
        return self.catalog.get_directory(counts.most_common(1)[0][0])

    @property
    def inventory(self) -> Inventory:
        return self._connector.inventory

    def extend_inventory(self, inventory: Inventory) -> None:
        """Add or replace entries of the cluster's inventory."""
        self._check_addresses(inventory)
        inventory = Inventory(self.inventory.entries | inventory.entries)
        write_json(inventory, self._inventory_path)
        self._connector = replace(self._connector, inventory=inventory)

    def _check_addresses(self, inventory: Inventory) -> None:
        is_local = all(entry.is_loopback for entry in self.inventory.entries.values())
        if is_local and self._connector.credentials is None:  # Its nodes need no --insecure.
            inventory.check_loopback()

    async def run_command(self, command: Command[Result], is_logged: bool = True) -> Result:
        """Without ``is_logged``, routers do not log the command, which may still be refused."""
        origin = self.origin if is_logged else None
        try:
            next_round = next(command)
            while True:
                next_round = command.send(await self._run_round(next_round, origin))
        except StopIteration as stop:
            return cast(Result, stop.value)

    async def fetch_quorum(self) -> States:
        states = await self.fetch_states(read_quorum)
        self.start_states = self.start_states or {
            router: omit_later_records(state, self.version, self._first_response_at_ms[router])
            for router, state in states.items()
        }
        return states

    async def fetch_states(self, read: Callable[[Collection[int]], Command[States]]) -> States:
        """Read the active deployment's routers. This directory may have missed a migration."""

        async def read_routers() -> States:
            router_count = self.catalog.read_active_network().topology.router_count
            return await self.run_command(read(range(router_count)))

        cached_selection = self.catalog.read_selection(FIRST_ROUTER)
        states = await read_routers()
        if not (states and await self._fetch_deployments(states)):
            return states
        has_selection = self._update_selection(states, cached_selection)
        has_addresses = await self._update_addresses(states)
        return await read_routers() if has_selection or has_addresses else states

    async def _fetch_deployments(self, states: States) -> bool:
        """Return whether this directory has every loaded deployment afterwards."""

        def find_missing_ids() -> set[str]:
            loaded_ids = {e for state in states.values() for e in state.selection.deployment_ids}
            return {each for each in loaded_ids if not self.catalog.get_directory(each).exists()}

        for mirror in self._list_mirrors(states) if find_missing_ids() else ():
            for deployment_id in find_missing_ids():
                with suppress(grpc.aio.AioRpcError, InputError):
                    await self._copy_deployment(mirror, deployment_id)
        return not find_missing_ids()

    def _update_selection(self, states: States, cached_selection: LoadedDeployments) -> bool:
        """Return whether the active deployment has changed. A concurrent write has priority."""
        selection = statistics.mode(state.selection for state in states.values())
        selection = states[0].selection if 0 in states else selection
        if selection.active_id == cached_selection.active_id:
            return False
        if self.catalog.read_selection(FIRST_ROUTER) == cached_selection:
            with suppress(OSError):  # Only reading the directory is enough for most commands.
                self.catalog.write_selection(FIRST_ROUTER, selection)
        return True

    async def _update_addresses(self, states: States) -> bool:
        """Adopt a mirror's address of a silent added router, if that router responds there."""
        router_count = read_manifest(self.catalog.find_active_directory()).get_router_count()
        silent_nodes = (NodeId(Role.ROUTER, e) for e in range(router_count) if e not in states)
        if not (nodes := list(filter(self.catalog.is_added_router, silent_nodes))):
            return False
        previous = self.inventory
        for mirror in self._list_mirrors(states)[:MIRRORS_PER_SLICE]:
            with suppress(grpc.aio.AioRpcError, InputError, msgspec.DecodeError):
                channel = self._get_channel(mirror)
                content = await fetch_file(channel, "", INVENTORY_NAME, PROBE_TIMEOUT_S)
                inventory = msgspec.json.decode(content, type=Inventory)
                await asyncio.gather(*(self._adopt_address(node, inventory) for node in nodes))
        return self.inventory != previous

    async def _adopt_address(self, node: NodeId, inventory: Inventory) -> None:
        entry = inventory.entries.get(str(node))
        if entry in (None, self.inventory.entries.get(str(node))):
            return
        candidate = Inventory({str(node): inventory.get_entry(node)})
        with suppress(grpc.aio.AioRpcError, InputError):
            self._check_addresses(candidate)
            connector = replace(self._connector, inventory=candidate)
            async with connector.open_channel(node) as channel:
                request = operations_pb2.GetOperationalStateRequest()
                stub = RouterOperationsStub(channel)
                await stub.GetOperationalState(request, timeout=PROBE_TIMEOUT_S)
            self.extend_inventory(candidate)
            if previous_channel := self._channels.pop(node, None):
                await previous_channel.close()

    async def fetch_network(self, deployment_id: str, states: States) -> Network | None:
        """Read it from this directory, or else from a mirror. Return None if none has it."""
        if (directory := self.catalog.get_directory(deployment_id)).exists():
            return read_network(directory)
        for mirror in self._list_mirrors(states):
            with suppress(grpc.aio.AioRpcError, InputError):
                deployment, _ = await download_deployment(self._get_channel(mirror), deployment_id)
                return deployment.network
        return None

    def _list_mirrors(self, states: States) -> list[NodeId]:
        return [e for e in list_mirrors(self.catalog.read_active_network()) if e.index in states]

    async def _copy_deployment(self, mirror: NodeId, deployment_id: str) -> None:
        deployment, inventory = await download_deployment(self._get_channel(mirror), deployment_id)
        routers = (NodeId(Role.ROUTER, e) for e in range(deployment.network.topology.router_count))
        added_routers = (node for node in routers if str(node) not in self.inventory.entries)
        if entries := {str(node): inventory.get_entry(node) for node in added_routers}:
            self.extend_inventory(Inventory(entries))
        write_deployment(deployment, self.catalog.get_directory(deployment_id))

    async def fetch_router_states(
        self, routers: Collection[int], timeout_s: float = 0.0, allows_unmeasured: bool = False
    ) -> list[RouterState]:
        """Return the forwarding states of the routers that respond.

        Without ``allows_unmeasured``, one whose device cannot be read counts as not responding.
        """

        async def fetch_state(node: NodeId) -> RouterState | None:
            with suppress(InputError, RunError):
                client = RouterClient(self._get_channel(node))
                call = client.get_state(timeout_s or self.timeout_s, allows_unmeasured)
                return await _await_response(node, call)
            return None

        calls = (fetch_state(NodeId(Role.ROUTER, router)) for router in routers)
        return [state for state in await asyncio.gather(*calls) if state]

    def list_controllers(self) -> list[NodeId]:
        nodes = map(NodeId.from_name, self._connector.inventory.entries)
        return [node for node in nodes if node.role is Role.CONTROLLER]

    async def fetch_controller_states(self) -> dict[NodeId, ControllerState]:
        """Return the states of the controllers that respond."""
        nodes = self.list_controllers()
        states = await asyncio.gather(*map(self._fetch_controller_state, nodes))
        return {node: state for node, state in zip(nodes, states, strict=True) if state}

    async def _fetch_controller_state(self, node: NodeId) -> ControllerState | None:
        with suppress(InputError, RunError):
            channel = self._get_channel(node)
            call = fetch_controller_state(channel, PROBE_TIMEOUT_S, wait_for_ready=True)
            return await _await_response(node, call)
        return None

    async def fetch_frozen_routings(
        self, node: NodeId, routers: Collection[int]
    ) -> dict[int, Routing]:
        """Return by router those that the controller knows."""
        with suppress(InputError, grpc.aio.AioRpcError):
            stub = ControllerOperationsStub(self._get_channel(node))
            request = operations_pb2.GetFrozenPlansRequest(sites=routers)
            response = await stub.GetFrozenPlans(request, timeout=self.timeout_s)
            return decode_routings(response.plans)
        return {}

    async def probe_routers(self, node: NodeId, routers: Collection[int]) -> Collection[int]:
        """Return those that the controller reaches. One of version 0.5.0 counts as reaching all."""
        stub = ControllerOperationsStub(self._get_channel(node))
        try:
            request = operations_pb2.Sites(sites=routers)
            response = await stub.ProbeRouters(request, timeout=self.timeout_s)
        except grpc.aio.AioRpcError as error:
            return routers if error.code() is grpc.StatusCode.UNIMPLEMENTED else ()
        return list(response.sites)

    async def send_deployment(
        self, node: NodeId, deployment_id: str, added_routers: Inventory | None = None
    ) -> bool:
        """Return False if ``node`` does not respond. A restored node may lack an address too."""

        async def send_files() -> bool:
            channel, directory = self._get_channel(node), self.catalog.get_directory(deployment_id)
            routers = range(read_manifest(directory).get_router_count())
            names = map(
                str,
                filter(
                    self.catalog.is_added_router,
                    (NodeId(Role.ROUTER, router) for router in routers),
                ),
            )
            entries = {
                name: self.inventory.entries[name] for name in self.inventory.entries.keys() & names
            }
            inventories = added_routers, Inventory(entries) if entries else None
            await send_deployment(channel, deployment_id, directory, self.timeout_s, *inventories)
            return True

        return bool(await _await_response(node, send_files()))

    async def aclose(self) -> None:
        await asyncio.gather(*(channel.close() for channel in self._channels.values()))

    async def _run_round(self, current: Round, origin: CommandOrigin | None) -> States:
        states: dict[int, OperationalState] = {}
        calls: dict[int, asyncio.Task[OperationalState | None]] = {}
        errors: dict[int, InputError | RunError] = {}  # by router, of its last call
        started_at_s = responded_at_s = time.monotonic()
        due_routers: Collection[int] = current.writes
        delay_s = 0.0
        try:
            while time.monotonic() < started_at_s + self.timeout_s and (
                due_routers or (calls and time.monotonic() < responded_at_s + PROBE_TIMEOUT_S)
            ):
                for router in set(due_routers) - calls.keys():
                    write = replace(current.writes[router], origin=origin)
                    calls[router] = asyncio.create_task(self._call_router(router, write, delay_s))
                await asyncio.wait(calls.values(), timeout=RETRY_DELAY_S)
                for router in [router for router, task in calls.items() if task.done()]:
                    errors.pop(router, None)
                    try:
                        state = calls.pop(router).result()
                    except (InputError, RunError) as error:
                        state, errors[router] = None, error
                    if state:
                        if self.turn_record and has_later_turn(state.records, self.turn_record):
                            raise TurnLostError("another command has taken the turn")
                        responded_at_s = responded_at_s if router in states else time.monotonic()
                        states[router] = state
                        self._first_response_at_ms.setdefault(router, int(time.time() * 1000))
                due_routers, delay_s = current.find_pending_routers(states), RETRY_DELAY_S
                # The responses of other routers can make a failed one unnecessary.
                is_settled = time.monotonic() > responded_at_s + PROBE_TIMEOUT_S
                failed_routers = errors.keys() & due_routers
                if failed_routers and (
                    is_settled or (not calls and failed_routers == set(due_routers))
                ):
                    break
        finally:
            for task in calls.values():
                task.cancel()
            await asyncio.gather(*calls.values(), return_exceptions=True)
        if failed_routers := errors.keys() & due_routers:
            raise errors[min(failed_routers)]
        return states

    async def _call_router(
        self, router: int, write: IntentWrite, delay_s: float
    ) -> OperationalState | None:
        await asyncio.sleep(delay_s)
        node = NodeId(Role.ROUTER, router)
        stub = RouterOperationsStub(self._get_channel(node))
        if write.records:
            if self.turn_record:
                write = replace(write, records=(self.turn_record, *write.records))
            call = stub.WriteIntent(encode_intent_write(write), timeout=self.timeout_s)
        else:
            request = operations_pb2.GetOperationalStateRequest()
            call = stub.GetOperationalState(request, timeout=self.timeout_s)
        response = await _await_response(node, call)
        return decode_operational_state(response) if response else None

    def _get_channel(self, node: NodeId) -> NodeChannel:
        if node not in self._channels:
            self._channels[node] = NodeChannel(self._connector, node)
        return self._channels[node]


def create_version() -> Version:
    """Return the lowest version that a command which starts now may write."""
    return Version(int(time.time() * 1000), secrets.randbits(62))


async def _await_response(node: NodeId, call: Awaitable[Response]) -> Response | None:
    """Return None if ``node`` does not respond."""
    try:
        return await call
    except grpc.aio.AioRpcError as error:
        if error.code() in _NO_RESPONSE_CODES:
            return None
        if error.code() in _REFUSAL_CODES:
            raise InputError(f"{node} refused: {error.details()}") from error
        raise RunError(f"the call to {node} failed: {error.details()}") from error
