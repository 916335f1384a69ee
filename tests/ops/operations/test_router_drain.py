"""Drains and views of a cluster of processes whose sites have two routers."""

import json
import os
import signal
from contextlib import ExitStack, nullcontext
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from geltrun.cli.main import main
from geltrun.lab.supervisor.local_run import reserve_loopback_ports
from geltrun.model.errors import InputError
from geltrun.model.events import RouterStarted
from geltrun.model.link_state import LinkState
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.plan import ForwardingKind
from geltrun.model.scenario import Scenario
from geltrun.model.settings import ClusterSettings
from geltrun.model.topology import Routers
from geltrun.model.traffic import TrafficSeries
from geltrun.node.inventory import list_nodes
from geltrun.ops.formats.scenario import write_scenario
from geltrun.ops.operations.guard import Change, Guard
from geltrun.ops.operations.impact import ClusterModel, Headend, Reaction, find_connected_pairs
from geltrun.ops.operations.snapshot import Snapshot
from geltrun.storage.deployment import read_network
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment
from tests.commands import list_events, read_process_ids, start_command, wait_until
from tests.ops.operations.test_commands import run_command
from tests.scripted_routers import ScriptedRouters
from tests.solver.test_anycast import build_router_topology
from tests.topologies import build_topology

ROUTER_NAMES = "a1", "a2", "b1", "b2", "c1", "c2"
PAIR_GBPS = 10.0


