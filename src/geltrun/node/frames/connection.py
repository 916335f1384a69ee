"""A socket that carries frames: a length, a kind and the content.

A connection has one call at a time. Its client sends ``CALL`` and the requests, and its server the
responses and ``STATUS``. Closing the connection cancels the call, and the socket's buffers are the
flow control.

asyncio's transports would add a buffer of 256 KiB to each TLS connection.
"""

import asyncio
import socket
import ssl
import struct
from collections.abc import Callable
from enum import IntEnum
from typing import NamedTuple, TypeGuard

import msgspec

from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_MESSAGE_BYTES

# Both ends of a TCP connection send it first, before any TLS handshake. gRPC starts otherwise.
PREFACE = b"geltrun1"
FRAME_HEADER = struct.Struct("<IB")  # length of the content, kind
# At least one TLS record, so that no decrypted bytes stay behind in OpenSSL. A connection buffers
# about this much of the frames that nobody has asked for.
READ_BYTES = 2**16
MAX_READS_PER_WAKEUP = 64
MAX_CALL_HEADER_BYTES = 2**14
SERVER_TOKEN_METHOD = "/geltrun.v1.Frames/GetServerToken"  # its status has the result

_WOULD_BLOCK = BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError


class FrameKind(IntEnum):
    CALL = 1
    MESSAGE = 2
    STATUS = 3


class CallHeader(NamedTuple):
    method: str  # gRPC's path
    metadata: tuple[tuple[str, str], ...] = ()
    binary_metadata: tuple[tuple[str, bytes], ...] = ()


class Status(NamedTuple):
    code: int  # gRPC's
    details: str = ""
    binary_metadata: tuple[tuple[str, bytes], ...] = ()


class FrameSizeError(InputError):
    """A frame exceeds the limit of its kind."""


def encode_frame(kind: FrameKind, content: bytes) -> bytes:
    return FRAME_HEADER.pack(len(content), kind) + content


def encode_call(header: CallHeader) -> bytes:
    return encode_frame(FrameKind.CALL, msgspec.msgpack.encode(header))


def encode_status(status: Status) -> bytes:
    return encode_frame(FrameKind.STATUS, msgspec.msgpack.encode(status))


def describe_error(error: OSError) -> str:
    """The text of a TLS error ends with a line of the interpreter's source."""
    return (error.strerror or str(error)).partition(" (_ssl.c")[0]


def is_tls_refusal(error: OSError | None) -> TypeGuard[ssl.SSLError]:
    """The other TLS errors only mean that the peer has closed the connection."""
    closures = ssl.SSLEOFError, ssl.SSLSyscallError, ssl.SSLZeroReturnError
    return isinstance(error, ssl.SSLError) and not isinstance(error, closures)


