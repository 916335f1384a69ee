import asyncio
import dataclasses
import math
import threading
import time
from types import SimpleNamespace

import grpc
import numpy as np
import pytest

from geltrun.lab.dataplane.emulated import EmulatedDataPlane
from geltrun.lab.dataplane.forwarder import Forwarder
from geltrun.lab.dataplane.service import EmulatedRouterService
from geltrun.model.clock import NodeClock
from geltrun.model.codec import decode_value
from geltrun.model.events import NeighbourLost
from geltrun.model.flows import SiteConditions
from geltrun.model.intent import SHARE_MODE_KEY, IntentRecord, Version
from geltrun.model.limits import MAX_MESSAGE_BYTES, MAX_SITE_COUNT
from geltrun.model.messages import Fence, LinkAdvertisement, LinkStateUpdate, Refusal
from geltrun.model.node import NodeId
from geltrun.model.plan import ForwardingKind, Plan
from geltrun.model.scenario import Fault, FaultKind
from geltrun.model.shares import ShareMode, decode_granted_share
from geltrun.node.causal_context import CONTEXT_ENTRY, ContextInterceptor
from geltrun.node.context import NodeContext
from geltrun.node.transport import OBSERVER, OPERATOR
from geltrun.protocols.rpc.clients import RouterClient, TelemetryClient
from geltrun.protocols.rpc.generated import forwarding_pb2, operations_pb2, telemetry_pb2
from geltrun.protocols.rpc.generated.forwarding_pb2_grpc import ForwardingStub
from geltrun.protocols.rpc.generated.operations_pb2_grpc import RouterOperationsStub
from geltrun.protocols.rpc.share_streams import ShareTransport
from geltrun.protocols.rpc.streams import SENDER_METADATA_KEY, ForwardingClient
from geltrun.router import liveness, service
from geltrun.router.data_plane import DataPlane
from geltrun.router.lease import RouterRecord
from geltrun.router.sequencer import MAX_QUEUED_REQUESTS, Sequencer
from geltrun.storage.event_log import read_events
from geltrun.storage.store import SqliteStore, StoreError
from tests.router.loopback_cluster import (
    DEPLOYMENT,
    NODES,
    OFFERED_GBPS,
    ROUTING,
    TIMEOUT_S,
    LoopbackCluster,
    run_in_event_loop,
)

ALL_SERVERS = [*(f"router-{site}" for site in range(4)), "replayer-0", "replayer-1"]
# A router serves no call until it has heard a neighbour.
ROUTERS = ALL_SERVERS[:3]
READERS = ["controller-0", OBSERVER, OPERATOR]
# By method: a node that serves it, and every caller that this node accepts.
METHODS = {
    "Router/SendRequest": ("router-0", ["controller-0"]),
    "Router/WatchStatus": ("router-0", READERS),
    "Router/GetState": ("router-0", READERS),
    "Router/GetTime": ("router-0", ["replayer-0"]),
    "Forwarding/StreamFlows": ("router-0", ["router-1", "router-2"]),
    "Forwarding/StreamLinkState": ("router-0", ["router-1", "router-2"]),
    "Forwarding/ExchangeLinkState": ("router-0", ["router-1", "router-2"]),
    "Forwarding/StreamConditions": ("router-0", ["replayer-0"]),
    "Telemetry/Read": ("replayer-0", ["controller-0"]),
}


async def send_bytes(channel, method, sender, *messages):
    """Return the status code, and the first response if there is one."""
    call = channel.stream_stream(f"/geltrun.v1.{method}")(
        iter(messages), metadata=((SENDER_METADATA_KEY, sender),), timeout=TIMEOUT_S
    )
    try:
        return grpc.StatusCode.OK, await call.read()
    except grpc.aio.AioRpcError as error:
        return error.code(), None
    finally:
        call.cancel()


def list_down_links(state):
    entries = [each for each in state.status.advertisements if isinstance(each, LinkAdvertisement)]
    return sorted(link for each in entries for link in each.down_links)


def is_delivering(state):
    return state.delivered_gbps == pytest.approx(OFFERED_GBPS, rel=1e-3)


