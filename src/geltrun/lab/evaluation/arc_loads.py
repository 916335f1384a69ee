"""Each slice's load on each arc before drops, compared with its share and with the capacity.

A cycle has thousands of forwarding changes, so the totals over the slices are kept up to date by
differences, and a change visits only the (slice, arc) entries that it affects. Those are scattered,
so an entry is one record, and so is an arc.
"""

from typing import Any, NamedTuple

import numpy as np

from geltrun.lab.evaluation.conditions import NetworkConditions
from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.policer import POLICER_TOLERANCE
from geltrun.model.topology import compute_utilization
from geltrun.solver.compilation import compile_in_place, compile_inline
from geltrun.solver.vectors import prefetch_row

# A structured array and one of its elements, whose fields are attributes inside a kernel.
Records = Any
Record = Any

# What one headend sends over an arc: the admitted Gbps, and the Gbps that fill its rate limits.
LOAD = np.dtype([("arc", "u4"), ("admitted", "f8"), ("limit", "f8")])
NO_LOAD = np.zeros(0, LOAD)
# The same of one slice, with the share of the policer and the share that bounds the rate limits.
_ENTRY = np.dtype([("admitted", "f8"), ("limit", "f8"), ("share", "f8"), ("held_share", "f8")])
_SLICE = np.dtype([("policed_arc_count", "i8"), ("is_rogue", "?"), ("has_policer", "?")])
_ARC = np.dtype(  # Rates are in Gbps. The peaks count since the conditions last changed.
    [
        ("capacity", "f8"),
        ("policed_capacity", "f8"),  # up to the hard ceiling
        ("counted", "f8"),  # the load that counts for promise 3
        ("limit", "f8"),  # of healthy slices
        ("peak_counted", "f8"),
        ("peak_limit", "f8"),
        ("policed_count", "i2"),  # of the slices that the policer limits
        ("exceeding_count", "i2"),  # of the healthy slices whose rate limits exceed their shares
        ("is_changed", "?"),  # since the last apply_changes
        ("is_share_unknown", "?"),
        ("is_first_second", "?"),
        ("is_above_capacity", "?"),
        ("is_overloaded", "?"),  # it drops traffic that its policer has passed
        ("excess", "f8"),  # of the counted load over the capacity
        ("peak_limit_excess", "f8"),  # of healthy slices' rate limits over their shares, summed
        ("peak_slice_excess", "f8"),  # the same of one slice
    ],
    align=True,
)


class Peaks(NamedTuple):
    """Fractions of capacity. Only two of them include a bundle's first second after a failure."""

    utilization: FloatArray  # [arc], before drops, except for those of a rogue slice's policer
    first_second_utilization: float = 0.0
    share_excess: float = 0.0  # of one healthy slice's rate limits
    total_excess: float = 0.0  # the overload that demand could cause if all filled their shares
    skewed_utilization: float = 0.0  # of load or rate limits, where ``is_skewed``

    def compute_maximum(self, other: "Peaks") -> "Peaks":
        utilization = np.maximum(self.utilization, other.utilization)
        return Peaks(utilization, *map(max, self[1:], other[1:]))


