"""``type=`` converters for argparse."""

from argparse import ArgumentTypeError

# Above any real value, and low enough for 32-bit indexes and for dates.
MAX_VALUE = 10**9


def parse_positive_number(text: str) -> float:
    if not 0 < float(text) <= MAX_VALUE:
        raise ArgumentTypeError(f"{text} is not a number above 0 and at most {MAX_VALUE:,}")
    return float(text)


def parse_count(text: str) -> int:
    if not 1 <= int(text) <= MAX_VALUE:
        raise ArgumentTypeError(f"{text} is not an integer from 1 to {MAX_VALUE:,}")
    return int(text)


def parse_port(text: str) -> int:
    if not 0 < int(text) < 2**16:
        raise ArgumentTypeError(f"{text} is not a port from 1 to 65535")
    return int(text)


def parse_index(text: str) -> int:
    if not 0 <= int(text) < 2**63:
        raise ArgumentTypeError(f"{text} is not an integer from 0 to 2^63 - 1")
    return int(text)
