"""Drains and circuit changes on a cluster in which the test starts every node itself."""

import asyncio
import json
import re
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from functools import partial
from itertools import count

import numpy as np
import pytest

from geltrun.lab.supervisor.local_run import reserve_loopback_ports
from geltrun.model.errors import InputError
from geltrun.model.events import (
    ForwardingChanged,
    IntentChanged,
    LinkLoadChanged,
    PlanAccepted,
    RouterStarted,
)
from geltrun.model.scenario import Scenario
from geltrun.model.traffic import TrafficSeries
from geltrun.node.inventory import list_nodes
from geltrun.ops.formats.scenario import read_scenario, write_scenario
from geltrun.ops.operations import impact, turn
from geltrun.ops.operations.circuits import set_capacity
from geltrun.ops.operations.client import OperatorClient
from geltrun.ops.operations.preview import Preview
from geltrun.storage.deployment import read_network
from geltrun.storage.selection import DeploymentCatalog
from tests.commands import list_events, read_view, run_command, start_command, wait_until
from tests.topologies import build_topology

# A ring of sites 0 to 3, with site 4 attached to 0 and 1.
LINKS = [(site, (site + 1) % 4, 400, 1) for site in range(4)] + [(4, 0, 400, 1), (4, 1, 2, 1)]
SITE_COUNT = 5
PAIR_GBPS = 1.0
# They run from their own copy of the cluster directory, as on another machine.
REMOTE_ROUTER = "router-2"
REMOTE_STANDBY = "controller-0-1"


class Cluster:
    def __init__(self, root, stack):
        self.root, self._stack = root, stack
        self.directory = root / "cluster"
        self.processes = {}

    def get_directory(self, node):
        return self.root / "remote" if node in (REMOTE_ROUTER, REMOTE_STANDBY) else self.directory

    def start_node(self, node):
        command = start_command("node", self.get_directory(node), node)
        process = self.processes[node] = self._stack.enter_context(command)

        def save_output():
            (self.root / f"{node}-{process.pid}.log").write_text(process.stdout.read())

        # A node blocks once the pipe of its output is full.
        threading.Thread(target=save_output).start()

    def stop_node(self, node):
        self.processes[node].kill()
        self.processes[node].wait()

    def list_events(self, site, event_type):
        return list_events(self.get_directory(f"router-{site}"), f"router-{site}", event_type)

    def get_reading(self, site):
        return self.list_events(site, LinkLoadChanged)[-1]

    def wait_for_plans(self, sites=range(SITE_COUNT)):
        def count_plans():
            return np.array([len(self.list_events(site, PlanAccepted)) for site in sites])

        counts = count_plans()
        wait_until(lambda: np.all(count_plans() > counts + 2), 60)


@contextmanager
def start_cluster(root, controllers_per_slice=1):
    source, target = np.array(np.nonzero(1 - np.eye(SITE_COUNT)), np.int32)
    traffic, history = (
        TrafficSeries(source, target, np.full((row_count, len(source)), PAIR_GBPS), 0.0, 300.0)
        for row_count in (600, 4)
    )
    write_scenario(Scenario(build_topology(LINKS), traffic, history, 1), root / "scenario")
    assert run_command("provision", root / "scenario", root / "first") == 0
    nodes = list_nodes(read_network(root / "first"), controllers_per_slice)
    with ExitStack() as stack:
        entries = stack.enter_context(reserve_loopback_ports(nodes)).entries
        rows = [f"{node},127.0.0.1,{entry.port},nodes/{node}\n" for node, entry in entries.items()]
        (root / "nodes.csv").write_text("node,host,port,data_directory\n" + "".join(rows))
        cluster = Cluster(root, stack)
        options = ["--deployment", root / "first", "--inventory", root / "nodes.csv"]
        options += ["--cycle-seconds", 2, "--start-delay", 5, "--output", cluster.directory]
        assert run_command("configure", root / "scenario", *options) == 0
        shutil.copytree(cluster.directory, root / "remote")
        for node in entries:
            cluster.start_node(node)
        cluster.wait_for_plans()
        yield cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("routine")) as cluster:
        yield cluster


@pytest.fixture
def run_operation(cluster, capsys):
    def run_and_capture(command, expected_status=0):
        command += " --timeout 30"
        status = run_command(*command.replace("CLUSTER", str(cluster.directory)).split())
        output = "".join(capsys.readouterr())
        assert status == expected_status, output
        return output

    return run_and_capture


