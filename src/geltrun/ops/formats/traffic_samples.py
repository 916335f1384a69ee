"""Collect the rates of a traffic file one by one, and build its series."""

import logging
import math
from array import array
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import replace
from pathlib import Path
from zlib import crc32

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.classes import CLASS_NAMES, NO_CLASSES, TrafficClass
from geltrun.model.errors import InputError
from geltrun.model.spelling import fold_spelling
from geltrun.model.topology import Topology
from geltrun.model.traffic import TrafficSeries, compute_pair_keys, split_pair_keys
from geltrun.ops.formats.columns import format_names
from geltrun.ops.formats.poll_matrix import FileLayout, PollMatrix, PollOptions, Samples
from geltrun.ops.formats.topology_csv import index_names

logger = logging.getLogger(__name__)


def index_class_labels(class_mapping: Mapping[str, str]) -> dict[str, int]:
    """Return the class of each label in lower case. A class's name is also a label."""
    class_index = index_names(CLASS_NAMES)
    for label, name in class_mapping.items():
        if not isinstance(label, str):
            raise InputError(f"the label {label!r} of a class is no string")
        if name not in CLASS_NAMES:
            raise InputError(f"{label!r} maps to {name!r}; expected {', '.join(CLASS_NAMES)}")
        class_index[label.lower()] = CLASS_NAMES.index(name)
    return class_index


class TrafficSamples:
    def __init__(
        self,
        path: Path,
        topology: Topology,
        class_mapping: Mapping[str, str],
        options: PollOptions,
        site_names: Sequence[str] = (),
    ) -> None:
        """``site_names`` are the file's names of the sites, if they are not the topology's."""
        self._path, self._topology, self._options = path, topology, options
        site_names = site_names or topology.site_names
        self._site_index = index_names(site_names)
        self._spelling_sites = defaultdict(list)
        for site, name in enumerate(site_names):
            self._spelling_sites[fold_spelling(name)].append(site)
        self._class_index = index_class_labels(class_mapping)
        self._indexes = array("i")  # source, target, class, router and host of each sample
        self._values = array("d")  # time and rate of each sample
        self._tags = array("I")  # a hash of each sample's ignored columns
        self._name_index: dict[tuple[str, ...], int] = {(): 0}  # of routers and hosts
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
        router: tuple[str, ...] = (),
        host: tuple[str, ...] = (),
        ignored_text: str = "",
    ) -> None:
        """``rate_gbps`` is NaN for a blank rate, and ``label`` is the file's name of the class.

        ``router`` and ``host`` are the cells that name a series; a host may also be a poller.
        """
        ends = self.find_site(source), self.find_site(target)
        if -1 in ends:
            names = zip((source, target), ends, strict=True)
            self._unknown_sites.update(name for name, site in names if site < 0)
            self._skipped_gbps += 0.0 if math.isnan(rate_gbps) else rate_gbps
            return
        if label and label.lower() not in self._class_index:
            self._unknown_classes.add(label)
        index = self._name_index
        self._indexes.extend((*ends, self._class_index.get(label.lower(), TrafficClass.DEFAULT)))
        self._indexes.append(index.setdefault((*router, label.lower()), len(index)))
        self._indexes.append(index.setdefault(host, len(index)))
        self._values.extend((time_s, rate_gbps))
        self._tags.append(crc32(ignored_text.encode()))

    def find_site(self, name: str) -> int:
        """Return the site with this name, or the only one with a variant of it, or -1."""
        if name in self._site_index:
            return self._site_index[name]
        sites = self._spelling_sites.get(fold_spelling(name), [])
        return sites[0] if len(sites) == 1 else -1

    def build_series(self, default_interval_s: float, layout: FileLayout) -> TrafficSeries:
        indexes = np.asarray(self._indexes).reshape(-1, 5)
        time_s, value = np.asarray(self._values).reshape(-1, 2).T
        self._report_unknown_names(len(np.unique(indexes[:, :2])), float(np.nansum(value)))
        if np.isnan(value).all():
            raise InputError(f"{self._path} has no rows of traffic with a rate")
        keys, pair = np.unique(compute_pair_keys(*indexes.T[:3]), return_inverse=True)
        source, target, pair_class = split_pair_keys(keys)
        series = _combine_indexes(pair, indexes[:, 3])
        if self._are_hosts_routers(indexes[:, 4], series, source[pair], time_s):
            series = _combine_indexes(series, indexes[:, 4])
            layout = replace(layout, has_router_column=True)
        series_pair = np.zeros(series.max() + 1, np.int64)
        series_pair[series] = pair
        names = self._topology.site_names

        def describe_pair(index: int) -> str:
            return f"from {names[source[index]]} to {names[target[index]]}"

        capacity_gbps = self._compute_pair_capacity(source, target)
        samples = Samples(
            time_s,
            series,
            value,
            np.asarray(self._tags),
            series_pair,
            source,
            capacity_gbps,
            describe_pair,
        )
        matrix = PollMatrix(self._path, samples, layout, self._options)
        rate_gbps, interval_s = matrix.build_rates(default_interval_s)
        classes = pair_class if np.any(pair_class != TrafficClass.DEFAULT) else NO_CLASSES
        return TrafficSeries(source, target, rate_gbps, float(time_s.min()), interval_s, classes)

    def _are_hosts_routers(
        self, host: IntArray, series: IntArray, source: IntArray, time_s: FloatArray
    ) -> bool:
        """A host that reports only one of several sources is a router. Others may be pollers."""
        if not host.any():
            return False
        if np.ptp(source) and _combine_indexes(host, source).max() < len(np.unique(host)):
            return True
        has_several_hosts = _combine_indexes(series, host).max() > series.max()
        options = self._options
        if has_several_hosts and time_s.any() and not (options.interval_s or options.repeated_rows):
            raise InputError(
                f"{self._path}: a pair has several hosts; pass --traffic-column router=HEADER if "
                "they are routers, whose rates add up, or --repeated-rows once if they are pollers"
            )
        return False

    def _compute_pair_capacity(self, source: IntArray, target: IntArray) -> FloatArray:
        """Return the most that each pair's sites can send and receive; infinite if unknown."""
        topology = self._topology
        long_haul_gbps = topology.compute_arc_capacity() * topology.is_long_haul
        out_gbps, in_gbps = (
            np.bincount(topology.router_site[router], long_haul_gbps, topology.site_count)
            for router in (topology.arc_tail, topology.arc_head)
        )
        capacity_gbps = np.minimum(out_gbps[source], in_gbps[target])
        return np.where((capacity_gbps > 0) & (source != target), capacity_gbps, np.inf)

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


def _combine_indexes(first: IntArray, second: IntArray) -> IntArray:
    """Return consecutive indexes for the distinct pairs of values."""
    return np.unique(first.astype(np.int64) * 2**31 + second, return_inverse=True)[1]
