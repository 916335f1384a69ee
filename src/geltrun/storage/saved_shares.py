"""Passes a router's shares to its next process on the same running kernel.

The file is never synced. It counts only for ``MAX_AGE_S`` after its last write, so one
from before a reboot or from a restored copy is ignored.
"""

import os
import time
import zlib
from contextlib import suppress
from pathlib import Path

import msgspec

from geltrun.model.codec import decode_value, encode_value
from geltrun.model.shares import SavedShares
from geltrun.storage.store import BOOT_ID_PATH

REFRESH_INTERVAL_S = 1.0  # of the writes, while the shares do not change
MAX_AGE_S = 5.0  # it covers the restarts that keep the router's links up
_CHECKSUM_BYTES = 4


class SavedSharesFile:
    """No method raises on a disk error. The next process then has no shares."""

    def __init__(self, store_path: Path) -> None:
        self._path, self._boot_id = Path(f"{store_path}-shares"), BOOT_ID_PATH.read_bytes()
        self.shares: SavedShares | None = None  # of the last ``write_shares``

    def take_shares(self) -> SavedShares | None:
        """Delete the file. If that fails, its writer could not delete outdated shares either."""
        with suppress(OSError, msgspec.DecodeError):
            content = self._path.read_bytes()
            self._path.unlink()
            checksum, payload = content[:_CHECKSUM_BYTES], content[_CHECKSUM_BYTES:]
            if checksum == self._compute_checksum(payload):
                saved_at_s, shares = decode_value(payload, tuple[float, SavedShares | None])
                if 0 <= _read_uptime() - saved_at_s < MAX_AGE_S:
                    return shares
        return None

    def write_shares(self, shares: SavedShares | None) -> None:
        """Overwrite in place, since ext4 flushes a file that is replaced or emptied first."""
        self.shares, payload = shares, encode_value((_read_uptime(), shares))
        try:
            with os.fdopen(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o644), "wb") as file:
                file.write(self._compute_checksum(payload) + payload)
                file.truncate()
        except OSError:
            with suppress(OSError):
                self._path.unlink()

    def _compute_checksum(self, payload: bytes) -> bytes:
        """It covers the kernel's boot ID too."""
        return zlib.crc32(self._boot_id + payload).to_bytes(_CHECKSUM_BYTES)


def _read_uptime() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)