def test_dry_run_predicts_the_loss_and_changes_nothing(cluster, run_operation):
    assert "loss: none" in run_operation("drain CLUSTER --link 2 --dry-run")
    # Site 4 sends and receives 4 Gbps, and its other link carries 2 each way.
    output = run_operation("drain CLUSTER --link 4 --dry-run --force")
    assert "of the 20 Gbps offered now (20.0" in output
    assert "(20.0" in run_operation("circuit retire CLUSTER 4 --dry-run", expected_status=2)
    cluster.wait_for_plans()
    assert cluster.get_reading(4).slice_load_gbps[0, 0] > 1


@pytest.mark.parametrize(
    ("command", "expected_text"),
    [
        ("drain CLUSTER --link 4 --link 5", "cut off site 's4' from 4 sites"),
        ("drain CLUSTER --site s0 s1", "cut off site 's4' from 2 sites"),
        ("drain CLUSTER --link 4", "of all traffic, which is over 1%; pass --force"),
        ("circuit resize CLUSTER 4 --capacity-gbps 1", "of all traffic, which is over 1%"),
        ("circuit add CLUSTER a\x1b s0 s1 --capacity-gbps 1 --latency-ms 1", "control characters"),
        ("circuit add CLUSTER a s0 s1 --capacity-gbps 1 --latency-ms 1 --srlg ;", "risk group"),
        ("circuit retire CLUSTER absent", "link is absent"),
        ("circuit add CLUSTER new s0 s0 --capacity-gbps 1 --latency-ms 1", "different sites"),
        ("circuit add CLUSTER new s0 s9 --capacity-gbps 1 --latency-ms 1", "'s9'"),
    ],
)
def test_harmful_or_invalid_change_is_refused(run_operation, command, expected_text):
    assert expected_text in run_operation(command, expected_status=2)


def test_migration_to_an_incomplete_export_is_refused(cluster, run_operation, tmp_path):
    scenario = read_scenario(cluster.root / "scenario")
    topology = build_topology([*LINKS[:4], LINKS[5], (5, 0, 400, 1)])
    write_scenario(replace(scenario, topology=topology), tmp_path / "export")
    options = "--from", cluster.directory
    assert run_command("provision", tmp_path / "export", tmp_path / "new", *options) == 0
    output = run_operation(f"migrate prepare CLUSTER --to {tmp_path / 'new'}", expected_status=2)
    assert "this would lose 20.0" in output


def test_forced_drain_of_repeated_links_cuts_a_site_off(cluster, run_operation):
    assert "loss: 8 of the 20 Gbps" in run_operation("drain CLUSTER --link 4 --link 5 --force")
    wait_until(lambda: not cluster.get_reading(4).slice_load_gbps.any(), 25)
    run_operation("undrain CLUSTER --link 4 --link 5")
    wait_until(lambda: cluster.get_reading(4).slice_load_gbps.sum() > 3.9, 25)


@pytest.mark.parametrize(
    ("command", "other_link", "expected_text"),
    [
        ("drain CLUSTER --link 5", 4, "cut off site 's4'"),
        ("circuit retire CLUSTER 5", 4, "cut off site 's4'"),
        # Without links 0 and 2, the halves of the ring share only the link of 2 Gbps.
        ("drain CLUSTER --link 2", 0, "this would lose 40.0"),
    ],
)
def test_change_is_refused_if_a_drain_has_overtaken_its_check(
    run_operation, monkeypatch, command, other_link, expected_text
):
    async def check_and_drain(preview):
        monkeypatch.undo()
        await preview.check_change()
        await asyncio.to_thread(run_operation, f"drain CLUSTER --link {other_link} --force")

    monkeypatch.setattr(Preview, "check_change", check_and_drain)
    output = run_operation(command, expected_status=2)
    run_operation(f"undrain CLUSTER --link {other_link}")
    assert expected_text in output


def test_concurrent_drains_never_cut_a_site_off(cluster, run_operation, monkeypatch):
    """Both commands read that the turn is free before either claims it."""

    async def claim_together(*arguments):
        if next(call_counts) < 2:
            await asyncio.to_thread(barrier.wait, 60)
        return await hold_turn(*arguments)

    hold_turn, barrier, call_counts = turn._hold_turn, threading.Barrier(2), count()
    monkeypatch.setattr(turn, "_hold_turn", claim_together)
    monkeypatch.setattr(impact, "MAX_UNFORCED_LOSS_FRACTION", 1.0)
    since_index = len(cluster.list_events(0, IntentChanged))
    with ThreadPoolExecutor(2) as executor:
        drain_link = partial(run_command, "drain", cluster.directory, "--timeout", 30, "--link")
        assert sorted(executor.map(drain_link, [4, 5])) == [0, 2]
    changes = cluster.list_events(0, IntentChanged)[since_index:]
    assert all(len(change.drained_links) < 2 for change in changes)
    run_operation("undrain CLUSTER --link 4 5")


