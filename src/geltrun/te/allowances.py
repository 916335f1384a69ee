"""Turn a slice's path flows into one routing per headend.

Each (headend, arc) that a path uses is an *entry*. Paths over entries in place of arcs share
nothing between headends, so one array operation serves all headends.
"""

from collections.abc import Sequence

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray, compact_indexes, sum_by_index
from geltrun.model.packing import (
    EPSILON_GBPS,
    USABLE_FRACTION,
    compute_spare,
    grow_flows,
    shrink_flows,
)
from geltrun.model.paths import PathSet
from geltrun.model.plan import Allowance, PolicyTable, Routing
from geltrun.model.traffic import DemandEstimate, Demands
from geltrun.te.allowance_refinement import refine_division
from geltrun.te.sampled_program import Division

# Of an entry's variance. Heavy-tailed errors favour small entries, so it is below 1/2.
_CLAIM_EXPONENT = 0.45
# Spare budget beyond this hedge is divided evenly, because an idle pair has no variance.
_MAX_HEDGE_DEVIATIONS = 20.0
_MIN_WIDTH = 1e-6  # of the rate; paths without spare budget divide a burst evenly
_GROWTH_ROUNDS = 4


def build_routings(
    sites: Sequence[int],
    estimate: DemandEstimate,
    paths: PathSet,
    flow_gbps: FloatArray,
    capacity_gbps: FloatArray,
    share: FloatArray,
    arc_cost: FloatArray,
    limit_price: FloatArray,
    refinement_steps: int,
) -> dict[int, Routing]:
    """Divide all of ``share`` among the headends that have a path on each arc.

    A headend gets its expected load, and a part of the remainder that grows with its variance.
    That division is then refined on sampled demands.
    """
    sites, demands = sorted(sites), estimate.demands
    arc_count = len(capacity_gbps)
    hop_row = np.searchsorted(sites, demands.source)[paths.path_demand][paths.hop_path]
    entry_key, hop_entry = compact_indexes(hop_row * arc_count + paths.arc)
    entry_row, entry_arc = np.divmod(entry_key, max(arc_count, 1))
    entry_paths = PathSet(paths.demand_offset, paths.path_offset, hop_entry)

    # Flow above the estimate returns to the spare budget, because a headend pools its hedges.
    expected = np.minimum(demands.rate_gbps / (paths.sum_by_demand(flow_gbps) + EPSILON_GBPS), 1.0)
    flow_gbps = flow_gbps * expected[paths.path_demand]
    spare_gbps = compute_spare(paths, flow_gbps, share * capacity_gbps)
    variance = _compute_variance(estimate, entry_paths, entry_arc, flow_gbps, spare_gbps)
    entry_gbps = entry_paths.compute_arc_load(flow_gbps, len(entry_key))
    entry_gbps += _divide_spare(spare_gbps, entry_arc, variance)
    division = Division(flow_gbps, entry_gbps)
    flow_gbps, entry_gbps = refine_division(
        division, estimate, entry_paths, entry_arc, arc_cost, limit_price, refinement_steps
    )
    fraction = entry_gbps / capacity_gbps[entry_arc]
    total = sum_by_index(entry_arc, fraction, arc_count)
    fraction *= (USABLE_FRACTION * share / (total + EPSILON_GBPS))[entry_arc]

    budget_gbps = USABLE_FRACTION * fraction * capacity_gbps[entry_arc]
    is_used = flow_gbps > 0
    used_paths = entry_paths.select_paths(is_used)
    used_gbps = shrink_flows(used_paths, flow_gbps[is_used], budget_gbps)
    flow_gbps[is_used] = grow_flows(used_paths, used_gbps, budget_gbps, _GROWTH_ROUNDS)
    routings = {}
    for row, site in enumerate(sites):
        entries = np.flatnonzero((entry_row == row) & (fraction > 0))
        allowance = Allowance(entry_arc[entries].astype(np.int32), fraction[entries])
        routings[site] = Routing(build_policies(site, demands, paths, flow_gbps), allowance)
    return routings


def _divide_spare(spare_gbps: FloatArray, entry_arc: IntArray, variance: FloatArray) -> FloatArray:
    """Return each entry's part of ``spare_gbps[arc]``: a hedge, and an even part of the rest."""

    def divide_by_claim(arc_gbps: FloatArray, claim: FloatArray) -> FloatArray:
        total_claim = sum_by_index(entry_arc, claim, len(arc_gbps))
        return arc_gbps[entry_arc] * claim / total_claim[entry_arc]

    deviation_gbps = sum_by_index(entry_arc, np.sqrt(variance), len(spare_gbps))
    hedge_gbps = np.minimum(spare_gbps, _MAX_HEDGE_DEVIATIONS * deviation_gbps)
    entry_gbps = divide_by_claim(hedge_gbps, variance**_CLAIM_EXPONENT + EPSILON_GBPS)
    return entry_gbps + divide_by_claim(spare_gbps - hedge_gbps, np.ones(len(entry_arc)))


def _compute_variance(
    estimate: DemandEstimate,
    entry_paths: PathSet,
    entry_arc: IntArray,
    flow_gbps: FloatArray,
    spare_gbps: FloatArray,
) -> FloatArray:
    """Return the variance of each entry's need, in Gbps squared.

    A path needs a hedge for its own flow, and for its part of a burst of its demand. A burst
    spreads over the demand's paths in proportion to their spare budget.
    """
    demand = entry_paths.path_demand
    rate_gbps = estimate.demands.rate_gbps[demand]
    width_gbps = entry_paths.compute_path_minimum(spare_gbps[entry_arc]) + _MIN_WIDTH * rate_gbps
    burst_gbps = rate_gbps * width_gbps / entry_paths.sum_by_demand(width_gbps)[demand]
    variance = ((flow_gbps + burst_gbps) * estimate.log_deviation[demand]) ** 2
    return entry_paths.compute_arc_load(variance, len(entry_arc))


def build_policies(
    site: int, demands: Demands, paths: PathSet, flow_gbps: FloatArray
) -> PolicyTable:
    """Return one policy for each demand from ``site`` that has a path."""
    first, last = np.searchsorted(demands.source, [site, site + 1])
    offset = paths.demand_offset[first : last + 1]
    selected = first + np.flatnonzero(np.diff(offset))
    return PolicyTable.from_flows(
        demands.target[selected], paths.select_demands(selected), flow_gbps[offset[0] : offset[-1]]
    )
