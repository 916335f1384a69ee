"""Numbers as commands print them."""

import math

MAX_DECIMAL_COUNT = 9  # one bit per second, in Gbps


def format_number(value: float, min_decimal_count: int = 2) -> str:
    """Add decimals until a finite ``value`` shows two significant digits."""
    value = round(value, MAX_DECIMAL_COUNT)
    decimal_count = 1 - math.floor(math.log10(abs(value))) if value else 0
    return f"{value:z,.{max(decimal_count, min_decimal_count)}f}"
