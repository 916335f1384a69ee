"""Passes a router's shares to its next process on the same running kernel.

The file is in memory, so a stalled disk delays no write, and no reboot or restored disk brings an
old one back. It counts only for ``MAX_SAVED_SHARES_AGE_S`` after its last write, in case another
release has run in between.
"""

import hashlib
import os
import time
from contextlib import suppress
from pathlib import Path

import msgspec

from geltrun.model.codec import decode_value, encode_value
from geltrun.model.shares import MAX_SAVED_SHARES_AGE_S, SavedShares

MEMORY_DIRECTORY = Path("/dev/shm")
REFRESH_INTERVAL_S = 1.0  # of the writes, while the shares do not change
ABANDONED_AGE_S = 60.0  # any router that starts deletes such a file
_PREFIX = "geltrun-shares-"


class SavedSharesFile:
    """No method raises on an error of the file system. The next process then has no shares."""

    def __init__(self, owner: str) -> None:
        """``owner`` identifies the router among all of this machine's."""
        digest = hashlib.sha256(f"{os.geteuid()} {owner!r}".encode()).hexdigest()
        self._path = MEMORY_DIRECTORY / f"{_PREFIX}{digest[:32]}"
        self.shares: SavedShares | None = None  # of the last ``write_shares``

    def take_shares(self) -> SavedShares | None:
        """Delete the file. If that fails, its writer could not delete outdated shares either."""
        _delete_abandoned_files()
        with suppress(OSError, msgspec.DecodeError):
            flags = os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK
            with os.fdopen(os.open(self._path, flags), "rb") as file:
                self._path.unlink()
                if os.fstat(file.fileno()).st_uid == os.geteuid():  # Any user can create one.
                    saved_at_s, shares = decode_value(file.read(), tuple[float, SavedShares | None])
                    if 0 <= _read_uptime() - saved_at_s < MAX_SAVED_SHARES_AGE_S:
                        return shares
        return None

    def write_shares(self, shares: SavedShares | None) -> None:
        self.shares = shares
        with suppress(OSError):
            self._path.unlink(missing_ok=True)
            flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL
            with os.fdopen(os.open(self._path, flags, 0o600), "wb") as file:
                file.write(encode_value((_read_uptime(), shares)))


def _delete_abandoned_files() -> None:
    for path in MEMORY_DIRECTORY.glob(f"{_PREFIX}*"):
        with suppress(OSError):
            status = path.lstat()
            if status.st_uid == os.geteuid() and status.st_mtime < time.time() - ABANDONED_AGE_S:
                path.unlink()


def _read_uptime() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)
