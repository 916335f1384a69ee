"""Correct executions at the boundary of an invariant, each with a faulty one that violates it."""

from dataclasses import replace

import pytest

from checking.contended_network import build_adversarial_controller, build_contended_network
from checking.dynamic_shares import SHARE_SETTINGS, DynamicShareWorld
from checking.fuzzing import SETTINGS
from checking.invariants import CheckedWorld, InvariantError
from checking.operator import MigratingDeployment, migrate_slices, set_flag
from geltrun.lab.simulation.environment import Environment, WriteOutcome
from geltrun.model.codec import compute_digest, decode_value
from geltrun.model.intent import IntentKey, IntentKind, Version
from geltrun.model.messages import Fence
from geltrun.model.migration import Step
from geltrun.model.scenario import FaultKind
from geltrun.model.shares import ShareMode
from geltrun.ops.operations.ballot import change_share_mode
from geltrun.router.intent import IntentReplica
from geltrun.router.lease import RouterRecord
from geltrun.router.recovery import Recovery

SITE, HUBS = 2, (0, 1)

pytestmark = pytest.mark.usefixtures("silence_logging")


def start_world(world_type=CheckedWorld, settings=SETTINGS, **options):
    scenario, first = build_contended_network(1, is_saturated=False)
    deployment = MigratingDeployment.from_deployment(first)
    world = world_type(
        scenario,
        deployment,
        settings,
        [0, 1],
        Environment(),
        build_adversarial_controller,
        **options,
    )
    world.start_nodes()
    world.run_until(10)
    return world


def fail_hub_link(paused_sites):
    world = start_world()
    for site in paused_sites:
        world.set_router_paused(world.routers[site], True)
    world.log_external_fault(FaultKind.LINK_DOWN, 1, is_active=True)
    world.link_layer.set_link_failure(1, True)
    return world


def test_a_failure_between_paused_routers_is_repaired_after_the_hold_time():
    world = fail_hub_link(HUBS)
    world.run_until(15)
    assert not world.routers[SITE].core.policies.rate_limit_gbps.any()


def test_pauses_extend_the_repair_deadline_only_by_the_hold_time():
    world = fail_hub_link(HUBS)
    world.link_layer.set_unresponsive = lambda *_: None
    with pytest.raises(InvariantError, match=r"limits violated at 14\.500"):
        world.run_until(15)


def test_a_pause_extends_no_repair_deadline_if_another_router_can_flood():
    world = fail_hub_link([0])
    world.routers[SITE].receive_update = lambda *_: None
    with pytest.raises(InvariantError, match=r"limits violated at 11\.000"):
        world.run_until(15)


def migrate_without_paused_router():
    world = start_world(DynamicShareWorld)
    world.start_command(set_flag(3, IntentKey(IntentKind.SITE_DRAIN, SITE), True, Version(1)), {})
    world.finish_commands()
    world.set_router_paused(world.routers[SITE], True)
    world.run_until(15)
    for sequence, step in enumerate([Step.PREPARE, Step.COMMIT], start=2):
        command = migrate_slices(world.deployment, [step], "reversed", [0, 1], Version(sequence))
        outcomes = world.start_command(command, {})
        world.finish_commands()
        assert outcomes == [None]
    world.run_until(30)
    world.set_router_paused(world.routers[SITE], False)
    return world


def test_a_migration_skips_a_drained_and_paused_router_that_later_resumes():
    world = migrate_without_paused_router()
    world.run_until(50)
    router = world.routers[SITE].core
    assert router.is_trusted and router.config.deployment_id == "reversed"


def test_a_skipped_router_that_resumes_on_its_old_deployment_violates_capacity(monkeypatch):
    world = migrate_without_paused_router()
    monkeypatch.setattr(IntentReplica, "follow_selection", lambda _, config, now_s: config)
    with pytest.raises(InvariantError, match="capacity"):
        world.run_until(50)


