"""The operator's commands on a virtual clock. Sites 0 and 1 are the hubs, and form slice 1."""

from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from checking.contended_network import build_adversarial_controller, build_contended_network
from checking.fuzzing import SETTINGS
from checking.invariants import InvariantError
from checking.operator import MigratingDeployment, OperatedCluster, migrate_slices, set_flag
from geltrun.controller.core import Controller
from geltrun.lab.simulation.environment import Environment, WriteOutcome
from geltrun.model import events
from geltrun.model.errors import InputError
from geltrun.model.intent import TURN_KEY, IntentKey, IntentKind, Version
from geltrun.model.migration import LoadedDeployments, Step
from geltrun.model.node import NodeId, Role
from geltrun.model.plan import ForwardingKind
from geltrun.model.shares import ShareMode
from geltrun.ops.operations.ballot import (
    Ballot,
    apply_migration_step,
    check_step,
)
from geltrun.ops.operations.commands import (
    change_share_mode,
    enforce_drains,
    read_quorum,
    wait_for_routers,
)
from geltrun.ops.operations.drain import write_drains
from geltrun.router.intent import IntentReplica
from tests.intent_writes import build_write

pytestmark = pytest.mark.usefixtures("silence_logging")

SITES = range(6)
EDGE_SITES = range(2, 6)
LINK_DRAIN = IntentKey(IntentKind.LINK_DRAIN, 2)
HUB_DRAIN = IntentKey(IntentKind.SITE_DRAIN, 0)
FREEZE = IntentKey(IntentKind.FREEZE, 0)


def start_cluster(build_controller=build_adversarial_controller):
    scenario, first = build_contended_network(len(EDGE_SITES), is_saturated=False)
    deployment = MigratingDeployment.from_deployment(first)
    cluster = OperatedCluster(
        scenario, deployment, SETTINGS, [0, 1], Environment(), build_controller
    )
    cluster.start_nodes()
    run_cycles(cluster, 0.5)
    return cluster


@pytest.fixture
def cluster():
    return start_cluster()


def run_cycles(cluster, cycle_count):
    cluster.run_until(cluster.scheduler.now_s + cycle_count * SETTINGS.cycle_s)


def create_version(cluster):
    return Version(int(cluster.scheduler.now_s * 1000))


def run_command(cluster, command, unreachable_sites=()):
    """Return the command's error message, which is empty if it was confirmed."""
    outcomes = cluster.start_command(command, {}, unreachable_sites)
    cluster.finish_commands()
    return str(outcomes[0] or "")


def run_flag_command(cluster, key, is_set=True, unreachable_sites=()):
    command = set_flag(len(SITES), key, is_set, create_version(cluster))
    return run_command(cluster, command, unreachable_sites)


def run_steps(cluster, steps, target_id="reversed", unreachable_sites=()):
    command = migrate_slices(cluster.deployment, steps, target_id, (), create_version(cluster))
    return run_command(cluster, command, unreachable_sites)


def migrate_cluster(cluster, target_id="reversed"):
    assert not run_steps(cluster, [Step.PREPARE, Step.COMMIT], target_id)
    run_cycles(cluster, 1)
    assert not run_steps(cluster, [Step.FINISH], target_id)


def switch_shares(cluster, mode):
    site_slice = cluster.deployment.network.router_slice.tolist()
    return run_command(
        cluster, change_share_mode(range(len(site_slice)), mode, create_version(cluster))
    )


def read_disks(cluster, sites):
    return {site: cluster.machines[NodeId(Role.ROUTER, site)].record for site in sites}


def stop_router(cluster, site):
    cluster.stop_router(site)
    run_cycles(cluster, 0.01)


def restart_routers(cluster, disks):
    for site, record in disks.items():
        cluster.stop_router(site)
        cluster.machines[NodeId(Role.ROUTER, site)].record = record
        cluster.log_external_fault(events.FaultKind.ROUTER_DISK_LOSS, site, is_active=True)
    for site in disks:
        cluster.start_router(site)


def restart_controller(cluster, index=0):
    """The controller loses its store."""
    (process,) = cluster.controllers[index]
    cluster.stop_controller(process)
    process.machine.record = None
    cluster.start_controller(process.machine)


def list_states(cluster):
    return [router.core.get_operational_state() for router in cluster.routers.values()]


def get_allowances(cluster):
    arc_count = cluster.deployment.network.topology.arc_count
    return np.array(
        [cluster.routers[site].core.allowance.to_dense(arc_count) for site in EDGE_SITES]
    )