@run_in_event_loop
async def test_traffic_follows_a_plan_across_restarts_of_its_routers(tmp_path):
    async with LoopbackCluster(tmp_path, ALL_SERVERS, cycle_s=10.0) as cluster:
        assert (await cluster.install_plan()).refusal is None
        for name in ("router-1", "router-0"):
            await cluster.wait_for_state("router-3", is_delivering)
            await cluster.stop_node(name)
            await cluster.wait_for_state("router-3", lambda state: state.delivered_gbps == 0)
            cluster.start_node(name)
        await cluster.wait_for_state("router-3", is_delivering)
        state = await cluster.wait_for_state("router-0", lambda state: state.sent_byte_count.any())
        assert state.status.version == 1
        assert state.slice_load_gbps.tolist() == [[OFFERED_GBPS, 0], [0, 0]]


@run_in_event_loop
async def test_a_router_without_a_neighbour_shows_its_state_but_does_not_vote(tmp_path):
    async with LoopbackCluster(tmp_path, ["router-0"]) as cluster:
        installation = asyncio.create_task(cluster.install_plan())
        state = await cluster.wait_for_state("router-0", lambda state: True)
        assert (state.status.election_id, installation.done()) == (0, False)
        cluster.start_node("router-1")
        assert (await installation).refusal is None


@pytest.mark.parametrize(("uptime_s", "expected_share"), [(60, 0.5), (0, 0.0)])
@run_in_event_loop
async def test_only_a_process_that_ran_before_cycle_0_holds_the_provisioned_shares(
    tmp_path, uptime_s, expected_share
):
    async with LoopbackCluster(tmp_path, []) as cluster:
        cluster.settings = dataclasses.replace(cluster.settings, share_mode=ShareMode.DYNAMIC)
        cluster.start_node("router-0", locked_at_monotonic_s=time.monotonic() - uptime_s)
        installation = asyncio.create_task(cluster.install_plan())
        state = await cluster.wait_for_state("router-0", lambda state: True)
        share = decode_granted_share(state.status.granted_units, 8)
        assert share == pytest.approx(expected_share, abs=1e-4)
        assert state.status.election_id == 0, "it must synchronize with a neighbour first"
        cluster.start_node("router-1")
        assert (await installation).refusal is None


@run_in_event_loop
async def test_a_headend_repairs_a_remote_failure_and_reports_it(tmp_path):
    faults = (Fault(FaultKind.LINK_DOWN, 1, 0),)
    async with LoopbackCluster(tmp_path, ALL_SERVERS[:4], faults, cycle_s=10.0) as cluster:
        await cluster.install_plan()
        statuses = RouterClient(await cluster.connect("controller-0", "router-0")).watch_status()
        await anext(statuses)
        # Only site 3 detects the failure, so the advertisement has to travel through site 2.
        cluster.start_node("replayer-1")
        while not any(each.down_links == (1,) for each in (await anext(statuses)).advertisements):
            pass
        await statuses.aclose()
        cluster.start_node("replayer-0")
        await cluster.wait_for_state("router-3", is_delivering)


@run_in_event_loop
async def test_a_router_that_starts_late_learns_the_link_state(tmp_path):
    faults = (Fault(FaultKind.LINK_DOWN, 1, 0),)
    async with LoopbackCluster(tmp_path, ["router-3", "replayer-1"], faults) as cluster:
        for _ in range(2):
            cluster.start_node("router-2")
            await cluster.wait_for_state("router-2", lambda state: 1 in list_down_links(state))
            await cluster.stop_node("router-2")


@run_in_event_loop
async def test_the_links_of_an_absent_neighbour_are_down_until_it_connects(tmp_path, monkeypatch):
    monkeypatch.setattr(liveness, "HOLD_TIME_S", 0.1)
    monkeypatch.setattr(liveness, "INITIAL_HOLD_TIME_S", 0.1)
    async with LoopbackCluster(tmp_path, ["router-0", "router-2", "router-3"]) as cluster:
        await cluster.wait_for_state("router-0", lambda state: list_down_links(state) == [0, 1])
        cluster.start_node("router-1")
        await cluster.wait_for_state("router-0", lambda state: list_down_links(state) == [])
        await cluster.stop_node("router-1")
        await cluster.wait_for_state("router-0", lambda state: list_down_links(state) == [0, 1])


