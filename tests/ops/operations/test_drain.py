"""Drains and versions against scripted routers, on a ring of five sites."""

import asyncio
from dataclasses import replace
from itertools import count, cycle
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest

from geltrun.model.deployment import Network
from geltrun.model.errors import InputError, RunError
from geltrun.model.intent import IntentKey, IntentKind, Version, keep_enforcement
from geltrun.model.messages import ControllerState
from geltrun.model.migration import LoadedDeployments
from geltrun.model.node import NodeId, Role
from geltrun.model.shares import ShareMode
from geltrun.ops.operations import drain
from geltrun.ops.operations.ballot import Ballot
from geltrun.ops.operations.circuits import add_circuit
from geltrun.ops.operations.commands import (
    change_share_mode,
    collect_intent,
    omit_later_records,
    write_flags,
)
from geltrun.protocols.rpc.operations_messages import (
    decode_operational_state,
    encode_operational_state,
)
from tests.scripted_routers import ScriptedRouters
from tests.topologies import build_topology

LINKS = [(site, (site + 1) % 5, 100, 1) for site in range(5)]
RING = build_topology(LINKS)
EXTENDED = add_circuit(RING, "X-1", ["s0", "s2"], 1, 100)
FREEZE = IntentKey(IntentKind.FREEZE, 0)


@pytest.fixture
def routers():
    return ScriptedRouters(5, "old")


def build_networks(**topologies):
    return {
        name: Network(each, 1, np.zeros(each.site_count, np.int32), 4, 4)
        for name, each in topologies.items()
    }


def write_drains(routers, links=(), sites=(), topology=RING):
    return routers.run_command(
        drain.write_drains(routers.states, topology, links, sites, Version(1))
    )


def wait_for_drains(routers, records, **topologies):
    networks = build_networks(**(topologies or {"old": RING}))
    routers.run_command(drain.wait_until_drained(routers.states, networks, records))


def test_drain_waits_for_a_drained_site_whose_traffic_a_neighbour_accepts(routers):
    site_records, link_records = write_drains(routers, sites=[0]), write_drains(routers, [0])
    routers.update_states(avoided_links=frozenset([0]), live_neighbours=frozenset([0]))
    del routers.states[0]
    wait_for_drains(routers, site_records)
    with pytest.raises(RunError, match="no response from router-0"):
        wait_for_drains(routers, link_records)
    routers.update_states(live_neighbours=frozenset())
    wait_for_drains(routers, link_records)


def test_drain_is_not_confirmed_inside_a_drained_region_that_is_cut_off(routers):
    write_drains(routers, sites=[0, 1])
    routers.update_states(avoided_links=frozenset([0, 1]))
    del routers.states[0], routers.states[1]
    wait_for_drains(routers, write_drains(routers, [1]))
    with pytest.raises(RunError, match="no response from router-0, router-1"):
        wait_for_drains(routers, write_drains(routers, [0]))


def test_drain_does_not_wait_for_a_site_without_links(routers):
    routers.update_states(avoided_links=frozenset([2]))
    del routers.states[0]
    records = write_drains(routers, [2])
    wait_for_drains(routers, records, old=RING.fail_links([0, 4]))
    with pytest.raises(RunError, match="no response from router-0"):
        wait_for_drains(routers, records)


def test_drain_of_an_added_circuit_waits_only_for_plans_that_can_use_it(routers):
    assert drain.find_link(build_networks(old=RING, new=EXTENDED), "X-1") == 5
    records = write_drains(routers, [5], topology=EXTENDED)
    routers.update_states([0, 1], selection=LoadedDeployments("new", "old"))
    routers.update_states([1], has_foreign_lease=True)
    with pytest.raises(RunError, match=r"has not rerouted router-0$"):
        wait_for_drains(routers, records, old=RING, new=EXTENDED)
    routers.update_states([0], avoided_links=frozenset([5]))
    wait_for_drains(routers, records, old=RING, new=EXTENDED)


@pytest.mark.parametrize(("circuit_id", "expected_links"), [("X-1", {0, 5}), ("X-2", {0})])
def test_reused_row_stays_drained_only_for_the_same_circuit(routers, circuit_id, expected_links):
    write_drains(routers, [0, 5], topology=EXTENDED)
    target = add_circuit(RING, circuit_id, ["s0", "s2"], 1, 100)
    routers.run_command(drain.end_inherited_drains(routers.states, RING, target, Version(2)))
    assert collect_intent(routers.states).drained_links == expected_links


def test_drain_follows_a_removed_circuit_to_its_next_row(routers):
    def add_circuits(topology, *names):
        target = topology
        for name in names:
            target = add_circuit(target, name, ["s0", "s2"], 1, 100)
        version = Version(next(sequences))
        routers.run_command(drain.end_inherited_drains(routers.states, topology, target, version))
        links = collect_intent(routers.states).drained_links
        return target, {target.get_link_name(link) for link in links}

    sequences = count(2)
    write_drains(routers, [5], topology=EXTENDED)
    topology, drained_ids = add_circuits(RING, "X-2")
    assert not drained_ids
    routers.run_command(drain.write_undrains(routers.states, [5], (), Version(next(sequences))))
    topology, drained_ids = add_circuits(topology, "X-3")
    assert not drained_ids
    topology, drained_ids = add_circuits(topology, "X-4", "X-1")
    assert drained_ids == {"X-1"}
    routers.run_command(drain.write_undrains(routers.states, [8], (), Version(next(sequences))))
    assert not add_circuits(RING, "X-1")[1]


