"""Collect the rates of a traffic file one by one, and build its series."""

import logging
import math
from array import array
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from zlib import crc32

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.classes import CLASS_NAMES, NO_CLASSES, TrafficClass
from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_RATE_GBPS, MAX_TIME_S, check_traffic_size
from geltrun.model.traffic import TrafficSeries, compute_pair_keys, split_pair_keys
from geltrun.ops.formats import polls, repeated_polls
from geltrun.ops.formats.blank_rates import fill_blank_rates
from geltrun.ops.formats.columns import format_names, log_count
from geltrun.ops.formats.poll_intervals import assign_fixed_rows, infer_rows
from geltrun.ops.formats.table import fold_spelling
from geltrun.ops.formats.topology_csv import index_names

MAX_FLOAT64_RATE_COUNT = 2**24  # a larger series is float32
REPEATED_ROW_MODES = ("sum", "once")
ABSENT_RATE_MODES = ("zero", "interpolate")
MIN_INTERVAL_S = 1e-3

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class PollOptions:
    """What an ambiguous traffic file means. For None, that is inferred or the file is refused."""

    interval_s: float | None = None  # a pair's rows within one interval are summed
    repeated_rows: str | None = None  # one of REPEATED_ROW_MODES
    absent_rates: str | None = None  # one of ABSENT_RATE_MODES

    def __post_init__(self) -> None:
        if self.interval_s is not None and not MIN_INTERVAL_S <= self.interval_s <= MAX_TIME_S:
            expected = f"{MIN_INTERVAL_S:g} to {MAX_TIME_S:g}"
            raise InputError(f"the traffic's interval_s is {self.interval_s}; expected {expected}")
        for name, modes in (
            ("repeated_rows", REPEATED_ROW_MODES),
            ("absent_rates", ABSENT_RATE_MODES),
        ):
            if (mode := getattr(self, name)) not in (None, *modes):
                raise InputError(f"{name} is {mode!r}; expected {' or '.join(modes)}")


def index_class_labels(class_mapping: Mapping[str, str]) -> dict[str, int]:
    """Return the class of each label in lower case. A class's name is also a label."""
    class_index = index_names(CLASS_NAMES)
    for label, name in class_mapping.items():
        if name not in CLASS_NAMES:
            raise InputError(f"{label!r} maps to {name!r}; expected {', '.join(CLASS_NAMES)}")
        class_index[label.lower()] = CLASS_NAMES.index(name)
    return class_index


