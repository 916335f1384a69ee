"""pygnmi against a cluster of processes with mutual TLS, whose controllers read over gNMI."""

import asyncio
import os
import signal
from contextlib import AsyncExitStack, contextmanager
from dataclasses import replace

import grpc
import pytest
from pygnmi.client import gNMIclient
from pygnmi.create_gnmi_path import gnmi_path_generator as parse_path
from pygnmi.spec.v080 import gnmi_pb2, gnmi_pb2_grpc

from geltrun.model.node import NodeId, Role
from geltrun.node.transport import Connector
from geltrun.protocols.gnmi.reader import GnmiReader
from geltrun.protocols.gnmi.service import MAX_SUBSCRIPTION_COUNT
from geltrun.storage.run_directory import RunDirectory
from tests.bottleneck_network import B, C, start_tls_cluster
from tests.commands import read_process_ids, wait_until

# pygnmi's reader thread raises when its channel closes during a subscription.
pytestmark = pytest.mark.filterwarnings("ignore::pytest.PytestUnhandledThreadExceptionWarning")

Code = grpc.StatusCode
SEGMENT_ROUTING = "network-instances/network-instance[name=DEFAULT]/segment-routing"
POLICY = f"{SEGMENT_ROUTING}/te-policies/te-policy[color=100][endpoint=10.0.0.3]"
OFFERED = "geltrun/demands/demand[site=2]/offered-octets"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_tls_cluster(tmp_path_factory.mktemp("gnmi"), "--gnmi-reads") as root:
        with connect_pygnmi(RunDirectory(root)) as client:
            wait_until(lambda: get_value(client, "geltrun/plan/lease-state") == "plan")
        yield RunDirectory(root)


@pytest.fixture
def client(cluster):
    with connect_pygnmi(cluster) as client:
        yield client


def get_port(cluster, router_name):
    return Connector.from_directory(cluster, "observer").inventory.entries[router_name].port


def connect_pygnmi(cluster):
    certificates = cluster.certificate_directory
    return gNMIclient(
        ("127.0.0.1", get_port(cluster, "router-0")),
        path_cert=certificates / "observer.pem",
        path_key=certificates / "observer.key",
        path_root=certificates / "authority.pem",
        override="router-0",
        gnmi_timeout=120,
    )


@contextmanager
def connect_stub(cluster, name="observer", router_name="router-0"):
    pem = Connector.from_directory(cluster, name).credentials
    credentials = grpc.ssl_channel_credentials(pem.authority, pem.private_key, pem.certificate)
    address = f"127.0.0.1:{get_port(cluster, router_name)}"
    options = [("grpc.ssl_target_name_override", router_name)]
    with grpc.secure_channel(address, credentials, options) as channel:
        yield gnmi_pb2_grpc.gNMIStub(channel)


def get_value(client, path, encoding="json"):
    [update] = client.get(path=[path], encoding=encoding)["notification"][0]["update"]
    return update["val"]


def subscribe_path(client, mode, path, **options):
    subscription = {"path": path, "mode": "on_change"} | options.pop("subscription", {})
    request = {"subscription": [subscription], "mode": mode, "encoding": "proto"} | options
    return client.subscribe2(request)


def read_values(subscriber):
    updates = subscriber.get_update(timeout=60)["update"].get("update", [])
    return {update["path"]: update["val"] for update in updates}


def test_capabilities_name_the_models_and_encodings(client):
    capabilities = client.capabilities()
    assert capabilities["gnmi_version"] == "0.8.0"
    assert sorted(capabilities["supported_encodings"]) == ["json", "json_ietf", "proto"]
    versions = {model["name"]: model["version"] for model in capabilities["supported_models"]}
    assert versions.keys() > {"openconfig-interfaces", "openconfig-srte-policy", "geltrun"}
    assert all(version.count(".") == 2 for version in versions.values())


