"""``drain --router`` succeeds only on evidence from the router's device."""

import asyncio
from contextlib import nullcontext, suppress
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest

from geltrun.model.errors import RunError
from geltrun.model.intent import IntentKey, IntentKind, Version
from geltrun.ops.operations import drain
from geltrun.ops.operations.commands import write_flags
from geltrun.protocols.rpc.operations_messages import (
    decode_operational_state,
    encode_operational_state,
)
from tests.ops.operations.test_drain import RING, build_networks
from tests.scripted_routers import ScriptedRouters
from tests.simulated_sites import SimulatedSites, build_scenario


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


def wait_for_drain(cluster, kind, targets):
    """Run the command's wait on the routers' present states, which have its records."""
    states = {
        index: decode_operational_state(encode_operational_state(e.core.get_operational_state()))
        for index, e in cluster.routers.items()
    }
    keys = [IntentKey(kind, target) for target in targets]
    records = tuple(each for each in states[0].records if each.key in keys)
    networks = {cluster.deployment.deployment_id: cluster.deployment.network}
    command = drain.wait_until_drained(states, networks, records)
    with suppress(StopIteration):
        next(command)
        while True:
            command.send(states)


@pytest.mark.parametrize("is_frozen", [False, True])
def test_the_drain_of_a_site_completes_while_its_drained_router_is_the_last_resort(is_frozen):
    """Router 2 reaches other sites only over router 1. A frozen plan from 0 to 3 crosses that."""
    links = [("a", "b1", 100), ("b1", "b2", 100), ("b1", "c", 100), ("a", "c", 10)]
    cluster = SimulatedSites(build_scenario(links, {("a", "b"): 5, ("a", "c"): 5, ("b", "a"): 5}))
    cluster.write_flag(IntentKind.FREEZE, 0, is_frozen)
    cluster.write_flag(IntentKind.ROUTER_DRAIN, 1)
    for router in 1, 2:
        cluster.write_flag(IntentKind.SITE_DRAIN, router)
    assert cluster.compute_admitted_gbps() == pytest.approx(15)
    with expect_failure("has not rerouted" * is_frozen):
        wait_for_drain(cluster, IntentKind.SITE_DRAIN, [1, 2])
    with expect_failure("has not rerouted"):
        wait_for_drain(cluster, IntentKind.ROUTER_DRAIN, [1])


@pytest.mark.parametrize("is_site_drained", [False, True])
def test_the_idle_plan_of_a_drained_router_does_not_delay_its_neighbours_drain(is_site_drained):
    """With its site drained, router 0 cannot cross its sibling, and reaches only router 2."""
    links = [("a1", "a2", 400), ("b1", "b2", 400), ("a1", "b1", 400), ("a2", "b2", 400)]
    cluster = SimulatedSites(build_scenario(links, {("a", "b"): 40, ("b", "a"): 40}))
    for router in 0, 1:
        cluster.write_flag(IntentKind.SITE_DRAIN, router, is_site_drained)
    for router in 0, 2:
        cluster.write_flag(IntentKind.ROUTER_DRAIN, router)
    assert cluster.compute_admitted_gbps() == pytest.approx(80)
    wait_for_drain(cluster, IntentKind.ROUTER_DRAIN, [2])
