"""Errors that the command line reports without a traceback."""


class InputError(ValueError):
    """A file, argument or message is invalid. The text names the object and the bad value."""


class RunError(RuntimeError):
    """The input was valid, but the operation could not be completed."""
