"""The turn on seven scripted routers. ``test_routine_changes`` tests it on processes."""

import asyncio
from dataclasses import replace
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from geltrun.model.errors import RunError
from geltrun.model.intent import TURN_KEY, IntentRecord, Version
from geltrun.ops.operations.commands import collect_records
from geltrun.ops.operations.drain import set_freeze
from geltrun.ops.operations.turn import run_in_turn
from tests.scripted_routers import ScriptedRouters

NETWORK = SimpleNamespace(topology=SimpleNamespace(linked_routers=range(7)))


def run_change(storing_count):
    """All routers respond to the first read, and only ``storing_count`` afterwards."""
    routers, apply_change = ScriptedRouters(storing_count, "old"), AsyncMock()
    client = SimpleNamespace(
        catalog=SimpleNamespace(read_active_network=lambda: NETWORK),
        fetch_quorum=AsyncMock(return_value=ScriptedRouters(7, "old").states),
        run_command=AsyncMock(side_effect=routers.run_command),
    )
    asyncio.run(run_in_turn(client, apply_change))
    return apply_change.call_args.args[0], routers.states


def test_turn_is_held_during_the_change_and_released_afterwards():
    assert [collect_records(each)[TURN_KEY].is_set for each in run_change(4)] == [True, False]


def test_write_of_the_holder_is_confirmed_only_on_a_majority():
    """A claim that displaces the holder reaches four routers, which can be just the other ones."""

    async def freeze_slice(states):
        routers.states = {router: routers.states[router] for router in range(3)}
        await set_freeze(client, states, 0, True)

    routers = ScriptedRouters(7, "old")
    client = SimpleNamespace(
        catalog=SimpleNamespace(read_active_network=lambda: NETWORK),
        fetch_quorum=AsyncMock(return_value=routers.states),
        run_command=AsyncMock(side_effect=routers.run_command),
        start_states=routers.states,
        version=Version(1),
    )
    with pytest.raises(RunError, match="3 routers stored the command; expected at least 4"):
        asyncio.run(run_in_turn(client, freeze_slice))


@pytest.mark.parametrize(("age_s", "is_renewed"), [(16, False), (14, False), (16, True)])
def test_turn_that_a_router_reports_as_expired_is_taken_without_a_wait(age_s, is_renewed):
    routers, turn = ScriptedRouters(7, "old"), IntentRecord(TURN_KEY, Version(1), is_set=True)
    routers.update_states(records=(turn,), turn_age_s=age_s)
    if is_renewed:
        routers.update_states([0], records=(replace(turn, version=Version(1, 0, 1)),), turn_age_s=1)
    client = SimpleNamespace(
        catalog=SimpleNamespace(read_active_network=lambda: NETWORK),
        fetch_quorum=AsyncMock(side_effect=[routers.states, ScriptedRouters(7, "old").states]),
        run_command=AsyncMock(side_effect=ScriptedRouters(7, "old").run_command),
        report_message=Mock(),
    )
    asyncio.run(run_in_turn(client, AsyncMock()))
    assert client.report_message.called == (is_renewed or age_s < 15)


def test_turn_needs_a_copy_on_a_majority_of_the_routers():
    with pytest.raises(RunError, match="3 routers stored the command; expected at least 4"):
        run_change(3)
