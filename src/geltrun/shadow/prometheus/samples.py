"""The recent samples of each series, accumulated from queries of a few polls each."""

import math
from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.shadow.prometheus.client import Series
from geltrun.shadow.prometheus.labels import Labels

# In poll intervals: the window of a query. A series without a new sample for so long has ended.
WINDOW_POLL_COUNT = 12
# A series keeps the samples of the last window and of its last changes, up to an age in polls.
RETAINED_CHANGE_COUNT, RETAINED_POLL_COUNT = 24, 144
RETAINED_CHANGE_POLL_COUNT = 2 * RETAINED_POLL_COUNT  # the age of the two samples at a change
# A series has a late clock if its new samples precede the previous poll by this many polls.
MAX_DELAY_POLL_COUNT = 1.0


@dataclass(eq=False)
class SeriesSamples:
    labels: Labels
    values: FloatArray  # [sample, (time, value)], oldest first
    first_sample_s: float
    clock_delay_s: float = 0.0  # by which new samples are late; see MAX_DELAY_POLL_COUNT

    @property
    def last_sample_s(self) -> float:
        return float(self.values[-1, 0])


class SampleStore:
    def __init__(self, poll_s: float) -> None:
        self.poll_s = poll_s
        self._series: dict[Labels, SeriesSamples] = {}
        self.now_s = -math.inf  # on the samples' clock

    def add_poll(self, all_series: Iterable[Series]) -> list[SeriesSamples]:
        """Return the series that have a new sample. A series may occur repeatedly, oldest first."""
        previous_s = {labels: series.last_sample_s for labels, series in self._series.items()}
        for result in all_series:
            if result.values:
                self._add_samples(frozenset(result.metric.items()), np.array(result.values, float))
        updated = [
            series
            for labels, series in self._series.items()
            if series.last_sample_s > previous_s.get(labels, -math.inf)
        ]
        last_sample_s = max((series.last_sample_s for series in updated), default=-math.inf)
        late_s = self.now_s - MAX_DELAY_POLL_COUNT * self.poll_s
        self.now_s = last_sample_s if last_sample_s > self.now_s else self.now_s + self.poll_s
        for series in updated:
            if series.labels in previous_s:
                delay_s = self.now_s - series.last_sample_s
                series.clock_delay_s = delay_s * (series.last_sample_s < late_s)
            self._discard_old_samples(series)
        self._series = {
            labels: series
            for labels, series in self._series.items()
            if not self.has_ended(series, RETAINED_POLL_COUNT)
        }
        return updated

    def list_series(self) -> list[SeriesSamples]:
        """An ended series still counts in a span before its end."""
        return list(self._series.values())

    def has_ended(self, series: SeriesSamples, poll_count: float = WINDOW_POLL_COUNT) -> bool:
        return self.now_s - series.last_sample_s - series.clock_delay_s > poll_count * self.poll_s

    def _add_samples(self, labels: Labels, values: FloatArray) -> None:
        series = self._series.setdefault(labels, SeriesSamples(labels, values, values[0, 0]))
        if values[-1, 0] >= series.last_sample_s:
            earlier_count = np.searchsorted(series.values[:, 0], values[0, 0])
            series.values = np.concatenate([series.values[:earlier_count], values])

    def _discard_old_samples(self, series: SeriesSamples) -> None:
        time_s, value = series.values.T
        index = np.flatnonzero(value[1:] != value[:-1])  # of the sample before each change
        change_s = time_s[index]
        since_s = time_s[-1] - RETAINED_POLL_COUNT * self.poll_s
        if len(change_s) >= RETAINED_CHANGE_COUNT:
            window_start_s = time_s[-1] - WINDOW_POLL_COUNT * self.poll_s
            since_s = max(since_s, min(change_s[-RETAINED_CHANGE_COUNT], window_start_s))
        is_retained = time_s >= since_s
        if len(change_s) < RETAINED_CHANGE_COUNT:
            # Older changes still give the update interval after a stall or a pause.
            is_recent = change_s >= time_s[-1] - RETAINED_CHANGE_POLL_COUNT * self.poll_s
            first_index = np.append(0, index + 1)[:-1]  # of the value before each change
            is_retained[np.stack([first_index, index, index + 1])[:, is_recent]] = True
        series.values = series.values[is_retained]
