"""The event log of a node, whose event loop must never wait for a disk."""

import asyncio
import os
import select
import threading
import time
from contextlib import suppress
from pathlib import Path

from geltrun.model.events import Event, LogGap
from geltrun.storage.event_log import EventLogWriter
from geltrun.storage.log_checkpoint import LoggedState
from geltrun.storage.log_codec import encode_content
from geltrun.storage.log_segments import Retention
from geltrun.storage.worker_thread import WorkerThread

MAX_QUEUED_BYTES = 32 << 20  # of the uncompressed events behind a write that has not returned
UNMEASURED_EVENT_COUNT = 16  # A queue this short is not worth encoding its events twice.


class CompletionFlag:
    """Set while a node's log has all of its events. Its supervisor reads it after the node's exit.

    It is an eventfd, which outlives the node's process and never waits for a disk.
    """

    def __init__(self, descriptor: int | None = None) -> None:
        flags = os.EFD_NONBLOCK | os.EFD_CLOEXEC
        self.descriptor = os.eventfd(0, flags) if descriptor is None else descriptor

    def set(self) -> None:
        os.eventfd_write(self.descriptor, 1)

    def clear(self) -> None:
        with suppress(BlockingIOError):  # It is clear.
            os.eventfd_read(self.descriptor)

    def is_set(self) -> bool:
        poller = select.poll()
        poller.register(self.descriptor, select.POLLIN)
        return bool(poller.poll(0))

    def close(self) -> None:
        os.close(self.descriptor)


class BackgroundEventLog(EventLogWriter):
    """A thread writes the events, in order. Those past the queue's bound become a ``LogGap``."""

    def __init__(
        self,
        path: Path,
        retention: Retention | None = None,
        completion_flag: CompletionFlag | None = None,
    ) -> None:
        super().__init__(path, retention)
        self._completion_flag = completion_flag
        self._worker = WorkerThread("event-log")
        self._failure: Exception | None = None  # of the thread
        self._write_lock = threading.Lock()  # keeps the events in order
        self._queue_lock = threading.Lock()  # never held during an access to the disk
        self._queue: list[Event] = []
        self._queued_byte_count = 0
        self._dropped_state: LoggedState | None = None

    def append(self, event: Event) -> None:
        """Queue ``event``. It survives SIGKILL once the thread has passed it to the kernel."""
        self._clock_offset_s = event.time_s - time.monotonic()
        if self._failure:  # An error of the thread is the caller's.
            raise self._failure
        with self._queue_lock:
            if not self._queue:
                if self._completion_flag:
                    self._completion_flag.clear()
                self._schedule_write()
            if self._queued_byte_count >= MAX_QUEUED_BYTES:
                self._drop_event(event)
                return
            self._queue.append(event)
            if len(self._queue) > UNMEASURED_EVENT_COUNT:
                self._queued_byte_count += len(encode_content(event))

    def close(self) -> None:
        """Write the appended events in the caller's thread."""
        self._write_queue()
        super().close()

    def _drop_event(self, event: Event) -> None:
        self._dropped_state = self._dropped_state or LoggedState()
        self._dropped_state.record_event(event)
        if isinstance(gap := self._queue[-1], LogGap):
            self._queue[-1] = LogGap(event.time_s, gap.since_s)
        else:
            self._queue.append(LogGap(event.time_s, event.time_s))

    def _schedule_write(self) -> None:
        """One wake-up serves all events of a callback, and does not compete with it for the GIL."""
        try:
            loop = asyncio.get_running_loop()
        except RuntimeError:
            self._worker.submit(self._write_in_thread)
        else:
            loop.call_soon(self._worker.submit, self._write_in_thread)

    def _write_in_thread(self) -> None:
        try:
            self._write_queue()
        except Exception as error:  # noqa: BLE001 (``append`` raises it)
            self._failure = error

    def _write_queue(self) -> None:
        with self._write_lock:
            with self._queue_lock:
                events, self._queue, self._queued_byte_count = self._queue, [], 0
                dropped_state, self._dropped_state = self._dropped_state, None
            if not events:
                return
            if dropped_state:  # Routers log only changes, so those inside a gap follow it.
                events += dropped_state.list_events(events[-1].time_s)
            self._write_events(events)
            with self._queue_lock:
                if self._completion_flag and not (self._queue or self._buffer or self._gap):
                    self._completion_flag.set()
