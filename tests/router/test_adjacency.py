"""The streams between two routers: synchronization, reconnection and the detection of a pause."""

import asyncio
import os
from dataclasses import replace
from unittest.mock import Mock

import pytest

from geltrun.model.events import NeighbourLost
from geltrun.model.messages import LinkAdvertisement, LinkStateUpdate
from geltrun.model.scenario import Fault, FaultKind
from geltrun.model.settings import ClusterSettings
from geltrun.node.peer_process import PeerProcess
from geltrun.protocols.rpc import streams
from geltrun.protocols.rpc.forwarding_messages import decode_link_state
from geltrun.protocols.rpc.generated import control_pb2, forwarding_pb2
from geltrun.protocols.rpc.streams import ForwardingClient
from geltrun.router import liveness, service
from geltrun.router.adjacency import Adjacency, HelloTimer
from geltrun.router.runtime import RouterRuntime
from geltrun.router.synchronization import Synchronizer
from geltrun.storage.event_log import read_events
from tests.router.loopback_cluster import TIMEOUT_S, LoopbackCluster, run_in_event_loop
from tests.router.test_service import ALL_SERVERS, list_down_links
from tests.topologies import build_topology


async def restart_after_outage(cluster):
    await cluster.install_plan()
    await cluster.stop_node("router-1")
    await cluster.wait_for_state("router-2", lambda state: list_down_links(state) == [0, 1])
    cluster.start_node("router-1")
    await cluster.wait_for_state("router-2", lambda state: list_down_links(state) == [])


@pytest.mark.parametrize("has_old_router", [False, True])
@run_in_event_loop
async def test_only_a_neighbour_of_version_0_5_is_synchronized_by_a_call(
    tmp_path, monkeypatch, has_old_router
):
    def build_update_as_old_router(adjacency):
        update = build_update(adjacency)
        if adjacency._synchronizer._router != 1 or not has_old_router:
            return update
        return replace(update, request_id=0, response_id=0, responds_in_stream=False)

    def record_update_as_old_router(adjacency, update, stream):
        is_old = has_old_router and adjacency._synchronizer._router == 1
        update = replace(update, responds_in_stream=False) if is_old else update
        return record_update(adjacency, update, stream)

    async def count_call(client, update):
        calls.append(update)
        return await synchronize_database(client, update)

    build_update, calls = Adjacency._build_update, []
    record_update = Adjacency.record_update
    monkeypatch.setattr(Adjacency, "record_update", record_update_as_old_router)
    synchronize_database = ForwardingClient.synchronize_database
    monkeypatch.setattr(Adjacency, "_build_update", build_update_as_old_router)
    monkeypatch.setattr(ForwardingClient, "synchronize_database", count_call)
    monkeypatch.setattr(liveness, "HOLD_TIME_S", 1.0)
    async with LoopbackCluster(tmp_path, ALL_SERVERS) as cluster:
        await restart_after_outage(cluster)
    assert bool(calls) == has_old_router


@pytest.mark.parametrize("has_unix_streams", [False, True])
@run_in_event_loop
async def test_a_router_reconnects_as_soon_as_its_neighbour_does(
    tmp_path, monkeypatch, has_unix_streams
):
    monkeypatch.setattr(service, "MAX_REOPEN_DELAY_S", 10.0 * TIMEOUT_S)
    monkeypatch.setattr(streams, "REOPEN_DELAY_S", 10.0 * TIMEOUT_S)
    monkeypatch.setattr(liveness, "HOLD_TIME_S", 1.0)
    async with LoopbackCluster(tmp_path, ALL_SERVERS, has_unix_streams=has_unix_streams) as cluster:
        await restart_after_outage(cluster)


@run_in_event_loop
async def test_a_stopped_process_is_detected_without_hellos(tmp_path, monkeypatch):
    def read_stop(process):
        return b"stopped" if is_stopped and process._directory.endswith(f"/{os.getpid()}") else None

    is_stopped = False
    monkeypatch.setattr(service, "compute_local_hello_interval", lambda _: 10.0 * TIMEOUT_S)
    monkeypatch.setattr(PeerProcess, "read_stop", read_stop)
    async with LoopbackCluster(tmp_path, ALL_SERVERS, has_unix_streams=True) as cluster:
        await cluster.install_plan()
        is_stopped, path = True, cluster.directory.get_event_log_path("router-0")
        await cluster.wait_for_state("router-0", lambda _: list(read_events(path, [NeighbourLost])))
        is_stopped = False
        await cluster.wait_for_state("router-0", lambda state: list_down_links(state) == [])


