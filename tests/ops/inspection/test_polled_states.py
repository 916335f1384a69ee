"""How a poll combines the nodes' replies."""

import asyncio
import math
from dataclasses import replace
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

from geltrun.model.intent import IntentKey, IntentKind, IntentRecord, Version
from geltrun.model.messages import ControllerState, LinkAdvertisement
from geltrun.model.node import NodeId
from geltrun.ops.inspection import polling
from geltrun.ops.inspection.demand import describe_demand
from geltrun.ops.inspection.equipment import describe_link
from geltrun.ops.inspection.status import describe_cluster
from geltrun.ops.web import follower
from geltrun.ops.web.live_history import LiveHistory
from geltrun.protocols.rpc.control_messages import decode_state, encode_state
from geltrun.router.data_plane import DataPlane
from geltrun.router.service import RouterService
from geltrun.storage.run_directory import RunManifest, write_json
from tests.router.loopback_cluster import ROUTING, LoopbackCluster, run_in_event_loop


def build_cluster(directory):
    cluster = LoopbackCluster(directory, [])
    cluster.directory.write_manifest(RunManifest(cluster.settings, 1, False))
    write_json(cluster._inventory, cluster.directory.inventory_path)
    return cluster


async def poll_replies(directory, change_state, controller=None):
    cluster = build_cluster(directory)
    router = RouterService(cluster._build_context("router-0"), math.inf, DataPlane)
    replies = [change_state(router._runtime.get_state()), controller]
    channels = dict.fromkeys(map(NodeId.from_name, ["router-0", "controller-0-1"]))
    poller = polling.Poller(cluster.directory, channels, timeout_s=1.0)
    poller._poll_nodes = lambda: asyncio.sleep(0, replies)
    return await poller.poll_snapshot()


@pytest.mark.parametrize("is_frozen", [False, True])
@run_in_event_loop
async def test_the_routers_record_of_a_freeze_overrides_a_cut_off_standby(tmp_path, is_frozen):
    def add_record(state):
        record = IntentRecord(IntentKey(IntentKind.FREEZE, 0), Version(2), is_frozen)
        return replace(state, status=replace(state.status, advertisements=(record,)))

    standby = ControllerState(not is_frozen, "", "", is_standby=True)
    snapshot = await poll_replies(tmp_path, add_record, standby)
    assert snapshot.frozen_slices == ({0} if is_frozen else set())


@run_in_event_loop
async def test_the_paths_give_the_deliveries_that_no_driver_measures(tmp_path):
    def add_traffic(state):
        return replace(
            state,
            status=replace(state.status, advertisements=()),
            policies=ROUTING.policies,
            offered_gbps=np.array([0, 0, 0, 1.0]),
            capacity_gbps=np.full(len(state.outgoing_arc), 100.0),
            delivered_gbps=math.nan,
        )

    snapshot = await poll_replies(tmp_path, add_traffic)
    assert (snapshot.delivered_gbps, describe_cluster(snapshot, 5).delivered_gbps) == (None, 1)


@run_in_event_loop
async def test_the_page_opens_its_channels_again_with_replaced_certificates(tmp_path):
    directory = build_cluster(tmp_path).directory
    page = object.__new__(follower.DirectoryFollower)
    page._directory, page._timeout_s, page._revision = directory, 0.1, SimpleNamespace(is_live=True)
    snapshots = []

    def replace_certificate(snapshot):
        snapshots.append(snapshot)
        assert len(snapshots) == 1
        (directory.certificate_directory / "observer.pem").write_text("renewed")

    cluster = follower.Cluster.from_directory(directory)
    source = SimpleNamespace(cluster=cluster, add_snapshot=replace_certificate)
    assert not await page._poll_inventory(source, 0.01)


@run_in_event_loop
async def test_a_router_with_an_unreadable_device_has_a_lease_but_no_traffic(tmp_path):
    snapshot = await poll_replies(tmp_path, lambda state: replace(state, data_plane_error="failed"))
    status = describe_cluster(snapshot, 5)
    assert status.slices[0].routers["safe"] == 1
    assert status.unreachable_nodes == snapshot.unreachable_sites == []
    assert [(row.node, row.error) for row in status.unreadable_routers] == [("router-0", "failed")]
    assert status.offered_gbps is status.delivered_gbps is status.max_utilization is None


@pytest.mark.parametrize(
    ("lag_s", "error", "expected"),
    [
        (0.3, "", []),
        (0.3, "no table space", ["0.3 s behind: no table space"]),
        (7.0, "", ["7.0 s behind: the driver's call has not returned"]),
    ],
)
@run_in_event_loop
async def test_a_device_that_is_behind_is_listed_with_its_error(tmp_path, lag_s, error, expected):
    snapshot = await poll_replies(
        tmp_path, partial(replace, device_lag_s=lag_s, device_error=error)
    )
    assert [row.error for row in describe_cluster(snapshot, 5).lagging_devices or ()] == expected


@run_in_event_loop
async def test_what_a_device_drops_within_its_rate_limit_is_lost(tmp_path):
    def add_traffic(state):
        state = replace(
            state,
            status=replace(state.status, advertisements=()),
            policies=ROUTING.policies,
            allowance=ROUTING.allowance,
            offered_gbps=np.array([0, 0, 0, 30.0]),
            admitted_gbps=np.array([np.nan, np.nan, np.nan, 20.0]),
            capacity_gbps=np.full(len(state.outgoing_arc), 100.0),
            delivered_gbps=math.nan,
        )
        return decode_state(encode_state(state))

    snapshot = await poll_replies(tmp_path, add_traffic)
    status, demand = describe_cluster(snapshot, 5), describe_demand(snapshot, 0, 3)
    assert (status.limited_gbps, status.slices[0].lost_gbps, status.delivered_gbps) == (10, 10, 20)
    assert (demand.admitted_gbps, demand.limited_by, demand.paths[0].flow_gbps) == (
        20,
        "device",
        20,
    )


@run_in_event_loop
async def test_the_page_knows_no_load_while_every_device_is_unreadable(tmp_path):
    snapshot = await poll_replies(tmp_path, lambda state: replace(state, data_plane_error="failed"))
    router = snapshot.unreadable_routers[0]
    snapshot = replace(
        snapshot,
        unreadable_routers=dict.fromkeys(range(4), router),
        node_errors={NodeId.from_name(f"router-{index}"): "failed" for index in range(4)},
    )
    promises = LiveHistory(snapshot.cluster).add_snapshot(snapshot, None).promises
    assert promises["overload"].status == promises["throughput"].status == "unknown"


@run_in_event_loop
async def test_a_blocked_link_has_no_capacity_although_its_device_has_a_signal(tmp_path):
    def block_link(state):
        status = replace(state.status, advertisements=(LinkAdvertisement(1, 1, (0,)),))
        return replace(state, status=status, capacity_gbps=np.full(2, 100.0))

    link = describe_link(await poll_replies(tmp_path, block_link), 0, 5)
    assert (link.members[0].state, link.directions[0].capacity_gbps) == ("down", 0)