class ArcLoads:
    def __init__(
        self,
        conditions: NetworkConditions,
        share: FloatArray,
        held_share: FloatArray,
        has_policer: bool,
    ) -> None:
        entries, arc_count = np.zeros(share.shape, _ENTRY), share.shape[1]
        self._arcs, self._slices = np.zeros(arc_count, _ARC), np.zeros(len(share), _SLICE)
        self._slices["has_policer"] = has_policer
        self.share, self.held_share = entries["share"], entries["held_share"]  # [slice, arc]
        self.share[:], self.held_share[:] = share, held_share
        self.policed_arc_count = self._slices["policed_arc_count"]  # [slice], of live arcs
        self.policed_capacity_gbps = self._arcs["policed_capacity"]
        self._changed_arcs, self._changed_count = np.zeros(arc_count + 1, np.uint32), 0
        self._state = entries, self._arcs, self._slices, self._changed_arcs
        self._peaks = Peaks(np.zeros(arc_count))  # until the conditions last changed
        self._is_skewed = conditions.is_skewed
        self.excess_gbps = 0.0  # load above capacity, summed over the arcs
        self.is_overloaded = False  # whether any arc drops traffic that its policer has passed
        self.set_conditions(conditions)

    def add_load(self, slice_index: int, load: Records, sign: float) -> None:
        self._changed_count = _add_load(slice_index, load, sign, *self._state, self._changed_count)

    def set_share(self, arcs: IntArray, share: FloatArray, held_share: FloatArray) -> None:
        shape = len(self.share), len(arcs)
        if not share.shape == held_share.shape == shape:
            raise ValueError(f"share has shape {share.shape}, expected {shape}")
        self._changed_count = _set_share(arcs, share, held_share, *self._state, self._changed_count)

    def set_conditions(self, conditions: NetworkConditions) -> None:
        self._peaks, arcs = self.compute_peaks(), self._arcs
        arcs[:] = self.policed_arc_count[:] = 0
        arcs["capacity"], self._slices["is_rogue"] = conditions.capacity_gbps, conditions.is_rogue
        arcs["policed_capacity"] = conditions.policer_ceiling * conditions.capacity_gbps
        arcs["is_share_unknown"] = conditions.is_share_unknown
        arcs["is_first_second"], self._is_skewed = conditions.is_first_second, conditions.is_skewed
        self.excess_gbps, self.is_overloaded = 0.0, False
        self._changed_count = _sum_entries(*self._state)

    def find_congested_arcs(self) -> BoolArray:
        """Return whether each arc would drop traffic if no other arc did."""
        is_congested: BoolArray = (self._arcs["policed_count"] > 0) | self._arcs["is_overloaded"]
        return is_congested

    def apply_changes(self) -> None:
        """Record the peaks of the new state."""
        if _record_peaks(*self._state, self._changed_count):
            self.excess_gbps = float(self._arcs["excess"].sum())
            self.is_overloaded = bool(self._arcs["is_overloaded"].any())
        self._changed_count = 0

    def compute_peaks(self) -> Peaks:
        names = "peak_counted", "peak_limit", "peak_limit_excess", "peak_slice_excess"
        utilization, limit, excess, slice_excess = (
            compute_utilization(self._arcs[name], self._arcs["capacity"]) for name in names
        )
        # Across a migration each slice is checked against its largest share, and those sum above 1.
        total_excess, is_exempt = np.maximum(limit - 1, excess), self._arcs["is_first_second"]
        fractions = utilization[is_exempt], slice_excess[~is_exempt], total_excess[~is_exempt]
        skewed = np.where(total_excess > 0, 1 + total_excess, 0.0).clip(min=utilization)
        skewed *= self._is_skewed
        maxima = (float(each.max(initial=0.0)) for each in (*fractions, skewed))
        peaks = Peaks(utilization * ~is_exempt, *maxima)
        return peaks.compute_maximum(self._peaks)


@compile_inline
def _compute_excess(gbps: float, share: float, capacity_gbps: float, arc: Record) -> float:
    excess_gbps: float = gbps - max(share, 1.0 * arc.is_share_unknown) * capacity_gbps
    return excess_gbps if excess_gbps > POLICER_TOLERANCE * capacity_gbps > 0 else 0.0


@compile_inline
def _add_entry(entry: Record, arc: Record, owner: Record, sign: int) -> None:
    """Add ``sign`` times ``entry`` to the sums of ``arc`` and of the slice ``owner``."""
    arc.counted += sign * entry.admitted
    if not owner.has_policer:
        return
    drop_gbps = _compute_excess(entry.admitted, entry.share, arc.policed_capacity, arc)
    if drop_gbps > 0:
        arc.policed_count += sign
        owner.policed_arc_count += sign
        arc.counted -= sign * drop_gbps * owner.is_rogue
    if not owner.is_rogue:
        arc.limit += sign * entry.limit
        if _compute_excess(entry.limit, entry.held_share, arc.capacity, arc) > 0:
            arc.exceeding_count += sign


