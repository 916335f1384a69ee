"""Join the series that one counter has under successive sets of labels."""

from bisect import bisect_left
from itertools import groupby, pairwise
from operator import itemgetter
from statistics import median_high

from geltrun.shadow.prometheus.client import Series
from geltrun.shadow.prometheus.counters import MAX_SCRAPE_JITTER, Samples
from geltrun.shadow.prometheus.replicas import is_collector_label

# Of the growth per scrape across a change of labels, to the largest step under one set of labels.
MAX_STEP_RATIO = 2.0

_Labels = frozenset[tuple[str, str]]


def join_relabeled_series(members: list[Series]) -> list[Series]:
    """Return one series per counter of a pair. It and its replicas have the same labels."""
    if len(members) == 1:
        return members
    joined: list[Series] = []
    new_labels: dict[_Labels, _Labels] = {}
    for series in sorted(members, key=lambda each: each.values[:1]):
        for index, earlier in enumerate(joined):
            if not (samples := _join_samples(earlier.values, series.values)):
                continue
            (old_collector, old), (collector, new) = map(_split_labels, (earlier, series))
            if old_collector == collector:
                joined[index] = Series(series.metric, samples)
                new_labels = {key: new if each == old else each for key, each in new_labels.items()}
                new_labels[old] = new
                break
        else:
            joined.append(series)
    for index, series in enumerate(joined if new_labels else ()):
        collector, labels = _split_labels(series)
        metric = dict(sorted(collector | new_labels.get(labels, labels)))
        if all(metric != each.metric for each in joined):  # A collector with both has two counters.
            joined[index] = Series(metric, series.values)
    return joined


def _split_labels(series: Series) -> tuple[_Labels, _Labels]:
    """Return the labels of the collector, and those of the counter."""
    labels = frozenset(series.metric.items())
    collector_labels = frozenset(each for each in labels if is_collector_label(each[0]))
    return collector_labels, labels - collector_labels


def _join_samples(earlier: Samples, later: Samples) -> list[tuple[float, float]]:
    """Return [] unless the two are never scraped together, and continue each other's values."""
    if not (earlier and later):
        return []
    if len(later) > 2:  # The usual case needs no merge.
        index = bisect_left(earlier, later[1])
        if 0 < index < len(earlier) and later[0] <= earlier[index - 1] < earlier[index] < later[2]:
            return []
    samples = sorted((*each, side) for side, part in enumerate((earlier, later)) for each in part)
    segments = [list(group) for _, group in groupby(samples, itemgetter(2))]
    steps = [(b[0] - a[0], b[1] - a[1]) for segment in segments for a, b in pairwise(segment)]
    if not steps or any(len(a) == len(b) == 1 for a, b in pairwise(segments[1:-1])):
        return []
    scrape_s = median_high(duration_s for duration_s, _ in steps)
    max_bytes = MAX_STEP_RATIO * max(byte_count for _, byte_count in steps)
    for (*_, before), (after, *_) in zip(segments, segments[2:], strict=False):
        if after[0] - before[0] <= MAX_SCRAPE_JITTER * scrape_s:
            return []  # One missed no scrape while the other had a sample.
    for (*_, before), (after, *_) in pairwise(segments):
        elapsed_s = max(after[0] - before[0], scrape_s)
        if not 0 <= (after[1] - before[1]) * scrape_s <= max_bytes * elapsed_s:
            return []
    # New labels may shift the scrapes, and a very short step has an inexact rate.
    spaced = [a[:2] for a, b in pairwise(samples) if a[2] == b[2] or b[0] - a[0] >= scrape_s / 2]
    return [*spaced, samples[-1][:2]]
