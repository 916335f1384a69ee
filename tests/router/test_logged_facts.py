"""What a router process logs about itself, because no reader of the logs could infer it."""

import asyncio
import itertools
import math
import signal
import subprocess
import sys
import time
from types import SimpleNamespace

import numpy as np
import pytest

from geltrun.controller import pause_detection
from geltrun.model import events
from geltrun.model.messages import Generation, LinkStateUpdate
from geltrun.model.settings import ClusterSettings
from geltrun.router import driver_readings
from geltrun.router.core import Router
from geltrun.router.runtime import RouterRuntime
from geltrun.router.witnesses import SAVE_DELAY_S
from geltrun.storage.event_log import read_events
from tests.router.loopback_cluster import LoopbackCluster, run_in_event_loop
from tests.router.test_core import CONFIG, FENCE, INITIAL_RECORD


@run_in_event_loop
async def test_a_pause_during_timer_work_is_logged(tmp_path, monkeypatch):
    poll_neighbours, paused_at_s = RouterRuntime._poll_neighbours, []

    def pause_before_share_work(runtime, now_s):
        sequencer = runtime._sequencer
        vars(sequencer).pop("get_share_deadline", None)
        is_ready = runtime.is_synchronized.is_set() and runtime.data_plane.config.site == 0
        if is_ready and not paused_at_s:
            sequencer.get_share_deadline = lambda: now_s
            paused_at_s.append(now_s + 0.05)
            time.sleep(0.1)
        return poll_neighbours(runtime, now_s)

    def is_logged():
        path = cluster.directory.get_event_log_path("router-0")
        delays = read_events(path, [events.TimerDelayed])
        return any(each.due_at_s < at_s < each.time_s for each in delays for at_s in paused_at_s)

    monkeypatch.setattr(RouterRuntime, "_poll_neighbours", pause_before_share_work)
    async with LoopbackCluster(tmp_path, [f"router-{site}" for site in range(4)]) as cluster:
        await cluster.wait_for_state("router-0", lambda _: is_logged())


@run_in_event_loop
async def test_a_drivers_readings_are_logged_when_they_change(monkeypatch):
    rates_gbps, log, is_done = iter([40, 40, None, 50]), [], asyncio.Event()
    times_s = itertools.count(1.0)

    def get_state():
        if (gbps := next(rates_gbps, 50)) is None:
            raise OSError("the device does not respond")
        if gbps == 50:
            is_done.set()
        return SimpleNamespace(
            device_lag_s=0.0,
            admitted_gbps=None,
            time_s=next(times_s),
            offered_gbps=np.array([0.0, gbps]),
            capacity_gbps=np.array([100.0]),
            slice_load_gbps=np.array([[130.0]]),
            policer_drop_gbps=np.zeros((1, 1)),
            delivered_gbps=math.nan,
        )

    monkeypatch.setattr(driver_readings, "SAMPLE_INTERVAL_S", 0.001)
    task = asyncio.create_task(driver_readings.log_driver_readings(get_state, log.append))
    await is_done.wait()
    task.cancel()
    start, first_rates, load, failure, recovery, second_rates = log
    assert type(start) is events.DriverStarted
    assert (failure.is_readable, recovery.is_readable) == (False, True)
    assert (first_rates.offered_gbps[1], second_rates.offered_gbps[1]) == (40, 50)
    assert load.slice_load_gbps.sum() == 130
    assert math.isnan(load.delivered_gbps)


async def record_driver(monkeypatch, get_capacity, offered_gbps=0.0):
    """Return the log of 4 s on a virtual clock. The device's load changes at every poll."""
    clock, log = SimpleNamespace(time_s=0.25), []

    def get_state():
        return SimpleNamespace(
            device_lag_s=0.0,
            admitted_gbps=None,
            time_s=clock.time_s,
            offered_gbps=np.array([0.0, offered_gbps]),
            capacity_gbps=np.array([get_capacity(clock.time_s)]),
            slice_load_gbps=np.array([[clock.time_s]]),
            policer_drop_gbps=np.zeros((1, 1)),
            delivered_gbps=0.0,
        )

    async def advance_clock(delay_s):
        clock.time_s += delay_s + 1e-4
        if clock.time_s >= 4:
            raise TimeoutError

    clock.read_time = lambda: clock.time_s
    monkeypatch.setattr(driver_readings, "asyncio", SimpleNamespace(sleep=advance_clock))
    monkeypatch.setattr(driver_readings, "node_clock", clock)
    with pytest.raises(TimeoutError):
        await driver_readings.log_driver_readings(get_state, log.append)
    return log


