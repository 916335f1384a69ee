"""The routings that need no solve, for a frozen slice and while an instance has no usable result.

A router keeps the paths that it reports, also after its plan was revoked or has expired. A router
without usable paths gets an ``interim_routing``.

The allowances here are only targets. ``reservations`` decides how much of them is granted.
"""

from collections.abc import Mapping, Set
from dataclasses import replace

import numpy as np

from geltrun.controller.interim_routing import build_interim_routing
from geltrun.controller.reservations import ROUNDING_MARGIN
from geltrun.model.arrays import BoolArray, FloatArray, select_rows
from geltrun.model.classes import CLASS_COUNT
from geltrun.model.deployment import ControllerConfig, Network
from geltrun.model.limits import MAX_PATHS_PER_POLICY
from geltrun.model.link_state import LinkState
from geltrun.model.messages import RouterReply
from geltrun.model.path_constraints import NO_CONSTRAINTS
from geltrun.model.plan import Allowance, ForwardingKind, PolicyTable, Routing, round_down
from geltrun.model.settings import Mode
from geltrun.model.topology import Topology

MIN_ALLOWANCE_FRACTION = 1e-9  # a smaller one is a rounding error
MAX_WITHHELD_FRACTION = 0.05  # of a reported plan's traffic


class LastRoutings:
    def __init__(self, config: ControllerConfig, mode: Mode) -> None:
        self._config = config
        self._is_budgeted = mode is Mode.BUDGETED
        network = config.network
        self._capacity_gbps = network.arc_ceilings.soft * network.topology.compute_arc_capacity()
        self._term = 0
        self._leaseless_routers: set[int] = set()  # their routings are not in force
        self._withheld_routers: set[int] = set()  # their paths are in force, but lack allowance
        self._unfitted_routers: set[int] = set()  # their allowances may be reduced or given away
        self._drains = LinkState()
        self._interim_routings: dict[int, Routing] = {}  # by router, for these drains
        self.by_router: Mapping[int, Routing] = {}  # replaced, never mutated

    def record_sent(self, routings: Mapping[int, Routing], routers: set[int]) -> None:
        self._unfitted_routers -= {
            router for router, _ in routings.items() - self.by_router.items()
        }
        self.by_router = {**self.by_router, **routings}
        self._leaseless_routers -= routers
        self._withheld_routers -= routers

    def record_fenced(self, reply: RouterReply, term: int) -> None:
        status, router, routing = reply.status, reply.status.router, reply.routing
        if term != self._term:  # Another instance may have installed other routings since.
            self.by_router, self._term = {}, term
            self._leaseless_routers, self._withheld_routers, self._unfitted_routers = (
                set(),
                set(),
                set(),
            )
        if not (status.version or status.safe_at_s):  # It has never had a plan, nor lost one.
            return
        if status.kind in (ForwardingKind.EMPTY, ForwardingKind.SAFE):
            self._leaseless_routers.add(router)
        if router in self.by_router:
            return
        if not (routing := routing and fit_routing(self._config.network, routing, router)):
            self._leaseless_routers.add(router)
            return
        if self._is_budgeted and self._is_withheld(routing):
            # The plan of a deployment that is no longer loaded has no allowance at all.
            is_loaded = routing.allowance.fraction.any()
            (self._withheld_routers if is_loaded else self._leaseless_routers).add(router)
            allowance = Allowance.from_dense(self._compute_needed_share(routing))
            allowance = allowance if len(allowance.arc) else self._config.safe_allowances[router]
            routing = Routing(routing.policies, allowance)
        self._set_routing(router, routing)

    def prepare_routings(self, link_state: LinkState, absent_routers: Set[int]) -> None:
        """Call before ``by_router`` is sent. ``absent_routers`` get no plan until they return."""
        if (drains := replace(link_state, down_links=frozenset())) != self._drains:
            self._drains, self._interim_routings = drains, {}
        for router in self._leaseless_routers:
            routing, topology = self.by_router.get(router), self._config.network.topology
            # An interim routing can end at a drained router. Resetting it would undo its fit.
            interim = self._interim_routings.get(router)
            if routing and interim and routing.policies is interim.policies:
                continue
            if not (routing and can_renew_policies(routing.policies, topology, router, drains)):
                self._set_routing(router, self.get_interim_routing(router))
        self._fit_share(absent_routers)

    def release_share(self, resumed_shares: Mapping[int, FloatArray]) -> None:
        """Shrink the other routers until ``resumed_shares[router]`` fit beside them."""
        share, others = self._config.share, self.by_router.keys() - resumed_shares.keys()
        held = {
            router: self.by_router[router].allowance.to_dense(len(share))
            for router in sorted(others)
        }
        total = sum(held.values(), np.zeros(len(share)))
        max_total = (share - sum(resumed_shares.values())).clip(min=0.0)
        is_exceeded = total > max_total + ROUNDING_MARGIN / 2
        factor = np.divide(max_total, total, out=np.ones(len(share)), where=is_exceeded)
        self.by_router = {**self.by_router} | {
            router: Routing(
                self.by_router[router].policies, Allowance.from_dense(fraction * factor)
            )
            for router, fraction in held.items()
            if fraction[is_exceeded].any()
        }

    def get_interim_routing(self, router: int) -> Routing:
        if router not in self._interim_routings:
            self._interim_routings[router] = build_interim_routing(
                self._config, router, self._drains
            )
        return self._interim_routings[router]

    def _set_routing(self, router: int, routing: Routing) -> None:
        self.by_router = {**self.by_router, router: routing}
        self._unfitted_routers.add(router)

    def _fit_share(self, absent_routers: Set[int]) -> None:
        """Where the share is exceeded, reduce the allowances that are above the safe ones.

        Once every router has reported, unused share restores what an unfinished rollout withheld.
        The others can have the allowance of an absent router, and keep it until that returns.
        """
        config, share, total = self._config, self._config.share, np.zeros(len(self._config.share))
        for router, routing in self.by_router.items():
            if router not in absent_routers:
                total[routing.allowance.arc] += routing.allowance.fraction
        is_exceeded = total > share + ROUNDING_MARGIN
        can_restore = self._unfitted_routers and len(self.by_router) == len(config.safe_allowances)
        if not (self._is_budgeted and (is_exceeded.any() or can_restore)):
            return
        previous = np.array(
            [each.allowance.to_dense(len(share)) for each in self.by_router.values()]
        )
        safe = np.array([config.safe_allowances[s].to_dense(len(share)) for s in self.by_router])
        ungranted_routers = self._leaseless_routers | self._withheld_routers
        is_ungranted = np.array([[router in ungranted_routers] for router in self.by_router])
        is_present = np.array([[router not in absent_routers] for router in self.by_router])
        held = reduce_allowances(previous, safe, share, is_ungranted, is_present)
        if can_restore:
            needed = np.array(
                [self._compute_needed_share(each) for each in self.by_router.values()]
            )
            unused = share - held.sum(axis=0) - MIN_ALLOWANCE_FRACTION
            held += _limit_sum(needed - held, unused)
            self._unfitted_routers = set()
        is_changed = (held != previous).any(axis=1)
        self.by_router = {
            router: Routing(each.policies, Allowance.from_dense(held[row]))
            if is_changed[row]
            else each
            for row, (router, each) in enumerate(self.by_router.items())
        }

    def _is_withheld(self, routing: Routing) -> bool:
        """Return whether an unfinished rollout has left much of the traffic without allowance."""
        share = routing.allowance.to_dense(len(self._config.share))
        is_withheld = routing.policies.paths.compute_path_minimum(share) < MIN_ALLOWANCE_FRACTION
        flow_gbps = _compute_limit_flows(routing.policies)
        is_major = flow_gbps[is_withheld].sum() > MAX_WITHHELD_FRACTION * flow_gbps.sum()
        return bool(is_major or is_withheld.all())

    def _compute_needed_share(self, routing: Routing) -> FloatArray:
        """Return the allowance, raised to what the rate limits need."""
        share, capacity_gbps = self._config.share, self._capacity_gbps
        flow_gbps = _compute_limit_flows(routing.policies)
        load_gbps = routing.policies.paths.compute_arc_load(flow_gbps, len(share))
        needed = load_gbps / np.where(capacity_gbps > 0, capacity_gbps, np.inf)
        needed = needed.clip(routing.allowance.to_dense(len(share)), share)
        return np.where(needed < MIN_ALLOWANCE_FRACTION, 0.0, needed)


