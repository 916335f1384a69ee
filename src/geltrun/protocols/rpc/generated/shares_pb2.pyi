from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Optional as _Optional

DESCRIPTOR: _descriptor.FileDescriptor

class ShareEnvelope(_message.Message):
    __slots__ = ("message", "causal_context")
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    CAUSAL_CONTEXT_FIELD_NUMBER: _ClassVar[int]
    message: bytes
    causal_context: bytes
    def __init__(self, message: _Optional[bytes] = ..., causal_context: _Optional[bytes] = ...) -> None: ...

class ShareCredit(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...
