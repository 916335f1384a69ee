"""Snapshots of a running cluster: one call per node, as the observer."""

import asyncio
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from dataclasses import replace
from functools import cache, partial
from pathlib import Path
from tempfile import TemporaryDirectory, mkdtemp

import grpc
import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components

from geltrun.model.arrays import resize_with_zeros
from geltrun.model.deployment import Deployment, Network
from geltrun.model.errors import InputError
from geltrun.model.intent import Intent, IntentKind, IntentRecord
from geltrun.model.limits import MAX_SITE_COUNT
from geltrun.model.link_state import LinkState, LinkStateDatabase
from geltrun.model.messages import NONCE_BITS, ControllerState, RouterState
from geltrun.model.node import NodeId, Role
from geltrun.model.shares import decode_granted_share
from geltrun.model.topology import Topology
from geltrun.node.frames.channel import NodeChannel
from geltrun.node.frames.sockets import raise_descriptor_limit
from geltrun.node.transport import OBSERVER, Connector
from geltrun.ops.inspection.snapshot import (
    NOT_DEPLOYED,
    Cluster,
    RouterSnapshot,
    Snapshot,
    omit_self_demand,
)
from geltrun.protocols.rpc.clients import RouterClient, fetch_controller_state
from geltrun.protocols.rpc.deployment_files import download_deployment, fetch_file
from geltrun.storage.deployment import MANIFEST_NAME, list_node_files, read_deployment
from geltrun.storage.run_directory import RunDirectory
from geltrun.storage.selection import DeploymentCatalog, list_mirrors

# A first call takes four round trips with TLS, and all calls share this process's CPU time.
MAX_USUAL_DEVICE_LAG_S = 5.0
BASE_TIMEOUT_S = 2.0
TIMEOUT_PER_NODE_S = 0.004
# Staggered calls finish steadily on a busy machine. A call counts for at most BASE_TIMEOUT_S.
MAX_NEW_CALLS = 128
# Added to the timeout as each call's deadline, which bounds a poll whose responses keep arriving.
MAX_EXTENSION_S = 60.0

# A node's state, None from a replayer, or an error.
Reply = RouterState | ControllerState | str | None


@asynccontextmanager
async def open_poller(
    cluster: Cluster, timeout_s: float | None, sites: Collection[int] = ()
) -> AsyncIterator["Poller"]:
    """Poll the routers of ``sites``, or every node if it is empty."""
    raise_descriptor_limit()
    connector = Connector.from_directory(cluster.directory, OBSERVER)
    all_nodes = list(map(NodeId.from_name, connector.inventory.entries))
    nodes = [NodeId(Role.ROUTER, site) for site in sites] or all_nodes
    nodes = [node for node in nodes if str(node) in connector.inventory.entries]
    async with AsyncExitStack() as stack:
        channels = {
            node: await stack.enter_async_context(NodeChannel(connector, node)) for node in nodes
        }
        timeout_s = timeout_s or BASE_TIMEOUT_S + TIMEOUT_PER_NODE_S * len(channels)
        get_copy_directory = cache(lambda: stack.enter_context(TemporaryDirectory()))
        yield Poller(
            cluster.directory,
            channels,
            timeout_s,
            partial(_fetch_cluster, cluster, connector, get_copy_directory),
            frozenset(all_nodes),
        )


async def _fetch_cluster(
    first: Cluster,
    connector: Connector,
    get_parent_directory: Callable[[], str],
    deployment_id: str,
) -> Cluster | None:
    """Read a deployment that the directory lacks from the first mirror that has it."""
    directory = None
    for mirror in list_mirrors(first.network):
        with suppress(grpc.aio.AioRpcError, InputError, OSError):
            directory = directory or Path(mkdtemp(dir=get_parent_directory()))
            async with NodeChannel(connector, mirror) as channel:
                for name in list_node_files(first.network, NodeId(Role.ROUTER, 0)):
                    content = await fetch_file(channel, deployment_id, name, BASE_TIMEOUT_S)
                    (directory / name).write_bytes(content)
            cluster = Cluster.from_directory(first.directory, directory)
            return cluster if cluster.share.size else None  # Reads it before the files are deleted.
    return None