@run_in_event_loop
async def test_each_watched_status_holds_the_earlier_advertisements(tmp_path):
    async with LoopbackCluster(tmp_path, ROUTERS) as cluster:
        await cluster.install_plan()
        statuses = RouterClient(await cluster.connect("controller-0", "router-0")).watch_status()
        first = await anext(statuses)
        record = IntentRecord(SHARE_MODE_KEY, Version(1))
        neighbour = NodeId.from_name("router-1")
        client = ForwardingClient(await cluster.connect("router-1", "router-0"), neighbour)
        await client.synchronize_database(LinkStateUpdate((record,), clock_s=time.time()))
        while record not in (status := await anext(statuses)).advertisements:
            pass
        assert first.advertisements
        assert set(first.advertisements) < set(status.advertisements)


@run_in_event_loop
async def test_hellos_keep_a_link_up_and_their_absence_takes_it_down(tmp_path, monkeypatch):
    # Router 2 keeps its streams open but sends no hellos, as if its packets were dropped.
    monkeypatch.setattr(service, "compute_local_hello_interval", lambda _: float("inf"))
    monkeypatch.setattr(NodeContext, "is_remote", lambda context, _: context.node.index != 2)
    monkeypatch.setattr(liveness, "HOLD_TIME_S", 1.5)
    async with LoopbackCluster(tmp_path, ALL_SERVERS[:4]) as cluster:
        path = cluster.directory.get_event_log_path("router-0")
        await cluster.wait_for_state("router-0", lambda _: list(read_events(path, [NeighbourLost])))
        assert {event.neighbour for event in read_events(path, [NeighbourLost])} == {2}


@run_in_event_loop
async def test_a_lease_ends_by_the_timer_of_the_router(tmp_path):
    async with LoopbackCluster(tmp_path, ROUTERS) as cluster:
        reply = await cluster.install_plan(bridge_at_s=time.time() + 0.5)
        assert reply.refusal is None
        client = RouterClient(await cluster.connect(OBSERVER, "router-0"))
        async for status in client.watch_status():
            if status.kind is not ForwardingKind.PLAN:
                break
        assert status.kind is ForwardingKind.BRIDGE


@run_in_event_loop
async def test_a_slow_disk_delays_only_acknowledgments(tmp_path, monkeypatch):
    async with LoopbackCluster(tmp_path, ROUTERS) as cluster:
        await cluster.install_plan()
        is_writing, may_finish = threading.Event(), threading.Event()

        def stall_second_plan(_, record):
            if decode_value(record, RouterRecord).version == 2:
                is_writing.set()
                may_finish.wait(TIMEOUT_S)

        monkeypatch.setattr(SqliteStore, "save", stall_second_plan)
        installation = asyncio.create_task(cluster.install_plan(version=2))
        await asyncio.to_thread(is_writing.wait, TIMEOUT_S)
        client = RouterClient(await cluster.connect("controller-0", "router-0"))
        fences = [
            asyncio.create_task(client.send_request(Fence("square", 0, 0, 1), TIMEOUT_S))
            for _ in range(MAX_QUEUED_REQUESTS + 1)
        ]
        (refused,), queued = await asyncio.wait(fences, return_when=asyncio.FIRST_COMPLETED)
        assert refused.exception().code() is grpc.StatusCode.RESOURCE_EXHAUSTED
        assert (await client.get_state(TIMEOUT_S)).status.version == 1
        assert not installation.done()
        may_finish.set()
        replies = await asyncio.gather(installation, *queued)
        assert {reply.status.version for reply in replies} == {2}


@run_in_event_loop
async def test_a_controller_relays_the_causal_context_of_its_own_slice_only(tmp_path, monkeypatch):
    def record_vector_clock(_, generation):
        merged_sites.extend(np.flatnonzero(generation))

    monkeypatch.setattr(EmulatedRouterService, "_merge_vector_clock", lambda *_: None)
    merged_sites, interceptor = [], ContextInterceptor()
    interceptor.entries[3] = np.array([(3, 10**17)], CONTEXT_ENTRY).tobytes()
    monkeypatch.setattr(Forwarder, "merge_vector_clock", record_vector_clock)
    async with LoopbackCluster(tmp_path, ROUTERS) as cluster:
        for site in 1, 0:
            channel = await cluster.connect("controller-0", f"router-{site}", (interceptor,))
            await RouterClient(channel).send_request(Fence("square", 0, site, 0), TIMEOUT_S)
    assert merged_sites == [1]


