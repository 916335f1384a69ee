"""The load that some headends' traffic would put on each arc, at given prices.

A pair's traffic divides over *all* walks to its target within the segment depth, in proportion to
the product of their arcs' weights, ``w = width * exp(-cost - price)``. This is Markovian logit
assignment: the flow of least cost minus entropy. It needs no path list, so it depends on no plan
and follows any failure.

    Z[s, t] = sum over walks from s to t of the product of w       (one series of sparse products)
    load[u -> v] = w * sum over s, t of Z[s, u] * Z[v, t] * rate[s, t] / Z[s, t]      (another one)

The second sum pairs only those terms of the two series whose hops together fit the depth.

``width`` is an arc's capacity over the geometric mean of the capacity at its two ends. That matrix
has a spectral radius of at most 1, so both series converge by ``exp(-hop_cost)`` per hop.
"""

from collections.abc import Sequence

import numpy as np

from experiments.shares.price_rule.settings import (
    DEFAULT_SHARE_RULE,
    ShareRuleSettings,
    TrafficLoss,
)
from geltrun.model.arrays import FloatArray, IntArray, sum_by_index
from geltrun.model.topology import Topology
from geltrun.te.latency import compute_distances_from, compute_relative_latency

_SERIES_TOLERANCE = 0.02  # of the last term, relative to each sum
_MIN_WEIGHT = 1e-250  # a pair whose walks weigh less in total is unreachable
_MIN_OVERFLOW = 1e-9  # of the interactive traffic; less is a rounding error
_MIN_DETOUR_PRICE = 0.4  # of the drop price; interactive traffic stays on cheaper fast routes
_BULK_EXCLUSION_PRICE = 15.0  # above the drop price; no bulk claim remains at it
_MIN_BLOCKING_COUNT = 0.9
_DIFFERENCE_STEP = 0.3
_DETOUR_SAMPLE_COUNT = 16
_DETOUR_COUNT = 3  # of each sampled arc
_MAX_COST = 500.0  # below -log(_MIN_WEIGHT)


