"""The files of one event log: ``NAME.events``, then ``NAME.events.1``, ``NAME.events.2``, ..."""

import os
from dataclasses import dataclass
from pathlib import Path

DEFAULT_RETAINED_MIB = 256
RETAINED_SEGMENT_COUNT = 16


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
    prefix = f"{path.name}."
    try:
        # A reader lists one directory once per node.
        names = os.listdir(path.parent)  # noqa: PTH208 (a Path per file takes much longer)
    except (FileNotFoundError, NotADirectoryError, PermissionError):
        return [0]
    suffixes = (name.removeprefix(prefix) for name in names if name.startswith(prefix))
    return sorted({0, *(int(suffix) for suffix in suffixes if suffix.isdecimal())})


def delete_old_segments(path: Path, newest_index: int) -> None:
    for index in list_segment_indexes(path):
        if 0 < index <= newest_index - RETAINED_SEGMENT_COUNT:
            get_segment_path(path, index).unlink(missing_ok=True)
