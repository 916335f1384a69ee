"""A node's start with unusual host names, damaged files and a failing disk."""

import asyncio
import errno
import json
import shutil
import socket
import subprocess
import sys
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

import grpc
import pytest

from geltrun.lab.supervisor.local_run import reserve_loopback_ports
from geltrun.model.codec import compute_digest
from geltrun.model.errors import InputError
from geltrun.model.events import ControllerStarted, RouterStarted
from geltrun.model.node import NodeId
from geltrun.node.entry import NodeOptions
from geltrun.node.frames.sockets import get_socket_path
from geltrun.node.inventory import Inventory, InventoryEntry, read_inventory
from geltrun.node.transport import OBSERVER, Connector
from geltrun.ops.operations.client import OperatorClient
from geltrun.protocols.rpc.clients import RouterClient
from geltrun.storage.deployment import read_deployment, write_deployment
from geltrun.storage.run_directory import RunDirectory
from geltrun.storage.selection import DeploymentCatalog
from tests.bottleneck_network import NODES, write_bottleneck_scenario
from tests.commands import list_events, run_command, start_command, wait_until
from tests.programs import require_program

ROUTER = NodeId.from_name("router-0")
FAILING_DRIVER = """
from geltrun.router.data_plane import DataPlane

class Device(DataPlane):
    async def run(self, listener):
        raise ConnectionResetError("the device closed the session")
"""


@pytest.fixture
def cluster(tmp_path):
    with reserve_loopback_ports(NODES) as inventory:
        rows = [f"{node},{e.host},{e.port},{node}\n" for node, e in inventory.entries.items()]
        (path := tmp_path / "inventory.csv").write_text(
            "node,host,port,data_directory\n" + "".join(rows)
        )
        scenario = write_bottleneck_scenario(tmp_path / "scenario", 4)
        options = "--inventory", path, "--start-delay", 0.001, "--output", tmp_path / "cluster"
        assert run_command("configure", scenario, *options) == 0
        yield tmp_path / "cluster"


def test_only_a_node_without_insecure_is_restricted_to_loopback(cluster):
    options = NodeOptions(RunDirectory(cluster), read_inventory(cluster / "inventory.json"), ROUTER)
    assert options.build_connector().is_loopback_only
    assert not replace(options, is_insecure=True).build_connector().is_loopback_only


def test_operator_adds_no_address_beyond_loopback_without_certificates(cluster):
    content = (cluster / "inventory.json").read_bytes()
    added = Inventory({"router-4": InventoryEntry("192.0.2.1", 7000, "data")})
    with pytest.raises(InputError, match="beyond loopback"):
        OperatorClient(RunDirectory(cluster), 1.0).extend_inventory(added)
    assert (cluster / "inventory.json").read_bytes() == content


@pytest.mark.parametrize(
    ("address", "listen_host", "expected"),
    [
        ("127.0.1.1", None, "0.0.0.0"),
        ("127.0.1.1", "127.0.0.5", "127.0.0.5"),
        ("127.0.0.7", None, "fra"),
        ("192.0.2.1", None, "fra"),
    ],
)
def test_own_host_name_is_no_reason_to_listen_on_loopback(
    tmp_path, monkeypatch, address, listen_host, expected
):
    monkeypatch.setattr(socket, "getaddrinfo", lambda _, port: [(0, 0, 0, "", (address, port))])
    inventory = Inventory({"router-0": InventoryEntry("fra", 7000, "data")})
    options = NodeOptions(RunDirectory(tmp_path), inventory, ROUTER, listen_host)
    assert options.resolve_listen_entry().host == expected


def test_longest_host_name_gives_distinct_unix_sockets(tmp_path):
    with ExitStack() as stack:
        for port in 7000, 7001:
            address = f"{str(tmp_path).ljust(253, 'a')}:{port}"
            stack.enter_context(socket.socket(socket.AF_UNIX)).bind(get_socket_path("a", address))


@pytest.mark.parametrize("name", ["inventory.json", "run.json", "cluster.key"])
def test_read_error_is_no_bad_input(cluster, monkeypatch, name):
    def open_or_fail(path, *arguments, **options):
        if path.name == name:
            raise OSError(errno.EIO, "Input/output error")
        return open_path(path, *arguments, **options)

    open_path = Path.open
    monkeypatch.setattr(Path, "open", open_or_fail)
    assert run_command("node", cluster, ROUTER) == 3


