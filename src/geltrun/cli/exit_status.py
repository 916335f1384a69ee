"""The exit statuses of the geltrun command."""

from enum import IntEnum


class ExitStatus(IntEnum):
    SUCCESS = 0
    PROMISE_VIOLATED = 1
    BAD_INPUT = 2
    RUN_FAILED = 3
    INTERRUPTED = 130
    BROKEN_PIPE = 141
