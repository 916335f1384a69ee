"""A replayer that has decided moves on a wrong clock."""

import asyncio
import math
from types import SimpleNamespace

import pytest

from geltrun.lab.emulator import replayer
from geltrun.lab.ingress.announcements import MoveLog
from geltrun.model.events import IngressChanged
from geltrun.ops.history.ingress import build_ingress_timeline
from tests.topologies import build_topology


def test_a_correction_of_the_clock_makes_the_replayer_decide_its_moves_again(monkeypatch):
    """Each ``_serve_network`` has a new watcher, which logs the present state as a move."""
    starts, corrections, events = [], [-math.inf], []

    async def serve_network(*arguments):
        starts.append(len(corrections))
        arguments[-1].append_move(IngressChanged(3700, 3701, (0,), (True,)))
        if len(starts) == 2:
            raise EOFError
        await asyncio.Future()

    async def correct_clock(*_):
        await (asyncio.sleep(0.01) if corrections else asyncio.Future())
        return corrections.pop()

    async def wait_for_change():
        await asyncio.Future()

    network = SimpleNamespace(topology=build_topology([(0, 1, 1, 1)]), find_slice_routers=range)
    follower = SimpleNamespace(network=network, wait_for_change=wait_for_change)
    context = SimpleNamespace(deployment_directory="", node=SimpleNamespace(index=0))
    context.event_log = events
    context.reload_inventory = lambda: context
    monkeypatch.setattr(replayer, "read_network", lambda _: network)
    monkeypatch.setattr(replayer, "NetworkFollower", lambda *_: follower)
    monkeypatch.setattr(replayer, "_serve_network", serve_network)
    monkeypatch.setattr(replayer, "correct_clock", correct_clock)
    with pytest.RaisesGroup(EOFError):
        asyncio.run(asyncio.wait_for(replayer.serve_replayer(context, None), 10))
    assert starts == [1, 0]
    assert [event.cancelled_moves_s for event in events] == [(), (3701,)]


def log_move(move_log, time_s, is_in_service):
    move_log.append_move(IngressChanged(time_s, time_s + 1, (0, 1), (True, is_in_service)))


@pytest.mark.parametrize(
    ("error_s", "is_restarted"), [(3600, True), (-3600, True), (-80, True), (-80, False)]
)
def test_a_report_omits_only_the_move_that_was_logged_on_a_wrong_clock(error_s, is_restarted):
    """A process that is not restarted had a right clock until 18 s, and was then suspended."""
    context = SimpleNamespace(event_log=[])
    move_log = MoveLog(context)
    for time_s, is_in_service in (0, True), (10, False), (15, True):
        log_move(move_log, time_s, is_in_service)
    move_log = MoveLog(context) if is_restarted else move_log
    log_move(move_log, 100 + error_s, False)
    move_log.cancel_moves(-math.inf if is_restarted else 18)
    log_move(move_log, 105, True)
    timeline = build_ingress_timeline(build_topology([(0, 1, 100, 1)]), context.event_log)
    assert timeline.list_move_times(-math.inf, math.inf) == [11, 16]
