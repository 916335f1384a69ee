import contextlib
import resource
from dataclasses import replace

import numpy as np
import psutil
import pytest

from geltrun.model.codec import encode_value
from geltrun.model.errors import InputError
from geltrun.model.events import (
    ForwardingChanged,
    IntentChanged,
    LinkStatusChanged,
    LogGap,
    MigrationStepApplied,
    PlanAcknowledged,
    SharesChanged,
)
from geltrun.model.paths import PathSet
from geltrun.model.plan import ForwardingKind, PolicyTable
from geltrun.storage import event_log
from geltrun.storage.event_log import EventLogWriter, RefitSummary, read_events
from geltrun.storage.log_segments import RETAINED_SEGMENT_COUNT, Retention


@pytest.fixture
def path(tmp_path):
    return tmp_path / "logs" / "router-0.events"


def build_events(start, stop):
    return [PlanAcknowledged(float(index), 0, 1, index) for index in range(start, stop)]


def append_events(path, events):
    writer = EventLogWriter(path)
    for event in events:
        writer.append(event)
    return writer


@contextlib.contextmanager
def limit_file_size(byte_count):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (byte_count, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


def test_events_are_readable_before_close(path):
    append_events(path, build_events(0, 200))
    assert list(read_events(path)) == build_events(0, 200)


def test_every_torn_tail_is_skipped_after_a_restart(path):
    append_events(path, build_events(0, 2))
    intact_length = path.stat().st_size
    append_events(path, build_events(2, 3))
    content = path.read_bytes()
    for length in range(intact_length + 1, len(content)):
        path.write_bytes(content[:length])
        assert list(read_events(path)) == build_events(0, 2)
        append_events(path, build_events(3, 5))
        assert list(read_events(path)) == [*build_events(0, 2), LogGap(3, 1), *build_events(3, 5)]


def test_a_corrupt_byte_never_yields_a_wrong_event(path):
    events = build_events(0, 200)
    append_events(path, events)
    content = bytearray(path.read_bytes())
    content[1000] ^= 1
    path.write_bytes(content)
    recovered = list(read_events(path))
    assert any(isinstance(event, LogGap) for event in recovered)
    assert all(event in events or isinstance(event, LogGap) for event in recovered)
    assert recovered[-130:] == events[-130:]


@pytest.mark.parametrize("buffer_bytes", [200, 1 << 20])
def test_a_full_disk_loses_only_what_exceeds_the_buffer(path, monkeypatch, buffer_bytes):
    monkeypatch.setattr(event_log, "MAX_BUFFERED_BYTES", buffer_bytes)
    events = build_events(0, 50)
    with limit_file_size(300):
        writer = append_events(path, events[:-1])
    writer.append(events[-1])
    recovered = list(read_events(path))
    if buffer_bytes == 200:
        kept_count = len(recovered) - 2
        events[kept_count:-1] = [LogGap(48, kept_count)]
    assert recovered == events


def test_the_state_that_changed_on_a_full_disk_follows_the_gap(path, monkeypatch):
    monkeypatch.setattr(event_log, "MAX_BUFFERED_BYTES", 200)
    with limit_file_size(300):
        writer = append_events(path, [*build_events(0, 49), IntentChanged(49, (4,), (), ())])
    writer.close()
    assert list(read_events(path))[-1] == IntentChanged(49, (4,), (), ())


def test_a_reader_skips_other_types_and_old_records(path):
    append_events(path, [LinkStatusChanged(0, 7, False), *build_events(0, 200)])
    assert list(read_events(path, [LinkStatusChanged], 150)) == [LinkStatusChanged(0, 7, False)]
    assert list(read_events(path, [PlanAcknowledged], 150)) == build_events(149, 200)


def test_damage_among_skipped_records_hides_no_recent_event(path):
    append_events(path, build_events(0, 200))
    content = path.read_bytes()
    for offset in range(1000, 1150):
        path.write_bytes(content[:offset] + bytes([content[offset] ^ 16]) + content[offset + 1 :])
        assert list(read_events(path, [PlanAcknowledged], 150))[-51:] == build_events(149, 200)


def test_unchanged_paths_are_stored_once(path):
    random = np.random.default_rng(1)
    paths = PathSet.from_lists(random.integers(0, 4800, (170, 4, 5)).tolist())
    table = PolicyTable(np.arange(170), random.random(170), paths, np.ones(680, np.uint32))
    writer = append_events(path, [ForwardingChanged(0, ForwardingKind.PLAN, 1, table)])
    first_size = path.stat().st_size
    writer.append(ForwardingChanged(1, ForwardingKind.PLAN, 2, table))
    assert path.stat().st_size < 1.05 * first_size
    assert np.array_equal(list(read_events(path))[1].policies.paths.arc, paths.arc)


def build_refits(count):
    """Return changes of which every 100th has new paths."""
    random, events = np.random.default_rng(1), []
    for index in range(count):
        if index % 100 == 0:
            paths = PathSet.from_lists(random.integers(0, 4800, (20, 4, 5)).tolist())
            table = PolicyTable(np.arange(20), np.zeros(20), paths, np.ones(80, np.uint32))
        weight = random.integers(3, size=80, dtype=np.uint32)
        table = replace(table, rate_limit_gbps=random.random(20), weight=weight)
        events.append(ForwardingChanged(float(index), ForwardingKind.REPAIR, 1, table))
    return events


def test_refits_are_read_whole_and_share_their_paths(path):
    events = build_refits(250)
    append_events(path, events)
    recovered = list(read_events(path))
    assert encode_value(recovered) == encode_value(events)
    assert len({id(event.policies.paths) for event in recovered}) == 6
    recent = list(read_events(path, [ForwardingChanged], 230))
    assert encode_value(recent[-21:]) == encode_value(events[229:])
    assert len(recent) < 60


def test_a_refit_can_be_read_without_its_arrays(path):
    events = build_refits(3)
    closed = replace(events[2].policies, rate_limit_gbps=np.zeros(20))
    append_events(path, [*events, ForwardingChanged(3.0, ForwardingKind.BRIDGE, 2**62, closed)])
    whole, *summaries = read_events(path, has_refit_arrays=False)
    assert np.array_equal(whole.policies.weight, events[0].policies.weight)
    assert summaries == [
        RefitSummary(1.0, ForwardingKind.REPAIR, 1, True),
        RefitSummary(2.0, ForwardingKind.REPAIR, 1, True),
        RefitSummary(3.0, ForwardingKind.BRIDGE, 2**62, False),
    ]


def test_a_refit_is_never_applied_to_other_paths(path):
    events = build_refits(200)
    writer = append_events(path, events[:100])
    damaged_offset = path.stat().st_size + 100
    for event in events[100:]:
        writer.append(event)
    content = bytearray(path.read_bytes())
    content[damaged_offset] ^= 1
    path.write_bytes(content)
    recovered = [event for event in read_events(path) if not isinstance(event, LogGap)]
    assert encode_value(recovered) == encode_value(events[:100] + events[128:])


@pytest.mark.parametrize(
    "array",
    [
        np.zeros((2, 0)),
        np.zeros(5, np.int32),
        np.array([0.1, 1e300, 1e-300, np.inf]),
        np.array([0.5, np.inf], np.float32),
        np.array([3, 3, 2**31 - 1], np.int32),
        np.array([2**64 - 1, 0], np.uint64),
        np.array([-1, 5], np.int8),
        np.arange(100_000)[::-1],
    ],
)
def test_arrays_are_read_back_exactly(path, array):
    events = [SharesChanged(float(index), np.roll(array, index)) for index in range(3)]
    append_events(path, events)
    assert encode_value(list(read_events(path))) == encode_value(events)


def test_a_refit_takes_under_five_bytes_per_policy(path):
    random = np.random.default_rng(1)
    paths = PathSet.from_lists(random.integers(0, 4800, (170, 4, 5)).tolist())
    flow_gbps, writer, sizes = random.random(170).repeat(4), EventLogWriter(path), []
    for index in range(3):
        noise = random.uniform(1, 1.01, 170).repeat(4)
        table = PolicyTable.from_flows(np.arange(170), replace(paths), flow_gbps * noise)
        writer.append(ForwardingChanged(float(index), ForwardingKind.PLAN, index, table))
        sizes.append(path.stat().st_size)
    assert sizes[2] - sizes[1] < 5 * 170


def test_suspended_readers_hold_no_descriptor(path):
    append_events(path, build_events(0, 3000))
    descriptor_count = psutil.Process().num_fds()
    readers = [read_events(path) for _ in range(20)]
    assert list(map(next, readers)) == build_events(0, 1) * 20
    assert psutil.Process().num_fds() <= descriptor_count
    assert list(readers[0]) == build_events(1, 3000)


@pytest.mark.parametrize("version", [1, 2, 3])
def test_a_log_continues_across_an_upgrade(path, monkeypatch, version):
    with monkeypatch.context() as patch:
        patch.setattr(event_log, "MAGIC", b"\xf7GE" + bytes([version]))
        append_events(path, build_events(0, 3))
    append_events(path, build_events(3, 6))
    assert list(read_events(path)) == build_events(0, 6)


def test_new_records_have_format_version_5(path):
    append_events(path, build_events(0, 1))
    assert path.read_bytes().startswith(b"\xf7GE\x05")


def test_a_newer_format_is_refused(tmp_path):
    (tmp_path / "log").write_bytes(b"\xf7GE\x09")
    with pytest.raises(InputError, match="format version 9"):
        list(read_events(tmp_path / "log"))


def test_a_log_can_be_rotated_by_renaming_it(path):
    writer = append_events(path, build_events(0, 5))
    path.rename(path.with_suffix(".old"))
    for event in build_events(5, 9):
        writer.append(event)
    assert list(read_events(path)) == build_events(5, 9)


def test_an_unreadable_log_is_bad_input(path):
    path.mkdir(parents=True)
    with pytest.raises(InputError, match=f"cannot read .*{path.name}"):
        list(read_events(path))


def test_retention_bounds_the_log_and_keeps_the_events_of_the_run(tmp_path):
    path, retention = tmp_path / "log", Retention(permanent_until_s=499, max_bytes=32_000)
    for start, stop in ((0, 600), (600, 700), (700, 3000)):
        assert list(read_events(path)) == build_events(0, start)
        writer = EventLogWriter(path, retention)
        for event in build_events(start, stop):
            writer.append(event)
    sizes = [segment.stat().st_size for segment in tmp_path.glob("log.*")]
    assert len(sizes) == RETAINED_SEGMENT_COUNT
    assert sum(sizes) == pytest.approx(retention.max_bytes, rel=0.07)
    events = list(read_events(path))
    start = int(events[501].time_s)
    assert events == [*build_events(0, 500), LogGap(start, 499), *build_events(start, 3000)]


def test_the_state_outlives_the_segment_that_recorded_it(path):
    def build_state(time_s):
        return [
            IntentChanged(time_s, (4,), (), (1,)),
            LinkStatusChanged(time_s, 2, is_up=False),
            LinkStatusChanged(time_s, 3, is_up=True),
            MigrationStepApplied(time_s, "new"),
            SharesChanged(time_s, np.eye(2)),
        ]

    writer = EventLogWriter(path, Retention(permanent_until_s=99, max_bytes=32_000))
    for event in [*build_events(0, 150), *build_state(150.0), *build_events(150, 300)]:
        writer.append(event)
    assert len(list(read_events(path))) == 305, "no event repeats while the log is whole"
    for event in build_events(300, 3000):
        writer.append(event)
    gap, *state = read_events(path, set(map(type, build_state(0.0))))
    assert gap.since_s < 150 < gap.time_s
    assert encode_value(state) == encode_value(build_state(gap.time_s))
