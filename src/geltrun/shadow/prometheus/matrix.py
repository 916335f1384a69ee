"""Convert the samples of byte counters to one traffic matrix."""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import cache
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.classes import CLASS_COUNT, NO_CLASSES, TrafficClass
from geltrun.model.limits import MAX_RATE_GBPS
from geltrun.model.traffic import BYTES_PER_GIGABIT, Demands
from geltrun.ops.formats.columns import format_names
from geltrun.ops.formats.table import normalize_cell
from geltrun.shadow.prometheus.client import Series


@dataclass(frozen=True)
class LabelMapping:
    source_label: str
    target_label: str
    class_label: str | None
    site_count: int
    site_index: dict[str, int]  # by label value
    class_index: dict[str, int]  # by label value in lower case

    @property
    def shape(self) -> tuple[int, ...]:
        """Of a matrix: [source, target], or [source, class, target]."""
        return self.site_count, *([CLASS_COUNT] if self.class_label else []), self.site_count


@dataclass(frozen=True, eq=False, repr=False)
class Measurement:
    rate_gbps: FloatArray  # of LabelMapping.shape; NaN for a pair without a rate
    series_counts: dict[str, int]  # by "used", "no_rate", "local" and "unknown_site"
    warnings: tuple[str, ...]

    @property
    def is_empty(self) -> bool:
        return bool(np.isnan(self.rate_gbps).all())


class _SeriesRate(NamedTuple):
    first_time_s: float
    last_time_s: float
    rate_gbps: float


def measure_matrix(
    all_series: Iterable[Series], mapping: LabelMapping, span_s: float
) -> Measurement:
    """Return each pair's rate over the last ``span_s``: the sum of the rates of its series."""
    counts = {"used": 0, "no_rate": 0, "local": 0, "unknown_site": 0}
    unknown_values = defaultdict[str, set[str]](set)  # by label
    pair_rates = defaultdict[tuple[int, ...], list[_SeriesRate]](list)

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
        elif math.isnan(series_gbps := compute_rate(series.values, span_s)):
            counts["no_rate"] += 1
        else:
            counts["used"] += 1
            times_s = series.values[0][0], series.values[-1][0]
            pair_rates[pair].append(_SeriesRate(*times_s, series_gbps))
    rate_gbps = np.full(mapping.shape, np.nan)
    for pair, rates in pair_rates.items():
        # A series that ended before another began is the same counter, with its earlier labels.
        start_s = max(rates).first_time_s
        rate_gbps[pair] = sum(each.rate_gbps for each in rates if each.last_time_s >= start_s)
    rate_gbps[rate_gbps >= MAX_RATE_GBPS] = np.nan
    warnings = tuple(
        f"label {label!r} has the unknown values {format_names(sorted(values))}, whose series "
        + ("count as class default" if label == mapping.class_label else "are ignored")
        for label, values in sorted(unknown_values.items())
    )
    return Measurement(rate_gbps, counts, warnings)


def compute_rate(samples: Sequence[tuple[float, float]], span_s: float) -> float:
    """Return the Gbps over the newest valid increments that cover ``span_s``; NaN without any.

    A decrease is a reset, a wrap or a stray value. The increments on both sides of it are invalid
    too, because one of them has the stray value as its other end. So is an increment from 0.
    """
    byte_count = duration_s = 0.0
    for index in range(len(samples) - 1, 0, -1):
        (start_s, start), (end_s, end) = samples[index - 1 : index + 1]
        before = samples[index - 2][1] if index > 1 else 0.0
        after = samples[index + 1][1] if index + 1 < len(samples) else end
        if 0 <= before <= start <= end <= after < math.inf and (start > 0 or end == 0):
            byte_count, duration_s = byte_count + end - start, duration_s + (end_s - start_s)
            if duration_s + (end_s - start_s) / 2 >= span_s:
                break
    return byte_count / (duration_s * BYTES_PER_GIGABIT) if duration_s > 0 else math.nan


def build_demands(rate_gbps: FloatArray) -> Demands:
    """Return the pairs of a matrix whose rate is not NaN."""
    index = np.nonzero(~np.isnan(rate_gbps))
    source, *pair_class, target = np.array(index, np.int32)
    traffic_class = pair_class[0].astype(np.int8) if pair_class else NO_CLASSES
    return Demands(source, target, rate_gbps[index], traffic_class)
