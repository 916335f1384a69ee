"""A node's logs accept records while their disk is stalled."""

import asyncio
import logging
import threading
from contextlib import closing, contextmanager
from pathlib import Path

from geltrun.model.events import Heartbeat, LinkStatusChanged, LogGap, PlanAcknowledged
from geltrun.model.settings import ClusterSettings
from geltrun.node.monitoring import logs
from geltrun.node.monitoring.event_metrics import MonitoredEventLog
from geltrun.storage import event_log
from geltrun.storage.background_log import CompletionFlag
from geltrun.storage.event_log import read_events

STALL_TIMEOUT_S = 30
EVENTS = [PlanAcknowledged(float(index), 0, 1, index) for index in range(200)]


@contextmanager
def stall_method(monkeypatch, owner, name):
    """Block each call until the block ends. Yield an event that the first call sets."""
    method, is_called, is_released = getattr(owner, name), threading.Event(), threading.Event()

    def call_after_release(*arguments, **options):
        is_called.set()
        assert is_released.wait(STALL_TIMEOUT_S), "the caller waited for the disk"
        return method(*arguments, **options)

    monkeypatch.setattr(owner, name, call_after_release)
    try:
        yield is_called
    finally:
        is_released.set()


def test_events_of_a_stall_are_written_after_it_in_order(tmp_path, monkeypatch):
    log = MonitoredEventLog(path := tmp_path / "router-0.events")
    with stall_method(monkeypatch, Path, "open"):
        for event in EVENTS:
            log.append(event)
    log.sync()
    assert list(read_events(path)) == EVENTS


def test_events_past_the_bound_become_a_gap_that_the_state_follows(tmp_path, monkeypatch):
    monkeypatch.setattr("geltrun.storage.background_log.MAX_QUEUED_BYTES", 1000)
    log = MonitoredEventLog(path := tmp_path / "router-0.events")
    with closing(log), stall_method(monkeypatch, Path, "open") as is_called:
        for event in [*EVENTS, LinkStatusChanged(200.0, 7, is_up=False), Heartbeat(201.0)]:
            log.append(event)
            assert is_called.wait(STALL_TIMEOUT_S)
    *written_events, gap, state = read_events(path)
    assert written_events == EVENTS[: len(written_events)]
    assert (gap, state) == (LogGap(201, len(written_events)), LinkStatusChanged(201, 7, False))


def test_heartbeats_continue_during_a_stall(tmp_path, monkeypatch):
    async def wait_for_heartbeats():
        task = asyncio.create_task(log.log_heartbeats(ClusterSettings()))
        with stall_method(monkeypatch, Path, "open"):
            log.append(EVENTS[0])
            async with asyncio.timeout(STALL_TIMEOUT_S / 2):
                while max(sample.value for sample in log.collect_samples()) < 3:
                    await asyncio.sleep(0.01)
        task.cancel()

    for name in "HEARTBEAT_INTERVAL_S", "MIN_HEARTBEAT_INTERVAL_S":
        monkeypatch.setattr(event_log, name, 0.01)
    with closing(MonitoredEventLog(path := tmp_path / "router-0.events")) as log:
        asyncio.run(wait_for_heartbeats())
    assert len(list(read_events(path, [Heartbeat]))) >= 3


def test_a_blocked_diagnostic_log_keeps_its_first_messages_and_counts_the_rest(monkeypatch, caplog):
    monkeypatch.setattr(logs, "MAX_QUEUED_MESSAGES", 2)
    with logs.log_in_background(), stall_method(monkeypatch, caplog.handler, "emit") as is_called:
        for index in range(10):
            logging.warning("%d", index)
            assert is_called.wait(STALL_TIMEOUT_S)
    assert caplog.messages == ["0", "1", "2", "dropped 7 messages while the log was blocked"]


def test_completion_flag_is_set_only_while_every_event_is_written(tmp_path, monkeypatch):
    with closing(CompletionFlag()) as flag:
        log = MonitoredEventLog(tmp_path / "router-0.events", completion_flag=flag)
        assert not flag.is_set()  # The previous process may have lost events.
        log.append(EVENTS[0])
        log.close()
        assert flag.is_set()
        with stall_method(monkeypatch, Path, "open") as is_called:
            log.append(EVENTS[1])
            assert is_called.wait(STALL_TIMEOUT_S)
            assert not flag.is_set()
        log.close()
        assert flag.is_set()
