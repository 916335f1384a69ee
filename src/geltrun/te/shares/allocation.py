"""The share rule: route all slices' traffic on the capacity that they pool.

A slice claims its part of the load, and retains as much of that as it has been provisioned. Stage 0
solves with every protection: margins on the rates, the latency bound, and the *guarantee*, which
prefers the traffic that the provisioned shares would carry. Where those exceed their budget, the
flows move toward the later stages, which lack them. Carried traffic is concave in the flows, so a
convex combination loses at most its part. Rates are ``[class, pair]``, by router and then by site.
"""

from collections import defaultdict
from collections.abc import Callable
from functools import cache, partial
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, sum_by_index
from geltrun.model.classes import NO_CLASSES
from geltrun.model.deployment import Network
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.shares import ClassPriority
from geltrun.model.traffic import Demands
from geltrun.te.ceiling import compute_planned_ceiling
from geltrun.te.concentration import concentrate_rates
from geltrun.te.path_finder import PathFinder
from geltrun.te.shares.flows import GAP_TOLERANCE, Flows, FlowSolver, Tier, Tolerances
from geltrun.te.shares.jobs import NetworkTraffic
from geltrun.te.shares.settings import DEFAULT_SHARE_RULE, MIN_SHARE_FRACTION, ShareRuleSettings

# The gap is that of a controller's solve. New paths gain under a fourth of their estimate.
_GUARANTEE_TOLERANCES = Tolerances(3e-3, 1.2e-2)
_MIN_PAIR_LOSS = 5e-3  # of its rate in a class; less is a residual of the solver


class NetworkBids(NamedTuple):
    ceiling: FloatArray  # [arc]; shares are fractions of this part of the capacity
    flows: Flows
    bid: FloatArray  # [row, slice, arc]


