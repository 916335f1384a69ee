"""``type=`` converters for argparse."""

from argparse import ArgumentTypeError
from math import inf


def parse_positive_number(text: str) -> float:
    if not 0 < float(text) < inf:
        raise ArgumentTypeError(f"{text} is not a finite number above 0")
    return float(text)


def parse_count(text: str) -> int:
    if int(text) < 1:
        raise ArgumentTypeError(f"{text} is not an integer of at least 1")
    return int(text)


def parse_port(text: str) -> int:
    if not 0 < int(text) < 2**16:
        raise ArgumentTypeError(f"{text} is not a port from 1 to 65535")
    return int(text)


def parse_index(text: str) -> int:
    if not 0 <= int(text) < 2**63:
        raise ArgumentTypeError(f"{text} is not an integer from 0 to 2^63 - 1")
    return int(text)
