"""Converts the record in a store of format 1, which versions 0.2.0 and 0.3.0 wrote."""

import hashlib
import math
import os
import shutil
from pathlib import Path

import msgspec

from geltrun.model.codec import encode_value
from geltrun.model.intent import IntentKey, IntentKind, IntentRecord, Version

MARKER_ROOT = Path("/dev/shm")  # where version 0.3.0 kept its write markers


def upgrade_record(content: bytes, store_path: Path) -> tuple[bytes, bool]:
    """Return the record in the current format, and whether its writer would have relied on it."""
    fields = msgspec.msgpack.decode(content)
    if "site" not in fields:  # a controller's
        return content, True
    # The drains of 0.2.0 get the lowest version, so that every intent record supersedes them.
    keys = [IntentKey(IntentKind.LINK_DRAIN, link) for link in fields.pop("drained_links", ())]
    if fields.pop("is_site_drained", False):
        keys.append(IntentKey(IntentKind.SITE_DRAIN, fields["site"]))
    drains = [IntentRecord(key, Version(), is_set=True) for key in keys]
    fields["intent"] = [*fields.get("intent", ()), *drains]
    is_verified = True
    if "is_verified" in fields:  # 0.3.0
        marker = _get_marker_directory(store_path) / _compute_name(content)
        has_vote = fields.pop("abstains_until_s") == -math.inf
        is_verified = fields.pop("is_verified") and has_vote and os.access(marker, os.F_OK)
    return encode_value(fields), is_verified


def delete_old_markers(store_path: Path) -> None:
    """After the conversion, they would verify every backup of the unconverted store."""
    shutil.rmtree(_get_marker_directory(store_path), ignore_errors=True)


def _get_marker_directory(store_path: Path) -> Path:
    return MARKER_ROOT / f"geltrun-{os.geteuid()}" / _compute_name(bytes(store_path.resolve()))


def _compute_name(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()[:32]