@pytest.mark.parametrize("method_name", ["check_change", "repeat_check"])
def test_suspended_drain_loses_its_turn_and_is_checked_again(
    cluster, run_operation, monkeypatch, method_name
):
    """It blocks its event loop after that method, and so renews its turn no longer."""

    async def call_and_block(preview):
        monkeypatch.setattr(Preview, method_name, method)
        await method(preview)
        with ThreadPoolExecutor(1) as executor:
            outputs.append(executor.submit(run_operation, "drain CLUSTER --link 5").result())

    method, outputs = getattr(Preview, method_name), []
    monkeypatch.setattr(Preview, method_name, call_and_block)
    monkeypatch.setattr(turn, "TURN_TIMEOUT_S", 1.0)
    monkeypatch.setattr(impact, "MAX_UNFORCED_LOSS_FRACTION", 1.0)
    since_index = len(cluster.list_events(0, IntentChanged))
    assert "cut off site 's4'" in run_operation("drain CLUSTER --link 4", expected_status=2)
    run_operation("undrain CLUSTER --link 5")
    assert "Waiting for another command" in outputs[0]
    changes = cluster.list_events(0, IntentChanged)[since_index:]
    assert all(4 not in change.drained_links for change in changes)


def test_slow_command_keeps_its_turn_by_renewing_it(cluster, run_operation, monkeypatch):
    async def check_slowly(preview):
        monkeypatch.setattr(Preview, "check_change", check_change)
        later.append(executor.submit(run_command, "drain", cluster.directory, "--link", 2))
        await asyncio.sleep(2 * turn.TURN_TIMEOUT_S)
        await preview.client.fetch_quorum()  # It raises if the turn is lost.
        finished.append(later[0].done())

    check_change, later, finished = Preview.check_change, [], []
    monkeypatch.setattr(Preview, "check_change", check_slowly)
    monkeypatch.setattr(turn, "RENEWAL_INTERVAL_S", 1.0)
    monkeypatch.setattr(turn, "TURN_TIMEOUT_S", 6.0)
    with ThreadPoolExecutor(1) as executor:
        run_operation("drain CLUSTER --link 5")
        assert (finished, later[0].result()) == ([False], 0)
    run_operation("undrain CLUSTER --link 2 5")


def test_undrain_and_forced_commands_take_no_turn(run_operation, monkeypatch):
    async def run_others(preview):
        monkeypatch.undo()
        for command in (
            "drain CLUSTER --link 2 --dry-run",
            "drain CLUSTER --link 2 --force",
            "undrain CLUSTER --link 2",
            "freeze CLUSTER --slice 0 --force",
            "unfreeze CLUSTER --slice 0",
        ):
            assert "Waiting" not in await asyncio.to_thread(run_operation, command)
        await preview.check_change()

    monkeypatch.setattr(Preview, "check_change", run_others)
    run_operation("drain CLUSTER --link 5")
    run_operation("undrain CLUSTER --link 5")


def test_paused_drained_router_does_not_fail_another_drain(cluster, run_operation):
    run_operation("drain CLUSTER --site s4")
    cluster.processes["router-4"].send_signal(signal.SIGSTOP)
    try:
        run_operation("drain CLUSTER --link 2")
    finally:
        cluster.processes["router-4"].send_signal(signal.SIGCONT)
    run_operation("undrain CLUSTER --link 2")
    run_operation("undrain CLUSTER --site s4")


def test_circuits_change_with_no_restart_and_no_loss(cluster, run_operation):
    def list_capacities():
        return cluster.get_reading(0).capacity_gbps.tolist()

    def list_all(event_type):
        return [cluster.list_events(site, event_type) for site in range(SITE_COUNT)]

    cluster.wait_for_plans()
    cluster.wait_for_plans()
    since_s, starts = cluster.list_events(0, PlanAccepted)[-1].time_s, list_all(RouterStarted)
    for _ in range(2):
        run_operation("circuit add CLUSTER X-1 s0 s2 --capacity-gbps 100 --latency-ms 0.1")
    wait_until(lambda: cluster.get_reading(0).slice_load_gbps[0, 3] > 0, 25)
    run_operation("circuit add CLUSTER X-2 s1 s0 --capacity-gbps 50 --latency-ms 1")
    run_operation("circuit resize CLUSTER X-1 --capacity-gbps 0.5")
    wait_until(lambda: list_capacities() == [450, 400, 400, 0.5], 25)
    run_operation("circuit retire CLUSTER X-1")
    wait_until(lambda: list_capacities() == [450, 400, 400, 0], 25)

    assert list_all(RouterStarted) == starts
    for site, changes in enumerate(list_all(ForwardingChanged)):
        offered_gbps = PAIR_GBPS * (np.arange(SITE_COUNT) != site)
        policies = [change.policies for change in changes if change.time_s > since_s]
        assert min(each.compute_path_flow(offered_gbps).sum() for each in policies) > 3.999

    shutil.copytree(cluster.root / "remote/logs", cluster.directory / "logs", dirs_exist_ok=True)
    assert run_command("report", cluster.directory, "--no-baselines") == 0
    report = json.loads((cluster.directory / "report.json").read_text())
    assert report["promises"]["overload"]["status"] == "held"


