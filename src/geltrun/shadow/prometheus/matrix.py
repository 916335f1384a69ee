"""Convert the samples of byte counters to one traffic matrix."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cache
from operator import attrgetter

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.classes import CLASS_COUNT, NO_CLASSES, TrafficClass
from geltrun.model.errors import InputError
from geltrun.model.traffic import Demands
from geltrun.ops.formats.columns import format_names
from geltrun.ops.formats.table import normalize_cell
from geltrun.shadow.prometheus.client import Series
from geltrun.shadow.prometheus.counters import ByteCounter, parse_counter, sum_rates

# Counters that repeat values are negligible if they grow by less, in polls of the total traffic.
MIN_SLOW_GROWTH_POLLS = 0.01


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
    has_slow_counters: bool

    @property
    def is_empty(self) -> bool:
        return not (self.rate_gbps > 0).any()


def measure_matrix(
    all_series: Iterable[Series], mapping: LabelMapping, span_s: float
) -> Measurement:
    """Return each pair's rate over ``span_s``: the sum over its series, without their replicas."""
    counts = dict.fromkeys(("used", "no_rate", "local", "unknown_site"), 0)
    pair_series, warnings = _group_by_pair(all_series, mapping, counts)
    rate_gbps, errors, slow_gigabits = np.full(mapping.shape, np.nan), dict[str, str](), 0.0
    for pair, members in pair_series.items():
        replicas = defaultdict[object, list[ByteCounter]](list)
        for series in members:
            try:
                counter = parse_counter(series.values, mapping.max_gbps[pair[0]])
            except InputError as error:
                errors.setdefault(str(error), f"cannot use series {series.metric}: {error}")
                counter = ByteCounter([])
            counts["used" if counter.increments else "no_rate"] += 1
            slow_gigabits += counter.growth_gigabits if counter.min_span_s else 0.0
            if counter.increments:
                labels = (label for label in series.metric.items() if "replica" not in label[0])
                replicas[frozenset(labels)].append(counter)
        if newest := [max(each, key=attrgetter("end_s")) for each in replicas.values()]:
            rate_gbps[pair] = sum_rates(newest, span_s)
    site_gbps = np.nansum(rate_gbps.reshape(mapping.site_count, -1), axis=1)
    if (is_impossible := site_gbps > mapping.max_gbps).any():
        rate_gbps[is_impossible] = np.nan
        names = [name for name, site in mapping.site_index.items() if is_impossible[site]]
        errors["sum"] = (
            f"the series from {format_names(names)} sum to more than their site's links can send;"
            " expected --query to select each counter once"
        )
    has_slow_counters = slow_gigabits > MIN_SLOW_GROWTH_POLLS * span_s * site_gbps.sum()
    return Measurement(rate_gbps, counts, warnings, list(errors.values()), has_slow_counters)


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