def build_ladder(long_haul_gbps=(400, 400)):
    """Sites a, b and c form a triangle on their first routers, and another on their second ones."""
    links = [(2 * site, 2 * site + 1, 400, 0.1) for site in range(3)]
    links += [(router, (router + 2) % 6, long_haul_gbps[router % 2], 1) for router in range(6)]
    routers = Routers(ROUTER_NAMES, np.arange(6, dtype=np.int32) // 2)
    coordinates = dict.fromkeys(("latitude", "longitude"), np.full(3, np.nan))
    return replace(build_topology(links), site_names=tuple("abc"), routers=routers, **coordinates)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """The second routers' links cannot carry a site's traffic beside that in transit."""
    root = tmp_path_factory.mktemp("router-drain")
    source, target = np.array(np.nonzero(1 - np.eye(3)), np.int32)
    traffic = TrafficSeries(source, target, np.full((600, 6), PAIR_GBPS), 0.0, 300.0)
    history = replace(traffic, rate_gbps=traffic.rate_gbps[:4])
    write_scenario(Scenario(build_ladder((400, 5)), traffic, history, 2), root / "scenario")
    assert main(["provision", str(root / "scenario"), str(root / "deployment")]) == 0
    with ExitStack() as stack:
        nodes = list_nodes(read_network(root / "deployment"))
        entries = stack.enter_context(reserve_loopback_ports(nodes)).entries
        rows = [f"{node},127.0.0.1,{each.port},nodes/{node}\n" for node, each in entries.items()]
        (root / "inventory.csv").write_text("node,host,port,data_directory\n" + "".join(rows))
        options = ["--deployment", root / "deployment", "--inventory", root / "inventory.csv"]
        options += ["--cycle-seconds", 3, "--start-delay", 5, "--output", root / "cluster"]
        run_command("configure", root / "scenario", *options)
        stack.enter_context(start_command("start", root / "cluster", "--host", "127.0.0.1"))
        wait_until(lambda: list_events(root / "cluster", "router-5", RouterStarted))
        yield root / "cluster"


@pytest.fixture
def read_view(cluster, capsys):
    def read_json(command, *arguments):
        status = main([command, str(cluster), *arguments, "--json"])
        output = capsys.readouterr().out
        return json.loads(output) if status == 0 else {}

    def is_settled():
        status = read_json("status")
        has_plans = all(row["routers"].keys() == {"plan"} for row in status.get("slices", ()))
        return has_plans and (status.get("delivered_gbps") or 0) > 0.99 * 6 * PAIR_GBPS

    wait_until(is_settled)
    yield read_json
    wait_until(is_settled)


def test_a_drained_router_carries_nothing_and_can_restart(cluster, read_view):
    assert read_view("show", "demand", "b2", "a")["offered_gbps"] == pytest.approx(PAIR_GBPS / 2)
    assert "Predicted loss: none of the 60 Gbps" in run_command("drain", cluster, "--router", "b2")
    assert read_view("show", "router", "b2")["offered_gbps"] == 0
    for source in "a1", "a2", "c1", "c2":
        paths = read_view("show", "demand", source, "b")["paths"]
        assert paths and all("b2" not in path["sites"] for path in paths)
    status = read_view("status")
    assert (status["drained_routers"], status["drained_sites"]) == (["b2"], [])
    assert "cut off site" in run_command(
        "drain", cluster, "--router", "b1", "--dry-run", expected_status=2
    )
    os.kill(read_process_ids(cluster)["router-3"], signal.SIGKILL)
    wait_until(lambda: len(list_events(cluster, "router-3", RouterStarted)) > 1)
    wait_until(lambda: read_view("show", "router", "b2").get("is_drained"))
    run_command("undrain", cluster, "--router", "b2")
    wait_until(lambda: read_view("show", "router", "b2")["offered_gbps"] > 0)


def test_a_drain_is_refused_if_the_sibling_lacks_capacity(cluster, read_view):
    output = run_command("drain", cluster, "--router", "b1", expected_status=2)
    assert "this would lose" in output
    assert read_view("status")["drained_routers"] == []


def test_a_drained_site_keeps_its_own_traffic(cluster, read_view):
    run_command("drain", cluster, "--site", "c")
    status = read_view("status")
    assert (status["drained_routers"], status["drained_sites"]) == (["c1", "c2"], ["c"])
    assert read_view("show", "router", "c2")["offered_gbps"] == pytest.approx(PAIR_GBPS)
    run_command("undrain", cluster, "--site", "c")
    assert "one of its routers: c1, c2" in run_command(
        "drain", cluster, "--router", "c", expected_status=2
    )


@pytest.mark.parametrize("flags", [(), ("--force",)])
@pytest.mark.parametrize("order", [1, -1])
def test_no_path_ends_at_a_drained_router_of_a_drained_site(cluster, read_view, order, flags):
    drains = [("--site", "c"), ("--router", "c2")][::order]
    try:
        for options in drains:
            run_command("drain", cluster, *options, *flags)
        pairs = ("a1", "c"), ("a2", "c"), ("b2", "c"), ("c1", "a"), ("c1", "b")
        paths = [read_view("show", "demand", *pair)["paths"] for pair in pairs]
    finally:
        for options in drains:
            run_command("undrain", cluster, *options)
    assert all(paths)
    assert all("c2" not in path["sites"] for each in paths for path in each)


@pytest.mark.parametrize("kind", [ForwardingKind.SAFE, ForwardingKind.EMPTY])
def test_a_drain_is_refused_if_the_sibling_admits_no_traffic(kind):
    def build_router_state(router):
        return SimpleNamespace(
            status=SimpleNamespace(
                deployment_id="old",
                advertisements=(),
                kind=kind if router == 2 else ForwardingKind.SAFE,
                safe_at_s=0.0,
                granted_units=b"",
                has_failed_write=False,
            ),
            time_s=0.0,
            ungranted_arc_count=0,
            offered_gbps=np.full(3, PAIR_GBPS * {2: 0, 3: 1}.get(router, 0.5)),
            offered_byte_count=np.ones(3),
            expired_routing=None,
        )

    source, target = np.array(np.nonzero(1 - np.eye(3)), np.int32)
    history = TrafficSeries(source, target, np.full((1, 6), PAIR_GBPS), 0.0, 300.0)
    settings = ProvisionSettings(slice_count=1, training_sample_count=0, worker_count=1)
    deployment = provision_deployment(build_ladder(), history, settings)
    deployments = {"old": replace(deployment, deployment_id="old")}
    routers = {router: build_router_state(router) for router in range(6)}
    snapshot = Snapshot(deployments, ClusterSettings(), routers, range(6), {})
    change = Change(sites=frozenset([3]), withdrawn_routers=frozenset([3]))
    states = ScriptedRouters(6, "old").states
    refusal = pytest.raises(InputError, match="to router-2, which is empty")
    with refusal if kind is ForwardingKind.EMPTY else nullcontext():
        Guard(change, states, states, snapshot).check_change()


def test_a_safe_plan_is_predicted_to_lose_what_does_not_fit_beside_a_drained_router():
    history = TrafficSeries(np.int32([0]), np.int32([1]), np.array([[150.0]]), 0.0, 300.0)
    topology = build_router_topology([(0, 1, 100, 1), (0, 2, 100, 1), (1, 2, 400, 1)], [0, 1, 1])
    deployment = provision_deployment(topology, history, ProvisionSettings(1))
    headend = Headend(np.array([[0, 0], [0, 150.0], [0, 0]]), Reaction.SAFE_PLAN, None)
    model = ClusterModel(deployment, ClusterSettings(), LinkState(), {0: headend})
    assert model.delivered_gbps.sum() == pytest.approx(150, rel=1e-3)
    assert model.add_drains((), [2], [2]).delivered_gbps.sum() == pytest.approx(100, rel=0.05)


def test_a_drained_router_is_no_egress_and_a_drained_site_relays_its_own_traffic():
    topology = build_ladder((400, 0))
    assert find_connected_pairs(topology, PathConstraints(None, frozenset([2, 3]))).all()
    constraints = PathConstraints(None, frozenset([2]))
    assert np.argwhere(~find_connected_pairs(topology, constraints)).tolist() == [
        *([router, 1] for router in (0, 1)),
        [3, 0],
        [3, 2],
        *([router, 1] for router in (4, 5)),
    ]


def test_the_past_of_a_simulation_has_each_routers_part(tmp_path, capsys):
    source, target = np.array(np.nonzero(1 - np.eye(3)), np.int32)
    traffic = TrafficSeries(source, target, np.full((2, 6), PAIR_GBPS), 0.0, 300.0)
    write_scenario(Scenario(build_ladder(), traffic, traffic, 2), tmp_path / "scenario")
    with (tmp_path / "scenario/scenario.toml").open("a") as file:
        file.write('[[events]]\nkind = "router_drain"\nrouter = "b2"\nstart_cycle = 1\n')
    assert main(["simulate", str(tmp_path / "scenario"), "--output", str(tmp_path / "run")]) == 0
    for cycle, expected_gbps in (0, PAIR_GBPS / 2), (1, PAIR_GBPS):
        capsys.readouterr()
        options = "--cycle", str(cycle), "--json"
        assert main(["show", str(tmp_path / "run"), "demand", "b1", "c", *options]) == 0
        demand = json.loads(capsys.readouterr().out)
        assert (demand["source"], demand["target"]) == ("b1", "c")
        assert demand["offered_gbps"] == pytest.approx(expected_gbps)
        assert main(["status", str(tmp_path / "run"), *options]) == 0
        assert json.loads(capsys.readouterr().out)["offered_gbps"] == pytest.approx(6 * PAIR_GBPS)
