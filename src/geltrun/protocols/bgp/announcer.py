"""Keeps a GoBGP daemon's SR Policies equal to a slice's acknowledged, unexpired plans.

The controller only records plans here, so it never waits for GoBGP. A slow daemon receives each
router's latest plan and skips the earlier ones.
"""

import asyncio
import logging
import math
from collections.abc import Iterable, Mapping, Set
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import grpc
import numpy as np

from geltrun.clock import node_clock
from geltrun.model.classes import TrafficClass
from geltrun.model.deployment import Network
from geltrun.model.intent import Intent
from geltrun.model.link_state import LinkState
from geltrun.model.messages import RouterStatus
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.plan import NO_POLICIES, ForwardingKind, Plan, PolicyTable, avoid_dead_arcs
from geltrun.model.segments import DERIVED_IDENTIFIERS, Identifiers
from geltrun.model.topology import Topology
from geltrun.protocols.bgp import sr_policy
from geltrun.protocols.rpc.generated import gobgp_pb2, gobgp_pb2_grpc

POLL_INTERVAL_S = 0.1
RETRY_DELAY_S = 1.0
CALL_TIMEOUT_S = 30.0
FAMILY = gobgp_pb2.Family(afi=sr_policy.AFI_IPV4, safi=sr_policy.SAFI_SR_POLICY)
# GoBGP requires a kind of event, and those of peers are the rarest.
WATCH_REQUEST = gobgp_pb2.WatchEventRequest(peer={})
# By the path identifier PATH_ID + 1 + slice_index, a controller recognizes its policies, whatever
# their color or site. Version 0.4.0 used PATH_ID for every slice. GoBGP does not send it to peers.
PATH_ID = int.from_bytes(b"gelt")

_Paths = dict[tuple[bytes, int], tuple[bytes, ...]]  # attributes by (NLRI, path identifier)

logger = logging.getLogger(__name__)


class _Announcement(NamedTuple):
    policies: PolicyTable
    election_round: int = 0


_WITHDRAWAL = _Announcement(NO_POLICIES, -1)


