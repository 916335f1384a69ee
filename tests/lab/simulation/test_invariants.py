"""Correct executions at the boundary of an invariant, each with a faulty one that violates it."""

import random
from dataclasses import replace

import pytest

from checking.contended_network import build_adversarial_controller, build_contended_network
from checking.dynamic_shares import SHARE_SETTINGS, DynamicShareCluster
from checking.fuzzing import SETTINGS
from checking.invariants import CheckedCluster, InvariantError
from checking.liveness import LivenessChecker
from checking.operator import MigratingDeployment, OperatedCluster, migrate_slices, set_flag
from checking.random_environment import RandomEnvironment
from geltrun.lab.simulation.environment import Environment, WriteOutcome
from geltrun.model.codec import compute_digest, decode_value
from geltrun.model.intent import IntentKey, IntentKind, Version
from geltrun.model.messages import Fence
from geltrun.model.migration import Step
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import FaultKind
from geltrun.model.shares import ShareMode
from geltrun.ops.operations.commands import change_share_mode
from geltrun.router.intent import IntentReplica
from geltrun.router.lease import RouterRecord
from geltrun.router.recovery import Recovery
from tests.lab.simulation import planted_bugs

SITE, HUBS = 2, (0, 1)

pytestmark = pytest.mark.usefixtures("silence_logging")


def start_cluster(cluster_type=CheckedCluster, settings=SETTINGS, **options):
    scenario, first = build_contended_network(1, is_saturated=False)
    deployment = MigratingDeployment.from_deployment(first)
    cluster = cluster_type(
        scenario,
        deployment,
        settings,
        [0, 1],
        Environment(),
        build_adversarial_controller,
        **options,
    )
    cluster.start_nodes()
    cluster.run_until(10)
    return cluster


def fail_hub_link(paused_sites):
    cluster = start_cluster()
    for site in paused_sites:
        cluster.set_process_paused(cluster.routers[site], True)
    cluster.log_external_fault(FaultKind.LINK_DOWN, 1, is_active=True)
    cluster.link_layer.set_link_failure(1, True)
    return cluster


def test_a_failure_between_paused_routers_is_repaired_after_the_hold_time():
    cluster = fail_hub_link(HUBS)
    cluster.run_until(15)
    assert not cluster.routers[SITE].core.policies.rate_limit_gbps.any()


def test_pauses_do_not_extend_the_repair_deadline(monkeypatch):
    planted_bugs.detect_pauses_slowly(monkeypatch)
    cluster = fail_hub_link(HUBS)
    with pytest.raises(InvariantError, match=r"limits violated at 11\.000"):
        cluster.run_until(15)


def test_a_pause_extends_no_repair_deadline_if_another_router_can_flood():
    cluster = fail_hub_link([0])
    cluster.routers[SITE].receive_update = lambda *_: None
    with pytest.raises(InvariantError, match=r"limits violated at 11\.000"):
        cluster.run_until(15)


def check_liveness(cluster):
    liveness = LivenessChecker(cluster, RandomEnvironment(random.Random(0), float, SETTINGS, {}))
    cluster.extra_checks.append(liveness.check_state)


def reboot_without_controller_and_one_neighbour():
    cluster = start_cluster()
    check_liveness(cluster)
    cluster.stop_controller(cluster.controllers[0][0])
    cluster.stop_router(HUBS[0])
    cluster.run_until(50)
    cluster.erase_memory(cluster.routers[SITE].node)
    cluster.crash_process(cluster.routers[SITE])
    cluster.run_until(60)


def test_a_router_that_waits_for_every_neighbour_violates_resumption(monkeypatch):
    reboot_without_controller_and_one_neighbour()
    planted_bugs.wait_for_every_neighbour(monkeypatch)
    with pytest.raises(InvariantError, match=r"resumption violated at 55\.000"):
        reboot_without_controller_and_one_neighbour()


def restart_without_share_messages():
    cluster = start_cluster(DynamicShareCluster, SHARE_SETTINGS, has_share_agents=True)
    check_liveness(cluster)
    cluster.environment.draw_share_delays = lambda *_: ()
    cluster.crash_process(cluster.routers[SITE])
    cluster.run_until(19)


def test_a_router_that_does_not_revoke_loans_violates_floor(monkeypatch):
    restart_without_share_messages()
    planted_bugs.omit_loan_revocation(monkeypatch)
    with pytest.raises(InvariantError, match="floor violated"):
        restart_without_share_messages()


