"""Encodes the few OpenFlow 1.4 messages that the driver sends. No I/O.

Section numbers refer to the OpenFlow Switch Specification 1.4.1. The actions that copy and load
bit ranges, and resubmit, are extensions of Open vSwitch; see ovs-actions(7).
"""

import struct
from collections.abc import Iterable, Iterator
from enum import IntEnum
from typing import NamedTuple

import numpy as np

VERSION = 5
HEADER = struct.Struct("!BBHI")  # version, type, length, transaction ID
MULTIPART_HEADER = struct.Struct("!HH4x")  # type, flags
REPLY_HAS_MORE = 1
# Of every message, since replies come in the order of the requests. It tells the driver's own
# changes of meters from those of other clients.
TRANSACTION_ID = int.from_bytes(b"gelt")
MAX_TIMEOUT_S = 2**16 - 1
CONTROLLER_PORT = 0xFFFFFFFD
# The statistics of a meter with one band (7.3.5.12).
METER_STATISTICS = np.dtype(
    [
        ("meter_id", ">u4"),
        ("length", ">u2"),
        ("unused", "V18"),
        ("byte_count", ">u8"),
        ("age_s", ">u4"),
        ("age_ns", ">u4"),
        ("band", "V16"),
    ]
)

_ANY = 0xFFFFFFFF  # port, group, meter or buffer
_ALL_TABLES = 0xFF
_NICIRA = 0x2320
_FLOW_REMOVED, _OWN_FLOW_CHANGE = 2, 4  # events of a flow monitor
_TIMEOUT_REASONS = 0, 1


class MessageType(IntEnum):
    HELLO = 0
    ERROR = 1
    ECHO_REQUEST = 2
    ECHO_REPLY = 3
    PACKET_OUT = 13
    FLOW_MOD = 14
    MULTIPART_REQUEST = 18
    MULTIPART_REPLY = 19
    BARRIER_REQUEST = 20
    BARRIER_REPLY = 21
    SET_ASYNC = 28
    METER_MOD = 29
    REQUEST_FORWARD = 32
    BUNDLE_CONTROL = 33
    BUNDLE_ADD = 34


class MultipartType(IntEnum):
    METER_STATISTICS = 9
    METER_CONFIG = 10
    FLOW_MONITOR = 16


class MeterCommand(IntEnum):
    ADD = 0
    MODIFY = 1
    DELETE = 2


class Field(NamedTuple):
    """A match field (7.2.3.7)."""

    code: int
    byte_count: int

    def match(self, value: int, mask: int | None = None) -> bytes:
        content = b"".join(n.to_bytes(self.byte_count) for n in (value, mask) if n is not None)
        has_mask = mask is not None
        return struct.pack("!HBB", 0x8000, self.code << 1 | has_mask, len(content)) + content


IN_PORT = Field(0, 4)
METADATA = Field(2, 8)
ETH_DST = Field(3, 6)
ETH_SRC = Field(4, 6)
ETH_TYPE = Field(5, 2)
IP_DSCP = Field(8, 1)
IP_PROTO = Field(10, 1)
IPV4_DST = Field(12, 4)
TCP_SRC = Field(13, 2)
UDP_SRC = Field(15, 2)
IS_FRAGMENT = struct.pack("!HBBBB", 1, 26 << 1 | 1, 2, 1, 1)  # ``ip_frag=yes`` of ovs-fields(7)


class FlowKey(NamedTuple):
    table: int
    priority: int
    match: bytes


def encode_message(message_type: MessageType, body: bytes = b"") -> bytes:
    return HEADER.pack(VERSION, message_type, HEADER.size + len(body), TRANSACTION_ID) + body


def offers_version(hello_version: int, hello_body: bytes) -> bool:
    """Return whether a hello offers ``VERSION``, by its version bitmap if it has one (7.5.1)."""
    if hello_body[:2] == b"\0\1":
        return bool(int.from_bytes(hello_body[4:8]) >> VERSION & 1)
    return hello_version >= VERSION


def split_records(content: bytes, length_offset: int = 0) -> Iterator[bytes]:
    """Each record has its length in the two bytes at ``length_offset``."""
    start = 0
    while start < len(content):
        length = max(struct.unpack_from("!H", content, start + length_offset)[0], 1)
        yield content[start : start + length]
        start += length


def encode_instructions(
    meter_id: int = 0, actions: bytes = b"", metadata: int | None = None, next_table: int = 0
) -> bytes:
    """The switch runs them in the order of the parameters (5.9). A default omits one."""
    parts = [struct.pack("!HHI", 6, 8, meter_id)] if meter_id else []
    if actions:
        parts.append(struct.pack("!HH4x", 4, 8 + len(actions)) + actions)
    if metadata is not None:
        parts.append(struct.pack("!HH4xQQ", 2, 24, metadata, 2**64 - 1))
    if next_table:
        parts.append(struct.pack("!HHB3x", 1, 8, next_table))
    return b"".join(parts)


def encode_output(port: int) -> bytes:
    return struct.pack("!HHIH6x", 0, 16, port, 0)


def encode_resubmit(table: int) -> bytes:
    return struct.pack("!HHIHHB3x", 0xFFFF, 16, _NICIRA, 14, 0xFFF8, table)


def encode_load(field: Field, value: int, offset: int = 0, bit_count: int = 48) -> bytes:
    bits = offset << 6 | bit_count - 1
    return struct.pack("!HHIHH4sQ", 0xFFFF, 24, _NICIRA, 7, bits, field.match(0), value)


