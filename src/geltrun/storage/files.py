"""Bounded reads of input files, and fsync by path."""

import os
from pathlib import Path

from geltrun.model import limits
from geltrun.model.errors import InputError


def read_file(path: Path) -> bytes:
    """The limit applies to the bytes read, because a pipe or a device has no size."""
    try:
        with path.open("rb") as file:
            content = file.read(limits.MAX_FILE_BYTES + 1)
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    if len(content) > limits.MAX_FILE_BYTES:
        raise InputError(f"{path} exceeds the limit of {limits.MAX_FILE_BYTES:,} bytes")
    return content


def sync_path(path: Path) -> None:
    """Make a file's content, or a directory's entries, durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