def test_migration_that_predates_an_added_circuit_is_refused(cluster, run_operation, tmp_path):
    scenario = read_scenario(cluster.root / "scenario")
    network = DeploymentCatalog(cluster.directory / "deployment").read_active_network()
    for name, capacity_gbps in ("harmless", 500), ("harmful", 0):
        topology = set_capacity(network.topology, "4", capacity_gbps)
        write_scenario(replace(scenario, topology=topology), tmp_path / f"{name}-export")
        options = tmp_path / name, "--from", cluster.directory
        assert run_command("provision", tmp_path / f"{name}-export", *options) == 0
    run_operation("circuit add CLUSTER X-4 s0 s1 --capacity-gbps 50 --latency-ms 1")
    for name, expected_text in ("harmless", "lacks circuit X-4"), ("harmful", "would lose 20.0"):
        command = f"migrate prepare CLUSTER --to {tmp_path / name}"
        assert expected_text in run_operation(command, expected_status=2)


def test_refusing_router_fails_only_a_command_that_needs_it(run_operation, monkeypatch):
    async def refuse_call(client, site, *arguments):
        if site == 3:
            raise InputError("router-3 refused: wrong key")
        return await call_router(client, site, *arguments)

    call_router = OperatorClient._call_router
    monkeypatch.setattr(OperatorClient, "_call_router", refuse_call)
    output = run_operation("drain CLUSTER --link 2", expected_status=3)
    assert "recorded, but not complete: router-3 refused" in output
    run_operation("undrain CLUSTER --link 2")


def test_drained_router_that_is_switched_off_blocks_no_circuit_change(cluster, run_operation):
    run_operation("drain CLUSTER --site s4")
    cluster.stop_node("router-4")
    run_operation("circuit resize CLUSTER 4 --capacity-gbps 800")
    cluster.start_node("router-4")
    cluster.wait_for_plans()
    wait_until(lambda: cluster.get_reading(4).capacity_gbps.tolist() == [800, 2], 25)
    run_operation("undrain CLUSTER --site s4")


def test_circuit_keeps_unequal_directions_and_risk_groups(cluster, run_operation):
    def wait_for_capacities(expected_gbps):
        wait_until(
            lambda: [cluster.get_reading(s).capacity_gbps[-1] for s in (1, 3)] == expected_gbps, 25
        )

    options = "--capacity-gbps 100 --reverse-capacity-gbps 80 --latency-ms 1"
    for _ in range(2):
        run_operation(f"circuit add CLUSTER X-3 s1 s3 {options} --srlg duct bridge")
    topology = DeploymentCatalog(cluster.directory / "deployment").read_active_network().topology
    assert topology.risk_groups == dict.fromkeys(["bridge", "duct"], (topology.link_count - 1,))
    wait_for_capacities([100, 80])
    command = "circuit resize CLUSTER X-3 --capacity-gbps 200"
    assert "100 Gbps from 's1' and 80 Gbps back" in run_operation(command, expected_status=2)
    run_operation(f"{command} --reverse-capacity-gbps 0")
    wait_for_capacities([200, 0])
    run_operation("circuit retire CLUSTER X-3")
    wait_for_capacities([0, 0])


def test_restored_machine_fetches_the_deployment_from_a_mirror(cluster, run_operation):
    run_operation("circuit resize CLUSTER 1 --capacity-gbps 300")
    for node in REMOTE_ROUTER, "router-0", "router-1":
        cluster.stop_node(node)
    for name in "migration", "nodes", "logs":
        shutil.rmtree(cluster.root / "remote" / name)
    cluster.start_node(REMOTE_ROUTER)
    wait_until(lambda: "safe" in [e.kind for e in cluster.list_events(2, ForwardingChanged)], 60)
    changes = cluster.list_events(2, ForwardingChanged)
    assert not any(change.policies.rate_limit_gbps.any() for change in changes)
    status = run_operation("migrate status CLUSTER", expected_status=3)
    assert "router-2 cannot load deployment" in status
    cluster.start_node("router-1")
    wait_until(lambda: cluster.get_reading(2).capacity_gbps[0] == 300, 25)
    cluster.start_node("router-0")
    cluster.wait_for_plans()
    run_operation("migrate status CLUSTER")


