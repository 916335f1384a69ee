"""What the share rule makes of the readings: bounds, since a peer's are untrusted, and margins.

Rates are ``[class, pair]``, with the pairs of all routers and sites in row-major order.
"""

from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, sum_by_index
from geltrun.model.deployment import Network
from geltrun.model.packing import EPSILON_GBPS
from geltrun.te.shares.settings import ShareRuleSettings


class BoundedRates(NamedTuple):
    rate_gbps: FloatArray
    is_flood: BoolArray  # [pair], its reading exceeded the bound
    has_flooded_site: BoolArray  # [pair], it shares a site with a flood


def bound_rates(network: Network, rate_gbps: FloatArray, flood_factor: float) -> BoundedRates:
    """Limit what one slice sends from or to a site. ``rate_gbps`` is [class, source, target]."""
    topology, router_slice, site = (
        network.topology,
        network.router_slice,
        network.topology.router_site,
    )
    # A site's own links carry none of its traffic to or from another site.
    capacity_gbps = topology.compute_arc_capacity() * (
        topology.is_long_haul | (topology.arc_tail == topology.arc_head)
    )
    site_gbps = sum_by_index(topology.arc_head_site, capacity_gbps, topology.site_count)
    max_gbps = flood_factor * site_gbps + EPSILON_GBPS
    rate_gbps = rate_gbps * (site[:, None] != np.arange(topology.site_count))
    total_gbps = rate_gbps.sum(axis=0)
    sent = sum_by_index(site, total_gbps.sum(axis=1), topology.site_count) / max_gbps
    received = (np.eye(network.slice_count)[router_slice].T @ total_gbps)[router_slice] / max_gbps
    excess, is_flooded = np.maximum(sent[site, None], received), (sent > 1) | (received > 1).any(0)
    return BoundedRates(
        (rate_gbps / np.maximum(excess, 1.0)).reshape(len(rate_gbps), -1),
        excess.ravel() > 1,
        (is_flooded[site, None] | is_flooded).ravel(),
    )


def compute_margins(
    rates: BoundedRates, fall_gbps: FloatArray, pair_slice: IntArray, settings: ShareRuleSettings
) -> FloatArray:
    """Return the margins in Gbps. ``fall_gbps`` is each rate's distance from its recent peak.

    The errors of a slice's pairs average out, except on the few arcs of a flooded site.
    """
    rate_gbps = rates.rate_gbps
    norm_gbps = np.sqrt(np.bincount(pair_slice, (rate_gbps**2).sum(axis=0)))
    concentration = norm_gbps / (np.bincount(pair_slice, rate_gbps.sum(axis=0)) + EPSILON_GBPS)
    error = settings.reading_error * np.where(rates.has_flooded_site, 1, concentration[pair_slice])
    margin_gbps: FloatArray = np.maximum(error - settings.tolerated_loss, 0.0) * rate_gbps
    if len(rate_gbps) > 1:
        margin_gbps[0] = fall_gbps[0].clip(*np.outer(settings.interactive_margin, rate_gbps[0]))
    return margin_gbps


def add_margins(rate_gbps: FloatArray, margin_gbps: FloatArray) -> FloatArray:
    """A pair's lowest class yields the margins of its others, since it uses them while idle."""
    total_gbps = rate_gbps + margin_gbps
    total_gbps[-1] = np.maximum(total_gbps[-1] - margin_gbps[:-1].clip(min=0).sum(axis=0), 0.0)
    return total_gbps


def limit_margins(
    margin_gbps: FloatArray,
    rate_gbps: FloatArray,
    price: FloatArray,
    budget_gbps: float,
    settings: ShareRuleSettings,
) -> float:
    """Reduce ``margin_gbps`` in place, class by class. Return what all protections may cost.

    ``price[class, pair]`` is the throughput that 1 Gbps of idle claim costs. Readings that are too
    high count first. If those can exceed the budget, a margin is negative, unless interactive.
    """
    variance = spent_gbps = 0.0
    for index, (row_gbps, row_price) in enumerate(zip(margin_gbps, price, strict=True)):
        error_gbps, weight = settings.reading_error * rate_gbps[index], row_price.clip(max=1.0)
        variance += float(np.sum((row_price * error_gbps) ** 2))
        max_gbps = max(settings.margin_budget * (budget_gbps - variance**0.5) - spent_gbps, 0.0)
        if index or len(price) == 1:
            bias_gbps = settings.bias_fraction * variance**0.5
            max_gbps += min(budget_gbps - bias_gbps - min(spent_gbps, 0.0), 0.0)
        for reducible_gbps in weight * row_gbps, weight * error_gbps:
            excess_gbps = max(float(row_price @ row_gbps) - max_gbps, 0.0)
            fraction = excess_gbps / (row_price @ reducible_gbps + EPSILON_GBPS)
            row_gbps[:] -= min(fraction, 1.0) * reducible_gbps
        spent_gbps += float(row_price @ row_gbps)
    rest_gbps = max(budget_gbps - float(variance**0.5) - spent_gbps, 0.0)
    return max(spent_gbps, 0.0) + settings.priority_budget * rest_gbps