@pytest.mark.parametrize("has_store", [True, False])
def test_machine_restored_from_before_a_migration_catches_up(cluster, has_store):
    backup = read_disks(cluster, [2]) if has_store else {2: None}
    migrate_cluster(cluster)
    restart_routers(cluster, backup)
    cluster.run_until_recovered(2)
    assert {state.selection for state in list_states(cluster)} == {LoadedDeployments("reversed")}


def test_router_without_the_later_deployment_admits_nothing_until_it_loads(cluster, monkeypatch):
    def load_config(site, selection):
        if not has_files:
            raise InputError("no manifest")
        return load_router_config(site, selection)

    backup, load_router_config, has_files = (
        read_disks(cluster, [2]),
        cluster.load_router_config,
        False,
    )
    migrate_cluster(cluster)
    monkeypatch.setattr(cluster, "load_router_config", load_config)
    restart_routers(cluster, backup)
    run_cycles(cluster, 6)
    assert cluster.routers[2].status.kind is ForwardingKind.SAFE
    assert not cluster.routers[2].core.policies.rate_limit_gbps.any()
    has_files = True
    cluster.run_until_recovered(2)
    assert cluster.routers[2].core.policies.rate_limit_gbps.any()


def test_commit_stops_at_the_first_controller_that_sends_no_plans(cluster):
    def commit_slices():
        ballot = Ballot(cluster.deployment.network.router_slice.tolist())
        yield from ballot.read_states()
        yield from ballot.acquire(create_version(cluster))
        yield from apply_migration_step(ballot, Step.COMMIT, "contended", "reversed", (), [0, 1])

    def list_active_ids():
        return [cluster.routers[site].status.deployment_id for site in (2, 0)]

    assert not run_steps(cluster, [Step.PREPARE])
    (process,) = cluster.controllers[0]
    cluster.stop_controller(process)
    assert "slice 0 is committed, but" in run_command(cluster, commit_slices())
    assert list_active_ids() == ["reversed", "contended"]
    cluster.start_controller(process.machine)
    run_cycles(cluster, 1)
    assert not run_command(cluster, commit_slices())
    assert list_active_ids() == ["reversed", "reversed"]


def race_commit_with_finish(cluster):
    """Both commands pass their checks, and then write at the same instant."""
    assert not run_steps(cluster, [Step.PREPARE])
    site_slice, steps = cluster.deployment.network.router_slice.tolist(), []
    for step, source_id, target_id, slices in (
        (Step.COMMIT, "contended", "reversed", [1]),
        (Step.FINISH, "reversed", "contended", [0, 1]),
    ):
        ballot = Ballot(site_slice)
        assert not run_command(cluster, ballot.read_states())
        assert not run_command(cluster, ballot.acquire(create_version(cluster)))
        check_step(step, source_id, target_id, ballot)
        selections = list(ballot.selections)
        for index in slices:
            selections[index] = selections[index].apply_step(step, target_id)
        steps.append(ballot.write_step(tuple(selections)))
    outcomes = cluster.start_command(steps[0], {}, unreachable_routers=EDGE_SITES)
    cluster.start_command(steps[1], {}, unreachable_routers=[0, 1])
    cluster.finish_commands()
    return str(outcomes[0])


def test_later_ballot_fences_a_racing_commit(cluster):
    assert "a later command has taken over" in race_commit_with_finish(cluster)
    assert {state.selection for state in list_states(cluster)} == {LoadedDeployments("contended")}


def test_race_overloads_a_link_without_ballots(cluster, monkeypatch):
    def skip_ballot(ballot, version):
        ballot._version = version
        yield from ()

    monkeypatch.setattr(Ballot, "acquire", skip_ballot)
    monkeypatch.setattr(IntentReplica, "select_accepted", lambda _, write, nonce: write.records)
    with pytest.raises(InvariantError, match=r"capacity|policer"):
        race_commit_with_finish(cluster)


@pytest.mark.parametrize(
    ("earlier_steps", "steps", "expected_text"),
    [
        ([], [Step.PREPARE, Step.COMMIT], "slice 0 is not prepared"),
        ([Step.PREPARE], [Step.COMMIT, Step.FINISH], "slice 0 is not committed"),
    ],
)
def test_slice_cannot_get_two_steps_ahead(cluster, earlier_steps, steps, expected_text):
    assert not run_steps(cluster, earlier_steps)
    command = migrate_slices(cluster.deployment, steps, "reversed", [1], create_version(cluster))
    assert expected_text in run_command(cluster, command)


