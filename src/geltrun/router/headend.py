"""The headend's local step: fit its policies to its budget and to the traffic that it is offered.

One function covers a smaller allowance, the bridge, local repair and bursts. It changes weights and
rate limits only; the paths are always the controller's.
"""

from dataclasses import replace
from functools import cached_property, partial

import numpy as np

from geltrun.model.arrays import (
    BoolArray,
    FloatArray,
    IntArray,
    compact_indexes,
    compute_row_lengths,
)
from geltrun.model.classes import TrafficClass
from geltrun.model.deployment import Network
from geltrun.model.device import NO_LIMITS, DeviceLimits
from geltrun.model.packing import (
    EPSILON_GBPS,
    MAX_FLOOR_WIDTH,
    USABLE_FRACTION,
    compute_floor,
    compute_growth,
    compute_spare,
    compute_width,
    limit_flows,
    serve_floors,
    shrink_flows,
)
from geltrun.model.plan import (
    WEIGHT_TOTAL,
    PolicyTable,
    avoid_dead_arcs,
    round_down,
)
from geltrun.model.policy import ArcCeilings
from geltrun.router.fitting import (
    HEADROOM_BIT_COUNT,
    add_flows,
    compute_limit_load,
    compute_limits,
    route_traffic,
    serve_traffic_floors,
)
from geltrun.router.native.kernel import LocalPaths, Traffic
from geltrun.router.rounding import round_policies

MIN_LIMIT_GROWTH = 0.01  # of the sum of a plan's limits; less does not justify a change
# A headend meters its traffic one second late, and drops what exceeds a rate limit until then. So
# interactive limits exceed the traffic by a margin that bulk pays for (journal/traffic-classes.md).
INTERACTIVE_MARGIN = 0.1
MAX_MARGIN_COST = 0.02  # of all admitted traffic; it keeps promise 5 if most of it is interactive
SPARE_MARGIN = 0.5  # a further margin, only from unused budget
LOSS_TOLERANCE = 1e-6  # a smaller part of a class's traffic does not justify a change
# A refit that returns interactive traffic to its bound must move this part of what is outside it,
# and may lose this part of what it moves.
MIN_MOVED_FRACTION = 0.01
# The plan's paths above the bound stay if lower classes gain this part of what would leave them.
MIN_DETOUR_GAIN = 0.1
BOUNDED_LOAD_MARGIN = 1e-3  # of a raised soft budget, so that the fit does not spill a residual


def fit_policies(
    policies: PolicyTable,
    budget_gbps: FloatArray,
    offered_gbps: FloatArray,
    network: Network | None = None,
    unusable_links: frozenset[int] = frozenset(),
    is_closed: BoolArray | None = None,
    limits: DeviceLimits = NO_LIMITS,
) -> PolicyTable:
    """Return policies that fit ``budget_gbps[arc]`` and admit the most, in order of class.

    Outside mode budgeted, ``budget_gbps`` is inf on live arcs and 0 on dead arcs. Without
    ``network``, no ceiling applies and all paths count as equally long.
    ``unusable_links`` set their bundles' latency,
    for the bound of interactive traffic. The result is ``policies`` itself if nothing needs to
    change. A path that ``is_closed`` gets no traffic. A device with ``limits`` can take the result.
    """
    fitter = PolicyFitter(policies, network, is_closed)
    if np.isinf(budget_gbps).any():
        policies = fitter.avoid_dead_arcs(fitter.select_capacity(budget_gbps))
        return fitter.round_policies(policies, limits, None)
    fitter.set_offered(offered_gbps)
    ceiling, soft_fraction = fitter.select_ceilings(network.arc_ceilings) if network else (1, None)
    latency_ms = fitter.compute_latency(unusable_links)
    budget_gbps = ceiling * fitter.select_capacity(budget_gbps)
    policies = fitter.fit_budget(budget_gbps, latency_ms, soft_fraction)
    return fitter.round_policies(policies, limits, budget_gbps)


