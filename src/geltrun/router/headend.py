"""The headend's local step: fit its policies to its budget and to the traffic that it is offered.

One function covers a smaller allowance, the bridge, local repair and bursts. It changes weights and
rate limits only; the paths are always the controller's.
"""

from dataclasses import dataclass, replace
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
from geltrun.model.packing import (
    EPSILON_GBPS,
    MAX_FLOOR_WIDTH,
    USABLE_FRACTION,
    compute_floor,
    compute_growth,
    compute_protected_rate,
    compute_spare,
    compute_width,
    fill_flows,
    grow_flows,
    limit_flows,
    serve_floors,
    shrink_flows,
)
from geltrun.model.paths import PathSet
from geltrun.model.plan import (
    LIMIT_BIT_COUNT,
    WEIGHT_TOTAL,
    PolicyTable,
    avoid_dead_arcs,
    round_down,
    select_live_weights,
)

MAX_LIMIT_GBPS = 1e30  # exceeds every budget, and stands in for an infinite limit
MAX_SCALING_ROUNDS = 22
SCALING_TOLERANCE = 2e-3  # of the demand, on the loads' distance from their budgets
SCALING_MOMENTUM = 0.8
MAX_MOMENTUM_STEP = 0.7
MAX_ARC_PRICE = 70.0
FILL_ROUNDS = 3
GROWTH_ROUNDS = 2
# A limit above its traffic needs a precision of only 0.2%. More bits would be noise in the log.
HEADROOM_BIT_COUNT = 10
MIN_LIMIT_GROWTH = 0.01  # of the sum of a plan's limits; less does not justify a change
# A headend meters its traffic one second late, and drops what exceeds a rate limit until then. So
# interactive limits exceed the traffic by a margin that bulk pays for (journal/traffic-classes.md).
INTERACTIVE_MARGIN = 0.1
MAX_MARGIN_COST = 0.02  # of all admitted traffic; it keeps promise 5 if most of it is interactive
SPARE_MARGIN = 0.5  # a further margin, only from unused budget
# Preferences of a policy's traffic for its backup paths and for being dropped. The preferences
# for its planned paths sum to 1.
BACKUP_PREFERENCE = 0.03
DROP_PREFERENCE = 0.001
LATENCY_EXPONENT = 4.0  # a backup's preference falls with this power of its latency
MIN_LATENCY_MS = 1.0
IDLE_FRACTION = (1 - USABLE_FRACTION) / 10  # of a full budget; it gives idle policies their weights
LOSS_TOLERANCE = 1e-6  # a smaller part of a class's traffic does not justify a change
# A refit that returns interactive traffic to its bound must move this part of what is outside it,
# and may lose this part of what it moves.
MIN_MOVED_FRACTION = 0.01
# The plan's paths above the bound stay if lower classes gain this part of the traffic on them.
MIN_DETOUR_GAIN = 0.1


def fit_policies(
    policies: PolicyTable,
    budget_gbps: FloatArray,
    offered_gbps: FloatArray,
    network: Network | None = None,
    unusable_links: frozenset[int] = frozenset(),
) -> PolicyTable:
    """Return policies that fit ``budget_gbps[arc]`` and admit the most, in order of class.

    Outside mode budgeted, ``budget_gbps`` is inf on live arcs and 0 on dead arcs. Without
    ``network``, all paths count as equally long. ``unusable_links`` set their bundles' latency,
    for the bound of interactive traffic. The result is ``policies`` itself if nothing needs to
    change.
    """
    fitter = PolicyFitter(policies, network)
    if np.isinf(budget_gbps).any():
        return fitter.avoid_dead_arcs(budget_gbps[fitter.arcs])
    fitter.set_offered(offered_gbps)
    return fitter.fit_budget(budget_gbps[fitter.arcs], fitter.compute_latency(unusable_links))


