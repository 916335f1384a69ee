"""The driver's connections to ovs-vswitchd: OpenFlow, and the socket of ``ovs-appctl``."""

import asyncio
import json
import struct
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np

from geltrun.drivers.ovs import openflow
from geltrun.drivers.ovs.openflow import (
    HEADER,
    MULTIPART_HEADER,
    MessageType,
    MultipartType,
    encode_message,
)
from geltrun.model.arrays import IntArray
from geltrun.model.errors import RunError


class MeterSample(NamedTuple):
    time_s: float  # on the monotonic clock
    meter_id: IntArray
    byte_count: IntArray  # that has entered each meter


class OpenFlowConnection:
    """For one task. After any exception, also a cancellation, it can only be ended."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer
        self._clock_offset_s = 0.0

    @classmethod
    async def open(cls, path: Path) -> "OpenFlowConnection":
        connection = cls(*await asyncio.open_unix_connection(str(path)))
        try:
            version, _, body = await connection._read_message()
            if not openflow.offers_version(version, body):
                raise RunError(
                    f"the bridge at {path} does not offer OpenFlow 1.4;"
                    " add OpenFlow14 to its `protocols` setting"
                )
        except BaseException:
            connection.close()
            raise
        connection._writer.write(encode_message(MessageType.HELLO))
        return connection

    def close(self) -> None:
        """Discard what has not been sent."""
        self._writer.transport.abort()

    async def finish_writes(self) -> None:
        """Close it once the switch can process none of its messages any more."""
        with suppress(OSError, RuntimeError):  # The switch has closed it.
            self._writer.write_eof()
            await self._reader.read()
        self.close()

    async def send_messages(self, content: bytes) -> None:
        """Return once the switch has processed them. Raise ``RunError`` if it refuses one."""
        self._writer.write(content + encode_message(MessageType.BARRIER_REQUEST))
        await self._receive_message(MessageType.BARRIER_REPLY)

    async def watch_changes(self) -> None:
        """Make later calls raise ``RunError`` once another client has changed a flow or a meter."""
        try:
            await self.send_messages(openflow.encode_change_subscription())
        except RunError as error:
            raise RunError(
                f"cannot monitor the switch's flows, which needs Open vSwitch 3.0: {error}"
            ) from error

    async def read_meter_configs(self) -> dict[int, tuple[int, int] | None]:
        return openflow.decode_meter_configs(await self._fetch_meters(MultipartType.METER_CONFIG))

    async def read_meters(self) -> MeterSample:
        sent_at_s = time.monotonic()
        content = await self._fetch_meters(MultipartType.METER_STATISTICS)
        meters = openflow.decode_meter_statistics(content)
        # This process can read a reply late, so the age of the oldest meter serves as a clock.
        clock_s = float((meters["age_s"] + meters["age_ns"] / 1e9).max(initial=0.0))
        time_s = min(max(clock_s + self._clock_offset_s, sent_at_s), time.monotonic())
        self._clock_offset_s = time_s - clock_s
        return MeterSample(
            time_s, meters["meter_id"].astype(np.int64), meters["byte_count"].astype(np.int64)
        )

    async def _fetch_meters(self, multipart_type: MultipartType) -> bytes:
        self._writer.write(openflow.encode_meter_request(multipart_type))
        parts, flags = [], openflow.REPLY_HAS_MORE
        while flags & openflow.REPLY_HAS_MORE:
            body = await self._receive_message(MessageType.MULTIPART_REPLY)
            if (header := MULTIPART_HEADER.unpack_from(body))[0] == multipart_type:
                flags = header[1]
                parts.append(body[MULTIPART_HEADER.size :])
        return b"".join(parts)

    async def _read_message(self) -> tuple[int, int, bytes]:
        """Return its version, type and body."""
        header = await self._reader.readexactly(HEADER.size)
        version, message_type, length, _ = HEADER.unpack(header)
        return version, message_type, await self._reader.readexactly(length - HEADER.size)

    async def _receive_message(self, expected_type: MessageType) -> bytes:
        while True:
            _, message_type, body = await self._read_message()
            if openflow.is_foreign_change(message_type, body):
                raise RunError("another client has changed the switch's flows or meters")
            if message_type == expected_type:
                return body
            if message_type == MessageType.ECHO_REQUEST:
                self._writer.write(encode_message(MessageType.ECHO_REPLY, body))
            elif message_type == MessageType.ERROR:
                error_type, code = struct.unpack_from("!HH", body)
                raise RunError(
                    f"the switch refused a message with OpenFlow error type {error_type}, "
                    f"code {code}; ovs-vswitchd.log has the message"
                )


class ControlConnection:
    """As ``OpenFlowConnection``, for the JSON-RPC commands of ovs-vswitchd(8)."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer

    @classmethod
    async def open(cls, path: Path) -> "ControlConnection":
        return cls(*await asyncio.open_unix_connection(str(path)))

    def close(self) -> None:
        self._writer.transport.abort()

    def send_command(self, name: str) -> None:
        self._writer.write(json.dumps({"method": name, "params": [], "id": 0}).encode())

    async def wait_for_reply(self) -> None:
        """The command's result must contain no closing brace."""
        if error := json.loads(await self._reader.readuntil(b"}")).get("error"):
            raise RunError(f"ovs-vswitchd refused a command: {error}")