async def load_deployment(cluster: Cluster) -> Deployment:
    """Read all of the cluster's deployment, from a mirror if its directory lacks that."""
    if cluster.deployment_directory.exists():  # A poller has deleted its partial copy.
        return read_deployment(cluster.deployment_directory)
    connector = Connector.from_directory(cluster.directory, OBSERVER)
    for mirror in list_mirrors(cluster.network):
        with suppress(grpc.aio.AioRpcError, InputError, OSError):
            async with NodeChannel(connector, mirror) as channel:
                await fetch_file(channel, cluster.deployment_id, MANIFEST_NAME, BASE_TIMEOUT_S)
                return (await download_deployment(channel, cluster.deployment_id))[0]
    raise InputError(
        f"the routers run deployment {cluster.deployment_id}, which this directory lacks and cannot"
        " fetch from a mirror; copy migration/ from the operator's directory"
    )


class Poller:
    def __init__(
        self,
        directory: RunDirectory,
        channels: dict[NodeId, NodeChannel],
        timeout_s: float,
        fetch_cluster: Callable[[str], Awaitable[Cluster | None]] | None = None,
        listed_nodes: Collection[NodeId] | None = None,
    ) -> None:
        """``listed_nodes`` are those of the inventory, which may lack an added router."""
        self._fetch_cluster = fetch_cluster
        self._listed_nodes = listed_nodes
        self._fetched_clusters: list[Cluster] = []
        self._catalog = DeploymentCatalog(directory.deployment_directory)
        self._channels = channels
        self._timeout_s = timeout_s
        self._read_cluster = cache(partial(Cluster.from_directory, directory))

    async def poll_snapshot(self) -> Snapshot:
        time_s = time.time()
        replies = list(zip(self._channels, await self._poll_nodes(), strict=True))
        node_errors = {node: reply for node, reply in replies if isinstance(reply, str)}
        states = {node: reply for node, reply in replies if isinstance(reply, RouterState)}
        cluster = await self._choose_cluster(states.values())
        for node in list(node_errors) if states else ():
            # The inventory lists an added router before its commit, and after going back.
            if node.role is Role.ROUTER and node.index >= cluster.network.topology.router_count:
                del node_errors[node]
        for site in range(cluster.network.topology.router_count) if self._listed_nodes else ():
            if (node := NodeId(Role.ROUTER, site)) not in (self._listed_nodes or ()):
                node_errors[node] = "this directory's inventory.json lacks its address"
        deployed_count = self._count_deployed_routers(states.values())
        for node in node_errors:
            if node.role is Role.ROUTER and node.index >= deployed_count:
                node_errors[node] = NOT_DEPLOYED
        for node, state in list(states.items()):
            if state.status.site != node.index or not _fits_network(state, cluster.network):
                status = states.pop(node).status
                node_errors[node] = (
                    f"it responded as router-{status.site} of deployment {status.deployment_id},"
                    f" which does not fit deployment {cluster.deployment_id}"
                )
        snapshot = _build_snapshot(cluster, time_s, list(states.values()), node_errors)
        controllers = {node: each for node, each in replies if isinstance(each, ControllerState)}
        controllers = _mark_replaced_leaders(controllers, states.values(), cluster.network)
        versions = {node: state.status.software_version for node, state in states.items()}
        versions |= {node: state.software_version for node, state in controllers.items()}
        # A controller's flag is a copy of the routers' record, and outdated if it is cut off.
        flagged_slices = {node.index for node, state in controllers.items() if state.is_frozen}
        flagged_slices -= _list_recorded_slices(states.values())
        return replace(
            snapshot,
            frozen_slices=snapshot.frozen_slices | flagged_slices,
            software_versions=versions,
            controllers=controllers,
        )

    def _count_deployed_routers(self, states: Collection[RouterState]) -> int:
        """Prepared routers already have the links to an added one, which may not start yet."""
        clusters = [
            *map(self._read_cluster, self._catalog.list_directories()),
            *self._fetched_clusters,
        ]
        counts = {each.deployment_id: each.network.topology.router_count for each in clusters}
        return max(
            (counts.get(e.status.deployment_id, MAX_SITE_COUNT) for e in states),
            default=MAX_SITE_COUNT,
        )

    async def _choose_cluster(self, states: Collection[RouterState]) -> Cluster:
        """Of the deployments whose topology fits most routers, return the one that most run."""
        clusters = [*map(self._read_cluster, self._catalog.list_directories())]
        clusters += self._fetched_clusters
        counts = Counter(state.status.deployment_id for state in states)
        for name in counts.keys() - {cluster.deployment_id for cluster in clusters}:
            if self._fetch_cluster and (cluster := await self._fetch_cluster(name)):
                self._fetched_clusters.append(cluster)
                clusters.append(cluster)
            elif 2 * counts[name] > len(states):
                raise InputError(
                    f"the routers run deployment {name}, which this directory lacks and cannot"
                    " fetch from a mirror into a temporary directory;"
                    " copy migration/ from the operator's directory"
                )
        return max(
            clusters,
            key=lambda cluster: (
                sum(_fits_network(state, cluster.network) for state in states),
                sum(state.status.deployment_id == cluster.deployment_id for state in states),
            ),
        )

    async def _poll_nodes(self) -> list[Reply]:
        """The timeout restarts at every response, since a backlog may be this process's own."""
        calls: list[asyncio.Task[Reply]] = []
        new_calls = asyncio.Semaphore(MAX_NEW_CALLS)

        async def release_call(call: asyncio.Task[Reply]) -> None:
            await asyncio.wait([call], timeout=min(BASE_TIMEOUT_S, self._timeout_s))
            new_calls.release()

        async with asyncio.TaskGroup() as tasks:
            for node in self._channels:
                await new_calls.acquire()
                calls.append(tasks.create_task(self._poll_node(node)))
                tasks.create_task(release_call(calls[-1]))
            with suppress(TimeoutError):
                for next_reply in asyncio.as_completed(calls):
                    async with asyncio.timeout(self._timeout_s):
                        await next_reply
            for call in calls:
                call.cancel()
        error = f"no response in {self._timeout_s:.1f} s"
        return [error if call.cancelled() else call.result() for call in calls]

    async def _poll_node(self, node: NodeId) -> Reply:
        channel, timeout_s = self._channels[node], self._timeout_s + MAX_EXTENSION_S
        try:
            if node.role is Role.ROUTER:
                return await RouterClient(channel).get_state(timeout_s, allows_unmeasured=True)
            return await fetch_controller_state(channel, timeout_s)
        except InputError as error:
            return str(error)
        except grpc.aio.AioRpcError as error:
            # A replayer lacks the method. The refusal comes from its event loop, so it is alive.
            if error.code() is grpc.StatusCode.UNIMPLEMENTED and node.role is Role.REPLAYER:
                return None
            if error.code() is grpc.StatusCode.DEADLINE_EXCEEDED:
                return f"no response in {timeout_s:.1f} s"
            return str(error.details()).rpartition("last error: ")[2]