class PolicyFitter:
    """Fits one table and its traffic to a series of budgets.

    An array by arc has only the ``arcs`` of the table's paths, so the work of a fit is independent
    of the size of the network.
    """

    demand_gbps: FloatArray  # [policy], from ``set_offered``

    def __init__(self, policies: PolicyTable, network: Network | None) -> None:
        self.policies, self._network = policies, network
        self.arcs, local_arc = compact_indexes(policies.paths.arc)
        paths = _LocalPaths(policies.paths.demand_offset, policies.paths.path_offset, local_arc)
        self._paths = paths
        self._split = replace(policies, paths=paths).compute_splits()
        self._limit_load_gbps = self.compute_limit_load(policies)

    def set_offered(self, offered_gbps: FloatArray) -> None:
        paths = self._paths
        self.demand_gbps = demand_gbps = self.policies.select_rates(offered_gbps)
        # Rounding the weights down costs a policy less than one unit per path.
        path_count = compute_row_lengths(paths.demand_offset)
        self._routed_gbps = demand_gbps * (1 + path_count / WEIGHT_TOTAL)
        self._is_idle = demand_gbps == 0

    def compute_latency(self, unusable_links: frozenset[int]) -> FloatArray:
        """Return the latency of each arc in ms. Only with classes does it follow failures."""
        if (network := self._network) is None:
            return np.zeros(len(self.arcs))
        topology = network.topology
        # During a migration, the link state can name links of a later topology.
        if network.has_classes and (
            links := [e for e in unusable_links if e < topology.link_count]
        ):
            return topology.compute_arc_latency(links).take(self.arcs)
        return topology.arc_latency_ms.take(self.arcs)

    def compute_limit_load(self, policies: PolicyTable) -> FloatArray:
        """Return each arc's load at the rate limits of ``policies``, which has the same paths."""
        paths = self._paths
        weight = policies.weight.astype(np.float64)
        limit_gbps = np.minimum(policies.rate_limit_gbps, MAX_LIMIT_GBPS)
        split = weight / np.maximum(paths.sum_by_demand(weight), 1.0).take(paths.path_demand)
        return paths.compute_arc_load(limit_gbps.take(paths.path_demand) * split, len(self.arcs))

    def fit_budget(self, budget_gbps: FloatArray, arc_latency_ms: FloatArray) -> PolicyTable:
        """Return the result of ``fit_policies`` for a finite ``budget_gbps``."""
        policies, paths, demand_gbps = self.policies, self._paths, self.demand_gbps
        if paths.path_count == 0:
            return policies
        is_within_budget = bool((self._limit_load_gbps <= budget_gbps).all())
        limit_gbps = np.minimum(policies.rate_limit_gbps, budget_gbps.sum() + 1.0)
        traffic = _Traffic(paths, self._split, arc_latency_ms, self._routed_gbps)
        is_unbounded, unbounded_gbps = np.zeros(paths.path_count, bool), 0.0
        if policies.has_classes:
            is_unbounded = (policies.policy_class == TrafficClass.INTERACTIVE)[paths.path_demand]
            is_unbounded &= ~traffic.find_bounded_paths(budget_gbps, self._network)
            unbounded_gbps = float((demand_gbps[paths.path_demand] * self._split) @ is_unbounded)
        if is_within_budget and (demand_gbps <= limit_gbps).all() and not unbounded_gbps:
            return policies

        budget_gbps = budget_gbps * USABLE_FRACTION
        admitted_gbps = np.minimum(demand_gbps, limit_gbps)
        if policies.has_classes:
            flow_gbps = self._route_by_class(traffic, budget_gbps, admitted_gbps, unbounded_gbps)
        else:
            flow_gbps = self._route_traffic(traffic, budget_gbps, admitted_gbps)
        if is_within_budget and not self._is_improvement(
            flow_gbps, budget_gbps, admitted_gbps, is_unbounded, unbounded_gbps
        ):
            return policies
        # Idle policies keep a limit too, because their traffic can return before the next fit.
        if (idle_gbps := limit_gbps * self._is_idle).any():
            flow_gbps = flow_gbps + traffic.reserve_idle_flows(idle_gbps, flow_gbps, budget_gbps)
        flow_gbps = grow_flows(paths, flow_gbps, budget_gbps, GROWTH_ROUNDS)
        fitted = PolicyTable.from_flows(policies.endpoint, paths, flow_gbps)
        limit_gbps = _round_headroom(fitted.rate_limit_gbps, demand_gbps)
        return PolicyTable(
            policies.endpoint, limit_gbps, policies.paths, fitted.weight, policies.traffic_class
        )

    def avoid_dead_arcs(self, capacity_gbps: FloatArray) -> PolicyTable:
        """Return the policies without the paths that cross an arc of no capacity."""
        local = replace(self.policies, paths=self._paths)
        live = avoid_dead_arcs(local, capacity_gbps)
        return self.policies if live is local else replace(live, paths=self.policies.paths)

    def raise_limits(self, budget_gbps: FloatArray) -> PolicyTable:
        """Raise the rate limits into a budget that has grown since they were planned.

        A burst can end before the headend has metered it, so the limit must be high beforehand.
        """
        policies, paths, limit_gbps = self.policies, self._paths, self.policies.rate_limit_gbps
        if not 0 < limit_gbps.max(initial=0.0) <= budget_gbps.sum():
            return policies
        flow_gbps = limit_gbps[paths.path_demand] * self._split
        spare_gbps = np.maximum(USABLE_FRACTION * budget_gbps - self._limit_load_gbps, 0.0)
        growth = compute_growth(paths, flow_gbps, spare_gbps)
        if growth @ limit_gbps <= MIN_LIMIT_GROWTH * limit_gbps.sum():
            return policies
        raised_gbps = round_down((1 + growth) * limit_gbps, HEADROOM_BIT_COUNT)
        return replace(policies, rate_limit_gbps=np.maximum(limit_gbps, raised_gbps))

    def _route_traffic(
        self, traffic: "_Traffic", budget_gbps: FloatArray, admitted_gbps: FloatArray
    ) -> FloatArray:
        paths, demand_gbps = self._paths, self.demand_gbps
        width_gbps = compute_width(paths, budget_gbps)
        protected_gbps = np.minimum(admitted_gbps, compute_protected_rate(demand_gbps, width_gbps))
        min_gbps = np.maximum(protected_gbps, compute_floor(demand_gbps, width_gbps))
        flow_gbps = traffic.add_flows(np.zeros(paths.path_count), budget_gbps)
        return serve_floors(paths, flow_gbps, min_gbps, budget_gbps)

    def _route_by_class(
        self,
        traffic: "_Traffic",
        budget_gbps: FloatArray,
        admitted_gbps: FloatArray,
        unbounded_gbps: float,
    ) -> FloatArray:
        policy_class = self.policies.policy_class
        interactive_gbps = admitted_gbps @ (policy_class == TrafficClass.INTERACTIVE)
        max_margin = MAX_MARGIN_COST * admitted_gbps.sum() / (interactive_gbps + EPSILON_GBPS)
        margin = min(INTERACTIVE_MARGIN, float(max_margin))
        route = partial(_route_classes, traffic, policy_class, budget_gbps, self._network, margin)
        flow_gbps = route(keeps_detours=False)
        min_gain_gbps = MIN_DETOUR_GAIN * unbounded_gbps
        if unbounded_gbps and traffic.compute_loss(flow_gbps) > min_gain_gbps:
            planned_gbps = route(keeps_detours=True)
            if traffic.compute_loss(flow_gbps) - traffic.compute_loss(planned_gbps) > min_gain_gbps:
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