@compile_inline
def _mark_changed(arc: Record, index: int, changed: IntArray, count: int) -> int:
    """Append ``index`` to the ``count`` arcs in ``changed`` if it is new. Return their number."""
    changed[np.uint32(count)], is_new, arc.is_changed = index, not arc.is_changed, True
    return count + is_new


@compile_in_place
def _add_load(
    slice_index: int,
    load: Records,
    sign: float,
    entries: Records,
    arcs: Records,
    slices: Records,
    changed: IntArray,
    count: int,
) -> int:
    owner, own_entries = slices[slice_index], entries[slice_index]
    is_healthy = owner.has_policer and not owner.is_rogue
    for added in load:
        prefetch_row(own_entries, added.arc)
    for added in load:
        entry, arc = own_entries[added.arc], arcs[added.arc]
        count = _mark_changed(arc, added.arc, changed, count)
        admitted_gbps, limit_gbps = sign * added.admitted, sign * added.limit
        if is_healthy and entry.limit + max(limit_gbps, 0.0) <= entry.share * arc.policed_capacity:
            # Nearly every entry stays within its share, and then only these two sums change.
            arc.counted, arc.limit = arc.counted + admitted_gbps, arc.limit + limit_gbps
            entry.admitted, entry.limit = entry.admitted + admitted_gbps, entry.limit + limit_gbps
        else:
            _add_entry(entry, arc, owner, -1)
            entry.admitted, entry.limit = entry.admitted + admitted_gbps, entry.limit + limit_gbps
            _add_entry(entry, arc, owner, 1)
    return count


@compile_in_place
def _set_share(
    indexes: IntArray,
    share: FloatArray,
    held_share: FloatArray,
    entries: Records,
    arcs: Records,
    slices: Records,
    changed: IntArray,
    count: int,
) -> int:
    for row, column in np.ndindex(share.shape):
        prefetch_row(entries[row], int(indexes[column]))
    for row, column in np.ndindex(share.shape):
        entry, arc = entries[row, indexes[column]], arcs[indexes[column]]
        _add_entry(entry, arc, slices[row], -1)
        entry.share, entry.held_share = share[row, column], held_share[row, column]
        _add_entry(entry, arc, slices[row], 1)
    for index in indexes:
        count = _mark_changed(arcs[index], index, changed, count)
    return count


@compile_in_place
def _sum_entries(entries: Records, arcs: Records, slices: Records, changed: IntArray) -> int:
    for row, column in np.ndindex(entries.shape):
        _add_entry(entries[row, column], arcs[column], slices[row], 1)
    for index in range(len(arcs)):
        _mark_changed(arcs[index], index, changed, index)
    return len(arcs)


@compile_in_place
def _record_peaks(
    entries: Records, arcs: Records, slices: Records, changed: IntArray, count: int
) -> bool:
    """Return whether an arc is or was above its capacity."""
    has_excess = False
    for index in changed[:count]:
        arc = arcs[index]
        arc.is_changed = False
        arc.peak_counted = max(arc.peak_counted, arc.counted)
        arc.peak_limit = max(arc.peak_limit, arc.limit)
        is_above_capacity = arc.counted > arc.capacity > 0  # traffic on a dead arc is loss
        if not (is_above_capacity or arc.is_above_capacity or arc.exceeding_count):
            continue
        passed_gbps, limit_excess_gbps = arc.counted, 0.0
        for row in range(len(slices)):
            if slices[row].has_policer and not slices[row].is_rogue:
                entry = entries[row, index]
                passed_gbps -= _compute_excess(
                    entry.admitted, entry.share, arc.policed_capacity, arc
                )
                excess_gbps = _compute_excess(entry.limit, entry.held_share, arc.capacity, arc)
                limit_excess_gbps += excess_gbps
                arc.peak_slice_excess = max(arc.peak_slice_excess, excess_gbps)
        arc.peak_limit_excess = max(arc.peak_limit_excess, limit_excess_gbps)
        has_excess |= is_above_capacity or arc.is_above_capacity
        arc.is_above_capacity = is_above_capacity
        arc.is_overloaded = passed_gbps > arc.capacity * (1 + POLICER_TOLERANCE) > 0
        arc.excess = (arc.counted - arc.capacity) * (is_above_capacity and not arc.is_first_second)
    return has_excess