def test_get_returns_leaves_and_subtrees(client):
    assert get_value(client, f"{POLICY}/state/name", "proto") == C
    # While a router is starting or stalled, its links are down, and paths over them have no weight.
    wait_until(lambda: get_value(client, f"{POLICY}/.../weight", "proto") > 0)
    wait_until(lambda: get_value(client, "interfaces/*/state/oper-status") == "UP")
    path = "openconfig-interfaces:interfaces/*/state/oper-status"
    wait_until(lambda: get_value(client, path) == "UP")
    path_id = get_value(client, f"{POLICY}/.../segment-list")["id"]
    sids = get_value(client, f"{SEGMENT_ROUTING}/*/segment-list[id={path_id}]/sids")["sid"]
    assert [sid["state"]["value"] for sid in sids] == [100_000, 100_002]
    assert list(get_value(client, "/")) == ["interfaces", "network-instances", "geltrun"]
    [interface] = get_value(client, "interfaces", "json_ietf")["openconfig-interfaces:interface"]
    assert (interface["name"], interface["state"]["description"]) == ("router-1", B)
    assert interface["state"]["counters"]["out-octets"].isdigit()


def test_get_applies_the_prefix_and_returns_one_notification_per_path(cluster):
    request = gnmi_pb2.GetRequest(
        prefix=parse_path("geltrun/plan", "edge"), path=[parse_path("version"), parse_path("*")]
    )
    with connect_stub(cluster) as stub:
        notifications = stub.Get(request).notification
    assert [(each.prefix.target, len(each.update)) for each in notifications] == [
        ("edge", 1),
        ("edge", 6),
    ]


def test_once_and_poll_subscriptions_return_the_counter(client):
    first, last = subscribe_path(client, "once", "geltrun/demands")
    assert (first["update"]["update"][0]["path"], last) == (OFFERED, {"sync_response": True})
    subscriber = subscribe_path(client, "poll", OFFERED, updates_only=True)
    assert read_values(subscriber) == {}
    assert read_values(subscriber)[OFFERED] < read_values(subscriber)[OFFERED]
    subscriber.close()


def test_samples_give_the_offered_rate(client):
    subscription = {"mode": "sample", "sample_interval": 10**9}
    subscriber = subscribe_path(
        client, "stream", f"{POLICY}/state/in-octets", subscription=subscription
    )
    first, second = (subscriber.get_update(timeout=60)["update"] for _ in range(2))
    bit_count = 8 * (second["update"][0]["val"] - first["update"][0]["val"])
    assert bit_count / (second["timestamp"] - first["timestamp"]) == pytest.approx(250, 1e-3)


def test_on_change_omits_unchanged_leaves(client):
    subscriber = subscribe_path(client, "stream", "geltrun/plan")
    initial, changed = read_values(subscriber), {}
    while "geltrun/plan/version" not in changed:
        changed |= read_values(subscriber)
    assert changed["geltrun/plan/version"] > initial["geltrun/plan/version"]
    assert "geltrun/plan/deployment-id" in initial.keys() - changed.keys()


def get_error_code(call):
    with pytest.raises(grpc.RpcError) as failure:
        call()
    return failure.value.code()


@pytest.mark.parametrize(
    ("paths", "fields", "expected"),
    [
        (["system"], {}, Code.UNIMPLEMENTED),
        (["interfaces/interface[index=1]"], {}, Code.UNIMPLEMENTED),
        (["interfaces"], {"encoding": "ASCII"}, Code.UNIMPLEMENTED),
        (["interfaces"], {"use_models": [{"name": "geltrun"}]}, Code.UNIMPLEMENTED),
        (["cli:interfaces"], {}, Code.UNIMPLEMENTED),
        (["\N{GLOBE WITH MERIDIANS}" * 9000], {}, Code.UNIMPLEMENTED),
        (["interfaces"], {"type": "CONFIG"}, Code.NOT_FOUND),
        (["interfaces/interface[name=router-3]"], {}, Code.NOT_FOUND),
        ([".../state/..."], {}, Code.INVALID_ARGUMENT),
        (["interfaces"] * 33, {}, Code.INVALID_ARGUMENT),
        (["x" * 70_000], {}, Code.RESOURCE_EXHAUSTED),
    ],
)
def test_invalid_get_requests_are_refused(cluster, paths, fields, expected):
    request = gnmi_pb2.GetRequest(path=map(parse_path, paths), **fields)
    with connect_stub(cluster) as stub:
        assert get_error_code(lambda: stub.Get(request)) is expected


@pytest.mark.parametrize("model", ["openconfig-srte-policy", "openconfig-network-instance"])
def test_either_model_selects_the_policies(cluster, model):
    request = gnmi_pb2.GetRequest(path=[parse_path(POLICY)], use_models=[{"name": model}])
    with connect_stub(cluster) as stub:
        assert stub.Get(request).notification[0].update


