"""A node's durable state: one record, replaced atomically, with a marker (see ``marker_files``)."""

import logging
import math
import os
import sqlite3
import time
import weakref
import zlib
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from geltrun.model.errors import InputError, RunError
from geltrun.model.write_marker import WriteMarker
from geltrun.storage.files import sync_path
from geltrun.storage.marker_files import MarkerFile
from geltrun.storage.reserved_space import reserve_space, restart_log, retain_log, reuse_log
from geltrun.storage.store_upgrade import delete_old_markers, upgrade_record

# No checksum covers the format number. From format 3 on it is repeated in
# ``PRAGMA application_id``, and any other number is a damaged header.
# Format 3 has the tables of format 2, and kinds of intent that earlier versions misread.
FORMAT_VERSION = 3
MARKER_FORMAT_VERSION = 2  # the first with write markers
BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
CORRUPT_READ_COUNT = 3  # after which a store counts as corrupt

_CORRUPTION_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)
# SQLite treats a file as read-only if this byte of its header exceeds 2.
_WRITE_VERSION_OFFSET = 18

Result = TypeVar("Result")

logger = logging.getLogger(__name__)


class StoreError(RunError):
    """A write failed. After a restart the store holds either the previous record or the new one."""


class _CorruptionError(Exception):
    """The stored record does not match its CRC-32, or the file is inconsistent."""


_ERRORS = sqlite3.Error, OSError, UnicodeDecodeError, _CorruptionError