def migrate_without_paused_router():
    cluster = start_cluster(DynamicShareCluster)
    cluster.start_command(set_flag(3, IntentKey(IntentKind.SITE_DRAIN, SITE), True, Version(1)), {})
    cluster.finish_commands()
    cluster.set_process_paused(cluster.routers[SITE], True)
    cluster.run_until(15)
    for sequence, step in enumerate([Step.PREPARE, Step.COMMIT], start=2):
        command = migrate_slices(cluster.deployment, [step], "reversed", [0, 1], Version(sequence))
        outcomes = cluster.start_command(command, {})
        cluster.finish_commands()
        assert outcomes == [None]
    cluster.run_until(30)
    cluster.set_process_paused(cluster.routers[SITE], False)
    return cluster


def test_a_migration_skips_a_drained_and_paused_router_that_later_resumes():
    cluster = migrate_without_paused_router()
    cluster.run_until(50)
    router = cluster.routers[SITE].core
    assert router.admits_traffic and router.config.deployment_id == "reversed"


def test_a_skipped_router_that_resumes_on_its_old_deployment_violates_capacity(monkeypatch):
    cluster = migrate_without_paused_router()
    monkeypatch.setattr(IntentReplica, "follow_selection", lambda _, config, *rest: config)
    with pytest.raises(InvariantError, match=r"capacity|division"):
        cluster.run_until(50)


def test_no_allowance_exceeds_a_policer_when_restored_routers_hear_of_a_commit():
    """They have missed the switch of the policers too, which only the paused router knows."""

    def run_step(step, sequence):
        command = migrate_slices(cluster.deployment, [step], "reversed", [0, 1], Version(sequence))
        outcomes = cluster.start_command(command, {})
        cluster.finish_commands()
        assert outcomes == [None]

    cluster, indexes = start_cluster(OperatedCluster), (HUBS[1], SITE)
    run_step(Step.PREPARE, 1)
    backups = [cluster.routers[index].machine.record for index in indexes]
    run_step(Step.COMMIT, 2)
    cluster.set_process_paused(cluster.routers[HUBS[0]], True)
    cluster.run_until(15)
    for index, backup in zip(indexes, backups, strict=True):
        cluster.stop_router(index)
        cluster.log_external_fault(FaultKind.ROUTER_DISK_LOSS, index, is_active=True)
        cluster.machines[NodeId(Role.ROUTER, index)].record = backup
    for index in indexes:
        cluster.start_router(index)
    cluster.run_until(45)
    assert all(cluster.routers[index].core.config.is_prepared for index in indexes)
    cluster.set_process_paused(cluster.routers[HUBS[0]], False)
    cluster.run_until(50)
    assert {each.core.config.deployment_id for each in cluster.routers.values()} == {"reversed"}


def test_no_grant_of_the_previous_deployment_is_used_after_a_switch_to_dynamic_shares():
    def run_command(command):
        outcomes = cluster.start_command(command, {})
        cluster.finish_commands()
        return outcomes[0]

    settings = replace(SHARE_SETTINGS, share_mode=ShareMode.STATIC)
    cluster = start_cluster(DynamicShareCluster, settings, has_share_agents=True)
    for (controller,) in list(cluster.controllers.values()):
        cluster.stop_controller(controller)
    cluster.run_until(85)  # No plan delays the end of a migration.
    assert not run_command(migrate_slices(cluster.deployment, Step, "reversed", [0, 1], Version(1)))
    cluster.run_until(100)
    cluster.environment.draw_share_delays = lambda *_: ()
    assert not run_command(
        migrate_slices(cluster.deployment, Step, "contended", [0, 1], Version(1))
    )
    run_command(change_share_mode(cluster.routers, ShareMode.DYNAMIC, Version(2)))
    del cluster.environment.draw_share_delays
    cluster.run_until(cluster.scheduler.now_s + SETTINGS.cycle_s)
    assert not run_command(change_share_mode(cluster.routers, ShareMode.DYNAMIC, Version(3)))


def restart_with_record(cluster, record):
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(cluster.environment, "draw_surviving_record", lambda _: record)
        cluster.crash_process(cluster.routers[SITE])
    cluster.run_until(cluster.scheduler.now_s + 1)