def _round_headroom(limit_gbps: FloatArray, demand_gbps: FloatArray) -> FloatArray:
    """Return limits that are no higher, and that admit as much of ``demand_gbps``."""
    ceiling_gbps = round_down(demand_gbps * np.float64(1 + 2.0 ** (2 - LIMIT_BIT_COUNT)))
    return ceiling_gbps.clip(round_down(limit_gbps, HEADROOM_BIT_COUNT), limit_gbps)


class _LocalPaths(PathSet):
    """Its indexes have the native size, which saves numpy a conversion in every operation."""

    @cached_property
    def path_demand(self) -> IntArray:
        return np.arange(self.demand_count).repeat(compute_row_lengths(self.demand_offset))

    @cached_property
    def hop_path(self) -> IntArray:
        return np.arange(self.path_count).repeat(compute_row_lengths(self.path_offset))

    def select_demands(self, demands: IntArray) -> "_LocalPaths":
        paths = super().select_demands(demands)
        return _LocalPaths(paths.demand_offset, paths.path_offset, paths.arc)


@dataclass(frozen=True, eq=False)
class _Traffic:
    paths: PathSet
    split: FloatArray  # [path], as planned
    arc_latency_ms: FloatArray
    demand_gbps: FloatArray  # [policy]

    @cached_property
    def latency_ms(self) -> FloatArray:
        """[path]"""
        return self.paths.sum_along_paths(self.arc_latency_ms)

    def select_policies(self, is_selected: BoolArray) -> "_Traffic":
        index = np.flatnonzero(is_selected[self.paths.path_demand])
        paths = self.paths.select_demands(np.flatnonzero(is_selected))
        return _Traffic(
            paths, self.split[index], self.arc_latency_ms, self.demand_gbps[is_selected]
        )

    def find_bounded_paths(self, budget_gbps: FloatArray, network: Network | None) -> BoolArray:
        """Return the live paths that are within the latency bound of interactive traffic."""
        # A policy has its pair's lowest-latency path. After a failure its best live path stands in.
        paths, is_live = self.paths, self.paths.compute_path_minimum(budget_gbps) > 0
        lowest_ms = np.full(paths.demand_count, np.inf)
        np.minimum.at(lowest_ms, paths.path_demand[is_live], self.latency_ms[is_live])
        bound_ms = network.compute_latency_bound(lowest_ms) if network else lowest_ms
        return is_live & (self.latency_ms <= bound_ms[paths.path_demand])

    def compute_loss(self, flow_gbps: FloatArray) -> float:
        return float(np.maximum(self.demand_gbps - self.paths.sum_by_demand(flow_gbps), 0.0).sum())

    def reserve_flows(self, rate_gbps: FloatArray, budget_gbps: FloatArray) -> FloatArray:
        """Return the part of ``rate_gbps[policy]`` that fits the budget on the planned paths."""
        return shrink_flows(self.paths, rate_gbps[self.paths.path_demand] * self.split, budget_gbps)

    def reserve_idle_flows(
        self, idle_gbps: FloatArray, flow_gbps: FloatArray, budget_gbps: FloatArray
    ) -> FloatArray:
        """Return the part of ``idle_gbps[policy]`` that fits beside ``flow_gbps``.

        Each policy keeps its split over the live paths, even where the budget is full.
        """
        paths = self.paths
        weight = select_live_weights(paths, self.split, budget_gbps)
        request_gbps = idle_gbps[paths.path_demand] * _normalize_weights(paths, weight)
        spare_gbps = compute_spare(paths, flow_gbps, budget_gbps) + IDLE_FRACTION * budget_gbps
        growth = np.minimum(compute_growth(paths, request_gbps, spare_gbps), 1.0)
        return request_gbps * growth.take(paths.path_demand)

    def serve_floors(self, flow_gbps: FloatArray, budget_gbps: FloatArray) -> FloatArray:
        floor_gbps = compute_floor(self.demand_gbps, compute_width(self.paths, budget_gbps))
        return serve_floors(self.paths, flow_gbps, floor_gbps, budget_gbps)

    def add_flows(
        self, flow_gbps: FloatArray, budget_gbps: FloatArray, is_allowed: BoolArray | bool = True
    ) -> FloatArray:
        """Return ``flow_gbps`` plus nearly the most that fits, on the allowed paths."""
        paths, spare_gbps = self.paths, compute_spare(self.paths, flow_gbps, budget_gbps)
        unserved_gbps = np.maximum(self.demand_gbps - paths.sum_by_demand(flow_gbps), 0.0)
        added_gbps: FloatArray = unserved_gbps[paths.path_demand] * self.split * is_allowed
        if added_gbps.sum() >= USABLE_FRACTION * unserved_gbps.sum() and np.all(
            paths.compute_arc_load(added_gbps, len(spare_gbps)) <= spare_gbps
        ):
            return flow_gbps + added_gbps
        width_gbps = paths.compute_path_minimum(spare_gbps) * is_allowed
        # Traffic that the paths cannot carry must not strengthen a policy against the others.
        unserved_gbps = np.minimum(unserved_gbps, paths.sum_by_demand(width_gbps))
        split = self.split * (width_gbps > 0)
        backup = width_gbps * (self.latency_ms + MIN_LATENCY_MS) ** -LATENCY_EXPONENT
        preference = _normalize_weights(
            paths, np.maximum(split, BACKUP_PREFERENCE * _normalize_weights(paths, backup))
        )
        added_gbps = _scale_flows(paths, split, preference, unserved_gbps, spare_gbps)
        flow_gbps = flow_gbps + shrink_flows(paths, added_gbps, spare_gbps)
        return fill_flows(paths, flow_gbps, self.demand_gbps, budget_gbps, FILL_ROUNDS, is_allowed)


