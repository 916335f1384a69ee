"""Whether another node on this machine is stopped, from the kernel's view of its main thread.

Unlike a hello, that wakes no process, and it tells a pause from a wait for a CPU. See proc(5).
"""

import os
from contextlib import suppress
from pathlib import Path

_STOPPED_STATES = b"T", b"t"  # by a signal, or by a debugger
_MAX_STATUS_BYTES = 128  # up to the state, which follows the thread's name in parentheses


class PeerProcess:
    def __init__(self) -> None:
        self._directory = ""
        self._descriptor: int | None = None

    def set_process_id(self, process_id: int) -> None:
        """An ID of 0, as for a process of another namespace, only ends the previous watch."""
        if self._descriptor is not None:
            os.close(self._descriptor)
        self._directory, self._descriptor = f"/proc/{process_id}/task/{process_id}", None
        with suppress(OSError):
            self._descriptor = os.open(f"{self._directory}/stat", os.O_RDONLY)

    def read_stop(self) -> bytes | None:
        """Return None unless it is stopped, and else a value that changes whenever it runs."""
        if self._descriptor is None:
            return None
        try:
            status = os.pread(self._descriptor, _MAX_STATUS_BYTES, 0)
            if not status.rpartition(b") ")[2].startswith(_STOPPED_STATES):
                return None
            lines = Path(self._directory, "status").read_bytes().splitlines()
            return b"".join(line for line in lines if b"ctxt_switches" in line)
        except OSError:  # It has exited, which also closes its streams.
            return None
