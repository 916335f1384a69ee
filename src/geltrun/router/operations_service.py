"""Service ``RouterOperations`` of ``operations.proto``."""

import logging

import grpc

from geltrun.model.errors import InputError
from geltrun.model.messages import Drain, Refusal
from geltrun.model.migration import Step, check_step
from geltrun.model.node import NodeId, Role
from geltrun.node.context import Call, NodeContext
from geltrun.node.transport import OBSERVER, OPERATOR
from geltrun.protocols.rpc.generated import operations_pb2
from geltrun.protocols.rpc.operations_messages import encode_operational_state
from geltrun.router.migration import build_forwarding_config
from geltrun.router.runtime import RouterRuntime
from geltrun.router.sequencer import QueueFullError
from geltrun.storage.selection import DeploymentCatalog

# ruff: noqa: N802 (gRPC dictates the method names)

logger = logging.getLogger(__name__)


class OperationsService:
    def __init__(self, context: NodeContext, runtime: RouterRuntime) -> None:
        self._context = context
        self._runtime = runtime

    async def GetOperationalState(
        self, _: operations_pb2.GetOperationalStateRequest, call: Call
    ) -> operations_pb2.OperationalState:
        await self._context.authorize(call, [OBSERVER, OPERATOR])
        return encode_operational_state(self._runtime.get_operational_state())

    async def SetDrain(
        self, message: operations_pb2.DrainRequest, call: Call
    ) -> operations_pb2.OperationalState:
        await self._context.authorize(call, [OPERATOR])
        drain = Drain(frozenset(message.links), message.includes_site, message.is_drained)
        try:
            reply = await self._runtime.process_request(drain)
        except QueueFullError:
            await call.abort(grpc.StatusCode.RESOURCE_EXHAUSTED, "the request queue is full")
        if reply.refusal is Refusal.STORE_FAILED:
            await call.abort(grpc.StatusCode.INTERNAL, reply.detail)
        if reply.refusal:
            await call.abort(grpc.StatusCode.INVALID_ARGUMENT, reply.detail)
        logger.info("applied %s", drain)
        return encode_operational_state(self._runtime.get_operational_state())

    async def ApplyMigrationStep(
        self, message: operations_pb2.MigrationStepRequest, call: Call
    ) -> operations_pb2.OperationalState:
        await self._context.authorize(call, [OPERATOR])
        try:
            if message.step not in list(Step):
                raise InputError(f"step {message.step[:40]!r} is not one of {', '.join(Step)}")
            self._apply_step(Step(message.step), message.deployment_id)
        except InputError as error:
            await call.abort(grpc.StatusCode.INVALID_ARGUMENT, str(error))
        except OSError as error:
            await call.abort(grpc.StatusCode.INTERNAL, f"cannot save the selection: {error}")
        return encode_operational_state(self._runtime.get_operational_state())

    def _apply_step(self, step: Step, target_id: str) -> None:
        """Runs without yielding to the event loop, so that concurrent steps cannot interleave."""
        node, state = self._context.node, self._runtime.get_operational_state()
        check_step(step, target_id, {node.index: state})
        selection = state.selection.apply_step(step, target_id)
        catalog = DeploymentCatalog(self._context.deployment_directory)
        config = catalog.read_router_config(node.index, selection)
        inventory = self._context.reload_inventory().connector.inventory
        topology = build_forwarding_config(config).network.topology
        for neighbour in topology.arc_head[topology.find_outgoing_arcs(node.index)]:
            inventory.get_entry(NodeId(Role.ROUTER, int(neighbour)))
        catalog.write_selection(node, selection)
        self._runtime.set_config(config)
        logger.info("applied %s", selection)