class PolicyFitter:
    """Fits one table and its traffic to a series of budgets.

    An array by arc has only the ``arcs`` of the table's paths, so the work of a fit is independent
    of the size of the network. If any path ``is_closed``, the last of ``arcs`` is a further entry
    at which those paths end, and to which ``select_capacity`` gives nothing.
    """

    demand_gbps: FloatArray  # [policy], from ``set_offered``

    def __init__(
        self, policies: PolicyTable, network: Network | None, is_closed: BoolArray | None = None
    ) -> None:
        self.policies, self._network = policies, network
        self.arcs, local_arc = compact_indexes(policies.paths.arc)
        paths = LocalPaths(policies.paths.demand_offset, policies.paths.path_offset, local_arc)
        self.is_closed = np.zeros(paths.path_count, bool) if is_closed is None else is_closed
        self._open_arc_count = len(self.arcs)
        if self.is_closed.any():
            paths = paths.redirect_paths(self.is_closed, self._open_arc_count)
            self.arcs = np.append(self.arcs, self.arcs[-1])
        self._paths = paths
        self._split = replace(policies, paths=paths).compute_splits()
        no_traffic = np.zeros(len(self.arcs)), np.zeros(paths.demand_count)
        self._traffic = Traffic(paths, self._split, *no_traffic)
        self._limit_load_gbps = self.compute_limit_load(policies)

    def select_capacity(self, capacity_gbps: FloatArray) -> FloatArray:
        """Return the values of ``arcs``, given those of the whole network."""
        selected_gbps = capacity_gbps.take(self.arcs)
        selected_gbps[self._open_arc_count :] = 0.0
        return selected_gbps

    def set_offered(self, offered_gbps: FloatArray) -> None:
        self.demand_gbps = self.policies.select_rates(offered_gbps)
        # Rounding the weights down costs a policy less than one unit per path.
        path_count = compute_row_lengths(self._paths.demand_offset)
        routed_gbps = self.demand_gbps * (1 + path_count / WEIGHT_TOTAL)
        self._traffic = Traffic(self._paths, self._split, self._traffic.arc_latency_ms, routed_gbps)

    def compute_latency(self, unusable_links: frozenset[int]) -> FloatArray:
        """Return the latency of each arc in ms. Only with classes does it follow failures."""
        if (network := self._network) is None:
            return np.zeros(len(self.arcs))
        topology = network.topology
        # During a migration, the link state can name links of a later topology.
        if network.has_classes and (links := topology.select_known_links(unusable_links)):
            arcs = topology.link_arcs[np.fromiter(links, np.intp, len(links)), 0]
            # No traffic crosses a bundle without live members, so its latency does not matter.
            if topology.find_connecting_arcs(links).take(arcs).any():
                return topology.compute_arc_max_latency(links).take(self.arcs)
        return network.routing_latency_ms.take(self.arcs)

    def compute_limit_load(self, policies: PolicyTable) -> FloatArray:
        """Return each arc's load at the rate limits of ``policies``, which has the same paths."""
        return compute_limit_load(self._traffic, policies.weight, policies.rate_limit_gbps)

    def select_ceilings(self, ceilings: ArcCeilings) -> tuple[FloatArray, FloatArray | None]:
        """Return each arc's hard ceiling, and the soft one as a fraction of it if any is lower."""
        soft, hard = (each.take(self.arcs, mode="clip") for each in (ceilings.soft, ceilings.hard))
        return hard, soft / hard if (soft < hard).any() else None

    def fit_budget(
        self,
        budget_gbps: FloatArray,
        latency_ms: FloatArray,
        soft_fraction: FloatArray | None = None,
    ) -> PolicyTable:
        """Return the result of ``fit_policies`` for a finite ``budget_gbps``.

        Only traffic that does not fit ``soft_fraction[arc]`` of the budget, or not within its
        latency bound, uses the rest of it. So do the rate limits, because a rise of the traffic is
        metered late.
        """
        if latency_ms is not self._traffic.arc_latency_ms:
            self._traffic = self._traffic._replace(arc_latency_ms=latency_ms)
        if soft_fraction is None:
            return self._fit_limits(budget_gbps)
        policies = self._fit_limits(
            self._raise_soft_budget(soft_fraction * budget_gbps, budget_gbps)
        )
        traffic, paths, usable_gbps = self._traffic, self._paths, USABLE_FRACTION * budget_gbps
        split = replace(policies, paths=paths).compute_splits()
        if (self.demand_gbps <= policies.rate_limit_gbps).all():
            return self._raise_limits(policies, split, budget_gbps)
        admitted_gbps = np.minimum(traffic.demand_gbps, policies.rate_limit_gbps)
        flow_gbps: FloatArray = paths.repeat_by_path(admitted_gbps) * split
        flow_gbps = add_flows(traffic, flow_gbps, usable_gbps, np.ones(paths.path_count))
        if _compute_loss(traffic, flow_gbps) > LOSS_TOLERANCE * flow_gbps.sum():
            # Traffic inside the soft budget may have to move, or to yield to a higher class.
            unrestricted = self._fit_limits(budget_gbps)
            gain_gbps = np.minimum(self.demand_gbps, unrestricted.rate_limit_gbps)
            gain_gbps -= np.minimum(self.demand_gbps, paths.sum_by_demand(flow_gbps))
            gain_gbps = np.bincount(self.policies.policy_class, gain_gbps).cumsum()
            if (gain_gbps > LOSS_TOLERANCE * flow_gbps.sum()).any():
                return unrestricted
        return self._build_policies(flow_gbps, policies.rate_limit_gbps, usable_gbps)

    def _raise_soft_budget(self, soft_gbps: FloatArray, budget_gbps: FloatArray) -> FloatArray:
        """Return ``soft_gbps``, raised as far as interactive traffic needs to keep its bound."""
        paths, is_interactive = self._paths, self.policies.policy_class == TrafficClass.INTERACTIVE
        if not (paths.path_count and is_interactive.any()):
            return soft_gbps
        traffic = self._traffic._replace(demand_gbps=self._traffic.demand_gbps * is_interactive)
        is_bounded, flow_gbps = 1.0 * self._find_bounded_paths(budget_gbps), 0 * traffic.split
        for limit_gbps in soft_gbps, budget_gbps:
            flow_gbps = add_flows(traffic, flow_gbps, USABLE_FRACTION * limit_gbps, is_bounded)
        load_gbps = (1 + BOUNDED_LOAD_MARGIN) * paths.compute_arc_load(flow_gbps, len(soft_gbps))
        return np.where(
            load_gbps > (1 + BOUNDED_LOAD_MARGIN) * soft_gbps,
            np.minimum(load_gbps, budget_gbps),
            soft_gbps,
        )

    def _fit_limits(self, budget_gbps: FloatArray) -> PolicyTable:
        policies, paths, demand_gbps = self.policies, self._paths, self.demand_gbps
        if paths.path_count == 0:
            return policies
        is_within_budget = bool((self._limit_load_gbps <= budget_gbps).all())
        limit_gbps = np.minimum(policies.rate_limit_gbps, budget_gbps.sum() + 1.0)
        traffic = self._traffic
        is_bounded = is_unbounded = np.zeros(paths.path_count, bool)
        unbounded_gbps = 0.0
        if policies.has_classes:
            is_unbounded = (policies.policy_class == TrafficClass.INTERACTIVE)[paths.path_demand]
            is_bounded = is_unbounded & self._find_bounded_paths(budget_gbps)
            is_unbounded &= ~is_bounded
            unbounded_gbps = float((demand_gbps[paths.path_demand] * self._split) @ is_unbounded)
        if is_within_budget and (demand_gbps <= limit_gbps).all() and not unbounded_gbps:
            return policies

        budget_gbps = budget_gbps * USABLE_FRACTION
        admitted_gbps = np.minimum(demand_gbps, limit_gbps)
        if policies.has_classes:
            flow_gbps = self._route_by_class(
                traffic, budget_gbps, admitted_gbps, is_bounded, unbounded_gbps
            )
        else:
            flow_gbps = route_traffic(traffic, demand_gbps, admitted_gbps, budget_gbps)
        if is_within_budget and not self._is_improvement(
            flow_gbps, budget_gbps, admitted_gbps, is_unbounded, unbounded_gbps
        ):
            return policies
        return self._build_policies(flow_gbps, limit_gbps, budget_gbps)

    def _build_policies(
        self, flow_gbps: FloatArray, limit_gbps: FloatArray, budget_gbps: FloatArray
    ) -> PolicyTable:
        """An idle policy keeps as much of ``limit_gbps[policy]`` as fits."""
        policies, paths = self.policies, self._paths
        result = compute_limits(self._traffic, flow_gbps, self.demand_gbps, limit_gbps, budget_gbps)
        weight = result[: paths.path_count].astype(np.uint32)
        limit_gbps = result[paths.path_count :].copy()
        return PolicyTable(
            policies.endpoint, limit_gbps, policies.paths, weight, policies.traffic_class
        )

    def avoid_dead_arcs(self, capacity_gbps: FloatArray) -> PolicyTable:
        """Return the policies without the paths that cross an arc of no capacity."""
        local = replace(self.policies, paths=self._paths)
        live = avoid_dead_arcs(local, capacity_gbps)
        return self.policies if live is local else replace(live, paths=self.policies.paths)

    def round_policies(
        self, policies: PolicyTable, limits: DeviceLimits, budget_gbps: FloatArray | None
    ) -> PolicyTable:
        """Return ``policies``, which has the same paths, as a device with ``limits`` takes them."""
        if limits is NO_LIMITS:
            return policies
        if budget_gbps is None:
            return round_policies(policies, limits, self._paths)
        rates_gbps = budget_gbps, self.demand_gbps
        return round_policies(policies, limits, self._paths, rates_gbps, self._split)

    def raise_limits(self, budget_gbps: FloatArray) -> PolicyTable:
        """Raise the rate limits into a budget that has grown since they were planned.

        A burst can end before the headend has metered it, so the limit must be high beforehand.
        """
        return self._raise_limits(self.policies, self._split, budget_gbps)

    def _raise_limits(
        self, policies: PolicyTable, split: FloatArray, budget_gbps: FloatArray
    ) -> PolicyTable:
        paths, limit_gbps = self._paths, policies.rate_limit_gbps
        if not 0 < limit_gbps.max(initial=0.0) <= budget_gbps.sum():
            return policies
        flow_gbps = limit_gbps[paths.path_demand] * split
        is_planned = policies is self.policies
        load_gbps = self._limit_load_gbps if is_planned else self.compute_limit_load(policies)
        spare_gbps = np.maximum(USABLE_FRACTION * budget_gbps - load_gbps, 0.0)
        growth = compute_growth(paths, flow_gbps, spare_gbps)
        if growth @ limit_gbps <= MIN_LIMIT_GROWTH * limit_gbps.sum():
            return policies
        raised_gbps = round_down((1 + growth) * limit_gbps, HEADROOM_BIT_COUNT)
        return replace(policies, rate_limit_gbps=np.maximum(limit_gbps, raised_gbps))

    def _find_bounded_paths(self, budget_gbps: FloatArray) -> BoolArray:
        """Return the live paths that are within the latency bound of interactive traffic."""
        # A policy has its pair's lowest-latency path. After a failure its best live path stands in.
        paths, is_live = self._paths, self._paths.compute_path_minimum(budget_gbps) > 0
        latency_ms = paths.sum_along_paths(self._traffic.arc_latency_ms)
        bound_ms = paths.compute_demand_minimum(np.where(is_live, latency_ms, np.inf))
        if network := self._network:
            headend = network.topology.arc_tail.item(self.policies.paths.arc[0])
            bound_ms = network.compute_latency_bound(bound_ms, headend, self.policies.endpoint)
        return is_live & (latency_ms <= paths.repeat_by_path(bound_ms))

    @cached_property
    def _class_paths(self) -> list[tuple[LocalPaths, FloatArray]]:
        """The paths of each class's policies, with their splits."""
        paths, masks = self._paths, (self.policies.policy_class == each for each in TrafficClass)
        return [
            (paths.select_demands(np.flatnonzero(mask)), self._split[mask[paths.path_demand]])
            for mask in masks
        ]

    @cached_property
    def _class_path_order(self) -> IntArray:
        """The index in the table of each path of ``_class_paths``."""
        return np.argsort(self.policies.policy_class[self._paths.path_demand], kind="stable")

    def _route_by_class(
        self,
        traffic: Traffic,
        budget_gbps: FloatArray,
        admitted_gbps: FloatArray,
        is_bounded: BoolArray,
        unbounded_gbps: float,
    ) -> FloatArray:
        policy_class = self.policies.policy_class
        interactive_gbps = admitted_gbps @ (policy_class == TrafficClass.INTERACTIVE)
        max_margin = MAX_MARGIN_COST * admitted_gbps.sum() / (interactive_gbps + EPSILON_GBPS)
        margin = min(INTERACTIVE_MARGIN, float(max_margin))
        by_class = [
            Traffic(paths, split, traffic.arc_latency_ms, traffic.demand_gbps[policy_class == each])
            for each, (paths, split) in zip(TrafficClass, self._class_paths, strict=True)
        ]
        order, interactive = self._class_path_order, by_class[TrafficClass.INTERACTIVE]
        is_bounded = is_bounded[order[: interactive.paths.path_count]]
        route = partial(_route_classes, by_class, order, budget_gbps, margin)
        flow_gbps = route(is_bounded, is_bounded)
        interactive_flow_gbps = limit_flows(
            interactive.paths, flow_gbps[order[: len(is_bounded)]], interactive.demand_gbps
        )
        moved_gbps = unbounded_gbps - interactive_flow_gbps @ ~is_bounded
        min_gain_gbps = MIN_DETOUR_GAIN * moved_gbps
        is_detour = ~is_bounded & (interactive.split > 0)
        is_detour &= interactive.paths.compute_path_minimum(budget_gbps) > 0
        if moved_gbps > 0 and is_detour.any() and _compute_loss(traffic, flow_gbps) > min_gain_gbps:
            planned_gbps = route(is_bounded, is_bounded | is_detour)
            if (
                _compute_loss(traffic, flow_gbps) - _compute_loss(traffic, planned_gbps)
                > min_gain_gbps
            ):
                return planned_gbps
        return flow_gbps

    def _is_improvement(
        self,
        flow_gbps: FloatArray,
        budget_gbps: FloatArray,
        admitted_gbps: FloatArray,
        is_unbounded: BoolArray,
        unbounded_gbps: float,
    ) -> bool:
        """Return whether ``flow_gbps`` is better than the plan, which fits the budget too."""
        paths, demand_gbps = self._paths, self.demand_gbps
        served_gbps = np.minimum(paths.sum_by_demand(flow_gbps), demand_gbps) * (1 - LOSS_TOLERANCE)
        gain_gbps = np.bincount(self.policies.policy_class, served_gbps - admitted_gbps).cumsum()
        if (gain_gbps > 0).any():
            return True
        floor_gbps = compute_floor(demand_gbps, compute_width(paths, budget_gbps))
        moved_gbps = unbounded_gbps - limit_flows(paths, flow_gbps, demand_gbps) @ is_unbounded
        has_lower_latency = unbounded_gbps > 0 and moved_gbps > max(
            MIN_MOVED_FRACTION * unbounded_gbps, -gain_gbps[0] / MIN_MOVED_FRACTION
        )
        return bool(
            has_lower_latency or (admitted_gbps < np.minimum(served_gbps, floor_gbps)).any()
        )