def _fits_network(state: RouterState, network: Network) -> bool:
    """A migration only appends sites and arcs, so indexes in range mean the same."""
    arc_arrays = state.outgoing_arc, state.policies.paths.arc, state.allowance.arc
    return (
        state.offered_gbps.shape[-1] <= network.topology.site_count
        and len(state.slice_load_gbps) == network.slice_count
        and all(arcs.max(initial=-1) < network.topology.arc_count for arcs in arc_arrays)
    )


def _list_recorded_slices(states: Collection[RouterState]) -> set[int]:
    """Return the slices for which a router has the record of a freeze or of its end."""
    return {
        each.key.target
        for state in states
        for each in state.status.advertisements
        if isinstance(each, IntentRecord) and each.key.kind is IntentKind.FREEZE
    }


def _mark_replaced_leaders(
    controllers: dict[NodeId, ControllerState], states: Collection[RouterState], network: Network
) -> dict[NodeId, ControllerState]:
    """An instance that is cut off from its routers does not know that they follow another one."""
    highest_ids: dict[int, int] = {}  # by slice
    for status in sorted((state.status for state in states), key=lambda each: each.election_id):
        highest_ids[int(network.router_slice[status.site])] = status.election_id

    def is_replaced(node: NodeId, election_id: int) -> bool:
        highest_id = highest_ids.get(node.index, 0)
        return bool(election_id and highest_id and (election_id - highest_id) % 2**NONCE_BITS)

    return {
        node: replace(state, is_standby=state.is_standby or is_replaced(node, state.election_id))
        for node, state in controllers.items()
    }