def test_early_commit_overloads_a_link_without_the_check(cluster, monkeypatch):
    monkeypatch.setattr("geltrun.ops.operations.ballot.check_step", lambda *_: None)
    steps = [Step.PREPARE, Step.COMMIT]
    with pytest.raises(InvariantError, match=r"capacity|policer"):
        run_command(cluster, migrate_slices(cluster.deployment, steps, "reversed", [1], Version()))


def test_site_stays_drained_while_it_is_stopped_and_all_other_nodes_restart():
    cluster = start_cluster(Controller)
    assert any(0 in state.transit_sites for state in list_states(cluster))
    assert not run_flag_command(cluster, HUB_DRAIN)
    run_cycles(cluster, 0.2)
    stop_router(cluster, 0)
    restart_routers(cluster, read_disks(cluster, SITES[1:]))
    for index in 0, 1:
        restart_controller(cluster, index)
    run_cycles(cluster, 2)
    assert not any(0 in state.transit_sites for state in list_states(cluster))
    for router in cluster.routers.values():
        assert router.synchronizer.database.link_state.drained_sites == {0}


def test_safe_plans_honour_a_site_drain(cluster):
    def sum_transit_limits():
        policies = cluster.routers[2].core.policies
        flow_gbps = policies.compute_path_flow(np.full(len(SITES), np.inf))
        return policies.paths.compute_arc_load(flow_gbps, 1)[0]

    cluster.stop_controller(cluster.controllers[0][0])
    run_cycles(cluster, 5)
    assert cluster.routers[2].status.kind is ForwardingKind.SAFE
    assert not run_flag_command(cluster, HUB_DRAIN)
    assert sum_transit_limits() == 0
    assert cluster.routers[2].core.policies.rate_limit_gbps.all()
    assert not run_flag_command(cluster, HUB_DRAIN, is_set=False)
    assert sum_transit_limits() > 0


def test_slice_restored_from_a_snapshot_keeps_later_drains_and_undrains(cluster):
    assert not run_flag_command(cluster, HUB_DRAIN)
    snapshot = read_disks(cluster, EDGE_SITES)
    assert not run_flag_command(cluster, HUB_DRAIN, is_set=False)
    assert not run_flag_command(cluster, LINK_DRAIN)
    restart_routers(cluster, snapshot)
    restart_controller(cluster)
    cluster.run_until_recovered(2)
    assert {state.avoided_links for state in list_states(cluster)} == {frozenset([2])}
    logged = {w: e for _, w, e in cluster.history if isinstance(e, events.IntentChanged)}
    assert [(e.drained_links, e.drained_sites) for e in logged.values()] == [((2,), ())] * 6


def test_freeze_survives_the_loss_of_the_controllers_store(cluster):
    assert not run_flag_command(cluster, FREEZE)
    frozen = get_allowances(cluster)
    restart_controller(cluster)
    for _ in range(10):
        run_cycles(cluster, 0.5)
        assert np.array_equal(get_allowances(cluster), frozen)
    assert not run_flag_command(cluster, FREEZE, is_set=False)
    run_cycles(cluster, 1)
    assert not np.array_equal(get_allowances(cluster), frozen)


def test_deposed_controller_that_returns_keeps_its_successors_frozen_plan(cluster):
    successor = cluster.start_controller(replace(cluster.controllers[0][0].machine))
    run_cycles(cluster, 2)
    assert not run_flag_command(cluster, FREEZE)
    frozen = get_allowances(cluster)
    run_cycles(cluster, 2)
    assert np.array_equal(get_allowances(cluster), frozen)
    cluster.stop_controller(successor)
    run_cycles(cluster, 6)
    assert np.array_equal(get_allowances(cluster), frozen)


def write_and_lose_record(cluster, key, is_set):
    """Router 2 reports a record to its controllers, and loses it before any neighbour has it."""
    backup, router = read_disks(cluster, [2]), cluster.routers[2]
    write = build_write(*key, is_set, create_version(cluster).sequence)
    router.run_step(partial(router.core.receive_intent, write))
    stop_router(cluster, 2)
    for process in cluster.controllers[0]:
        assert write.records[0] in process.core._link_state.database.intent_records
    cluster.machines[NodeId(Role.ROUTER, 2)].record = backup[2]
    cluster.start_router(2)