class ShareAllocator:
    """Each call starts from the solutions of the last one."""

    def __init__(
        self,
        network: Network,
        provisioned_share: FloatArray,
        priority: ClassPriority = ClassPriority.NETWORK,
        settings: ShareRuleSettings = DEFAULT_SHARE_RULE,
    ) -> None:
        self._network, self._provisioned_share = network, provisioned_share
        self._priority, self.settings = priority, settings
        self.pair_slice = network.router_slice.repeat(network.topology.site_count)
        self._is_member = np.equal.outer(range(network.slice_count), network.router_slice)
        self._static = [
            FlowSolver(network, each, settings, tolerances=_GUARANTEE_TOLERANCES)
            for each in self._is_member
        ]
        create_solver = partial(FlowSolver, network, network.router_slice >= 0, settings, True)
        self._solvers = defaultdict[int, FlowSolver](create_solver)  # by stage
        self._last: tuple[NetworkTraffic, NetworkBids] | None = None
        self._has_loss = False  # in the last solve of stage 0
        self._unfrozen: ShareAllocator | None = None  # of the other slices, while one is frozen

    def solve_network(
        self, traffic: NetworkTraffic, peaks: FloatArray | None = None
    ) -> NetworkBids:
        """A repeated ``traffic`` object has the last result, so bidders can share an allocator."""
        if self._last is None or self._last[0] is not traffic:
            ceiling = self._compute_ceiling(traffic, self._last[1].flows if self._last else None)
            flows = self.allocate_flows(limited := traffic.scale_capacity(ceiling), peaks)
            flows = self._avoid_held_shares(flows, limited, peaks)
            self._last = traffic, NetworkBids(ceiling, flows, self.compute_bids(flows, limited))
        return self._last[1]

    def _avoid_held_shares(
        self, flows: Flows, traffic: NetworkTraffic, peaks: FloatArray | None
    ) -> Flows:
        """Keep the frozen slices' ``flows``, and route the others outside the held shares.

        A held loan counts only as far as ``flows`` use it, since its lender can recall it.
        """
        held_share = (
            0 * self._provisioned_share if traffic.held_share is None else traffic.held_share
        )
        is_frozen = traffic.is_pooled & held_share.any(axis=1)
        is_pooled = traffic.is_pooled & ~is_frozen
        if not (is_frozen.any() and is_pooled.any()):
            self._unfrozen = None
            return flows
        share = self._provisioned_share
        if not self._unfrozen:
            self._unfrozen = ShareAllocator(self._network, share, self._priority, self.settings)
            self._unfrozen._solvers[0].copy_solution(self._solvers[0])
        claim = self.compute_bids(flows, traffic)[:-1].sum(axis=0)
        frozen_share = np.maximum(claim, np.minimum(held_share, share))
        self._unfrozen._provisioned_share = np.where(is_frozen[:, None], frozen_share, share)
        rate_gbps = traffic.rate_gbps * is_pooled[self._network.router_slice, None]
        traffic = traffic._replace(rate_gbps=rate_gbps, is_pooled=is_pooled)
        is_moved = 1.0 * is_pooled[self.pair_slice]
        moved = self._unfrozen.allocate_flows(traffic, None if peaks is None else peaks * is_moved)
        return flows.move_toward(moved, is_moved)

    def _compute_ceiling(self, traffic: NetworkTraffic, start: Flows | None) -> FloatArray:
        """Return the fraction of each arc's capacity that the slices' traffic should stay in."""
        network = self._network
        if not network.arc_ceilings.has_soft_ceiling:
            return network.arc_ceilings.hard
        rate_gbps = self._bound_rates(traffic.rate_gbps)[0].T.ravel()
        shape = *traffic.rate_gbps.shape[1:], len(traffic.rate_gbps)
        source, target, row = np.indices(shape, np.int32).reshape(3, -1)
        traffic_class = row.astype(np.int8) if network.has_classes else NO_CLASSES
        demands = Demands(source, target, rate_gbps, traffic_class).select_pairs(rate_gbps > 0)
        merged = traffic.constraints.merge_classes(network.topology, demands)
        class_gbps = traffic.constraints.compute_class_rates(network.topology, demands, merged)
        finder = PathFinder(network, merged, traffic.capacity_gbps, traffic.constraints)
        budget_gbps = self._compute_pooled_share(traffic) * traffic.capacity_gbps
        start_flows = start.get_start_flows() if start else None
        return compute_planned_ceiling(finder, budget_gbps, start_flows, class_gbps)

    def allocate_flows(self, traffic: NetworkTraffic, peaks: FloatArray | None = None) -> Flows:
        """``peaks`` has each rate's distance from its recent maximum, and from a recent burst.

        The capacities of ``traffic`` are already scaled by the ceilings.
        """
        rows = np.zeros((3, *traffic.rate_gbps.shape))
        rows[0], rows[1:] = (
            traffic.rate_gbps,
            0.0 if peaks is None else peaks.reshape(rows[1:].shape),
        )
        topology, class_count = self._network.topology, len(traffic.rate_gbps)
        rows = concentrate_rates(topology, traffic.capacity_gbps, np.vstack([*rows]), class_count)
        rate_gbps, is_flood, error = self._bound_rates(rows[:class_count])
        _, fall_gbps, burst_gbps = rows.reshape(3, *rate_gbps.shape)
        # The higher classes keep the scatter of their readings, and beside a flood all classes do.
        scatter_gbps = np.minimum(fall_gbps, self.settings.scatter * error * rate_gbps)
        scatter_gbps[-1] *= is_flood.any()
        high_gbps = self._list_stage_rates(rate_gbps, error, fall_gbps)[0]
        rate_gbps += scatter_gbps
        stages = self._list_stage_rates(rate_gbps, error, fall_gbps)
        if len(rate_gbps) > 1:  # A class's scatter is part of its margin, and does not add to it.
            stages[0] = stages[1] = np.maximum(high_gbps, np.minimum(stages[0], rate_gbps))
        static_gbps = np.zeros_like(rate_gbps)
        share = self._compute_pooled_share(traffic)
        # Without margins, the division spreads this slack toward the small claims.
        share *= 1 - self.settings.slack * (0 < error.max() < self.settings.tolerated_loss)

        @cache
        def solve_stage(stage: int) -> Flows:
            gbps, solver = stages[stage], self._solvers[stage]
            tiers = self._build_tiers(gbps, rate_gbps, static_gbps, is_flood, stage == 0)
            reserve_gbps = (burst_gbps * ~is_flood + stages[0] - gbps).sum(axis=0).clip(min=0)
            if stage > 1:  # One pair's margin yields to the undiscounted reading of another.
                margin_gbps = (stages[0] - np.maximum(gbps, rate_gbps)).sum(axis=0)
                reserve_gbps -= (margin_gbps := margin_gbps.clip(0, reserve_gbps))
                tiers.append(Tier(settings.reserve_value / 2, len(gbps), margin_gbps))
            tiers.append(Tier(settings.reserve_value, len(gbps), reserve_gbps))
            if solver.solution is None:
                solver.copy_solution(self._solvers[0])
            # Within the budget, interactive traffic exceeds its bound only to avoid a drop.
            bound_cost = 0.0 if stage > 1 else settings.class_factor**2 / 2
            return solver.solve_tiers(tiers, share, traffic, bound_cost)

        settings, later = self.settings, [*range(2, len(stages))]
        # The guarantee only decides who loses traffic, and its solves cost more than all others.
        if self._has_loss or _has_limited_pair(solve_stage(0), stages[0]):
            static_gbps[:] = self._compute_static_rates(stages[0], traffic)
            solve_stage.cache_clear()
            self._has_loss = _has_limited_pair(solve_stage(0), stages[0])
        flows = _limit_cost(solve_stage(0), solve_stage, stages[1], [1], settings.priority_budget)
        for gbps in stages[2:]:  # A pair with drops may well need all that is left to it.
            gbps += (rate_gbps - np.maximum(gbps, flows.carried_gbps[:-1])).clip(min=0)
        # The floors of idle slices displace claims.
        floor = (
            np.where(traffic.is_pooled, MIN_SHARE_FRACTION, 1)[:, None] * self._provisioned_share
        )
        total = np.maximum(self.compute_bids(flows, traffic)[:-1].sum(axis=0), floor).sum(axis=0)
        idle_gbps = (total - 1).clip(min=0) @ traffic.capacity_gbps
        idle = idle_gbps / (flows.carried_gbps[:-1].sum() + EPSILON_GBPS)
        flows = _limit_cost(flows, solve_stage, stages[-1], later, max(settings.budget - idle, 0.0))
        if np.array_equal(stages[0], rate_gbps):  # Without margins, the first limit is tighter.
            return flows
        return _limit_cost(flows, solve_stage, rate_gbps, later, settings.expected_budget, True)

    def _compute_static_rates(self, rate_gbps: FloatArray, traffic: NetworkTraffic) -> FloatArray:
        """Return the part of ``rate_gbps`` that the pooled slices' provisioned shares carry."""
        static_gbps = np.zeros_like(rate_gbps)
        for index in np.flatnonzero(traffic.is_pooled).tolist():
            pairs, share = np.flatnonzero(self.pair_slice == index), self._provisioned_share[index]
            flows = self._static[index].solve_classes(rate_gbps.take(pairs, axis=1), share, traffic)
            static_gbps[:, pairs] = flows.carried_gbps
        return static_gbps

    def compute_bids(self, flows: Flows, traffic: NetworkTraffic) -> FloatArray:
        """Return ``bid[row, slice, arc]``: the claims by class, and then the retained share."""
        bid = flows.compute_slice_shares(self.pair_slice, traffic)
        retained_share = np.where(traffic.is_pooled[:, None], bid.sum(axis=0), 1.0)
        bid[-1] = np.minimum(retained_share, self._provisioned_share)
        return bid

    def _compute_pooled_share(self, traffic: NetworkTraffic) -> FloatArray:
        share: FloatArray = 1 - self._provisioned_share[~traffic.is_pooled].sum(axis=0).clip(max=1)
        return share

    def _bound_rates(self, rate_gbps: FloatArray) -> tuple[FloatArray, BoolArray, FloatArray]:
        """Limit what a slice sends from or to a site, and give that flood the lowest class.

        Also return, by pair, whether it floods, and the relative error of its rates. The errors of
        a slice's pairs average out, except on the few arcs of a flooded site.
        """
        topology, router_slice = self._network.topology, self._network.router_slice
        is_local = np.equal.outer(site := topology.router_site, range(topology.site_count))
        arc_gbps = topology.compute_arc_capacity() * topology.is_long_haul
        site_gbps = sum_by_index(topology.arc_head_site, arc_gbps, topology.site_count)
        max_gbps = self.settings.flood_factor * site_gbps + EPSILON_GBPS
        total_gbps = (rate_gbps := rate_gbps * ~is_local).cumsum(axis=0)  # with higher classes
        sent = total_gbps.sum(axis=2) @ is_local / max_gbps  # [class, site]
        received = self._is_member @ total_gbps / max_gbps  # [class, slice, site]
        excess = np.maximum(sent[:, site, None], received[:, router_slice])
        rate_gbps[-1] += (rate_gbps[:-1] * (excess[:-1] > 1)).sum(axis=0)
        rate_gbps[:-1] *= excess[:-1] <= 1
        rate_gbps = (rate_gbps / np.maximum(excess, 1.0)).reshape(len(rate_gbps), -1)
        is_flooded = (sent[-1] > 1) | (received[-1] > 1).any(axis=0)
        norm_gbps = np.sqrt(np.bincount(self.pair_slice, (rate_gbps**2).sum(axis=0)))
        factor = norm_gbps / (np.bincount(self.pair_slice, rate_gbps.sum(axis=0)) + EPSILON_GBPS)
        factor = np.where(is_flooded[site, None] | is_flooded, 1.0, factor[router_slice, None])
        return rate_gbps, excess[-1].ravel() > 1, self.settings.reading_error * factor.ravel()

    def _list_stage_rates(
        self, rate_gbps: FloatArray, error: FloatArray, fall_gbps: FloatArray
    ) -> list[FloatArray]:
        """The last rates are the least that the readings allow. Interactive traffic yields last."""
        margin = (error - self.settings.tolerated_loss).clip(min=0)
        low_gbps, high_gbps = (1 - error) * rate_gbps, (1 + margin) * rate_gbps
        if len(rate_gbps) == 1:
            return [high_gbps, high_gbps, low_gbps]
        limits_gbps = np.outer(self.settings.interactive_margin, rate_gbps[0])
        high_gbps[0] = rate_gbps[0] + fall_gbps[0].clip(*limits_gbps)
        # A pair's lowest class uses the margins of its others while they are idle.
        high_gbps[-1] -= np.minimum(high_gbps[-1], (high_gbps - rate_gbps)[:-1].sum(axis=0))
        lower_gbps = np.minimum(low_gbps, high_gbps)[1:]
        reduced = [np.vstack([high_gbps[0], lower_gbps]), np.vstack([rate_gbps[0], low_gbps[1:]])]
        return [high_gbps, high_gbps, *reduced, low_gbps]

    def _build_tiers(
        self,
        stage_gbps: FloatArray,
        rate_gbps: FloatArray,
        static_gbps: FloatArray,
        is_flood: BoolArray,
        is_protected: bool,
    ) -> list[Tier]:
        """Inside a class: the guarantee, each pair up to the mean rate, the rest, and a last part.

        That is a flood, or the margin of interactive traffic, which displaces none of its class.
        """
        settings, tiers = self.settings, list[Tier]()
        values = settings.class_factor ** np.arange(len(rate_gbps))[::-1]
        min_value = values[0] if self._priority is ClassPriority.SLICE else 0.0
        factor = settings.guarantee_factor if is_protected else settings.tie_factor
        first_factor = factor**0.5 if is_protected else 1.0
        for row, (value, gbps) in enumerate(zip(values, stage_gbps, strict=True)):
            base_gbps = np.minimum(gbps, rate_gbps[0]) if row == 0 < len(values) - 1 else gbps
            rest_gbps = base_gbps * ~(is_flood & (row == len(values) - 1))
            first_gbps = rest_gbps.clip(max=gbps.sum() / max(np.count_nonzero(gbps), 1))
            ends_gbps = [np.minimum(static_gbps[row], base_gbps), first_gbps, rest_gbps, gbps]
            widths_gbps = [
                b - a for a, b in pairwise(accumulate([0 * gbps, *ends_gbps], np.maximum))
            ]
            factors = factor * max(min_value / value, 1), first_factor, 1, settings.margin_value
            tiers += [Tier(f * value, row, w) for f, w in zip(factors, widths_gbps, strict=True)]
        return tiers


