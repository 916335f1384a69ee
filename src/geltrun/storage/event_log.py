"""A node's append-only event log.

A record is ``MAGIC``, a CRC-32 of the remainder, ``HEADER`` and a zstd frame. The frame is
compressed with the previous event of the same type as its dictionary, because consecutive policy
tables share most of their content. Every ``KEYFRAME_INTERVAL``-th event of a type has no
dictionary, so a reader can skip event types and old records without decompressing them.

Most ``ForwardingChanged`` events change only weights and rate limits. Since format 2 such an event
is stored as a ``_Refit`` of the last whole one. A reader yields it whole, sharing that one's paths.

A writer never reads or truncates the file. A reader skips damaged bytes up to the next valid
record and reports them as a ``LogGap``; an incomplete last record is not reported, because it may
still be in the course of being written.
"""

import asyncio
import itertools
import logging
import math
import mmap
import os
import struct
import threading
import time
import zlib
from collections.abc import Collection, Generator, Iterator, Sequence
from pathlib import Path

import msgspec
import zstandard

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.codec import decode_value, encode_value
from geltrun.model.errors import InputError
from geltrun.model.events import Event, ForwardingChanged, Heartbeat, LogGap
from geltrun.model.plan import NO_POLICIES, ForwardingKind, PolicyTable
from geltrun.model.settings import ClusterSettings
from geltrun.storage.files import sync_path
from geltrun.storage.log_checkpoint import Checkpoint, LoggedState
from geltrun.storage.log_segments import (
    Retention,
    delete_old_segments,
    get_segment_path,
    list_segment_indexes,
)

FORMAT_VERSION = 3
SIGNATURE = b"\xf7GE"
MAGIC = SIGNATURE + bytes(
    [FORMAT_VERSION]
)  # an upgraded node's log has records of several versions
PREFIX = struct.Struct("<4sI")  # MAGIC, checksum
HEADER = struct.Struct("<Id?II")  # type ID, time_s, is_keyframe, base checksum, frame length
_SKIPPED_HEADER = struct.Struct("<3s5xId?4xI")  # PREFIX and HEADER without the checksums
KEYFRAME_INTERVAL = 64
HEARTBEAT_INTERVAL_S = 5.0
MIN_HEARTBEAT_INTERVAL_S = 1.0  # in compressed cycles
_STORING_LEVEL = -(1 << 17)  # zstd's fastest level, which in effect copies its input
MAX_BUFFERED_BYTES = 4 << 20  # held in memory while the disk refuses writes

logger = logging.getLogger(__name__)


class _Refit(msgspec.Struct, frozen=True):
    time_s: float
    kind: ForwardingKind
    version: int
    rate_limit_gbps: FloatArray
    weight: IntArray

    def build_event(self, policies: PolicyTable) -> ForwardingChanged:
        arrays = policies.endpoint, self.rate_limit_gbps, policies.paths, self.weight
        policies = PolicyTable(*arrays, policies.traffic_class)
        return ForwardingChanged(self.time_s, self.kind, self.version, policies)


class _Base(msgspec.Struct, frozen=True):
    """The last event of one type, against which the next is compressed."""

    content: bytes = b""
    checksum: int = 0


class _Record(msgspec.Struct):
    type_id: int
    time_s: float
    is_keyframe: bool
    base_checksum: int
    checksum: int
    frame: slice
    follows_damage: bool
    is_omitted: bool = False  # it is read only as the next record's dictionary


def _compute_type_id(event_type: type) -> int:
    return zlib.crc32(event_type.__name__.encode())


_TABLE_ID, _REFIT_ID, _GAP_ID = map(_compute_type_id, (ForwardingChanged, _Refit, LogGap))


def _build_dictionary(base: _Base) -> zstandard.ZstdCompressionDict:
    return zstandard.ZstdCompressionDict(base.content, zstandard.DICT_TYPE_RAWCONTENT)


