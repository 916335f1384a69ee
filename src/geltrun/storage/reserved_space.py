"""Allocates a store's disk space ahead of its writes, so that they succeed on a full disk.

Without them a router takes no plans, and its controller must reserve its whole safe allowance.
A copy-on-write file system needs new blocks for each write, so there this has no effect.
"""

import ctypes
import errno
import os
import shutil
import sqlite3
from contextlib import suppress
from pathlib import Path

MIN_RESERVED_BYTES = 128 * 2**10
# Each file has room for this many times the record, and for twice that after it has been enlarged.
GROWTH_FACTOR = 2
# XFS creates no file, even an empty one, without free blocks for the worst case of its B-trees.
CREATION_BYTES = 2 * 2**20

_WAL_HEADER_BYTES = 32
_FALLOC_FL_KEEP_SIZE = 1
_XFS_SUPER_MAGIC = 0x58465342
_statfs = ctypes.CDLL(None).statfs
_fallocate = ctypes.CDLL(None).fallocate
_fallocate.argtypes = ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64


def reserve_space(connection: sqlite3.Connection, wal_path: Path, record_size: int) -> None:
    """Call it outside a transaction. It usually costs one system call, and no write."""
    needed_size = max(GROWTH_FACTOR * record_size, MIN_RESERVED_BYTES)
    with wal_path.open("r+b") as file:
        _fallocate(file.fileno(), _FALLOC_FL_KEEP_SIZE, 0, needed_size)
    query = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"
    (database_size,) = connection.execute(query).fetchone()
    # Pages that reach the log but do not fit the database would fail every later checkpoint.
    if database_size < needed_size and shutil.disk_usage(wal_path).free > 8 * needed_size:
        # A checkpoint truncates the database, so only its free pages stay allocated.
        with connection:
            connection.execute("BEGIN")
            connection.execute("CREATE TABLE padding AS SELECT zeroblob(?)", (2 * needed_size,))
            connection.execute("DROP TABLE padding")
        restart_log(connection)


def create_empty_file(path: Path, reserve_path: Path) -> None:
    """On XFS, ``reserve_path`` holds the blocks that this needs, and releases them meanwhile."""
    try:
        path.touch(exist_ok=False)
    except OSError as error:
        if error.errno != errno.ENOSPC or not reserve_path.exists():
            raise
        os.truncate(reserve_path, 0)
        path.touch(exist_ok=False)
    finally:
        if _is_on_xfs(path.parent):
            with suppress(OSError), reserve_path.open("ab") as file:
                _fallocate(file.fileno(), 0, 0, CREATION_BYTES)


def _is_on_xfs(directory: Path) -> bool:
    fields = (ctypes.c_long * 32)()  # struct statfs, which begins with f_type
    return _statfs(bytes(directory), fields) == 0 and bool(fields[0] == _XFS_SUPER_MAGIC)


def restart_log(connection: sqlite3.Connection) -> None:
    """Make the next transaction overwrite the write-ahead log, instead of extending it."""
    connection.execute("PRAGMA wal_checkpoint(RESTART)").fetchone()


def retain_log(wal_path: Path) -> None:
    """Call it before closing. SQLite then deletes the log, but a second name keeps its space."""
    with suppress(OSError):
        if wal_path.stat().st_blocks * 512 >= MIN_RESERVED_BYTES:
            os.link(wal_path, f"{wal_path}-spare")


def reuse_log(wal_path: Path) -> None:
    """Call it before opening. SQLite ignores a log without a header, and draws new salts for it."""
    spare_path = Path(f"{wal_path}-spare")
    with suppress(OSError):
        # The log itself, or a backup, may still be another name of the same file.
        if wal_path.exists() or spare_path.stat().st_nlink > 1:
            spare_path.unlink()
            return
        with spare_path.open("r+b", buffering=0) as file:
            file.write(bytes(_WAL_HEADER_BYTES))
            os.fsync(file.fileno())
        spare_path.rename(wal_path)
