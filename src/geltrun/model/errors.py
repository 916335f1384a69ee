"""Errors that the command line reports without a traceback."""

import errno

# A message may quote a value of any size, and gRPC limits an error's metadata to 8 KiB.
MAX_MESSAGE_LENGTH = 600
INVALID_PATH_ERRNOS = {errno.EEXIST, errno.EISDIR, errno.ELOOP, errno.ENAMETOOLONG, errno.ENOTDIR}
# Faults of the machine, after which the same input may succeed.
TRANSIENT_ERRNOS = {
    *(errno.EBADMSG, errno.EBUSY, errno.EDQUOT, errno.EIO, errno.EMFILE),
    *(errno.ENFILE, errno.ENOMEM, errno.ENOSPC, errno.ENOTCONN, errno.ESTALE, errno.ETIMEDOUT),
    *(errno.EHOSTDOWN, errno.EHOSTUNREACH, errno.EUCLEAN),
}


class InputError(ValueError):
    """A file, argument or message is invalid. The text names the object and the bad value."""

    def __init__(self, message: str) -> None:
        super().__init__(shorten_message(message))


class RunError(RuntimeError):
    """The input was valid, but the operation could not be completed."""


def is_bad_input(error: Exception) -> bool:
    """The systemd units do not retry after bad input, so no fault of the machine counts as such."""
    cause: BaseException | None = error
    while cause is not None:
        if isinstance(cause, OSError) and cause.errno in TRANSIENT_ERRNOS:
            return False
        cause = cause.__cause__
    return isinstance(error, InputError) or getattr(error, "errno", None) in INVALID_PATH_ERRNOS


def shorten_message(message: str) -> str:
    """Keep the start, which names the object, and the end, which states what was expected."""
    if len(message) <= MAX_MESSAGE_LENGTH:
        return message
    return f"{message[: MAX_MESSAGE_LENGTH // 2]} ... {message[-MAX_MESSAGE_LENGTH // 2 :]}"
