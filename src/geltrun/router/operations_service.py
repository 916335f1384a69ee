"""Service ``RouterOperations`` of ``operations.proto``."""

import grpc

from geltrun.model.deployment import RouterConfig
from geltrun.model.errors import InputError
from geltrun.model.migration import LoadedDeployments
from geltrun.model.node import NodeId, Role
from geltrun.node.context import Call, NodeContext
from geltrun.node.transport import OBSERVER, OPERATOR
from geltrun.protocols.rpc.generated import operations_pb2
from geltrun.protocols.rpc.operations_messages import decode_intent_write, encode_operational_state
from geltrun.router.migration import build_forwarding_config
from geltrun.router.runtime import RouterRuntime
from geltrun.storage.selection import DeploymentCatalog

# ruff: noqa: N802 (gRPC dictates the method names)


class OperationsService:
    def __init__(self, context: NodeContext, runtime: RouterRuntime) -> None:
        self._context = context
        self._runtime = runtime

    async def GetOperationalState(
        self, _: operations_pb2.GetOperationalStateRequest, call: Call
    ) -> operations_pb2.OperationalState:
        await self._context.authorize(call, [OBSERVER, OPERATOR])
        return encode_operational_state(self._runtime.get_operational_state())

    async def WriteIntent(
        self, message: operations_pb2.IntentWrite, call: Call
    ) -> operations_pb2.OperationalState:
        await self._context.authorize(call, [OPERATOR])
        try:
            write = decode_intent_write(message)
            if write.required_deployment_id:
                active_id = self._runtime.get_operational_state().selection.active_id
                read_usable_config(
                    self._context, LoadedDeployments(active_id, write.required_deployment_id)
                )
        except InputError as error:
            await call.abort(grpc.StatusCode.INVALID_ARGUMENT, str(error))
        self._runtime.receive_intent(write)
        return encode_operational_state(self._runtime.get_operational_state())


def read_usable_config(context: NodeContext, selection: LoadedDeployments) -> RouterConfig:
    """Raise ``InputError`` if this machine lacks a file, or the address of a neighbour."""
    site = context.node.index
    config = DeploymentCatalog(context.deployment_directory).read_router_config(site, selection)
    inventory = context.reload_inventory().connector.inventory
    topology = build_forwarding_config(config).network.topology
    for neighbour in topology.arc_head[topology.find_outgoing_arcs(site)]:
        inventory.get_entry(NodeId(Role.ROUTER, int(neighbour)))
    return config