def test_restored_controller_fetches_the_deployment_from_a_mirror(cluster, run_operation):
    run_operation("circuit resize CLUSTER 1 --capacity-gbps 350")
    cluster.stop_node("controller-0")
    ignore = shutil.ignore_patterns("migration", "nodes", "logs")
    directory = shutil.copytree(cluster.directory, cluster.root / "restored", ignore=ignore)
    with start_command("node", directory, "controller-0"):
        cluster.wait_for_plans()
    cluster.start_node("controller-0")
    cluster.wait_for_plans()


def test_prediction_without_a_controller_equals_the_loss(cluster, run_operation):
    def sum_delivered():
        return sum(cluster.get_reading(site).delivered_gbps for site in range(SITE_COUNT))

    run_operation("freeze CLUSTER --slice 0")
    output = run_operation("drain CLUSTER --site s0 --dry-run", expected_status=2)
    assert re.search(r"(?s)Slice 0 is frozen.*loss: none.*frozen, this would lose 10\.0", output)
    run_operation("unfreeze CLUSTER --slice 0")
    cluster.stop_node("controller-0")
    output = run_operation("drain CLUSTER --site s0 --force")
    assert "Slice 0 has no controller that plans for 5 of its 5 routers" in output
    loss_gbps = float(re.search(r"Predicted loss: (\S+) of the 20 Gbps", output)[1])
    wait_until(lambda: sum_delivered() == pytest.approx(20 - loss_gbps, abs=0.01), 25)
    run_operation("undrain CLUSTER --site s0")
    cluster.start_node("controller-0")
    cluster.wait_for_plans()


def test_shares_switch_both_ways(cluster, run_operation):
    for mode in "static", "dynamic", "static":
        assert mode in run_operation(f"shares CLUSTER {mode}")
        cluster.wait_for_plans()
        wait_until(lambda: cluster.get_reading(3).delivered_gbps > 3.99, 25)


def test_shares_become_static_while_routers_do_not_respond(cluster, run_operation, capsys):
    def read_modes():
        return read_view(capsys, "status", cluster.directory)["share_modes"]

    run_operation("shares CLUSTER dynamic")
    cluster.stop_node("router-3")
    cluster.processes["router-4"].send_signal(signal.SIGSTOP)
    try:
        assert "No response from router-3, router-4" in run_operation("shares CLUSTER static")
        wait_until(lambda: read_modes() == {"static": 3}, 25)
    finally:
        cluster.processes["router-4"].send_signal(signal.SIGCONT)
        cluster.start_node("router-3")
    wait_until(lambda: read_modes() == {"static": SITE_COUNT}, 60)


def test_shares_become_dynamic_without_the_router_of_a_retired_site(tmp_path, capsys):
    with start_cluster(tmp_path) as cluster:
        assert run_command("shares", cluster.directory, "static") == 0
        for link in build_topology(LINKS).find_router_links(4):
            assert run_command("circuit", "retire", cluster.directory, link, "--force") == 0
        cluster.stop_node("router-4")
        assert run_command("shares", cluster.directory, "dynamic", "--timeout", 30) == 0
        expected_modes, command = {"dynamic": SITE_COUNT - 1}, ("status", cluster.directory)
        wait_until(lambda: read_view(capsys, *command)["share_modes"] == expected_modes, 25)


def test_a_standby_on_another_machine_takes_over_after_a_circuit_change(tmp_path, capsys):
    def read_controller():
        [row] = read_view(capsys, "status", cluster.directory)["slices"]
        return row["controller"], row["leader"]

    with start_cluster(tmp_path, controllers_per_slice=2) as cluster:
        assert run_command("circuit", "resize", cluster.directory, 0, "--capacity-gbps", 800) == 0
        cluster.stop_node("controller-0")
        cluster.wait_for_plans()
        wait_until(lambda: read_controller() == ("up", REMOTE_STANDBY), 25)
        assert run_command("migrate", "status", cluster.directory) == 0
        assert run_command("drain", cluster.directory, "--link", 2) == 0
        assert "no controller" not in capsys.readouterr().out
