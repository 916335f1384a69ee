"""Each slice's load on each arc before drops, compared with its share and with the capacity.

A cycle has thousands of forwarding changes, so the totals over the slices are kept up to date by
differences, and a change visits only the (slice, arc) entries that it affects. Those are scattered,
so the values of one entry are adjacent in memory, and so are those of one arc.
"""

from typing import NamedTuple

import numpy as np

from geltrun.lab.evaluation.conditions import NetworkConditions
from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.policer import POLICER_TOLERANCE
from geltrun.model.topology import compute_utilization
from geltrun.solver.compilation import compile_in_place, compile_inline

# The columns of an entry: the admitted Gbps, the Gbps that fill every rate limit, the share of the
# policer, and the share that bounds the rate limits.
ADMITTED, LIMIT, _SHARE, _HELD_SHARE = range(4)
# The columns of an arc. The first five are sums over the slices.
_COUNTED = 0  # the Gbps that count for promise 3
_LIMIT = 1  # of healthy slices
_EXCESS = 2  # of that limit over the budget
_POLICED = 3  # the Gbps after the policer
_POLICED_COUNT = 4  # of the slices that the policer limits
_CAPACITY = 5
_MIN_SHARE = 6  # 1 if the shares are unknown, and otherwise 0
_IS_FIRST_SECOND = 7
_SLICE_EXCESS = 3  # a peak has the first three columns of an arc, and then one slice's excess
# The columns of a slice.
_IS_ROGUE, _HAS_POLICER, _POLICED_ARC_COUNT = range(3)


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
        slice_count, arc_count = share.shape
        self._entries = np.zeros((slice_count, arc_count, 4))
        self._arcs = np.zeros((arc_count, 8))
        self._slices = np.zeros((slice_count, 3), np.int64)
        self._slices[:, _HAS_POLICER] = has_policer
        self.share = self._entries[..., _SHARE]  # [slice, arc]
        self.share[:] = self._entries[..., _HELD_SHARE] = share
        self.policed_arc_count = self._slices[:, _POLICED_ARC_COUNT]  # [slice], of live arcs
        self._is_changed = np.zeros(arc_count, bool)  # since the last apply_changes
        self._state = self._entries, self._arcs, self._slices, self._is_changed
        self._peak_gbps = np.zeros((arc_count, 4))  # since the arc's conditions last changed
        self._peaks = Peaks(np.zeros(arc_count))  # before that
        self._arc_excess_gbps = np.zeros(arc_count)
        self._is_arc_overloaded = np.zeros(arc_count, bool)
        self.excess_gbps = 0.0  # load above capacity, summed over the arcs
        self.is_overloaded = False  # whether any arc drops traffic that its policer has passed
        self.set_conditions(conditions)

    def add_load(
        self, slice_index: int, arcs: IntArray, load_gbps: FloatArray, sign: float
    ) -> None:
        """``load_gbps`` is [index into arcs, ADMITTED or LIMIT]."""
        _add_load(slice_index, arcs, load_gbps, sign, *self._state)

    def set_share(self, arcs: IntArray, share: FloatArray, held_share: FloatArray) -> None:
        shape = len(self.share), len(arcs)
        if not share.shape == held_share.shape == shape:
            raise ValueError(f"share has shape {share.shape}, expected {shape}")
        _set_shares(arcs, share, held_share, *self._state)

    def set_conditions(self, conditions: NetworkConditions) -> None:
        self._peaks = self.compute_peaks()
        columns = conditions.capacity_gbps, conditions.is_share_unknown, conditions.is_first_second
        is_changed = np.not_equal(self._arcs[:, _CAPACITY:].T, columns).any(axis=0)
        is_changed |= (self._slices[:, _IS_ROGUE] != conditions.is_rogue).any()
        self._arcs[:, _CAPACITY:].T[:], self._slices[:, _IS_ROGUE] = columns, conditions.is_rogue
        self._peak_gbps[is_changed] = 0.0
        self._is_changed |= is_changed
        _sum_entries(*self._state[:3])

    def find_congested_arcs(self) -> BoolArray:
        """Return whether each arc would drop traffic if no other arc did."""
        is_congested: BoolArray = (self._arcs[:, _POLICED_COUNT] > 0) | self._is_arc_overloaded
        return is_congested

    def apply_changes(self) -> None:
        """Record the peaks of the new state."""
        outputs = self._peak_gbps, self._arc_excess_gbps, self._is_arc_overloaded
        if _record_peaks(self._is_changed.nonzero()[0], *self._state, *outputs):
            self.excess_gbps = float(self._arc_excess_gbps.sum())
            self.is_overloaded = bool(self._is_arc_overloaded.any())

    def compute_peaks(self) -> Peaks:
        capacity_gbps, is_exempt = self._arcs[:, _CAPACITY], self._arcs[:, _IS_FIRST_SECOND] > 0
        utilization, limit, excess, slice_excess = compute_utilization(
            self._peak_gbps.T, capacity_gbps
        )
        # Across a migration each slice is checked against its largest share, and those sum above 1.
        total_excess = np.maximum(limit - 1, excess)
        fractions = utilization[is_exempt], slice_excess[~is_exempt], total_excess[~is_exempt]
        peaks = Peaks(utilization * ~is_exempt, *(float(f.max(initial=0.0)) for f in fractions))
        return peaks.compute_maximum(self._peaks)


