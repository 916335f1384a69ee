"""What a drain or a change of circuits would do to the traffic that is offered now.

Only a router whose controller plans gets new paths. Any other router fits the paths that it already
has, so its traffic is predicted with the router's own fitting function.
"""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, replace
from enum import Enum, auto
from functools import cached_property

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import shortest_path

from geltrun.controller.last_routings import can_renew_policies, fit_routing
from geltrun.model.arrays import BoolArray, FloatArray, resize_with_zeros
from geltrun.model.classes import CLASS_COUNT, NO_CLASSES, TrafficClass
from geltrun.model.deployment import Deployment, Network
from geltrun.model.device import NO_LIMITS, DeviceLimits
from geltrun.model.errors import InputError
from geltrun.model.ingress import compute_ingress_fractions, prefer_routers
from geltrun.model.link_state import LinkState
from geltrun.model.migration import copy_policy
from geltrun.model.path_constraints import NOT_DRAINED, PathConstraints
from geltrun.model.plan import Allowance, Routing
from geltrun.model.settings import ClusterSettings, Mode
from geltrun.model.shares import ShareMode
from geltrun.model.topology import Topology, compute_utilization
from geltrun.model.traffic import Demands
from geltrun.router.headend import fit_policies
from geltrun.router.ingress import can_carry_ingress
from geltrun.router.inheritance import Inheritance, find_absent_routers
from geltrun.router.migration import compute_safe_allowance, rescale_allowance
from geltrun.te.connectivity import find_disconnected_pairs
from geltrun.te.offline.prediction import Predictor

# Fractions of the offered traffic. A smaller loss than the minimum is the solver's tolerance.
MIN_LOSS_FRACTION = 1e-4
MAX_UNFORCED_LOSS_FRACTION = 0.01
# Of the interactive traffic, which is routed first and therefore exactly.
MIN_INTERACTIVE_LOSS_FRACTION = 1e-6


class Reaction(Enum):
    """What a router forwards by, once it has followed a change."""

    NEW_PLAN = auto()
    FROZEN_PLAN = auto()
    SAFE_PLAN = auto()


@dataclass(frozen=True, eq=False)
class Headend:
    # [class, site]: its part of its site's traffic to other sites, with every router in service.
    offered_gbps: FloatArray
    reaction: Reaction
    # Of its last plan, with the allowance as a fraction of its slice's share; None if unknown.
    routing: Routing | None
    network: Network | None = None  # the largest that is loaded, if ``routing`` may need it
    is_expired: bool = False  # that plan is no longer in force
    can_inherit: bool = True  # its absent siblings' allowances, once its slice has only safe plans


