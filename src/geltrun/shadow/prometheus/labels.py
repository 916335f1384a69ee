"""The meaning of a series' labels: its pair, and whether it adds to another series or copies it.

Only the labels' names decide, because two routers can have equal counters.
"""

import re
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cache

from geltrun.model.classes import CLASS_COUNT, TrafficClass
from geltrun.ops.formats.columns import format_names
from geltrun.ops.formats.table import normalize_cell

# An undeclared label has a default meaning if its name matches only the first or the second.
_SUM_NAME = re.compile(
    r"router|device|headend|policy|colou?r|(?<!metrics_)path|segment|tunnel|lsp|queue|class|dscp"
    r"|interface|vrf|^if_?(name|index|descr|alias)$",
    re.IGNORECASE,
)
_REPLICA_NAME = re.compile(r"replica|poller|prometheus", re.IGNORECASE)
# Such processes may each count a part of the flow records, and IPFIX calls a router an exporter.
_COLLECTOR_NAME = re.compile(
    r"collector|exporter|shard|(^|[._])pod($|[._])|^service[._]instance[._]id$", re.IGNORECASE
)

Labels = frozenset[tuple[str, str]]
Pair = tuple[int, ...]  # an index into a matrix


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
    sum_labels: tuple[str, ...] = ()
    replica_labels: tuple[str, ...] = ()

    @property
    def shape(self) -> tuple[int, ...]:
        """Of a matrix: [source, target], or [source, class, target]."""
        return self.site_count, *([CLASS_COUNT] if self.class_label else []), self.site_count

    @property
    def pair_labels(self) -> list[str]:
        """In the order of ``shape``."""
        return [*filter(None, (self.source_label, self.class_label, self.target_label))]

    def list_site_names(self, sites: set[int]) -> list[str]:
        """Return every label value that stands for one of ``sites``."""
        return [name for name, site in self.site_index.items() if site in sites]

    def select_sum_labels(self, labels: Labels) -> Labels:
        declared = *self.pair_labels, *self.sum_labels
        return frozenset(
            (name, value)
            for name, value in labels
            if name in declared or (_is_sum_name(name) and name not in self.replica_labels)
        )

    def select_replica_labels(self, labels: Labels) -> Labels:
        return frozenset(
            (name, value)
            for name, value in labels - self.select_sum_labels(labels)
            if name in self.replica_labels or _is_replica_name(name)
        )

    def find_pairs(self, all_labels: Iterable[Labels]) -> tuple[list[Pair | None], list[str]]:
        """Return each series' pair, or None for an unknown site, and warnings."""
        unknown_values = defaultdict[str, set[str]](set)  # by label

        @cache
        def find_index(label: str, value: str) -> int:
            name, is_class = normalize_cell(value), label == self.class_label
            index = self.class_index.get(name.lower()) if is_class else self.site_index.get(name)
            if index is not None:
                return index
            unknown_values[label].add(value)
            return TrafficClass.DEFAULT if is_class else -1

        names = self.pair_labels
        pairs = [
            tuple(find_index(name, values.get(name, "")) for name in names)
            for values in map(dict, all_labels)
        ]
        return [None if -1 in pair else pair for pair in pairs], [
            f"label {label!r} has the unknown values {format_names(sorted(values))}, whose series "
            + ("count as class default" if label == self.class_label else "are ignored")
            for label, values in sorted(unknown_values.items())
        ]


@cache
def _is_sum_name(name: str) -> bool:
    is_process = _REPLICA_NAME.search(name) or _COLLECTOR_NAME.search(name)
    return bool(_SUM_NAME.search(name)) and not is_process


@cache
def _is_replica_name(name: str) -> bool:
    may_be_part = _SUM_NAME.search(name) or _COLLECTOR_NAME.search(name)
    return bool(_REPLICA_NAME.search(name)) and not may_be_part


def format_labels(labels: Labels) -> str:
    return str(dict(sorted(labels)))