def _has_limited_pair(flows: Flows, rate_gbps: FloatArray) -> bool:
    is_limited = flows.carried_gbps[:-1] < (1 - _MIN_PAIR_LOSS) * rate_gbps
    return bool((is_limited & flows.has_path).any())


def _limit_cost(
    flows: Flows,
    solve_stage: Callable[[int], Flows],
    rate_gbps: FloatArray,
    stages: list[int],
    budget: float,
    has_reserve: bool = False,
) -> Flows:
    """Move toward ``stages`` in turn, until ``rate_gbps`` loses only the fraction ``budget``.

    Of several stages, the last is only the reference, so interactive traffic is never discounted.
    With ``has_reserve``, a pair's reserve counts as carried.
    """
    true_gbps, rows = rate_gbps.sum(axis=0), slice(None if has_reserve else -1)

    def sum_carried(flows: Flows) -> float:
        return float(np.minimum(flows.carried_gbps[rows].sum(axis=0), true_gbps).sum())

    if sum_carried(flows) >= (1 - budget) * true_gbps @ flows.has_path:
        return flows
    min_gbps = (1 - budget) * sum_carried(solve_stage(stages[-1]))
    for stage in stages[:-1] or stages:
        if (missing_gbps := min_gbps - sum_carried(flows)) > 0:
            gain_gbps = sum_carried(solve_stage(stage)) - sum_carried(flows)
            if gain_gbps > GAP_TOLERANCE * min_gbps:
                flows = flows.move_toward(solve_stage(stage), min(missing_gbps / gain_gbps, 1.0))
    return flows
