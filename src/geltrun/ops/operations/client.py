"""An operator's calls to the nodes of a running cluster."""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Iterable
from contextlib import asynccontextmanager
from dataclasses import replace
from typing import TypeVar

import grpc

from geltrun.model.deployment import Network
from geltrun.model.errors import InputError, RunError
from geltrun.model.messages import Drain
from geltrun.model.migration import OperationalState, Step
from geltrun.model.node import NodeId, Role
from geltrun.node.inventory import Inventory
from geltrun.node.transport import OPERATOR, Connector
from geltrun.protocols.rpc.clients import fetch_freeze
from geltrun.protocols.rpc.generated import operations_pb2
from geltrun.protocols.rpc.generated.operations_pb2_grpc import (
    ControllerOperationsStub,
    RouterOperationsStub,
)
from geltrun.protocols.rpc.operations_messages import decode_operational_state
from geltrun.storage.deployment import read_network
from geltrun.storage.run_directory import RunDirectory, write_json
from geltrun.storage.selection import DeploymentCatalog

RETRY_DELAY_S = 0.1
PROBE_TIMEOUT_S = 2.0  # for a node that may well be down

Response = TypeVar("Response")


class OperatorClient:
    """A call raises ``InputError`` if a node refuses it, and ``RunError`` if it fails."""

    def __init__(self, directory: RunDirectory, timeout_s: float) -> None:
        self.timeout_s = timeout_s
        self._inventory_path = directory.inventory_path
        self._connector = Connector.from_directory(directory, OPERATOR)
        self.catalog = DeploymentCatalog(directory.deployment_directory)
        self._channels: dict[NodeId, grpc.aio.Channel] = {}
        self._call_options = {"timeout": timeout_s, "wait_for_ready": True}

    def read_network(self) -> Network:
        selection = self.catalog.read_selection(NodeId(Role.ROUTER, 0))
        return read_network(self.catalog.get_directory(selection.active_id))

    def extend_inventory(self, inventory: Inventory) -> None:
        """Add the nodes that the cluster's inventory lacks. Existing entries do not change."""
        inventory = Inventory(inventory.entries | self._connector.inventory.entries)
        write_json(inventory, self._inventory_path)
        self._connector = replace(self._connector, inventory=inventory)

    async def fetch_state(self, site: int, timeout_s: float | None = None) -> OperationalState:
        request = operations_pb2.GetOperationalStateRequest()
        call = self._build_router_stub(site).GetOperationalState(
            request, timeout=timeout_s or self.timeout_s, wait_for_ready=True
        )
        return await _await_state(site, call)

    async def fetch_states(
        self, sites: Iterable[int], timeout_s: float | None = None
    ) -> dict[int, OperationalState]:
        """Return the states of the routers that answer."""
        calls = {site: self.fetch_state(site, timeout_s) for site in sites}
        results = await asyncio.gather(*calls.values(), return_exceptions=True)
        pairs = zip(calls, results, strict=True)
        return {site: state for site, state in pairs if isinstance(state, OperationalState)}

    async def set_drain(self, site: int, drain: Drain) -> OperationalState:
        request = operations_pb2.DrainRequest(**vars(drain))
        return await _await_state(
            site, self._build_router_stub(site).SetDrain(request, **self._call_options)
        )

    async def apply_step(self, site: int, step: Step, target_id: str) -> OperationalState:
        request = operations_pb2.MigrationStepRequest(step=step, deployment_id=target_id)
        deadline_s = time.monotonic() + self.timeout_s
        # A step that changes the topology restarts the router's server, and is in force after that.
        while True:
            call = self._build_router_stub(site).ApplyMigrationStep(request, **self._call_options)
            try:
                state = await _await_state(site, call)
                if state.selection.apply_step(step, target_id) == state.selection:
                    return state
                raise RunError(f"router-{site} has not loaded deployment {target_id}")
            except RunError:
                if time.monotonic() > deadline_s:
                    raise
            await asyncio.sleep(RETRY_DELAY_S)

    async def fetch_freeze(self, slice_index: int) -> bool:
        node = NodeId(Role.CONTROLLER, slice_index)
        call = fetch_freeze(self._get_channel(node), PROBE_TIMEOUT_S, wait_for_ready=True)
        return await _await_response(node, call)

    async def set_freeze(self, slice_index: int, is_frozen: bool) -> None:
        node = NodeId(Role.CONTROLLER, slice_index)
        stub = ControllerOperationsStub(self._get_channel(node))
        request = operations_pb2.Freeze(is_frozen=is_frozen)
        await _await_response(node, stub.SetFreeze(request, **self._call_options))

    async def close(self) -> None:
        await asyncio.gather(*(channel.close() for channel in self._channels.values()))

    def _build_router_stub(self, site: int) -> RouterOperationsStub:
        return RouterOperationsStub(self._get_channel(NodeId(Role.ROUTER, site)))

    def _get_channel(self, node: NodeId) -> grpc.aio.Channel:
        if node not in self._channels:
            self._channels[node] = self._connector.open_channel(node)
        return self._channels[node]


@asynccontextmanager
async def open_client(directory: RunDirectory, timeout_s: float) -> AsyncIterator[OperatorClient]:
    client = OperatorClient(directory, timeout_s)
    try:
        yield client
    finally:
        await client.close()


async def _await_state(
    site: int, call: Awaitable[operations_pb2.OperationalState]
) -> OperationalState:
    return decode_operational_state(await _await_response(NodeId(Role.ROUTER, site), call))


async def _await_response(node: NodeId, call: Awaitable[Response]) -> Response:
    try:
        return await call
    except grpc.aio.AioRpcError as error:
        if error.code() is grpc.StatusCode.INVALID_ARGUMENT:
            raise InputError(f"{node} refused: {error.details()}") from error
        raise RunError(f"the call to {node} failed: {error.details()}") from error
