"""What an operator's command has read from a cluster, and the faults in it. No I/O.

A change outlasts the faults beside it, and they can end in any order. So a snapshot builds the
model of the cluster for any subset of its faults.
"""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, replace
from enum import Enum
from functools import cached_property
from typing import NamedTuple

import numpy as np

from geltrun.controller.last_routings import reduce_allowances
from geltrun.model.arrays import BoolArray, FloatArray, resize_with_zeros
from geltrun.model.classes import CLASS_COUNT, TrafficClass
from geltrun.model.deployment import Deployment, Network
from geltrun.model.intent import Intent
from geltrun.model.link_state import LinkState, LinkStateDatabase
from geltrun.model.messages import RouterState
from geltrun.model.migration import get_topology_size
from geltrun.model.plan import Allowance, ForwardingKind, Routing
from geltrun.model.settings import LEASE_CYCLES, ClusterSettings
from geltrun.model.shares import decode_granted_share
from geltrun.ops.operations.impact import (
    ClusterModel,
    Headend,
    Reaction,
    find_router_links,
    limit_shares,
)
from geltrun.router.migration import rescale_allowance
from geltrun.te.shares.settings import MIN_SHARE_FRACTION

# A controller has missed a cycle once its plan is this old. The half cycle is for the rollout.
MAX_PLAN_AGE_CYCLES = 1.5
MIN_ROLLOUT_TIMEOUT_S = 3.0  # A compressed cycle does not shorten a rollout.


class FaultKind(Enum):
    ROUTER = "router-{} is down"
    LINK = "link {} is down"
    SHARES = "slice {} gets no share messages"
    CONTROLLER = "slice {} has a router that gets no plans"
    FREEZE = "slice {} is frozen and gets no new plans"


class Fault(NamedTuple):
    kind: FaultKind
    target: int


Faults = frozenset[Fault]


class ControllerPlan(NamedTuple):
    """The routing that a controller would send to a router of its slice if that is frozen."""

    deployment_id: str
    routing: Routing


