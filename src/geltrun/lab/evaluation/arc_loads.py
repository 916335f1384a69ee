"""Each slice's load on each arc before drops, compared with its share and with the capacity.

A cycle has thousands of forwarding changes, so the totals over the slices are kept up to date by
differences, and a change visits only the (slice, arc) entries that it affects.
"""

from typing import NamedTuple

import numpy as np

from geltrun.lab.evaluation.conditions import NetworkConditions
from geltrun.model.arrays import BoolArray, FloatArray, IntArray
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


class Peaks(NamedTuple):
    """Fractions of capacity. Only one of them includes a bundle's first second after a failure."""

    utilization: FloatArray  # [arc], before drops, except for those of a rogue slice's policer
    first_second_utilization: float = 0.0
    share_excess: float = 0.0  # of one healthy slice's rate limits
    total_excess: float = 0.0  # the overload that demand could cause if all filled their shares

    def compute_maximum(self, other: "Peaks") -> "Peaks":
        utilization = np.maximum(self.utilization, other.utilization)
        return Peaks(utilization, *map(max, self[1:], other[1:]))


class ArcLoads:
    def __init__(self, conditions: NetworkConditions, share: FloatArray, has_policer: bool) -> None:
        self._conditions = conditions
        self._has_policer = has_policer
        slice_count, arc_count = share.shape
        # A change visits scattered entries, so the values of each entry are adjacent in memory.
        entries, arcs = np.zeros((slice_count, arc_count, 8)), np.zeros((arc_count, 8))
        self._load_gbps = entries[..., :2]
        self.share = entries[..., 2]  # [slice, arc], of the policers
        self.held_share = entries[..., 3]  # [slice, arc], which bounds the rate limits
        self.share[:] = self.held_share[:] = share
        self._sums = _Sums(
            entries[..., 4:],
            arcs[:, :4],
            np.zeros(arc_count),
            np.zeros(share.shape, bool),
            np.zeros(slice_count, int),
        )
        self._changed = _ChangedEntries(
            np.zeros(share.shape, bool), np.empty((share.size + 1, 2), np.uint32), np.zeros(1, int)
        )
        self._peak_gbps = arcs[:, 4:]  # since the arc's conditions last changed
        self._peaks = Peaks(np.zeros(arc_count))
        self._arc_excess_gbps = np.zeros(arc_count)
        self._is_arc_overloaded = np.zeros(arc_count, bool)
        self.policed_arc_count = self._sums.policed_arc_count
        self.excess_gbps = 0.0  # load above capacity, summed over the arcs
        self.is_overloaded = False  # whether any arc drops traffic that its policer has passed

    def add_load(
        self, slice_index: int, arcs: IntArray, load_gbps: FloatArray, sign: float
    ) -> None:
        """``load_gbps`` is [index into arcs, ADMITTED or LIMIT]."""
        _add_load(slice_index, arcs, load_gbps, sign, self._load_gbps, self._changed)

    def set_share(self, arcs: IntArray, share: FloatArray, held_share: FloatArray) -> None:
        shape = len(self.share), len(arcs)
        if not share.shape == held_share.shape == shape:
            raise ValueError(f"share has shape {share.shape}, expected {shape}")
        _set_shares(arcs, share, self.share, self._changed)
        _set_shares(arcs, held_share, self.held_share, self._changed)

    def set_conditions(self, conditions: NetworkConditions) -> None:
        old, self._peaks = self._conditions, self.compute_peaks()
        self._conditions = conditions
        arcs = np.flatnonzero(
            (old.capacity_gbps != conditions.capacity_gbps)
            | (old.is_first_second != conditions.is_first_second)
            | (old.is_share_unknown != conditions.is_share_unknown)
            | (old.is_rogue != conditions.is_rogue).any()
        )
        self._peak_gbps[arcs] = self._sums.peak_slice_excess_gbps[arcs] = 0.0
        _list_arcs(arcs, self._changed)

    def find_congested_arcs(self) -> BoolArray:
        """Return whether each arc would drop traffic if no other arc did."""
        is_congested: BoolArray = self._sums.is_policed.any(axis=0) | self._is_arc_overloaded
        return is_congested

    def apply_changes(self) -> None:
        """Update the totals, and record the peaks of the new state."""
        conditions, capacity_gbps = self._conditions, self._conditions.capacity_gbps
        _update_sums(
            self._changed, self._load_gbps, self.share, self.held_share, capacity_gbps,
            self._has_policer, conditions.is_rogue, conditions.is_share_unknown, self._sums,
        )  # fmt: skip
        has_overload_changed = _record_peaks(
            self._changed, self._sums.total_gbps, capacity_gbps, conditions.is_first_second,
            self._peak_gbps, self._arc_excess_gbps, self._is_arc_overloaded,
        )  # fmt: skip
        if has_overload_changed:
            self.excess_gbps = float(self._arc_excess_gbps.sum())
            self.is_overloaded = bool(self._is_arc_overloaded.any())

    def compute_peaks(self) -> Peaks:
        capacity_gbps, is_exempt = self._conditions.capacity_gbps, self._conditions.is_first_second
        peak_gbps = self._peak_gbps.T
        # Across a migration each slice is checked against its largest share, and those sum above 1.
        total_excess_gbps = np.maximum(peak_gbps[_LIMIT] - capacity_gbps, peak_gbps[_EXCESS])
        rates_gbps = peak_gbps[_COUNTED], self._sums.peak_slice_excess_gbps, total_excess_gbps
        utilization, *excesses = compute_utilization(np.array(rates_gbps), capacity_gbps)
        fractions = utilization[is_exempt], *(excess[~is_exempt] for excess in excesses)
        peaks = Peaks(utilization * ~is_exempt, *(float(f.max(initial=0.0)) for f in fractions))
        return peaks.compute_maximum(self._peaks)


