"""Each slice's load on each arc before drops, compared with its share and with the capacity.

A cycle has thousands of forwarding changes, so the totals over the slices are kept up to date by
differences, and a change costs one pass over the arcs.
"""

import numpy as np

from geltrun.lab.evaluation.conditions import Conditions
from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.paths import PathSet
from geltrun.model.policer import POLICER_TOLERANCE
from geltrun.model.topology import compute_utilization
from geltrun.solver.compilation import compile_in_place

# The rows of a flow or a load: the admitted traffic, and the traffic that fills every rate limit.
ADMITTED, LIMIT = 0, 1
# The quantities that are summed over the slices, in Gbps.
_COUNTED = 0  # the load that counts for promise 3
_POLICED = 1  # the load after the policer
_LIMIT = 2  # of healthy slices
_EXCESS = 3  # of that limit over the budget


class ArcLoads:
    def __init__(self, conditions: Conditions, share: FloatArray, has_policer: bool) -> None:
        self._conditions = conditions
        self._has_policer = has_policer
        self.share = share.copy()  # [slice, arc], of the policers
        self.held_share = share.copy()  # [slice, arc], which bounds the rate limits
        slice_count, arc_count = share.shape
        self._all_arcs = np.arange(arc_count)
        self._load_gbps = np.zeros((slice_count, 2, arc_count))
        self._term_gbps = np.zeros((slice_count, arc_count, 4))
        self._total_gbps = np.zeros((arc_count, 4))
        self._is_policed = np.zeros(share.shape, bool)
        self.policed_arc_count = [0] * slice_count
        self._peak_gbps = np.zeros((arc_count, 4))
        self._peak_slice_excess_gbps = np.zeros(arc_count)
        self._changed_arcs: dict[int, IntArray] = {}  # by slice
        self.excess_gbps = 0.0  # load above capacity, summed over the arcs
        self.is_overloaded = False  # whether any arc drops traffic that its policer has passed

    def add_flows(
        self, slice_index: int, paths: PathSet, flow_gbps: FloatArray, sign: float
    ) -> None:
        """``flow_gbps`` is [ADMITTED or LIMIT, path]."""
        _add_flows(paths.path_offset, paths.arc, flow_gbps, sign, self._load_gbps[slice_index])
        self._changed_arcs[slice_index] = self._all_arcs

    def set_share(self, arcs: IntArray, share: FloatArray, held_share: FloatArray) -> None:
        is_changed = (self.share[:, arcs] != share) | (self.held_share[:, arcs] != held_share)
        for index in np.flatnonzero(is_changed.any(axis=1)).tolist():
            self._changed_arcs[index] = self._all_arcs if index in self._changed_arcs else arcs
        self.share[:, arcs], self.held_share[:, arcs] = share, held_share

    def apply_changes(self) -> list[int]:
        """Record the peaks of the new state, and return the slices that it changes."""
        conditions, changed_arcs, self._changed_arcs = self._conditions, self._changed_arcs, {}
        for index, arcs in changed_arcs.items():
            self.policed_arc_count[index] += _update_slice(
                arcs,
                self._load_gbps[index],
                self.share[index],
                self.held_share[index],
                conditions.capacity_gbps,
                self._has_policer,
                bool(conditions.is_rogue[index]),
                self._is_policed[index],
                self._term_gbps[index],
                self._total_gbps,
                self._peak_slice_excess_gbps,
            )
        self.excess_gbps, self.is_overloaded = _record_peaks(
            self._total_gbps, conditions.capacity_gbps, conditions.is_first_second, self._peak_gbps
        )
        return list(changed_arcs)

    def compute_peak_utilization(self) -> FloatArray:
        """Return each arc's peak load before drops, except for those of a rogue slice's policer."""
        return compute_utilization(self._peak_gbps[:, _COUNTED], self._conditions.capacity_gbps)

    def compute_max_share_excess(self) -> float:
        return self._compute_max_fraction(self._peak_slice_excess_gbps)

    def compute_max_total_excess(self) -> float:
        """Return the overload that demand could cause if the other slices filled their shares."""
        # Across a migration each slice is checked against its largest share, and those sum above 1.
        excess_gbps = self._peak_gbps[:, _LIMIT] - self._conditions.capacity_gbps
        return self._compute_max_fraction(np.maximum(excess_gbps, self._peak_gbps[:, _EXCESS]))

    def _compute_max_fraction(self, rate_gbps: FloatArray) -> float:
        fraction = compute_utilization(rate_gbps, self._conditions.capacity_gbps)
        return float(fraction[~self._conditions.is_first_second].max(initial=0.0))