def build_subscription(**fields):
    return gnmi_pb2.SubscribeRequest(subscribe={"subscription": [{"mode": "SAMPLE"} | fields]})


def test_invalid_and_excess_subscriptions_are_refused(cluster):
    valid, poll = build_subscription(), gnmi_pb2.SubscribeRequest(poll={})
    with connect_stub(cluster, router_name="router-1") as stub:

        def get_subscribe_error(*requests):
            return get_error_code(lambda: list(stub.Subscribe(iter(requests))))

        assert get_subscribe_error(poll) is Code.INVALID_ARGUMENT
        assert get_subscribe_error(valid, valid) is Code.INVALID_ARGUMENT
        assert get_subscribe_error(build_subscription(sample_interval=1)) is Code.INVALID_ARGUMENT
        history = gnmi_pb2.SubscribeRequest(
            subscribe={"subscription": [{}], "mode": "ONCE"},
            extension=[{"history": {"snapshot_time": 1}}],
        )
        assert get_subscribe_error(history) is Code.UNIMPLEMENTED
        calls = [stub.Subscribe(iter([valid])) for _ in range(MAX_SUBSCRIPTION_COUNT)]
        assert all(next(call).update.update for call in calls)
        assert get_subscribe_error(valid) is Code.RESOURCE_EXHAUSTED
        calls[0].cancel()
        wait_until(lambda: get_subscribe_error(poll) is Code.INVALID_ARGUMENT)


def test_roles_limit_the_calls(cluster):
    get, subscribe = gnmi_pb2.GetRequest(), iter([build_subscription()])
    with connect_stub(cluster, "operator") as stub:
        assert get_error_code(lambda: stub.Set(gnmi_pb2.SetRequest())) is Code.UNIMPLEMENTED
    with connect_stub(cluster, "router-1") as stub:
        assert get_error_code(lambda: stub.Get(get)) is Code.PERMISSION_DENIED
        assert get_error_code(lambda: next(stub.Subscribe(subscribe))) is Code.PERMISSION_DENIED


def test_a_client_refuses_the_certificate_of_another_router(cluster):
    connector = Connector.from_directory(cluster, "observer")
    connector.inventory.entries["router-0"] = connector.inventory.entries["router-1"]

    async def call_router(site):
        async with connector.open_channel(NodeId(Role.ROUTER, site)) as channel:
            stub = gnmi_pb2_grpc.gNMIStub(channel)
            return await stub.Capabilities(gnmi_pb2.CapabilityRequest(), timeout=60).code()

    assert [asyncio.run(call_router(site)) for site in (0, 1)] == [Code.UNAVAILABLE, Code.OK]


async def read_counters(cluster):
    connector = Connector.from_directory(cluster, "controller-0")
    settings = replace(cluster.read_manifest().settings, cycle_s=30.0)
    async with AsyncExitStack() as stack:
        channels = [connector.open_channel(NodeId(Role.ROUTER, site)) for site in range(4)]
        reader = GnmiReader([await stack.enter_async_context(each) for each in channels], settings)
        return await reader.read(0, 0, 60)


def test_the_reader_scales_counters_and_omits_an_unresponsive_router(cluster):
    _, first = asyncio.run(read_counters(cluster))
    assert (first.source.tolist(), first.target.tolist()) == ([0, 3], [2, 1])
    process_id = read_process_ids(cluster.root)["router-3"]
    os.kill(process_id, signal.SIGSTOP)
    try:
        earlier, second = asyncio.run(read_counters(cluster))
    finally:
        os.kill(process_id, signal.SIGCONT)
    assert second.source.tolist() == [0]
    gigabits = 8e-9 * (second.byte_count[0] - earlier.byte_count[0])
    assert gigabits / (second.read_time_s[0] - earlier.read_time_s[0]) == pytest.approx(250, 1e-3)


def test_controllers_plan_without_the_replayers(cluster, client):
    process_ids = [read_process_ids(cluster.root)[f"replayer-{index}"] for index in range(2)]
    cycle_ns = cluster.read_manifest().settings.cycle_s * 1e9
    try:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        expiry_ns = get_value(client, "geltrun/plan/expiry-time")
        wait_until(
            lambda: get_value(client, "geltrun/plan/expiry-time") > expiry_ns + 1.5 * cycle_ns
        )
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
