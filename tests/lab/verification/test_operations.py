"""The checks of drains and freezes hold on a correct log, and fail when one plan is altered."""

from dataclasses import replace

import numpy as np
import pytest

from geltrun.lab.verification.operations import check_drains, check_freezes
from geltrun.model import events
from geltrun.model.plan import ForwardingKind
from geltrun.model.topology import Routers
from geltrun.ops.history.history import History
from geltrun.ops.history.migrations import CapacityChange
from geltrun.ops.history.node_logs import NodeLog, NodeLogs
from tests.commands import run_command
from tests.recorded_runs import TOPOLOGY, RecordedRun, build_history, build_table
from tests.topologies import build_topology

DIRECT_TABLE = build_table(20, (0, 3))


@pytest.fixture
def run(tmp_path):
    return RecordedRun(tmp_path, [[20, 20]] * 3)


def roll_out(run, time_s, table, triggered_at_s=None, **fields):
    run.install_plan(0, time_s, table, **fields)
    times_s = triggered_at_s or time_s, time_s
    run.log_controller(0, events.RolloutFinished(time_s + 0.1, 0, "telemetry", *times_s, (), {}))


@pytest.mark.parametrize(
    ("links", "sites", "table", "expected_text"),
    [
        ((), (2,), DIRECT_TABLE, "avoided the drained links and sites in 3 cycles"),
        ((), (2,), 20, "forwarded through the drained site 's2'"),
        ((2,), (), 50, "avoided"),
        ((2,), (), 51, "from 's2' to 's3' exceeded the 50 Gbps"),
        ((4,), (), DIRECT_TABLE, "from 's0' to 's3' exceeded the 0 Gbps"),
    ],
)
def test_a_plan_must_avoid_a_drain(run, links, sites, table, expected_text):
    run.log_router(0, events.IntentChanged(10, links, sites, ()))
    roll_out(run, 20, table)
    verdict = check_drains(build_history(run))
    assert expected_text in verdict.detail
    assert verdict.status == ("held" if "avoided" in expected_text else "violated")


@pytest.mark.parametrize(("links", "expected_status"), [((), "violated"), ((4,), "held")])
def test_a_drained_sibling_relays_only_for_a_site_without_another_exit(run, links, expected_status):
    """Router s1 has a link only to its sibling s2. Link 4 is the exit of their sibling s0."""
    network, routers = run.deployment.network, Routers(TOPOLOGY.site_names, np.int32([0, 0, 0, 3]))
    topology = replace(TOPOLOGY, routers=routers)
    run.deployment = replace(run.deployment, network=replace(network, topology=topology))
    run.log_router(1, events.IntentChanged(10, links, (2,), ()))
    assert check_drains(build_history(run)).status == expected_status


@pytest.mark.parametrize(
    ("links", "sites", "expected_status"),
    [((), (3,), "violated"), ((0,), (3,), "held"), ((), (2, 3), "held")],
)
def test_a_path_ends_at_a_drained_router_only_as_a_last_resort(run, links, sites, expected_status):
    """Routers s2 and s3 are one site. Link 0 joins s0 to s2."""
    network, routers = run.deployment.network, Routers(TOPOLOGY.site_names, np.int32([0, 1, 3, 3]))
    topology = replace(TOPOLOGY, routers=routers)
    run.deployment = replace(run.deployment, network=replace(network, topology=topology))
    run.log_router(0, events.IntentChanged(10, links, sites, ()))
    roll_out(run, 20, DIRECT_TABLE)
    assert check_drains(build_history(run)).status == expected_status


@pytest.mark.parametrize(("weights", "expected_status"), [([1, 1], "violated"), ([1, 0], "held")])
def test_a_safe_plan_sends_nothing_to_a_drained_router_beside_a_sibling(
    run, weights, expected_status
):
    network, routers = run.deployment.network, Routers(TOPOLOGY.site_names, np.int32([0, 1, 3, 3]))
    topology = replace(TOPOLOGY, routers=routers)
    run.deployment = replace(run.deployment, network=replace(network, topology=topology))
    run.log_router(0, events.IntentChanged(10, (), (3,), ()))
    table = replace(build_table(20, (0, 3), (0, 2), weights=weights), endpoint=np.int32([3]))
    run.change_table(0, 11, table, ForwardingKind.SAFE)
    assert check_drains(build_history(run)).status == expected_status


def test_a_plan_from_before_a_drain_or_after_its_end_may_use_the_site(run):
    run.log_router(0, events.IntentChanged(10, (), (2,), ()))
    roll_out(run, 11, 20, triggered_at_s=9)
    run.log_router(0, events.IntentChanged(110, (), (), ()))
    roll_out(run, 120, 20)
    assert check_drains(build_history(run)).status == "not_exercised"


def test_a_safe_plan_must_avoid_a_drain_at_once(run, capsys):
    assert run_command("verify", run.write_directory().root) == 0
    run.log_router(0, events.IntentChanged(10, (), (2,), ()))
    assert run_command("verify", run.write_directory().root) == 1
    assert "through the drained site" in capsys.readouterr().out


@pytest.mark.parametrize(("digest", "expected_status"), [("b", "held"), ("c", "violated")])
def test_a_frozen_slice_keeps_its_paths(run, digest, expected_status):
    roll_out(run, 1, 20, paths_digest="a")
    run.log_router(0, events.IntentChanged(10, (), (), (0,)))
    roll_out(run, 11, 20, triggered_at_s=9, paths_digest="b")
    roll_out(run, 101, 20, paths_digest="b")
    roll_out(run, 201, 20, paths_digest=digest)
    run.log_router(0, events.IntentChanged(210, (), (), ()))
    roll_out(run, 220, 20, paths_digest="d")
    assert check_freezes(build_history(run)).status == expected_status


