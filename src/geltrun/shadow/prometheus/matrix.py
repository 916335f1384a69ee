"""Convert the samples of byte counters to one traffic matrix."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.classes import NO_CLASSES
from geltrun.model.counter_rates import (
    BOUND_STEP_COUNT,
    Counters,
    Samples,
    parse_counters,
    sum_rates,
)
from geltrun.model.traffic import Demands
from geltrun.ops.formats.columns import format_names
from geltrun.shadow.prometheus.labels import LabelMapping, Labels, Pair, format_labels
from geltrun.shadow.prometheus.relabeling import join_relabeled_series
from geltrun.shadow.prometheus.replicas import select_replicas
from geltrun.shadow.prometheus.samples import WINDOW_POLL_COUNT, SampleStore, SeriesSamples

BATCH_PAIR_COUNT = 1000  # bounds the memory of one conversion
# A series is no byte counter if this many of its steps, and this fraction, are impossible.
MIN_FAULT_COUNT, MIN_FAULT_FRACTION = 4, 0.3


@dataclass(frozen=True, eq=False, repr=False)
class Measurement:
    rate_gbps: FloatArray  # of LabelMapping.shape; NaN for a pair without a rate
    held_gbps: FloatArray  # the part of each rate that no counter confirms
    series_counts: dict[str, int]  # by state
    warnings: list[str]
    errors: list[str] = field(default_factory=list)  # an example of each reason to omit traffic
    label_errors: list[str] = field(default_factory=list)  # likewise, of ambiguous labels
    sites_without_series: set[int] = field(default_factory=set)  # as their source
    is_partial: bool = False  # a store did not respond, as the first warning says

    @property
    def messages(self) -> list[str]:
        return self.warnings + self.label_errors + self.errors

    @property
    def is_empty(self) -> bool:
        return not (self.rate_gbps > 0).any()


def measure_matrix(store: SampleStore, mapping: LabelMapping, cache_s: float | None) -> Measurement:
    """Return each pair's rate: the sum over its series, without their replicas."""
    counts = dict.fromkeys(("used", "no_rate", "local", "unknown_site"), 0)
    all_series = sorted(store.list_series(), key=lambda series: len(series.values))
    pairs, warnings = mapping.find_pairs(series.labels for series in all_series)
    pair_series = defaultdict[Pair, list[SeriesSamples]](list)
    for pair, series in zip(pairs, all_series, strict=True):
        if pair and pair[0] != pair[-1]:
            pair_series[pair].append(series)
        else:
            counts["local" if pair else "unknown_site"] += not store.has_ended(series)
    for pair, members in pair_series.items():
        pair_series[pair] = join_relabeled_series(members, mapping)
    rate_gbps, held_gbps = np.full(mapping.shape, np.nan), np.zeros(mapping.shape)
    errors, label_errors, faulty_labels = dict[str, str](), dict[str, str](), list[Labels]()
    ended_after_s = WINDOW_POLL_COUNT * store.poll_s
    for index, members, samples in _generate_batches(pair_series, mapping):
        counters = parse_counters(samples, cache_s, store.now_s, ended_after_s, True)
        is_current = counters.known_until_s != np.inf
        is_used = np.ones(len(members), bool)
        for cause, is_refused in _find_causes(counters, samples).items():
            for row in np.flatnonzero(is_refused & is_used & is_current)[:1]:
                errors[cause] = f"cannot use series {format_labels(members[row].labels)}: {cause}"
            is_used &= ~is_refused
        is_faulty = _find_faulty_series(counters, samples) & is_used & is_current
        faulty_labels += (members[row].labels for row in np.flatnonzero(is_faulty))
        has_rate = is_used & is_current & ~np.isnan(counters.recent_gbps)
        counts["used"] += int(has_rate.sum())
        counts["no_rate"] += int((is_current & ~has_rate).sum())
        is_used &= select_replicas(members, counters, is_used, mapping, label_errors)
        pair_count = len(index[0])
        # An end of the span may divide a step in which traffic moved to another counter.
        is_shared = np.bincount(samples.group, is_used & (counters.max_gbps > 0), pair_count) > 1
        is_shared &= np.bincount(samples.group, is_used & (counters.min_gbps > 0), pair_count) > 0
        min_span_s = store.poll_s * np.where(is_shared, BOUND_STEP_COUNT, 1)
        gbps, held_gbps[index] = sum_rates(counters.select_rows(is_used), pair_count, min_span_s)
        is_measured = np.bincount(samples.group, is_used & is_current, pair_count) > 0
        rate_gbps[index] = np.where(is_measured, gbps, np.nan)
    if faulty_labels:
        warnings.append(
            f"skipped impossible samples of {len(faulty_labels)} series,"
            f" such as {min(map(format_labels, faulty_labels))}"
        )
    _discard_impossible_sites(rate_gbps, mapping, errors)
    all_errors = [*errors.values()], [*label_errors.values()]
    absent_sites = set(range(mapping.site_count)) - {pair[0] for pair in pair_series}
    return Measurement(rate_gbps, held_gbps, counts, warnings, *all_errors, absent_sites)