@run_in_event_loop
async def test_a_drivers_failure_is_logged_at_once_and_then_densely(monkeypatch):
    log = await record_driver(monkeypatch, lambda time_s: 200.0 if time_s < 1.07 else 100.0)
    times_s = [round(each.time_s, 2) for each in log if isinstance(each, events.LinkLoadChanged)]
    assert times_s[:23] == [0.25, 1, *(step / 20 for step in range(22, 43))]
    assert [time_s for time_s in times_s if time_s > 2.15] == [3]


@run_in_event_loop
async def test_a_driver_without_finite_offered_rates_is_unreadable(monkeypatch):
    _, change = await record_driver(monkeypatch, lambda _: 100.0, offered_gbps=math.nan)
    assert not change.is_readable


PAUSED_CONTROLLER = """
import asyncio, sys
from geltrun.controller.pause_detection import log_pauses

async def run_controller():
    log = []
    task = asyncio.create_task(log_pauses(log.append))
    await asyncio.sleep(0.3)
    print(flush=True)
    sys.stdin.readline()  # This blocks the event loop, as a stalled disk would.
    await asyncio.sleep(0.6)
    task.cancel()
    print(max((each.time_s - each.due_at_s for each in log), default=0))

asyncio.run(run_controller())
"""


@pytest.mark.parametrize("is_stopped", [True, False])
def test_a_controller_logs_a_pause_but_not_its_own_blocking_call(is_stopped):
    command = [sys.executable, "-c", PAUSED_CONTROLLER]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        process.send_signal(signal.SIGSTOP if is_stopped else signal.SIGCONT)
        time.sleep(4)
        process.send_signal(signal.SIGCONT)
        assert (float(process.communicate(b"\n")[0]) > 3) == is_stopped


@pytest.mark.parametrize(("cpu_s", "expected_count"), [(0.2, 1), (4.0, 0)])
def test_a_controller_logs_a_pause_but_not_its_own_work(monkeypatch, cpu_s, expected_count):
    times_s, pauses_s = {"uptime": 0.0, "cpu": 0.0}, []

    def advance_clocks(_):
        is_stopped = times_s["uptime"] > 0
        times_s.update(uptime=5.25, cpu=cpu_s)
        return is_stopped

    clocks = SimpleNamespace(process_time=lambda: times_s["cpu"])
    monkeypatch.setattr(pause_detection, "time", clocks)
    monkeypatch.setattr(pause_detection, "_read_uptime", lambda: times_s["uptime"])
    stop = SimpleNamespace(wait=advance_clocks)
    pause_detection.detect_pauses(stop, pauses_s.append)
    assert pauses_s == [0.25] * expected_count


@pytest.mark.parametrize(("step_s", "expected_delays_s"), [(0, [5]), (1e-6, [5]), (5, [])])
def test_a_starting_router_logs_a_delay_but_no_clock_step(monkeypatch, step_s, expected_delays_s):
    clock = SimpleNamespace(read_time=lambda: 105.0, read_boot_clock=lambda: 5.0 - step_s)
    monkeypatch.setattr("geltrun.router.runtime.node_clock", clock)
    runtime = SimpleNamespace(
        _clock_offset_s=100.0,
        _clock_error_s=1.0,
        _log=[],
        _synchronizer=SimpleNamespace(is_starting=True),
    )
    RouterRuntime._log_delay(runtime, 100.0, 105.0)
    assert [each.time_s - each.due_at_s for each in runtime._log] == expected_delays_s


def test_only_a_write_that_adds_more_than_a_neighbours_sequence_is_logged():
    def save_record(pending):
        log.clear()
        router.finish_write(pending, True, 5.0)
        return events.RecordSaved(5.0) in log

    def hear_sequence(sequence, now_s):
        router.synchronizer.witnesses.record_update(1, LinkStateUpdate(record_sequence=sequence))
        assert router.begin_unsolicited_write() is None
        router.advance(now_s)

    log = []
    router = Router(CONFIG, ClusterSettings(), INITIAL_RECORD, log.append, 0.0, 1, True)
    pending = router.begin_request(FENCE, 0.0)
    assert save_record(pending)
    router.finish_request(pending, True, 0.0)
    hear_sequence(7, SAVE_DELAY_S)
    pending = router.begin_unsolicited_write()
    assert not save_record(pending)
    assert pending.next_record.witnessed_sequences == {1: 7}
    hear_sequence(8, 2 * SAVE_DELAY_S)
    router.receive_advertisements([Generation(CONFIG.slice_index, 9, 60.0)], 2 * SAVE_DELAY_S)
    assert save_record(router.begin_unsolicited_write())
