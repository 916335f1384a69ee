"""A node's diagnostic log: one JSON object per line."""

import logging
import os
import sys
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from logging.handlers import QueueListener, RotatingFileHandler
from pathlib import Path
from queue import SimpleQueue

import msgspec

from geltrun.model import events
from geltrun.model.node import NodeId

MAX_LOG_BYTES = 10 * 2**20
LOG_BACKUP_COUNT = 3
MAX_QUEUED_MESSAGES = 10_000  # behind a write that has not returned

# The other events hold arrays, or occur once per router and rollout.
EVENT_LEVELS: dict[type[events.Event], int] = {
    events.RouterStarted: logging.INFO,
    events.ControllerStarted: logging.INFO,
    events.LeadershipChanged: logging.INFO,
    events.RoutersRevoked: logging.WARNING,
    events.FenceAccepted: logging.INFO,
    events.PlanAccepted: logging.INFO,
    events.RolloutFinished: logging.INFO,
    events.PlanRefused: logging.WARNING,
    events.LinkStatusChanged: logging.WARNING,
}

logger = logging.getLogger("geltrun.events")


class JsonFormatter(logging.Formatter):
    def __init__(self, node: NodeId) -> None:
        super().__init__()
        self._node = str(node)

    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": datetime.fromtimestamp(record.created, UTC),
            "level": record.levelname.lower(),
            "node": self._node,
            "logger": record.name,
            "message": record.getMessage(),
            **getattr(record, "fields", {}),
        }
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return msgspec.json.encode(fields, enc_hook=lambda scalar: scalar.item()).decode()


class _LogFileHandler(RotatingFileHandler):
    """Also redirects standard output and error, which gRPC's C core writes to, to the file."""

    def __init__(self, path: Path) -> None:
        super().__init__(path, "a", MAX_LOG_BYTES, LOG_BACKUP_COUNT, "utf-8")
        self._redirect_standard_streams()

    def doRollover(self) -> None:  # noqa: N802 (overrides the standard library's method)
        super().doRollover()
        self._redirect_standard_streams()

    def _redirect_standard_streams(self) -> None:
        assert self.stream is not None
        for stream in (sys.stdout, sys.stderr):
            os.dup2(self.stream.fileno(), stream.fileno())


def configure_logging(node: NodeId, log_path: Path | None = None) -> Counter[str]:
    """Log messages and warnings to ``log_path`` or standard error. Return the counts by level."""
    message_counts = Counter(info=0, warning=0, error=0)

    def count_message(record: logging.LogRecord) -> bool:
        message_counts[record.levelname.lower()] += 1
        return True

    handler: logging.Handler = logging.StreamHandler()
    if log_path:
        with suppress(OSError):  # A node also starts on a read-only disk.
            handler = _LogFileHandler(log_path)
    handler.setFormatter(JsonFormatter(node))
    handler.addFilter(count_message)
    logging.basicConfig(level=logging.INFO, handlers=[handler])
    logging.captureWarnings(True)
    return message_counts


class _BoundedQueueHandler(logging.Handler):
    def __init__(self) -> None:
        super().__init__()
        self.queue: SimpleQueue[logging.LogRecord] = SimpleQueue()
        self._dropped_count = 0

    def emit(self, record: logging.LogRecord) -> None:
        if self.queue.qsize() >= MAX_QUEUED_MESSAGES:
            self._dropped_count += 1
        else:
            self.flush()
            self.queue.put(record)

    def flush(self) -> None:
        if self._dropped_count:
            message = f"dropped {self._dropped_count} messages while the log was blocked"
            self.queue.put(logger.makeRecord(__name__, logging.WARNING, "", 0, message, (), None))
            self._dropped_count = 0


@contextmanager
def log_in_background() -> Iterator[None]:
    """Write the block's messages in a thread, so that no stalled disk or pipe blocks a caller."""
    root, handler = logging.getLogger(), _BoundedQueueHandler()
    listener = QueueListener(handler.queue, *root.handlers, respect_handler_level=True)
    listener.start()
    root.handlers = [handler]
    try:
        yield
    finally:
        root.handlers = list(listener.handlers)
        handler.flush()
        listener.stop()


def log_event(event: events.Event) -> None:
    name = type(event).__name__
    if level := EVENT_LEVELS.get(type(event)):
        logger.log(level, name, extra={"fields": msgspec.structs.asdict(event)})
    elif isinstance(event, events.ForwardingChanged) and event.kind not in ("plan", "repair"):
        logger.info(name, extra={"fields": {"kind": event.kind, "version": event.version}})