class SqliteStore:
    """One record in one SQLite file. Any thread may use it, one at a time.

    Opening renames a corrupt file to ``NAME.corrupt-TIME`` and starts empty, and raises
    ``InputError`` for a file of a newer format. If it cannot write, it only loads the record, and
    each ``save`` tries to open the file for writing. For full disks, see ``reserved_space``.

    SQLite silently discards the damaged end of a write-ahead log, which restores an earlier record.
    The row's ``id`` therefore counts the writes, and ``NAME-count`` holds a lower bound of it,
    followed by the kernel's boot ID.
    """

    def __init__(self, path: Path) -> None:
        self.path = path
        self._count_path, self._wal_path = Path(f"{path}-count"), Path(f"{path}-wal")
        self._boot_id = BOOT_ID_PATH.read_bytes()
        self._connection: sqlite3.Connection | None = None
        self._record: bytes | None = None
        self._owners: list[str] = []
        self._write_count = self._marker_time_ns = 0
        self._format_version = FORMAT_VERSION
        self._has_unused_marker, self._may_have_old_markers = False, True
        self._markers = [MarkerFile(path, write_count) for write_count in range(2)]
        try:
            try:
                self._open_for_writing()
            except _ERRORS as error:
                if _get_primary_code(error) == sqlite3.SQLITE_BUSY:
                    raise
                logger.error("cannot open store %s for writing: %s", path, error)
                self._load_without_writing()
            self.is_converted = self._format_version < MARKER_FORMAT_VERSION
            self.marker = self._read_marker()  # as of the opening
        except _ERRORS as error:
            raise StoreError(f"cannot open store {path}: {error}") from error

    def load(self) -> bytes | None:
        """Return the last saved record, or None if the store is new or lost."""
        return self._record

    def save(self, record: bytes) -> None:
        """Replace the record. It is durable on return; otherwise raise ``StoreError``."""
        try:
            try:
                self._write_record(record)
            except sqlite3.Error as error:
                if _get_primary_code(error) != sqlite3.SQLITE_FULL or not self._connection:
                    raise
                restart_log(self._connection)
                self._write_record(record)
        except _ERRORS as error:
            if _is_corruption(error):
                self.close()  # The next write checks the file, and replaces it.
            raise StoreError(f"cannot write store {self.path}: {error}") from error

    def read_write_age(self) -> float:
        """Return the seconds since a write or a restore changed the count; inf without one."""
        with suppress(OSError):
            if (status := self._count_path.stat()).st_size:
                return time.time() - status.st_mtime
        return math.inf

    def has_copied_marker(self) -> bool:
        return self._get_marker(self._write_count).is_copy()

    def invalidate_marker(self) -> None:
        self._get_marker(self._write_count).delete_file()
        self.marker = WriteMarker.INVALID

    def bind_owner(self, owner: str) -> None:
        """Record ``owner`` in a store without one. Raise ``InputError`` if it has another."""
        if self._owners and owner not in self._owners:
            raise InputError(
                f"store {self.path} belongs to {self._owners[0]}, not to {owner};"
                " move it away, or choose another data_directory"
            )
        try:
            execute = (self._connection or self._open_for_writing()).execute
            if len(self._owners) < 2:  # With two rows, damage to one does not look like an owner.
                execute("CREATE TABLE IF NOT EXISTS owner (name TEXT)")
                execute("INSERT INTO owner VALUES (?), (?)", (owner, owner))
                self._owners += [owner, owner]
        except _ERRORS as error:  # A node must load its record from a full disk too.
            logger.warning("cannot record the owner of store %s: %s", self.path, error)

    def close(self) -> None:
        if self._connection:
            self._retain_log()
            self._connection.close()
        self._connection = None

    def _write_record(self, record: bytes, is_marked: bool = True) -> None:
        connection = self._connection or self._open_for_writing()
        write_count = self._write_count + 1
        if not (self._has_unused_marker and self._get_marker(write_count).exists()):
            self._renew_unused_marker()
        marker_time_ns = self._get_marker(write_count).read_time() if is_marked else 0
        statement = "UPDATE state SET id = ?, checksum = ?, record = ?, marker_time_ns = ?"
        if self._record is None:
            statement = "REPLACE INTO state VALUES (?, ?, ?, ?)"
        execute = connection.execute
        try:
            with connection:
                execute("BEGIN")
                if self._format_version < MARKER_FORMAT_VERSION:
                    execute("ALTER TABLE state ADD COLUMN marker_time_ns INTEGER")
                if self._format_version < FORMAT_VERSION:
                    execute(f"PRAGMA user_version = {FORMAT_VERSION}")
                    execute(f"PRAGMA application_id = {FORMAT_VERSION}")
                execute(statement, (write_count, zlib.crc32(record), record, marker_time_ns))
        except sqlite3.Error:
            # A commit whose fsync failed stays in the write-ahead log, and a restart would recover
            # it. Another transaction overwrites it. If that fails too, its marker is still valid.
            with suppress(sqlite3.Error):
                execute(f"PRAGMA user_version = {self._format_version}")
            raise
        self._record, self._write_count, self._format_version = record, write_count, FORMAT_VERSION
        # The file is not synced: after a failed or lost write it is still a lower bound.
        with suppress(OSError), self._count_path.open("r+b") as file:
            file.write(write_count.to_bytes(8, "little") + self._boot_id)
        with suppress(OSError):
            self._renew_unused_marker()
        with suppress(sqlite3.Error, OSError):
            reserve_space(connection, self._wal_path, len(record))

    def _renew_unused_marker(self) -> None:
        """This invalidates every backup of the previous record."""
        self._has_unused_marker = False
        if self._format_version >= MARKER_FORMAT_VERSION and self._may_have_old_markers:
            delete_old_markers(self.path)
            self._may_have_old_markers = False
        self._get_marker(self._write_count + 1).recreate_file()
        self._has_unused_marker = True

    def _get_marker(self, write_count: int) -> MarkerFile:
        return self._markers[write_count % 2]

    def _read_marker(self) -> WriteMarker:
        """This also converts a record of format 1."""
        if self._record and self._format_version < MARKER_FORMAT_VERSION:
            record, is_verified = upgrade_record(self._record, self.path)
            with suppress(*_ERRORS):  # On a full disk, the next write saves the conversion.
                self._write_record(record, is_verified)
            self._record = record
            return WriteMarker.EARLIER_BOOT if is_verified else WriteMarker.INVALID
        if not self._get_marker(self._write_count).has_time(self._marker_time_ns):
            return WriteMarker.INVALID
        is_same_boot = self._read_count_file()[8:] == self._boot_id
        return WriteMarker.CURRENT_BOOT if is_same_boot else WriteMarker.EARLIER_BOOT

    def _read_count_file(self) -> bytes:
        return self._count_path.read_bytes() if self._count_path.exists() else b""

    def _open_for_writing(self) -> sqlite3.Connection:
        try:
            self.path.parent.mkdir(parents=True, exist_ok=True)
            connection = self._open_or_reset()
            self._count_path.open("ab").close()  # This keeps the times of an existing file.
            self._sync_files()
        except BaseException:
            self.close()
            raise
        return connection

    def _sync_files(self) -> None:
        """Make the loaded record durable, because the node will report it as acknowledged."""
        # A process that was killed between a commit's write and its fsync leaves it readable.
        with suppress(FileNotFoundError):
            sync_path(self._wal_path)
        with suppress(OSError):
            self._renew_unused_marker()
        # SQLite syncs its own directory, but not the entries of a new directory and its ancestors.
        # As in SQLite, a directory that cannot be synced is not an error.
        for directory in self.path.resolve().parents:
            with suppress(OSError):
                sync_path(directory)

    def _open_or_reset(self) -> sqlite3.Connection:
        try:
            return self._retry_corrupt_read(self._open_file)
        except _ERRORS as error:
            if not _is_corruption(error):
                raise
            self.close()
            backup_name = f"{self.path}.corrupt-{time.time_ns()}"
            for suffix in ("-wal", "-shm", ""):
                if (file := Path(f"{self.path}{suffix}")).exists():
                    file.rename(f"{backup_name}{suffix}")
            self._count_path.unlink(missing_ok=True)
            logger.error("store %s is corrupt (%s); renamed to %s", self.path, error, backup_name)
            return self._open_file()

    def _retry_corrupt_read(self, read_store: Callable[[], Result]) -> Result:
        """SQLite reports a failed read as corruption. Reading the files here raises ``OSError``."""
        for _ in range(CORRUPT_READ_COUNT - 1):
            try:
                return read_store()
            except _ERRORS as error:
                if not _is_corruption(error):
                    raise
            self.close()
            for path in self.path, self._wal_path:
                with suppress(FileNotFoundError):
                    path.read_bytes()
        return read_store()

    def _open_file(self) -> sqlite3.Connection:
        with suppress(FileNotFoundError), self.path.open("rb") as file:
            file.seek(_WRITE_VERSION_OFFSET)
            if file.read(1) > b"\x02":
                raise _CorruptionError("its header has an unknown write version")
        reuse_log(self._wal_path)
        # This VFS keeps the WAL index in memory, which a full disk would have no space for.
        connection = self._connect_database("vfs=unix-excl")
        is_new = not self._load_tables(connection)
        connection.execute("PRAGMA journal_mode = WAL")
        # In WAL mode only FULL syncs at each commit; NORMAL can lose a commit on power loss.
        connection.execute("PRAGMA synchronous = FULL")
        if is_new:
            connection.executescript(
                "BEGIN; CREATE TABLE state"
                " (id INTEGER PRIMARY KEY, checksum INTEGER, record BLOB, marker_time_ns INTEGER);"
                f"PRAGMA user_version = {FORMAT_VERSION};"
                f"PRAGMA application_id = {FORMAT_VERSION}; COMMIT"
            )
        return connection

    def _load_without_writing(self) -> None:
        """Create no file. SQLite would create a missing log, and an index unless it is alone."""
        if not self.path.exists():
            return
        is_immutable = not self._wal_path.exists()

        def load_tables() -> None:
            connection = self._connect_database(f"mode=ro&vfs=unix-none&immutable={is_immutable:d}")
            connection.execute("PRAGMA locking_mode = EXCLUSIVE")
            self._load_tables(connection)

        try:
            self._retry_corrupt_read(load_tables)
        except _ERRORS as error:
            if not _is_corruption(error):
                raise
            logger.error("store %s is corrupt (%s)", self.path, error)
        finally:
            self.close()
        # A counted write is durable already, so it loads even if the disk now fails each fsync.
        is_counted = self._write_count <= int.from_bytes(self._read_count_file()[:8], "little")
        if not is_counted and os.access(self._wal_path, os.W_OK):
            sync_path(self._wal_path)  # as in ``_sync_files``

    def _connect_database(self, query: str) -> sqlite3.Connection:
        uri = f"{self.path.resolve().as_uri()}?{query}"
        connection = sqlite3.connect(uri, isolation_level=None, check_same_thread=False, uri=True)
        connection.text_factory = lambda content: content.decode(errors="replace")
        self._connection = connection
        # Garbage collection and the interpreter's exit close the connection too.
        self._retain_log = weakref.finalize(self, retain_log, self._wal_path)
        return connection

    def _load_tables(self, connection: sqlite3.Connection) -> bool:
        """Return whether the file has any."""
        execute = connection.execute
        (version,) = execute("PRAGMA user_version").fetchone()
        if execute("PRAGMA quick_check").fetchone() != ("ok",):
            raise _CorruptionError("the file fails SQLite's integrity check")
        (repeated_version,) = execute("PRAGMA application_id").fetchone()
        is_repeated = version > MARKER_FORMAT_VERSION or repeated_version == FORMAT_VERSION
        if version < 0 or (is_repeated and version != repeated_version):
            raise _CorruptionError(f"it has format {version}")
        if version > FORMAT_VERSION:
            raise InputError(
                f"store {self.path} has format {version}; expected at most {FORMAT_VERSION}"
            )
        column_names = [column[1] for column in execute("PRAGMA table_info(state)")]
        if version == 1 and "marker_time_ns" in column_names:
            raise _CorruptionError("it has format 1, but a column of format 2")
        query = f"SELECT checksum, record, id, {'marker_time_ns' if version > 1 else 0} FROM state"
        row = execute(query).fetchone() if version else None
        checksum, record, write_count, marker_time_ns = row or (0, None, 0, 0)
        is_intact = isinstance(record, bytes) and checksum == zlib.crc32(record)
        if row and not (is_intact and isinstance(write_count, int)):
            raise _CorruptionError("the record does not match its checksum")
        expected_count = int.from_bytes(self._read_count_file()[:8], "little")
        if write_count < expected_count:
            raise _CorruptionError(f"it holds write {write_count} of {expected_count}")
        has_owner = execute("PRAGMA table_info(owner)").fetchall()
        self._owners = [name for (name,) in execute("SELECT name FROM owner")] if has_owner else []
        self._record, self._write_count, self._marker_time_ns = record, write_count, marker_time_ns
        self._format_version = version or FORMAT_VERSION
        return bool(version)


def _get_primary_code(error: Exception) -> int:
    """The low byte of an extended result code is the primary code."""
    return int(getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT)) & 0xFF


def _is_corruption(error: Exception) -> bool:
    return not isinstance(error, OSError) and _get_primary_code(error) in _CORRUPTION_CODES


def forget_boot(store_path: Path) -> None:
    """Emulate a power loss for a closed store: drop its unsynced file, which has the boot ID."""
    Path(f"{store_path}-count").unlink(missing_ok=True)