@compile_inline
def _list_entry(changed: _ChangedEntries, row_count: int, slice_index: int, arc: int) -> int:
    """Return the new row count. The write is unconditional, because a branch would mispredict."""
    row, is_new = np.uint64(row_count), not changed.is_listed[slice_index, arc]
    changed.entry[row, 0], changed.entry[row, 1] = slice_index, arc
    changed.is_listed[slice_index, arc] = True
    return row_count + is_new


@compile_in_place
def _add_load(
    slice_index: int,
    arcs: IntArray,
    added_gbps: FloatArray,
    sign: float,
    load_gbps: FloatArray,
    changed: _ChangedEntries,
) -> None:
    row_count = changed.row_count[0]
    for index, arc in enumerate(arcs):
        load_gbps[slice_index, arc, ADMITTED] += sign * added_gbps[index, ADMITTED]
        load_gbps[slice_index, arc, LIMIT] += sign * added_gbps[index, LIMIT]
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
def _list_arcs(arcs: IntArray, changed: _ChangedEntries) -> None:
    for index in range(len(changed.is_listed)):
        for arc in arcs:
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
    is_share_unknown: BoolArray,
    sums: _Sums,
) -> None:
    for row in range(changed.row_count[0]):
        index, arc = changed.entry[row, 0], changed.entry[row, 1]
        admitted_gbps = load_gbps[index, arc, ADMITTED]
        min_share = 1.0 if is_share_unknown[arc] else 0.0
        budget_gbps = max(share[index, arc], min_share) * capacity_gbps[arc]
        tolerance_gbps = POLICER_TOLERANCE * capacity_gbps[arc]
        exceeds_budget = has_policer and admitted_gbps - budget_gbps > tolerance_gbps > 0
        sums.policed_arc_count[index] += int(exceeds_budget) - int(sums.is_policed[index, arc])
        sums.is_policed[index, arc] = exceeds_budget
        policed_gbps = budget_gbps if exceeds_budget else admitted_gbps
        limit_gbps = load_gbps[index, arc, LIMIT] if has_policer and not is_rogue[index] else 0.0
        excess_gbps = limit_gbps - max(held_share[index, arc], min_share) * capacity_gbps[arc]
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
        for quantity in range(4):
            peak_gbps[arc, quantity] = max(peak_gbps[arc, quantity], total_gbps[arc, quantity])
        limit_gbps = capacity_gbps[arc] if capacity_gbps[arc] > 0 else np.inf  # a dead arc is loss
        excess = total_gbps[arc, _COUNTED] - limit_gbps
        excess = excess if excess > 0 and not is_first_second[arc] else 0.0
        has_drops = total_gbps[arc, _POLICED] > limit_gbps * (1 + POLICER_TOLERANCE)
        if excess != excess_gbps[arc] or has_drops != is_overloaded[arc]:
            excess_gbps[arc], is_overloaded[arc], has_new_value = excess, has_drops, True
    changed.row_count[0] = 0
    return has_new_value
