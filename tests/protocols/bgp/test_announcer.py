import asyncio
import math
import signal
from dataclasses import replace
from types import SimpleNamespace
from unittest.mock import AsyncMock

import grpc
import numpy as np
import pytest

from geltrun.model.intent import Intent
from geltrun.model.link_state import LinkState
from geltrun.model.messages import Fence
from geltrun.model.node import NodeId, Role
from geltrun.model.paths import PathSet
from geltrun.model.plan import NO_ALLOWANCE, ForwardingKind, Plan, PolicyTable, Routing
from geltrun.model.segments import Identifiers
from geltrun.node.transport import Connector
from geltrun.protocols.bgp.announcer import PATH_ID, WATCH_REQUEST, Announcer, open_api_channel
from geltrun.protocols.rpc.clients import RouterClient
from geltrun.protocols.rpc.generated.gobgp_pb2_grpc import GobgpApiStub
from geltrun.storage.deployment import read_router_config
from geltrun.storage.run_directory import RunDirectory
from tests.bottleneck_network import start_tls_cluster
from tests.commands import wait_until
from tests.protocols.bgp.gobgp_pair import (
    list_expected_policies,
    start_gobgp_pair,
    wait_for_policies,
)
from tests.topologies import build_topology
from tests.triangle_network import write_router_triangle

TABLE = PolicyTable(
    np.int32([1, 2, 300]),
    np.ones(3),
    PathSet.from_lists([[[0], [2, 399_999], [4, 5]], [[6]], [[7, 8, 9]]]),
    np.uint32([65_535, 1, 0, 0, 9]),
)


@pytest.fixture
def daemons(tmp_path):
    with start_gobgp_pair(tmp_path) as pair:
        yield pair


def build_plan(site, version, table, safe_at_s=math.inf):
    return Plan("test", 0, site, 1, version, 0, 0.0, safe_at_s, 0, Routing(table, NO_ALLOWANCE))


def send_changes(announcer, speaker, now_s=0.0, is_connecting=False):
    async def call_api():
        async with open_api_channel(speaker.api_port) as channel:
            await channel.channel_ready()
            if is_connecting:
                await announcer.read_table(GobgpApiStub(channel))
            return await announcer.send_changes(GobgpApiStub(channel), now_s)

    return asyncio.run(call_api())


def test_only_changes_reach_the_receiver(daemons):
    speaker, receiver = daemons
    announcer, other_slice = Announcer([0, 5], 0.0), Announcer([7], 0.0, slice_index=1)
    announcer.record_acknowledged(build_plan(0, 1, TABLE))
    announcer.record_acknowledged(build_plan(5, 1, TABLE, safe_at_s=10.0))
    other_slice.record_acknowledged(build_plan(7, 1, TABLE))
    assert (send_changes(announcer, speaker), send_changes(other_slice, speaker)) == (4, 2)
    wait_for_policies(receiver, {0: TABLE, 5: TABLE, 7: TABLE})
    expected = [(65_535, [100_000]), (1, [100_002, 499_999])]
    assert receiver.read_policies()["10.0.0.6", "10.0.0.2"] == expected

    announcer.record_acknowledged(build_plan(0, 2, replace(TABLE, rate_limit_gbps=np.zeros(3))))
    assert send_changes(announcer, speaker) == 0

    moved = replace(TABLE, weight=np.uint32([65_535, 1, 0, 3, 0]))
    announcer.record_acknowledged(build_plan(0, 4, moved))
    announcer.record_acknowledged(build_plan(0, 3, TABLE))
    assert send_changes(announcer, speaker) == 2
    assert send_changes(announcer, speaker, now_s=10.0) == 2
    wait_for_policies(receiver, {0: moved, 7: TABLE})

    restarted = Announcer([0, 5], inherited_until_s=20.0)
    assert send_changes(restarted, speaker, now_s=19.0, is_connecting=True) == 0
    assert send_changes(restarted, speaker, now_s=20.0) == 2
    wait_for_policies(receiver, {7: TABLE})

    # 39 lists of 11 segments have 3,900 bytes, and one more list exceeds an UPDATE.
    paths = PathSet.from_lists([[list(range(11))] * 39, [list(range(11))] * 40])
    large = PolicyTable(np.int32([1, 2]), np.ones(2), paths, np.ones(79, np.uint32))
    other_slice.record_acknowledged(build_plan(7, 2, large))
    send_changes(other_slice, speaker)
    wait_for_policies(receiver, {7: replace(large, weight=np.uint32(paths.path_demand == 0))})