class _FrameReader:
    """Passes a dictionary as a preceding frame: a decompressor per dictionary would cost 13 us."""

    def __init__(self) -> None:
        self._compressor = zstandard.ZstdCompressor(_STORING_LEVEL)
        self._decompressor = zstandard.ZstdDecompressor()

    def decompress_frame(self, frame: bytes, base: _Base) -> bytes:
        if not base.content:
            return self._decompressor.decompress(frame)
        base_frame = self._compressor.compress(base.content)
        try:
            return self._decompressor.decompress_content_dict_chain([base_frame, frame])
        except ValueError as error:
            raise zstandard.ZstdError(error) from error


class EventLogWriter:
    """No method raises on a disk error: records are buffered, and dropped past a bound."""

    def __init__(self, path: Path, retention: Retention | None = None) -> None:
        self._first_path = path
        self._retention = retention
        self._segment_index = list_segment_indexes(path)[-1] if retention else 0
        self._path = get_segment_path(path, self._segment_index)
        self._byte_count = 0  # of the file at _path
        self._lock = threading.Lock()
        self._buffer = bytearray()
        self._bases: dict[type, tuple[_Base, int]] = {}
        self._policies = NO_POLICIES  # of the last whole ForwardingChanged
        self._gap: LogGap | None = None
        self.state = LoggedState()
        self._is_failing = False
        self._clock_offset_s: float | None = None  # the node clock less the monotonic clock
        self._flush_buffer()

    def append(self, event: Event) -> None:
        """Pass ``event`` to the kernel, so that it survives SIGKILL but not yet a power loss."""
        self._clock_offset_s = event.time_s - time.monotonic()
        with self._lock:
            if self._buffer:
                self._flush_buffer()
            elif not os.access(self._path, os.F_OK):  # A rotated log must start with keyframes.
                self._bases.clear()
            elif self._is_segment_complete(event.time_s):
                self._start_segment()
                self._buffer_event(self.state.build_checkpoint(event.time_s))
            self.state.record_event(event)
            if len(self._buffer) < MAX_BUFFERED_BYTES:
                self._buffer_gap()
                self._buffer_event(self._omit_paths(event))
                self._flush_buffer()
            else:
                self._gap = LogGap(event.time_s, self._gap.since_s if self._gap else event.time_s)

    async def log_heartbeats(self, settings: ClusterSettings) -> None:
        """Bound the time whose records a power loss can drop to about one interval."""
        interval_s = HEARTBEAT_INTERVAL_S * min(settings.reaction_scale, 1.0)
        while True:
            await asyncio.sleep(max(interval_s, MIN_HEARTBEAT_INTERVAL_S))
            if self._clock_offset_s is not None:
                self.append(Heartbeat(time.monotonic() + self._clock_offset_s))
                await asyncio.to_thread(self.sync)

    def sync(self) -> None:
        """Make the appended events durable. Another thread may append meanwhile."""
        self.close()
        try:
            with self._path.open("ab") as file:
                os.fsync(file.fileno())
        except OSError as error:
            self._report_failure(error)

    def close(self) -> None:
        with self._lock:
            self._buffer_gap()
            self._flush_buffer()

    def _is_segment_complete(self, now_s: float) -> bool:
        if (retention := self._retention) is None:
            return False
        return now_s > retention.permanent_until_s and self._byte_count >= retention.segment_bytes

    def _start_segment(self) -> None:
        self._segment_index += 1
        try:
            delete_old_segments(self._first_path, self._segment_index)
            sync_path(self._path)
        except OSError as error:
            self._report_failure(error)
        self._path = get_segment_path(self._first_path, self._segment_index)
        self._bases.clear()

    def _buffer_gap(self) -> None:
        if self._gap is not None:
            self._buffer_event(self._gap)
            self._gap = None

    def _omit_paths(self, event: Event) -> Event | _Refit:
        if not isinstance(event, ForwardingChanged):
            return event
        previous, policies = self._policies, event.policies
        self._policies = policies
        _, event_count = self._bases.get(ForwardingChanged, (None, 0))
        if (
            event_count % KEYFRAME_INTERVAL
            and policies.paths is previous.paths
            and policies.endpoint is previous.endpoint
            and policies.traffic_class is previous.traffic_class
        ):
            limit_gbps = policies.rate_limit_gbps
            return _Refit(event.time_s, event.kind, event.version, limit_gbps, policies.weight)
        return event

    def _buffer_event(self, event: Event | _Refit | Checkpoint) -> None:
        base, event_count = self._bases.get(type(event), (_Base(), 0))
        is_keyframe = event_count % KEYFRAME_INTERVAL == 0
        content = encode_value(event)
        dictionary = _build_dictionary(_Base() if is_keyframe else base)
        frame = zstandard.ZstdCompressor(dict_data=dictionary).compress(content)
        type_id = _compute_type_id(type(event))
        body = HEADER.pack(type_id, event.time_s, is_keyframe, base.checksum, len(frame)) + frame
        checksum = zlib.crc32(body)
        self._buffer += PREFIX.pack(MAGIC, checksum) + body
        self._bases[type(event)] = _Base(content, checksum), event_count + 1
        if isinstance(event, ForwardingChanged):
            self._bases[_Refit] = _Base(content, checksum), 1
        elif isinstance(event, _Refit):
            base, event_count = self._bases[ForwardingChanged]
            self._bases[ForwardingChanged] = base, event_count + 1

    def _flush_buffer(self) -> None:
        # The file is not held open: one simulation process writes a thousand logs.
        try:
            if not self._bases or self._is_failing:
                self._path.parent.mkdir(parents=True, exist_ok=True)
            with self._path.open("ab", buffering=0) as file:
                while self._buffer:
                    del self._buffer[: file.write(self._buffer)]
                self._byte_count = file.tell()
            self._is_failing = False
        except OSError as error:
            self._report_failure(error)

    def _report_failure(self, error: OSError) -> None:
        if not self._is_failing:
            logger.warning("cannot write event log %s: %s", self._path, error)
        self._is_failing = True