class Connection:
    """Owns a non-blocking socket. One task may read and one may send at a time.

    Once it is closed, ``send`` raises ``ConnectionError``, and so does a read of a missing frame.
    """

    def __init__(self, stream: socket.socket) -> None:
        self.is_closed = False
        self.on_close: Callable[[], object] = lambda: None  # called if the peer closes it
        self.max_message_bytes = MAX_MESSAGE_BYTES
        self._socket, self._descriptor = stream, stream.fileno()
        self._loop = asyncio.get_running_loop()
        self._buffer = bytearray()
        self._handle_frame: Callable[[int, bytes], bool] | None = None
        self._read_result: asyncio.Future[None] | None = None
        self._is_writable: asyncio.Future[None] | None = None
        self._is_reading = False
        self.read_error: OSError | None = None  # which has closed it
        self._set_reading(True)

    async def send(self, frames: bytes) -> None:
        """If this is cancelled, the caller must close the connection."""
        unsent: bytes | memoryview = frames
        while not self.is_closed:
            try:
                if (sent_count := self._socket.send(unsent)) == len(unsent):
                    return
                unsent = memoryview(unsent)[sent_count:]
            except _WOULD_BLOCK:
                await self._wait_until_writable()
        raise self._build_close_error()

    async def read_frame(self) -> tuple[int, bytes]:
        """Return the kind and the content."""
        frames: list[tuple[int, bytes]] = []

        def store_frame(kind: int, content: bytes) -> bool:
            frames.append((kind, content))
            return False

        await self.read_frames(store_frame)
        return frames.pop()

    async def read_frames(self, handle_frame: Callable[[int, bytes], bool]) -> None:
        """Call ``handle_frame`` as each frame arrives, until it returns False or raises."""
        self._handle_frame = handle_frame
        self._read_result = result = self._loop.create_future()
        try:
            self._handle_buffer()
            if self.is_closed:
                self._end_read(self._build_close_error())
            elif not result.done():
                self._set_reading(True)
            await result
        finally:
            self._handle_frame = self._read_result = None

    def close(self) -> None:
        if self.is_closed:
            return
        self._set_reading(False)
        self._loop.remove_writer(self._descriptor)
        self._socket.close()
        self.is_closed = True
        self._end_read(self._build_close_error())
        self._end_write_wait()

    def _build_close_error(self) -> ConnectionResetError:
        reason = f": {describe_error(self.read_error)}" if self.read_error else ""
        return ConnectionResetError(f"the connection is closed{reason}")

    def _set_reading(self, is_reading: bool) -> None:
        if is_reading and not self._is_reading:
            self._loop.add_reader(self._descriptor, self._read_socket)
        elif self._is_reading and not is_reading:
            self._loop.remove_reader(self._descriptor)
        self._is_reading = is_reading

    def _read_socket(self) -> None:
        """Read up to the end of a frame, so that a large one needs few passes of a busy loop."""
        for _ in range(MAX_READS_PER_WAKEUP):
            if not self._receive_bytes():
                return
            if self._handle_buffer():
                break
            if not self._handle_frame:
                self._set_reading(len(self._buffer) < READ_BYTES)
                break
        # After POLLERR, libuv stops polling, and uvloop calls this only once (libuv/libuv#3797).
        if not self.is_closed and self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            while not self.is_closed and self._receive_bytes():
                self._handle_buffer()

    def _receive_bytes(self) -> bool:
        """Return whether the socket had any. Close the connection at the end of the stream."""
        try:
            content = self._socket.recv(READ_BYTES)
        except _WOULD_BLOCK:
            return False
        except OSError as error:  # In TLS 1.3, this is where a client learns of its refusal.
            content, self.read_error = b"", error.with_traceback(None)
        if not content:
            self.close()
            self.on_close()
        self._buffer += content
        return bool(content)

    def _handle_buffer(self) -> bool:
        """Return whether it had a whole frame for the reader."""
        buffer, has_frame = self._buffer, False
        try:
            while self._handle_frame and len(buffer) >= FRAME_HEADER.size:
                length, kind = FRAME_HEADER.unpack_from(buffer)
                is_message = kind == FrameKind.MESSAGE
                limit = self.max_message_bytes if is_message else MAX_CALL_HEADER_BYTES
                if length > limit:
                    raise FrameSizeError(f"a frame has {length} bytes; expected at most {limit}")
                if len(buffer) < (end := FRAME_HEADER.size + length):
                    break
                content, has_frame = bytes(memoryview(buffer)[FRAME_HEADER.size : end]), True
                del buffer[:end]
                if not self._handle_frame(kind, content):
                    self._end_read()
        except Exception as error:  # noqa: BLE001 (``read_frames`` raises it)
            self._end_read(error)
        return has_frame

    def _end_read(self, error: Exception | None = None) -> None:
        self._handle_frame = None
        if (result := self._read_result) and not result.done():
            result.set_exception(error) if error else result.set_result(None)

    async def _wait_until_writable(self) -> None:
        self._is_writable = self._loop.create_future()
        self._loop.add_writer(self._descriptor, self._end_write_wait)
        try:
            await self._is_writable
        finally:
            if not self.is_closed:
                self._loop.remove_writer(self._descriptor)

    def _end_write_wait(self) -> None:
        if self._is_writable and not self._is_writable.done():
            self._is_writable.set_result(None)
