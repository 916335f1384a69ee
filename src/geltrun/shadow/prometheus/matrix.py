"""Convert the samples of byte counters to one traffic matrix."""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import cache
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.classes import CLASS_COUNT, NO_CLASSES, TrafficClass
from geltrun.model.errors import InputError
from geltrun.model.traffic import Demands
from geltrun.ops.formats.columns import format_names
from geltrun.ops.formats.table import normalize_cell
from geltrun.shadow.prometheus.client import Series
from geltrun.shadow.prometheus.counters import (
    MAX_DELAY_UPDATES,
    MAX_SCRAPE_JITTER,
    MIN_POINT_COUNT,
    MIN_REGULAR_RUN_COUNT,
    Increment,
    Runs,
    parse_burst_counter,
    parse_counter,
)
from geltrun.shadow.prometheus.pair_rate import sum_rates
from geltrun.shadow.prometheus.relabeling import join_relabeled_series
from geltrun.shadow.prometheus.replicas import LabelledCounter, ReplicaPairs, select_replicas

# The window of each poll, in poll intervals. A series without a sample in it has been removed.
WINDOW_POLL_COUNT = 12
# With the default poll, the retained samples hold four updates of a five-minute collector, and
# the 8 after which its counter is idle.
RETAINED_POLL_COUNT = 144
# The stalls and pauses of shared counters can overlap, and their common span precedes all of them.
SHARED_RETAINED_UPDATES, MAX_RETAINED_POLL_COUNT = 36, 360
MIN_BURST_STEP_COUNT = 6  # in a pair without a continuous series; fewer may be a collector's faults
MAX_UPDATE_WINDOWS = 1.4  # beside a continuous series, rarer changes are bursts of traffic


@dataclass(frozen=True)
class LabelMapping:
    source_label: str
    target_label: str
    class_label: str | None
    site_count: int
    site_index: dict[str, int]  # by label value
    class_index: dict[str, int]  # by label value in lower case
    # [site], the most that it can send. Absent from older files; each start writes it anew.
    max_gbps: tuple[float, ...] = field(default=(), compare=False)

    @property
    def shape(self) -> tuple[int, ...]:
        """Of a matrix: [source, target], or [source, class, target]."""
        return self.site_count, *([CLASS_COUNT] if self.class_label else []), self.site_count


@dataclass(frozen=True, eq=False, repr=False)
class Measurement:
    rate_gbps: FloatArray  # of LabelMapping.shape; NaN for a pair without a rate
    series_counts: dict[str, int]  # by state
    warnings: list[str]
    errors: list[str]  # one example of each reason why traffic between two sites is left out
    # The series of each pair whose next rates depend on samples from before the window.
    irregular_series: list[Series]
    is_partial: bool = False  # a store did not respond, as the first warning says

    @property
    def is_empty(self) -> bool:
        return not (self.rate_gbps > 0).any()


@dataclass(frozen=True)
class SeriesHistory:
    """What earlier polls have shown, and the retained samples may no longer show."""

    replica_pairs: ReplicaPairs = field(default_factory=dict)
    # The last regular update interval of each retained series, by its labels.
    update_s: dict[frozenset[tuple[str, str]], float] = field(default_factory=dict)


class _Window(NamedTuple):
    end_s: float
    duration_s: float

    def has_samples(self, series: Series) -> bool:
        return find_last_sample_time([series]) > self.end_s - self.duration_s

    def is_overdue(self, runs: Runs) -> bool:
        """Return whether the series has missed its newest scrapes, and is not yet removed."""
        age_s = self.end_s - runs.samples[-1][0] if len(runs.samples) > 1 else 0.0
        return (1 + MAX_SCRAPE_JITTER) * runs.scrape_s < age_s < self.duration_s


def measure_matrix(
    all_series: Sequence[Series],
    mapping: LabelMapping,
    span_s: float,
    history: SeriesHistory | None = None,
) -> Measurement:
    """Return each pair's rate over ``span_s``: the sum over its series, without their replicas."""
    history = history or SeriesHistory()
    previous_update_s = history.update_s.copy()
    history.update_s.clear()
    counts = dict.fromkeys(("used", "no_rate", "local", "unknown_site"), 0)
    pair_series, warnings = _group_by_pair(all_series, mapping, counts)
    rate_gbps, errors = np.full(mapping.shape, np.nan), dict[str, str]()
    irregular_series: list[Series] = []
    window = _Window(find_last_sample_time(all_series), WINDOW_POLL_COUNT * span_s)
    for pair, originals in pair_series.items():
        members = join_relabeled_series(originals)
        is_shared = len(members) > 1 and sum(map(_has_changed, members)) > 1
        all_runs = [Runs(series.values, is_shared) for series in members]
        regular_s = [r.update_s * (r.regular_count >= MIN_REGULAR_RUN_COUNT) for r in all_runs]
        if any(runs.is_irregular or window.is_overdue(runs) for runs in all_runs):
            for index, series in enumerate(members):
                labels = frozenset(series.metric.items())
                regular_s[index] = regular_s[index] or previous_update_s.get(labels, 0.0)
                history.update_s[labels] = regular_s[index]
            since_s = window.end_s - _compute_retention(all_runs, max(regular_s), span_s)
            irregular_series += (
                Series(each.metric, each.values[bisect_right(each.values, (since_s, math.inf)) :])
                for each in originals
            )
        max_gbps = mapping.max_gbps[pair[0]]
        counters = _parse_pair(members, all_runs, regular_s, max_gbps, window, errors)
        used_count = sum(bool(each.increments) and each.end_s < math.inf for _, each in counters)
        counts["used"] += used_count
        counts["no_rate"] += len(originals) - used_count
        if used_count:
            selected = select_replicas(counters, history.replica_pairs)
            total_gbps = sum_rates(selected, span_s)
            # A pair is not idle while one of its series has no rate, or an unconfirmed change.
            is_unknown = not total_gbps and (
                used_count < sum(map(window.has_samples, members))
                or (is_shared and any(each.last_change_s > each.end_s for each in selected))
            )
            rate_gbps[pair] = np.nan if is_unknown else total_gbps
    site_gbps = np.nansum(rate_gbps.reshape(mapping.site_count, -1), axis=1)
    if (is_impossible := site_gbps > mapping.max_gbps).any():
        rate_gbps[is_impossible] = np.nan
        names = [name for name, site in mapping.site_index.items() if is_impossible[site]]
        errors["sum"] = (
            f"the series from {format_names(names)} sum to more than their site's links can send;"
            " expected --query to select each counter once"
        )
    return Measurement(rate_gbps, counts, warnings, list(errors.values()), irregular_series)