def _generate_batches(
    pair_series: dict[Pair, list[SeriesSamples]], mapping: LabelMapping
) -> Iterator[tuple[tuple[IntArray, ...], list[SeriesSamples], Samples]]:
    """Yield some pairs as an index into a matrix, their series, and those series' samples."""
    all_pairs = list(pair_series)
    for start in range(0, len(all_pairs), BATCH_PAIR_COUNT):
        pairs = all_pairs[start : start + BATCH_PAIR_COUNT]
        members = [series for pair in pairs for series in pair_series[pair]]
        values = np.full((len(members), max(len(series.values) for series in members), 2), np.nan)
        for row, series in zip(values, members, strict=True):
            row[-len(series.values) :] = series.values
        group = np.repeat(np.arange(len(pairs)), [len(pair_series[pair]) for pair in pairs])
        index = tuple(np.transpose(pairs))
        delay_s = np.array([series.clock_delay_s for series in members])
        yield (
            index,
            members,
            Samples(
                values[..., 0] + delay_s[:, None],
                values[..., 1],
                group,
                np.take(mapping.max_gbps, index[0][group]),
                np.array([series.first_sample_s for series in members]) + delay_s,
            ),
        )


def _find_faulty_series(counters: Counters, samples: Samples) -> BoolArray:
    is_number = np.isfinite(samples.byte_count) & (samples.byte_count >= 0)
    has_wrong_value = (~np.isnan(samples.time_s) & ~is_number).any(axis=1)
    fault_count = counters.decrease_count + counters.excess_count + counters.stray_count
    is_faulty: BoolArray = has_wrong_value | (fault_count > 0)
    return is_faulty


def _discard_impossible_sites(
    rate_gbps: FloatArray, mapping: LabelMapping, errors: dict[str, str]
) -> None:
    site_gbps = np.nansum(rate_gbps.reshape(mapping.site_count, -1), axis=1)
    if (is_impossible := site_gbps > mapping.max_gbps).any():
        rate_gbps[is_impossible] = np.nan
        names = mapping.list_site_names(set(np.flatnonzero(is_impossible).tolist()))
        errors["sum"] = (
            f"the series from {format_names(names)} sum to more than their site's links can send;"
            " expected --query to select each counter once, or --replica-label to name its copies"
        )


def _find_causes(counters: Counters, samples: Samples) -> dict[str, BoolArray]:
    """Return the series that are no 64-bit byte counters, by the cause."""
    min_count = np.maximum(MIN_FAULT_COUNT, MIN_FAULT_FRACTION * counters.step_count)
    drop_count = counters.decrease_count + counters.reset_count
    max_value = np.fmax.reduce(samples.byte_count, axis=1)
    return {
        "it often decreases, like a 32-bit counter that wraps; expected a 64-bit byte counter": (
            (max_value > 2**31) & (max_value < 2**32) & (drop_count > 1)
        ),
        "it often decreases, like a gauge of a rate; expected a 64-bit byte counter": (
            (counters.decrease_count >= min_count) | (2 * drop_count > counters.step_count + 2)
        ),
        "it grows faster than the links of its source can send;"
        " expected a count of bytes, and all of those links in the topology": (
            counters.excess_count >= np.minimum(min_count, np.maximum(counters.step_count, 3))
        ),
    }


def build_demands(rate_gbps: FloatArray) -> Demands:
    """Return the pairs of a matrix whose rate is not NaN."""
    index = np.nonzero(~np.isnan(rate_gbps))
    source, *pair_class, target = np.array(index, np.int32)
    traffic_class = pair_class[0].astype(np.int8) if pair_class else NO_CLASSES
    demands = Demands(source, target, rate_gbps[index], traffic_class)
    return demands.select_pairs(np.argsort(demands.pair_keys, kind="stable"))