def test_a_restart_withdraws_its_old_colors_and_no_foreign_policy(daemons, monkeypatch):
    def start_announcer(color, planned_routers, is_connecting=True):
        announcer = Announcer([0, 5], 20.0, Identifiers(colors=(color + 1, color, color + 2)))
        for site in planned_routers:
            announcer.record_acknowledged(build_plan(site, 1, TABLE))
        send_changes(announcer, speaker, is_connecting=is_connecting)
        return announcer

    speaker, receiver = daemons
    with monkeypatch.context() as patch:
        patch.setattr("geltrun.protocols.bgp.announcer.PATH_ID", -1)
        start_announcer(900, [0], False)  # as another program with the same distinguisher
        start_announcer(100, [0], False)  # as version 0.3.0
        patch.setattr("geltrun.protocols.bgp.announcer.PATH_ID", PATH_ID - 1)
        start_announcer(500, [5], False)  # as version 0.4.0
    start_announcer(100, [0, 5])
    wait_until(lambda: receiver.read_colors() == [100, 100, 100, 100, 900, 900])
    restarted = start_announcer(300, [0])
    wait_until(lambda: receiver.read_colors() == [100, 100, 300, 300, 900, 900])
    send_changes(restarted, speaker, now_s=20.0)
    wait_until(lambda: receiver.read_colors() == [300, 300, 900, 900])


def test_the_later_leader_wins_and_a_deposed_one_withdraws(daemons):
    """At equal LOCAL_PREF, a daemon prefers its own route to its peer's."""
    old_leader, new_leader = Announcer([0], 0.0), Announcer([0], math.inf)
    moved = replace(TABLE, weight=np.uint32([1, 5, 0, 0, 2]))
    old_leader.record_acknowledged(build_plan(0, 1, TABLE), election_round=7)
    new_leader.record_acknowledged(build_plan(0, 2, moved), election_round=8)
    send_changes(old_leader, daemons[0])
    send_changes(new_leader, daemons[1])
    wait_for_policies(daemons[0], {0: moved})
    new_leader.withdraw_all()
    assert send_changes(new_leader, daemons[1]) == 2
    wait_for_policies(daemons[0], {0: TABLE})


def test_gobgp_accepts_the_watch_request(daemons):
    """GoBGP 3.10 discards the error of an invalid request, and then sends no event."""

    async def read_event():
        async with open_api_channel(daemons[0].api_port) as channel:
            call = GobgpApiStub(channel).WatchEvent(WATCH_REQUEST, timeout=60, wait_for_ready=True)
            return await call.read()

    assert asyncio.run(read_event()).ByteSize() > 0


async def read_accepted_plan(directory, site):
    """Repeat the fence in force, whose reply has the routing before the headend's own fitting."""
    config = read_router_config(directory.deployment_directory, site)
    connector = Connector.from_directory(directory, f"controller-{config.slice_index}")
    async with connector.open_channel(NodeId(Role.ROUTER, site)) as channel:
        client, fence = (
            RouterClient(channel),
            Fence(config.deployment_id, config.slice_index, site, 0),
        )
        election_id = (await client.send_request(fence, 120)).status.election_id
        return await client.send_request(replace(fence, election_id=election_id), 120)


