"""Each slice's load on each arc before drops, compared with its share and with the capacity.

A cycle has thousands of forwarding changes, so the totals over the slices are kept up to date by
differences, and a change visits only the (slice, arc) entries that it affects.
"""

from typing import NamedTuple

import numpy as np

from geltrun.lab.evaluation.conditions import NetworkConditions
from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.paths import PathSet
from geltrun.model.policer import POLICER_TOLERANCE
from geltrun.model.topology import compute_utilization
from geltrun.solver.compilation import compile_in_place, compile_inline

# The rows of a flow or a load: the admitted traffic, and the traffic that fills every rate limit.
ADMITTED, LIMIT = 0, 1
# The quantities that are summed over the slices, in Gbps.
_COUNTED = 0  # the load that counts for promise 3
_POLICED = 1  # the load after the policer
_LIMIT = 2  # of healthy slices
_EXCESS = 3  # of that limit over the budget


class _ChangedEntries(NamedTuple):
    is_listed: BoolArray  # [slice, arc]
    entry: IntArray  # [row, (slice, arc)]
    row_count: IntArray  # [1]


class _Sums(NamedTuple):
    term_gbps: FloatArray  # [slice, arc, quantity]
    total_gbps: FloatArray  # [arc, quantity]
    peak_slice_excess_gbps: FloatArray  # [arc]
    is_policed: BoolArray  # [slice, arc]
    policed_arc_count: IntArray  # [slice], of live arcs


class ArcLoads:
    def __init__(
        self,
        conditions: NetworkConditions,
        share: FloatArray,
        has_policer: bool,
        is_share_unknown: BoolArray,
    ) -> None:
        """Only its capacity limits an arc for which ``is_share_unknown``."""
        self._conditions = conditions
        self._has_policer = has_policer
        self._is_share_unknown = is_share_unknown
        self.share = np.where(is_share_unknown, 1.0, share)  # [slice, arc], of the policers
        self.held_share = self.share.copy()  # [slice, arc], which bounds the rate limits
        slice_count, arc_count = share.shape
        self._load_gbps = np.zeros((slice_count, arc_count, 2))
        self._sums = _Sums(
            np.zeros((slice_count, arc_count, 4)),
            np.zeros((arc_count, 4)),
            np.zeros(arc_count),
            np.zeros(share.shape, bool),
            np.zeros(slice_count, int),
        )
        self._changed = _ChangedEntries(
            np.zeros(share.shape, bool), np.empty((share.size + 1, 2), np.uint32), np.zeros(1, int)
        )
        self._peak_gbps = np.zeros((arc_count, 4))
        self._arc_excess_gbps = np.zeros(arc_count)
        self._is_arc_overloaded = np.zeros(arc_count, bool)
        self.policed_arc_count = self._sums.policed_arc_count
        self.is_slice_changed = np.zeros(slice_count, bool)  # by the last apply_changes
        self.excess_gbps = 0.0  # load above capacity, summed over the arcs
        self.is_overloaded = False  # whether any arc drops traffic that its policer has passed

    def add_flows(
        self, slice_index: int, paths: PathSet, flow_gbps: FloatArray, sign: float
    ) -> None:
        """``flow_gbps`` is [ADMITTED or LIMIT, path]."""
        hops = paths.path_offset, paths.arc
        _add_flows(slice_index, *hops, flow_gbps, sign, self._load_gbps, self._changed)

    def set_share(self, arcs: IntArray, share: FloatArray, held_share: FloatArray) -> None:
        shape = len(self.share), len(arcs)
        if not share.shape == held_share.shape == shape:
            raise ValueError(f"share has shape {share.shape}, expected {shape}")
        share, held_share = np.where(self._is_share_unknown[arcs], 1.0, [share, held_share])
        _set_shares(arcs, share, self.share, self._changed)
        _set_shares(arcs, held_share, self.held_share, self._changed)

    def apply_changes(self) -> None:
        """Update the totals, and record the peaks of the new state."""
        conditions, capacity_gbps = self._conditions, self._conditions.capacity_gbps
        _update_sums(
            self._changed, self._load_gbps, self.share, self.held_share, capacity_gbps,
            self._has_policer, conditions.is_rogue, self._sums, self.is_slice_changed,
        )  # fmt: skip
        has_overload_changed = _record_peaks(
            self._changed, self._sums.total_gbps, capacity_gbps, conditions.is_first_second,
            self._peak_gbps, self._arc_excess_gbps, self._is_arc_overloaded,
        )  # fmt: skip
        if has_overload_changed:
            self.excess_gbps = float(self._arc_excess_gbps.sum())
            self.is_overloaded = bool(self._is_arc_overloaded.any())

    def compute_peak_utilization(self) -> FloatArray:
        """Return each arc's peak load before drops, except for those of a rogue slice's policer."""
        return compute_utilization(self._peak_gbps[:, _COUNTED], self._conditions.capacity_gbps)

    def compute_max_share_excess(self) -> float:
        return self._compute_max_fraction(self._sums.peak_slice_excess_gbps)

    def compute_max_total_excess(self) -> float:
        """Return the overload that demand could cause if the other slices filled their shares."""
        # Across a migration each slice is checked against its largest share, and those sum above 1.
        excess_gbps = self._peak_gbps[:, _LIMIT] - self._conditions.capacity_gbps
        return self._compute_max_fraction(np.maximum(excess_gbps, self._peak_gbps[:, _EXCESS]))

    def _compute_max_fraction(self, rate_gbps: FloatArray) -> float:
        fraction = compute_utilization(rate_gbps, self._conditions.capacity_gbps)
        return float(fraction[~self._conditions.is_first_second].max(initial=0.0))