@dataclass(frozen=True, eq=False)
class ClusterModel:
    """The inputs of a prediction: a running cluster as it is, or as a change would leave it."""

    deployment: Deployment
    settings: ClusterSettings  # with the share mode in force
    link_state: LinkState  # without stranded routers, which depend on the drains
    headends: Mapping[int, Headend]  # by router, of those that are up
    held_share: FloatArray | None = None  # [slice, arc], the current shares of the frozen slices
    other_deployment: Deployment | None = None  # whose safe allowances limit every router too
    usable_share: FloatArray | None = None  # [slice, arc], if a migration limits the deployment's
    prepared_models: Mapping[int, "ClusterModel"] | None = (
        None  # by router, if it has yet to commit
    )
    ungranted_slices: frozenset[int] = frozenset()  # their routers exchange no share messages
    # They may be up or down. So they have their own traffic, and no path of any plan transits them.
    uncertain_routers: frozenset[int] = frozenset()

    @property
    def usable_topology(self) -> Topology:
        """The topology in which the down and the drained links have no capacity."""
        unusable_links = self.link_state.down_links | self.link_state.drained_links
        return self.deployment.network.topology.fail_links(unusable_links)

    @cached_property
    def routing_state(self) -> LinkState:
        return self.link_state.add_stranded_routers(self.deployment.network.topology)

    @cached_property
    def _planning_state(self) -> LinkState:
        state = self.routing_state
        return replace(state, drained_sites=state.drained_sites | self.uncertain_routers)

    @cached_property
    def is_in_service(self) -> BoolArray:
        """[router]. One whose frozen plan cannot carry traffic gets it only as a last resort."""
        topology, state = self.deployment.network.topology, self.link_state
        is_candidate = state.find_routers_in_service(topology)
        is_ready = is_candidate.copy()
        for router, headend in self.headends.items():
            is_frozen = headend.reaction is Reaction.FROZEN_PLAN and router < topology.router_count
            if is_frozen and topology.has_routers and (routing := self._find_plan_routing(router)):
                links = state.down_links | state.drained_links
                is_ready[router] &= can_carry_ingress(routing.policies, topology, links)
        return prefer_routers(topology, is_candidate, is_ready)

    @cached_property
    def offered_gbps(self) -> dict[int, FloatArray]:
        """By router of ``headends``, the ``[class, site]`` that enters there."""
        topology = self.deployment.network.topology
        fraction, offered_gbps = compute_ingress_fractions(topology, self.is_in_service), {}
        for router, each in self.headends.items():
            largest = each.network.topology if each.network else topology
            if router < topology.router_count:
                scale = fraction[router] * largest.site_router_count[topology.router_site[router]]
            else:  # Its siblings take its part, if this deployment has its site.
                scale = (
                    router >= largest.router_count
                    or largest.router_site[router] >= topology.site_count
                )
            offered_gbps[router] = each.offered_gbps * scale
        return offered_gbps

    def add_drains(
        self, links: Collection[int], routers: Collection[int], withdrawn: Collection[int] = ()
    ) -> "ClusterModel":
        """Ignore the links and routers that only another deployment has."""
        topology, state = self.deployment.network.topology, self.link_state
        link_state = replace(
            state,
            drained_links=state.drained_links.union(e for e in links if e < topology.link_count),
            drained_sites=state.drained_sites.union(
                e for e in routers if e < topology.router_count
            ),
            withdrawn_routers=state.withdrawn_routers.union(
                e for e in withdrawn if e < topology.router_count
            ),
        )
        return self if link_state == state else replace(self, link_state=link_state)

    def remove_drains(
        self, links: Collection[int], routers: Collection[int], withdrawn: Collection[int] = ()
    ) -> "ClusterModel":
        link_state = replace(
            self.link_state,
            drained_links=self.link_state.drained_links.difference(links),
            drained_sites=self.link_state.drained_sites.difference(routers),
            withdrawn_routers=self.link_state.withdrawn_routers.difference(withdrawn),
        )
        return self if link_state == self.link_state else replace(self, link_state=link_state)

    def heal_links(self, links: Collection[int]) -> "ClusterModel":
        link_state = replace(self.link_state, down_links=self.link_state.down_links - set(links))
        return self if link_state == self.link_state else replace(self, link_state=link_state)

    def stop_routers(self, routers: Collection[int]) -> "ClusterModel":
        topology, state = self.deployment.network.topology, self.link_state
        down_links = state.down_links | find_router_links(topology, routers)
        return replace(self, link_state=replace(state, down_links=down_links))

    def keep_plans(self, reaction: Reaction) -> "ClusterModel":
        """Return the cluster in which the routers with ``reaction`` fit their plans in force."""
        headends = {
            router: replace(each, reaction=Reaction.FROZEN_PLAN)
            for router, each in self.headends.items()
            if each.reaction is reaction and each.routing and not each.is_expired
        }
        return replace(self, headends={**self.headends, **headends}) if headends else self

    def end_inheritance(self, routers: Collection[int]) -> "ClusterModel":
        """Return the cluster in which ``routers`` have only their own safe allowances."""
        headends = {
            router: replace(headend, can_inherit=False)
            for router, headend in self.headends.items()
            if headend.reaction is Reaction.SAFE_PLAN and router in routers
        }
        return replace(self, headends={**self.headends, **headends}) if headends else self

    def prepare_slices(self, target: Deployment) -> "ClusterModel":
        """Return the cluster before the commit, or itself if that limits no traffic.

        Dynamic shares lend the capacity that the slices give up, but safe plans still shrink.
        """
        is_static = self.settings.share_mode is ShareMode.STATIC
        is_limited = self._has_safe_plans or (
            is_static and has_lower_share(target, self.deployment)
        )
        share = limit_shares(self.deployment, target)
        return replace(self, other_deployment=target, usable_share=share) if is_limited else self

    def limit_safe_plans(self, other: Deployment) -> "ClusterModel":
        """Return the cluster while ``other`` is loaded too, or itself if no safe plan is in use."""
        return replace(self, other_deployment=other) if self._has_safe_plans else self

    @property
    def _has_safe_plans(self) -> bool:
        return any(each.reaction is Reaction.SAFE_PLAN for each in self.headends.values())

    def defer_slices(self, source: "ClusterModel", slices: Collection[int]) -> "ClusterModel":
        """Return the cluster in which ``slices`` still run ``source``, prepared for this one."""
        old, new = source.deployment, self.deployment
        is_deferred = np.isin(np.arange(len(new.share)), list(slices))[:, None]
        share = np.where(is_deferred, limit_shares(new, old), new.share)
        old_share = resize_with_zeros(share, old.share.shape[1])
        prepared = replace(source, other_deployment=new, usable_share=old_share)
        routers = (router for index in slices for router in old.network.find_slice_routers(index))
        return replace(self, usable_share=share, prepared_models=dict.fromkeys(routers, prepared))

    @cached_property
    def delivered_gbps(self) -> FloatArray:
        """The predicted traffic by ``[source, class]``."""
        demands, deployment = self._build_demands(), self.deployment
        if self.usable_share is not None:
            deployment = replace(deployment, share=self.usable_share)
        predictor = Predictor(
            demands,
            deployment,
            share_mode=self.settings.share_mode,
            drains=self._planning_state,
            held_share=self.held_share,
            class_priority=self.settings.class_priority,
            reserved_fractions=self._compute_reserved_fractions(),
        )
        if self.ungranted_slices:
            predictor = self._end_ungranted_loans(predictor, deployment)
        routing = predictor.predict_baseline(self.usable_topology)
        delivered_gbps = np.zeros((routing.topology.router_count, CLASS_COUNT))
        np.add.at(delivered_gbps, (demands.source, demands.pair_class), routing.carried_gbps)
        for router in self.headends.keys() & range(len(delivered_gbps)):
            if self.prepared_models and router in self.prepared_models:
                delivered_gbps[router] = self.prepared_models[router].delivered_gbps[router]
            elif self.headends[router].reaction is not Reaction.NEW_PLAN:
                delivered_gbps[router] = self._fit_headend(router, routing.topology, routing.share)
            elif not deployment.network.has_classes:
                is_source = demands.source == router
                offered_gbps = self.offered_gbps[router][:, demands.target[is_source]]
                delivered_gbps[router] = _divide_by_class(
                    routing.carried_gbps[is_source], offered_gbps
                )
        return delivered_gbps

    def find_routed_pairs(self) -> BoolArray:
        """Return ``[source site, target site]``: whether all of the pair's traffic has a path."""
        topology, network = self.usable_topology, self.deployment.network
        constraints = network.build_path_constraints(self._planning_state)
        is_routed = find_connected_pairs(topology, constraints)
        for site, headend in self.headends.items():
            if headend.reaction is not Reaction.NEW_PLAN and site < topology.router_count:
                _, routing, capacity_gbps, is_closed = self._select_routing(site, topology)
                paths, targets = routing.policies.paths, np.arange(topology.site_count)
                is_live = (paths.compute_path_minimum(capacity_gbps) > 0) & ~is_closed
                live_policies = paths.path_demand[is_live]
                is_idle = ~resize_with_zeros(headend.offered_gbps, len(targets)).any(axis=0)
                is_routed[site] &= is_idle | np.isin(
                    targets, routing.policies.endpoint[live_policies]
                )
        is_site_routed = np.repeat(
            topology.find_sites_with(self.is_in_service)[:, None], topology.site_count, 1
        )
        routers = np.flatnonzero(self.is_in_service)
        np.logical_and.at(is_site_routed, topology.router_site[routers], is_routed[routers])
        return is_site_routed

    def _compute_reserved_fractions(self) -> dict[int, FloatArray]:
        """A controller cannot grant the safe allowance of a router that takes none of its plans."""
        network, fractions = self.deployment.network, {}
        for index, share in enumerate(self.deployment.share):
            members = sorted(self.headends.keys() & network.find_slice_routers(index))
            reactions = {router: self.headends[router].reaction for router in members}
            if self.settings.mode is Mode.BUDGETED and Reaction.NEW_PLAN in reactions.values():
                for router in (e for e in members if reactions[e] is Reaction.SAFE_PLAN):
                    allowance = self._compute_safe_allowance(router).to_dense(len(share))
                    fractions[router] = compute_utilization(allowance, share)
        return fractions

    def _end_ungranted_loans(self, predictor: Predictor, deployment: Deployment) -> Predictor:
        """Without share messages, a slice neither lends nor borrows, and its routers grant no loan.

        The result has the remaining loans as static shares.
        """
        network, provisioned = deployment.network, deployment.share
        is_ungranted = np.isin(np.arange(network.slice_count), list(self.ungranted_slices))
        arc_slice = network.router_slice[network.topology.arc_tail]
        is_static = is_ungranted[:, None] | is_ungranted[arc_slice]
        held_share = np.where(
            is_static, provisioned, 0.0 if self.held_share is None else self.held_share
        )
        settled = replace(predictor, held_share=held_share)
        share = settled.predict_routing(self.usable_topology, is_refined=False).share
        share = np.where(is_static, np.minimum(share, provisioned), share)
        deployment = replace(deployment, share=share)
        return replace(predictor, deployment=deployment, share_mode=ShareMode.STATIC)

    def _find_plan_routing(self, router: int) -> Routing | None:
        """Return None for the safe plan, which also stands for a controller's candidate paths."""
        headend, network = self.headends[router], self.deployment.network
        if headend.reaction is Reaction.SAFE_PLAN or headend.routing is None:
            return None
        hop_count = np.diff(headend.routing.policies.paths.path_offset).max(initial=0)
        is_unchanged = hop_count <= network.max_segment_depth
        if is_unchanged and not (headend.is_expired or network.get_operator_policy().exclusions):
            return headend.routing
        routing = fit_routing(network, headend.routing, router)
        if routing and headend.is_expired:
            can_renew = can_renew_policies(
                routing.policies, network.topology, router, self.routing_state
            )
            return routing if can_renew else None
        return routing

    def _select_routing(
        self, router: int, topology: Topology
    ) -> tuple[Network, Routing, FloatArray, BoolArray]:
        """For a router without a new plan. Also return each arc's Gbps and the closed paths."""
        headend, capacity_gbps = self.headends[router], topology.compute_arc_capacity()
        network, routing = (
            headend.network or self.deployment.network,
            self._find_plan_routing(router),
        )
        network = copy_policy(self.deployment.network, network)
        capacity_gbps[np.isin(topology.arc_tail, list(self.uncertain_routers - {router}))] = 0.0
        if routing is None:
            network, routing = self.deployment.network, self.deployment.safe_routings[router]
            width_gbps = routing.allowance.to_dense(topology.arc_count) * capacity_gbps
            drains, paths = self.routing_state.build_drains(), routing.policies.paths
            is_closed = drains.find_closed_paths(topology, router, paths, width_gbps)
        else:
            is_closed = np.zeros(routing.policies.paths.path_count, bool)
        capacity_gbps = resize_with_zeros(capacity_gbps, network.topology.arc_count)
        return network, routing, capacity_gbps, is_closed

    def _build_demands(self) -> Demands:
        network = self.deployment.network
        router_count, site_count = network.topology.router_count, network.topology.site_count
        rate_gbps = np.zeros((router_count, site_count, CLASS_COUNT))
        for router in self.headends.keys() & range(router_count):
            rate_gbps[router] = resize_with_zeros(self.offered_gbps[router], site_count).T
        if not network.has_classes:
            rate_gbps = rate_gbps.sum(axis=2, keepdims=True)
        source, target, pair_class = np.array(np.nonzero(rate_gbps), np.int32)
        traffic_class = pair_class.astype(np.int8) if network.has_classes else NO_CLASSES
        return Demands(source, target, rate_gbps[source, target, pair_class], traffic_class)

    def _compute_safe_allowance(self, router: int) -> Allowance:
        network, other = self.deployment.network, self.other_deployment
        config = self.deployment.build_router_config(router)
        if other and router < other.network.topology.router_count:
            config = replace(config, other=other.build_router_config(router))
        members = self.headends.keys() & network.find_slice_routers(config.slice_index)
        is_heir = self.headends[router].can_inherit and all(
            self.headends[member].reaction is Reaction.SAFE_PLAN for member in members
        )
        routers = find_absent_routers(config, network.topology, self.link_state) if is_heir else ()
        inheritance = Inheritance(absent_routers=routers)
        return inheritance.compute_allowance(compute_safe_allowance(config), config)

    def _fit_headend(self, router: int, topology: Topology, share: FloatArray) -> FloatArray:
        """Return what a router without a new plan admits of each class under ``share``."""
        deployment = self.deployment
        network, routing, capacity_gbps, is_closed = self._select_routing(router, topology)
        index, routing_share = deployment.network.router_slice[router], np.ones(len(capacity_gbps))
        allowance = routing.allowance
        if routing is deployment.safe_routings[router]:
            routing_share, allowance = deployment.share[index], self._compute_safe_allowance(router)
        allowance = rescale_allowance(allowance, routing_share, share[index])
        budget_gbps = allowance.to_dense(len(capacity_gbps)) * capacity_gbps
        if self.settings.mode is not Mode.BUDGETED:
            budget_gbps = np.where(capacity_gbps > 0, np.inf, 0.0)
        offered_gbps = resize_with_zeros(self.offered_gbps[router], network.topology.site_count)
        max_count = deployment.network.max_paths_per_policy
        limits = DeviceLimits(max_paths_per_policy=max_count) if max_count else NO_LIMITS
        policies = fit_policies(
            routing.policies, budget_gbps, offered_gbps, network, is_closed=is_closed, limits=limits
        )
        admitted_gbps = policies.paths.sum_by_demand(policies.compute_path_flow(offered_gbps))
        if not policies.has_classes:
            return _divide_by_class(admitted_gbps, offered_gbps[:, policies.endpoint])
        return np.asarray(policies.scatter_rates(admitted_gbps, offered_gbps.shape).sum(axis=1))