def read_events(
    path: Path, event_types: Collection[type[Event]] | None = None, since_s: float = -math.inf
) -> Iterator[Event]:
    """Yield the events of ``event_types`` (default: all), and each ``LogGap``, in written order.

    Events before ``since_s`` may be omitted, except the last of each type. A node that never
    started has no file, and so no events.
    """
    types = {
        _compute_type_id(event_type): event_type
        for event_type in _list_subclasses(Event)
        if event_types is None or event_type in event_types or event_type is LogGap
    }
    last_time_s, expected_index = -math.inf, 0
    for index in list_segment_indexes(path):
        gap_since_s = None if index == expected_index else last_time_s
        end_s = yield from _read_segment(get_segment_path(path, index), types, since_s, gap_since_s)
        if end_s is not None:
            last_time_s, expected_index = end_s, index + 1


def _read_segment(
    path: Path, types: dict[int, type[Event]], since_s: float, gap_since_s: float | None
) -> Generator[Event, None, float | None]:
    """Return the time of the last record, or None if there is none."""
    try:
        with path.open("rb") as file:
            magic = file.read(len(MAGIC))
            if len(magic) < len(MAGIC):
                return None
            content = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    except FileNotFoundError:
        return None
    except (OSError, ValueError) as error:
        raise InputError(f"cannot read {path}: {error}") from error
    with content:
        if magic[:-1] == MAGIC[:-1] and magic[-1] > FORMAT_VERSION:
            raise InputError(f"{path} has format version {magic[-1]}, expected {FORMAT_VERSION}")
        if (first_record := next(_scan_records(content, 0), None)) is None:
            return None
        try:
            if gap_since_s is not None:
                yield LogGap(first_record.time_s, gap_since_s)
                state = _decode_checkpoint(content, first_record)
                yield from (event for event in state if type(event) in types.values())
            records = _select_records(content, types, since_s)
            return (yield from _decode_records(content, records, types, first_record.time_s))
        except (msgspec.DecodeError, zstandard.ZstdError) as error:
            raise InputError(f"{path} has an undecodable record: {error}") from error


def _decode_checkpoint(content: mmap.mmap, record: _Record) -> Sequence[Event]:
    if record.type_id != _compute_type_id(Checkpoint):
        return []
    return decode_value(zstandard.decompress(content[record.frame]), Checkpoint).list_events()