def test_a_cluster_announces_its_plans_again_after_gobgp_restarts(daemons, tmp_path):
    speaker, receiver = daemons
    with start_tls_cluster(tmp_path, "--gobgp-port", speaker.api_port) as root:

        def read_reply(site):
            return asyncio.run(read_accepted_plan(RunDirectory(root), site))

        def is_synchronized():
            routings = [read_reply(site).routing for site in range(4)]
            tables = {site: routing.policies for site, routing in enumerate(routings) if routing}
            policies = receiver.read_policies()
            return len(policies) >= 2 and policies == list_expected_policies(tables)

        wait_until(is_synchronized)
        speaker.process.send_signal(signal.SIGSTOP)
        cycle_s, status = RunDirectory(root).read_manifest().settings.cycle_s, read_reply(0).status
        wait_until(lambda: read_reply(0).status.safe_at_s > status.safe_at_s + 1.5 * cycle_s)
        speaker.kill_process()
        wait_until(lambda: not receiver.read_policies())
        speaker.start_process()
        wait_until(is_synchronized)


@pytest.mark.parametrize(("election_id", "version"), [(5, 4), (6, 0)])
def test_standby_keeps_inherited_policies_until_another_leads(daemons, election_id, version):
    previous, restarted = Announcer([0], 0.0), Announcer([0], math.inf)
    previous.record_acknowledged(build_plan(0, 3, TABLE))
    send_changes(previous, daemons[0])
    for _ in range(2):
        restarted.record_standby_status(SimpleNamespace(site=0, election_id=5, version=3))
    assert send_changes(restarted, daemons[0], is_connecting=True) == 0
    status = SimpleNamespace(site=0, election_id=election_id, version=version)
    restarted.record_standby_status(status)
    assert send_changes(restarted, daemons[0]) == 2


def test_call_cancelled_by_grpc_is_retried(daemons):
    announcer = Announcer([0], 0.0)
    announcer.send_changes = AsyncMock(side_effect=[asyncio.CancelledError, EOFError("retried")])
    with pytest.raises(EOFError, match="retried"):
        asyncio.run(announcer.run_forever(daemons[0].api_port))


def test_restarted_controller_withdraws_the_policies_of_its_removed_site(daemons):
    speaker, receiver = daemons
    announcer = Announcer([0, 5], 0.0)
    for site in 0, 5:
        announcer.record_acknowledged(build_plan(site, 1, TABLE))
    send_changes(announcer, speaker)
    reverted = Announcer([0], math.inf)
    assert send_changes(reverted, speaker, is_connecting=True) == 0  # Its deployment may be stale.
    reverted.record_acknowledged(build_plan(0, 2, TABLE))
    assert send_changes(reverted, speaker) == 4
    wait_for_policies(receiver, {0: TABLE})
    other_slice = Announcer([5], 0.0, slice_index=1)
    other_slice.record_acknowledged(build_plan(5, 1, TABLE))
    send_changes(other_slice, speaker)
    assert send_changes(reverted, speaker, is_connecting=True) == 2
    wait_for_policies(receiver, {0: TABLE, 5: TABLE})


@pytest.mark.parametrize(("drained_links", "capacity_gbps"), [((0,), 100), ((), 0)])
def test_frozen_plan_is_announced_without_drained_and_retired_links(
    daemons, drained_links, capacity_gbps
):
    topology = build_topology([(0, 1, capacity_gbps, 1), (0, 2, 100, 1), (2, 1, 100, 1)])
    paths = PathSet.from_lists([[[0], [2, 4]]])
    table = PolicyTable(np.int32([1]), np.ones(1), paths, np.uint32([9, 0]))
    announcer = Announcer([0], 0.0, topology=topology)
    announcer.record_acknowledged(replace(build_plan(0, 1, table), drained_links=drained_links))
    send_changes(announcer, daemons[0])
    wait_for_policies(daemons[1], {0: replace(table, weight=np.uint32([0, 1]))})


def test_new_round_does_not_repeat_the_plan_of_an_unreachable_router(daemons):
    announcer = Announcer([0, 5], 0.0)
    for site in 0, 5:
        announcer.record_acknowledged(build_plan(site, 1, TABLE), election_round=7)
    assert send_changes(announcer, daemons[0]) == 4
    announcer.record_acknowledged(build_plan(0, 3, TABLE), election_round=9)
    assert send_changes(announcer, daemons[0]) == 2