class Announcer:
    def __init__(
        self,
        sites: Iterable[int],
        inherited_until_s: float,
        identifiers: Identifiers = DERIVED_IDENTIFIERS,
        topology: Topology | None = None,
        slice_index: int = 0,
        restricted_keys: Mapping[int, Set[tuple[int, int]]] | None = None,
        has_standbys: bool = False,
    ) -> None:
        """An earlier process's policies stay until replaced, or until ``inherited_until_s``.

        They end sooner with their router's lease, or if one crosses an enforced drain.
        Those of a site that a migration has removed stay only until the first acknowledgment, which
        shows that ``sites`` are those of the routers' deployment.
        ``restricted_keys`` is the result of ``find_restricted_keys``.
        """
        self._restricted_keys = restricted_keys or {}
        self._topology = topology
        self._sites = frozenset(sites)
        self._path_id = PATH_ID + 1 + slice_index
        self._link_state, self._intent = LinkState(), Intent()
        self._routing_state = self._link_state
        self._offline_routers: frozenset[int] = frozenset()  # drained, and cut off
        self._inherited_until_s = inherited_until_s
        self._inherited_labels: dict[int, list[list[int]]] = {}  # the segment lists, by router
        self._lease_ends_s: dict[int, float] = {}  # as the routers report them
        self._outdated_routers: set[int] = set()  # whose inherited policies cross a drain
        self._unleased_routers: set[int] = set()  # on their safe plans or empty, as they report
        self._is_standby = has_standbys
        self._identifiers = identifiers
        self._plans: dict[int, tuple[Plan, _Announcement]] = {}
        self._first_progress: dict[int, tuple[int, int]] = {}  # (election ID, version) by site
        # What the daemon holds, by site: the table, and its encoding.
        self._announced_tables: dict[int, _Announcement] = {}
        self._announced: dict[int, _Paths] = {site: {} for site in self._sites}
        self._report_missing_sids()

    def _report_missing_sids(self) -> None:
        keys = {(site, *key) for site, each in self._restricted_keys.items() for key in each}
        if missing_keys := keys - self._identifiers.binding_sids.keys():
            logger.warning(
                "%d policies with an exclusion, such as that of router-%d to site %d, have no row "
                "in binding_sids.csv; without a path, their traffic follows the router's IGP",
                len(missing_keys),
                *min(missing_keys)[:2],
            )

    def record_acknowledged(self, plan: Plan, election_round: int = 0) -> None:
        """Peers prefer a later ``election_round`` to what a failed instance's GoBGP announces.

        Each plan keeps its own round, since another instance may have replaced it on its router.
        """
        # Replies can arrive out of order.
        if plan.headend in self._plans and plan.version < self._plans[plan.headend][0].version:
            return
        self._plans[plan.headend] = plan, _Announcement(self._avoid_drains(plan), election_round)

    def set_link_state(self, link_state: LinkState, intent: Intent) -> None:
        """Commands skip a drained site that is switched off, so it gets no plan for them."""
        if self._topology is None or (link_state, intent) == (self._link_state, self._intent):
            return
        previous_intent, self._link_state, self._intent = self._intent, link_state, intent
        previous_stranded_routers = self._routing_state.stranded_routers
        self._routing_state = link_state.add_stranded_routers(self._topology)
        # No router reports a link between two sites that are switched off.
        sites = self._topology.linked_routers
        is_online = self._topology.find_reachable_routers(
            sites - link_state.drained_sites or sites,
            self._topology.compute_arc_capacity(link_state.down_links) > 0,
        )
        self._offline_routers = link_state.drained_sites - set(np.flatnonzero(is_online).tolist())
        stranded_routers = self._routing_state.stranded_routers
        if (intent, stranded_routers) != (previous_intent, previous_stranded_routers):
            for plan, announcement in list(self._plans.values()):
                self.record_acknowledged(plan, announcement.election_round)
            self._check_inherited_policies()

    def _select_drains(self, router: int) -> tuple[frozenset[int], PathConstraints]:
        """Return the drained links and routers that the policies of ``router`` must avoid now.

        Other drains wait for its next plan. But a command does not wait for a router without a
        lease, and the plan that it has lost stays announced.
        """
        intent, state = self._intent, self._routing_state
        if router in self._unleased_routers:
            return state.drained_links, state.build_drains()
        links = intent.enforced_links & state.drained_links
        return links, state.build_drains(intent.enforced_routers)

    def _check_inherited_policies(self) -> None:
        """Their backup paths are unknown, so a router then falls back as at its lease's end."""
        topology, state = self._topology, self._link_state
        routers = self._sites.intersection(self._inherited_labels).difference(self._plans)
        if topology is None or not (routers and (state.drained_links or state.drained_sites)):
            return
        labels = self._identifiers.get_labels(np.arange(topology.arc_count)).tolist()
        arcs = {
            key: a for a, key in enumerate(zip(topology.arc_tail.tolist(), labels, strict=True))
        }
        for router in routers:
            links, drains = self._select_drains(router)
            is_drained = topology.compute_arc_capacity(links) == 0
            is_drained &= topology.compute_arc_capacity() > 0
            avoided_routers = drains.list_avoided_routers(topology, router)
            for segment_list in self._inherited_labels[router]:
                tail = router
                for label in segment_list:
                    if (arc := arcs.get((tail, label))) is None:  # The SIDs have changed.
                        break
                    if is_drained[arc] or tail in avoided_routers:
                        self._outdated_routers.add(router)
                    tail = topology.arc_head.item(arc)

    def _avoid_drains(self, plan: Plan) -> PolicyTable:
        """A frozen or outdated plan keeps its weights on drained and retired links."""
        policies, topology = plan.routing.policies, self._topology
        if topology is None:
            return policies
        links, drains = self._select_drains(plan.headend)
        capacity_gbps = topology.compute_arc_capacity(links.union(plan.drained_links))
        is_closed = drains.find_closed_paths(topology, plan.headend, policies.paths, capacity_gbps)
        paths = policies.paths.redirect_paths(is_closed, topology.arc_count)
        weight = avoid_dead_arcs(replace(policies, paths=paths), np.append(capacity_gbps, 0)).weight
        has_flow = policies.paths.sum_by_demand(policies.weight.astype(np.float64)) > 0
        return replace(policies, weight=weight * has_flow[policies.paths.path_demand])

    def record_status(self, status: RouterStatus) -> None:
        """A router that is verifying its store does not know its lease yet."""
        if status.kind is not ForwardingKind.EMPTY:
            self._lease_ends_s[status.router] = status.safe_at_s
        is_unleased = status.kind in (ForwardingKind.EMPTY, ForwardingKind.SAFE)
        if is_unleased != (status.router in self._unleased_routers):
            self._unleased_routers ^= {status.router}
            if status.router in self._plans:
                plan, announcement = self._plans[status.router]
                self.record_acknowledged(plan, announcement.election_round)
            elif is_unleased:
                self._check_inherited_policies()

    def record_campaign(self) -> None:
        """This instance leads or tries to, so it announces the policies that must drop traffic."""
        self._is_standby = False

    def record_standby_status(self, status: RouterStatus) -> None:
        """Withdraw the inherited policies once another instance fences or programs a router."""
        progress = status.election_id, status.version
        if progress > self._first_progress.setdefault(status.site, progress):
            self.withdraw_all()

    def withdraw_all(self) -> None:
        self._plans, self._inherited_until_s, self._is_standby = {}, 0.0, True

    async def run_forever(self, api_port: int) -> None:
        """A failure is logged once, until it changes or a call succeeds."""
        last_failure = ""
        while True:
            async with open_api_channel(api_port) as channel:
                stub = gobgp_pb2_grpc.GobgpApiStub(channel)
                watch = asyncio.create_task(_wait_for_exit(stub))
                try:
                    await self.read_table(stub)
                    while not watch.done():
                        await self.send_changes(stub, node_clock.read_time())
                        last_failure = ""
                        await asyncio.sleep(POLL_INTERVAL_S)
                except grpc.aio.AioRpcError as error:
                    if (failure := _describe_failure(error)) != last_failure:
                        logger.warning("call to GoBGP on port %d failed: %s", api_port, failure)
                    last_failure = failure
                except asyncio.CancelledError:
                    # grpc.aio also raises this for a streaming call that lost its connection.
                    if (task := asyncio.current_task()) and task.cancelling():
                        raise
                    logger.warning("call to GoBGP on port %d lost its connection", api_port)
                finally:
                    watch.cancel()
            await asyncio.sleep(RETRY_DELAY_S)

    async def read_table(self, stub: gobgp_pb2_grpc.GobgpApiStub) -> None:
        """Learn which of the slice's policies the daemon holds; each is replaced or withdrawn."""
        self._announced_tables, self._inherited_labels = {}, {}
        self._announced = {site: {} for site in self._sites}
        request = gobgp_pb2.ListPathRequest(family=FAMILY, enable_only_binary=True)
        async for response in stub.ListPath(request, timeout=CALL_TIMEOUT_S):
            for path in response.destination.paths:
                site, color = sr_policy.decode_nlri(path.nlri_binary)
                is_reserved = path.identifier == PATH_ID or color in self._identifiers.colors
                if path.identifier == self._path_id or (is_reserved and site in self._sites):
                    self._announced.setdefault(site, {})[path.nlri_binary, path.identifier] = ()
                    if site not in self._plans:
                        segment_lists = sr_policy.decode_segment_lists(path.pattrs_binary)
                        self._inherited_labels.setdefault(site, []).extend(segment_lists)
        self._check_inherited_policies()

    async def send_changes(self, stub: gobgp_pb2_grpc.GobgpApiStub, now_s: float) -> int:
        """Return the number of policies that were announced or withdrawn."""
        change_count = 0
        for site in self._announced:
            table = self._get_intended_table(site, now_s)
            if table is None or table == self._announced_tables.get(site):
                continue
            intended = self._encode_paths(site, table)
            request = _build_changes(self._announced[site], intended)
            # A failure of the call rereads the table.
            self._announced_tables[site], self._announced[site] = table, intended
            if request.paths:
                await stub.AddPathStream([request], timeout=CALL_TIMEOUT_S)
            change_count += len(request.paths)
        return change_count

    def _encode_paths(self, site: int, table: _Announcement) -> _Paths:
        if table is _WITHDRAWAL:  # A removed site may have no address.
            return {}
        address = self._identifiers.get_router_address(site)
        keys = self._restricted_keys.get(site, frozenset())
        contents = sr_policy.encode_policies(site, table.policies, self._identifiers, keys)
        return {
            (nlri, self._path_id): sr_policy.build_attributes(
                address, content, table.election_round
            )
            for nlri, content in contents.items()
        }

    def _get_intended_table(self, site: int, now_s: float) -> _Announcement | None:
        if site in self._plans:
            plan, announcement = self._plans[site]
            is_leased = now_s < plan.safe_at_s
            return announcement if is_leased else announcement._replace(policies=NO_POLICIES)
        if site in self._offline_routers or (self._plans and site not in self._sites):
            return _WITHDRAWAL
        if now_s >= self._inherited_until_s:
            is_standby = self._is_standby and not self._plans
            return _WITHDRAWAL if is_standby else _Announcement(NO_POLICIES)
        has_ended = site in self._outdated_routers or now_s >= self._lease_ends_s.get(
            site, math.inf
        )
        return _Announcement(NO_POLICIES) if has_ended and self._announced[site] else None


