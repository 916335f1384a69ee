"""Parse the times of a traffic file."""

import re
from calendar import SATURDAY, SUNDAY
from contextlib import suppress
from datetime import UTC, datetime
from functools import lru_cache

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_TIME_S

MIN_UNIX_TIME_S = 1e8  # a smaller number is a row index or a spreadsheet's day count
# The years 1989 to 2100. In this range, 202601051430 is not a time in milliseconds.
SUBSECOND_TIME_RANGE_S = (6e8, 4.1e9)
CLOCK_CHANGE_HOURS = {(SATURDAY, 23), *((SUNDAY, hour) for hour in range(4))}


@lru_cache(maxsize=4096)
def parse_time(text: str) -> float | None:
    """Return Unix seconds for ISO 8601, or for a Unix time in s, ms, us or ns; None if invalid."""
    if text.replace(".", "", 1).isdecimal():
        if MIN_UNIX_TIME_S <= float(text) <= MAX_TIME_S:
            return float(text)
        for time_s in float(text) / 1e3, float(text) / 1e6, float(text) / 1e9:
            if SUBSECOND_TIME_RANGE_S[0] <= time_s <= SUBSECOND_TIME_RANGE_S[1]:
                return time_s
        if len(text) != len("YYYYMMDD"):
            return None
    with suppress(ValueError):
        text = re.sub(r"^(\d{4})/(\d\d)/", r"\1-\2-", text).removesuffix(" UTC")
        time = datetime.fromisoformat(text)
        return time.replace(tzinfo=time.tzinfo or UTC).timestamp()
    return None


def format_time(time_s: float) -> str:
    return f"{datetime.fromtimestamp(time_s, UTC):%Y-%m-%d %H:%M:%S}"


def check_local_times(origin: object, repeated_time_s: FloatArray) -> None:
    """Refuse repeated polls that all lie in the hour that recurs when daylight saving time ends."""
    times = [datetime.fromtimestamp(time_s, UTC) for time_s in np.unique(repeated_time_s)]
    if times and all((time.weekday(), time.hour) in CLOCK_CHANGE_HOURS for time in times):
        raise InputError(
            f"{origin}: the times from {times[0]:%Y-%m-%d %H:%M} occur twice, as when daylight "
            "saving time ends; expected Unix times, or times with an offset such as +02:00 or Z"
        )