def test_unmounted_data_directory_is_no_bad_input(cluster):
    (cluster / "router-0").symlink_to(cluster / "volume/router-0")
    assert run_command("node", cluster, ROUTER) == 3


def test_crash_is_logged_as_json(cluster, tmp_path, monkeypatch):
    (tmp_path / "device.py").write_text(FAILING_DRIVER)
    monkeypatch.chdir(tmp_path)  # which ``python -m`` searches for modules
    with start_command("node", cluster, ROUTER, "--data-plane", "device:Device") as process:
        records = [json.loads(line) for line in process.stdout]
        assert process.wait() == 3
    assert "the device closed the session" in records[-1]["exception"]


@pytest.mark.parametrize(
    ("node", "start_event", "names"),
    [
        (
            "router-0",
            RouterStarted,
            ["manifest.json", "network.msgpack.zst", "router-0.msgpack.zst"],
        ),
        ("controller-0", ControllerStarted, ["share-0.msgpack.zst"]),
    ],
)
def test_damaged_files_of_the_first_deployment_are_fetched(cluster, node, start_event, names):
    machine = shutil.copytree(cluster, cluster.with_name("machine"))
    for name in names:
        (machine / "deployment" / name).write_bytes(b"damaged")
    with start_command("node", machine, node) as process:
        assert process.wait() == 3  # A retry can succeed.
    with start_command("node", cluster, "router-1"):
        wait_until(lambda: list_events(cluster, "router-1", RouterStarted))

        def start_node():
            with start_command("node", machine, node) as process:
                wait_until(lambda: list_events(machine, node, start_event) or process.poll())
                assert process.poll() in (None, 3)
                return process.poll() is None

        wait_until(start_node)
    for name in names:
        paths = machine / "deployment" / name, cluster / "deployment" / name
        assert paths[0].read_bytes() == paths[1].read_bytes()


LOST_INPUT_BUG = pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(pytest.fail.Exception, match="router-0.msgpack.zst"),
    reason="a node does not start if its file can be neither copied nor recomputed",
)


@pytest.mark.parametrize("model_copy_count", [2, 1, pytest.param(0, marks=LOST_INPUT_BUG)])
def test_router_starts_without_any_copy_of_its_file_of_the_first_deployment(
    cluster, model_copy_count
):
    (cluster / "deployment/router-0.msgpack.zst").write_bytes(b"damaged")
    machine = shutil.copytree(cluster, cluster.with_name("machine"))
    for directory in [cluster, machine][model_copy_count:]:
        (directory / "deployment/planning-model.msgpack.zst").unlink()
    with start_command("node", cluster, "router-1") as peer:
        wait_until_listening(cluster, "router-1", peer)
        with start_command("node", machine, ROUTER) as process:
            wait_until(lambda: list_events(machine, ROUTER, RouterStarted) or process.poll())
            if process.poll():
                pytest.fail(process.stdout.readlines()[-1])


def test_router_starts_on_a_substitute_if_another_version_has_computed_its_file(cluster):
    deployment = read_deployment(cluster / "deployment")
    routings = tuple(
        replace(each, allowance=replace(each.allowance, fraction=each.allowance.fraction / 2))
        for each in deployment.safe_routings
    )
    write_deployment(replace(deployment, safe_routings=routings), cluster / "deployment")
    path = cluster / "deployment/router-0.msgpack.zst"
    original = path.read_bytes()
    path.write_bytes(b"damaged")
    machine = shutil.copytree(cluster, cluster.with_name("machine"))
    (machine / "deployment/controller-0.msgpack.zst").unlink()
    with start_command("node", cluster, "router-1") as peer:
        wait_until_listening(cluster, "router-1", peer)
        with start_command("node", machine, ROUTER) as process:
            wait_until(lambda: list_events(machine, ROUTER, RouterStarted) or process.poll())
            assert process.poll() is None, process.stdout.read()

    def read_safe_routing():
        catalog = DeploymentCatalog(machine / "deployment")
        return catalog.read_router_config(0, catalog.read_selection(ROUTER)).safe_routing

    assert compute_digest(read_safe_routing().allowance) == compute_digest(routings[0].allowance)
    assert set(read_safe_routing().policies.endpoint) == set(routings[0].policies.endpoint)
    (machine / "deployment" / path.name).write_bytes(original)
    assert compute_digest(read_safe_routing()) == compute_digest(routings[0])


