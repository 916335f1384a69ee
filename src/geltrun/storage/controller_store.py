"""A controller keeps no state. Only release 0.2.0 stored a slice's freeze on its controller."""

from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path

from geltrun.model.codec import decode_value, encode_value
from geltrun.model.deployment import ControllerConfig
from geltrun.model.intent import IntentKey, IntentKind, IntentRecord, Version
from geltrun.storage.store import SqliteStore, StoreError


@dataclass(frozen=True)
class _ControllerRecord:
    deployment_id: str
    is_frozen: bool = False


def read_stored_freeze(store_path: Path, config: ControllerConfig) -> list[IntentRecord]:
    """Return the freeze, if any, as a record of the lowest version. A migration ends it."""
    with closing(SqliteStore(store_path)) as store:
        content = store.load()
        if not content or not (record := decode_value(content, _ControllerRecord)).is_frozen:
            return []
        if record.deployment_id != config.deployment_id:
            with suppress(StoreError):
                store.save(encode_value(_ControllerRecord(config.deployment_id)))
            return []
    return [IntentRecord(IntentKey(IntentKind.FREEZE, config.slice_index), Version(), is_set=True)]