def _list_subclasses(parent: type[Event]) -> list[type[Event]]:
    return [parent, *(t for child in parent.__subclasses__() for t in _list_subclasses(child))]


def _select_records(
    content: mmap.mmap, type_ids: Collection[int], since_s: float
) -> Iterator[_Record]:
    """Yield the records from ``since_s`` on, after those on which the last of each type depends."""
    chains: dict[int, list[int]] = {type_id: [] for type_id in type_ids}  # offsets
    if _TABLE_ID in chains:
        chains[_REFIT_ID] = []
    offset, last_offset = 0, len(content) - _SKIPPED_HEADER.size
    while offset <= last_offset:
        signature, type_id, time_s, is_keyframe, size = _SKIPPED_HEADER.unpack_from(content, offset)
        end = offset + _SKIPPED_HEADER.size + size
        if not (time_s < since_s and signature == SIGNATURE == content[end : end + len(SIGNATURE)]):
            break
        if type_id in chains:
            if is_keyframe:
                chains[type_id].clear()
            if type_id == _TABLE_ID:
                chains[_REFIT_ID].clear()
            chains[type_id].append(offset)
        offset = end
    old_offsets = sorted(itertools.chain(*chains.values()))
    old_records = list(filter(None, (_parse_record(content, each, False) for each in old_offsets)))
    last_records = {record.type_id: record for record in old_records}
    for record in old_records:
        is_last = record is last_records[record.type_id]
        record.is_omitted = not is_last and record.type_id != _GAP_ID
    yield from old_records
    yield from _scan_records(content, offset)


def _decode_records(
    content: mmap.mmap, records: Iterator[_Record], types: dict[int, type[Event]], time_s: float
) -> Generator[Event, None, float]:
    """``time_s`` is that of the file's first record. Return that of the last."""
    bases: dict[int, _Base] = {}
    policies, reader = NO_POLICIES, _FrameReader()
    for record in records:
        if record.follows_damage:
            yield LogGap(record.time_s, time_s)
        time_s = record.time_s
        type_id = _TABLE_ID if record.type_id == _REFIT_ID else record.type_id
        if type_id not in types:
            continue
        base = _Base() if record.is_keyframe else bases.get(record.type_id)
        if base is None or not (record.is_keyframe or base.checksum == record.base_checksum):
            yield LogGap(record.time_s, record.time_s)
            continue
        encoded_event = reader.decompress_frame(content[record.frame], base)
        bases[record.type_id] = _Base(encoded_event, record.checksum)
        if record.is_omitted:
            continue
        if record.type_id == _REFIT_ID:
            yield decode_value(encoded_event, _Refit).build_event(policies)
            continue
        event = decode_value(encoded_event, types[type_id])
        if isinstance(event, ForwardingChanged):
            policies, bases[_REFIT_ID] = event.policies, bases[type_id]
        yield event
    return time_s


def _scan_records(content: mmap.mmap, expected_offset: int) -> Iterator[_Record]:
    """Yield each record from ``expected_offset`` on whose checksum is valid."""
    offset = content.find(SIGNATURE, expected_offset)
    while 0 <= offset <= len(content) - PREFIX.size - HEADER.size:
        if record := _parse_record(content, offset, offset != expected_offset):
            yield record
            expected_offset = record.frame.stop
        offset = content.find(SIGNATURE, max(offset + 1, expected_offset))


def _parse_record(content: mmap.mmap, offset: int, follows_damage: bool) -> _Record | None:
    body_start = offset + PREFIX.size
    _, checksum = PREFIX.unpack_from(content, offset)
    type_id, time_s, is_keyframe, base, length = HEADER.unpack_from(content, body_start)
    frame = slice(body_start + HEADER.size, body_start + HEADER.size + length)
    if frame.stop > len(content) or zlib.crc32(content[body_start : frame.stop]) != checksum:
        return None
    return _Record(type_id, time_s, is_keyframe, base, checksum, frame, follows_damage)