def _add_cut_off_links(
    link_state: LinkState, topology: Topology, node_errors: Collection[NodeId]
) -> LinkState:
    """Add the links of unreachable routers that no live link joins to another router.

    Neither end of such a link can withdraw its advertisement.
    """
    is_live = ~np.isin(np.arange(topology.link_count), list(link_state.down_links))
    ends = topology.link_source[is_live], topology.link_target[is_live]
    graph = csr_array((is_live[is_live], ends), (topology.router_count,) * 2)
    component = connected_components(graph, directed=False)[1]
    is_reachable = [NodeId(Role.ROUTER, s) not in node_errors for s in range(topology.router_count)]
    is_cut_off = ~np.isin(component[topology.link_source], component[is_reachable])
    down_links = link_state.down_links.union(np.flatnonzero(is_cut_off).tolist())
    return replace(link_state, down_links=down_links)


def _build_snapshot(
    cluster: Cluster, time_s: float, states: list[RouterState], node_errors: dict[NodeId, str]
) -> Snapshot:
    topology = cluster.network.topology
    database = LinkStateDatabase(topology)
    database.merge_advertisements(item for state in states for item in state.status.advertisements)
    link_state = database.link_state
    if states:
        link_state = _add_cut_off_links(link_state, topology, node_errors)
    capacity_gbps = topology.compute_arc_capacity(link_state.down_links)
    # A device reports the signal of a link that its agent or the other end keeps down.
    max_gbps = np.where(capacity_gbps < topology.compute_arc_capacity(), capacity_gbps, np.inf)
    share, load_gbps, drop_gbps = np.full((3, *cluster.share.shape), np.nan)
    routers, unreadable_routers = dict[int, RouterSnapshot](), dict[int, RouterSnapshot]()
    for state in states:
        capacity_gbps[state.outgoing_arc] = np.minimum(
            state.capacity_gbps, max_gbps[state.outgoing_arc]
        )
        share[:, state.outgoing_arc] = cluster.share[:, state.outgoing_arc]
        if state.policer_share is not None:
            share[:, state.outgoing_arc] = state.policer_share
        if error := state.data_plane_error:
            node_errors = node_errors | {NodeId(Role.ROUTER, state.status.site): error}
        else:
            load_gbps[:, state.outgoing_arc] = state.slice_load_gbps
            drop_gbps[:, state.outgoing_arc] = state.policer_drop_gbps
        records = (each for each in state.status.advertisements if isinstance(each, IntentRecord))
        offered_gbps = resize_with_zeros(state.offered_gbps, topology.site_count)
        (unreadable_routers if error else routers)[state.status.site] = RouterSnapshot(
            state.status.deployment_id,
            state.status.kind,
            state.status.version,
            state.status.safe_at_s,
            state.policies,
            state.allowance,
            omit_self_demand(offered_gbps, topology, state.status.site),
            decode_granted_share(units, topology.arc_count)
            if (units := state.status.granted_units)
            else None,
            Intent.from_records(records).share_mode or cluster.manifest.settings.share_mode,
            state.ungranted_arc_count,
            _describe_device_lag(state),
            state.admitted_gbps,
        )
    delivered_gbps = np.nan if unreadable_routers else sum(each.delivered_gbps for each in states)
    return Snapshot(
        cluster,
        time_s,
        is_live=True,
        routers=routers,
        link_state=link_state,
        capacity_gbps=capacity_gbps,
        share=share,
        slice_load_gbps=load_gbps,
        policer_drop_gbps=drop_gbps,
        node_errors=node_errors,
        unreadable_routers=unreadable_routers,
        delivered_gbps=delivered_gbps if states and np.isfinite(delivered_gbps) else None,
        has_measured_loads=True,
        frozen_slices=database.intent.frozen_slices,
        frozen_at_s={
            record.key.target: record.frozen_at_s
            for record in database.intent_records
            if record.key.kind is IntentKind.FREEZE and record.is_set
        },
    )


def _describe_device_lag(state: RouterState) -> str:
    if not state.device_error and state.device_lag_s < MAX_USUAL_DEVICE_LAG_S:
        return ""
    cause = state.device_error or "the driver's call has not returned"
    return f"{state.device_lag_s:.1f} s behind: {cause}"