@pytest.mark.parametrize("carrier", ["grants", "revocations"])
@run_in_event_loop
async def test_the_causal_context_reaches_other_slices(tmp_path, monkeypatch, carrier):
    def record_vector_clock(forwarder, generation):
        if forwarder._config.site == 3 and generation[0]:
            has_arrived.set()
        merge_vector_clock(forwarder, generation)

    has_arrived, merge_vector_clock = asyncio.Event(), Forwarder.merge_vector_clock
    monkeypatch.setattr(Forwarder, "merge_vector_clock", record_vector_clock)
    if carrier == "revocations":
        monkeypatch.setattr(ShareTransport, "send_message", lambda *_: None)
    cluster = LoopbackCluster(tmp_path, ALL_SERVERS[:4])  # no traffic, and so no flow updates
    cluster.settings = dataclasses.replace(cluster.settings, share_mode=ShareMode.DYNAMIC)
    async with cluster:
        await has_arrived.wait()


@run_in_event_loop
async def test_a_synchronization_carries_the_causal_context(tmp_path, monkeypatch):
    merged_sites = set()
    monkeypatch.setattr(
        Forwarder, "merge_vector_clock", lambda _, each: merged_sites.update(np.flatnonzero(each))
    )
    async with LoopbackCluster(tmp_path, ROUTERS) as cluster:
        await cluster.install_plan()
    assert 1 in merged_sites


@run_in_event_loop
async def test_a_failed_write_is_refused(tmp_path, monkeypatch):
    def fail_write(*_):
        raise StoreError("the disk is full")

    async with LoopbackCluster(tmp_path, ROUTERS) as cluster:
        await cluster.install_plan()
        monkeypatch.setattr(SqliteStore, "save", fail_write)
        reply = await cluster.install_plan(version=2)
        assert (reply.refusal, reply.status.version) == (Refusal.STORE_FAILED, 1)


@run_in_event_loop
async def test_each_method_accepts_only_its_callers(tmp_path):
    async with LoopbackCluster(tmp_path, [*ROUTERS, "replayer-0"]) as cluster:
        for method, (server, allowed) in METHODS.items():
            messages = [] if "Stream" in method else [b""]
            for caller in [*map(str, NODES), OBSERVER, OPERATOR]:
                channel = await cluster.connect(caller, server)
                for sender in [caller] if caller in allowed else [caller, allowed[0]]:
                    code, _ = await send_bytes(channel, method, sender, *messages)
                    is_denied = code is grpc.StatusCode.PERMISSION_DENIED
                    assert is_denied == (caller not in allowed), (method, caller, sender, code)


