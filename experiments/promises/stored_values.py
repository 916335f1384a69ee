"""Pickles what the installed geltrun decodes from a run, as built-in types. Any release runs it.

python stored_values.py RUN_DIRECTORY OUTPUT_FILE
"""

import dataclasses
import enum
import pickle
import shutil
import sys
import tempfile
from pathlib import Path

import msgspec
import numpy as np

from geltrun.model.codec import decode_value
from geltrun.router.lease import RouterRecord
from geltrun.storage.deployment import read_deployment
from geltrun.storage.event_log import read_events
from geltrun.storage.store import SqliteStore

try:
    from geltrun.ops.formats.scenario import read_scenario
except ImportError:  # 0.2.0
    from geltrun.formats.scenario import read_scenario


def convert_value(value):
    if dataclasses.is_dataclass(value):
        value = {field.name: getattr(value, field.name) for field in dataclasses.fields(value)}
    elif isinstance(value, msgspec.Struct):
        value = {"type": type(value).__name__, **msgspec.structs.asdict(value)}
    elif hasattr(value, "_asdict"):
        value = value._asdict()
    if isinstance(value, dict):
        return {str(key): convert_value(item) for key, item in value.items()}
    if isinstance(value, set | frozenset):
        return sorted(value)
    if isinstance(value, list | tuple):
        return [convert_value(item) for item in value]
    if isinstance(value, np.ndarray | np.generic):
        return repr(np.asarray(value).tolist())
    return value.value if isinstance(value, enum.Enum) else value


def read_store(path):
    """Open a copy, since opening may convert the store."""
    with tempfile.TemporaryDirectory() as directory:
        shutil.copytree(path.parent, directory, dirs_exist_ok=True)
        content = SqliteStore(Path(directory) / path.name).load()
    return content and decode_value(content, RouterRecord)


def main():
    root, output_path = map(Path, sys.argv[1:])
    readers = {
        "scenario": read_scenario,
        "deployment": read_deployment,
        "migration/*/": read_deployment,
        "nodes/router-*/store.sqlite": read_store,
        "logs/*.events": lambda path: list(read_events(path)),
    }
    values = {
        str(path.relative_to(root)): convert_value(read_value(path))
        for pattern, read_value in readers.items()
        for path in sorted(root.glob(pattern))
    }
    output_path.write_bytes(pickle.dumps(values))


if __name__ == "__main__":
    main()
