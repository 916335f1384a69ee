"""Snapshots of a running cluster: one concurrent call per node, as the observer."""

import asyncio
import time
from collections.abc import AsyncIterator, Collection
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import dataclass

import grpc
import numpy as np

from geltrun.cluster.inventory import list_nodes
from geltrun.cluster.transport import OBSERVER, Connector
from geltrun.inspection.snapshot import Cluster, RouterSnapshot, Snapshot
from geltrun.model.errors import InputError
from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.messages import RouterState
from geltrun.model.node import NodeId, Role
from geltrun.protocol.clients import RouterClient

# A first call takes four round trips with TLS, and all calls share this process's CPU time.
BASE_TIMEOUT_S = 2.0
TIMEOUT_PER_NODE_S = 0.004
# No node implements this method. The refusal comes from its event loop, so it proves liveness.
PROBE_METHOD = "/geltrun.v1.Node/Probe"


@asynccontextmanager
async def open_poller(
    cluster: Cluster, timeout_s: float | None, sites: Collection[int] = ()
) -> AsyncIterator["Poller"]:
    """Poll the routers of ``sites``, or every node if it is empty."""
    nodes = [NodeId(Role.ROUTER, site) for site in sites] or list_nodes(cluster.network)
    connector = Connector.from_directory(cluster.directory, OBSERVER)
    async with AsyncExitStack() as stack:
        channels = {
            node: await stack.enter_async_context(connector.open_channel(node)) for node in nodes
        }
        timeout_s = timeout_s or BASE_TIMEOUT_S + TIMEOUT_PER_NODE_S * len(channels)
        yield Poller(cluster, channels, timeout_s)


@dataclass(frozen=True)
class Poller:
    cluster: Cluster
    channels: dict[NodeId, grpc.aio.Channel]
    timeout_s: float

    async def poll_snapshot(self) -> Snapshot:
        time_s = time.time()
        replies = await asyncio.gather(*map(self._poll_node, self.channels))
        node_replies = zip(self.channels, replies, strict=True)
        node_errors = {node: reply for node, reply in node_replies if isinstance(reply, str)}
        states = [reply for reply in replies if isinstance(reply, RouterState)]
        return _build_snapshot(self.cluster, time_s, states, node_errors)

    async def _poll_node(self, node: NodeId) -> RouterState | str | None:
        """Return a router's state, None for another node that answers, or the error."""
        try:
            if node.role is Role.ROUTER:
                state = await RouterClient(self.channels[node]).get_state(self.timeout_s)
                _check_state(self.cluster, node.index, state)
                return state
            await self.channels[node].unary_unary(PROBE_METHOD, str.encode)(
                "", timeout=self.timeout_s
            )
        except InputError as error:
            return str(error)
        except grpc.aio.AioRpcError as error:
            if error.code() is grpc.StatusCode.DEADLINE_EXCEEDED:
                return f"no answer in {self.timeout_s:.1f} s"
            if error.code() is not grpc.StatusCode.UNIMPLEMENTED or node.role is Role.ROUTER:
                return str(error.details()).rpartition("last error: ")[2]
        return None


def _check_state(cluster: Cluster, site: int, state: RouterState) -> None:
    """Accept another deployment only if its sites and arcs are a prefix of the known ones."""
    topology = cluster.network.topology
    if state.status.site != site:
        raise InputError(f"its address answered as router-{state.status.site}")
    arc_arrays = state.outgoing_arc, state.policies.paths.arc, state.allowance.arc
    if (
        len(state.offered_gbps) > topology.site_count
        or len(state.slice_load_gbps) != cluster.network.slice_count
        or any(arcs.max(initial=-1) >= topology.arc_count for arcs in arc_arrays)
    ):
        raise InputError(
            f"it runs deployment {state.status.deployment_id}, whose network differs from that"
            f" of {cluster.deployment_id}"
        )


def _build_snapshot(
    cluster: Cluster, time_s: float, states: list[RouterState], node_errors: dict[NodeId, str]
) -> Snapshot:
    topology = cluster.network.topology
    database = LinkStateDatabase(topology)
    database.merge_advertisements(item for state in states for item in state.status.advertisements)
    capacity_gbps = topology.compute_arc_capacity(database.link_state.down_links)
    load_gbps, drop_gbps = np.full((2, cluster.network.slice_count, topology.arc_count), np.nan)
    routers = {}
    for state in states:
        capacity_gbps[state.outgoing_arc] = state.capacity_gbps
        load_gbps[:, state.outgoing_arc] = state.slice_load_gbps
        drop_gbps[:, state.outgoing_arc] = state.policer_drop_gbps
        routers[state.status.site] = RouterSnapshot(
            state.status.deployment_id,
            state.status.kind,
            state.status.version,
            state.status.safe_at_s,
            state.policies,
            state.allowance,
            np.pad(state.offered_gbps, (0, topology.site_count - len(state.offered_gbps))),
        )
    return Snapshot(
        cluster,
        time_s,
        is_live=True,
        routers=routers,
        link_state=database.link_state,
        capacity_gbps=capacity_gbps,
        slice_load_gbps=load_gbps,
        policer_drop_gbps=drop_gbps,
        node_errors=node_errors,
        delivered_gbps=sum(state.delivered_gbps for state in states),
    )
