"""The operator's commands against a cluster of processes."""

import json
import os
import shutil
import signal
from contextlib import ExitStack

import grpc
import numpy as np
import pytest

from geltrun.cli.main import main
from geltrun.lab.supervisor.local_run import reserve_loopback_ports
from geltrun.model.events import (
    ControllerStarted,
    ForwardingChanged,
    LinkLoadChanged,
    PlanAccepted,
    RolloutFinished,
    RouterStarted,
)
from geltrun.model.scenario import Scenario
from geltrun.model.traffic import TrafficSeries
from geltrun.node.inventory import list_nodes, read_inventory
from geltrun.ops.formats.scenario import write_scenario
from geltrun.storage.deployment import read_manifest, read_network
from geltrun.storage.run_directory import RunDirectory
from tests.commands import list_events, read_process_ids, start_command, wait_until
from tests.topologies import build_topology

RING_LINKS = [(site, (site + 1) % 6, 400, 1) for site in range(6)] * 2
ADDED_LINKS = [(0, 3, 400, 0.1), (0, 1, 400, 1), (1, 6, 400, 0.1), (6, 4, 400, 0.1)]
# A drain reroutes inside the shares, and a slice has only 4 Gbps of the arcs that it seldom uses.
OFFERED_GBPS = 30.0


def run_command(*arguments, expected_status=0):
    with start_command(*arguments) as process:
        output = process.communicate()[0]
    assert process.returncode == expected_status, output
    return output


