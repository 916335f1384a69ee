"""Emulates a step of the wall clock and a power loss for one node of a machine that has neither.

The supervisor and the node's process share two files in the node's data directory.
"""

import os
import threading
import time
from pathlib import Path

from geltrun.clock import node_clock
from geltrun.node.context import STORE_FILE_NAME
from geltrun.node.entry import NodeOptions
from geltrun.storage.run_directory import read_json, write_volatile_json
from geltrun.storage.store import forget_boot


class HostFaults:
    def __init__(self, options: NodeOptions) -> None:
        self._store_path = options.data_directory / STORE_FILE_NAME
        self._log_path = options.directory.get_event_log_path(options.node)
        self._clock_offset_path = options.data_directory / "wall-clock-offset.json"
        self._synced_size_path = options.data_directory / "synced-log-size.json"

    def step_wall_clock(self, step_s: float) -> None:
        write_volatile_json(_read_number(self._clock_offset_path) + step_s, self._clock_offset_path)

    def discard_unsynced_writes(self) -> None:
        """Call this once the node's process has exited."""
        forget_boot(self._store_path)
        if self._log_path.exists():
            os.truncate(self._log_path, int(_read_number(self._synced_size_path)))

    def intercept_system_calls(self, has_clock_steps: bool = True) -> None:
        """Call this in the node's process, before it starts.

        With ``has_clock_steps``, each reading of the wall clock looks for a file.
        """
        sync_file, log_lock = os.fsync, threading.Lock()

        def read_wall_clock() -> float:
            return _read_number(self._clock_offset_path) + time.time()

        def sync_and_record_size(descriptor: int) -> None:
            log_path = self._log_path
            if not (log_path.exists() and os.path.samestat(os.fstat(descriptor), log_path.stat())):
                sync_file(descriptor)
                return
            with log_lock:  # Several threads sync the log, and the recorded size must not shrink.
                size = os.fstat(descriptor).st_size
                sync_file(descriptor)
                write_volatile_json(size, self._synced_size_path)

        # time.time stays, because gRPC derives deadlines from it for its C library's real clock.
        if has_clock_steps:
            node_clock.read_wall_clock = read_wall_clock
        os.fsync = sync_and_record_size  # type: ignore[assignment]  # callers pass descriptors


def _read_number(path: Path) -> float:
    return read_json(path, float) if path.exists() else 0.0