@pytest.mark.parametrize("key", [FREEZE, LINK_DRAIN, HUB_DRAIN])
@pytest.mark.parametrize("was_set", [False, True])
def test_controllers_discard_a_record_that_every_router_has_lost(cluster, key, was_set):
    cluster.start_controller(replace(cluster.controllers[0][0].machine))
    run_cycles(cluster, 2)
    if was_set:
        assert not run_flag_command(cluster, key)
    write_and_lose_record(cluster, key, not was_set)
    run_cycles(cluster, 2)
    database = cluster.routers[2].synchronizer.database
    for process in cluster.controllers[0]:
        assert process.core._link_state.database.intent_records == database.intent_records
        assert process.core.is_frozen == (was_set and key == FREEZE)
    expected_links = frozenset([2] if was_set and key == LINK_DRAIN else [])
    assert {state.avoided_links for state in list_states(cluster)} == {expected_links}


@pytest.mark.parametrize("key", [FREEZE, LINK_DRAIN, HUB_DRAIN])
@pytest.mark.parametrize("was_set", [False, True])
def test_controller_discards_a_record_whose_only_router_stays_down(cluster, key, was_set):
    if was_set:
        assert not run_flag_command(cluster, key)
    write_and_lose_record(cluster, key, not was_set)
    stop_router(cluster, 2)
    run_cycles(cluster, 2)
    database = cluster.routers[3].synchronizer.database
    assert cluster.controllers[0][0].core._link_state.database.intent == database.intent


def test_controller_keeps_a_confirmed_freeze_whose_routers_are_all_down(cluster):
    topology = cluster.deployment.network.topology
    for link in np.flatnonzero(np.maximum(topology.link_source, topology.link_target) > 2):
        cluster.log_external_fault(events.FaultKind.LINK_DOWN, int(link), is_active=True)
        cluster.link_layer.set_link_failure(int(link), True)
    assert not run_flag_command(cluster, FREEZE, unreachable_sites=[0, 1, 2])
    for site in 3, 4, 5:
        stop_router(cluster, site)
    run_cycles(cluster, 2)
    assert not cluster.routers[2].synchronizer.database.intent_records
    assert cluster.controllers[0][0].core.is_frozen


def test_controller_keeps_a_freeze_that_its_partitioned_routers_have_lost(cluster):
    snapshot = read_disks(cluster, [0, 1])
    assert not run_flag_command(cluster, IntentKey(IntentKind.FREEZE, 1))
    topology = cluster.deployment.network.topology
    for link in np.flatnonzero(np.maximum(topology.link_source, topology.link_target) > 1):
        cluster.log_external_fault(events.FaultKind.LINK_DOWN, int(link), is_active=True)
        cluster.link_layer.set_link_failure(int(link), True)
    restart_routers(cluster, snapshot)
    run_cycles(cluster, 3)
    assert cluster.routers[0].synchronizer.is_synchronized
    assert not cluster.routers[0].synchronizer.database.intent_records
    assert cluster.controllers[1][0].core.is_frozen


def test_controller_without_a_plan_to_send_reads_an_unfreeze_whose_push_was_lost(monkeypatch):
    monkeypatch.setattr(Environment, "draw_read_delay", lambda *_: 0.75 * SETTINGS.cycle_s)
    cluster = start_cluster()
    assert not run_flag_command(cluster, FREEZE)
    monkeypatch.undo()
    run_cycles(cluster, 2)
    controller = cluster.controllers[0][0].core
    assert controller.is_frozen
    assert cluster.routers[2].status.kind is ForwardingKind.SAFE
    with monkeypatch.context() as patch:
        patch.setattr(controller, "receive_status", lambda status, now_s: None)
        assert not run_flag_command(cluster, FREEZE, is_set=False)
        run_cycles(cluster, 0.05)
    run_cycles(cluster, 1)
    assert not controller.is_frozen
    cluster.run_until_recovered(2)


def test_migrations_neither_end_nor_restore_a_freeze(cluster):
    assert not run_flag_command(cluster, FREEZE)
    migrate_cluster(cluster)
    assert cluster.controllers[0][0].core.is_frozen
    assert not run_flag_command(cluster, FREEZE, is_set=False)
    migrate_cluster(cluster, "contended")
    assert not cluster.controllers[0][0].core.is_frozen


def test_command_needs_three_routers_and_three_disks(cluster, monkeypatch):
    assert "2 routers respond" in run_flag_command(cluster, FREEZE, unreachable_sites=EDGE_SITES)
    assert not run_flag_command(cluster, FREEZE, unreachable_sites=[0, 1, 2])
    monkeypatch.setattr(
        cluster.environment,
        "draw_write_outcome",
        lambda node: WriteOutcome(is_stored=node.index < 2, is_reported=node.index < 2),
    )
    assert "2 routers stored" in run_flag_command(cluster, LINK_DRAIN)


