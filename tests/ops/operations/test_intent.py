"""The operator's commands on a virtual clock. Sites 0 and 1 are the hubs, and form slice 1."""

from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from checking.contended_network import build_adversarial_controller, build_contended_network
from checking.fuzzing import SETTINGS
from checking.invariants import InvariantError
from checking.operator import MigratingDeployment, OperatedWorld, migrate_slices, set_flag
from geltrun.controller.core import Controller
from geltrun.lab.simulation.environment import Environment, WriteOutcome
from geltrun.model import events
from geltrun.model.errors import InputError
from geltrun.model.intent import IntentKey, IntentKind, Version
from geltrun.model.migration import Selection, Step
from geltrun.model.node import NodeId, Role
from geltrun.model.plan import ForwardingKind
from geltrun.model.shares import ShareMode
from geltrun.ops.operations.ballot import Ballot, change_share_mode, check_step
from geltrun.ops.operations.commands import wait_for_routers
from geltrun.router.intent import IntentReplica
from tests.intent_writes import build_write

pytestmark = pytest.mark.usefixtures("silence_logging")

SITES = range(6)
EDGE_SITES = range(2, 6)
LINK_DRAIN = IntentKey(IntentKind.LINK_DRAIN, 2)
HUB_DRAIN = IntentKey(IntentKind.SITE_DRAIN, 0)
FREEZE = IntentKey(IntentKind.FREEZE, 0)


def start_world(build_controller=build_adversarial_controller):
    scenario, first = build_contended_network(len(EDGE_SITES), is_saturated=False)
    deployment = MigratingDeployment.from_deployment(first)
    world = OperatedWorld(scenario, deployment, SETTINGS, [0, 1], Environment(), build_controller)
    world.start_nodes()
    run_cycles(world, 0.5)
    return world


@pytest.fixture
def world():
    return start_world()


def run_cycles(world, cycle_count):
    world.run_until(world.scheduler.now_s + cycle_count * SETTINGS.cycle_s)


def create_version(world):
    return Version(int(world.scheduler.now_s * 1000))


def run_command(world, command, unreachable_sites=()):
    """Return the command's error message, which is empty if it was confirmed."""
    outcomes = world.start_command(command, {}, unreachable_sites)
    world.finish_commands()
    return str(outcomes[0] or "")


def run_flag_command(world, key, is_set=True, unreachable_sites=()):
    command = set_flag(len(SITES), key, is_set, create_version(world))
    return run_command(world, command, unreachable_sites)


def run_steps(world, steps, target_id="reversed", unreachable_sites=()):
    command = migrate_slices(world.deployment, steps, target_id, (), create_version(world))
    return run_command(world, command, unreachable_sites)


def migrate_cluster(world, target_id="reversed"):
    assert not run_steps(world, [Step.PREPARE, Step.COMMIT], target_id)
    run_cycles(world, 1)
    assert not run_steps(world, [Step.FINISH], target_id)


def switch_shares(world, mode):
    site_slice = world.deployment.network.site_slice.tolist()
    return run_command(world, change_share_mode(site_slice, mode, create_version(world)))


def read_disks(world, sites):
    return {site: world.machines[NodeId(Role.ROUTER, site)].record for site in sites}


def stop_router(world, site):
    world.stop_router(site)
    run_cycles(world, 0.01)


def restart_routers(world, disks):
    for site, record in disks.items():
        world.stop_router(site)
        world.machines[NodeId(Role.ROUTER, site)].record = record
        world.log_external_fault(events.FaultKind.ROUTER_DISK_LOSS, site, is_active=True)
    for site in disks:
        world.start_router(site)


def restart_controller(world, index=0):
    """The controller loses its store."""
    (process,) = world.controllers[index]
    world.stop_controller(process)
    process.machine.record = None
    world.start_controller(process.machine)


def list_states(world):
    return [router.sequencer.get_operational_state() for router in world.routers.values()]


def get_allowances(world):
    arc_count = world.deployment.network.topology.arc_count
    return np.array([world.routers[site].core.allowance.to_dense(arc_count) for site in EDGE_SITES])


def patch_state(monkeypatch, world, site, **fields):
    sequencer = world.routers[site].sequencer
    get_state = sequencer.get_operational_state
    monkeypatch.setattr(sequencer, "get_operational_state", lambda: replace(get_state(), **fields))


@pytest.mark.parametrize("has_store", [True, False])
def test_machine_restored_from_before_a_migration_catches_up(world, has_store):
    backup = read_disks(world, [2]) if has_store else {2: None}
    migrate_cluster(world)
    restart_routers(world, backup)
    world.run_until_recovered(2)
    assert {state.selection for state in list_states(world)} == {Selection("reversed")}