TRIANGLE = build_topology([(0, 1, 100, 1), (0, 2, 100, 1), (2, 1, 100, 1)])
DETOUR = [TRIANGLE.find_arc("s0", "s2"), TRIANGLE.find_arc("s2", "s1")]
SPLIT_TABLE = PolicyTable(
    np.int32([1]), np.ones(1), PathSet.from_lists([[[0], DETOUR]]), np.uint32([9, 4])
)


@pytest.mark.parametrize("drained_links", [(), (0,)])
def test_policy_without_flow_is_not_announced(daemons, drained_links):
    announcer = Announcer([0], 0.0, topology=TRIANGLE)
    plan = build_plan(0, 1, replace(SPLIT_TABLE, weight=np.uint32([0, 0])))
    announcer.record_acknowledged(replace(plan, drained_links=drained_links))
    assert send_changes(announcer, daemons[0]) == 0


@pytest.mark.parametrize(
    ("links", "sites", "expected_weights"), [([0], [0], [0, 4]), ([], [0, 2], [9, 0])]
)
def test_enforced_drain_applies_to_a_router_without_a_new_plan(
    daemons, links, sites, expected_weights
):
    links, sites = frozenset(links), frozenset(sites)
    link_state = LinkState(frozenset([0, 1]), links, sites)
    announcer = Announcer([0], 0.0, topology=TRIANGLE)
    announcer.record_acknowledged(build_plan(0, 1, SPLIT_TABLE))
    announcer.set_link_state(link_state, Intent(links, sites))
    send_changes(announcer, daemons[0])
    wait_for_policies(daemons[1], {0: SPLIT_TABLE})
    announcer.set_link_state(
        link_state, Intent(links, sites, enforced_links=links, enforced_routers=sites)
    )
    assert send_changes(announcer, daemons[0]) == 1
    wait_for_policies(daemons[1], {0: replace(SPLIT_TABLE, weight=np.uint32(expected_weights))})


@pytest.mark.parametrize(("withdrawn_names", "expected_weights"), [([], [9, 4]), (["a1"], [0, 4])])
def test_a_drained_site_keeps_the_paths_through_its_own_routers(
    daemons, tmp_path, withdrawn_names, expected_weights
):
    topology = write_router_triangle(tmp_path)
    headend = topology.get_router_index("a2")
    routers = frozenset(topology.find_site_routers(topology.get_site_index("A")))
    withdrawn = frozenset(map(topology.get_router_index, withdrawn_names))
    hops = [("a2", "a1"), ("a1", "b1")], [("a2", "c"), ("c", "b2")]
    paths = PathSet.from_lists([[[topology.find_arc(*hop) for hop in path] for path in hops]])
    table = replace(SPLIT_TABLE, paths=paths, weight=np.uint32([9, 4]))
    announcer = Announcer([headend], 0.0, topology=topology)
    announcer.record_acknowledged(build_plan(headend, 1, table))
    announcer.set_link_state(
        LinkState(drained_sites=routers, withdrawn_routers=withdrawn),
        Intent(drained_sites=routers, enforced_routers=routers, withdrawn_routers=withdrawn),
    )
    send_changes(announcer, daemons[0])
    wait_for_policies(daemons[1], {headend: replace(table, weight=np.uint32(expected_weights))})


def test_inherited_policies_of_adjacent_drained_sites_end_once_both_are_cut_off(daemons):
    """No router reports the link between them as down."""
    previous, restarted = Announcer([0], 0.0), Announcer([0], math.inf, topology=TRIANGLE)
    previous.record_acknowledged(build_plan(0, 1, SPLIT_TABLE))
    send_changes(previous, daemons[0])
    cases = ([], [0, 1, 2], 0), ([1], [0, 1], 0), ([1, 2], [0, 1], 1)
    for down_links, sites, expected_count in cases:
        link_state = LinkState(frozenset(down_links), drained_sites=frozenset(sites))
        restarted.set_link_state(link_state, Intent(drained_sites=frozenset(sites)))
        assert send_changes(restarted, daemons[0], is_connecting=True) == expected_count