def test_no_grant_of_the_previous_deployment_is_used_after_a_switch_to_dynamic_shares():
    def run_command(command):
        outcomes = world.start_command(command, {})
        world.finish_commands()
        return outcomes[0]

    settings = replace(SHARE_SETTINGS, share_mode=ShareMode.STATIC)
    world = start_world(DynamicShareWorld, settings, has_share_agents=True)
    for (controller,) in list(world.controllers.values()):
        world.stop_controller(controller)
    world.run_until(85)  # No plan delays the end of a migration.
    assert not run_command(migrate_slices(world.deployment, Step, "reversed", [0, 1], Version(1)))
    world.run_until(100)
    world.environment.draw_share_delays = lambda *_: ()
    assert not run_command(migrate_slices(world.deployment, Step, "contended", [0, 1], Version(1)))
    site_slice = world.deployment.network.site_slice.tolist()
    run_command(change_share_mode(site_slice, ShareMode.DYNAMIC, Version(2)))
    del world.environment.draw_share_delays
    world.run_until(world.scheduler.now_s + SETTINGS.cycle_s)
    assert not run_command(change_share_mode(site_slice, ShareMode.DYNAMIC, Version(3)))


def restart_with_record(world, record):
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(world.environment, "draw_surviving_record", lambda _: record)
        world.crash_process(world.routers[SITE])
    world.run_until(world.scheduler.now_s + 1)


def test_a_lower_version_that_was_stored_but_not_logged_after_a_disk_loss_is_current():
    world = start_world()
    world.run_until(30)
    (controller,) = world.controllers[0]
    world.stop_controller(controller)
    plan = decode_value(world.routers[SITE].machine.record, RouterRecord).plan
    assert plan.version > 1
    restart_with_record(world, None)
    router = world.routers[SITE]
    plan = replace(
        plan, election_id=plan.election_id + 1, version=1, boot_nonce=router.status.boot_nonce
    )
    fence = Fence(
        deployment_id=plan.deployment_id,
        slice_index=plan.slice_index,
        headend=SITE,
        election_id=plan.election_id,
        previous_election_id=0,
        request_id=1,
    )
    router.receive_request(fence, controller)
    world.run_until(32)
    world.environment.draw_write_outcome = lambda _: WriteOutcome(crashes=True)
    world._sent_digests.add((SITE, compute_digest(plan)))
    router.receive_request(plan, controller)
    world.run_until(35)
    assert not router.is_alive
    assert world.routers[SITE].status.version == 1
    assert world.routers[SITE].core.allowance.fraction.any()


def test_a_plan_that_was_stored_before_the_acknowledged_one_violates_recovery(monkeypatch):
    world = start_world()
    machine = world.routers[SITE].machine
    backup = machine.record
    restart_with_record(world, backup)
    world.run_until(30)
    world.stop_controller(world.controllers[0][0])
    machine.marked_record = backup
    monkeypatch.setattr(Recovery, "is_rolled_back", lambda *_: False)
    with pytest.raises(InvariantError, match="recovery"):
        restart_with_record(world, backup)


def step_clock_after_disk_loss():
    """The clock is ahead by the whole tolerated error, and the two steps cancel inexactly."""
    world = start_world()
    world.stop_controller(world.controllers[0][0])
    world.environment.draw_clock_offset = lambda _: SETTINGS.clock_error_s
    restart_with_record(world, None)
    for step_s in 4050.4, -4050.4:
        world.routers[SITE].step_clock(step_s)
    return world


def test_a_rounding_error_at_the_end_of_a_lost_lease_is_tolerated():
    world = step_clock_after_disk_loss()
    world.run_until(80)
    assert world.routers[SITE].core.allowance.fraction.any()


def test_admitting_a_microsecond_before_the_end_of_a_lost_lease_violates_recovery():
    world = step_clock_after_disk_loss()
    world.routers[SITE].core._recovery.ends_at_s -= 1e-6
    with pytest.raises(InvariantError, match="recovery"):
        world.run_until(80)
