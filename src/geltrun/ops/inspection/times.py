"""Times as an operator reads and types them.

A cluster of processes has the wall clock. A simulation has the clock of its traffic file.
"""

import re
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, datetime, time, timedelta

from geltrun.model.errors import InputError

UNIT_SECONDS = {"s": 1, "m": 60, "h": 3600, "d": 86400}
TIME_FORMATS = "2025-03-01T14:30Z, 14:30 or 15m"
UNIX_EPOCH = datetime.fromtimestamp(0, UTC)


@dataclass(frozen=True)
class Calendar:
    offset_s: float = 0.0  # Unix time less the node clock

    def format_time(self, time_s: float) -> str:
        text = self._to_datetime(time_s).isoformat(timespec="milliseconds")
        return text.replace("+00:00", "Z")

    def parse_time(self, text: str, end_s: float) -> float:
        """Return the node clock for an ISO 8601 time, which is in UTC unless it has an offset.

        A time of day is its last occurrence up to ``end_s``. A duration counts back from there.
        """
        if match := re.fullmatch(r"(\d{1,9}(?:\.\d+)?)([smhd])", text):
            return end_s - float(match[1]) * UNIT_SECONDS[match[2]]
        with suppress(ValueError):
            if match := re.match(r"(\d\d?)(:.*)", text):
                time_of_day = time.fromisoformat(match[1].zfill(2) + match[2])
                moment = datetime.combine(self._to_datetime(end_s), time_of_day)
                return end_s - (end_s - self._to_node_clock(moment)) % UNIT_SECONDS["d"]
            return self._to_node_clock(datetime.fromisoformat(text))
        raise InputError(f"time is {text[:80]!r}; expected one like {TIME_FORMATS}")

    def _to_datetime(self, time_s: float) -> datetime:
        return UNIX_EPOCH + timedelta(seconds=round(time_s + self.offset_s, 3))

    def _to_node_clock(self, moment: datetime) -> float:
        return moment.replace(tzinfo=moment.tzinfo or UTC).timestamp() - self.offset_s