def _route_classes(
    traffic: _Traffic,
    policy_class: IntArray,
    budget_gbps: FloatArray,
    network: Network | None,
    margin: float,
    keeps_detours: bool,
) -> FloatArray:
    """Serve interactive traffic, bulk's floors, default, interactive's margin, and then bulk."""
    interactive, default, bulk = (
        traffic.select_policies(policy_class == each) for each in TrafficClass
    )
    is_bounded = interactive.find_bounded_paths(budget_gbps, network)
    is_allowed = is_bounded | (keeps_detours & (interactive.split > 0))
    interactive_gbps = _route_interactive(interactive, budget_gbps, is_allowed)
    budget_gbps = compute_spare(interactive.paths, interactive_gbps, budget_gbps)

    floor_gbps = compute_floor(bulk.demand_gbps, compute_width(bulk.paths, budget_gbps))
    floor_budget_gbps = MAX_FLOOR_WIDTH * budget_gbps
    bulk_gbps = bulk.reserve_flows(floor_gbps, floor_budget_gbps)
    bulk_gbps = serve_floors(bulk.paths, bulk_gbps, floor_gbps, floor_budget_gbps)
    spare_gbps = compute_spare(bulk.paths, bulk_gbps, budget_gbps)
    default_gbps = default.add_flows(0 * default.split, spare_gbps)
    default_gbps = default.serve_floors(default_gbps, spare_gbps)
    spare_gbps = compute_spare(default.paths, default_gbps, spare_gbps)
    margin_gbps = shrink_flows(interactive.paths, margin * interactive_gbps, spare_gbps)
    budget_gbps = compute_spare(default.paths, default_gbps, budget_gbps)
    budget_gbps = compute_spare(interactive.paths, margin_gbps, budget_gbps)
    bulk_gbps = bulk.add_flows(bulk_gbps, budget_gbps)
    # Unused budget raises the interactive limits first. A margin also raises its path's weight.
    spare_gbps = compute_spare(bulk.paths, bulk_gbps, budget_gbps)
    extra_gbps = SPARE_MARGIN * interactive_gbps * is_bounded
    margin_gbps += shrink_flows(interactive.paths, extra_gbps, spare_gbps)

    flow_gbps = np.empty(traffic.paths.path_count)
    order = np.argsort(policy_class[traffic.paths.path_demand], kind="stable")
    flow_gbps[order] = np.concatenate([interactive_gbps + margin_gbps, default_gbps, bulk_gbps])
    return flow_gbps