@dataclass(frozen=True, eq=False)
class Snapshot:
    deployments: Mapping[str, Deployment]  # by ID, with all that routers have loaded
    settings: ClusterSettings
    routers: Mapping[int, RouterState]  # by router, of those that respond
    served_routers: Collection[int]  # those whose controller responds, and is not cut off from them
    controller_plans: Mapping[int, ControllerPlan]  # by router

    @cached_property
    def network(self) -> Network:
        """The largest one, whose indexes are valid in every deployment that has them."""
        networks = (each.network for each in self.deployments.values())
        return max(networks, key=lambda each: get_topology_size(each.topology))

    @property
    def intent(self) -> Intent:
        return self._database.intent

    @cached_property
    def silent_sites(self) -> frozenset[int]:
        routers = (each.network.topology.linked_routers for each in self.deployments.values())
        return frozenset[int]().union(*routers).difference(self.routers)

    @cached_property
    def stopped_routers(self) -> frozenset[int]:
        """The silent routers without a live path from a responding one. Any other may forward.

        No router reports a link between two stopped ones as down.
        """
        routers = self.silent_sites
        for name in {state.status.deployment_id for state in self.routers.values()}:
            topology = self.deployments[name].network.topology
            is_live = topology.find_connecting_arcs(self.link_states[name].down_links)
            responding_routers = [
                router for router in self.routers if router < topology.router_count
            ]
            is_reachable = topology.find_reachable_routers(responding_routers, is_live)
            routers = routers.difference(np.flatnonzero(is_reachable).tolist())
        return routers

    @cached_property
    def link_states(self) -> dict[str, LinkState]:
        """By deployment ID."""
        link_states = {}
        for deployment_id, deployment in self.deployments.items():
            self._database.set_topology(deployment.network.topology)
            link_states[deployment_id] = self._database.link_state
        return link_states

    @cached_property
    def faults(self) -> Faults:
        links = {
            link
            for name, state in self.link_states.items()
            for link in state.down_links - state.drained_links
            if link not in self.deployments[name].network.topology.retired_links
        }
        targets = {
            FaultKind.ROUTER: self.stopped_routers,
            FaultKind.LINK: links - find_router_links(self.network.topology, self.stopped_routers),
            FaultKind.SHARES: self._find_ungranted_slices(),
            FaultKind.CONTROLLER: map(self._get_slice, self._unplanned_routers),
            FaultKind.FREEZE: self.intent.frozen_slices,
        }
        return frozenset(Fault(kind, each) for kind in FaultKind for each in targets[kind])

    @cached_property
    def headends(self) -> dict[int, Headend]:
        """By router, as they are without any fault."""
        routers = sorted(self.silent_sites.union(self.routers))
        return {router: self._build_headend(router) for router in routers}

    def build_model(self, deployment_id: str, faults: Faults) -> ClusterModel:
        """Return the cluster under that deployment, once only ``faults`` remain."""

        def select_targets(kind: FaultKind, selected: Faults = faults) -> set[int]:
            return {each.target for each in selected if each.kind is kind}

        deployment, link_state = self.deployments[deployment_id], self.link_states[deployment_id]
        topology, stopped_routers = self.network.topology, select_targets(FaultKind.ROUTER)
        healed_links = select_targets(FaultKind.LINK, self.faults - faults)
        healed_links |= find_router_links(topology, self.stopped_routers)
        headends = {
            router: replace(each, reaction=self.find_reaction(router, faults))
            for router, each in self.headends.items()
            if router not in stopped_routers
        }
        for index in select_targets(FaultKind.FREEZE):
            headends |= self._reduce_frozen_allowances(deployment, index, headends)
        held_share = np.zeros_like(deployment.share)
        for router, headend in headends.items():
            index, share = self._get_slice(router), self._shares.get(router)
            if headend.reaction is Reaction.FROZEN_PLAN and share is not None:
                share = resize_with_zeros(share, held_share.shape[1])
                np.maximum(held_share[index], share, out=held_share[index])
        # A router that starts holds a slice's provisioned share for a freeze that it has missed.
        # One that is silent may have stopped before its neighbours have noticed.
        is_silent = np.isin(deployment.network.topology.arc_tail, list(self.silent_sites))
        for index in select_targets(FaultKind.FREEZE, faults - self.faults):
            provisioned_share = deployment.share[index] * is_silent
            np.maximum(held_share[index], provisioned_share, out=held_share[index])
        model = ClusterModel(
            deployment,
            replace(self.settings, share_mode=self.intent.share_mode or self.settings.share_mode),
            replace(link_state, down_links=link_state.down_links - healed_links),
            headends,
            held_share,
            ungranted_slices=frozenset(select_targets(FaultKind.SHARES)),
        )
        return model.stop_routers(stopped_routers)

    def _reduce_frozen_allowances(
        self, deployment: Deployment, index: int, headends: Mapping[int, Headend]
    ) -> dict[int, Headend]:
        """The others can have a stopped router's allowance. Its return divides the share anew."""
        share = deployment.share[index]
        routings = {
            router: each.routing
            for router in deployment.network.find_slice_routers(index)
            if (each := headends.get(router)) and each.reaction is Reaction.FROZEN_PLAN
            if each.routing and each.routing.allowance.arc.max(initial=0) < len(share)
        }
        if self.stopped_routers.isdisjoint(routings):
            return {}
        fraction = np.array([e.allowance.to_dense(len(share)) * share for e in routings.values()])
        safe = np.array(
            [deployment.safe_routings[each].allowance.to_dense(len(share)) for each in routings]
        )
        is_present = np.ones((len(routings), 1), bool)
        fraction = reduce_allowances(fraction, safe, share, ~is_present, is_present)
        return {
            router: replace(
                headends[router],
                routing=_divide_allowance(Routing(each.policies, Allowance.from_dense(row)), share),
            )
            for (router, each), row in zip(routings.items(), fraction, strict=True)
        }

    def find_reaction(self, router: int, faults: Faults) -> Reaction:
        index = self._get_slice(router)
        is_unplanned = router in self._unplanned_routers or router not in self.routers
        if is_unplanned and Fault(FaultKind.CONTROLLER, index) in faults:
            return Reaction.SAFE_PLAN
        return (
            Reaction.FROZEN_PLAN if Fault(FaultKind.FREEZE, index) in faults else Reaction.NEW_PLAN
        )

    def describe_fault(self, fault: Fault) -> str:
        kind, target = fault
        name = self.network.topology.get_link_name(target) if kind is FaultKind.LINK else target
        return kind.value.format(name)

    @cached_property
    def _database(self) -> LinkStateDatabase:
        database = LinkStateDatabase(self.network.topology)
        for state in self.routers.values():
            database.merge_advertisements(state.status.advertisements)
        return database

    @cached_property
    def _unplanned_routers(self) -> set[int]:
        """A silent router counts only if its controller serves no router."""
        served_slices = set(map(self._get_slice, self.served_routers))
        return {e for e in self.silent_sites if self._get_slice(e) not in served_slices} | {
            router
            for router, state in self.routers.items()
            if router not in self.served_routers or not _has_current_plan(state, self.settings)
        }

    @cached_property
    def _shares(self) -> dict[int, FloatArray]:
        """By router, the ``share[arc]`` that each responding one has now."""
        shares = {}
        for router, state in self.routers.items():
            index, active = self._get_slice(router), self.deployments[state.status.deployment_id]
            share, selections = active.share[index], self.intent.selections
            if selections and selections[index].is_prepared:
                other = self.deployments.get(selections[index].other_id, active)
                share = limit_shares(active, other)[index]
            if units := state.status.granted_units:
                granted_share = decode_granted_share(units, len(share))
                share = np.maximum(granted_share, MIN_SHARE_FRACTION * share)
            shares[router] = share
        return shares

    def _find_ungranted_slices(self) -> set[int]:
        """Return those in which most routers lack the grants of most usable arcs."""
        self._database.set_topology(topology := self.network.topology)
        state, slices = self._database.link_state, set()
        is_live = topology.compute_arc_capacity(state.down_links | state.drained_links) > 0
        for index in range(self.network.slice_count):
            routers = self.routers.keys() & self.network.find_slice_routers(index)
            arc_counts = [self.routers[router].ungranted_arc_count for router in routers]
            if arc_counts and 2 * np.median(arc_counts) > is_live.sum():
                slices.add(index)
        return slices

    def _get_slice(self, router: int) -> int:
        return int(self.network.router_slice[router])

    def _build_headend(self, router: int) -> Headend:
        state, index = self.routers.get(router), self._get_slice(router)
        offered_gbps, plan = self._find_offered_rates(router), self.controller_plans.get(router)
        if state and state.status.kind is ForwardingKind.PLAN:
            routing = _divide_allowance(
                Routing(state.policies, state.allowance), self._shares[router]
            )
            return Headend(offered_gbps, Reaction.NEW_PLAN, routing, self.network)
        if not plan and state and state.expired_routing:
            plan = ControllerPlan(state.status.deployment_id, state.expired_routing)
        return Headend(
            offered_gbps,
            Reaction.NEW_PLAN,
            _divide_allowance(plan.routing, self.deployments[plan.deployment_id].share[index])
            if plan
            else None,
            self.network,
            is_expired=state is not None or router in self.stopped_routers,
        )

    @cached_property
    def _is_in_service(self) -> BoolArray:
        """[router]"""
        self._database.set_topology(topology := self.network.topology)
        state = self._database.link_state
        down_links = state.down_links | find_router_links(topology, self.stopped_routers)
        return replace(state, down_links=down_links).find_routers_in_service(topology)

    def _find_offered_rates(self, router: int) -> FloatArray:
        """Return ``Headend.offered_gbps``, from what the routers of the same site measure.

        If they are silent, or have measured nothing since their start, it is the forecast.
        """
        topology, state = self.network.topology, self.routers.get(router)
        members = topology.find_site_routers(topology.router_site[router])
        offered_gbps = np.zeros((CLASS_COUNT, topology.site_count))
        measured_states = [
            each
            for each in filter(None, map(self.routers.get, members))
            if each.offered_gbps.any() or each.offered_byte_count.any()
        ]
        for each in measured_states:
            classes = slice(None) if each.offered_gbps.ndim == 2 else TrafficClass.DEFAULT
            offered_gbps[classes] += resize_with_zeros(each.offered_gbps, topology.site_count)
        if measured_states:
            offered_gbps[:, topology.router_site[router]] = 0.0
            # A silent router that is in service carries as much as each of the others.
            silent_count = sum(self._is_in_service[e] for e in members if e not in self.routers)
            active_count = max(sum(each.offered_gbps.any() for each in measured_states), 1)
            return np.asarray(offered_gbps * (1 + silent_count / active_count) / len(members))
        active_id = (state or next(iter(self.routers.values()))).status.deployment_id
        demands = self.deployments[active_id].planning_model.build_estimate().demands
        demands = demands.select_pairs(np.isin(demands.source, members))
        np.add.at(offered_gbps, (demands.pair_class, demands.target), demands.rate_gbps)
        return offered_gbps / len(members)


def _divide_allowance(routing: Routing, share: FloatArray) -> Routing:
    allowance = rescale_allowance(routing.allowance, share, np.ones(len(share)))
    return Routing(routing.policies, allowance)


def _has_current_plan(state: RouterState, settings: ClusterSettings) -> bool:
    """Return whether the router's controller still replaces its plans."""
    if state.status.has_failed_write:
        return False
    age_cycles = LEASE_CYCLES - (state.status.safe_at_s - state.time_s) / settings.cycle_s
    max_age_cycles = max(MAX_PLAN_AGE_CYCLES, 1 + MIN_ROLLOUT_TIMEOUT_S / settings.cycle_s)
    return state.status.kind is ForwardingKind.PLAN and age_cycles <= max_age_cycles
