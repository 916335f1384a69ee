"""Adding a site as the guide describes it, with one cluster directory for each node."""

import re
import shutil
import subprocess
import sys
from contextlib import ExitStack
from dataclasses import replace

import numpy as np
import pytest

from geltrun.lab.supervisor.local_run import reserve_loopback_ports
from geltrun.model.events import GrantsChanged, LinkLoadChanged, PlanAccepted
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import Scenario
from geltrun.model.topology import Routers
from geltrun.model.traffic import TrafficSeries
from geltrun.node.inventory import list_nodes
from geltrun.ops.formats.scenario import read_scenario, write_scenario
from geltrun.ops.operations.migration_commands import fetch_migration_status
from geltrun.router.shares.view import sort_relay_candidates
from geltrun.storage.deployment import read_network
from tests.commands import list_events, read_view, run_command, wait_until
from tests.topologies import build_topology

# Site 3 is the least central, so it is no relay. The added site is linked only to it.
RING_LINKS = [(0, 1, 400, 1), (1, 2, 400, 1), (2, 3, 400, 9), (3, 0, 400, 9)]
ADDED_ROUTER = "router-4"


class Cluster:
    """A node's directory has the node's name."""

    def __init__(self, root):
        self.root, self.processes = root, {}

    def start_node(self, node):
        if not (self.root / node).exists():
            shutil.copytree(self.root / "cluster", self.root / node)
        with (self.root / f"{node}.log").open("a") as output:
            command = [sys.executable, "-m", "geltrun", "node", node, node]
            self.processes[node] = subprocess.Popen(command, stdout=output, stderr=output)

    def stop_nodes(self, *nodes):
        for process in map(self.processes.pop, nodes or list(self.processes)):
            process.kill()
            process.wait()

    def restart_nodes(self):
        nodes = list(self.processes)
        self.stop_nodes()
        for node in nodes:
            self.start_node(node)
        self.wait_for_plans()

    def restore_inventory(self, nodes, content):
        self.stop_nodes(*nodes)
        for node in nodes:
            (self.root / node / "inventory.json").write_bytes(content)
            self.start_node(node)

    def list_last_events(self, event_type):
        routers = [node for node in self.processes if node.startswith("router")]
        return [list_events(self.root / r, r, event_type)[-1] for r in routers]

    def sum_delivered(self):
        return sum(each.delivered_gbps for each in self.list_last_events(LinkLoadChanged))

    def wait_for_plans(self):
        def count_plans():
            assert [node for node, each in self.processes.items() if each.poll()] == []
            routers = [node for node in self.processes if node.startswith("router")]
            return np.array([len(list_events(self.root / r, r, PlanAccepted)) for r in routers])

        counts = count_plans()
        wait_until(lambda: np.all(count_plans() > counts + 1), 90)


def run_step(step, target, *options):
    return run_command("migrate", step, "cluster", "--to", target, *options)


@pytest.fixture
def cluster_options():
    return []


@pytest.fixture
def largest_pair_gbps():
    """From site 1 to site 2. Every pair has a history of 1 Gbps."""
    return 1.0


@pytest.fixture
def has_routers():
    return False


@pytest.fixture
def cluster(tmp_path, monkeypatch, cluster_options, largest_pair_gbps, has_routers):
    monkeypatch.chdir(tmp_path)
    source, target = np.array(np.nonzero(1 - np.eye(4)), np.int32)
    history = TrafficSeries(source, target, np.ones((300, 12)), 0.0, 300.0)
    rate_gbps = np.where((source == 1) & (target == 2), largest_pair_gbps, history.rate_gbps)
    traffic = replace(history, rate_gbps=rate_gbps)
    for name, links, options in (
        ("old", RING_LINKS, []),
        ("new", [*RING_LINKS, (3, 4, 400, 1)], ["--from", "old"]),
    ):
        topology = build_topology(links)
        if has_routers:
            sites = np.arange(topology.site_count, dtype=np.int32)
            topology = replace(topology, routers=Routers(tuple(f"r{e}" for e in sites), sites))
        write_scenario(Scenario(topology, traffic, history, 2), tmp_path / f"{name}-scenario")
        assert run_command("provision", f"{name}-scenario", name, *options) == 0
    with ExitStack() as stack:
        nodes = [*list_nodes(read_network(tmp_path / "new")), NodeId(Role.ROUTER, 5)]
        entries = stack.enter_context(reserve_loopback_ports(nodes)).entries
        ports = {node: entry.port for node, entry in entries.items()}
        port, unused_port = ports.pop(ADDED_ROUTER), ports.pop("router-5")
        added = {"old": {}, "new": {ADDED_ROUTER: port}, "mistyped": {ADDED_ROUTER: unused_port}}
        for name, added_ports in added.items():
            rows = [f"{n},127.0.0.1,{p},nodes/{n}\n" for n, p in (ports | added_ports).items()]
            (tmp_path / f"{name}.csv").write_text("node,host,port,data_directory\n" + "".join(rows))
        options = ["--deployment", "old", "--inventory", "old.csv", "--output", "cluster"]
        options += ["--cycle-seconds", 2, "--start-delay", 5, *cluster_options]
        assert run_command("configure", "old-scenario", *options) == 0
        cluster = Cluster(tmp_path)
        stack.callback(cluster.stop_nodes)
        for node in ports:
            cluster.start_node(node)
        cluster.wait_for_plans()
        yield cluster