def _route_interactive(
    traffic: _Traffic, budget_gbps: FloatArray, is_bounded: BoolArray
) -> FloatArray:
    """Use a path above the latency bound only for traffic that would otherwise be dropped."""
    paths, no_flow_gbps = traffic.paths, 0 * traffic.split
    total_gbps = traffic.demand_gbps[paths.sum_by_demand(1.0 * is_bounded) > 0].sum()
    tolerance_gbps = LOSS_TOLERANCE * total_gbps
    flow_gbps = traffic.add_flows(no_flow_gbps, budget_gbps, is_bounded)
    if flow_gbps.sum() < total_gbps - tolerance_gbps:
        flow_gbps = traffic.add_flows(flow_gbps, budget_gbps)
    if flow_gbps.sum() < total_gbps - tolerance_gbps:
        # Other policies may have to leave their bounds for one that has no alternative.
        unbounded_gbps = traffic.add_flows(no_flow_gbps, budget_gbps)
        if unbounded_gbps.sum() > flow_gbps.sum() + tolerance_gbps:
            flow_gbps = unbounded_gbps
    return traffic.serve_floors(flow_gbps, budget_gbps)


def _normalize_weights(paths: PathSet, weight: FloatArray) -> FloatArray:
    total = paths.sum_by_demand(weight)
    return weight / np.where(total > 0, total, 1.0)[paths.path_demand]


