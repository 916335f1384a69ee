"""A node's append-only event log.

A record is ``MAGIC``, a CRC-32 of the remainder, ``HEADER`` and a frame (see ``log_codec``). The
frame is compressed against the previous event of the same type. Every ``KEYFRAME_INTERVAL``-th
event of a type is not, so a reader can skip event types and old records without decompressing them.

Most ``ForwardingChanged`` events change only weights and rate limits. Such an event is stored as a
``_Refit`` of the last whole one. A reader yields it whole, sharing that one's paths. A skippable
zstd frame follows its frame, with a summary for the readers that need no arrays.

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
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from operator import attrgetter
from pathlib import Path

import msgspec
import numpy as np
import zstandard

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.errors import InputError
from geltrun.model.events import (
    DemandEstimated,
    Event,
    ForwardingChanged,
    Heartbeat,
    LinkLoadChanged,
    LogGap,
)
from geltrun.model.plan import NO_POLICIES, ForwardingKind, PolicyTable
from geltrun.model.settings import ClusterSettings
from geltrun.storage.files import sync_path
from geltrun.storage.log_checkpoint import Checkpoint, LoggedState
from geltrun.storage.log_codec import (
    Compression,
    compress_frame,
    decompress_frame,
    encode_content,
    get_decoder,
)
from geltrun.storage.log_segments import (
    Retention,
    delete_old_segments,
    get_segment_path,
    list_segment_indexes,
)

FORMAT_VERSION = 5  # It adds optional fields to version 4.
SIGNATURE = b"\xf7GE"
MAGIC = SIGNATURE + bytes(
    [FORMAT_VERSION]
)  # an upgraded node's log has records of several versions
PREFIX = struct.Struct("<4sI")  # MAGIC, checksum
HEADER = struct.Struct("<IdBII")  # type ID, time_s, compression, base checksum, frame length
_RECORD_START = struct.Struct("<3sxIIdBII")  # PREFIX without the version, and HEADER
_SUMMARY = struct.Struct("<qB?")  # of a refit: version, index of the kind, admits traffic
_SUMMARY_START = struct.pack("<II", 0x184D2A50, _SUMMARY.size)  # RFC 8878, section 3.1.2
_KINDS = tuple(ForwardingKind)
KEYFRAME_INTERVAL = 64
HEARTBEAT_INTERVAL_S = 5.0
# In compressed cycles. Each heartbeat costs an fsync and two threads' wake-ups.
MIN_HEARTBEATS_PER_CYCLE = 5
MIN_HEARTBEAT_INTERVAL_S = 1.0
# A reader maps the file once per batch. An open mapping per log would take a descriptor each.
_BATCH_BYTES = 1 << 16
_MAX_LENGTH_CHANGE = 8  # between two events whose arrays have equal lengths
MAX_BUFFERED_BYTES = 4 << 20  # held in memory while the disk refuses writes

logger = logging.getLogger(__name__)


class RefitSummary(Event, frozen=True):
    """A ``ForwardingChanged`` event that keeps the paths of the one before, without its arrays."""

    kind: ForwardingKind
    version: int
    admits_traffic: bool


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

    def pack_summary(self) -> bytes:
        fields = self.version, _KINDS.index(self.kind), self.rate_limit_gbps.any()
        return _SUMMARY_START + _SUMMARY.pack(*fields)


class _Base(msgspec.Struct, frozen=True, gc=False):
    """The last event of one type, against which the next is compressed."""

    content: bytes = b""
    checksum: int = 0


class _Record(msgspec.Struct, gc=False):
    type_id: int
    time_s: float
    compression: int
    base_checksum: int
    checksum: int
    frame: bytes
    is_omitted: bool = False  # it is read only as the next record's base


def _compute_type_id(event_type: type) -> int:
    return zlib.crc32(event_type.__name__.encode())


_TABLE_ID, _REFIT_ID, _GAP_ID = map(_compute_type_id, (ForwardingChanged, _Refit, LogGap))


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
        self._write_events([event])

    async def log_heartbeats(self, settings: ClusterSettings) -> None:
        """Bound the time whose records a power loss can drop to about one interval."""
        interval_s = min(HEARTBEAT_INTERVAL_S, settings.cycle_s / MIN_HEARTBEATS_PER_CYCLE)
        # Unlike ``run_in_executor``, its futures do not wake the event loop when they end.
        executor, pending_sync = ThreadPoolExecutor(1, "log-sync"), None
        while True:
            await asyncio.sleep(max(interval_s, MIN_HEARTBEAT_INTERVAL_S))
            if self._clock_offset_s is not None:
                self.append(Heartbeat(time.monotonic() + self._clock_offset_s))
                # Heartbeats continue while the disk stalls: without them the node looks paused.
                if pending_sync is None or pending_sync.done():
                    pending_sync = executor.submit(self.sync)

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

    def _write_events(self, events: Sequence[Event]) -> None:
        with self._lock:
            if self._buffer:
                self._flush_buffer()
            elif not os.access(self._path, os.F_OK):  # A rotated log must start with keyframes.
                self._bases.clear()
            elif self._is_segment_complete(events[0].time_s):
                self._start_segment()
                self._buffer_event(self.state.build_checkpoint(events[0].time_s))
            has_space = len(self._buffer) < MAX_BUFFERED_BYTES
            for event in events:
                if has_space:
                    self._buffer_gap()
                    self._buffer_event(self._compact_event(event))
                else:
                    since_s = self._gap.since_s if self._gap else event.time_s
                    self._gap = LogGap(event.time_s, since_s)
                self.state.record_event(event)
            if has_space:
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
            for event in self._gap, *self.state.list_events(self._gap.time_s):
                self._buffer_event(event)
            self._gap = None

    def _compact_event(self, event: Event) -> Event | _Refit:
        if isinstance(event, LinkLoadChanged):  # Flows travel in single precision too.
            names = "slice_load_gbps", "policer_drop_gbps", "replaced_gbps"
            arrays = {name: getattr(event, name).astype(np.float32) for name in names}
            return msgspec.structs.replace(event, **arrays)
        if not isinstance(event, ForwardingChanged):
            return event
        previous, policies = self._policies, event.policies
        self._policies = policies
        _, event_count = self._bases.get(ForwardingChanged, (None, 0))
        if event_count % KEYFRAME_INTERVAL and _have_equal_paths(previous, policies):
            limit_gbps = policies.rate_limit_gbps
            return _Refit(event.time_s, event.kind, event.version, limit_gbps, policies.weight)
        return event

    def _buffer_event(self, event: Event | _Refit | Checkpoint) -> None:
        base, event_count = self._bases.get(type(event), (_Base(), 0))
        content, compression = encode_content(event), Compression.DICTIONARY
        is_dense = isinstance(event, _Refit | DemandEstimated)  # most of its numbers change
        has_content = event.__struct_fields__ != ("time_s",)  # which the header lacks
        if event_count % KEYFRAME_INTERVAL == 0 or not has_content:
            compression = Compression.KEYFRAME
        elif is_dense and abs(len(content) - len(base.content)) <= _MAX_LENGTH_CHANGE:
            compression = Compression.DIFFERENCE
        frame = compress_frame(content, compression, base.content) if has_content else b""
        if isinstance(event, _Refit):
            frame += event.pack_summary()
        type_id = _compute_type_id(type(event))
        body = HEADER.pack(type_id, event.time_s, compression, base.checksum, len(frame)) + frame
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


def _have_equal_paths(first: PolicyTable, second: PolicyTable) -> bool:
    get_arrays = attrgetter(
        "endpoint", "traffic_class", "paths.demand_offset", "paths.path_offset", "paths.arc"
    )
    pairs = zip(get_arrays(first), get_arrays(second), strict=True)
    return all(old is new or np.array_equal(old, new) for old, new in pairs)


def read_events(
    path: Path,
    event_types: Collection[type[Event]] | None = None,
    since_s: float = -math.inf,
    has_refit_arrays: bool = True,
) -> Iterator[Event]:
    """Yield the events of ``event_types`` (default: all), and each ``LogGap``, in written order.

    Events before ``since_s`` may be omitted, except the last of each type. Without
    ``has_refit_arrays``, a ``RefitSummary`` may replace a ``ForwardingChanged``.
    """
    types = {
        _compute_type_id(event_type): event_type
        for event_type in (_list_subclasses(Event) if event_types is None else event_types)
    } | {_GAP_ID: LogGap}
    type_ids = {*types, _REFIT_ID} if _TABLE_ID in types else set(types)
    last_time_s, expected_index = -math.inf, 0
    for index in list_segment_indexes(path):
        segment_path = get_segment_path(path, index)
        try:
            scanner = _Scanner(segment_path, type_ids)
            if (first := scanner.first_record) is None:
                continue
            if index != expected_index:
                yield LogGap(first.time_s, last_time_s)
                yield from (e for e in _decode_checkpoint(first) if type(e) in types.values())
            yield from _decode_records(scanner.read_records(since_s), types, has_refit_arrays)
            last_time_s, expected_index = scanner.time_s, index + 1
        except FileNotFoundError:  # A node that never started has none, and retention deletes them.
            continue
        except (msgspec.DecodeError, zstandard.ZstdError, ValueError) as error:
            raise InputError(f"{segment_path} has an undecodable record: {error}") from error
        except OSError as error:
            raise InputError(f"cannot read {segment_path}: {error}") from error


def _decode_checkpoint(record: _Record) -> Sequence[Event]:
    if record.type_id != _compute_type_id(Checkpoint):
        return []
    checkpoint: Checkpoint = get_decoder(Checkpoint).decode(zstandard.decompress(record.frame))
    return checkpoint.list_events()


def _list_subclasses(parent: type[Event]) -> list[type[Event]]:
    return [parent, *(t for child in parent.__subclasses__() for t in _list_subclasses(child))]


class _Scanner:
    """Finds the records of ``type_ids`` in one file whose checksums are valid."""

    def __init__(self, path: Path, type_ids: set[int]) -> None:
        self._path, self._type_ids, self._offset = path, type_ids, 0
        self._other_type_ids: set[int] = set()  # of valid records
        self.first_record = None
        if path.stat().st_size >= len(MAGIC):
            with self._map_file() as content:
                signature, version = content[: len(SIGNATURE)], content[len(SIGNATURE)]
                if signature == SIGNATURE and version > FORMAT_VERSION:
                    raise ValueError(f"format version {version}, expected at most {FORMAT_VERSION}")
                self.first_record = _parse_record(content, _find_record(content, 0))
        self.time_s = self.first_record.time_s if self.first_record else 0.0  # of the last record

    def read_records(self, since_s: float) -> Iterator[_Record | LogGap]:
        with self._map_file() as content:
            batch = [*self._skip_records(content, since_s), *self._scan_batch(content)]
        while batch:
            yield from batch
            with self._map_file() as content:
                batch = self._scan_batch(content)

    def _map_file(self) -> mmap.mmap:
        with self._path.open("rb", buffering=0) as file:
            return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)

    def _skip_records(self, content: mmap.mmap, since_s: float) -> list[_Record]:
        """Move to ``since_s``. Return the records on which the last of each type depends."""
        chains: dict[int, list[int]] = {type_id: [] for type_id in self._type_ids}  # offsets
        offset, size, unpack = 0, _RECORD_START.size, _RECORD_START.unpack_from
        while offset <= len(content) - size:
            signature, _, type_id, time_s, compression, _, length = unpack(content, offset)
            end = offset + size + length
            if not (time_s < since_s and signature == SIGNATURE == content[end : end + 3]):
                break
            if type_id in chains:
                if compression == Compression.KEYFRAME:
                    chains[type_id].clear()
                if type_id == _TABLE_ID:
                    chains[_REFIT_ID].clear()
                chains[type_id].append(offset)
            offset, self.time_s = end, time_s
        self._offset, offsets = offset, sorted(itertools.chain(*chains.values()))
        records = list(filter(None, (_parse_record(content, each) for each in offsets)))
        last_records = {record.type_id: record for record in records}
        for record in records:
            is_last = record is last_records[record.type_id]
            record.is_omitted = not is_last and record.type_id != _GAP_ID
        return records

    def _scan_batch(self, content: mmap.mmap) -> list[_Record | LogGap]:
        """Return the next records, or none at the end of the file."""
        batch: list[_Record | LogGap] = []
        offset, byte_count = self._offset, 0
        while byte_count < _BATCH_BYTES:
            offset = self._skip_other_types(content, offset)
            if not (record := _parse_record(content, offset)):
                next_offset = _find_record(content, offset)
                if not (record := _parse_record(content, next_offset)):
                    break
                batch.append(LogGap(record.time_s, self.time_s))
                offset = next_offset
            size, self.time_s = _RECORD_START.size + len(record.frame), record.time_s
            offset += size
            if record.type_id in self._type_ids:
                batch.append(record)
                byte_count += size
            else:
                self._other_type_ids.add(record.type_id)
        self._offset = offset
        return batch

    def _skip_other_types(self, content: mmap.mmap, offset: int) -> int:
        """Such a record needs no checksum if its type is valid and the next record follows it."""
        size, unpack = _RECORD_START.size, _RECORD_START.unpack_from
        while offset <= len(content) - size:
            _, _, type_id, time_s, _, _, length = unpack(content, offset)
            end = offset + size + length
            if type_id not in self._other_type_ids or content[end : end + 3] != SIGNATURE:
                break
            offset, self.time_s = end, time_s
        return offset


def _find_record(content: mmap.mmap, offset: int) -> int:
    """Return the offset of the first valid record from ``offset`` on, or else the file's length."""
    while (offset := content.find(SIGNATURE, offset)) >= 0:
        if _parse_record(content, offset):
            return offset
        offset += 1
    return len(content)


