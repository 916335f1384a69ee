"""Errors that the command line reports without a traceback."""

# A message may quote a value of any size, and gRPC limits an error's metadata to 8 KiB.
MAX_MESSAGE_LENGTH = 600


class InputError(ValueError):
    """A file, argument or message is invalid. The text names the object and the bad value."""

    def __init__(self, message: str) -> None:
        super().__init__(shorten_message(message))


class RunError(RuntimeError):
    """The input was valid, but the operation could not be completed."""


def shorten_message(message: str) -> str:
    """Keep the start, which names the object, and the end, which states what was expected."""
    if len(message) <= MAX_MESSAGE_LENGTH:
        return message
    return f"{message[: MAX_MESSAGE_LENGTH // 2]} ... {message[-MAX_MESSAGE_LENGTH // 2 :]}"