def test_added_site_does_not_inherit_the_drain_of_a_removed_one(routers):
    removed = build_topology([*LINKS, (5, 0, 100, 1)])
    write_drains(routers, sites=[5], topology=removed)
    target = replace(removed, site_names=(*RING.site_names, "other"))
    routers.run_command(drain.end_inherited_drains(routers.states, RING, target, Version(2)))
    assert not collect_intent(routers.states).drained_sites


@pytest.mark.parametrize("future_key", [FREEZE, IntentKey(IntentKind.LINK_DRAIN, 3)])
def test_clocks_order_two_regions_after_a_command_from_a_fast_clock(routers, future_key):
    def write_flag(region, key, is_set, clock_ms):
        region.run_command(write_flags(region.states, [key], is_set, Version(clock_ms, 2**61)))

    write_flag(routers, future_key, False, 10**9)
    east = ScriptedRouters(0, "old")
    east.states = {4: routers.states.pop(4)}
    write_flag(routers, FREEZE, True, 1000)
    write_flag(routers, FREEZE, True, 2000)
    write_flag(east, FREEZE, False, 3000)
    assert collect_intent(routers.states).frozen_slices == {0}
    assert not collect_intent(routers.states | east.states).frozen_slices


def test_waiting_shares_command_does_not_reverse_a_later_one(routers):
    earlier = change_share_mode(range(5), ShareMode.DYNAMIC, Version(1000))
    next(earlier)
    waiting_round = earlier.send(routers.states)
    routers.run_command(change_share_mode(range(5), ShareMode.STATIC, Version(2000)))
    with pytest.raises(RunError, match="a later command has reversed"):
        routers.run_command(earlier, waiting_round)
    assert collect_intent(routers.states).share_mode is ShareMode.STATIC


def test_migration_step_does_not_follow_that_of_a_command_that_started_later(routers):
    start_states, earlier, later = routers.states, Ballot([0] * 5), Ballot([0] * 5)
    routers.run_command(later.read_states())
    routers.run_command(later.acquire(Version(2000)))
    routers.run_command(earlier.read_states())
    with pytest.raises(RunError, match="a later command has taken over"):
        routers.run_command(earlier.acquire(Version(1000), start_states=start_states))


@pytest.mark.parametrize(("clock_ms", "is_kept"), [(500, True), (1500, False), (2500, True)])
def test_delayed_first_read_omits_only_a_command_that_started_meanwhile(routers, clock_ms, is_kept):
    routers.run_command(write_flags(routers.states, [FREEZE], True, Version(clock_ms)))
    assert bool(omit_later_records(routers.states[0], Version(1000), 2000).records) == is_kept


def test_routers_with_equal_records_share_one_decoded_copy(routers):
    write_drains(routers, range(5))
    first, second = (
        decode_operational_state(encode_operational_state(routers.states[site])) for site in (0, 1)
    )
    assert first == routers.states[0]
    assert first.records is second.records


def run_freeze(routers, controller_flags, other_instances=None):
    """``controller_flags`` is what the controller reports at each poll; empty for no response.

    ``other_instances`` has the state of each further one, or None if it does not respond.
    """
    node, others = NodeId(Role.CONTROLLER, 0), other_instances or {}
    responses = {other: state for other, state in others.items() if state}
    states = [{node: ControllerState(flag, "", "old"), **responses} for flag in controller_flags]
    client = SimpleNamespace(
        catalog=SimpleNamespace(read_active_network=lambda: build_networks(old=RING)["old"]),
        start_states=routers.states,
        version=Version(1),
        turn_copy_count=0,
        list_controllers=lambda: [node, *others],
        timeout_s=60 if True in controller_flags and not others else 0.01,
        run_command=AsyncMock(side_effect=routers.run_command),
        fetch_controller_states=AsyncMock(side_effect=cycle(states or [{}])),
    )
    asyncio.run(drain.set_freeze(client, routers.states, 0, True))


def test_freeze_is_confirmed_by_the_controller_or_by_all_of_its_routers(routers):
    run_freeze(routers, [])
    del routers.states[4]
    run_freeze(routers, [False, True])
    with pytest.raises(RunError, match="still planning"):
        run_freeze(routers, [False])
    with pytest.raises(RunError, match="no response from it or from router-4"):
        run_freeze(routers, [])


def test_freeze_needs_each_instance_that_could_lead_routers_without_the_command(routers):
    other, standby = NodeId(Role.CONTROLLER, 0, 1), ControllerState(False, "", "old", True)
    run_freeze(routers, [True], {other: None})
    run_freeze(routers, [True], {other: standby})
    with pytest.raises(RunError, match="still planning"):
        run_freeze(routers, [True], {other: replace(standby, is_standby=False)})
    del routers.states[4]
    run_freeze(routers, [True], {other: replace(standby, is_frozen=True)})
    with pytest.raises(RunError, match="no response from it or from router-4"):
        run_freeze(routers, [True], {other: None})
    with pytest.raises(RunError, match="still planning"):
        run_freeze(routers, [True], {other: standby})


