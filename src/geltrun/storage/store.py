"""A node's durable state: one record, replaced atomically."""

import logging
import sqlite3
import time
import zlib
from contextlib import suppress
from pathlib import Path
from typing import Protocol

from geltrun.model.errors import InputError, RunError
from geltrun.storage.files import sync_path

FORMAT_VERSION = 1

_CORRUPTION_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)

logger = logging.getLogger(__name__)


class StoreError(RunError):
    """A write failed. After a restart the store holds either the previous record or the new one."""


class Store(Protocol):
    def load(self) -> bytes | None:
        """Return the last saved record, or None if the store is new or lost."""

    def save(self, record: bytes) -> None:
        """Replace the record. It is durable on return; otherwise raise ``StoreError``."""


class _CorruptionError(Exception):
    """The stored record does not match its CRC-32, or the file is inconsistent."""


class SqliteStore:
    """A ``Store`` in one SQLite file. Any thread may use it, one at a time.

    Opening renames a corrupt file to ``NAME.corrupt-TIME`` and starts empty, and raises
    ``InputError`` for a file of a newer format.

    SQLite silently discards the damaged end of a write-ahead log, which restores an earlier record.
    The row's ``id`` therefore counts the writes, and ``NAME-count`` holds a lower bound of it.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        self._count_path = Path(f"{path}-count")
        path.parent.mkdir(parents=True, exist_ok=True)
        try:
            self._open_or_reset()
            self._sync_files()
        except (sqlite3.Error, OSError) as error:
            raise StoreError(f"cannot open store {path}: {error}") from error

    def load(self) -> bytes | None:
        return self._record

    def save(self, record: bytes) -> None:
        statement = "UPDATE state SET id = ?, checksum = ?, record = ?"
        if self._record is None:
            statement = "REPLACE INTO state VALUES (?, ?, ?)"
        write_count = self._write_count + 1
        try:
            self._connection.execute(statement, (write_count, zlib.crc32(record), record))
        except sqlite3.Error as error:
            raise StoreError(f"cannot write store {self._path}: {error}") from error
        self._record: bytes | None = record
        self._write_count: int = write_count
        # The file is not synced: after a failed or lost write it is still a lower bound.
        with suppress(OSError), self._count_path.open("r+b") as file:
            file.write(write_count.to_bytes(8, "little"))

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

    def _sync_files(self) -> None:
        """Make the loaded record durable, because the node will report it as acknowledged."""
        # A process that was killed between a commit's write and its fsync leaves it readable.
        with suppress(FileNotFoundError):
            sync_path(Path(f"{self._path}-wal"))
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
                "BEGIN; CREATE TABLE state (id INTEGER PRIMARY KEY, checksum INTEGER, record BLOB);"
                f"PRAGMA user_version = {FORMAT_VERSION}; COMMIT"
            )
        row = connection.execute("SELECT checksum, record, id FROM state").fetchone()
        if row and not (isinstance(row[1], bytes) and row[0] == zlib.crc32(row[1])):
            raise _CorruptionError("the record does not match its checksum")
        self._record, self._write_count = row[1:] if row else (None, 0)
        self._count_path.touch()
        expected_count = int.from_bytes(self._count_path.read_bytes()[:8], "little")
        if self._write_count < expected_count:
            raise _CorruptionError(f"it holds write {self._write_count} of {expected_count}")