def reduce_allowances(
    fraction: FloatArray,
    safe: FloatArray,
    share: FloatArray,
    is_ungranted: BoolArray,
    is_present: BoolArray,
) -> FloatArray:
    """Fit ``fraction[router, arc]`` of the present routers into ``share``. Masks are columns."""
    is_exceeded = (fraction * is_present).sum(axis=0) > share + ROUNDING_MARGIN
    held = np.where(is_ungranted & is_exceeded, safe, fraction)
    excess = (held * is_present).sum(axis=0) - share + ROUNDING_MARGIN
    return held - _limit_sum((held - safe) * is_present, excess * is_exceeded)


def fit_routing(network: Network, routing: Routing, router: int) -> Routing | None:
    """Drop the paths of another deployment's plan that the router would now refuse.

    Return None if a policy would lose all of its paths.
    """
    if network.has_classes and len(routing.policies.endpoint) and not routing.policies.has_classes:
        routing = Routing(_split_classes(routing.policies), routing.allowance)
    policies, paths = routing.policies, routing.policies.paths
    is_kept = np.diff(paths.path_offset) <= network.max_segment_depth
    is_kept &= paths.rank_paths(-1.0 * policies.weight) < MAX_PATHS_PER_POLICY
    is_kept[paths.hop_path[(paths.arc < 0) | (paths.arc >= network.topology.arc_count)]] = False
    has_known_endpoints = policies.endpoint.max(initial=0) < network.topology.site_count
    is_kept[is_kept] = ~network.build_path_constraints().find_excluded_paths(
        network.topology, paths.select_paths(is_kept), policies.traffic_class
    )
    if not is_kept.all():
        kept, weight = paths.select_paths(is_kept), policies.weight[is_kept]
        if not np.diff(kept.demand_offset)[paths.path_demand].all():
            return None
        weight[(kept.sum_by_demand(1.0 * weight) == 0)[kept.path_demand]] = 1
        routing = Routing(replace(policies, paths=kept, weight=weight), routing.allowance)
    is_valid = has_known_endpoints and routing.policies.has_valid_paths(network.topology, router)
    return routing if is_valid else None