@run_in_event_loop
async def test_undecodable_and_oversized_messages_leave_the_plan_in_force(tmp_path):
    async with LoopbackCluster(tmp_path, [*ALL_SERVERS[:4], "replayer-0"], cycle_s=60.0) as cluster:
        await cluster.install_plan()
        truncated = b"\x0a\x7f\x01"
        # Field 15 is unknown to every request, so only the size makes this message invalid.
        oversized = b"\x78\x01" * (MAX_MESSAGE_BYTES // 2 + 1)
        for method, (server, allowed) in METHODS.items():
            channel = await cluster.connect(allowed[0], server)
            for message in (truncated, b"\xff" * 64, oversized):
                code, _ = await send_bytes(channel, method, allowed[0], message)
                assert code not in (grpc.StatusCode.OK, grpc.StatusCode.DEADLINE_EXCEEDED), method
            assert channel.get_state() is grpc.ChannelConnectivity.READY
        state = await cluster.wait_for_state("router-0", lambda state: state.sent_byte_count.any())
        assert (state.status.kind, state.status.version) == (ForwardingKind.PLAN, 1)
        assert (await cluster.install_plan(version=2)).refusal is None


@run_in_event_loop
async def test_a_stream_continues_after_an_invalid_message(tmp_path):
    valid = forwarding_pb2.SiteConditions(offered_gbps=np.full(4, 7.0).tobytes())
    cases = [
        ("StreamConditions", "replayer-0", forwarding_pb2.SiteConditions(down_links=[1]), valid),
        (
            "StreamFlows",
            "router-1",
            forwarding_pb2.FlowUpdate(header=b"\x00"),
            forwarding_pb2.FlowUpdate(min_generation=bytes(32)),
        ),
    ]
    async with LoopbackCluster(tmp_path, ROUTERS) as cluster:
        for method, sender, *messages in cases:
            channel = await cluster.connect(sender, "router-0")
            contents = [message.SerializeToString() for message in messages]
            _, summary = await send_bytes(channel, f"Forwarding/{method}", sender, *contents * 2)
            assert forwarding_pb2.StreamSummary.FromString(summary).discarded_count == 2
        await cluster.wait_for_state("router-0", lambda state: state.offered_gbps[3] == 7)


@run_in_event_loop
async def test_an_invalid_update_ends_its_stream_so_that_the_database_is_repeated(tmp_path):
    invalid = forwarding_pb2.LinkStateUpdate(advertisements=[b""] * (MAX_SITE_COUNT + 1))
    async with LoopbackCluster(tmp_path, ROUTERS) as cluster:
        channel, content = (
            await cluster.connect("router-1", "router-0"),
            invalid.SerializeToString(),
        )
        code, _ = await send_bytes(channel, "Forwarding/StreamLinkState", "router-1", content)
        assert code is grpc.StatusCode.INVALID_ARGUMENT
        assert (await cluster.install_plan()).refusal is None


@run_in_event_loop
async def test_the_feed_serves_a_cycle_only_once_it_has_started(tmp_path):
    async with LoopbackCluster(tmp_path, ["replayer-0"], cycle_s=0.2) as cluster:
        channel = await cluster.connect("controller-0", "replayer-0")
        cycle = cluster.settings.get_cycle(time.time()) + 2
        samples = await TelemetryClient(channel, 4).read(cycle - 4, cycle, TIMEOUT_S)
        assert time.time() >= cluster.settings.get_cycle_start(cycle)
        assert [sample.cycle for sample in samples] == list(range(cycle - 4, cycle + 1))
        for first_cycle in (1, -(2**62)):
            request = telemetry_pb2.ReadRequest(first_cycle=first_cycle).SerializeToString()
            code, _ = await send_bytes(channel, "Telemetry/Read", "controller-0", request)
            assert code is grpc.StatusCode.INVALID_ARGUMENT


@run_in_event_loop
async def test_an_operator_relays_the_causal_context_of_every_slice(tmp_path, monkeypatch):
    def record_vector_clock(_, generation):
        merged_sites.extend(np.flatnonzero(generation))

    async def open_stub(site):
        return RouterOperationsStub(await cluster.connect(OPERATOR, f"router-{site}", interceptors))

    merged_sites, interceptors = [], (ContextInterceptor(),)
    monkeypatch.setattr(EmulatedRouterService, "_merge_vector_clock", lambda *_: None)
    monkeypatch.setattr(Forwarder, "merge_vector_clock", record_vector_clock)
    async with LoopbackCluster(tmp_path, ALL_SERVERS[:4]) as cluster:
        request = operations_pb2.GetOperationalStateRequest()
        for site in 1, 3:
            await (await open_stub(site)).GetOperationalState(request, wait_for_ready=True)
        await (await open_stub(0)).WriteIntent(operations_pb2.IntentWrite(), wait_for_ready=True)
    assert merged_sites == [1, 3]


@run_in_event_loop
async def test_a_restarted_router_reports_an_unknown_signal_until_its_conditions_arrive(tmp_path):
    async with LoopbackCluster(tmp_path, ["router-0"]) as cluster:
        stub = ForwardingStub(await cluster.connect("router-1", "router-0"))
        metadata = ((SENDER_METADATA_KEY, "router-1"),)
        request = forwarding_pb2.LinkStateUpdate()
        assert (await stub.ExchangeLinkState(request, metadata=metadata)).is_signal_unknown
        cluster.start_node("replayer-0")
        while (await stub.ExchangeLinkState(request, metadata=metadata)).is_signal_unknown:
            await asyncio.sleep(0.02)


@pytest.mark.parametrize("error_s", [-1000.0, 1000.0])
@run_in_event_loop
async def test_a_replayer_with_a_wrong_clock_takes_the_time_of_its_routers(
    tmp_path, monkeypatch, error_s
):
    clock = NodeClock(time.monotonic, lambda: time.time() + error_s)
    for module in "replayer", "router_time":
        monkeypatch.setattr(f"geltrun.lab.emulator.{module}.node_clock", clock)
    monkeypatch.setattr("geltrun.lab.emulator.router_time.POLL_INTERVAL_S", 0.1)
    async with LoopbackCluster(tmp_path, [*ROUTERS, "replayer-0"]) as cluster:
        await cluster.wait_for_state("router-0", lambda state: state.offered_gbps.any())
        while abs(clock.read_time() - time.time()) > 1:
            await asyncio.sleep(0.02)


@run_in_event_loop
async def test_a_stalled_write_delays_no_poll(tmp_path, monkeypatch):
    has_started, may_finish, save = threading.Event(), threading.Event(), SqliteStore.save

    def stall_write(store, record):
        if store.path.parent.name == "router-0":
            has_started.set()
            may_finish.wait(TIMEOUT_S)
        save(store, record)

    async with LoopbackCluster(tmp_path, ROUTERS) as cluster:
        monkeypatch.setattr(SqliteStore, "save", stall_write)
        installation = asyncio.create_task(cluster.install_plan())
        await asyncio.to_thread(has_started.wait, TIMEOUT_S)
        client = RouterClient(await cluster.connect("controller-0", "router-0"))
        try:
            reply = await client.send_request(Fence("square", 0, 0, election_id=0), TIMEOUT_S / 3)
        finally:
            may_finish.set()
        assert reply.status.version == 0
        assert (await installation).refusal is None


@run_in_event_loop
async def test_conditions_that_a_fast_clock_applied_are_undone_by_its_correction(
    tmp_path, monkeypatch
):
    clock = NodeClock(time.monotonic, lambda: time.time() + 1000)
    for module in "lab.dataplane.emulated", "node.timer":
        monkeypatch.setattr(f"geltrun.{module}.node_clock", clock)
    context = LoopbackCluster(tmp_path, [])._build_context("router-0")
    data_plane, reports = EmulatedDataPlane(context, DEPLOYMENT.build_router_config(0)), []
    for offset_s, down_links in (-1.0, ()), (500.0, (0,)):
        data_plane.schedule_conditions(
            SiteConditions(time.time() + offset_s, np.zeros(4), down_links)
        )
    listener = SimpleNamespace(set_conditions=lambda _, links: reports.append(links))
    task = asyncio.create_task(data_plane.run(listener))
    while reports[-1:] != [(0,)]:
        await asyncio.sleep(0.02)
    clock.correct_offset(-1000)
    while reports[-1] != ():
        await asyncio.sleep(0.02)
    task.cancel()


@run_in_event_loop
async def test_a_driver_that_reports_nothing_has_a_signal_after_its_timeout(tmp_path, monkeypatch):
    async def wait_forever(*_):
        await asyncio.Future()

    monkeypatch.setattr(DataPlane, "run", wait_forever)
    context = LoopbackCluster(tmp_path, [])._build_context("router-0")
    runtime = service.RouterService(context, math.inf, DataPlane)._runtime
    task = asyncio.create_task(runtime.run_forever())
    assert runtime._synchronizer.is_signal_unknown
    while runtime._synchronizer.is_signal_unknown:
        await asyncio.sleep(0.02)
    task.cancel()


@run_in_event_loop
async def test_a_data_plane_error_during_a_call_ends_the_router(tmp_path, monkeypatch):
    def fail_once(*_):
        monkeypatch.undo()
        raise TimeoutError("the device did not respond")

    def submit_request(*_):
        monkeypatch.setattr(EmulatedDataPlane, "set_policies", fail_once)

    async with LoopbackCluster(tmp_path, ROUTERS) as cluster:
        await cluster.install_plan()
        monkeypatch.setattr(Sequencer, "submit_request", submit_request)
        with pytest.raises(grpc.aio.AioRpcError):
            await cluster.install_plan(version=2)
        with pytest.raises(ExceptionGroup) as errors:
            await asyncio.wait_for(cluster._tasks.pop("router-0"), TIMEOUT_S / 3)
        assert errors.group_contains(TimeoutError, match="the device")


@run_in_event_loop
async def test_a_plan_is_repeated_whole_if_another_caller_has_replaced_its_base(tmp_path):
    async with LoopbackCluster(tmp_path, ROUTERS) as cluster:
        status = (await cluster.install_plan()).status
        times_s = status.bridge_at_s, status.safe_at_s
        cycle = cluster.settings.get_cycle(time.time())
        plan = Plan("square", 0, 0, 1, 1, cycle, *times_s, status.boot_nonce, ROUTING)
        channel = await cluster.connect("controller-0", "router-0")
        first, second = RouterClient(channel), RouterClient(channel)
        for version, client in enumerate([first, first, second, first], start=2):
            reply = await client.send_request(dataclasses.replace(plan, version=version), TIMEOUT_S)
            assert (reply.refusal, reply.status.version) == (None, version)
