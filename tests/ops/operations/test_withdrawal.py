"""``drain --router`` succeeds only on evidence from the router's device."""

import asyncio
from contextlib import nullcontext
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest

from geltrun.model.errors import RunError
from geltrun.model.intent import IntentKey, IntentKind, Version
from geltrun.ops.operations import drain
from geltrun.ops.operations.commands import write_flags
from tests.ops.operations.test_drain import RING, build_networks
from tests.scripted_routers import ScriptedRouters


def expect_failure(text):
    return pytest.raises(RunError, match=text) if text else nullcontext()


@pytest.mark.parametrize(
    ("live_neighbours", "expected_text"), [([0], "no response from router-0"), ([], "")]
)
def test_silent_router_counts_as_drained_only_if_its_links_are_down(live_neighbours, expected_text):
    routers = ScriptedRouters(5, "old")
    del routers.states[0]
    routers.update_states([1], live_neighbours=frozenset(live_neighbours))
    keys = [IntentKey(IntentKind.ROUTER_DRAIN, 0)]
    records = routers.run_command(write_flags(routers.states, keys, True, Version(1)))
    with expect_failure(expected_text):
        networks = build_networks(old=RING)
        routers.run_command(drain.wait_until_drained(routers.states, networks, records))


@pytest.mark.parametrize(
    ("fields", "running_routers", "expected_text"),
    [
        ({}, [0], ""),
        ({"offered_gbps": np.ones(1)}, [0], "traffic still enters at router-0"),
        ({"data_plane_error": "timeout"}, [0], "cannot program or read the device of router-0"),
        ({"device_error": "timeout"}, [], "cannot program or read the device of router-0"),
        (None, [0], "no response from router-0"),
        (None, [], ""),
    ],
)
def test_withdrawal_needs_a_measurement_unless_the_router_is_switched_off(
    fields, running_routers, expected_text
):
    defaults = {"offered_gbps": np.zeros(1), "data_plane_error": "", "device_error": ""}
    state = SimpleNamespace(status=SimpleNamespace(router=0), **defaults | (fields or {}))
    fetch_states = AsyncMock(return_value=[] if fields is None else [state])
    client = SimpleNamespace(timeout_s=0.01, fetch_router_states=fetch_states)
    with expect_failure(expected_text):
        asyncio.run(drain.wait_until_withdrawn(client, [0], running_routers))
