"""Faults of a node's clock and disk."""

import errno
import os
import struct
from pathlib import Path

from harness.workspace import run_program


class FaultLibrary:
    """Preloads faults.c into ``nodes``. Their faults can then be changed while they run."""

    def __init__(self, root, nodes):
        self._root, self._nodes = root, set(nodes)
        self._library_path = root / "faults.so"
        if self._nodes:
            options = "-shared", "-fPIC", "-O2", "-o", self._library_path
            run_program("cc", *options, Path(__file__).with_suffix(".c"), "-ldl")
        for node in self._nodes:
            (root / f"{node}.faults").write_bytes(bytes(32))

    def list_variables(self, node, directory):
        """Return the environment variables of ``node``, whose disk faults affect ``directory``."""
        variables = {
            "LD_PRELOAD": str(self._library_path),
            "FAULT_PATH_PREFIX": str(directory),
            "FAULT_CONTROL_PATH": str(self._root / f"{node}.faults"),
        }
        return variables if node in self._nodes else {}

    def set_faults(
        self, node, wall_offset_s=0.0, sync_delay_s=0.0, write_delay_s=0.0, sync_errno=0
    ):
        values = wall_offset_s * 1e9, sync_delay_s * 1e6, write_delay_s * 1e6, sync_errno
        with (self._root / f"{node}.faults").open("r+b") as file:
            file.write(struct.pack("<4q", *map(int, values)))


def build_clock_variables(offset_s):
    """Return the variables that offset a process's wall clock. They need libfaketime."""
    [library_path, *_] = Path("/usr").glob("lib*/*/faketime/libfaketimeMT.so.1")
    return {
        "LD_PRELOAD": str(library_path),
        "FAKETIME": f"{offset_s:+}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "NO_FAKE_STAT": "1",
    }


def fail_store_writes(mount_point):
    """Fill the disk, and fail the writes of its store although that has reserved its space.

    Each write needs a new marker file, as on a file system that has no space for one. At most one
    more write succeeds.
    """
    fill_disk(mount_point)
    (store_path,) = mount_point.rglob("store.sqlite")
    run_program("chattr", "+i", store_path.parent)


def fill_disk(mount_point):
    """Append to one file until a write of one sector fails with ENOSPC."""
    with (mount_point / "filler").open("ab", buffering=0) as file:
        for block_size in 2**20, 4096, 512:
            try:
                while True:
                    file.write(bytes(block_size))
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
        os.fsync(file.fileno())