def find_last_sample_time(all_series: Iterable[Series]) -> float:
    return max((series.values[-1][0] for series in all_series if series.values), default=-math.inf)


def _compute_retention(all_runs: list[Runs], update_s: float, poll_s: float) -> float:
    is_interrupted = any(runs.is_shared and runs.has_long_run(update_s) for runs in all_runs)
    poll_count = is_interrupted * SHARED_RETAINED_UPDATES * update_s / poll_s
    return min(max(poll_count, RETAINED_POLL_COUNT), MAX_RETAINED_POLL_COUNT) * poll_s


def _has_changed(series: Series) -> bool:
    return any(value != series.values[0][1] for _, value in series.values)


def _parse_pair(
    members: list[Series],
    all_runs: list[Runs],
    regular_s: list[float],
    max_gbps: float,
    window: _Window,
    errors: dict[str, str],
) -> list[LabelledCounter]:
    """Return the counters that have a rate, or are too new for one. Add to ``errors``.

    ``regular_s`` has each member's last regular update interval, or 0.
    """
    default_update_s = max(regular_s) or max(runs.update_s for runs in all_runs)
    starts_s = [runs.samples[0][0] for runs in all_runs if runs.samples]
    max_update_s, min_step_count = math.inf, MIN_BURST_STEP_COUNT
    if any(runs.has_continuous_traffic for runs in all_runs):
        max_update_s, min_step_count = MAX_UPDATE_WINDOWS * window.duration_s, 1
    counters = []
    for series, runs, known_s in zip(members, all_runs, regular_s, strict=True):
        if len(runs.samples) < 2:
            continue
        time_s, value = runs.samples[-1]
        is_removed = time_s <= window.end_s - window.duration_s
        update_s = known_s or runs.update_s or max(default_update_s, runs.scrape_s)
        try:
            counter = parse_counter(runs, max_gbps, update_s, window.duration_s)
        except InputError as error:
            if not is_removed:
                errors.setdefault(str(error), f"cannot use series {series.metric}: {error}")
            continue
        if runs.is_shared and runs.has_rare_bursts(max_update_s, min_step_count):
            counter = parse_burst_counter(runs, max_gbps) or counter
        if is_removed and counter.increments:
            # It counts in a span before its removal. Its rate is unknown until a successor starts.
            time_s = max(time_s, *(t for t in starts_s if t < time_s + window.duration_s))
            counter.increments.append(Increment(time_s, math.inf, value, 0.0, is_divisible=True))
        is_new = counter.first_sample_s > max(
            min(starts_s) + counter.update_s, time_s - MAX_DELAY_UPDATES * counter.update_s
        )
        # After an outage, the series of a pair return within one scrape of each other.
        is_new |= len(runs.samples) < MIN_POINT_COUNT and not window.is_overdue(runs)
        if counter.increments or (is_new and not is_removed):
            counters.append((series.metric, counter))
    return counters


def _group_by_pair(
    all_series: Iterable[Series], mapping: LabelMapping, counts: dict[str, int]
) -> tuple[dict[tuple[int, ...], list[Series]], list[str]]:
    """Return the series by matrix index, and warnings. Add the other series to ``counts``."""
    unknown_values = defaultdict[str, set[str]](set)  # by label
    pair_series = defaultdict(list)

    @cache
    def find_index(label: str, value: str) -> int | None:
        name = normalize_cell(value)
        is_class = label == mapping.class_label
        index = mapping.class_index.get(name.lower()) if is_class else mapping.site_index.get(name)
        if index is None:
            unknown_values[label].add(value)
        return TrafficClass.DEFAULT if is_class and index is None else index

    labels = [*filter(None, (mapping.source_label, mapping.class_label, mapping.target_label))]
    for series in all_series:
        indexes = [find_index(label, series.metric.get(label, "")) for label in labels]
        pair = tuple(index for index in indexes if index is not None)
        if len(pair) < len(labels):
            counts["unknown_site"] += 1
        elif pair[0] == pair[-1]:
            counts["local"] += 1
        else:
            pair_series[pair].append(series)
    return pair_series, [
        f"label {label!r} has the unknown values {format_names(sorted(values))}, whose series "
        + ("count as class default" if label == mapping.class_label else "are ignored")
        for label, values in sorted(unknown_values.items())
    ]


def build_demands(rate_gbps: FloatArray) -> Demands:
    """Return the pairs of a matrix whose rate is not NaN."""
    index = np.nonzero(~np.isnan(rate_gbps))
    source, *pair_class, target = np.array(index, np.int32)
    traffic_class = pair_class[0].astype(np.int8) if pair_class else NO_CLASSES
    demands = Demands(source, target, rate_gbps[index], traffic_class)
    return demands.select_pairs(np.argsort(demands.pair_keys, kind="stable"))
