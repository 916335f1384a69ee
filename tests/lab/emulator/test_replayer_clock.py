"""A replayer that has decided moves on a wrong clock."""

import asyncio
from types import SimpleNamespace

import pytest

from geltrun.lab.emulator import replayer
from geltrun.model.events import IngressChanged
from geltrun.ops.history.ingress import build_ingress_timeline
from tests.topologies import build_topology


def test_a_correction_of_the_clock_makes_the_replayer_decide_its_moves_again(monkeypatch):
    """Each ``_serve_network`` has a new watcher, which logs the present state as a move."""
    starts, corrections = [], [1]

    async def serve_network(*_):
        starts.append(len(corrections))
        if len(starts) == 2:
            raise EOFError
        await asyncio.Future()

    async def correct_clock(*_):
        await (asyncio.sleep(0.01) if corrections else asyncio.Future())
        corrections.pop()

    async def wait_for_change():
        await asyncio.Future()

    network = SimpleNamespace(topology=build_topology([(0, 1, 1, 1)]), find_slice_routers=range)
    follower = SimpleNamespace(network=network, wait_for_change=wait_for_change)
    context = SimpleNamespace(deployment_directory="", node=SimpleNamespace(index=0))
    context.reload_inventory = lambda: context
    monkeypatch.setattr(replayer, "read_network", lambda _: network)
    monkeypatch.setattr(replayer, "NetworkFollower", lambda *_: follower)
    monkeypatch.setattr(replayer, "_serve_network", serve_network)
    monkeypatch.setattr(replayer, "correct_clock", correct_clock)
    with pytest.RaisesGroup(EOFError):
        asyncio.run(asyncio.wait_for(replayer.serve_replayer(context, None), 10))
    assert starts == [1, 0]


def test_a_report_omits_a_move_that_was_logged_on_a_fast_clock():
    moves = (0, (True, True)), (3700, (True, False)), (105, (True, True))
    events = [IngressChanged(time_s, time_s + 1, (0, 1), state) for time_s, state in moves]
    timeline = build_ingress_timeline(build_topology([(0, 1, 100, 1)]), events)
    assert timeline.get_state(4000).all()