class ClaimModel:
    """Rows of its matrices are the sites in ascending order of degree, and columns the sources."""

    def __init__(
        self,
        topology: Topology,
        sources: Sequence[int],
        settings: ShareRuleSettings = DEFAULT_SHARE_RULE,
        max_segment_depth: int | None = None,
    ) -> None:
        self._max_hop_count = min(max_segment_depth or topology.site_count, topology.site_count)
        self._topology = topology
        self._settings = settings
        self._row_site, self._arc_groups = _group_outgoing_arcs(topology)
        self._site_row = np.argsort(self._row_site)
        head_row = np.append(self._site_row[topology.arc_head], 0)
        self._neighbour_groups = [head_row[arcs] for arcs in self._arc_groups]
        self._is_source = (self._row_site[:, None] == np.asarray(sources)).astype(np.float64)
        self._latency = _compress_latency(topology, settings.max_linear_latency)
        arc_cost = settings.latency_cost * self._latency + settings.hop_cost
        detour_cost = _sample_detour_cost(topology, arc_cost + 1)
        detour_price = float(arc_cost.max(initial=detour_cost)) + settings.detour_margin
        latency = _compress_latency(topology, settings.max_linear_detour_latency)
        self._arc_cost = settings.latency_cost * latency + settings.hop_cost
        self.drop_price = min(max(detour_price, settings.drop_price), settings.max_drop_price)
        self.set_capacity(topology.compute_arc_capacity())

    def set_capacity(
        self, capacity_gbps: FloatArray, drained_sites: frozenset[int] = frozenset()
    ) -> None:
        tail, head = self._topology.arc_tail, self._topology.arc_head
        capacity_gbps = capacity_gbps * (tail != head)
        sent_gbps, received_gbps = (
            sum_by_index(end, capacity_gbps, len(self._row_site))[end] for end in (tail, head)
        )
        width = capacity_gbps / np.sqrt(sent_gbps * received_gbps + _MIN_WEIGHT)
        self._idle_weight = width * np.exp(-self._arc_cost)
        self._drained_rows = self._site_row[sorted(drained_sites)]
        idle_total, _ = self._sum_walks(self._idle_weight)
        self._drop_weight = idle_total * np.exp(-self.drop_price) + _MIN_WEIGHT
        self._is_routed = (idle_total > _MIN_WEIGHT) & (self._is_source == 0)
        self._interactive_weights: tuple[FloatArray, FloatArray] | None = None

    def compute_claims(
        self,
        rate_gbps: FloatArray,
        price: FloatArray,
        min_rate_gbps: FloatArray,
        may_exceed_bound: bool = False,
    ) -> tuple[FloatArray, FloatArray]:
        """Return ``claim_gbps[class, arc]`` and the part of the rates that the price does not drop.

        The rates are ``[class, source, site]``. No price drops ``min_rate_gbps``. With
        ``may_exceed_bound``, interactive traffic avoids the arcs on which others are dropped.
        """
        if (
            may_exceed_bound
            and (moved_gbps := self._compute_detoured_rates(rate_gbps, price)).any()
        ):
            claim_gbps, carried_gbps = self.compute_claims(
                rate_gbps - moved_gbps, price, min_rate_gbps - moved_gbps
            )
            weight = self._idle_weight * np.exp(-price)
            claim_gbps[0] += self._assign_traffic(
                moved_gbps[0], moved_gbps[0], weight, self._drop_weight
            )[0]
            return claim_gbps, carried_gbps + moved_gbps
        sensitivity = np.array(self._settings.price_sensitivity[-len(rate_gbps) :])
        factor = np.exp(-np.outer(sensitivity, price))
        results = [
            self._assign_interactive_traffic(rate_gbps[0], min_rate_gbps[0], factor)
            if index == 0 and len(rate_gbps) > 1
            else self._assign_traffic(
                rate_gbps[index], min_rate_gbps[index], self._idle_weight * each, self._drop_weight
            )
            for index, each in enumerate(factor)
        ]
        claim_gbps, carried_gbps = map(np.array, zip(*results, strict=True))
        return claim_gbps, carried_gbps

    def count_full_arcs(self, price: FloatArray, class_count: int) -> FloatArray:
        """Return, by [class, source, site], on how many arcs of its routes that class is dropped.

        The count of interactive traffic is 0.
        """
        settings = self._settings
        count: FloatArray = np.zeros((class_count, *self._is_source.shape))
        for index in range(-max(class_count - 1, 1), 0):
            saturation = self._compute_saturation(settings.price_sensitivity[index] * price)
            count[index] = self._count_unavoidable_arcs(saturation)
        return count[:, self._site_row].swapaxes(1, 2)

    def count_mean_full_arcs(
        self, price: FloatArray, route_price: FloatArray, class_count: int
    ) -> FloatArray:
        """Like ``count_full_arcs``, but the mean over the routes that ``route_price`` selects.

        For default traffic, an arc counts as 1 if its price excludes bulk, and as a part if it only
        drops bulk. The count is 0 for a pair that can avoid all arcs of the first kind.
        """
        settings, bulk_saturation = self._settings, self._compute_saturation(price)
        count: FloatArray = np.zeros((class_count, *self._is_source.shape))
        for index in range(-max(class_count - 1, 1), 0):
            saturation = self._compute_saturation(price - _BULK_EXCLUSION_PRICE * (index < -1))
            is_blocked = self._count_unavoidable_arcs(saturation) > _MIN_BLOCKING_COUNT
            weight = self._idle_weight * np.exp(-settings.price_sensitivity[index] * route_price)
            # The mean of a sum along the walks is the derivative of -log(Z).
            factor = np.exp(-_DIFFERENCE_STEP * np.maximum(saturation, bulk_saturation / 2))
            old, new = (self._sum_walks(weight * each)[0] + _MIN_WEIGHT for each in (1.0, factor))
            count[index] = is_blocked * np.log(old / new) / _DIFFERENCE_STEP
        return count[:, self._site_row].swapaxes(1, 2)

    def compute_loss(
        self,
        rate_gbps: FloatArray,
        carried_gbps: FloatArray,
        price: FloatArray,
        may_exceed_bound: bool,
    ) -> TrafficLoss:
        """Detoured interactive traffic counts as lost, since it would displace as much."""
        offered_gbps = float((rate_gbps * self._is_routed[self._site_row].T).sum())
        lost_gbps = offered_gbps - carried_gbps.sum()
        if may_exceed_bound:
            lost_gbps += self._compute_detoured_rates(rate_gbps, price).sum()
        return TrafficLoss(offered_gbps, float(np.clip(lost_gbps, 0.0, offered_gbps)))

    def _compute_saturation(self, price: FloatArray) -> FloatArray:
        """Return, by arc, 1 from the drop price on, and 0 from ``detour_margin`` below it."""
        excess: FloatArray = (price - self.drop_price) / self._settings.detour_margin
        return (1 + excess).clip(0.0, 1.0)

    def _count_unavoidable_arcs(self, saturation: FloatArray) -> FloatArray:
        """Return, by [row, source], about the least sum of ``saturation[arc]`` along a route."""
        total, _ = self._sum_walks(self._idle_weight * np.exp(-self.drop_price * saturation))
        count: FloatArray = 1 + np.log(self._drop_weight / (total + _MIN_WEIGHT)) / self.drop_price
        count *= self._is_routed
        return count

    def _compute_detoured_rates(self, rate_gbps: FloatArray, price: FloatArray) -> FloatArray:
        """Return the interactive rates whose fast routes are full, and that have cheaper ones."""
        settings, moved_gbps = self._settings, np.zeros_like(rate_gbps)
        if len(rate_gbps) == 1:
            return moved_gbps
        self._interactive_weights = self._interactive_weights or self._weigh_interactive_walks()
        idle_weight, overflow_weight = self._interactive_weights
        sensitivity = settings.price_sensitivity[0]
        fast, _ = self._sum_walks(idle_weight * np.exp(-sensitivity * price))
        slow, _ = self._sum_walks(self._idle_weight * np.exp(-price))
        overflow_cost = settings.interactive_overflow * self.drop_price
        fast_price = (np.log(overflow_weight / (fast + _MIN_WEIGHT)) + overflow_cost) / sensitivity
        slow_price = np.log(self._drop_weight / (slow + _MIN_WEIGHT)) + self.drop_price
        min_price = np.maximum(slow_price + settings.hop_cost, _MIN_DETOUR_PRICE * self.drop_price)
        saving = np.maximum(fast_price - min_price, 0.0) * (slow > np.sqrt(_MIN_WEIGHT))
        fraction = -np.expm1(-settings.price_sensitivity[1] * saving) * self._is_routed
        moved_gbps[0] = rate_gbps[0] * fraction[self._site_row].T
        return moved_gbps

    def _assign_interactive_traffic(
        self, rate_gbps: FloatArray, min_rate_gbps: FloatArray, factor: FloatArray
    ) -> tuple[FloatArray, FloatArray]:
        """What the fast routes cannot carry is routed like default traffic, as the planner does.

        ``factor[class, arc]`` is the effect of the price on the weights.
        """
        self._interactive_weights = self._interactive_weights or self._weigh_interactive_walks()
        idle_weight, overflow_weight = self._interactive_weights
        claim_gbps, carried_gbps = self._assign_traffic(
            rate_gbps, 0 * rate_gbps, idle_weight * factor[0], overflow_weight
        )
        excess_gbps = (rate_gbps - carried_gbps) * self._is_routed[self._site_row].T
        if excess_gbps.sum() <= _MIN_OVERFLOW * rate_gbps.sum():
            return claim_gbps, carried_gbps
        slow_claim_gbps, slow_gbps = self._assign_traffic(
            excess_gbps.clip(min=0.0),
            min_rate_gbps - carried_gbps,
            self._idle_weight * factor[1],
            self._drop_weight,
        )
        return claim_gbps + slow_claim_gbps, carried_gbps + slow_gbps

    def _weigh_interactive_walks(self) -> tuple[FloatArray, FloatArray]:
        """Return the idle and overflow weights, at a latency cost at which no pair underflows."""
        settings = self._settings
        pair_cost = -np.log(self._drop_weight.min(where=self._is_routed, initial=0.5))
        max_cost = settings.latency_cost * max(_MAX_COST / pair_cost, 1.0)
        latency_cost = min(settings.interactive_latency_cost, max_cost) * self._latency
        weight = self._idle_weight * np.exp(self._arc_cost - settings.hop_cost - latency_cost)
        total, _ = self._sum_walks(weight)
        overflow_cost = settings.interactive_overflow * self.drop_price
        return weight, total * np.exp(-overflow_cost) + _MIN_WEIGHT

    def _assign_traffic(
        self,
        rate_gbps: FloatArray,
        min_rate_gbps: FloatArray,
        weight: FloatArray,
        drop_weight: FloatArray,
    ) -> tuple[FloatArray, FloatArray]:
        upstream, terms = self._sum_walks(weight)
        carried_gbps = rate_gbps.T[self._row_site] * np.minimum(upstream / drop_weight, 1.0)
        carried_gbps = self._is_routed * np.maximum(carried_gbps, min_rate_gbps.T[self._row_site])
        unit_gbps = carried_gbps / (upstream + _MIN_WEIGHT)
        carried_gbps = unit_gbps * upstream  # less if the weights underflow
        return self._compute_load(weight, terms, unit_gbps), carried_gbps[self._site_row].T

    def _sum_walks(self, weight: FloatArray) -> tuple[FloatArray, list[FloatArray]]:
        """Return Z, and for 0, 1, ... hops the weight of the walks that may take another hop."""
        padded_weight = np.append(_reverse_arcs(weight), 0.0)
        groups = [
            (padded_weight[arcs][:, None, :], neighbours)
            for arcs, neighbours in zip(self._arc_groups, self._neighbour_groups, strict=True)
        ]
        term, total, terms = self._is_source, np.zeros_like(self._is_source), []
        for _ in range(self._max_hop_count):
            terms.append(term)
            term = np.concatenate([each @ term.take(rows, axis=0) for each, rows in groups])[:, 0]
            total += term
            if (term <= _SERIES_TOLERANCE * total).all():
                break
            term[self._drained_rows] = 0.0
        return total, terms

    def _compute_load(
        self, weight: FloatArray, terms: list[FloatArray], unit_gbps: FloatArray
    ) -> FloatArray:
        """Return the load by arc, from the last hop to the first. ``unit_gbps`` is rate / Z."""
        padded_weight = np.append(weight, 0.0)
        weights = [padded_weight[arcs][:, None, :] for arcs in self._arc_groups]
        sums = [np.zeros((*arcs.shape, 1)) for arcs in self._arc_groups]
        downstream = unit_gbps
        for term in reversed(terms):
            onward, rows = np.empty_like(unit_gbps), slice(0, 0)
            for each, neighbours, total in zip(weights, self._neighbour_groups, sums, strict=True):
                rows = slice(rows.stop, rows.stop + len(each))
                head_value = downstream.take(neighbours, axis=0)
                np.add(total, head_value @ term[rows, :, None], out=total)
                onward[rows] = (each @ head_value)[:, 0]
            onward[self._drained_rows] = 0.0
            downstream = onward + unit_gbps
        for arcs, total in zip(self._arc_groups, sums, strict=True):
            padded_weight[arcs] *= total[:, :, 0]
        return padded_weight[:-1]


