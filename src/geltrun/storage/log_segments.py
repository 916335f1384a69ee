"""The files of one event log: ``NAME.events``, then ``NAME.events.1``, ``NAME.events.2``, ..."""

import os
import time
from collections import defaultdict
from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path

DEFAULT_RETAINED_MIB = 256
RETAINED_SEGMENT_COUNT = 16
MTIME_RESOLUTION_S = 2.0


@dataclass(frozen=True)
class Retention:
    """Segment 0 holds at least the events until ``permanent_until_s``, and is never deleted."""

    permanent_until_s: float
    max_bytes: int  # of all later segments together

    @property
    def segment_bytes(self) -> int:
        return self.max_bytes // RETAINED_SEGMENT_COUNT


def get_segment_path(path: Path, index: int) -> Path:
    return path.with_name(f"{path.name}.{index}") if index else path


def list_segment_indexes(path: Path) -> list[int]:
    """Return 0 and the indexes of the later segments that exist, in ascending order."""
    try:
        modified_at_s = path.parent.stat().st_mtime
        # A reader asks once per node. A recent modification time can hide a second modification.
        is_settled = modified_at_s < time.time() - MTIME_RESOLUTION_S
        list_directory = _list_directory if is_settled else _list_directory.__wrapped__
        return sorted({0, *list_directory(path.parent, modified_at_s)[path.name]})
    except (FileNotFoundError, NotADirectoryError, PermissionError):
        return [0]


@lru_cache(maxsize=2)
def _list_directory(directory: Path, _modified_at_s: float) -> dict[str, list[int]]:
    """Return the indexes of the later segments, by the name of the first."""
    indexes = defaultdict(list)
    for name in os.listdir(directory):  # noqa: PTH208 (a Path per file takes much longer)
        first_name, _, suffix = name.rpartition(".")
        if suffix.isdecimal():
            indexes[first_name].append(int(suffix))
    return indexes


def delete_old_segments(path: Path, newest_index: int) -> None:
    for index in list_segment_indexes(path):
        if 0 < index <= newest_index - RETAINED_SEGMENT_COUNT:
            get_segment_path(path, index).unlink(missing_ok=True)
