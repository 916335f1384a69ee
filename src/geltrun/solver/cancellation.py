"""Lets another thread end a solve whose inputs are outdated."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar


class SolveCancelledError(Exception):
    """The solve has no result."""


class Cancellation:
    def __init__(self) -> None:
        self.is_requested = False  # any thread may set it


_cancellation: ContextVar[Cancellation | None] = ContextVar("cancellation", default=None)


@contextmanager
def allow_cancellation(cancellation: Cancellation) -> Iterator[None]:
    """Make ``check_cancellation`` raise in this thread once ``cancellation`` is requested."""
    token = _cancellation.set(cancellation)
    try:
        yield
    finally:
        _cancellation.reset(token)


def check_cancellation() -> None:
    """Call this between the steps of a solve."""
    if (cancellation := _cancellation.get()) and cancellation.is_requested:
        raise SolveCancelledError