def test_a_lower_version_that_was_stored_but_not_logged_after_a_disk_loss_is_current():
    cluster = start_cluster()
    cluster.run_until(30)
    (controller,) = cluster.controllers[0]
    cluster.stop_controller(controller)
    plan = decode_value(cluster.routers[SITE].machine.record, RouterRecord).plan
    assert plan.version > 1
    restart_with_record(cluster, None)
    router = cluster.routers[SITE]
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
    cluster.run_until(32)
    cluster.environment.draw_write_outcome = lambda _: WriteOutcome(crashes=True)
    cluster._sent_digests.add((SITE, compute_digest(plan)))
    router.receive_request(plan, controller)
    cluster.run_until(35)
    assert not router.is_alive
    assert cluster.routers[SITE].status.version == 1
    assert cluster.routers[SITE].core.allowance.fraction.any()


def test_a_plan_that_was_stored_before_the_acknowledged_one_violates_recovery(monkeypatch):
    cluster = start_cluster()
    machine = cluster.routers[SITE].machine
    backup = machine.record
    restart_with_record(cluster, backup)
    cluster.run_until(30)
    cluster.stop_controller(cluster.controllers[0][0])
    machine.marked_record = backup
    monkeypatch.setattr(Recovery, "is_rolled_back", lambda *_: False)
    with pytest.raises(InvariantError, match="recovery"):
        restart_with_record(cluster, backup)


def step_clock_after_disk_loss():
    """The clock is ahead by the whole tolerated error, and the two steps cancel inexactly."""
    cluster = start_cluster()
    cluster.stop_controller(cluster.controllers[0][0])
    restart_with_record(cluster, None)
    cluster.run_until(cluster.scheduler.now_s + 2)
    cluster.routers[SITE].clock.peers = None
    cluster.routers[SITE].clock.correct_offset(SETTINGS.clock_error_s)
    cluster.routers[SITE].step_clock(SETTINGS.clock_error_s)
    for step_s in 4050.4, -4050.4:
        cluster.routers[SITE].step_clock(step_s)
    return cluster


def test_a_rounding_error_at_the_end_of_a_lost_lease_is_tolerated():
    cluster = step_clock_after_disk_loss()
    cluster.run_until(80)
    assert cluster.routers[SITE].core.allowance.fraction.any()


def test_admitting_a_microsecond_before_the_end_of_a_lost_lease_violates_recovery():
    cluster = step_clock_after_disk_loss()
    cluster.run_until(cluster.scheduler.now_s + 2)
    core = cluster.routers[SITE].core
    record = core._recovery.record
    core._recovery.record = replace(record, empty_until_s=record.empty_until_s - 1e-6)
    cluster.routers[SITE].run_step(core._update_state)
    with pytest.raises(InvariantError, match="recovery"):
        cluster.run_until(80)


def test_a_timer_that_stays_due_violates_quiescence(monkeypatch):
    monkeypatch.setattr("checking.invariants.MAX_EVENTS_PER_S", 1000)
    cluster = step_clock_after_disk_loss()
    cluster.run_until(cluster.scheduler.now_s + 10)
    router = cluster.routers[SITE]
    monkeypatch.setattr(router.sequencer, "get_next_deadline", lambda: 0.0)
    router.run_step(lambda _: None)
    with pytest.raises(InvariantError, match="quiescence"):
        cluster.run_until(cluster.scheduler.now_s + 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its new safe allowance is empty")
def test_a_router_that_learns_of_a_forgotten_migration_keeps_admitting_traffic():
    cluster = start_cluster(OperatedCluster)
    for sequence, step in enumerate(Step, start=1):
        command = migrate_slices(cluster.deployment, [step], "reversed", [0, 1], Version(sequence))
        outcomes = cluster.start_command(command, {})
        cluster.finish_commands()
        cluster.run_until(cluster.scheduler.now_s + 10)
        if outcomes != [None]:
            pytest.fail(f"step {step} has the outcome {outcomes}")
    for site in SITE, *HUBS:
        cluster.stop_router(site)
    for site in HUBS:
        cluster.log_external_fault(FaultKind.ROUTER_DISK_LOSS, site, is_active=True)
        cluster.machines[NodeId(Role.ROUTER, site)].record = None
        cluster.start_router(site)
    cluster.run_until(cluster.scheduler.now_s + 30)
    core = cluster.routers[HUBS[1]].core
    if core.config.deployment_id != "contended" or not core.allowance.fraction.any():
        pytest.fail("the hubs have no plans of the first deployment")
    cluster.start_router(SITE)
    cluster.run_until(cluster.scheduler.now_s + 0.1)
    assert core.allowance.fraction.any()