def test_router_without_the_later_deployment_admits_nothing_until_it_loads(world, monkeypatch):
    def load_config(site, selection):
        if not has_files:
            raise InputError("no manifest")
        return load_router_config(site, selection)

    backup, load_router_config, has_files = read_disks(world, [2]), world.load_router_config, False
    migrate_cluster(world)
    monkeypatch.setattr(world, "load_router_config", load_config)
    restart_routers(world, backup)
    run_cycles(world, 6)
    assert world.routers[2].status.kind is ForwardingKind.SAFE
    assert not world.routers[2].core.policies.rate_limit_gbps.any()
    has_files = True
    world.run_until_recovered(2)
    assert world.routers[2].core.policies.rate_limit_gbps.any()


def race_commit_with_finish(world):
    """Both commands pass their checks, and then write at the same instant."""
    assert not run_steps(world, [Step.PREPARE])
    site_slice, steps = world.deployment.network.site_slice.tolist(), []
    for step, source_id, target_id, slices in (
        (Step.COMMIT, "contended", "reversed", [1]),
        (Step.FINISH, "reversed", "contended", [0, 1]),
    ):
        ballot = Ballot(site_slice, can_skip_drained_sites=True)
        assert not run_command(world, ballot.read_states())
        assert not run_command(world, ballot.acquire(create_version(world)))
        check_step(step, source_id, target_id, ballot)
        selections = list(ballot.selections)
        for index in slices:
            selections[index] = selections[index].apply_step(step, target_id)
        steps.append(ballot.write_step(tuple(selections), ballot.share_mode))
    outcomes = world.start_command(steps[0], {}, unreachable_sites=EDGE_SITES)
    world.start_command(steps[1], {}, unreachable_sites=[0, 1])
    world.finish_commands()
    return str(outcomes[0])


def test_later_ballot_fences_a_racing_commit(world):
    assert "a later command has taken over" in race_commit_with_finish(world)
    assert {state.selection for state in list_states(world)} == {Selection("contended")}


def test_race_overloads_a_link_without_ballots(world, monkeypatch):
    def skip_ballot(ballot, version):
        ballot._version = version
        yield from ()

    monkeypatch.setattr(Ballot, "acquire", skip_ballot)
    monkeypatch.setattr(IntentReplica, "select_accepted", lambda _, write, nonce: write.records)
    with pytest.raises(InvariantError, match=r"capacity|policer"):
        race_commit_with_finish(world)


@pytest.mark.parametrize(
    ("earlier_steps", "steps", "expected_text"),
    [
        ([], [Step.PREPARE, Step.COMMIT], "slice 0 is not prepared"),
        ([Step.PREPARE], [Step.COMMIT, Step.FINISH], "slice 0 is not committed"),
    ],
)
def test_slice_cannot_get_two_steps_ahead(world, earlier_steps, steps, expected_text):
    assert not run_steps(world, earlier_steps)
    command = migrate_slices(world.deployment, steps, "reversed", [1], create_version(world))
    assert expected_text in run_command(world, command)


def test_early_commit_overloads_a_link_without_the_check(world, monkeypatch):
    monkeypatch.setattr("geltrun.ops.operations.ballot.check_step", lambda *_: None)
    steps = [Step.PREPARE, Step.COMMIT]
    with pytest.raises(InvariantError, match=r"capacity|policer"):
        run_command(world, migrate_slices(world.deployment, steps, "reversed", [1], Version()))


def test_site_stays_drained_while_it_is_stopped_and_all_other_nodes_restart():
    world = start_world(Controller)
    assert any(0 in state.transit_sites for state in list_states(world))
    assert not run_flag_command(world, HUB_DRAIN)
    run_cycles(world, 0.2)
    stop_router(world, 0)
    restart_routers(world, read_disks(world, SITES[1:]))
    for index in 0, 1:
        restart_controller(world, index)
    run_cycles(world, 2)
    assert not any(0 in state.transit_sites for state in list_states(world))
    for router in world.routers.values():
        assert router.synchronizer.database.link_state.drained_sites == {0}