def _divide_by_class(carried_gbps: FloatArray, offered_gbps: FloatArray) -> FloatArray:
    """Without classes, ``carried_gbps[pair]`` has the mix of ``offered_gbps[class, pair]``."""
    fraction = compute_utilization(carried_gbps, offered_gbps.sum(axis=0))
    return offered_gbps @ np.where(fraction > 1 - MIN_LOSS_FRACTION, 1.0, fraction)


def compute_released_traffic(
    models: Sequence[ClusterModel], routers: Collection[int]
) -> FloatArray:
    """Bound the ``[class]`` that the others would gain in any of ``models`` if ``routers`` stop.

    They gain neither more than they lose now, nor more than the traffic of those routers' sites.
    """
    model, (lost_gbps, released_gbps) = models[0], np.zeros((2, CLASS_COUNT))
    topology = model.deployment.network.topology
    sites = topology.router_site[list(routers)]
    for router in model.offered_gbps.keys() & range(topology.router_count):
        offered_gbps = resize_with_zeros(model.offered_gbps[router], topology.site_count)
        delivered_gbps = np.min([each.delivered_gbps[router] for each in models], axis=0)
        lost_gbps += (offered_gbps.sum(axis=1) - delivered_gbps).clip(min=0.0)
        released_gbps += offered_gbps[:, slice(None) if router in routers else sites].sum(axis=1)
    return np.asarray(min(lost_gbps, released_gbps, key=np.sum))


