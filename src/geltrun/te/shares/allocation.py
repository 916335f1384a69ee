"""The share rule: route all slices' traffic on the capacity that they pool.

A slice claims its part of the load, and retains as much of that as it has been provisioned. Where
all traffic fits, that is one solve. Otherwise three protections can cost throughput:

- the *margins* on the rates, for the readings' error and for a rise of interactive traffic;
- the *guarantee*, which prefers the traffic that the provisioned shares would carry;
- the latency bound of interactive traffic.

They have one budget, from which the idle floors and the readings' error are deducted first. Beyond
it, the flows move toward those of maximum throughput.
"""

from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.deployment import Network
from geltrun.model.shares import ClassPriority
from geltrun.te.shares.flows import Flows, FlowSolver, Limits, Tier
from geltrun.te.shares.margins import (
    BoundedRates,
    add_margins,
    bound_rates,
    compute_margins,
    limit_margins,
)
from geltrun.te.shares.settings import DEFAULT_SHARE_RULE, MIN_SHARE_FRACTION, ShareRuleSettings
from geltrun.te.traffic_change import find_steps

_MIN_LOSS = 1e-3  # of the traffic; less is the solver's tolerance


class NetworkTraffic(NamedTuple):
    """What a relay knows. A slice that is not pooled keeps its provisioned shares."""

    rate_gbps: FloatArray  # [class, source, target]; 0 for a slice that is not pooled
    peak_gbps: FloatArray  # likewise, the recent maximum
    capacity_gbps: FloatArray  # [arc]
    drained_sites: frozenset[int]
    is_pooled: BoolArray  # [slice]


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
        sites = np.arange(network.topology.router_count)
        self.pair_slice = network.router_slice.repeat(network.topology.site_count)
        self._first, self._protected, self._maximum = (
            FlowSolver(network, sites, settings) for _ in range(3)
        )
        self._static = [
            FlowSolver(network, sites[network.site_slice == index], settings)
            for index in range(network.slice_count)
        ]

    def allocate_flows(self, traffic: NetworkTraffic) -> Flows:
        settings = self.settings
        rates = bound_rates(self._network, traffic.rate_gbps, settings.flood_factor)
        rate_gbps, is_flood, _ = rates
        fall_gbps = (traffic.peak_gbps - traffic.rate_gbps).reshape(rate_gbps.shape) * ~is_flood
        peak_gbps = (fall_gbps * find_steps(rate_gbps, rate_gbps + fall_gbps)).sum(axis=0)
        pooled_share = 1 - self._provisioned_share[~traffic.is_pooled].sum(axis=0).clip(max=1)
        limits = Limits(pooled_share * traffic.capacity_gbps, traffic.drained_sites)

        def solve(solver: FlowSolver, gbps: FloatArray, static_gbps: FloatArray) -> Flows:
            is_protected = solver is not self._maximum
            tiers = self._build_network_tiers(gbps, static_gbps, peak_gbps, rates, is_protected)
            solver.solution = solver.solution or self._first.solution
            # Interactive traffic then exceeds its bound only instead of being dropped.
            return solver.solve_tiers(tiers, limits, is_protected * settings.class_factor**2 / 2)

        margin_gbps = compute_margins(rates, fall_gbps, self.pair_slice, settings)
        full_gbps = add_margins(rate_gbps, margin_gbps)
        first = solve(self._first, full_gbps, 0 * full_gbps)
        is_routed = np.bincount(first.pair, minlength=len(is_flood)) > 0
        first_gbps = float(first.carried_gbps[:-1].sum())
        if first_gbps >= (1 - _MIN_LOSS) * (full_gbps * is_routed).sum():
            return first

        static_gbps = np.zeros_like(rate_gbps)
        for index in np.flatnonzero(traffic.is_pooled).tolist():
            is_own = self.pair_slice == index
            flows = self.solve_static(index, full_gbps[:, is_own], 0 * peak_gbps[is_own], traffic)
            static_gbps[:, is_own] = flows.carried_gbps[:-1]
        # A pair with drops uses all of its claim, and its lowest class fills the others' margins.
        served_gbps = np.maximum(static_gbps, first.carried_gbps[:-1])
        is_exposed = served_gbps >= settings.min_carried_fraction * rate_gbps
        is_exposed[:-1] &= rate_gbps[-1] < margin_gbps[:-1].sum(axis=0)
        price = is_exposed * self._compute_pair_prices(first, full_gbps)
        budget_gbps = settings.budget * first_gbps - self._compute_floor_cost(first, traffic)
        max_cost_gbps = limit_margins(margin_gbps, rate_gbps, price, budget_gbps, settings)
        protected = solve(self._protected, add_margins(rate_gbps, margin_gbps), static_gbps)

        protected_gbps = _sum_useful_flows(protected, rate_gbps) + _MIN_LOSS * first_gbps
        bound_gbps = (rate_gbps * is_routed).sum() if len(rate_gbps) > 1 else first_gbps
        if bound_gbps - protected_gbps <= max_cost_gbps:
            return protected
        gbps = np.where(is_flood, protected.carried_gbps[:-1], rate_gbps + margin_gbps.clip(max=0))
        maximum = solve(self._maximum, gbps, static_gbps)
        if (cost_gbps := _sum_useful_flows(maximum, rate_gbps) - protected_gbps) <= max_cost_gbps:
            return protected
        return protected.move_toward(maximum, 1 - max_cost_gbps / cost_gbps)

    def compute_bids(self, flows: Flows, traffic: NetworkTraffic) -> FloatArray:
        """Return ``bid[row, slice, arc]``: the claims by class, and then the retained share."""
        path_slice, slices = self.pair_slice[flows.pair], range(len(traffic.is_pooled))
        bid = np.stack([flows.compute_load(1.0 * (path_slice == s)) for s in slices], axis=1)
        bid /= np.where(traffic.capacity_gbps > 0, traffic.capacity_gbps, np.inf)
        retained_share = np.where(traffic.is_pooled[:, None], bid.sum(axis=0), 1.0)
        bid[-1] = np.minimum(retained_share, self._provisioned_share)
        return bid

    def solve_static(
        self, index: int, rate_gbps: FloatArray, peak_gbps: FloatArray, traffic: NetworkTraffic
    ) -> Flows:
        """Route the rates of slice ``index`` inside its provisioned shares."""
        limit_gbps = self._provisioned_share[index] * traffic.capacity_gbps
        tiers = self.build_tiers(rate_gbps, peak_gbps)
        return self._static[index].solve_tiers(tiers, Limits(limit_gbps, traffic.drained_sites))

    def build_tiers(self, rate_gbps: FloatArray, peak_gbps: FloatArray) -> list[Tier]:
        settings, count = self.settings, len(rate_gbps)
        values = [*(settings.class_factor ** np.arange(count)[::-1]), settings.peak_value]
        return list(map(Tier, values, range(count + 1), [*rate_gbps, peak_gbps]))

    def _build_network_tiers(
        self,
        rate_gbps: FloatArray,
        static_gbps: FloatArray,
        peak_gbps: FloatArray,
        readings: BoundedRates,
        is_protected: bool,
    ) -> list[Tier]:
        """A flood has the lowest priority, except for its part of ``static_gbps``."""
        is_flood, margin_tiers = readings.is_flood, []
        if len(rate_gbps) > 1:  # The margin of interactive traffic displaces none of its class.
            margin_gbps = np.maximum(rate_gbps[0] - readings.rate_gbps[0], 0.0)
            rate_gbps = np.vstack([rate_gbps[0] - margin_gbps, rate_gbps[1:]])
            value = self.settings.margin_value * self.settings.class_factor**2
            margin_tiers = [Tier(value, 0, margin_gbps * ~is_flood)]
        guaranteed_gbps = np.minimum(static_gbps, rate_gbps)
        excess_gbps = rate_gbps - guaranteed_gbps
        excess_gbps[-1] += (excess_gbps[:-1] * is_flood).sum(axis=0)
        excess_gbps[:-1] *= ~is_flood
        tiers = self.build_tiers(excess_gbps, peak_gbps)
        if not guaranteed_gbps.any():
            return tiers + margin_tiers
        factor = self.settings.guarantee_factor if is_protected else self.settings.tie_factor
        min_value = tiers[0].value if self._priority is ClassPriority.SLICE else 0.0
        return (
            tiers
            + margin_tiers
            + [
                Tier(factor * max(tier.value, min_value), tier.row, gbps)
                for tier, gbps in zip(tiers[:-1], guaranteed_gbps, strict=True)
            ]
        )

    def _compute_floor_cost(self, flows: Flows, traffic: NetworkTraffic) -> float:
        claim = self.compute_bids(flows, traffic)[:-1].sum(axis=0)
        idle = np.maximum(MIN_SHARE_FRACTION * self._provisioned_share - claim, 0.0)
        return float(idle[traffic.is_pooled].sum(axis=0) @ (flows.price * traffic.capacity_gbps))

    def _compute_pair_prices(self, flows: Flows, rate_gbps: FloatArray) -> FloatArray:
        """Return, by pair, the throughput that other slices lose to 1 Gbps of its claim."""
        paths, path_slice = flows.paths, self.pair_slice[flows.pair]
        is_dropped = flows.carried_gbps[:-1].sum(axis=0) < (1 - _MIN_LOSS) * rate_gbps.sum(axis=0)
        weights = (
            1.0 * is_dropped[flows.pair] * (path_slice == s) for s in range(len(self._static))
        )
        has_drops = np.array([paths.compute_arc_load(row, len(flows.price)) > 0 for row in weights])
        path_price = np.zeros(paths.path_count)
        for index, has_only_own_drops in enumerate(has_drops & (has_drops.sum(axis=0) == 1)):
            arc_price = flows.price * ~has_only_own_drops
            path_price += paths.sum_along_paths(arc_price) * (path_slice == index)
        pair_price = np.zeros(len(is_dropped))  # An unused claim leaves the costliest path idle.
        is_used = flows.flow_gbps.sum(axis=0) >= _MIN_LOSS * flows.carried_gbps.sum(0)[flows.pair]
        np.maximum.at(pair_price, flows.pair, path_price * is_used)
        return pair_price


def _sum_useful_flows(flows: Flows, rate_gbps: FloatArray) -> float:
    return float(np.minimum(flows.carried_gbps[:-1].sum(axis=0), rate_gbps.sum(axis=0)).sum())
