"""Bounded reads of input files, staged writes, locks, and fsync by path."""

import errno
import fcntl
import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

from geltrun.model import limits
from geltrun.model.errors import InputError, RunError


def read_file(path: Path, max_bytes: int | None = None) -> bytes:
    """The limit applies to the bytes read, because a pipe or a device has no size."""
    max_bytes = max_bytes or limits.MAX_FILE_BYTES
    try:
        with path.open("rb") as file:
            # ``read`` allocates as much as it is asked for.
            size = min(os.fstat(file.fileno()).st_size, max_bytes)
            if len(content := file.read(size + 1)) > size:
                content += file.read(max_bytes - size)
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    if len(content) > max_bytes:
        raise InputError(f"{path} exceeds the limit of {max_bytes:,} bytes")
    return content


def sync_path(path: Path) -> None:
    """Make a file's content, or a directory's entries, durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(directory: Path) -> None:
    """Create ``directory`` and its missing ancestors. They are durable on return."""
    missing_paths = [path for path in (directory, *directory.parents) if not path.exists()]
    directory.mkdir(parents=True, exist_ok=True)
    for path in missing_paths:
        sync_path(path.parent)


def write_private_file(path: Path, content: bytes) -> None:
    """Create a file that only its owner can read."""
    path.touch(mode=0o600, exist_ok=False)
    path.write_bytes(content)


@contextmanager
def stage_files(directory: Path) -> Iterator[Path]:
    """Yield an empty directory, and move its files into ``directory`` once all are durable.

    A failed write, as on a full disk, therefore changes no file of ``directory``.
    """
    create_directory(directory)
    with tempfile.TemporaryDirectory(prefix=".staging-", dir=directory) as name:
        yield Path(name)
        paths = sorted(path for path in Path(name).rglob("*") if path.is_file())
        targets = {path: directory / path.relative_to(name) for path in paths}
        for path, target in targets.items():
            sync_path(path)
            create_directory(target.parent)
        for path, target in targets.items():
            path.replace(target)
        for parent in {directory, *(target.parent for target in targets.values())}:
            sync_path(parent)


def replace_file(path: Path, content: bytes) -> None:
    """The replacement is atomic, and durable on return."""
    with stage_files(path.parent) as staging_directory:
        (staging_directory / path.name).write_bytes(content)


@contextmanager
def hold_lock(path: Path) -> Iterator[None]:
    """Lock the file ``path`` during the block. Raise ``RunError`` if it is locked already."""
    path.parent.mkdir(parents=True, exist_ok=True)
    try:
        file: BinaryIO = path.open("ab")  # NFS locks only a file that is open for writing.
    except OSError as error:
        if error.errno != errno.EROFS:
            raise
        file = path.open("rb")
    with file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise RunError(f"a process that is already running holds {path}") from error
        yield