@compile_inline
def _compute_terms(
    index: int, arc: int, entries: FloatArray, arcs: FloatArray, slices: IntArray
) -> tuple[float, float, float, float, float]:
    """Return what the slice ``index`` adds to the sums of ``arc``."""
    capacity_gbps, min_share = arcs[arc, _CAPACITY], arcs[arc, _MIN_SHARE]
    admitted_gbps, tolerance_gbps = entries[index, arc, ADMITTED], POLICER_TOLERANCE * capacity_gbps
    if not slices[index, _HAS_POLICER]:
        return admitted_gbps, 0.0, 0.0, admitted_gbps, 0.0
    budget_gbps = max(entries[index, arc, _SHARE], min_share) * capacity_gbps
    is_policed = admitted_gbps - budget_gbps > tolerance_gbps > 0
    policed_gbps = budget_gbps if is_policed else admitted_gbps
    if slices[index, _IS_ROGUE]:
        return policed_gbps, 0.0, 0.0, policed_gbps, 1.0 * is_policed
    limit_gbps = entries[index, arc, LIMIT]
    excess_gbps = limit_gbps - max(entries[index, arc, _HELD_SHARE], min_share) * capacity_gbps
    excess_gbps = excess_gbps if excess_gbps > tolerance_gbps else 0.0
    return admitted_gbps, limit_gbps, excess_gbps, policed_gbps, 1.0 * is_policed


@compile_inline
def _set_columns(
    index: int,
    arc: int,
    column: int,
    values: tuple[float, float],
    entries: FloatArray,
    arcs: FloatArray,
    slices: IntArray,
) -> None:
    """Set ``column`` of one entry and the column after it, and update the sums."""
    old = _compute_terms(index, arc, entries, arcs, slices)
    entries[index, arc, column], entries[index, arc, column + 1] = values
    new = _compute_terms(index, arc, entries, arcs, slices)
    for term in range(_CAPACITY):
        arcs[arc, term] += new[term] - old[term]
    if new[_POLICED_COUNT] != old[_POLICED_COUNT]:
        slices[index, _POLICED_ARC_COUNT] += int(new[_POLICED_COUNT] - old[_POLICED_COUNT])


@compile_in_place
def _add_load(
    index: int,
    loaded_arcs: IntArray,
    load_gbps: FloatArray,
    sign: float,
    entries: FloatArray,
    arcs: FloatArray,
    slices: IntArray,
    is_changed: BoolArray,
) -> None:
    for row, arc in enumerate(loaded_arcs):
        admitted_gbps = entries[index, arc, ADMITTED] + sign * load_gbps[row, ADMITTED]
        limit_gbps = entries[index, arc, LIMIT] + sign * load_gbps[row, LIMIT]
        _set_columns(index, arc, ADMITTED, (admitted_gbps, limit_gbps), entries, arcs, slices)
        is_changed[arc] = True


@compile_in_place
def _set_shares(
    owned_arcs: IntArray,
    share: FloatArray,
    held_share: FloatArray,
    entries: FloatArray,
    arcs: FloatArray,
    slices: IntArray,
    is_changed: BoolArray,
) -> None:
    for index in range(len(slices)):
        for column, arc in enumerate(owned_arcs):
            shares = share[index, column], held_share[index, column]
            _set_columns(index, arc, _SHARE, shares, entries, arcs, slices)
            is_changed[arc] = True


@compile_in_place
def _sum_entries(entries: FloatArray, arcs: FloatArray, slices: IntArray) -> None:
    for index in range(len(slices)):
        slices[index, _POLICED_ARC_COUNT] = 0
        for arc in range(len(arcs)):
            terms = _compute_terms(index, arc, entries, arcs, slices)
            for term in range(_CAPACITY):
                arcs[arc, term] = terms[term] + (arcs[arc, term] if index else 0.0)
            slices[index, _POLICED_ARC_COUNT] += int(terms[_POLICED_COUNT])


@compile_in_place
def _record_peaks(
    changed_arcs: IntArray,
    entries: FloatArray,
    arcs: FloatArray,
    slices: IntArray,
    is_changed: BoolArray,
    peak_gbps: FloatArray,
    excess_gbps: FloatArray,
    is_overloaded: BoolArray,
) -> bool:
    """Clear ``is_changed``. Return whether one of the last two arrays has a new value."""
    has_new_value = False
    for row in range(len(changed_arcs)):
        arc = int(np.uint32(changed_arcs[row]))
        is_changed[arc] = False
        for term in range(_SLICE_EXCESS):
            peak_gbps[arc, term] = max(peak_gbps[arc, term], arcs[arc, term])
        capacity_gbps = arcs[arc, _CAPACITY] or np.inf  # traffic on a dead arc is loss
        if arcs[arc, _EXCESS] > POLICER_TOLERANCE * capacity_gbps:
            for index in range(len(slices)):
                excess = _compute_terms(index, arc, entries, arcs, slices)[_EXCESS]
                peak_gbps[arc, _SLICE_EXCESS] = max(peak_gbps[arc, _SLICE_EXCESS], excess)
        excess = 0.0 if arcs[arc, _IS_FIRST_SECOND] else max(arcs[arc, _COUNTED] - capacity_gbps, 0)
        has_drops = arcs[arc, _POLICED] > capacity_gbps * (1 + POLICER_TOLERANCE)
        if excess != excess_gbps[arc] or has_drops != is_overloaded[arc]:
            excess_gbps[arc], is_overloaded[arc], has_new_value = excess, has_drops, True
    return has_new_value