@compile_in_place
def _add_flows(
    path_offset: IntArray, arc: IntArray, flow_gbps: FloatArray, sign: float, load_gbps: FloatArray
) -> None:
    for path in range(len(path_offset) - 1):
        admitted_gbps, limit_gbps = sign * flow_gbps[ADMITTED, path], sign * flow_gbps[LIMIT, path]
        if admitted_gbps != 0 or limit_gbps != 0:
            for hop in range(path_offset[path], path_offset[path + 1]):
                load_gbps[ADMITTED, arc[hop]] += admitted_gbps
                load_gbps[LIMIT, arc[hop]] += limit_gbps


@compile_in_place
def _update_slice(
    arcs: IntArray,
    load_gbps: FloatArray,
    share: FloatArray,
    held_share: FloatArray,
    capacity_gbps: FloatArray,
    has_policer: bool,
    is_rogue: bool,
    is_policed: BoolArray,
    term_gbps: FloatArray,
    total_gbps: FloatArray,
    peak_excess_gbps: FloatArray,
) -> int:
    """Return the change in the number of live arcs that police the slice."""
    count_change = 0
    for arc in arcs:
        admitted_gbps, budget_gbps = load_gbps[ADMITTED, arc], share[arc] * capacity_gbps[arc]
        tolerance_gbps = POLICER_TOLERANCE * capacity_gbps[arc]
        exceeds_budget = has_policer and admitted_gbps - budget_gbps > tolerance_gbps > 0
        count_change += int(exceeds_budget) - int(is_policed[arc])
        is_policed[arc] = exceeds_budget
        policed_gbps = budget_gbps if exceeds_budget else admitted_gbps
        limit_gbps = load_gbps[LIMIT, arc] if has_policer and not is_rogue else 0.0
        excess_gbps = limit_gbps - held_share[arc] * capacity_gbps[arc]
        excess_gbps = excess_gbps if excess_gbps > tolerance_gbps else 0.0
        peak_excess_gbps[arc] = max(peak_excess_gbps[arc], excess_gbps)
        terms = policed_gbps if is_rogue else admitted_gbps, policed_gbps, limit_gbps, excess_gbps
        for quantity in range(4):
            total_gbps[arc, quantity] += terms[quantity] - term_gbps[arc, quantity]
            term_gbps[arc, quantity] = terms[quantity]
    return count_change


@compile_in_place
def _record_peaks(
    total_gbps: FloatArray,
    capacity_gbps: FloatArray,
    is_first_second: BoolArray,
    peak_gbps: FloatArray,
) -> tuple[float, bool]:
    excess_gbps, is_overloaded = 0.0, False
    for arc in range(len(capacity_gbps)):
        if capacity_gbps[arc] > 0:
            for quantity in range(4):
                peak_gbps[arc, quantity] = max(peak_gbps[arc, quantity], total_gbps[arc, quantity])
            if total_gbps[arc, _POLICED] > capacity_gbps[arc] * (1 + POLICER_TOLERANCE):
                is_overloaded = True
            if total_gbps[arc, _COUNTED] > capacity_gbps[arc] and not is_first_second[arc]:
                excess_gbps += total_gbps[arc, _COUNTED] - capacity_gbps[arc]
    return excess_gbps, is_overloaded
