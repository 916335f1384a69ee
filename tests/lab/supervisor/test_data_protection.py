"""No command destroys a cluster's or a user's data, or reaches another cluster."""

import asyncio
import json
import resource
import shutil
import socket
import subprocess
import sys
from contextlib import suppress

import grpc
import psutil
import pytest

from geltrun.lab.supervisor.local_run import reserve_loopback_ports
from geltrun.model.events import NodesStarted, PlanAccepted, RouterStarted
from geltrun.model.messages import Fence
from geltrun.model.node import NodeId, Role
from geltrun.node.authentication import OBSERVER, OPERATOR, write_cluster_key
from geltrun.node.inventory import list_nodes
from geltrun.node.transport import Connector
from geltrun.protocols.rpc.clients import RouterClient
from geltrun.storage.deployment import read_network
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RunDirectory
from tests.commands import list_events, read_process_ids, run_command, start_command, wait_until
from tests.lab.supervisor.test_run import is_running

ROUTER = NodeId(Role.ROUTER, 0)
CONFIGURE = (
    "configure {0}/scenario --deployment {0}/deployment --inventory {0}/inventory.csv"
    " --cycle-seconds 1 --output {0}/{1}"
)


def configure_cluster(root, name, start_delay_s=600):
    """A router that starts after cycle 0 answers no request until a neighbour has responded."""
    assert run_command(*CONFIGURE.format(root, name).split(), "--start-delay", start_delay_s) == 0
    return root / name


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.fixture
def root(tmp_path, write_ring_scenario, monkeypatch):
    """The working directory, with a scenario, a deployment and an inventory."""
    monkeypatch.chdir(tmp_path)
    write_ring_scenario(300).rename("scenario")
    assert run_command("provision", "scenario", "deployment", "--training-samples", 0) == 0
    nodes = list_nodes(read_network(tmp_path / "deployment"))
    with reserve_loopback_ports(nodes) as inventory:
        rows = [f"{node},127.0.0.1,{inventory.get_entry(node).port},nodes/{node}" for node in nodes]
        (tmp_path / "inventory.csv").write_text("\n".join(["node,host,port,data_directory", *rows]))
        yield tmp_path


def send_fence(connector):
    """Return the reason if the call is denied, and None if it reaches the router's core."""

    async def call_router():
        async with connector.open_channel(ROUTER) as channel:
            await RouterClient(channel).send_request(Fence("", 0, 0, election_id=0), 60)

    try:
        return asyncio.run(call_router())
    except grpc.aio.AioRpcError as error:
        assert error.code() is grpc.StatusCode.PERMISSION_DENIED
        return error.details()


def build_connector(cluster, name=None):
    name = name or f"controller-{read_network(cluster / 'deployment').router_slice[ROUTER.index]}"
    return Connector.from_directory(RunDirectory(cluster), name)


def test_no_command_replaces_the_files_of_a_cluster(root, capsys):
    cluster = configure_cluster(root, "cluster")
    (root / "alias").symlink_to(cluster / "deployment")
    shutil.copytree(root / "deployment", cluster / "migration/0123456789abcdef")
    expected = read_files(cluster)
    for command in (
        CONFIGURE.format(root, "cluster"),
        "run --output cluster",
        "simulate --output cluster",
        "provision scenario cluster/deployment",
        "provision scenario cluster/migration/0123456789abcdef",
        "provision scenario alias",
        "generate demo cluster/scenario",
        "import scenario/links.csv cluster/scenario",
    ):
        assert run_command(*command.split()) == 2, command
        assert "choose another" in capsys.readouterr().err
        assert read_files(cluster) == expected


def is_listening(entry):
    with socket.socket() as probe:
        return probe.connect_ex((entry["host"], entry["port"])) == 0


def test_a_second_start_changes_nothing(root, capsys):
    cluster = configure_cluster(root, "cluster", start_delay_s=3)
    with start_command("start", cluster, "--host", "127.0.0.1"):
        wait_until(lambda: list_events(cluster, ROUTER, PlanAccepted))
        process_ids = wait_until(lambda: read_process_ids(cluster))
        # The other cluster could take the port of a node that is still loading.
        entries = json.loads((cluster / "inventory.json").read_text())["entries"].values()
        wait_until(lambda: all(map(is_listening, entries)))
        other = configure_cluster(root, "other")
        for command in (
            "start cluster --host 127.0.0.1",
            "start other --host 127.0.0.1",
            "node cluster router-0",
        ):
            assert run_command(*command.split()) == 3
            assert "already running" in capsys.readouterr().err
        assert read_process_ids(cluster) == process_ids
        assert len(list_events(cluster, ROUTER, RouterStarted)) == 1
        events = read_events(cluster / "logs/supervisor-controller-0.events")
        assert [type(event) for event in events] == [NodesStarted]
        assert not (other / "logs").exists()