def _split_classes(policies: PolicyTable) -> PolicyTable:
    """Give each class a copy of each policy, so that its priority and its rules can apply.

    The copies divide the rate limit equally, until the headend fits them to its traffic.
    """
    index, traffic_class = np.divmod(np.arange(CLASS_COUNT * len(policies.endpoint)), CLASS_COUNT)
    return PolicyTable(
        policies.endpoint[index],
        round_down(policies.rate_limit_gbps[index] / CLASS_COUNT),
        policies.paths.select_demands(index),
        policies.weight[select_rows(policies.paths.demand_offset, index)[1]],
        traffic_class.astype(np.int8),
    )


def can_renew_policies(
    policies: PolicyTable, topology: Topology, router: int, drains: LinkState
) -> bool:
    """A drain or a retirement does not wait for a routing that is not in force."""
    paths, constraints = policies.paths, NO_CONSTRAINTS.replace_drains(drains)
    capacity_gbps = topology.compute_arc_capacity(drains.drained_links)
    width_gbps = paths.sum_by_demand(paths.compute_path_minimum(capacity_gbps))
    is_reachable = topology.find_sites_with(
        topology.find_reachable_routers([router], capacity_gbps > 0)
    )
    is_retired = ((width_gbps == 0) & is_reachable[policies.endpoint])[paths.path_demand]
    return not (is_retired | constraints.find_violating_paths(topology, paths)).any()


def _compute_limit_flows(policies: PolicyTable) -> FloatArray:
    return policies.rate_limit_gbps[policies.paths.path_demand] * policies.compute_splits()


def _limit_sum(share: FloatArray, max_total: FloatArray) -> FloatArray:
    """Scale the positive part of ``share[router, arc]`` to a sum of at most ``max_total[arc]``."""
    share, max_total = share.clip(min=0.0), max_total.clip(min=0.0)
    total = np.maximum(share.sum(axis=0), max_total)
    limited: FloatArray = share * max_total / np.where(total > 0, total, 1.0)
    return limited