def test_command_from_a_slow_clock_supersedes_what_it_reads(cluster):
    assert not run_flag_command(cluster, FREEZE)
    assert not run_command(cluster, set_flag(len(SITES), FREEZE, False, Version(1)))
    assert not cluster.controllers[0][0].core.is_frozen


def test_superseded_command_is_not_confirmed(cluster):
    cluster.start_command(set_flag(len(SITES), FREEZE, False, Version(2)), {})
    assert "reversed" in run_command(cluster, set_flag(len(SITES), FREEZE, True, Version(1)))


def test_wait_skips_a_drained_router_only_once_its_links_are_down(cluster):
    build_wait = partial(wait_for_routers, SITES, lambda state: True, "unfinished")
    assert not run_flag_command(cluster, HUB_DRAIN)
    assert run_command(cluster, build_wait(), unreachable_sites=[0]) == "no response from router-0"
    stop_router(cluster, 0)
    assert not run_command(cluster, build_wait())
    assert run_command(cluster, build_wait(), unreachable_sites=[3]) == "no response from router-3"


def test_migration_skips_only_a_router_that_is_drained_and_switched_off(cluster):
    drain = IntentKey(IntentKind.SITE_DRAIN, 5)
    assert not run_flag_command(cluster, drain)
    assert "router-5" in run_steps(cluster, [Step.PREPARE], unreachable_sites=[5])
    stop_router(cluster, 4)
    stop_router(cluster, 5)
    assert "no response from router-4;" in run_steps(cluster, [Step.PREPARE])
    cluster.start_router(4)
    migrate_cluster(cluster)
    cluster.start_router(5)
    cluster.run_until_recovered(2)
    assert {state.selection for state in list_states(cluster)} == {LoadedDeployments("reversed")}


def test_shares_become_static_while_a_router_is_down_and_it_follows_on_its_return(cluster):
    assert not switch_shares(cluster, ShareMode.DYNAMIC)
    stop_router(cluster, 3)
    assert not switch_shares(cluster, ShareMode.STATIC)
    cluster.start_router(3)
    cluster.run_until(cluster.scheduler.now_s + 1)
    assert {state.share_mode for state in list_states(cluster)} == {ShareMode.STATIC}


def test_shares_stay_static_unless_every_router_responds(cluster):
    assert not switch_shares(cluster, ShareMode.STATIC)
    assert not run_flag_command(cluster, HUB_DRAIN)
    stop_router(cluster, 0)
    assert "no response from router-0" in switch_shares(cluster, ShareMode.DYNAMIC)
    assert {state.share_mode for state in list_states(cluster)} == {ShareMode.STATIC}


@pytest.mark.parametrize(
    "is_reversed",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True,
                raises=pytest.fail.Exception,
                reason="Three unreachable routers could hold every copy of a confirmed command.",
            ),
        ),
    ],
)
def test_controller_ends_a_failed_freeze_while_three_routers_are_down(cluster, is_reversed):
    write_and_lose_record(cluster, FREEZE, True)
    for site in 2, 4, 5:
        stop_router(cluster, site)
    if is_reversed:
        assert not run_flag_command(cluster, FREEZE, False)
    run_cycles(cluster, 2)
    assert not cluster.routers[3].synchronizer.database.intent.frozen_slices
    if cluster.controllers[0][0].core.is_frozen:
        pytest.fail("controller-0 follows a freeze that no router has")


def test_drain_that_completes_just_before_another_writes_stays_enforced(cluster):
    def overlap_drains():
        topology, states = cluster.deployment.network.topology, (yield from read_quorum(SITES))
        records = yield from write_drains(states, topology, [2], (), Version(1))
        repeat = write_drains(states, topology, [2], (), Version(2))
        write_round = repeat.send((yield next(repeat)))
        yield from enforce_drains(states, records)
        yield write_round

    assert not run_command(cluster, overlap_drains())
    run_cycles(cluster, 0.1)
    for router in cluster.routers.values():
        database = router.synchronizer.database
        assert database.advertisements[LINK_DRAIN].version.sequence == 2
        assert database.intent.enforced_links == {2}


def test_router_reports_the_time_since_the_last_change_of_the_turn(cluster):
    def read_age():
        return cluster.routers[3].core.get_operational_state().turn_age_s

    run_cycles(cluster, 1)
    assert not run_flag_command(cluster, TURN_KEY)
    start_s = cluster.scheduler.now_s
    run_cycles(cluster, 1)
    assert not run_flag_command(cluster, FREEZE)
    assert read_age() == pytest.approx(cluster.scheduler.now_s - start_s, abs=1)
    assert not run_flag_command(cluster, TURN_KEY)
    assert read_age() < 1