class Cluster:
    def __init__(self, root):
        self.root = root
        self.directory = root / "cluster"

    def list_events(self, writer, event_type):
        return list_events(self.directory, writer, event_type)

    def get_sent_rates(self, site):
        """Return the Gbps on each outgoing arc."""
        readings = self.list_events(f"router-{site}", LinkLoadChanged)
        return readings[-1].slice_load_gbps.sum(axis=0) if readings else np.zeros(0)

    def wait_until_delivered(self):
        def sum_delivered():
            readings = [self.list_events(f"router-{s}", LinkLoadChanged)[-1] for s in range(6)]
            return sum(reading.delivered_gbps for reading in readings)

        wait_until(lambda: sum_delivered() > 0.99 * OFFERED_GBPS, 25)

    def wait_for_rollouts(self, count):
        """Return the next ``count`` complete rollouts of slice 0."""

        def list_rollouts():
            events = self.list_events("controller-0", RolloutFinished)
            return [event for event in events if not event.unacknowledged_sites]

        first = len(list_rollouts())
        wait_until(lambda: len(list_rollouts()) >= first + count)
        return list_rollouts()[first:]

    def send_signal(self, node, signal_number):
        os.kill(read_process_ids(self.directory)[node], signal_number)

    def run_step(self, step, target, *options, **expected):
        target_directory = self.root / target
        return run_command(
            "migrate", step, self.directory, "--to", target_directory, *options, **expected
        )


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Runs deployment ``old``. Deployment ``new`` has other shares, three more links and a site."""
    root = tmp_path_factory.mktemp("operations")
    source, target = np.array(np.nonzero(1 - np.eye(6)), np.int32)
    traffic = TrafficSeries(source, target, np.full((600, 30), OFFERED_GBPS / 30), 0.0, 300.0)
    for name, links, skew, options in (
        ("old", RING_LINKS, 0.0, []),
        ("new", RING_LINKS + ADDED_LINKS, 0.5, ["--from", str(root / "old")]),
    ):
        history = TrafficSeries(source, target, traffic.rate_gbps[:4] * (1 + skew * source), 0, 300)
        scenario = Scenario(build_topology(links), traffic, history, slice_count=2)
        write_scenario(scenario, root / f"{name}-scenario")
        assert main(["provision", str(root / f"{name}-scenario"), str(root / name), *options]) == 0
    with ExitStack() as stack:
        all_nodes = list_nodes(read_network(root / "new"))
        entries = stack.enter_context(reserve_loopback_ports(all_nodes)).entries
        for name in ("old", "new"):
            nodes = map(str, list_nodes(read_network(root / name)))
            rows = [f"{node},127.0.0.1,{entries[node].port},nodes/{node}\n" for node in nodes]
            (root / f"{name}.csv").write_text("node,host,port,data_directory\n" + "".join(rows))
        cluster = Cluster(root)
        options = ["--deployment", root / "old", "--inventory", root / "old.csv"]
        options += ["--cycle-seconds", 1, "--start-delay", 5, "--output", cluster.directory]
        run_command("configure", root / "old-scenario", *options)
        stack.enter_context(start_command("start", cluster.directory, "--host", "127.0.0.1"))
        cluster.wait_for_rollouts(1)
        yield cluster


@pytest.mark.parametrize(
    ("command", "expected_text"),
    [
        ("drain cluster --link 0 12", "0 to 11"),
        ("drain cluster --link -1", "link is -1"),
        ("drain cluster --link 0 --site s0", "not allowed with"),
        ("drain cluster --link 0 --timeout nan", "nan is not a number"),
        ("undrain cluster --site s0 absent", "'absent'"),
        ("drain absent --link 0", "absent"),
        ("freeze cluster --slice 2", "expected 0 to 1"),
        (f"unfreeze cluster --slice {2**62}", str(2**62)),
        ("freeze old.csv --slice 0", "old.csv"),
        ("generate demo cluster", "belongs to the run or cluster"),
        ("generate demo cluster/nodes/router-0", "belongs to the run or cluster"),
        ("provision old-scenario cluster/migration/new", "belongs to the run or cluster"),
        ("migrate prepare cluster", "needs --to"),
        ("migrate prepare cluster --to old-scenario", "manifest.json"),
        ("migrate prepare cluster --to new --inventory old.csv", "router-6"),
        ("migrate prepare cluster --to new --inventory new.csv --slice 2", "expected 0 to 1"),
        ("migrate commit cluster --to new --inventory new.csv", "not prepared"),
    ],
)
def test_bad_options_are_refused_and_change_nothing(
    cluster, monkeypatch, capsys, command, expected_text
):
    monkeypatch.chdir(cluster.root)
    directory = RunDirectory(cluster.directory)
    inventory = directory.inventory_path.read_bytes()
    with pytest.raises(SystemExit, match=r"^2$"):
        raise SystemExit(int(main(command.split())))
    assert expected_text in capsys.readouterr().err
    assert directory.inventory_path.read_bytes() == inventory
    assert not directory.migration_directory.exists()


@pytest.mark.parametrize("method", ["ControllerOperations/GetFreeze", "DeploymentFiles/StoreFile"])
def test_controller_refuses_bytes_that_are_not_protobuf(cluster, method):
    entry = read_inventory(RunDirectory(cluster.directory).inventory_path).entries["controller-0"]
    with (
        grpc.insecure_channel(entry.address, [("grpc.enable_http_proxy", 0)]) as channel,
        pytest.raises(grpc.RpcError) as error,
    ):
        channel.unary_unary(f"/geltrun.v1.{method}")(b"\xff", timeout=60)
    assert error.value.code() is grpc.StatusCode.INVALID_ARGUMENT


def test_certify_includes_the_router_that_a_migration_adds(cluster, tmp_path):
    directory = RunDirectory(tmp_path / "cluster")
    new_id = read_manifest(cluster.root / "new").deployment_id
    shutil.copytree(cluster.root / "old", directory.deployment_directory)
    shutil.copytree(cluster.root / "new", directory.migration_directory / new_id)
    directory.inventory_path.write_text('{"entries": {}}')
    assert main(["certify", str(directory.root), str(tmp_path / "authority")]) == 0
    names = {path.stem for path in directory.certificate_directory.glob("router-*.pem")}
    assert names == {f"router-{site}" for site in range(7)}


def check_drained_bundle_carries_nothing_even_after_both_ends_restart(cluster):
    run_command("drain", cluster.directory, "--link", 0, 6)
    for router in ("router-0", "router-1"):
        cluster.send_signal(router, signal.SIGKILL)
    wait_until(lambda: len(cluster.list_events("router-0", RouterStarted)) > 1)
    cluster.wait_for_rollouts(3)
    cluster.wait_until_delivered()
    assert cluster.get_sent_rates(0)[0] == 0
    run_command("undrain", cluster.directory, "--link", 0, 6)
    wait_until(lambda: cluster.get_sent_rates(0)[0] > 0, 25)
    assert "0 to 11" in run_command("drain", cluster.directory, "--link", 99, expected_status=2)


def check_drained_site_sends_only_its_own_traffic(cluster):
    own_gbps = pytest.approx(OFFERED_GBPS / 6)
    run_command("drain", cluster.directory, "--site", "s2")
    wait_until(lambda: cluster.get_sent_rates(2).sum() == own_gbps, 25)
    cluster.wait_until_delivered()
    run_command("undrain", cluster.directory, "--site", "s2")
    # Of the 30 equal pairs, 5 start at s2, and 2 more have their only shortest path through it.
    wait_until(lambda: cluster.get_sent_rates(2).sum() > 0.99 * OFFERED_GBPS * 7 / 30, 25)


def check_frozen_slice_renews_one_plan_across_a_controller_restart(cluster):
    def list_recent_limits():
        rollouts = cluster.wait_for_rollouts(4)[1:]
        changes = cluster.list_events(f"router-{site}", ForwardingChanged)
        settled = [[c for c in changes if c.time_s <= each.time_s][-1] for each in rollouts]
        assert len({change.version for change in settled}) > 1
        return {change.policies.rate_limit_gbps.tobytes() for change in settled}

    site = read_network(cluster.root / "old").find_slice_routers(0)[0]
    run_command("freeze", cluster.directory, "--slice", 0)
    frozen_limits = list_recent_limits()
    cluster.send_signal("controller-0", signal.SIGKILL)
    assert len(frozen_limits | list_recent_limits()) == 1
    assert "frozen" in run_command("migrate", "status", cluster.directory)
    run_command("unfreeze", cluster.directory, "--slice", 0)
    assert len(list_recent_limits()) > 1


def test_drains_and_a_freeze_hold_and_the_logs_show_it(cluster):
    check_drained_bundle_carries_nothing_even_after_both_ends_restart(cluster)
    check_drained_site_sends_only_its_own_traffic(cluster)
    check_frozen_slice_renews_one_plan_across_a_controller_restart(cluster)
    main(["report", str(cluster.directory), "--no-baselines"])
    operations = json.loads((cluster.directory / "report.json").read_text())["operations"]
    assert [operations[name]["status"] for name in ("drains", "freezes")] == ["held"] * 2, (
        operations
    )


def test_cluster_migrates_and_returns_while_a_controller_is_paused(cluster):
    cluster.run_step("prepare", "new", "--slice", 0, "--inventory", cluster.root / "new.csv")
    assert "not prepared" in cluster.run_step("commit", "new", "--slice", 0, expected_status=2)
    cluster.send_signal("controller-1", signal.SIGSTOP)
    cluster.run_step("prepare", "new", "--slice", 1)
    assert "not committed" in cluster.run_step("finish", "new", expected_status=2)
    cluster.run_step("commit", "new")
    with start_command("node", cluster.directory, "router-6"):
        cluster.send_signal("controller-1", signal.SIGCONT)
        wait_until(lambda: cluster.get_sent_rates(6).sum() > 0, 25)
        wait_until(lambda: cluster.get_sent_rates(0)[2] > 0, 25)
        cluster.wait_for_rollouts(5)
        cluster.run_step("finish", "new")
        cluster.wait_until_delivered()
        cluster.run_step("prepare", "old")
        assert "stop it first" in cluster.run_step("commit", "old", expected_status=2)
    cluster.run_step("commit", "old")
    cluster.wait_for_rollouts(5)
    status = cluster.run_step("finish", "old")
    cluster.wait_for_rollouts(1)
    cluster.wait_until_delivered()

    assert status.count(read_manifest(cluster.root / "old").deployment_id) == 2
    for site in range(7):
        for reading in cluster.list_events(f"router-{site}", LinkLoadChanged):
            is_live = reading.capacity_gbps > 0
            assert np.all(reading.slice_load_gbps.sum(axis=0) * is_live <= reading.capacity_gbps)
            assert not reading.policer_drop_gbps.any()


def test_a_site_is_added_without_force_while_a_controller_is_paused(cluster):
    cluster.run_step("prepare", "new", "--slice", 0, "--inventory", cluster.root / "new.csv")
    cluster.send_signal("controller-1", signal.SIGSTOP)
    try:
        cluster.run_step("prepare", "new", "--slice", 1)
    finally:
        cluster.send_signal("controller-1", signal.SIGCONT)
        cluster.run_step("finish", "old")
        cluster.wait_for_rollouts(2)


def test_a_circuit_change_restarts_one_controller_at_a_time(cluster):
    output = run_command("circuit", "resize", cluster.directory, 0, "--capacity-gbps", 800)
    assert ".cc:" not in output  # Each log line of gRPC's C library names its source file.
    first_s, second_s = (
        cluster.list_events(f"controller-{index}", ControllerStarted)[-1].time_s for index in (0, 1)
    )
    sites = read_network(cluster.root / "old").find_slice_routers(0)
    plans = [plan for site in sites for plan in cluster.list_events(f"router-{site}", PlanAccepted)]
    assert any(first_s < plan.time_s < second_s for plan in plans)