@pytest.mark.parametrize("replayers", [["replayer-0", "replayer-1"], ["replayer-1"]])
@run_in_event_loop
async def test_a_cut_that_only_one_side_detects_is_known_on_the_other(tmp_path, replayers):
    """Links 1 and 2 join the slices, and a router detects a failure only through its replayer."""
    faults = tuple(Fault(FaultKind.LINK_DOWN, link, 0) for link in (1, 2))
    async with LoopbackCluster(tmp_path, ALL_SERVERS[:4], faults) as cluster:
        await cluster.install_plan()
        for name in ALL_SERVERS[:4]:
            await cluster.wait_for_state(name, lambda state: list_down_links(state) == [])
        for name in replayers:
            cluster.start_node(name)
        await cluster.wait_for_state("router-2", lambda state: {1, 2} <= {*list_down_links(state)})
        async with asyncio.timeout(liveness.MAX_HOLD_TIME_S):
            await cluster.wait_for_state("router-0", lambda state: 2 in list_down_links(state))


@run_in_event_loop
async def test_a_cut_that_only_one_side_detects_outlasts_a_restart_and_heals(tmp_path, monkeypatch):
    def set_conditions(runtime, offered_gbps, _):
        reports.append((runtime, offered_gbps))
        report_conditions(runtime, offered_gbps, failed_links.get(runtime._core.config.site, ()))

    failed_links, reports = {2: (2,), 3: (1,)}, []
    report_conditions = RouterRuntime.set_conditions
    monkeypatch.setattr(RouterRuntime, "set_conditions", set_conditions)
    async with LoopbackCluster(tmp_path, [*ALL_SERVERS[:4], "replayer-1"]) as cluster:
        await cluster.wait_for_state("router-0", lambda state: list_down_links(state) == [1, 2])
        for name in "router-0", "router-1":
            await cluster.stop_node(name)
        for name in "router-0", "router-1":
            cluster.start_node(name)
        await cluster.wait_for_state("router-0", lambda state: list_down_links(state) == [1, 2])
        failed_links.clear()
        for runtime, offered_gbps in dict(reports).items():
            report_conditions(runtime, offered_gbps, ())
        for name in ALL_SERVERS[:4]:
            await cluster.wait_for_state(name, lambda state: list_down_links(state) == [])


def test_a_duplicate_advertisement_is_not_decoded_again():
    entry = control_pb2.LinkAdvertisement(origin=3, sequence=2, down_links=[4, 5])
    message = forwarding_pb2.LinkStateUpdate(advertisements=[entry.SerializeToString()])
    first, second = (decode_link_state(message).advertisements[0] for _ in range(2))
    assert first is second
    assert first == LinkAdvertisement(3, 2, (4, 5))


def test_an_older_version_does_not_evict_the_newest_from_the_cache():
    def decode_version(sequence):
        entry = control_pb2.LinkAdvertisement(origin=4321, sequence=sequence)
        message = forwarding_pb2.LinkStateUpdate(advertisements=[entry.SerializeToString()])
        return decode_link_state(message).advertisements[0]

    newest = decode_version(9)
    assert [decode_version(sequence).sequence for sequence in range(9)] == list(range(9))
    assert decode_version(9) is newest


def test_only_an_update_without_news_of_a_synchronized_sender_counts_as_repeated():
    topology = build_topology([(0, 1, 100, 1)])
    synchronizer = Synchronizer(topology, 0, ClusterSettings(), is_first_start=True)
    adjacency, results = Adjacency(1, synchronizer, HelloTimer(), Mock(), Mock()), []
    for record_sequence, lost_sequence in (0, 0), (0, 0), (2, 0), (2, 0), (3, 0), (3, 1), (3, 1):
        update = LinkStateUpdate(record_sequence=record_sequence, lost_sequence=lost_sequence)
        adjacency.record_update(update, "stream")
        results.append(adjacency.is_update_repeated)
    assert results == [False, False, False, True, False, False, True]