READ_ONLY_MAIN = """
import errno, io, sys
from geltrun.cli.main import main

def open_read_only(file, mode="r", *arguments, open_file=io.open, **options):
    if str(file).endswith(("node.lock", "/reads")) and mode != "rb":
        raise OSError(errno.EROFS, "Read-only file system")
    return open_file(file, mode, *arguments, **options)

io.open = open_read_only
sys.exit(main())
"""


def wait_until_listening(cluster, node, process):
    def is_listening():
        assert process.poll() is None
        with socket.socket() as client:
            return client.connect_ex((entry.host, entry.port)) == 0

    entry = read_inventory(cluster / "inventory.json").entries[str(node)]
    wait_until(is_listening)


def test_node_starts_with_a_read_only_data_directory(cluster):
    (cluster / "replayer-0").mkdir()
    (cluster / "replayer-0/node.lock").touch()
    command = [sys.executable, "-c", READ_ONLY_MAIN, "node", cluster, "replayer-0"]
    with subprocess.Popen(command) as process:
        try:
            wait_until_listening(cluster, "replayer-0", process)
        finally:
            process.kill()


def test_unwritable_node_log_is_replaced_by_standard_error(cluster):
    (cluster / "router-0/node.log").mkdir(parents=True)
    with start_command("start", cluster, "--host", "127.0.0.1") as machine:
        line = next(
            each for each in machine.stdout if "router-0" in each and "Starting" not in each
        )
        assert json.loads(line)["node"] == "router-0"
        wait_until(lambda: list_events(cluster, ROUTER, RouterStarted))


@pytest.fixture
def certificate_directory(cluster, tmp_path):
    assert run_command("certify", cluster, tmp_path / "authority", "--days", 365) == 0
    return cluster / "certificates"


def copy_credentials_of_router_1(directory, suffixes):
    for suffix in suffixes:
        shutil.copy(directory / f"router-1.{suffix}", directory / f"router-0.{suffix}")


@pytest.mark.parametrize(
    ("suffixes", "expected_status", "expected_text"),
    [
        (["pem", "key"], 2, "router-0.pem was not issued to router-0"),
        (["pem"], 3, "cannot load router-0.pem, router-0.key"),
    ],
)
def test_lone_router_refuses_the_certificate_of_another_node(
    cluster, certificate_directory, suffixes, expected_status, expected_text
):
    copy_credentials_of_router_1(certificate_directory, suffixes)
    with start_command("node", cluster, ROUTER) as process:
        wait_until(lambda: list_events(cluster, ROUTER, RouterStarted) or process.poll())
        assert process.poll() == expected_status
        assert expected_text in process.stdout.read()


def test_router_with_unix_peers_reports_the_certificate_of_another_node(
    cluster, certificate_directory
):
    copy_credentials_of_router_1(certificate_directory, ["pem", "key"])
    log_path = cluster / "router-0/node.log"
    with start_command("start", cluster, "--host", "127.0.0.1"):
        wait_until(lambda: log_path.exists() and "RouterStarted" in log_path.read_text())
    assert "certificate is not valid for 'router-0'" in log_path.read_text()


CLOCK_OFFSET_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *now) {
    int status = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec += OFFSET_DAYS * 86400L;
    return status;
}

time_t time(time_t *result) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    if (result) *result = now.tv_sec;
    return now.tv_sec;
}
"""
EXPIRED_CLOCK_BUG = pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(grpc.aio.AioRpcError, match="UNAVAILABLE"),
    reason="a clock past the certificates' expiry cuts its node off",
)


@pytest.mark.parametrize("offset_days", [300, pytest.param(400, marks=EXPIRED_CLOCK_BUG)])
@pytest.mark.usefixtures("certificate_directory")
def test_router_whose_clock_is_ahead_is_reachable(cluster, tmp_path, monkeypatch, offset_days):
    async def read_state():
        connector = Connector.from_directory(RunDirectory(cluster), OBSERVER)
        async with connector.open_channel(ROUTER) as channel:
            return await RouterClient(channel).get_state(60)

    library = tmp_path / "clock_offset.so"
    options = f"-DOFFSET_DAYS={offset_days}", "-shared", "-fPIC", "-o", library, "-xc", "-"
    subprocess.run(
        [require_program("gcc"), *options], input=CLOCK_OFFSET_SOURCE, text=True, check=True
    )
    monkeypatch.setenv("LD_PRELOAD", str(library))
    with start_command("node", cluster, ROUTER) as process:
        wait_until_listening(cluster, ROUTER, process)
        assert asyncio.run(read_state()).status.version == 0
