"""Turn a slice's path flows into one routing per headend."""

from collections.abc import Sequence

import numpy as np

from geltrun.model.arrays import FloatArray, sum_by_index
from geltrun.model.packing import EPSILON_GBPS, USABLE_FRACTION, grow_flows, shrink_flows
from geltrun.model.paths import PathSet
from geltrun.model.plan import Allowance, PolicyTable, Routing
from geltrun.model.traffic import Demands

# A path's claim on spare budget is its flow plus this fraction of its demand.
_STANDBY_CLAIM = 0.3
_GROWTH_ROUNDS = 4


def build_routings(
    sites: Sequence[int],
    demands: Demands,
    paths: PathSet,
    flow_gbps: FloatArray,
    capacity_gbps: FloatArray,
    share: FloatArray,
) -> dict[int, Routing]:
    """Divide all of ``share`` among the headends that have a path on each arc.

    A headend gets the load of its flows, and a part of the remainder in proportion to its claims.
    """
    sites = sorted(sites)
    arc_count = len(capacity_gbps)
    hop_row = np.searchsorted(sites, demands.source)[paths.path_demand][paths.hop_path]
    # Each (headend, arc) in use is an entry. Entries act as private arcs with their own budgets.
    entry_key, hop_entry = np.unique(hop_row * arc_count + paths.arc, return_inverse=True)
    entry_row, entry_arc = np.divmod(entry_key, max(arc_count, 1))
    entry_paths = PathSet(paths.demand_offset, paths.path_offset, hop_entry)

    claim_gbps = flow_gbps + _STANDBY_CLAIM * demands.rate_gbps[paths.path_demand]
    entry_claim = entry_paths.compute_arc_load(claim_gbps, len(entry_key))
    entry_claim /= sum_by_index(entry_arc, entry_claim, arc_count)[entry_arc]
    fraction = entry_paths.compute_arc_load(flow_gbps, len(entry_key)) / capacity_gbps[entry_arc]
    spare_share = np.maximum(share - sum_by_index(entry_arc, fraction, arc_count), 0.0)
    fraction += entry_claim * spare_share[entry_arc]
    total = sum_by_index(entry_arc, fraction, arc_count)
    fraction *= (USABLE_FRACTION * share / (total + EPSILON_GBPS))[entry_arc]

    budget_gbps = USABLE_FRACTION * fraction * capacity_gbps[entry_arc]
    flow_gbps = shrink_flows(entry_paths, flow_gbps, budget_gbps)
    flow_gbps = grow_flows(entry_paths, flow_gbps, budget_gbps, _GROWTH_ROUNDS)
    routings = {}
    for row, site in enumerate(sites):
        entries = np.flatnonzero((entry_row == row) & (fraction > 0))
        allowance = Allowance(entry_arc[entries].astype(np.int32), fraction[entries])
        routings[site] = Routing(build_policies(site, demands, paths, flow_gbps), allowance)
    return routings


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
