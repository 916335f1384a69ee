"""A node's durable state: one record, replaced atomically.

The *write marker* tells the original files from a restored backup. It is an empty file beside the
store, and the record is saved together with that file's inode change time (ctime). No program can
set a ctime, so no copy of the file has the same one. Two marker files take turns: after each write,
the one of the previous record is touched, which invalidates every backup of that record.
"""

import logging
import sqlite3
import time
import zlib
from contextlib import suppress
from pathlib import Path

from geltrun.model.errors import InputError, RunError
from geltrun.model.write_marker import WriteMarker
from geltrun.storage.files import sync_path
from geltrun.storage.store_upgrade import upgrade_record

FORMAT_VERSION = 2
BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")

_CORRUPTION_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)

logger = logging.getLogger(__name__)


class StoreError(RunError):
    """A write failed. After a restart the store holds either the previous record or the new one."""


class _CorruptionError(Exception):
    """The stored record does not match its CRC-32, or the file is inconsistent."""


class SqliteStore:
    """One record in one SQLite file. Any thread may use it, one at a time.

    Opening renames a corrupt file to ``NAME.corrupt-TIME`` and starts empty, and raises
    ``InputError`` for a file of a newer format.

    SQLite silently discards the damaged end of a write-ahead log, which restores an earlier record.
    The row's ``id`` therefore counts the writes, and ``NAME-count`` holds a lower bound of it,
    followed by the kernel's boot ID.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        self._count_path = Path(f"{path}-count")
        self._boot_id = BOOT_ID_PATH.read_bytes()
        path.parent.mkdir(parents=True, exist_ok=True)
        try:
            self._open_or_reset()
            self._sync_files()
            self.marker = self._read_marker()  # as of the opening
        except (sqlite3.Error, OSError) as error:
            raise StoreError(f"cannot open store {path}: {error}") from error

    def load(self) -> bytes | None:
        """Return the last saved record, or None if the store is new or lost."""
        return self._record

    def save(self, record: bytes) -> None:
        """Replace the record. It is durable on return; otherwise raise ``StoreError``."""
        try:
            try:
                self._write_row(record, self._read_marker_time(self._write_count + 1))
            finally:
                self._renew_unused_marker()
        except (sqlite3.Error, OSError) as error:
            raise StoreError(f"cannot write store {self._path}: {error}") from error

    def bind_owner(self, owner: str) -> None:
        """Record ``owner`` in a store without one. Raise ``InputError`` if it has another."""
        execute = self._connection.execute
        try:
            execute("CREATE TABLE IF NOT EXISTS owner (name TEXT)")
            if (row := execute("SELECT name FROM owner").fetchone()) is None:
                execute("INSERT INTO owner VALUES (?)", (owner,))
        except sqlite3.Error as error:  # A node must load its record from a full disk too.
            logger.warning("cannot record the owner of store %s: %s", self._path, error)
            return
        if row not in (None, (owner,)):
            raise InputError(
                f"store {self._path} belongs to {row[0]}, not to {owner};"
                " move it away, or choose another data_directory"
            )

    def close(self) -> None:
        self._connection.close()

    def _write_row(self, record: bytes, marker_time_ns: int) -> None:
        statement = "UPDATE state SET id = ?, checksum = ?, record = ?, marker_time_ns = ?"
        if self._record is None:
            statement = "REPLACE INTO state VALUES (?, ?, ?, ?)"
        execute, write_count = self._connection.execute, self._write_count + 1
        with self._connection:
            execute("BEGIN")
            if self._format_version < FORMAT_VERSION:
                execute("ALTER TABLE state ADD COLUMN marker_time_ns INTEGER")
                execute(f"PRAGMA user_version = {FORMAT_VERSION}")
            execute(statement, (write_count, zlib.crc32(record), record, marker_time_ns))
        self._record: bytes | None = record
        self._write_count: int = write_count
        self._format_version: int = FORMAT_VERSION
        # The file is not synced: after a failed or lost write it is still a lower bound.
        with suppress(OSError), self._count_path.open("r+b") as file:
            file.write(write_count.to_bytes(8, "little") + self._boot_id)

    def _get_marker_path(self, write_count: int) -> Path:
        return Path(f"{self._path}-marker-{write_count % 2}")

    def _read_marker_time(self, write_count: int) -> int:
        return self._get_marker_path(write_count).stat().st_ctime_ns

    def _renew_unused_marker(self) -> None:
        path = self._get_marker_path(self._write_count + 1)
        path.touch()
        sync_path(path)

    def _read_marker(self) -> WriteMarker:
        """This also converts a record of format 1."""
        if self._record and self._format_version < FORMAT_VERSION:
            self._record, is_verified = upgrade_record(self._record, self._path)
            marker_time_ns = self._read_marker_time(self._write_count + 1) if is_verified else 0
            with suppress(sqlite3.Error):  # On a full disk, the next write saves the conversion.
                self._write_row(self._record, marker_time_ns)
            return WriteMarker.EARLIER_BOOT if is_verified else WriteMarker.INVALID
        row = self._connection.execute("SELECT * FROM state").fetchone()
        if not row or row[3] != self._read_marker_time(self._write_count):
            return WriteMarker.INVALID
        is_same_boot = self._count_path.read_bytes()[8:] == self._boot_id
        return WriteMarker.CURRENT_BOOT if is_same_boot else WriteMarker.EARLIER_BOOT

    def _sync_files(self) -> None:
        """Make the loaded record durable, because the node will report it as acknowledged."""
        # A process that was killed between a commit's write and its fsync leaves it readable.
        with suppress(FileNotFoundError):
            sync_path(Path(f"{self._path}-wal"))
        if not self._get_marker_path(self._write_count).exists():
            self._get_marker_path(self._write_count).touch()
        self._renew_unused_marker()
        # SQLite syncs its own directory, but not the entries of a new directory and its ancestors.
        # As in SQLite, a directory that cannot be synced is not an error.
        for directory in self._path.resolve().parents:
            with suppress(OSError):
                sync_path(directory)

    def _open_or_reset(self) -> None:
        try:
            self._open_file()
        except (sqlite3.DatabaseError, UnicodeDecodeError, _CorruptionError) as error:
            # The low byte of an extended result code is the primary code.
            code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT) & 0xFF
            if code not in _CORRUPTION_CODES:
                raise
            self.close()
            backup_name = f"{self._path}.corrupt-{time.time_ns()}"
            for suffix in ("-wal", "-shm", ""):
                if (file := Path(f"{self._path}{suffix}")).exists():
                    file.rename(f"{backup_name}{suffix}")
            self._count_path.unlink(missing_ok=True)
            logger.error("store %s is corrupt (%s); renamed to %s", self._path, error, backup_name)
            self._open_file()

    def _open_file(self) -> None:
        # This VFS keeps the WAL index in memory, so a node can load its record from a full disk.
        uri = f"{self._path.resolve().as_uri()}?vfs=unix-excl"
        connection = sqlite3.connect(uri, isolation_level=None, check_same_thread=False, uri=True)
        self._connection = connection
        (format_version,) = connection.execute("PRAGMA user_version").fetchone()
        if format_version > FORMAT_VERSION:
            if connection.execute("PRAGMA quick_check").fetchone() != ("ok",):
                raise _CorruptionError("the file fails SQLite's integrity check")
            self.close()
            raise InputError(
                f"store {self._path} has format {format_version}; expected at most {FORMAT_VERSION}"
            )
        connection.execute("PRAGMA journal_mode = WAL")
        # In WAL mode only FULL syncs at each commit; NORMAL can lose a commit on power loss.
        connection.execute("PRAGMA synchronous = FULL")
        if format_version == 0:
            connection.executescript(
                "BEGIN; CREATE TABLE state"
                " (id INTEGER PRIMARY KEY, checksum INTEGER, record BLOB, marker_time_ns INTEGER);"
                f"PRAGMA user_version = {FORMAT_VERSION}; COMMIT"
            )
        self._format_version = format_version or FORMAT_VERSION
        row = connection.execute("SELECT checksum, record, id FROM state").fetchone()
        if row and not (isinstance(row[1], bytes) and row[0] == zlib.crc32(row[1])):
            raise _CorruptionError("the record does not match its checksum")
        self._record, self._write_count = row[1:] if row else (None, 0)
        self._count_path.touch()
        expected_count = int.from_bytes(self._count_path.read_bytes()[:8], "little")
        if self._write_count < expected_count:
            raise _CorruptionError(f"it holds write {self._write_count} of {expected_count}")


def forget_boot(store_path: Path) -> None:
    """Emulate a power loss for a closed store: drop its unsynced file, which has the boot ID."""
    Path(f"{store_path}-count").unlink(missing_ok=True)