def find_router_links(topology: Topology, routers: Collection[int]) -> frozenset[int]:
    has_site = np.isin([topology.link_source, topology.link_target], list(routers)).any(axis=0)
    return frozenset(np.flatnonzero(has_site).tolist())


def has_lower_share(target: Deployment, source: Deployment) -> bool:
    return bool(np.any(limit_shares(source, target) < source.share))


def limit_shares(source: Deployment, target: Deployment) -> FloatArray:
    """Return ``[slice, arc]``: the shares of slices that are prepared for ``target``."""
    share: FloatArray = np.minimum(
        source.share, resize_with_zeros(target.share, source.share.shape[1])
    )
    return share


@dataclass(frozen=True)
class Loss:
    offered_gbps: float
    total_gbps: float
    interactive_gbps: float

    @classmethod
    def from_models(
        cls,
        variants: Sequence[tuple[ClusterModel, ClusterModel]],
        unchanged_routers: Collection[int] = (),
        correction_gbps: FloatArray | None = None,
    ) -> "Loss":
        """Each slice counts with its highest loss in any variant of the cluster before and after.

        The routers of ``unchanged_routers`` already run the change, so they lose nothing more.
        ``correction_gbps[class]`` is added to the difference.
        """
        rates_gbps = (each.sum(axis=1) for each in variants[0][0].offered_gbps.values())
        offered_gbps = sum(rates_gbps, np.zeros(CLASS_COUNT))
        router_slice = max((each.deployment.network.router_slice for each in variants[0]), key=len)
        delivered_gbps = np.array(  # [variant, before or after, class, site]
            [
                [resize_with_zeros(e.delivered_gbps.T, len(router_slice)) for e in v]
                for v in variants
            ]
        )
        lost_gbps = delivered_gbps[:, 0] - delivered_gbps[:, 1]
        is_member = router_slice[:, None] == np.unique(router_slice)
        is_changed = ~np.isin(np.arange(len(router_slice)), list(unchanged_routers))
        total_gbps, interactive_gbps = (
            min(((gbps * mask) @ is_member).max(axis=0).sum() for mask in (True, is_changed))
            for gbps in (lost_gbps.sum(axis=1), lost_gbps[:, TrafficClass.INTERACTIVE])
        )
        if correction_gbps is not None:
            total_gbps += correction_gbps.sum()
            interactive_gbps += correction_gbps[TrafficClass.INTERACTIVE]
        tolerance_gbps = MIN_INTERACTIVE_LOSS_FRACTION * offered_gbps[TrafficClass.INTERACTIVE]
        interactive_gbps = interactive_gbps if interactive_gbps > tolerance_gbps else 0.0
        total_gbps = total_gbps if total_gbps > MIN_LOSS_FRACTION * offered_gbps.sum() else 0.0
        return cls(offered_gbps.sum(), max(total_gbps, interactive_gbps), interactive_gbps)

    def __str__(self) -> str:
        offered = f"of the {self.offered_gbps:,.6g} Gbps offered now"
        if not self.total_gbps:
            return f"none {offered}"
        text = f"{self.total_gbps:,.6g} {offered} ({self.total_gbps / self.offered_gbps:.2%})"
        if self.interactive_gbps:
            text += f", of which {self.interactive_gbps:,.6g} Gbps are interactive"
        return text

    def check_limits(self, context: str = "") -> None:
        """Raise ``InputError`` if the change needs ``--force``."""
        if self.interactive_gbps:
            raise InputError(
                f"{context}this would lose {self.interactive_gbps:,.6g} Gbps of interactive traffic"
            )
        if self.total_gbps > MAX_UNFORCED_LOSS_FRACTION * self.offered_gbps:
            raise InputError(
                f"{context}this would lose {self.total_gbps / self.offered_gbps:.2%} "
                f"of all traffic, which is over {MAX_UNFORCED_LOSS_FRACTION:.0%}"
            )