def check_frozen_slice_does_not_block_going_back(cluster):
    frozen_slice = read_network(cluster.root / "new").router_slice[-1]
    assert run_command("freeze", "cluster", "--slice", frozen_slice) == 0
    assert run_step("commit", "new", "--slice", 1 - frozen_slice) == 0
    assert [run_step(step, "old") for step in ("prepare", "commit")] == [0, 0]
    assert run_command("unfreeze", "cluster", "--slice", frozen_slice) == 0


def check_site_is_added(cluster, capsys):
    assert run_step("prepare", "new") == 2
    assert "pass --inventory" in capsys.readouterr().err
    rows = (cluster.root / "new.csv").read_text()
    swapped_rows = re.sub("router-([34])", lambda match: f"router-{7 - int(match[1])}", rows)
    (cluster.root / "swapped.csv").write_text(swapped_rows)
    assert run_step("prepare", "new", "--inventory", "swapped.csv") == 2
    assert "which is that of router-3; router-4 is 's4'" in capsys.readouterr().err
    assert run_step("prepare", "new", "--inventory", "mistyped.csv") == 0
    check_frozen_slice_does_not_block_going_back(cluster)
    assert run_step("prepare", "new", "--inventory", "new.csv") == 0
    cluster.start_node(ADDED_ROUTER)
    assert cluster.processes[ADDED_ROUTER].wait(60) == 3
    assert "start it after" in (cluster.root / f"{ADDED_ROUTER}.log").read_text()
    assert run_step("commit", "new") == 0
    cluster.start_node(ADDED_ROUTER)
    cluster.wait_for_plans()
    cluster.stop_nodes(ADDED_ROUTER)
    assert run_step("finish", "new", "--timeout", 3) == 3
    assert ADDED_ROUTER in capsys.readouterr().err
    cluster.start_node(ADDED_ROUTER)
    assert run_step("finish", "new") == 0


def check_partly_restored_nodes_catch_up(cluster, first_inventory):
    for node in "controller-0", "controller-1", "router-3", ADDED_ROUTER:
        cluster.stop_nodes(node)
        if node != ADDED_ROUTER:
            (cluster.root / node / "inventory.json").write_bytes(first_inventory)
        if node.startswith("router"):
            next((cluster.root / node).glob("migration/*/share-1.*")).write_bytes(b"")
        cluster.start_node(node)
    cluster.wait_for_plans()


def test_site_is_added_and_removed(cluster, capsys):
    first_inventory = (cluster.root / "cluster/inventory.json").read_bytes()
    check_site_is_added(cluster, capsys)
    check_partly_restored_nodes_catch_up(cluster, first_inventory)
    assert run_step("prepare", "old", "--force") == 0
    cluster.stop_nodes(ADDED_ROUTER)
    assert ADDED_ROUTER in str(read_view(capsys, "status", "cluster"))
    assert run_step("commit", "old") == 0
    cluster.wait_for_plans()
    assert run_step("finish", "old") == 0
    cluster.wait_for_plans()
    assert ADDED_ROUTER not in str(read_view(capsys, "status", "cluster"))


def commit_added_site(cluster):
    assert run_step("prepare", "new", "--inventory", "new.csv") == 0
    assert run_step("commit", "new") == 0
    cluster.start_node(ADDED_ROUTER)
    cluster.wait_for_plans()


@pytest.mark.parametrize("largest_pair_gbps", [600.0])
def test_the_slice_of_an_added_site_lends_before_and_after_the_finish(cluster):
    def has_loans():
        is_granted = not any(e.ungranted_arc_count for e in cluster.list_last_events(GrantsChanged))
        return is_granted and cluster.sum_delivered() > 600

    site_slice = read_network(cluster.root / "new").router_slice
    assert site_slice[4] != site_slice[1]
    commit_added_site(cluster)
    cluster.restart_nodes()  # to end the loans from before the added router's start
    wait_until(has_loans, 90)
    assert run_step("finish", "new") == 0
    cluster.wait_for_plans()
    wait_until(has_loans, 90)


@pytest.mark.parametrize("cluster_options", [["--gnmi-reads"]])
def test_controllers_that_read_over_gnmi_fetch_a_missing_address(cluster):
    first_inventory = (cluster.root / "cluster/inventory.json").read_bytes()
    commit_added_site(cluster)
    cluster.restore_inventory(["controller-0", "controller-1"], first_inventory)
    cluster.wait_for_plans()


