"""Samples that are older than the window of a query."""

from collections.abc import Iterable

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.shadow.prometheus.client import Series

_Labels = frozenset[tuple[str, str]]


class RetainedSamples:
    def __init__(self, all_series: Iterable[Series] = ()) -> None:
        self._samples: dict[_Labels, FloatArray] = {}  # [sample, (time, value)]
        for series in all_series:
            if series.values:
                self._samples[frozenset(series.metric.items())] = np.array(series.values)

    def extend_series(self, all_series: Iterable[Series]) -> list[Series]:
        """Return ``all_series`` with their earlier samples, and the retained series they lack."""
        remaining, extended = dict(self._samples), []
        for series in all_series:
            samples = remaining.pop(frozenset(series.metric.items()), None) if remaining else None
            if samples is None:
                extended.append(series)
            else:
                first_s = series.values[0][0] if series.values else np.inf
                earlier = _list_samples(samples[samples[:, 0] < first_s])
                extended.append(Series(series.metric, earlier + series.values))
        return extended + [
            Series(dict(key), _list_samples(each)) for key, each in remaining.items()
        ]


def _list_samples(samples: FloatArray) -> list[tuple[float, float]]:
    return list(zip(*samples.T.tolist(), strict=True))
