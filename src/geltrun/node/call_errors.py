"""The error with which a method, or a limit on its caller, sets the status of a call."""

import grpc

from geltrun.model.errors import shorten_message


class RequestError(Exception):
    """Ends a call with ``code``."""

    def __init__(self, code: grpc.StatusCode, detail: str) -> None:
        super().__init__(shorten_message(detail))
        self.code = code