def find_restricted_keys(
    network: Network, routers: Iterable[int]
) -> dict[int, Set[tuple[int, int]]]:
    """Return by router each (endpoint, class) for which the operator's policy excludes an arc."""
    if not (policy := network.get_operator_policy()).exclusions:
        return {}
    is_restricted = policy.compute_excluded_arcs(network.topology).group > 0
    classes = list(TrafficClass) if network.has_classes else [TrafficClass.DEFAULT]
    sites = {router: network.topology.router_site.item(router) for router in routers}
    return {
        router: {
            (endpoint, traffic_class.value)
            for traffic_class in classes
            for endpoint in np.flatnonzero(is_restricted[traffic_class, site]).tolist()
            if endpoint != site
        }
        for router, site in sites.items()
    }


def open_api_channel(api_port: int) -> grpc.aio.Channel:
    """GoBGP 3.10 does not authenticate API clients, so its API belongs on loopback."""
    return grpc.aio.insecure_channel(f"127.0.0.1:{api_port}", [("grpc.enable_http_proxy", 0)])


def _describe_failure(error: grpc.aio.AioRpcError) -> str:
    if error.code() is not grpc.StatusCode.UNIMPLEMENTED:
        return str(error.details())
    return (
        "it lacks the service apipb.GobgpApi of GoBGP 3, so no policy is announced;"
        " run GoBGP 3, because GoBGP 2 and 4 have other APIs"
    )


async def _wait_for_exit(stub: gobgp_pb2_grpc.GobgpApiStub) -> None:
    """A channel reconnects silently, so only the end of an open call reveals a restart."""
    with suppress(grpc.aio.AioRpcError):
        async for _ in stub.WatchEvent(WATCH_REQUEST):
            pass


def _build_changes(announced: _Paths, intended: _Paths) -> gobgp_pb2.AddPathStreamRequest:
    request = gobgp_pb2.AddPathStreamRequest()
    add_path = partial(request.paths.add, family=FAMILY)
    for (nlri, path_id), attributes in intended.items() - announced.items():
        add_path(nlri_binary=nlri, identifier=path_id, pattrs_binary=attributes)
    for nlri, path_id in announced.keys() - intended.keys():
        add_path(nlri_binary=nlri, identifier=path_id, is_withdraw=True)
    return request