def _compress_latency(topology: Topology, limit: float) -> FloatArray:
    """Return each arc's relative latency, which grows with the logarithm above ``limit``."""
    latency = compute_relative_latency(topology)
    return np.where(latency > limit, limit * (1 + np.log(latency / limit)), latency)


def _sample_detour_cost(topology: Topology, arc_cost: FloatArray) -> float:
    """Return the highest added cost of avoiding one bundle, among a sample of them.

    The cheapest detour can be full too, so the next ones count, each with another last hop.
    """
    tail, head, highest_cost = topology.arc_tail, topology.arc_head, 0.0
    bundle = np.arange(topology.arc_count) // 2
    sample = bundle[:: max(topology.arc_count // _DETOUR_SAMPLE_COUNT, 2)]
    for arc in np.flatnonzero(np.isin(bundle, sample)):
        other_cost = np.where((bundle == bundle[arc]) | (tail == head[arc]), np.inf, arc_cost)
        distance = compute_distances_from(topology, other_cost, tail[arc])
        cost = np.sort((distance[tail] + other_cost)[head == head[arc]])[:_DETOUR_COUNT]
        highest_cost = (cost - arc_cost[arc]).max(where=cost < np.inf, initial=highest_cost)
    return float(highest_cost)


def _reverse_arcs(arc_value: FloatArray) -> FloatArray:
    return arc_value.reshape(-1, 2)[:, ::-1].ravel()


def _group_outgoing_arcs(topology: Topology) -> tuple[IntArray, list[IntArray]]:
    """Return the sites by degree, and their arcs in matrices of similar degree, padded with -1."""
    degree = np.bincount(topology.arc_tail, minlength=topology.site_count)
    first_arc = np.cumsum(degree) - degree
    sorted_arcs = np.append(np.argsort(topology.arc_tail, kind="stable"), -1)
    row_site = np.argsort(degree, kind="stable")
    row_group = np.ceil(np.log2(degree[row_site].clip(min=6) / 6))
    groups = []
    for sites in np.split(row_site, np.flatnonzero(np.diff(row_group)) + 1):
        column = np.arange(degree[sites].max())
        index = np.where(column < degree[sites, None], first_arc[sites, None] + column, -1)
        groups.append(sorted_arcs[index])
    return row_site, groups