def _scale_flows(
    paths: PathSet,
    split: FloatArray,
    preference: FloatArray,
    demand_gbps: FloatArray,
    budget_gbps: FloatArray,
) -> FloatArray:
    """Return nearly the largest flows, close to ``split``. They may exceed the budget slightly.

    This is iterative scaling for maximum flow with a relative-entropy penalty. A demand divides in
    proportion to each path's preference times exp(-price), and an arc's price rises until its load
    fits. So one policy's burst moves others to their backups.
    """

    def divide_demands(weight: FloatArray) -> FloatArray:
        total_weight = np.maximum(paths.sum_by_demand(weight), DROP_PREFERENCE)
        return weight * (demand_gbps / total_weight)[paths.path_demand]

    weight = np.where((paths.sum_by_demand(split) > 0)[paths.path_demand], split, preference)
    price = last_step = np.zeros(len(budget_gbps))
    tolerance_gbps, divisor_gbps = SCALING_TOLERANCE * demand_gbps.sum(), budget_gbps + EPSILON_GBPS
    for _ in range(MAX_SCALING_ROUNDS):
        load_gbps = paths.compute_arc_load(divide_demands(weight), len(budget_gbps))
        excess_gbps = load_gbps - budget_gbps
        if np.abs(excess_gbps) @ ((excess_gbps > 0) | (price > 0)) <= tolerance_gbps:
            break
        step = SCALING_MOMENTUM * last_step + np.log((load_gbps + EPSILON_GBPS) / divisor_gbps)
        new_price = np.minimum(np.maximum(price + step, 0.0), MAX_ARC_PRICE)
        last_step = np.minimum(np.maximum(new_price - price, -MAX_MOMENTUM_STEP), MAX_MOMENTUM_STEP)
        price, weight = new_price, preference * np.exp(paths.sum_along_paths(-new_price))
    # A backup stays idle unless congestion has raised its part above its preference.
    is_minor = weight <= BACKUP_PREFERENCE * paths.sum_by_demand(weight)[paths.path_demand]
    return divide_demands(np.where(is_minor & (split == 0), 0.0, weight))