def _parse_record(content: mmap.mmap, offset: int) -> _Record | None:
    if (start := offset + _RECORD_START.size) > len(content):
        return None
    fields = _RECORD_START.unpack_from(content, offset)
    signature, checksum, type_id, time_s, compression, base_checksum, length = fields
    if signature != SIGNATURE or start + length > len(content):
        return None
    body = content[offset + PREFIX.size : start + length]
    if zlib.crc32(body) != checksum:
        return None
    return _Record(type_id, time_s, compression, base_checksum, checksum, body[HEADER.size :])


def _decode_records(
    records: Iterator[_Record | LogGap], types: dict[int, type[Event]], has_refit_arrays: bool
) -> Iterator[Event]:
    bases: dict[int, _Base] = defaultdict(_Base)
    policies = NO_POLICIES
    for record in records:
        if isinstance(record, LogGap):
            yield record
            continue
        type_id, base = record.type_id, bases[record.type_id]
        if base.checksum != record.base_checksum and record.compression != Compression.KEYFRAME:
            yield LogGap(record.time_s, record.time_s)
            continue
        if not record.frame:
            yield types[type_id](record.time_s)
            continue
        if not has_refit_arrays and record.frame.endswith(_SUMMARY_START, 0, -_SUMMARY.size):
            bases[type_id] = _Base(b"", record.checksum)
            version, kind_index, admits_traffic = _SUMMARY.unpack(record.frame[-_SUMMARY.size :])
            yield RefitSummary(record.time_s, _KINDS[kind_index], version, admits_traffic)
            continue
        content = decompress_frame(record.frame, record.compression, base.content)
        bases[type_id] = _Base(content, record.checksum)
        if record.is_omitted:
            continue
        event = get_decoder(types.get(type_id, _Refit)).decode(content)
        if type_id == _TABLE_ID:
            policies, bases[_REFIT_ID] = event.policies, bases[type_id]
        yield event.build_event(policies) if type_id == _REFIT_ID else event