def encode_move(
    source: Field, source_offset: int, target: Field, target_offset: int, bit_count: int
) -> bytes:
    offsets, fields = (source_offset, target_offset), (source.match(0), target.match(0))
    return struct.pack("!HHIHHHH4s4s", 0xFFFF, 24, _NICIRA, 6, bit_count, *offsets, *fields)


def encode_flow(key: FlowKey, instructions: bytes, timeout_s: int = 0) -> bytes:
    """Add or replace a flow, which expires after ``timeout_s`` unless that is 0."""
    return _encode_flow_mod(0, key, timeout_s, instructions)


def encode_flow_deletion(key: FlowKey | None) -> bytes:
    """Delete the flow of ``key``, or all flows."""
    return _encode_flow_mod(4, key) if key else _encode_flow_mod(3, FlowKey(_ALL_TABLES, 0, b""))


def _encode_flow_mod(command: int, key: FlowKey, timeout_s: int = 0, tail: bytes = b"") -> bytes:
    fields = key.table, command, timeout_s, key.priority, _ANY, _ANY, _ANY, 1, 4 + len(key.match)
    match = key.match + bytes(-(4 + len(key.match)) % 8)
    body = struct.pack("!16xBB2xHHIII4xHH", *fields) + match + tail
    return encode_message(MessageType.FLOW_MOD, body)


def encode_meter(
    command: MeterCommand, meter_id: int, rate_kbps: int = 0, burst_kbit: int = 0
) -> bytes:
    """The meter has one band, which drops, and it counts. Modifying it resets the counters."""
    body = struct.pack("!HHI", command, 0b1101, meter_id)
    if command is not MeterCommand.DELETE:
        body += struct.pack("!HHII4x", 1, 16, rate_kbps, burst_kbit)
    return encode_message(MessageType.METER_MOD, body)


def encode_meter_request(multipart_type: MultipartType) -> bytes:
    body = MULTIPART_HEADER.pack(multipart_type, 0) + struct.pack("!I4x", _ANY)
    return encode_message(MessageType.MULTIPART_REQUEST, body)


def decode_meter_statistics(content: bytes) -> np.ndarray[tuple[int, ...], np.dtype[np.void]]:
    """Another client's meter can have any number of bands."""
    size = METER_STATISTICS.itemsize
    meters = np.frombuffer(content, METER_STATISTICS, len(content) // size)
    if len(content) % size or (meters["length"] != size).any():
        records = (record[:size].ljust(size) for record in split_records(content, 4))
        return np.frombuffer(b"".join(records), METER_STATISTICS)
    return meters


def decode_meter_configs(content: bytes) -> dict[int, tuple[int, int] | None]:
    """Return each meter's rate and burst by its ID; None unless ``encode_meter`` has its form."""
    configs: dict[int, tuple[int, int] | None] = {}
    for record in split_records(content):
        meter_id, band = int.from_bytes(record[4:8]), struct.unpack("!II", record[-12:-4].ljust(8))
        is_own = encode_meter(MeterCommand.ADD, meter_id, *band)[HEADER.size + 2 :] == record[2:]
        configs[meter_id] = band if is_own else None
    return configs


def encode_change_subscription() -> bytes:
    """Request a message for each change of a flow (7.3.5.17) or of a meter (7.3.10)."""
    monitor = struct.pack("!IIIHBBHH4x", 1, _ANY, _ANY, 0b1110, _ALL_TABLES, 0, 1, 4)
    monitor = MULTIPART_HEADER.pack(MultipartType.FLOW_MONITOR, 0) + monitor
    forwarding = encode_message(MessageType.SET_ASYNC, struct.pack("!HHI", 11, 8, 0b10))
    return encode_message(MessageType.MULTIPART_REQUEST, monitor) + forwarding


def is_foreign_change(message_type: int, body: bytes) -> bool:
    """Return whether the message reports that another client has changed a flow or a meter."""
    if message_type == MessageType.REQUEST_FORWARD:
        return bool(HEADER.unpack_from(body)[3] != TRANSACTION_ID)
    is_reply = message_type == MessageType.MULTIPART_REPLY
    if not is_reply or MULTIPART_HEADER.unpack_from(body)[0] != MultipartType.FLOW_MONITOR:
        return False
    events = (struct.unpack_from("!2xHxB", r) for r in split_records(body[MULTIPART_HEADER.size :]))
    return not all(
        event == _OWN_FLOW_CHANGE or (event == _FLOW_REMOVED and reason in _TIMEOUT_REASONS)
        for event, reason in events
    )


def encode_bundle(messages: Iterable[bytes]) -> bytes:
    """Apply ``messages`` in order and atomically (6.8). Open vSwitch accepts no meter in it."""
    bundle_id, flags = 1, 0b11
    opening, commit = (
        encode_message(MessageType.BUNDLE_CONTROL, struct.pack("!IHH", bundle_id, command, flags))
        for command in (0, 4)
    )
    prefix = struct.pack("!I2xH", bundle_id, flags)
    parts = (encode_message(MessageType.BUNDLE_ADD, prefix + message) for message in messages)
    return b"".join([opening, *parts, commit])


def encode_packet_out(actions: bytes, frame: bytes) -> bytes:
    body = struct.pack("!IIH6x", _ANY, CONTROLLER_PORT, len(actions)) + actions + frame
    return encode_message(MessageType.PACKET_OUT, body)
