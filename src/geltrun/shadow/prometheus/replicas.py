"""Select one of the series that several collectors export for the same counter."""

from collections import defaultdict
from itertools import pairwise

import numpy as np

from geltrun.model.arrays import BoolArray
from geltrun.model.counter_rates import Counters
from geltrun.ops.formats.columns import format_names
from geltrun.shadow.prometheus.labels import LabelMapping, Labels, format_labels
from geltrun.shadow.prometheus.samples import SeriesSamples


def select_replicas(
    members: list[SeriesSamples],
    counters: Counters,
    is_candidate: BoolArray,
    mapping: LabelMapping,
    errors: dict[str, str],
) -> BoolArray:
    """Return which of ``members`` count. Add ambiguous labels to ``errors``, and omit their pairs.

    Series that differ in an undeclared label add up while at most one counts traffic, as after a
    change of labels: a sum and a copy then have the same rate.
    """
    is_shared = is_candidate & (np.bincount(counters.group)[counters.group] > 1)
    copies = defaultdict[Labels, dict[Labels, list[int]]](dict)  # rows, by sum and replica labels
    for row in np.flatnonzero(is_shared).tolist():
        labels = members[row].labels
        replicas = copies[mapping.select_sum_labels(labels)]
        replicas.setdefault(mapping.select_replica_labels(labels), []).append(row)
    is_selected, is_active = is_candidate & ~is_shared, counters.min_gbps > 0
    has_rate = ~np.isnan(counters.recent_gbps) & (counters.known_until_s != np.inf)
    # A stalled replica looks idle, so the one with the newest traffic counts.
    newest_s = np.where(is_active, counters.known_until_s, counters.changed_at_s)
    rank = np.argsort(np.lexsort((np.nan_to_num(newest_s), has_rate, is_active)))
    is_ambiguous = np.zeros(len(members), bool)

    def report_ambiguity(first: int, second: int, fact: str) -> None:
        is_ambiguous[counters.group == counters.group[first]] = True
        names = _list_differences(members[first], members[second])
        errors.setdefault(
            format_names(names),
            f"series {format_labels(members[first].labels)} and another of its pair differ only in"
            f" {format_names(names)}, and {fact}; pass --sum-label {names[0]} if they are"
            f" different counters, or --replica-label {names[0]} if they are copies of one",
        )

    for replicas in copies.values():
        is_selected[max(replicas.values(), key=lambda rows: rank[rows].max())] = True
        active_rows = [[row for row in rows if is_active[row]] for rows in replicas.values()]
        for rows in active_rows:
            rows.sort(key=lambda row: members[row].last_sample_s)
            for first, second in pairwise(rows):
                if _are_concurrent(members[first], members[second]):
                    report_ambiguity(first, second, "both count traffic")
                is_selected[first] = False
        for first, second in pairwise(rows[0] for rows in active_rows if rows):
            names = _list_differences(members[first], members[second])
            is_declared = any(name in mapping.replica_labels for name in names)
            if not is_declared and _are_disjoint(members[first], members[second]):
                report_ambiguity(first, second, "have different values")
    return is_selected & ~is_ambiguous


def _list_differences(first: SeriesSamples, second: SeriesSamples) -> list[str]:
    """Return the names of the labels whose values differ."""
    return sorted({name for name, _ in first.labels ^ second.labels})


def _are_concurrent(first: SeriesSamples, second: SeriesSamples) -> bool:
    """Return whether each has several samples before the other's last one."""
    return all(
        np.searchsorted(series.values[:, 0], other.last_sample_s) > 1
        for series, other in ((first, second), (second, first))
    )


def _are_disjoint(first: SeriesSamples, second: SeriesSamples) -> bool:
    """Return whether all values of one are below those of the other, as no copy's are."""
    low, high = sorted(
        (np.nanmin(series.values[:, 1]), np.nanmax(series.values[:, 1]))
        for series in (first, second)
    )
    return bool(low[1] < high[0])
