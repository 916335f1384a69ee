"""Detects a store that was set aside while its router ran on another, and was then moved back.

Its files are the originals, so the evidence must be outside of whatever was moved. A router that
starts on a new, copied or converted store begins a *lineage*. It writes a random ID beside the
store, and into the state directory of its user. A store with any other ID is then outdated.
"""

import hashlib
import logging
import os
import secrets
from pathlib import Path

from geltrun.model.write_marker import WriteMarker
from geltrun.storage.files import replace_file
from geltrun.storage.store import SqliteStore

logger = logging.getLogger(__name__)


def check_lineage(store: SqliteStore, owner: str, is_first_start: bool) -> None:
    """Invalidate the marker of an outdated store. The router also runs without this check."""
    try:
        root = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state")
        state_path = root / "geltrun/lineages" / hashlib.sha256(owner.encode()).hexdigest()[:32]
        _update_lineage(store, state_path, is_first_start)
    except (OSError, RuntimeError) as error:  # ``Path.home`` raises the second.
        logger.warning("cannot record the lineage of store %s: %s", store.path, error)


def _update_lineage(store: SqliteStore, state_path: Path, is_first_start: bool) -> None:
    id_path = Path(f"{store.path}-lineage")
    # An ID that this process cannot replace may be outdated itself.
    if os.access(state_path, os.W_OK):
        is_current = id_path.exists() and id_path.read_bytes() == state_path.read_bytes()
        if store.is_converted or not is_current:
            store.invalidate_marker()
    elif is_first_start and store.load() is None:
        return
    if store.is_converted or store.marker is WriteMarker.INVALID:
        state_path.unlink(missing_ok=True)
        lineage_id = secrets.token_hex(8).encode()
        for path in id_path, state_path:
            replace_file(path, lineage_id)
