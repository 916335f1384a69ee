"""Each counter has the time at which the driver refreshed it (gNMI specification, 3.5.2.3)."""

import math
from dataclasses import replace

import grpc
import numpy as np
import pytest
from pygnmi.create_gnmi_path import gnmi_path_degenerator, gnmi_path_generator
from pygnmi.spec.v080 import gnmi_pb2

from geltrun.model.paths import PathSet
from geltrun.model.plan import PolicyTable
from geltrun.node.call_errors import RequestError
from geltrun.protocols.gnmi.counter_samples import decode_sample
from geltrun.protocols.gnmi.reader import DEMANDS_REQUEST
from geltrun.protocols.gnmi.service import GnmiService
from geltrun.protocols.gnmi.subscription import Subscription
from geltrun.router.data_plane import DataPlane
from geltrun.router.service import RouterService
from geltrun.router.state_reader import COUNTER_FIELDS, StateReader
from tests.protocols.gnmi.test_subscription import generate_no_requests
from tests.router.loopback_cluster import LoopbackCluster, run_in_event_loop

NOW_S = 3.375


def build_service(tmp_path, last_change_s=math.inf, class_shape=(), **policy_fields):
    """The driver refreshes its counters at 2 Hz; those of index 2 are a quarter second later."""

    def get_state():
        state = replace(runtime.get_state(), policies=policies)
        shapes = (*class_shape, 4), (*class_shape, 4), state.sent_byte_count.shape
        delays_s = (np.broadcast_to(0.25 * (np.arange(s[-1]) == 2), s) for s in shapes)
        counts = (np.uint64(2 * (min(now_s, last_change_s) - d) + 1) for d in delays_s)
        return replace(state, time_s=now_s, **dict(zip(COUNTER_FIELDS, counts, strict=True)))

    context = LoopbackCluster(tmp_path, [])._build_context("router-0")
    runtime = RouterService(context, math.inf, DataPlane)._runtime
    paths = PathSet.from_lists([[[0]]])
    policies = PolicyTable(np.int32([2]), np.ones(1), paths, np.uint32([1]), **policy_fields)
    states = StateReader(get_state, runtime.get_control_state, is_emulated=False)
    for index in range(28):
        now_s = index / 8
        states.read_measurements()
    return GnmiService(context, lambda: runtime.data_plane.config, states.read_available_state)


@pytest.mark.parametrize("class_shape", [(), (3,)])
@pytest.mark.parametrize(
    ("last_change_s", "expected_ages_s"), [(math.inf, [0.375, 0.375, 0.125, 0.375]), (1.5, [0] * 4)]
)
@run_in_event_loop
async def test_cached_demands_are_dated_until_they_stop(
    tmp_path, last_change_s, expected_ages_s, class_shape
):
    service = build_service(tmp_path, last_change_s, class_shape)
    sample = decode_sample(await service._build_get_response(DEMANDS_REQUEST), 4)
    assert sample.time_s == NOW_S
    assert sample.age_s.tolist() == np.repeat(expected_ages_s, math.prod(class_shape)).tolist()


async def list_notifications(service, path, mode):
    path, encoding = gnmi_path_generator(path), gnmi_pb2.PROTO
    if mode == "Get":
        request = gnmi_pb2.GetRequest(path=[path], encoding=encoding)
        return (await service._build_get_response(request)).notification
    request = gnmi_pb2.SubscriptionList(subscription=[{"path": path}], mode=mode, encoding=encoding)
    subscription, notifications = Subscription(service._columns, service._get_state, request), []
    async for response in subscription.generate_responses(generate_no_requests()):
        if response.sync_response:
            break
        notifications.append(response.update)
    return notifications


@pytest.mark.parametrize("mode", ["Get", "ONCE", "POLL", "STREAM"])
@pytest.mark.parametrize(
    ("path", "leaf", "expected_s"),
    [
        ("geltrun/demands/demand[site=2]/offered-octets", "offered-octets", {3.25}),
        ("geltrun", "offered-octets", {3.0, 3.25}),
        ("geltrun", "version", {NOW_S}),
        ("geltrun/policies/policy[site=2]", "admitted-octets", {3.25}),
        ("network-instances/.../te-policy[endpoint=10.0.0.3]", "in-octets", {3.25}),
        ("interfaces/interface[name=router-1]", "out-octets", {3.0}),
        ("interfaces", "oper-status", {NOW_S}),
    ],
)
@run_in_event_loop
async def test_each_leaf_has_the_time_of_its_collection(tmp_path, mode, path, leaf, expected_s):
    times_s = {
        notification.timestamp / 1e9
        for notification in await list_notifications(build_service(tmp_path), path, mode)
        for update in notification.update
        if gnmi_path_degenerator(update.path).endswith(f"/{leaf}")
    }
    assert times_s == expected_s


@run_in_event_loop
async def test_counters_by_site_are_dated_although_the_policies_have_classes(tmp_path):
    service = build_service(tmp_path, traffic_class=np.int8([2]))
    path = "geltrun/policies/policy[site=2]/class[name=bulk]/admitted-octets"
    assert [e.timestamp / 1e9 for e in await list_notifications(service, path, "Get")] == [3.25]


@pytest.mark.parametrize("mode", ["Get", "ONCE", "STREAM"])
@run_in_event_loop
async def test_an_unreadable_device_withholds_only_the_counters(tmp_path, mode):
    def raise_error():
        raise ConnectionError("the switch is down")

    service = build_service(tmp_path)
    service._get_state.__self__._get_state = raise_error
    notifications = await list_notifications(service, "/", mode)
    paths = [gnmi_path_degenerator(update.path) for e in notifications for update in e.update]
    assert "geltrun/plan/lease-state" in paths
    assert not any(path.endswith("octets") for path in paths)
    with pytest.raises(RequestError, match="the switch is down") as error:
        await service._build_get_response(DEMANDS_REQUEST)
    assert error.value.code is grpc.StatusCode.UNAVAILABLE
