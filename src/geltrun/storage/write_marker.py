"""Tells a restart of a process from a restore of its store, until the machine restarts.

The marker is an empty file, named after the last saved record, on a file system in memory. No
backup or disk snapshot includes it. A missing marker proves nothing, so it is never synced.
"""

import hashlib
import logging
import os
from contextlib import suppress
from pathlib import Path

from geltrun.storage.store import Store, StoreError

MARKER_ROOT = Path("/dev/shm")
CHECKPOINT_NAME = "checkpoint"

logger = logging.getLogger(__name__)


class MarkedStore:
    """A ``Store``. ``is_current`` is whether it held its last saved record when it was opened."""

    def __init__(self, store: Store, path: Path) -> None:
        self._store = store
        self._directory = get_marker_directory(path)
        record = store.load() or b""
        marker = self._directory / _compute_name(record)
        self.is_current = marker in self._list_markers() and marker.stat().st_uid == os.geteuid()
        self._remove_other_markers(marker)

    def load(self) -> bytes | None:
        return self._store.load()

    def save(self, record: bytes) -> None:
        """During the write both records have a marker, because a crash can leave either."""
        marker = self._directory / _compute_name(record)
        try:
            self._directory.parent.mkdir(mode=0o700, exist_ok=True)
            self._directory.mkdir(exist_ok=True)
            marker.touch()
        except OSError as error:
            logger.warning("after a restart only the neighbours can verify the store: %s", error)
        self._store.save(record)
        self._remove_other_markers(marker)

    def load_checkpoint(self) -> bytes | None:
        path = self._directory / CHECKPOINT_NAME
        return path.read_bytes() if path.exists() and path.stat().st_uid == os.geteuid() else None

    def save_checkpoint(self, checkpoint: bytes) -> None:
        """Keep state that is valid only if it is the latest. After a failure there is none."""
        path = self._directory / CHECKPOINT_NAME
        path.unlink(missing_ok=True)
        with suppress(OSError):
            path.with_suffix(".tmp").write_bytes(checkpoint)
            path.with_suffix(".tmp").replace(path)

    def _list_markers(self) -> list[Path]:
        return list(self._directory.glob("?" * 32))

    def _remove_other_markers(self, marker: Path) -> None:
        try:
            for path in self._list_markers():
                if path != marker:
                    path.unlink()
        except OSError as error:
            raise StoreError(f"cannot remove an outdated write marker: {error}") from error


def get_marker_directory(store_path: Path) -> Path:
    return MARKER_ROOT / f"geltrun-{os.geteuid()}" / _compute_name(bytes(store_path.resolve()))


def _compute_name(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()[:32]