def test_safe_plans_honour_a_site_drain(world):
    def sum_transit_limits():
        policies = world.routers[2].core.policies
        flow_gbps = policies.compute_path_flow(np.full(len(SITES), np.inf))
        return policies.paths.compute_arc_load(flow_gbps, 1)[0]

    world.stop_controller(world.controllers[0][0])
    run_cycles(world, 5)
    assert world.routers[2].status.kind is ForwardingKind.SAFE
    assert not run_flag_command(world, HUB_DRAIN)
    assert sum_transit_limits() == 0
    assert world.routers[2].core.policies.rate_limit_gbps.all()
    assert not run_flag_command(world, HUB_DRAIN, is_set=False)
    assert sum_transit_limits() > 0


def test_slice_restored_from_a_snapshot_keeps_later_drains_and_undrains(world):
    assert not run_flag_command(world, HUB_DRAIN)
    snapshot = read_disks(world, EDGE_SITES)
    assert not run_flag_command(world, HUB_DRAIN, is_set=False)
    assert not run_flag_command(world, LINK_DRAIN)
    restart_routers(world, snapshot)
    restart_controller(world)
    world.run_until_recovered(2)
    assert {state.avoided_links for state in list_states(world)} == {frozenset([2])}
    logged = {w: e for _, w, e in world.history if isinstance(e, events.IntentChanged)}
    assert [(e.drained_links, e.drained_sites) for e in logged.values()] == [((2,), ())] * 6


def test_freeze_survives_the_loss_of_the_controllers_store(world):
    assert not run_flag_command(world, FREEZE)
    frozen = get_allowances(world)
    restart_controller(world)
    for _ in range(10):
        run_cycles(world, 0.5)
        assert np.array_equal(get_allowances(world), frozen)
    assert not run_flag_command(world, FREEZE, is_set=False)
    run_cycles(world, 1)
    assert not np.array_equal(get_allowances(world), frozen)


def test_deposed_controller_that_returns_keeps_its_successors_frozen_plan(world):
    successor = world.start_controller(replace(world.controllers[0][0].machine))
    run_cycles(world, 2)
    assert not run_flag_command(world, FREEZE)
    frozen = get_allowances(world)
    run_cycles(world, 2)
    assert np.array_equal(get_allowances(world), frozen)
    world.stop_controller(successor)
    run_cycles(world, 6)
    assert np.array_equal(get_allowances(world), frozen)


def write_and_lose_record(world, key, is_set):
    """Router 2 reports a record to its controllers, and loses it before any neighbour has it."""
    backup, router = read_disks(world, [2]), world.routers[2]
    write = build_write(*key, is_set, create_version(world).sequence)
    router.run_step(partial(router.core.receive_intent, write))
    stop_router(world, 2)
    for process in world.controllers[0]:
        assert write.records[0] in process.core._database.intent_records
    world.machines[NodeId(Role.ROUTER, 2)].record = backup[2]
    world.start_router(2)


@pytest.mark.parametrize("key", [FREEZE, LINK_DRAIN, HUB_DRAIN])
@pytest.mark.parametrize("was_set", [False, True])
def test_controllers_discard_a_record_that_every_router_has_lost(world, key, was_set):
    world.start_controller(replace(world.controllers[0][0].machine))
    run_cycles(world, 2)
    if was_set:
        assert not run_flag_command(world, key)
    write_and_lose_record(world, key, not was_set)
    run_cycles(world, 2)
    database = world.routers[2].synchronizer.database
    for process in world.controllers[0]:
        assert process.core._database.intent_records == database.intent_records
        assert process.core.is_frozen == (was_set and key == FREEZE)
    expected_links = frozenset([2] if was_set and key == LINK_DRAIN else [])
    assert {state.avoided_links for state in list_states(world)} == {expected_links}


def test_controller_keeps_a_freeze_that_its_partitioned_routers_have_lost(world):
    snapshot = read_disks(world, [0, 1])
    assert not run_flag_command(world, IntentKey(IntentKind.FREEZE, 1))
    topology = world.deployment.network.topology
    for link in np.flatnonzero(np.maximum(topology.link_source, topology.link_target) > 1):
        world.log_external_fault(events.FaultKind.LINK_DOWN, int(link), is_active=True)
        world.link_layer.set_link_failure(int(link), True)
    restart_routers(world, snapshot)
    run_cycles(world, 3)
    assert world.routers[0].core.accepts_requests
    assert not world.routers[0].synchronizer.database.intent_records
    assert world.controllers[1][0].core.is_frozen