def test_calls_and_stores_are_bound_to_their_cluster(root):
    cluster, other = (configure_cluster(root, name) for name in ("cluster", "other"))
    assert (cluster / "cluster.key").stat().st_mode & 0o077 == 0
    rekeyed = shutil.copytree(cluster, root / "rekeyed")
    write_cluster_key(rekeyed / "cluster.key")
    with start_command("node", cluster, ROUTER):
        assert send_fence(build_connector(cluster)) is None
        for name in (OBSERVER, OPERATOR):
            assert "may not make" in send_fence(build_connector(cluster, name))
        assert "does not match" in send_fence(build_connector(rekeyed))
        assert "belongs to cluster" in send_fence(build_connector(other))

    (rekeyed / "cluster.key").unlink()
    for directory, name, expected in (
        (other, "router-0", "belongs to router-0 of cluster"),
        (cluster, "router-1", "belongs to router-0 of cluster"),
        (rekeyed, "router-0", "cluster.key"),
    ):
        shutil.copytree(cluster / "nodes/router-0", directory / "nodes" / name)
        with start_command("node", directory, name) as node:
            assert expected in node.communicate(timeout=120)[0]
        assert node.returncode == 2


def test_clusters_with_one_authority_refuse_each_other(root):
    cluster, other = (configure_cluster(root, name) for name in ("cluster", "other"))
    for directory in (cluster, other):
        assert run_command("certify", directory, "authority") == 0
    with start_command("node", cluster, ROUTER):
        assert send_fence(build_connector(cluster)) is None
        assert "belongs to cluster" in send_fence(build_connector(other))


def test_a_cluster_of_format_1_starts_only_with_a_key(root, capsys):
    cluster = configure_cluster(root, "cluster")
    manifest = json.loads((cluster / "run.json").read_text()) | {"format_version": 1}
    del manifest["cluster_id"]
    (cluster / "run.json").write_text(json.dumps(manifest))
    (cluster / "cluster.key").unlink()
    for command in ["node", cluster, ROUTER], ["start", cluster, "--host", "127.0.0.1"]:
        assert run_command(*command) == 2
        assert "neither certificates nor cluster.key" in capsys.readouterr().err
    write_cluster_key(cluster / "cluster.key")
    with start_command("node", cluster, ROUTER):
        assert send_fence(build_connector(cluster)) is None
        assert "may not make" in send_fence(build_connector(cluster, OBSERVER))


@pytest.mark.parametrize(
    "command",
    [
        "generate demo output",
        "provision scenario output --training-samples 0 --workers 1",
        "simulate scenario --deployment deployment --cycles 1 --output output",
    ],
)
def test_a_failed_write_keeps_the_earlier_output(root, command):
    assert run_command(*command.split()) == 0
    expected = read_files(root / "output")
    result = subprocess.run(
        [sys.executable, "-B", "-m", "geltrun", *command.split()],
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (256, 256)),
        capture_output=True,
        text=True,
    )
    assert result.returncode == 3
    assert "File too large" in result.stderr
    assert read_files(root / "output") == expected


@pytest.mark.parametrize(
    "commands",
    [
        ["simulate scenario --deployment deployment"],
        ["generate backbone large --cycles 1", "provision large output --workers 2"],
        [
            "simulate scenario --deployment deployment --cycles 8",
            "report geltrun-output --workers 2",
        ],
    ],
    ids=["simulate", "provision", "report"],
)
def test_a_killed_command_leaves_no_worker(root, commands):
    def has_busy_worker():
        with suppress(psutil.NoSuchProcess):  # joblib also starts short-lived children
            workers = [each for each in parent.children() if "LokyProcess" in str(each.cmdline())]
            return any(sum(worker.cpu_times()) > 0.5 for worker in workers)

    for command in commands[:-1]:
        assert run_command(*command.split()) == 0
    with start_command(*commands[-1].split()) as process:
        parent = psutil.Process(process.pid)
        wait_until(has_busy_worker, timeout_s=120)
        descendants = parent.children(recursive=True)
        parent.kill()
        wait_until(lambda: not any(map(is_running, descendants)), timeout_s=30)