@pytest.mark.parametrize(
    ("store", "expected_status"),
    [(("boot", True), "violated"), (("boot", False), "held"), (("next boot", True), "violated")],
)
def test_a_frozen_router_keeps_its_paths_across_a_restart(run, store, expected_status):
    run.log_router(0, events.StoreOpened(0, "boot", True, ""))
    run.log_router(0, events.IntentChanged(10, (), (), (0,)))
    roll_out(run, 21, 20, paths_digest="a")
    roll_out(run, 101, 20, paths_digest="a")
    run.log_router(0, events.RouterStarted(150, True, 2, "d2"))
    run.log_router(0, events.StoreOpened(150, *store, ""))
    run.log_router(0, events.IntentChanged(150, (), (), (0,)))
    roll_out(run, 151, 20, paths_digest="b")
    assert check_freezes(build_history(run)).status == expected_status


@pytest.mark.parametrize(("depth_change", "expected_status"), [(0, "violated"), (-1, "held")])
def test_only_a_migration_to_another_network_changes_frozen_paths(
    run, depth_change, expected_status
):
    run.log_router(0, events.IntentChanged(10, (), (), (0,)))
    for time_s in 21, 101:
        roll_out(run, time_s, 20, paths_digest="a")
    run.log_router(0, events.MigrationStepApplied(150, "test", "next"))
    roll_out(run, 151, 20, paths_digest="b")
    network = run.deployment.network
    next_network = replace(network, max_segment_depth=network.max_segment_depth + depth_change)
    networks = {"test": network, "next": next_network}
    history = History.from_logs(networks, run.manifest, build_history(run).logs)
    assert check_freezes(history).status == expected_status


@pytest.mark.parametrize(("sites", "expected_status"), [((), "violated"), ((2,), "held")])
@pytest.mark.parametrize(
    ("limit_gbps", "kind"),
    [(30, ForwardingKind.SAFE), (0, ForwardingKind.REPAIR)],
    ids=["expired", "revoked"],
)
def test_only_a_drain_changes_frozen_paths_that_were_out_of_force(
    run, limit_gbps, kind, sites, expected_status
):
    run.log_router(0, events.IntentChanged(10, (), sites, (0,)))
    for time_s in 21, 101:
        roll_out(run, time_s, 20, paths_digest="a")
    run.change_table(0, 150, build_table(limit_gbps, (0, 2, 3)), kind)
    roll_out(run, 151, 20, paths_digest="b")
    assert check_freezes(build_history(run)).status == expected_status


@pytest.mark.parametrize(
    ("links", "sites", "expected_status"),
    [((), (1,), "violated"), ((), (3,), "violated"), ((2,), (), "violated"), ((2, 3), (), "held")],
)
def test_a_drain_changes_revoked_frozen_paths_only_if_they_are_unusable(
    run, links, sites, expected_status
):
    run.log_router(0, events.IntentChanged(10, links, sites, (0,)))
    for time_s in 21, 101:
        roll_out(run, time_s, 20, paths_digest="a")
    run.change_table(0, 150, build_table(0, (0, 2, 3)), ForwardingKind.REPAIR)
    roll_out(run, 151, 20, paths_digest="b")
    assert check_freezes(build_history(run)).status == expected_status


@pytest.mark.parametrize(("restored_at_s", "expected_status"), [(5, "violated"), (200, "held")])
def test_a_circuit_that_was_retired_earlier_excuses_no_new_frozen_paths(
    run, restored_at_s, expected_status
):
    run.log_router(0, events.IntentChanged(10, (), (), (0,)))
    for time_s in 21, 101:
        roll_out(run, time_s, 20, paths_digest="a")
    run.change_table(0, 150, build_table(0, (0, 2, 3)), ForwardingKind.REPAIR)
    roll_out(run, 151, 20, paths_digest="b")
    changes = [CapacityChange(1, 0, np.zeros(2)), CapacityChange(restored_at_s, 0, np.ones(2))]
    history = replace(build_history(run), capacity_changes=changes)
    assert check_freezes(history).status == expected_status


@pytest.mark.parametrize("commit_times_s", [[], [150]])
def test_an_added_router_is_down_only_from_its_commit(run, commit_times_s):
    network, topology = run.deployment.network, run.deployment.network.topology
    links = [*zip(topology.link_source, topology.link_target, strict=True), (0, 4)]
    topology = build_topology([(*ends, 100, 1) for ends in links])
    next_network = replace(
        network, topology=topology, site_slice=np.append(network.router_slice, 0)
    )
    run.log_router(0, events.MigrationStepApplied(50, "test", "next"))
    run.log_router(0, events.LinkStatusChanged(50, len(links) - 1, is_up=False))
    run.log_router(0, events.NeighbourLost(80, 4, 50))
    for time_s in commit_times_s:
        run.log_router(0, events.MigrationStepApplied(time_s, "next", "test"))
    run.log_router(0, events.Heartbeat(200))
    networks = {"test": network, "next": next_network}
    logs = NodeLogs({writer: NodeLog(records) for writer, records in run.events.items()})
    history = History.from_logs(networks, replace(run.manifest, is_simulated=False), logs)
    assert [fault.start_s for fault in history.faults if fault.target == 4] == commit_times_s
