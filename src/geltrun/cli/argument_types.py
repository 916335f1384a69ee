"""The converters and choices of options."""

from argparse import ArgumentTypeError
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

from geltrun.model.limits import MAX_PORT
from geltrun.model.shares import ShareMode

# Above any real value, and low enough for 32-bit indexes and for dates.
MAX_VALUE = 10**9
SHARE_MODES = list(map(str, ShareMode))

Number = TypeVar("Number", int, float)


def build_range_parser(minimum: Number, maximum: Number) -> Callable[[str], Number]:
    """Return a converter to the type of ``minimum``. Both bounds are inclusive."""

    def parse_number(text: str) -> Number:
        with suppress(ValueError):
            if minimum <= (value := type(minimum)(text)) <= maximum:
                return value
        noun = "an integer" if isinstance(minimum, int) else "a number"
        raise ArgumentTypeError(f"{text[:80]} is not {noun} from {minimum:,} to {maximum:,}")

    return parse_number


parse_cache_seconds = build_range_parser(0.0, 600.0)
parse_count = build_range_parser(1, MAX_VALUE)
parse_cycle_seconds = build_range_parser(0.1, MAX_VALUE)
parse_index = build_range_parser(0, 2**63 - 1)
parse_port = build_range_parser(1, MAX_PORT)
parse_positive_number = build_range_parser(1 / MAX_VALUE, MAX_VALUE)
