"""Service ``ControllerOperations`` of ``operations.proto``."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterator
from itertools import compress

import grpc

from geltrun.controller.core import Controller
from geltrun.model.software import SOFTWARE_VERSION
from geltrun.node.context import Call, NodeContext
from geltrun.node.metrics import Metric, Sample
from geltrun.node.transport import OBSERVER, OPERATOR
from geltrun.protocols.rpc.control_messages import encode_routings
from geltrun.protocols.rpc.deployment_files import DeploymentFileService
from geltrun.protocols.rpc.generated import operations_pb2, operations_pb2_grpc

# ruff: noqa: N802 (gRPC dictates the method names)

# For this long after a start, a call waits for the first router's status, which has the freeze.
STATUS_TIMEOUT_S = 1.5
STATUS_POLL_INTERVAL_S = 0.02
PROBE_TIMEOUT_S = 3.0


class OperationsService:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self.core: Controller | None = None
        # Calls a router, and returns whether it has replied.
        self.probe_router: Callable[[int], Awaitable[bool]] | None = None
        self._was_frozen: bool | None = None  # by the last core that had a router's status
        self._timeout_at_s = time.monotonic() + STATUS_TIMEOUT_S

    def set_core(self, core: Controller) -> None:
        """Each migration and each correction of the clock replaces the core."""
        self._was_frozen, self.core = self._get_known_freeze(), core

    def add_to_server(self, server: grpc.aio.Server) -> None:
        operations_pb2_grpc.add_ControllerOperationsServicer_to_server(self, server)
        DeploymentFileService(self._context).add_to_server(server)

    def collect_samples(self) -> Iterator[Sample]:
        if self.core:
            yield Sample(Metric.CONTROLLER_STANDBY, not self.core.is_leading)

    async def GetFreeze(
        self, _: operations_pb2.GetFreezeRequest, call: Call
    ) -> operations_pb2.Freeze:
        await self._context.authorize(call, [OBSERVER, OPERATOR])
        assert self.core, "the core is built before the first await"
        while self._get_known_freeze() is None and time.monotonic() < self._timeout_at_s:
            await asyncio.sleep(STATUS_POLL_INTERVAL_S)
        return operations_pb2.Freeze(
            is_frozen=self._get_known_freeze() or self.core.is_frozen,
            software_version=SOFTWARE_VERSION,
            deployment_id=self.core.config.deployment_id,
            is_standby=self.core.is_standby,
            election_id=self.core.election_id,
        )

    async def GetFrozenPlans(
        self, request: operations_pb2.GetFrozenPlansRequest, call: Call
    ) -> operations_pb2.FrozenPlans:
        await self._context.authorize(call, [OBSERVER, OPERATOR])
        routings = self.core.get_frozen_routings() if self.core else {}
        selected = {router: routings[router] for router in routings.keys() & request.sites}
        return operations_pb2.FrozenPlans(plans=encode_routings(selected))

    async def ProbeRouters(self, request: operations_pb2.Sites, call: Call) -> operations_pb2.Sites:
        await self._context.authorize(call, [OPERATOR])
        if not (self.core and self.probe_router):
            return operations_pb2.Sites()
        routers = list(self.core.config.safe_allowances.keys() & request.sites)
        probes = (
            asyncio.wait_for(self.probe_router(router), PROBE_TIMEOUT_S) for router in routers
        )
        results = await asyncio.gather(*probes, return_exceptions=True)
        return operations_pb2.Sites(sites=compress(routers, (each is True for each in results)))

    def _get_known_freeze(self) -> bool | None:
        return (
            self.core.is_frozen if self.core and self.core.has_router_status else self._was_frozen
        )