def test_inherited_policies_of_a_drained_site_end_once_its_links_are_down(daemons):
    previous, restarted = Announcer([0], 0.0), Announcer([0], math.inf, topology=TRIANGLE)
    previous.record_acknowledged(build_plan(0, 1, SPLIT_TABLE))
    send_changes(previous, daemons[0])
    for down_links, sites, expected_count in ([0, 1], [], 0), ([0], [0], 0), ([0, 1], [0], 1):
        link_state = LinkState(frozenset(down_links), drained_sites=frozenset(sites))
        restarted.set_link_state(link_state, Intent(drained_sites=frozenset(sites)))
        assert send_changes(restarted, daemons[0], is_connecting=True) == expected_count


def test_a_policy_with_an_exclusion_drops_its_traffic_instead_of_being_withdrawn(daemons, caplog):
    """Endpoint 1 has an exclusion and a binding SID, 2 only the first, and 300 only the second."""
    speaker, receiver = daemons
    sids = {(site, endpoint, 1): 1000 + endpoint for site in (0, 5) for endpoint in (1, 300)}
    keys = dict.fromkeys([0, 5], frozenset([(1, 1), (2, 1)]))
    announcer = Announcer([0, 5], 20.0, Identifiers(binding_sids=sids), restricted_keys=keys)
    first, second = ("10.0.0.1", "10.0.0.2"), ("10.0.0.6", "10.0.0.2")
    announcer.record_acknowledged(build_plan(0, 1, TABLE, safe_at_s=10.0))
    send_changes(announcer, speaker)
    wait_for_policies(receiver, {0: TABLE})
    assert receiver.read_dropping_policies() == {first}

    send_changes(announcer, speaker, now_s=20.0)  # The lease has ended, and router 5 has no plan.
    wait_until(lambda: receiver.read_policies() == {first: [], second: []}, 60)
    assert receiver.read_dropping_policies() == {first, second}
    announcer.withdraw_all()
    send_changes(announcer, speaker)
    wait_for_policies(receiver, {})
    assert "2 policies with an exclusion, such as that of router-0 to site 2" in caplog.text


def test_inherited_policies_end_with_the_lease_that_their_router_reports(daemons):
    previous, restarted = Announcer([0], 0.0), Announcer([0], math.inf)
    previous.record_acknowledged(build_plan(0, 1, TABLE))
    send_changes(previous, daemons[0])
    for kind, safe_at_s in (ForwardingKind.PLAN, 10.0), (ForwardingKind.EMPTY, 0.0):
        restarted.record_status(SimpleNamespace(router=0, kind=kind, safe_at_s=safe_at_s))
    assert send_changes(restarted, daemons[0], now_s=9.0, is_connecting=True) == 0
    assert send_changes(restarted, daemons[0], now_s=10.0) == 2
    wait_for_policies(daemons[1], {})


@pytest.mark.parametrize(
    ("links", "routers", "expected_count"), [([0], [], 0), ([2], [], 1), ([], [1], 0), ([], [2], 1)]
)
def test_inherited_policies_end_if_one_crosses_an_enforced_drain(
    daemons, links, routers, expected_count
):
    links, routers = frozenset(links), frozenset(routers)
    previous, restarted = Announcer([0], 0.0), Announcer([0], math.inf, topology=TRIANGLE)
    previous.record_acknowledged(build_plan(0, 1, replace(SPLIT_TABLE, weight=np.uint32([0, 1]))))
    send_changes(previous, daemons[0])
    assert send_changes(restarted, daemons[0], is_connecting=True) == 0
    intent = Intent(links, routers, enforced_links=links, enforced_routers=routers)
    restarted.set_link_state(LinkState(frozenset(), links, routers), intent)
    assert send_changes(restarted, daemons[0]) == expected_count