@compile_inline
def _list_entry(changed: _ChangedEntries, row_count: int, slice_index: int, arc: int) -> int:
    """Return the new row count. The write is unconditional, because a branch would mispredict."""
    row, is_new = np.uint64(row_count), not changed.is_listed[slice_index, arc]
    changed.entry[row, 0], changed.entry[row, 1] = slice_index, arc
    changed.is_listed[slice_index, arc] = True
    return row_count + is_new


@compile_in_place
def _add_flows(
    slice_index: int,
    path_offset: IntArray,
    hop_arc: IntArray,
    flow_gbps: FloatArray,
    sign: float,
    load_gbps: FloatArray,
    changed: _ChangedEntries,
) -> None:
    row_count = changed.row_count[0]
    for path in range(len(path_offset) - 1):
        admitted_gbps, limit_gbps = sign * flow_gbps[ADMITTED, path], sign * flow_gbps[LIMIT, path]
        for hop in range(np.uint32(path_offset[path]), np.uint32(path_offset[path + 1])):
            arc = int(np.uint32(hop_arc[hop]))
            load_gbps[slice_index, arc, ADMITTED] += admitted_gbps
            load_gbps[slice_index, arc, LIMIT] += limit_gbps
            row_count = _list_entry(changed, row_count, slice_index, arc)
    changed.row_count[0] = row_count


@compile_in_place
def _set_shares(
    arcs: IntArray, new_share: FloatArray, share: FloatArray, changed: _ChangedEntries
) -> None:
    for index in range(len(share)):
        for column, arc in enumerate(arcs):
            if share[index, arc] != new_share[index, column]:
                share[index, arc] = new_share[index, column]
                changed.row_count[0] = _list_entry(changed, changed.row_count[0], index, arc)


@compile_in_place
def _update_sums(
    changed: _ChangedEntries,
    load_gbps: FloatArray,
    share: FloatArray,
    held_share: FloatArray,
    capacity_gbps: FloatArray,
    has_policer: bool,
    is_rogue: BoolArray,
    sums: _Sums,
    is_slice_changed: BoolArray,
) -> None:
    for index in range(len(share)):
        is_slice_changed[index] = False
    for row in range(changed.row_count[0]):
        index, arc = changed.entry[row, 0], changed.entry[row, 1]
        is_slice_changed[index] = True
        admitted_gbps = load_gbps[index, arc, ADMITTED]
        budget_gbps = share[index, arc] * capacity_gbps[arc]
        tolerance_gbps = POLICER_TOLERANCE * capacity_gbps[arc]
        exceeds_budget = has_policer and admitted_gbps - budget_gbps > tolerance_gbps > 0
        sums.policed_arc_count[index] += int(exceeds_budget) - int(sums.is_policed[index, arc])
        sums.is_policed[index, arc] = exceeds_budget
        policed_gbps = budget_gbps if exceeds_budget else admitted_gbps
        limit_gbps = load_gbps[index, arc, LIMIT] if has_policer and not is_rogue[index] else 0.0
        excess_gbps = limit_gbps - held_share[index, arc] * capacity_gbps[arc]
        excess_gbps = excess_gbps if excess_gbps > tolerance_gbps else 0.0
        sums.peak_slice_excess_gbps[arc] = max(sums.peak_slice_excess_gbps[arc], excess_gbps)
        counted_gbps = policed_gbps if is_rogue[index] else admitted_gbps
        terms = counted_gbps, policed_gbps, limit_gbps, excess_gbps
        for quantity in range(4):
            sums.total_gbps[arc, quantity] += terms[quantity] - sums.term_gbps[index, arc, quantity]
            sums.term_gbps[index, arc, quantity] = terms[quantity]


@compile_in_place
def _record_peaks(
    changed: _ChangedEntries,
    total_gbps: FloatArray,
    capacity_gbps: FloatArray,
    is_first_second: BoolArray,
    peak_gbps: FloatArray,
    excess_gbps: FloatArray,
    is_overloaded: BoolArray,
) -> bool:
    """Empty ``changed``. Return whether one of the last two arrays has a new value."""
    has_new_value = False
    for row in range(changed.row_count[0]):
        arc = changed.entry[row, 1]
        changed.is_listed[changed.entry[row, 0], arc] = False
        if capacity_gbps[arc] > 0:
            for quantity in range(4):
                peak_gbps[arc, quantity] = max(peak_gbps[arc, quantity], total_gbps[arc, quantity])
            excess = total_gbps[arc, _COUNTED] - capacity_gbps[arc]
            excess = excess if excess > 0 and not is_first_second[arc] else 0.0
            has_drops = total_gbps[arc, _POLICED] > capacity_gbps[arc] * (1 + POLICER_TOLERANCE)
            if excess != excess_gbps[arc] or has_drops != is_overloaded[arc]:
                excess_gbps[arc], is_overloaded[arc], has_new_value = excess, has_drops, True
    changed.row_count[0] = 0
    return has_new_value