def test_freeze_needs_no_drained_site_that_is_switched_off(routers):
    key = IntentKey(IntentKind.SITE_DRAIN, 4)
    routers.run_command(write_flags(routers.states, [key], True, Version(1)))
    del routers.states[4]
    run_freeze(routers, [])
    assert drain.collect_intent(routers.states).frozen_slices == {0}


def test_drain_fails_if_it_was_reversed_during_its_wait(routers):
    records = write_drains(routers, sites=[0])
    command = drain.wait_until_drained(routers.states, build_networks(old=RING), records)
    next(command)
    next_round = command.send(routers.states)
    routers.run_command(drain.write_undrains(routers.states, (), [0], Version(2)))
    with pytest.raises(RunError, match="a later command has reversed site_drain 0"):
        routers.run_command(command, next_round)


def test_complete_drain_is_enforced_if_it_has_skipped_a_router(routers):
    write_drains(routers, sites=[0])
    routers.update_states(avoided_links=frozenset([2, 5]))
    wait_for_drains(routers, write_drains(routers, [2]))
    del routers.states[0]
    wait_for_drains(routers, write_drains(routers, [5], topology=EXTENDED), old=EXTENDED)
    assert collect_intent(routers.states).enforced_links == {5}
    assert not drain.find_inherited_drains(routers.states, RING, EXTENDED).drained_links
    routers.run_command(drain.write_undrains(routers.states, [5], (), Version(2)))
    assert not collect_intent(routers.states).enforced_links


@pytest.mark.parametrize("is_repeated_first", [False, True])
def test_overlapping_drain_that_never_completes_leaves_a_drain_enforced(routers, is_repeated_first):
    write_drains(routers, sites=[0])
    routers.update_states(avoided_links=frozenset([2]))
    del routers.states[0]
    repeat = drain.write_drains(routers.states, RING, [2, 3], (), Version(2))
    records = write_drains(routers, [2])
    if is_repeated_first:
        routers.run_command(repeat)
    wait_for_drains(routers, records)
    if not is_repeated_first:
        routers.run_command(repeat)
    intent = collect_intent(routers.states)
    assert (intent.drained_links, intent.enforced_links) == ({2, 3}, {2})


def test_dynamic_shares_are_refused_while_a_router_does_not_respond(routers):
    del routers.states[4]
    with pytest.raises(InputError, match="no response from router-4"):
        routers.run_command(change_share_mode(range(5), ShareMode.DYNAMIC, Version(1)))
    assert collect_intent(routers.states).share_mode is None


def test_dynamic_shares_are_refused_while_only_some_routers_are_upgraded(routers):
    def select_dynamic_shares():
        routers.run_command(change_share_mode(range(5), ShareMode.DYNAMIC, Version(1)))

    routers.update_states(software_version="0.5.0")
    select_dynamic_shares()
    routers.update_states(range(4), software_version="0.6.0")
    with pytest.raises(InputError, match="upgrade router-4 first"):
        select_dynamic_shares()


def test_drain_that_is_written_just_before_the_mark_of_another_is_enforced(routers):
    records, states = write_drains(routers, [2]), routers.states
    routers.run_command(drain.write_drains(states, RING, [2], (), Version(2)))
    routers.run_command(drain.enforce_drains(states, records))
    assert collect_intent(routers.states).enforced_links == {2}


def test_drain_of_a_member_returns_once_both_ends_have_left_it_out_of_their_bundle(routers):
    topology = build_topology([*LINKS, LINKS[0]])
    records = write_drains(routers, [5], topology=topology)
    with pytest.raises(RunError, match="has not rerouted"):
        wait_for_drains(routers, records, old=topology)
    assert not collect_intent(routers.states).enforced_links
    routers.update_states(avoided_links=frozenset([5]))
    wait_for_drains(routers, records, old=topology)
    for router in 0, 1:
        assert collect_intent({router: routers.states[router]}).enforced_links == {5}


def test_an_undrain_returns_a_member_to_its_bundle_before_any_headend_uses_it(routers):
    topology = build_topology([*LINKS, LINKS[0]])
    routers.update_states(avoided_links=frozenset([5]))
    wait_for_drains(routers, write_drains(routers, [5], topology=topology), old=topology)
    start_states = routers.states
    command = drain.return_members(start_states, topology, [5])
    current_round = next(command)
    records = current_round.writes[0].records
    assert keep_enforcement(records, start_states[0].records) == list(records)
    assert current_round.find_pending_routers(start_states) == {0, 1}
    routers.run_command(command, current_round)
    assert not current_round.find_pending_routers(routers.states)
    intent = collect_intent(routers.states)
    assert (intent.drained_links, intent.enforced_links) == ({5}, set())
    routers.run_command(drain.write_undrains(start_states, [5], (), Version(1)))
    assert not collect_intent(routers.states).drained_links