def _compute_loss(traffic: Traffic, flow_gbps: FloatArray) -> float:
    return float(
        np.maximum(traffic.demand_gbps - traffic.paths.sum_by_demand(flow_gbps), 0.0).sum()
    )


def _route_classes(
    by_class: list[Traffic],
    order: IntArray,
    budget_gbps: FloatArray,
    margin: float,
    is_bounded: BoolArray,
    is_allowed: BoolArray,
) -> FloatArray:
    """Serve interactive traffic, bulk's floors, default, interactive's margin, and then bulk.

    The masks are by interactive path.
    """
    interactive, default, bulk = by_class
    interactive_gbps = _route_interactive(interactive, budget_gbps, is_allowed)
    budget_gbps = compute_spare(interactive.paths, interactive_gbps, budget_gbps)

    floor_gbps = compute_floor(bulk.demand_gbps, compute_width(bulk.paths, budget_gbps))
    floor_budget_gbps = MAX_FLOOR_WIDTH * budget_gbps
    bulk_gbps = shrink_flows(
        bulk.paths, bulk.paths.repeat_by_path(floor_gbps) * bulk.split, floor_budget_gbps
    )
    bulk_gbps = serve_floors(bulk.paths, bulk_gbps, floor_gbps, floor_budget_gbps)
    spare_gbps = compute_spare(bulk.paths, bulk_gbps, budget_gbps)
    default_gbps = add_flows(default, 0 * default.split, spare_gbps, np.ones_like(default.split))
    default_gbps = serve_traffic_floors(default, default_gbps, spare_gbps)
    spare_gbps = compute_spare(default.paths, default_gbps, spare_gbps)
    margin_gbps = shrink_flows(interactive.paths, margin * interactive_gbps, spare_gbps)
    budget_gbps = compute_spare(default.paths, default_gbps, budget_gbps)
    budget_gbps = compute_spare(interactive.paths, margin_gbps, budget_gbps)
    bulk_gbps = add_flows(bulk, bulk_gbps, budget_gbps, np.ones_like(bulk.split))
    # Unused budget raises the interactive limits first. A margin also raises its path's weight.
    spare_gbps = compute_spare(bulk.paths, bulk_gbps, budget_gbps)
    extra_gbps = SPARE_MARGIN * interactive_gbps * is_bounded
    margin_gbps += shrink_flows(interactive.paths, extra_gbps, spare_gbps)

    flow_gbps = np.empty(len(order))
    flow_gbps[order] = np.concatenate([interactive_gbps + margin_gbps, default_gbps, bulk_gbps])
    return flow_gbps


def _route_interactive(
    traffic: Traffic, budget_gbps: FloatArray, is_bounded: BoolArray
) -> FloatArray:
    """Use a path above the latency bound only for traffic that would otherwise be dropped."""
    paths, no_flow_gbps = traffic.paths, 0 * traffic.split
    total_gbps = traffic.demand_gbps[paths.sum_by_demand(1.0 * is_bounded) > 0].sum()
    tolerance_gbps, all_paths = LOSS_TOLERANCE * total_gbps, np.ones_like(traffic.split)
    flow_gbps = add_flows(traffic, no_flow_gbps, budget_gbps, is_bounded)
    if flow_gbps.sum() < total_gbps - tolerance_gbps:
        flow_gbps = add_flows(traffic, flow_gbps, budget_gbps, all_paths)
    if flow_gbps.sum() < total_gbps - tolerance_gbps:
        # Other policies may have to leave their bounds for one that has no alternative.
        unbounded_gbps = add_flows(traffic, no_flow_gbps, budget_gbps, all_paths)
        if unbounded_gbps.sum() > flow_gbps.sum() + tolerance_gbps:
            flow_gbps = unbounded_gbps
    return serve_traffic_floors(traffic, flow_gbps, budget_gbps)
