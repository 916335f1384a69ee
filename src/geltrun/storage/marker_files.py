"""The *write marker*, which tells a store's original files from a restored backup.

It is an empty file that is created for one record, and the record is saved together with the file's
birth time. No program can set a birth time, so no copy has the same one. Unlike the change time, it
is not affected by ``chown``, ``chmod``, ``link`` or ``rename``. Two file names take turns, so that
the stored record has a marker on either side of a commit.
"""

import ctypes
import os
import struct
from contextlib import suppress
from pathlib import Path

from geltrun.storage.files import sync_path
from geltrun.storage.reserved_space import create_empty_file

# From statx(2), which the standard library lacks before Python 3.15.
_AT_FDCWD = -100
_STATX_BTIME = 0x800
_STATX_FIELDS = struct.Struct("=I76xqI164x")  # stx_mask, and the seconds and ns of stx_btime
_statx = getattr(ctypes.CDLL(None), "statx", None)


def find_birth_time(path: Path) -> int:
    """Return the birth time in ns; 0 without the file, or on a file system that keeps none."""
    buffer = ctypes.create_string_buffer(_STATX_FIELDS.size)
    if _statx and _statx(_AT_FDCWD, bytes(path), 0, _STATX_BTIME, buffer) == 0:
        mask, time_s, fraction_ns = _STATX_FIELDS.unpack(buffer.raw)
        if mask & _STATX_BTIME and time_s:
            return int(time_s * 10**9 + fraction_ns)
    return 0


class MarkerFile:
    def __init__(self, store_path: Path, write_count: int) -> None:
        self._path = Path(f"{store_path}-marker-{write_count % 2}")
        self._reserve_path = Path(f"{store_path}-reserve")

    def exists(self) -> bool:
        return self._path.exists()

    def read_time(self) -> int:
        """Return the birth time in ns, or the change time on a file system that keeps none."""
        return find_birth_time(self._path) or self._path.stat().st_ctime_ns

    def has_time(self, time_ns: int) -> bool:
        """Version 0.4.0 saved the change time, which no program can set either."""
        if not self.exists():
            return False
        status = self._path.stat()
        return status.st_size == 0 and time_ns in (self.read_time(), status.st_ctime_ns)

    def is_copy(self) -> bool:
        """A store never modifies a marker. A restore sets a later time, or the backup's."""
        birth_ns = find_birth_time(self._path)
        return bool(birth_ns) and birth_ns != self._path.stat().st_mtime_ns

    def delete_file(self) -> None:
        with suppress(FileNotFoundError):
            if self._path.stat().st_nlink > 1:  # A backup has a hard link to the same inode.
                os.truncate(self._path, 1)
            self._path.unlink()

    def recreate_file(self) -> None:
        self.delete_file()
        create_empty_file(self._path, self._reserve_path)
        sync_path(self._path)
        sync_path(self._path.parent)