@pytest.mark.parametrize(
    ("has_standbys", "has_campaigned", "is_dropping"),
    [(False, False, True), (True, True, True), (True, False, False)],
)
def test_a_leader_without_a_plan_keeps_the_policies_that_drop_traffic(
    daemons, has_standbys, has_campaigned, is_dropping
):
    options = {"identifiers": Identifiers(binding_sids={(0, 1, 1): 1000})}
    options["restricted_keys"] = {0: {(1, 1)}}
    previous = Announcer([0], 0.0, **options)
    previous.record_acknowledged(build_plan(0, 1, TABLE))
    send_changes(previous, daemons[0])
    wait_for_policies(daemons[1], {0: TABLE})
    restarted = Announcer([0], 20.0, has_standbys=has_standbys, **options)
    if has_campaigned:
        restarted.record_campaign()
    send_changes(restarted, daemons[0], now_s=20.0, is_connecting=True)
    expected = {("10.0.0.1", "10.0.0.2"): []} if is_dropping else {}
    wait_until(lambda: daemons[1].read_policies() == expected, 60)


def test_the_api_of_another_version_is_named_once(monkeypatch, caplog):
    class CallRecorder(grpc.GenericRpcHandler):
        def service(self, details):
            methods.append(details.method)

    async def run_announcer():
        server = grpc.aio.server(handlers=[CallRecorder()])
        port = server.add_insecure_port("127.0.0.1:0")
        await server.start()
        task = asyncio.create_task(Announcer([0], 0.0).run_forever(port))
        async with asyncio.timeout(60):
            while methods.count("/apipb.GobgpApi/ListPath") < 4:
                await asyncio.sleep(0.01)
        task.cancel()
        await server.stop(None)

    methods = []
    monkeypatch.setattr("geltrun.protocols.bgp.announcer.RETRY_DELAY_S", 0.0)
    asyncio.run(run_announcer())
    # The mock server logs a call that its stop cancels.
    [record] = [each for each in caplog.records if not each.name.startswith("grpc.")]
    assert "run GoBGP 3, because GoBGP 2 and 4" in record.message


@pytest.mark.parametrize("kind", [ForwardingKind.SAFE, ForwardingKind.EMPTY])
@pytest.mark.parametrize("is_drained_first", [False, True])
@pytest.mark.parametrize("drains_router", [False, True])
def test_the_plan_that_a_router_has_lost_avoids_every_drain(
    daemons, kind, is_drained_first, drains_router
):
    links, routers = map(frozenset, ([], [2]) if drains_router else ([0], []))
    announcer = Announcer([0], 0.0, topology=TRIANGLE)
    announcer.record_acknowledged(build_plan(0, 1, SPLIT_TABLE))
    drain = LinkState(frozenset(), links, routers), Intent(links, routers)
    if is_drained_first:
        announcer.set_link_state(*drain)
    send_changes(announcer, daemons[0])
    wait_for_policies(daemons[1], {0: SPLIT_TABLE})
    announcer.record_status(SimpleNamespace(router=0, kind=kind, safe_at_s=0.0))
    announcer.set_link_state(*drain)
    assert send_changes(announcer, daemons[0]) == 1
    expected_labels = [[100_000 + arc for arc in ([0] if drains_router else DETOUR)]]
    wait_until(
        lambda: (
            expected_labels
            == [labels for _, labels in daemons[1].read_policies()["10.0.0.1", "10.0.0.2"]]
        )
    )


def test_inherited_policies_of_an_empty_router_end_with_any_drain_that_they_cross(daemons):
    previous, restarted = Announcer([0], 0.0), Announcer([0], math.inf, topology=TRIANGLE)
    previous.record_acknowledged(build_plan(0, 1, SPLIT_TABLE))
    send_changes(previous, daemons[0])
    restarted.set_link_state(LinkState(frozenset(), frozenset([0])), Intent(frozenset([0])))
    assert send_changes(restarted, daemons[0], is_connecting=True) == 0
    restarted.record_status(SimpleNamespace(router=0, kind=ForwardingKind.EMPTY, safe_at_s=0.0))
    assert send_changes(restarted, daemons[0]) == 1
