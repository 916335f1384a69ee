"""The turn on seven scripted routers. ``test_routine_changes`` tests it on processes."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from geltrun.model.errors import RunError
from geltrun.model.intent import TURN_KEY
from geltrun.ops.operations.commands import collect_records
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


def test_turn_needs_a_copy_on_a_majority_of_the_routers():
    with pytest.raises(RunError, match="3 routers stored the command; expected at least 4"):
        run_change(3)