def test_nodes_with_an_outdated_address_correct_it(cluster):
    def read_inventory(node):
        return (cluster.root / node / "inventory.json").read_bytes()

    assert run_step("prepare", "new", "--inventory", "mistyped.csv") == 0
    mistyped_inventory, nodes = (
        read_inventory("cluster"),
        ["controller-0", "controller-1", "router-3"],
    )
    commit_added_site(cluster)
    cluster.restore_inventory(nodes, mistyped_inventory)
    wait_until(lambda: {*map(read_inventory, nodes)} == {read_inventory("cluster")}, 90)
    cluster.wait_for_plans()


def test_every_machine_restarts_after_each_step_with_a_site_far_from_its_relay(cluster):
    def restart_and_check():
        cluster.restart_nodes()
        wait_until(lambda: cluster.sum_delivered() > 0.99 * 12, 90)

    network = read_network(cluster.root / "new")
    candidates = sort_relay_candidates(network)
    relay = candidates[network.router_slice[candidates] == network.router_slice[4]][0]
    assert relay not in (3, 4)
    assert run_step("prepare", "new", "--inventory", "new.csv") == 0
    restart_and_check()
    assert run_step("commit", "new") == 0
    cluster.start_node(ADDED_ROUTER)
    restart_and_check()
    assert run_step("finish", "new") == 0
    restart_and_check()
    assert run_step("prepare", "old") == 0
    restart_and_check()
    cluster.stop_nodes(ADDED_ROUTER)
    for step in "commit", "finish":
        assert run_step(step, "old") == 0
        restart_and_check()
    assert run_command("migrate", "status", "cluster") == 0


def test_prepare_repairs_an_address_that_no_mirror_has(cluster):
    first_inventory = (cluster.root / "cluster/inventory.json").read_bytes()
    commit_added_site(cluster)
    assert run_step("finish", "new") == 0
    cluster.stop_nodes("controller-0", "controller-1")
    cluster.restore_inventory([f"router-{site}" for site in range(4)], first_inventory)
    assert run_step("prepare", "new") == 0
    assert ADDED_ROUTER in (cluster.root / "router-3/inventory.json").read_text()


def test_running_router_follows_its_site_to_another_slice(cluster):
    network, scenario = (
        read_network(cluster.root / "new"),
        read_scenario(cluster.root / "new-scenario"),
    )
    neighbour = network.find_slice_routers(1 - network.router_slice[4])[0]
    topology = build_topology([*RING_LINKS, (neighbour, 4, 400, 1)])
    write_scenario(replace(scenario, topology=topology), cluster.root / "moved-scenario")
    assert run_command("provision", "moved-scenario", "moved", "--from", "old") == 0
    commit_added_site(cluster)
    cluster.stop_nodes(ADDED_ROUTER)
    assert [run_step(step, "old") for step in ("prepare", "commit")] == [0, 0]
    cluster.wait_for_plans()
    assert run_step("finish", "old") == 0
    cluster.start_node(ADDED_ROUTER)
    assert [run_step(step, "moved") for step in ("prepare", "commit")] == [0, 0]
    cluster.wait_for_plans()


def test_a_bundle_between_two_added_sites_uses_both_members(cluster):
    def read_capacities():
        events = list_events(cluster.root / "router-5", "router-5", LinkLoadChanged)
        return [each.capacity_gbps.sum() for each in events[-1:]]

    topology = build_topology([*RING_LINKS, (3, 4, 400, 1), (4, 5, 100, 1), (4, 5, 200, 1)])
    scenario = replace(read_scenario(cluster.root / "new-scenario"), topology=topology)
    write_scenario(scenario, cluster.root / "pair-scenario")
    assert run_command("provision", "pair-scenario", "pair", "--from", "old") == 0
    unused_row = (cluster.root / "mistyped.csv").read_text().splitlines()[-1]
    rows = (cluster.root / "new.csv").read_text() + unused_row.replace(ADDED_ROUTER, "router-5")
    (cluster.root / "pair.csv").write_text(rows)
    assert run_step("prepare", "pair", "--inventory", "pair.csv") == 0
    assert run_step("commit", "pair") == 0
    for node in ADDED_ROUTER, "router-5":
        cluster.start_node(node)
    wait_until(lambda: read_capacities() == [300], 90)


def test_second_directory_learns_the_corrected_address_of_an_added_router(cluster):
    assert run_step("prepare", "new", "--inventory", "mistyped.csv") == 0
    shutil.copytree("cluster", "second")
    commit_added_site(cluster)
    rows = fetch_migration_status("second").slices
    assert sum(row.router_count for row in rows if row.state == "committed") == 5


@pytest.mark.parametrize("has_routers", [True])
def test_an_added_site_is_out_of_service_only_from_its_commit(cluster, capsys):
    def list_unserved_sites():
        capsys.readouterr()
        return read_view(capsys, "status", "cluster").get("sites_out_of_service")

    assert run_step("prepare", "new", "--inventory", "new.csv") == 0
    cluster.wait_for_plans()
    assert not list_unserved_sites()
    assert run_step("commit", "new") == 0
    wait_until(lambda: list_unserved_sites() == ["s4"], 90)
