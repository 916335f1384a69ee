"""Join the series that one counter has under successive sets of labels."""

from dataclasses import replace

import numpy as np

from geltrun.model.counter_rates import IDLE_UPDATES, MAX_SAMPLE_JITTER
from geltrun.shadow.prometheus.labels import LabelMapping
from geltrun.shadow.prometheus.samples import SeriesSamples


def join_relabeled_series(
    members: list[SeriesSamples], mapping: LabelMapping
) -> list[SeriesSamples]:
    """Return one series per counter and replica of a pair, with its newest labels."""
    if len(members) == 1:
        return members
    joined: list[SeriesSamples] = []
    for series in sorted(members, key=lambda each: each.first_sample_s):
        for index, earlier in enumerate(joined):
            if _is_continuation(earlier, series, mapping):
                values = np.concatenate([earlier.values, series.values])
                newest = max(earlier, series, key=lambda each: each.last_sample_s)
                joined[index] = replace(
                    newest,
                    values=values[np.argsort(values[:, 0])],
                    first_sample_s=min(earlier.first_sample_s, series.first_sample_s),
                )
                break
        else:
            joined.append(series)
    return joined


def _is_continuation(earlier: SeriesSamples, later: SeriesSamples, mapping: LabelMapping) -> bool:
    """Return whether ``later`` follows ``earlier`` or fills a gap in it, with the next values."""
    count = int(np.searchsorted(earlier.values[:, 0], later.first_sample_s))
    before, after = earlier.values[:count], earlier.values[count:]
    if len(before) < 2 or (len(after) and after[0, 0] <= later.last_sample_s):
        return False
    if mapping.select_replica_labels(earlier.labels) != mapping.select_replica_labels(later.labels):
        return False
    step_s, step_bytes = np.diff(before, axis=0).T
    gap_s, gap_bytes = later.values[0] - before[-1]
    if len(after) and after[0, 0] - before[-1, 0] < MAX_SAMPLE_JITTER * step_s[-1]:
        return False  # ``earlier`` missed no scrape
    # A stall may end with the change of labels.
    step_count = IDLE_UPDATES + gap_s / np.median(step_s)
    return bool(0 <= gap_bytes <= step_count * np.fmax.reduce(step_bytes))
