"""A node's diagnostic log: one JSON object per line on standard error."""

import logging
from collections import Counter
from datetime import UTC, datetime

import msgspec

from geltrun.model import events
from geltrun.model.node import NodeId

# The other events hold arrays, or occur once per router and rollout.
EVENT_LEVELS: dict[type[events.Event], int] = {
    events.RouterStarted: logging.INFO,
    events.ControllerStarted: logging.INFO,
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
        self.message_counts = Counter(dict.fromkeys(("info", "warning", "error"), 0))

    def format(self, record: logging.LogRecord) -> str:
        level = record.levelname.lower()
        self.message_counts[level] += 1
        fields = {
            "time": datetime.fromtimestamp(record.created, UTC),
            "level": level,
            "node": self._node,
            "logger": record.name,
            "message": record.getMessage(),
            **getattr(record, "fields", {}),
        }
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return msgspec.json.encode(fields, enc_hook=lambda scalar: scalar.item()).decode()


def configure_logging(node: NodeId) -> Counter[str]:
    """Send this process's log messages and warnings out as JSON. Return their counts by level."""
    formatter, handler = JsonFormatter(node), logging.StreamHandler()
    handler.setFormatter(formatter)
    logging.basicConfig(level=logging.INFO, handlers=[handler])
    logging.captureWarnings(True)
    return formatter.message_counts


def log_event(event: events.Event) -> None:
    name = type(event).__name__
    if level := EVENT_LEVELS.get(type(event)):
        logger.log(level, name, extra={"fields": msgspec.structs.asdict(event)})
    elif isinstance(event, events.ForwardingChanged) and event.kind not in ("plan", "repair"):
        logger.info(name, extra={"fields": {"kind": event.kind, "version": event.version}})