def test_controller_without_a_plan_to_send_reads_an_unfreeze_whose_push_was_lost(monkeypatch):
    monkeypatch.setattr(Environment, "draw_read_delay", lambda *_: 0.75 * SETTINGS.cycle_s)
    world = start_world()
    assert not run_flag_command(world, FREEZE)
    monkeypatch.undo()
    run_cycles(world, 2)
    controller = world.controllers[0][0].core
    assert controller.is_frozen
    assert world.routers[2].status.kind is ForwardingKind.SAFE
    with monkeypatch.context() as patch:
        patch.setattr(controller, "receive_status", lambda status, now_s: None)
        assert not run_flag_command(world, FREEZE, is_set=False)
        run_cycles(world, 0.05)
    run_cycles(world, 1)
    assert not controller.is_frozen
    world.run_until_recovered(2)


def test_migrations_neither_end_nor_restore_a_freeze(world):
    assert not run_flag_command(world, FREEZE)
    migrate_cluster(world)
    assert world.controllers[0][0].core.is_frozen
    assert not run_flag_command(world, FREEZE, is_set=False)
    migrate_cluster(world, "contended")
    assert not world.controllers[0][0].core.is_frozen


def test_command_needs_three_routers_and_three_disks(world, monkeypatch):
    assert "2 routers respond" in run_flag_command(world, FREEZE, unreachable_sites=EDGE_SITES)
    assert not run_flag_command(world, FREEZE, unreachable_sites=[0, 1, 2])
    monkeypatch.setattr(
        world.environment,
        "draw_write_outcome",
        lambda node: WriteOutcome(is_stored=node.index < 2, is_reported=node.index < 2),
    )
    assert "2 routers stored" in run_flag_command(world, LINK_DRAIN)


def test_command_from_a_slow_clock_supersedes_what_it_reads(world):
    assert not run_flag_command(world, FREEZE)
    assert not run_command(world, set_flag(len(SITES), FREEZE, False, Version(1)))
    assert not world.controllers[0][0].core.is_frozen


def test_superseded_command_is_not_confirmed(world):
    world.start_command(set_flag(len(SITES), FREEZE, False, Version(2)), {})
    assert "reversed" in run_command(world, set_flag(len(SITES), FREEZE, True, Version(1)))


def test_wait_skips_a_drained_router_and_names_any_other(world):
    build_wait = partial(wait_for_routers, SITES, lambda state: True, "unfinished")
    assert not run_flag_command(world, HUB_DRAIN)
    assert not run_command(world, build_wait(), unreachable_sites=[0])
    assert run_command(world, build_wait(), unreachable_sites=[0, 3]) == "no response from router-3"


def test_migration_skips_only_a_router_that_is_drained_and_switched_off(world):
    drain = IntentKey(IntentKind.SITE_DRAIN, 5)
    assert not run_flag_command(world, drain)
    assert "router-5" in run_steps(world, [Step.PREPARE], unreachable_sites=[5])
    stop_router(world, 4)
    stop_router(world, 5)
    assert "no response from router-4;" in run_steps(world, [Step.PREPARE])
    world.start_router(4)
    migrate_cluster(world)
    world.start_router(5)
    world.run_until_recovered(2)
    assert {state.selection for state in list_states(world)} == {Selection("reversed")}


def test_shares_become_static_only_once_every_router_has_settled(world, monkeypatch):
    assert not switch_shares(world, ShareMode.DYNAMIC)
    with monkeypatch.context() as patch:
        patch_state(patch, world, 3, are_shares_settled=False)
        assert "router-3" in switch_shares(world, ShareMode.STATIC)
    assert {state.share_mode for state in list_states(world)} == {ShareMode.TRANSITION}
    assert "unfinished" in run_steps(world, [Step.PREPARE])
    assert not switch_shares(world, ShareMode.STATIC)
    assert {state.share_mode for state in list_states(world)} == {ShareMode.STATIC}


def test_commit_waits_for_settled_shares(world, monkeypatch):
    assert not switch_shares(world, ShareMode.DYNAMIC)
    patch_state(monkeypatch, world, 3, are_shares_settled=False)
    assert "router-3" in run_steps(world, [Step.PREPARE, Step.COMMIT])
    assert {state.selection.active_id for state in list_states(world)} == {"contended"}
    assert "finish the migration" in switch_shares(world, ShareMode.STATIC)


def test_shares_stay_static_unless_every_router_supports_others(world, monkeypatch):
    assert not switch_shares(world, ShareMode.STATIC)
    patch_state(monkeypatch, world, 0, software_version="")
    assert "upgrade router-0" in switch_shares(world, ShareMode.DYNAMIC)
    assert not run_flag_command(world, HUB_DRAIN)
    stop_router(world, 0)
    assert "no response from router-0" in switch_shares(world, ShareMode.DYNAMIC)
    assert {state.share_mode for state in list_states(world)} == {ShareMode.STATIC}