def find_connected_pairs(topology: Topology, constraints: PathConstraints) -> BoolArray:
    """Return ``[router, site]``: whether each class has a path that obeys ``constraints``."""
    count, is_live = topology.router_count, topology.compute_arc_capacity() > 0
    group = constraints.compute_drain_groups(topology)
    # A drained router sends from a second vertex, which only the routers of its group enter.
    sender = np.arange(count) + count * (group != NOT_DRAINED)
    tail, head = topology.arc_tail[is_live], topology.arc_head[is_live]
    arcs = sender[tail], np.where(group[tail] == group[head], sender[head], head)
    graph = csr_array((np.ones(is_live.sum()), arcs), (2 * count, 2 * count))
    hop_count = shortest_path(graph, "D", unweighted=True, indices=sender)[:, :count]
    is_reached = hop_count <= constraints.get_max_hops(topology)
    is_reached &= constraints.find_egress_routers(topology)
    is_connected = np.zeros((count, topology.site_count), bool)
    np.logical_or.at(is_connected.T, topology.router_site, is_reached.T)
    is_connected[np.arange(count), topology.router_site] = True
    if constraints.exclusions:
        lost = find_disconnected_pairs(topology, constraints, has_classes=True)
        is_connected[lost.source, lost.target] = False
    return is_connected


def check_connectivity(before: ClusterModel, after: ClusterModel, context: str = "") -> None:
    """Raise ``InputError`` if any pair of sites would lose its last path."""
    was_connected, is_connected = before.find_routed_pairs(), after.find_routed_pairs()
    common = slice(min(len(was_connected), len(is_connected)))
    is_lost = was_connected[common, common] & ~is_connected[common, common]
    np.fill_diagonal(is_lost, False)
    lost_count = (is_lost | is_lost.T).sum(axis=1)
    if lost_count.any():
        site_name = before.deployment.network.topology.site_names[lost_count.argmax()]
        raise InputError(
            f"{context}this would cut off site {site_name!r} from {lost_count.max()} sites, "
            f"and {lost_count.sum() // 2} pairs of sites in all"
        )