class TrafficSamples:
    def __init__(
        self,
        path: Path,
        site_names: Sequence[str],
        class_mapping: Mapping[str, str],
        options: PollOptions,
    ) -> None:
        self._path, self._options = path, options
        self._site_index = index_names(site_names)
        self._spelling_sites = defaultdict(list)
        for site, name in enumerate(site_names):
            self._spelling_sites[fold_spelling(name)].append(site)
        self._class_index = index_class_labels(class_mapping)
        self._indexes = array("i")  # source, target and class of each sample
        self._values = array("d")  # time and rate of each sample
        self._tags = array("i")  # a hash of each sample's ignored columns
        self._routers = array("i")  # a hash of those that name a router
        self.may_name_pollers = False  # the headers of those columns also suit a poller
        self._unknown_sites: set[str] = set()
        self._unknown_classes: set[str] = set()
        self._skipped_gbps = 0.0

    def add_rate(
        self,
        source: str,
        target: str,
        rate_gbps: float,
        time_s: float = 0.0,
        label: str = "",
        ignored_text: str = "",
        router_text: str = "",
    ) -> None:
        """``rate_gbps`` is NaN for a blank rate, and ``label`` is the file's name of the class."""
        ends = self.find_site(source), self.find_site(target)
        if -1 in ends:
            names = zip((source, target), ends, strict=True)
            self._unknown_sites.update(name for name, site in names if site < 0)
            self._skipped_gbps += 0.0 if math.isnan(rate_gbps) else rate_gbps
            return
        if label and label.lower() not in self._class_index:
            self._unknown_classes.add(label)
        self._indexes.extend((*ends, self._class_index.get(label.lower(), TrafficClass.DEFAULT)))
        self._values.extend((time_s, rate_gbps))
        self._tags.append(crc32(ignored_text.encode()) >> 1)
        self._routers.append(crc32(router_text.encode()) >> 1)

    def find_site(self, name: str) -> int:
        """Return the site with this name, or the only one with a variant of it, or -1."""
        if name in self._site_index:
            return self._site_index[name]
        sites = self._spelling_sites.get(fold_spelling(name), [])
        return sites[0] if len(sites) == 1 else -1

    def build_series(
        self, default_interval_s: float, has_local_times: bool = False, is_volume: bool = False
    ) -> TrafficSeries:
        """Allocate the dense rates only once, because they can be far larger than the file."""
        indexes = np.asarray(self._indexes).reshape(-1, 3)
        time_s, sample_gbps = np.asarray(self._values).reshape(-1, 2).T
        self._report_unknown_names(len(np.unique(indexes[:, :2])), float(np.nansum(sample_gbps)))
        if np.isnan(sample_gbps).all():
            raise InputError(f"{self._path} has no rows of traffic with a rate")
        keys, pair = np.unique(compute_pair_keys(*indexes.T), return_inverse=True)
        row, interval_s = self._assign_rows(time_s, pair, sample_gbps, default_interval_s)
        shape = int(row.max()) + 1, len(keys)
        check_traffic_size(self._path, *shape)
        if has_local_times:
            polls.check_local_times(self._path, time_s, row, pair)
        tag = np.asarray(self._tags)
        if self._options.repeated_rows != "sum":
            router = indexes[:, 0].astype(np.int64) * 2**31 + self._routers
            kept = self._select_distinct_samples(time_s, row, pair, sample_gbps, router, is_volume)
            row, pair, tag, sample_gbps = row[kept], pair[kept], tag[kept], sample_gbps[kept]

        blank_count = np.isnan(sample_gbps).sum()
        sample_gbps = fill_blank_rates(sample_gbps, row, pair, tag)
        message = "blank rates are interpolated from their router's other rates, or 0 without any"
        log_count(self._path, blank_count - np.isnan(sample_gbps).sum(), message)
        cells, sample_cell = np.unique(row * len(keys) + pair, return_inverse=True)
        cell_gbps = np.bincount(sample_cell, np.nan_to_num(sample_gbps))
        if cell_gbps.max() > MAX_RATE_GBPS:
            raise InputError(f"{self._path}: a pair's rates sum to over {MAX_RATE_GBPS:g} Gbps")
        is_large = math.prod(shape) > MAX_FLOAT64_RATE_COUNT
        rate_gbps = np.zeros(shape, np.float32 if is_large else np.float64)
        rate_gbps.flat[cells] = cell_gbps
        polled_rows, sample_count = np.unique(row), np.bincount(sample_cell)
        source, target, pair_class = split_pair_keys(keys)
        if self._options.absent_rates == "zero":
            polled_rows = np.arange(shape[0])
        if is_volume:
            polls.check_bin_lengths(self._path, polled_rows, interval_s)
        missed_cells = self._find_missed_cells(cells, polled_rows, source, interval_s, is_volume)
        incomplete_cells = polls.find_incomplete_cells(cells, sample_count, polled_rows, len(keys))
        if self._options.absent_rates == "zero":
            incomplete_cells = cells[:0]
        rate_count = np.bincount(sample_cell, ~np.isnan(sample_gbps))
        partial_cells = cells[(rate_count > 0) & (rate_count < sample_count)]
        long_cells = polls.find_long_gaps(partial_cells, len(keys))
        log_count(self._path, len(long_cells), "sums lack a blank rate, whose router is unknown")
        blank_cells = np.setdiff1d(cells[rate_count < sample_count], long_cells)
        gap_cells = np.concatenate([missed_cells, incomplete_cells, blank_cells])
        polls.interpolate_gaps(self._path, rate_gbps, polled_rows, np.unique(gap_cells))
        idle_count = len(polled_rows) * len(keys) - len(cells) - len(missed_cells)
        log_count(
            self._path, len(pair) - len(cells), "rows repeat a pair and are added to its rate"
        )
        log_count(self._path, idle_count, "rates are absent at their time and are 0")
        classes = pair_class if np.any(pair_class != TrafficClass.DEFAULT) else NO_CLASSES
        return TrafficSeries(source, target, rate_gbps, float(time_s.min()), interval_s, classes)

    def _select_distinct_samples(
        self,
        time_s: FloatArray,
        row: IntArray,
        pair: IntArray,
        sample_gbps: FloatArray,
        router: IntArray,
        is_volume: bool,
    ) -> IntArray:
        kept, tag = np.arange(len(pair)), np.asarray(self._tags)
        is_forced = self._options.repeated_rows == "once"

        def get_columns() -> tuple[FloatArray, IntArray, IntArray, FloatArray, IntArray]:
            return time_s[kept], row[kept], pair[kept], sample_gbps[kept], tag[kept]

        kept = kept[~repeated_polls.find_repeated_samples(self._path, *get_columns(), is_forced)]
        is_repeated = repeated_polls.find_repeated_router_samples(
            self._path, *get_columns(), router[kept], is_forced
        )
        kept = kept[~is_repeated]
        if not is_volume:
            name = np.asarray(self._routers)[kept]
            kept = kept[~repeated_polls.find_retried_samples(*get_columns(), name)]
        message = "rows repeat a whole poll, as where two exports overlap, and are left out"
        log_count(self._path, len(pair) - len(kept), message)
        return kept

    def _assign_rows(
        self, time_s: FloatArray, pair: IntArray, sample_gbps: FloatArray, default_interval_s: float
    ) -> tuple[IntArray, float]:
        router = np.asarray(self._routers)
        if interval_s := self._options.interval_s:
            return assign_fixed_rows(time_s, pair, router, interval_s), interval_s
        # A name that belongs to one of several sources is a router's.
        source = np.asarray(self._indexes)[::3].astype(np.int64)
        may_be_poller = self.may_name_pollers and bool(
            not np.ptp(source) or len(np.unique(source * 2**31 + router)) > len(np.unique(router))
        )
        return infer_rows(
            self._path, time_s, pair, router, sample_gbps, default_interval_s, may_be_poller
        )

    def _find_missed_cells(
        self,
        cells: IntArray,
        polled_rows: IntArray,
        source: IntArray,
        interval_s: float,
        is_volume: bool,
    ) -> IntArray:
        """Return the absent cells to interpolate. ``source`` is [pair]."""
        pair_count, mode = len(source), self._options.absent_rates
        if mode == "zero":
            return cells[:0]
        is_complete = len(cells) == len(polled_rows) * pair_count
        if (
            (is_volume or not mode)
            and not is_complete
            and (count := polls.count_periodic_pairs(cells, polled_rows, source))
        ):
            advice = "export bins of one length" if is_volume else "pass --absent-rates interpolate"
            raise InputError(
                f"{self._path}: {count} pairs have rows less often than every {interval_s:g} s; "
                f"{advice} if they are polled less often, or pass --absent-rates zero if they are "
                "idle between their rows"
            )
        if mode:
            return np.setdiff1d(polled_rows[:, None] * pair_count + np.arange(pair_count), cells)
        return polls.find_missed_cells(cells, polled_rows, pair_count)

    def _report_unknown_names(self, known_site_count: int, total_gbps: float) -> None:
        site_names = format_names(sorted(self._unknown_sites))
        if len(self._unknown_sites) > known_site_count:
            raise InputError(f"{self._path}: most sites are not in the topology: {site_names}")
        if site_names:
            logger.warning(
                "%s: leaving out %.3g%% of the traffic, whose sites are not in the topology: %s",
                self._path,
                100 * self._skipped_gbps / (total_gbps + self._skipped_gbps or 1.0),
                site_names,
            )
        if self._unknown_classes:
            logger.warning(
                "%s: the classes %s count as default; --traffic-class LABEL=CLASS maps them",
                self._path,
                format_names(sorted(self._unknown_classes)),
            )
