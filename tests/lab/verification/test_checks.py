"""Each check holds on a correct log, and fails when one record is altered."""

import itertools
import subprocess
import sys

import pytest

from geltrun.lab.supervisor.machine import PAUSE_POLL_INTERVAL_S
from geltrun.lab.verification.durability import check_durability
from geltrun.lab.verification.fallback import check_fallback
from geltrun.lab.verification.isolation import check_isolation
from geltrun.lab.verification.traffic import CycleSummary, check_overload, check_throughput
from geltrun.model import events
from geltrun.model.codec import compute_digest
from geltrun.model.errors import InputError
from geltrun.model.plan import NO_POLICIES, ForwardingKind
from geltrun.model.scenario import Fault, FaultKind
from geltrun.model.shares import ShareMode
from geltrun.ops.history.faults import PAUSE_DETECTION_DELAY_S
from tests.recorded_runs import SAFE_TABLES, RecordedRun, build_history, build_table


def build_run(directory):
    run = RecordedRun(directory, [[50, 50]] * 6)
    run.install_plan(0, 1, 40)
    return run


@pytest.fixture
def run(tmp_path):
    return build_run(tmp_path / "run")


def assert_violated(verdict, expected_text):
    assert verdict.status == "violated"
    assert expected_text in verdict.detail


def test_a_run_without_plans_or_faults_exercises_nothing(tmp_path):
    history = build_history(RecordedRun(tmp_path, [[1, 1]]))
    for check_promise in check_durability, check_fallback, check_isolation:
        assert check_promise(history).status == "not_exercised"


@pytest.mark.parametrize(
    ("fields", "expected_text"),
    [
        ({"slice_index": 1}, "a plan of slice 1"),
        ({"version": 1}, "accepted version 1 after 1"),
        ({"election_id": 0}, "election ID 0 after 1"),
        ({"digest": "torn"}, "differs from the one sent"),
        ({"safe_at_s": 49}, "after it expired"),
        ({"paths_digest": "other"}, "on paths other than version 2's"),
    ],
)
def test_accepting_a_bad_plan_violates_durability(run, fields, expected_text):
    assert check_durability(build_history(run)).status == "held"
    run.install_plan(0, 50, 40, **fields)
    assert_violated(check_durability(build_history(run)), expected_text)


def test_a_router_that_never_writes_violates_durability(run):
    run.install_plan(0, 50, 40)
    run.events["router-0"].remove(events.RecordSaved(50))
    assert_violated(check_durability(build_history(run)), "its store had not saved")


def test_a_plan_below_the_fence_violates_durability(run):
    run.log_router(0, events.RecordSaved(10))
    run.log_router(0, events.FenceAccepted(10, 2))
    run.install_plan(0, 50, 40)
    assert_violated(check_durability(build_history(run)), "election ID 1 after 2")


def test_forwarding_by_an_unaccepted_version_violates_durability(run):
    run.versions[0] = 7
    run.change_table(0, 50, SAFE_TABLES[0])
    assert_violated(check_durability(build_history(run)), "version 7, expected 1")


def test_a_truncated_segment_list_violates_durability(run):
    run.install_plan(0, 50, build_table(40, (0, 2)))
    assert_violated(check_durability(build_history(run)), "does not lead to its endpoint")


def test_an_acknowledgment_without_an_acceptance_violates_durability(run):
    run.log_controller(0, events.PlanAcknowledged(20, 0, 1, 2))
    run.install_plan(0, 50, 40, version=3)
    assert_violated(check_durability(build_history(run)), "without accepting it")


@pytest.mark.parametrize("is_log_tail_lost", [False, True])
@pytest.mark.parametrize(
    ("kind", "version", "expected_status"),
    [
        (FaultKind.ROUTER_RESTART, 2, "held"),
        (FaultKind.ROUTER_RESTART, 1, "violated"),
        (FaultKind.ROUTER_RESTART, 0, "violated"),
        (FaultKind.ROUTER_DISK_LOSS, 0, "held"),
        (None, 1, "violated"),
    ],
)
def test_a_restart_must_recover_the_acknowledged_plan(
    run, kind, version, expected_status, is_log_tail_lost
):
    run.install_plan(0, 50, 40)
    if is_log_tail_lost:
        del run.events["router-0"][-2:]
    if kind:
        run.log_fault(kind, 0, 50.1, 60)
    run.log_router(0, events.RouterStarted(60, version > 0, version, f"d{version}"))
    assert check_durability(build_history(run)).status == expected_status


def test_a_slow_clock_may_date_a_disk_loss_before_the_run(run):
    run.install_plan(0, -3, 40)
    run.log_fault(FaultKind.ROUTER_DISK_LOSS, 0, 0.4, 0.5)
    run.log_router(0, events.RouterStarted(-0.5, False, 0, ""))
    assert check_durability(build_history(run)).status == "held"


def test_a_simulated_pause_outlasts_a_restart(run):
    run.log_fault(FaultKind.ROUTER_POWER_LOSS, 0, 10, 30)
    run.log_fault(FaultKind.ROUTER_PAUSE, 0, 20, 40)
    run.log_router(0, events.RouterStarted(30, True, 0, ""))
    assert [fault.end_s for fault in build_history(run).faults] == [30, 40]


def test_erasing_an_old_store_does_not_excuse_the_lost_plan(run):
    run.install_plan(0, 50, 40)
    run.log_router(0, events.RouterStarted(60, True, 1, "d1"))
    run.log_router(0, events.RouterStarted(60.01, False, 0, ""))
    verdict = check_durability(build_history(run))
    assert verdict.detail.endswith("restarted with version 1 after acknowledging 2")


@pytest.mark.parametrize(
    ("time_s", "table", "kind", "expected_text"),
    [
        (400, SAFE_TABLES[0], ForwardingKind.SAFE, "1 routers moved to their safe plans"),
        (300, SAFE_TABLES[0], ForwardingKind.SAFE, "100.00 s before its lease ended"),
        (450, SAFE_TABLES[0], ForwardingKind.SAFE, "50.00 s past its lease"),
        (398, SAFE_TABLES[0], ForwardingKind.BRIDGE, "200.00 s past its lease"),
        (400, build_table(10, (0, 3)), ForwardingKind.SAFE, "other than those of its safe"),
        (400, NO_POLICIES, ForwardingKind.SAFE, "other than those of its safe"),
        (400, NO_POLICIES, ForwardingKind.EMPTY, "dropped all policies"),
    ],
)
def test_fallback_starts_when_the_lease_ends(run, time_s, table, kind, expected_text):
    run.change_table(0, time_s, table, kind)
    verdict = check_fallback(build_history(run))
    assert expected_text in verdict.detail
    assert verdict.status == ("held" if "moved" in expected_text else "violated")


@pytest.mark.parametrize(
    ("clock_error_s", "delay_s", "expected_status"),
    [(0.2, 0.15, "held"), (0.2, 0.25, "violated"), (2, 1.5, "held")],
)
def test_a_lease_may_end_late_by_the_clock_error(tmp_path, clock_error_s, delay_s, expected_status):
    run = RecordedRun(tmp_path, [[50, 50]] * 6, cycle_s=4, clock_error_s=clock_error_s)
    run.install_plan(0, 1, 40)
    run.change_table(0, 16 + delay_s, SAFE_TABLES[0], ForwardingKind.SAFE)
    assert check_fallback(build_history(run)).status == expected_status


@pytest.mark.parametrize(
    ("due_at_s", "safe_at_s", "expected_status"),
    [(16, 16.6, "held"), (16.3, 16.6, "violated"), (16, 17.1, "violated")],
)
def test_only_a_starved_router_may_be_later(tmp_path, due_at_s, safe_at_s, expected_status):
    run = RecordedRun(tmp_path, [[50, 50]] * 6, cycle_s=4, clock_error_s=0.2)
    run.install_plan(0, 1, 40)
    run.log_router(0, events.TimerDelayed(safe_at_s, due_at_s))
    run.change_table(0, safe_at_s, SAFE_TABLES[0], ForwardingKind.SAFE)
    assert check_fallback(build_history(run)).status == expected_status


@pytest.mark.parametrize(
    ("safe_at_s", "expected_text"),
    [(150, "within a lease of losing"), (500, "no lease expired"), (550, "kept no policies for")],
)
def test_a_router_without_its_store_is_empty_for_one_lease(run, safe_at_s, expected_text):
    run.log_router(0, events.RouterStarted(150, False, 0, ""))
    run.versions[0] = 0
    run.change_table(0, 150, NO_POLICIES, ForwardingKind.EMPTY)
    run.change_table(0, safe_at_s, SAFE_TABLES[0], ForwardingKind.SAFE)
    assert expected_text in check_fallback(build_history(run)).detail


def test_a_restored_store_may_be_discarded_long_after_the_start(run):
    run.install_plan(0, 50, 40)
    run.log_fault(FaultKind.ROUTER_DISK_LOSS, 0, 55, 60)
    run.log_router(0, events.RouterStarted(60, True, 1, "d1"))
    run.log_router(0, events.RouterStarted(90, False, 0, ""))
    assert check_durability(build_history(run)).status == "held"


@pytest.mark.parametrize(
    ("limit_gbps", "step_s", "expected_status"),
    [(0, -3600, "held"), (30, -3600, "violated"), (0, 0, "violated")],
)
def test_a_start_on_a_wrong_clock_is_no_early_fallback(run, limit_gbps, step_s, expected_status):
    run.log_router(0, events.RouterStarted(60 - step_s, True, 1, "d1"))
    run.change_table(0, 60 - step_s, build_table(limit_gbps, (0, 2, 3)), ForwardingKind.SAFE)
    if step_s:
        run.log_router(0, events.ClockStepped(60.1, step_s))
    run.change_table(0, 60.1, build_table(40, (0, 2, 3)), ForwardingKind.PLAN)
    run.change_table(0, 400, SAFE_TABLES[0], ForwardingKind.SAFE)
    assert check_fallback(build_history(run)).status == expected_status


def test_a_short_lease_does_not_excuse_an_early_fallback(run):
    run.install_plan(0, 2, 40, safe_at_s=300)
    run.change_table(0, 300, SAFE_TABLES[0], ForwardingKind.SAFE)
    assert_violated(check_fallback(build_history(run)), "before its lease ended")


def test_a_pause_is_detected_late_and_ends_at_the_next_record(tmp_path):
    assert max(PAUSE_POLL_INTERVAL_S.values()) <= PAUSE_DETECTION_DELAY_S
    run = RecordedRun(tmp_path, [[50, 50]] * 6, clock_error_s=0.1)
    run.install_plan(0, 1, 40)
    run.log_fault(FaultKind.ROUTER_PAUSE, 0, 400.4, 410.4, is_external=True)
    run.change_table(0, 410, SAFE_TABLES[0], ForwardingKind.SAFE)
    assert check_fallback(build_history(run)).status == "held"
    assert build_history(run).faults[0].end_s == 410


def test_a_run_whose_supervisors_were_killed_ends_at_its_last_record(tmp_path):
    run = RecordedRun(tmp_path, [[20, 20]] * 9, is_simulated=False)
    del run.events["supervisor-router-0"]
    for time_s in 1, 101, 201:
        run.install_plan(0, time_s, 40)
    report = run.compute_report(has_baselines=False)
    assert (report.cycle_count, report.promises["fallback"].status) == (2, "not_exercised")


@pytest.mark.parametrize("is_heard_again", [False, True])
def test_a_router_that_never_returns_holds_no_lease(tmp_path, is_heard_again):
    run = RecordedRun(tmp_path, [[20, 20]] * 6, is_simulated=False)
    run.install_plan(0, 1, 40)
    run.log_router(2, events.NeighbourLost(53, 0, heard_at_s=50))
    run.log_router(2, events.LinkStatusChanged(53, 0, is_up=False))
    if is_heard_again:
        run.log_router(2, events.LinkStatusChanged(60, 0, is_up=True))
    history = build_history(run)
    assert [f.start_s for f in history.find_router_faults(0)] == ([] if is_heard_again else [50])
    assert check_fallback(history).status == ("violated" if is_heard_again else "not_exercised")


def test_a_long_lease_does_not_excuse_a_late_fallback(run):
    run.install_plan(0, 2, 40, cycle=5, safe_at_s=900)
    assert_violated(check_fallback(build_history(run)), "past its lease")


def test_a_router_that_is_down_falls_back_when_it_restarts(run):
    run.log_fault(FaultKind.ROUTER_RESTART, 0, 350, 450)
    run.log_router(0, events.RouterStarted(450, True, 1, "d1"))
    run.change_table(0, 450, SAFE_TABLES[0], ForwardingKind.SAFE)
    assert check_fallback(build_history(run)).status == "held"
    verdict = check_fallback(build_history(run), [CycleSummary(5, 1, 1, max_utilization=1.1)])
    assert_violated(verdict, "110.0% during fallback")


@pytest.mark.parametrize(("resumed_at_s", "expected_status"), [(450, "held"), (440, "violated")])
def test_a_paused_router_must_fall_back_when_it_resumes(run, resumed_at_s, expected_status):
    run.log_fault(FaultKind.ROUTER_PAUSE, 0, 350, resumed_at_s, is_external=True)
    run.change_table(0, 450, SAFE_TABLES[0], ForwardingKind.SAFE)
    assert check_fallback(build_history(run)).status == expected_status


def test_neighbours_date_a_power_loss_that_truncated_the_log(run):
    for site, heard_at_s in (1, 40), (2, 41), (3, 51):
        run.log_router(site, events.NeighbourLost(heard_at_s + 3, 0, heard_at_s))
    run.log_router(0, events.RouterStarted(60, True, 1, "d1"))
    assert [(fault.start_s, fault.end_s) for fault in build_history(run).faults] == [(41, 60)]


def test_a_partition_starts_before_it_is_detected(tmp_path):
    run = RecordedRun(tmp_path, [[50, 50]], is_simulated=False)
    for site, neighbour in (0, 3), (3, 0):
        run.log_router(site, events.NeighbourLost(30, neighbour, heard_at_s=20))
        run.log_router(site, events.LinkStatusChanged(30, 4, is_up=False))
        run.log_router(site, events.LinkStatusChanged(50, 4, is_up=True))
    (fault,) = (each for each in build_history(run).faults if each.kind is FaultKind.LINK_DOWN)
    assert (fault.target, fault.start_s, fault.end_s) == (4, 20, 50)


def test_a_partition_takes_a_member_before_its_scheduled_failure(tmp_path):
    faults = (Fault(FaultKind.LINK_DOWN, 3, 1, 2),)
    run = RecordedRun(tmp_path, [[50, 50]] * 3, faults=faults, is_simulated=False)
    for site in 2, 3:
        for time_s, link, is_up in (30, 2, False), (30, 3, False), (150, 2, True), (200, 3, True):
            run.log_router(site, events.LinkStatusChanged(time_s, link, is_up))
    failures = [each for each in build_history(run).faults if each.kind is FaultKind.LINK_DOWN]
    assert {each.target for each in failures if each.covers_time(50)} == {2, 3}


def test_an_unresponsive_controller_was_paused_only_if_it_resumes(tmp_path):
    run = RecordedRun(tmp_path, [[50, 50]] * 4, is_simulated=False)
    for cycle in (0, 2):
        run.log_estimate(0, cycle, [50, 50])
    kinds = [fault.kind for fault in build_history(run).find_controller_faults(0)]
    assert kinds == [FaultKind.CONTROLLER_PAUSE, FaultKind.CONTROLLER_KILL]


def test_isolation_compares_other_slices_with_the_reference(run, tmp_path):
    reference = build_run(tmp_path / "reference")
    reference.install_plan(0, 101, 45)
    reference.install_plan(1, 301, 45)
    options = {"reference": reference.write_directory(), "has_baselines": False}
    run.log_fault(FaultKind.CONTROLLER_KILL, 0, 100)
    run.install_plan(1, 301, 45)
    assert run.compute_report(**options).promises["isolation"].status == "held"
    run.change_table(1, 310, build_table(45 + 1e-12, (1, 2, 3)))
    run.change_table(1, 311, build_table(45, (1, 2, 3)))
    assert_violated(run.compute_report(**options).promises["isolation"], "'s1' in cycle 3 differs")


def compare_process_runs(directory, share_mode, changed_at_s, table, kind=ForwardingKind.REPAIR):
    """Return the verdict if s1, with 20 Gbps, changes to ``table`` beside slice 0's outage."""
    run, reference = (
        RecordedRun(directory / name, [[20, 20]] * 4, is_simulated=False, share_mode=share_mode)
        for name in ("run", "other")
    )
    for each, index in itertools.product((run, reference), range(2)):
        each.install_plan(index, 1, 30)
        for cycle in range(4):
            each.log_controller(index, events.ControllerIdle(100 * cycle + 50, cycle, True, True))
    run.log_fault(FaultKind.CONTROLLER_PARTITION, 0, 100)
    run.change_table(1, changed_at_s, table, kind)
    report = run.compute_report(reference=reference.write_directory(), has_baselines=False)
    return report.promises["isolation"]


@pytest.mark.parametrize(
    ("share_mode", "changed_at_s", "kind", "expected_status"),
    [
        (ShareMode.STATIC, 310, ForwardingKind.REPAIR, "violated"),
        (ShareMode.STATIC, 10, ForwardingKind.REPAIR, "not_exercised"),
        (ShareMode.DYNAMIC, 310, ForwardingKind.REPAIR, "not_exercised"),
        (ShareMode.DYNAMIC, 310, ForwardingKind.SAFE, "violated"),
    ],
)
def test_processes_are_compared_only_with_a_reference_that_they_can_repeat(
    tmp_path, share_mode, changed_at_s, kind, expected_status
):
    table = build_table(31, (1, 2, 3))
    verdict = compare_process_runs(tmp_path, share_mode, changed_at_s, table, kind)
    assert verdict.status == expected_status


@pytest.mark.parametrize(
    ("share_mode", "changed_at_s"), [(ShareMode.DYNAMIC, 110), (ShareMode.STATIC, 10)]
)
def test_processes_whose_policies_vary_must_deliver_what_the_reference_does(
    tmp_path, share_mode, changed_at_s
):
    verdict = compare_process_runs(tmp_path, share_mode, changed_at_s, build_table(18, (1, 2, 3)))
    assert_violated(verdict, "against 20 in the fault-free run")


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="Between processes with dynamic shares, a change that costs little looks like timing.",
)
def test_a_small_change_of_another_slices_process_violates_isolation(tmp_path):
    verdict = compare_process_runs(tmp_path, ShareMode.DYNAMIC, 110, build_table(19.5, (1, 2, 3)))
    assert verdict.status == "violated"


def test_a_reference_with_a_controller_fault_is_refused(run):
    run.log_fault(FaultKind.CONTROLLER_KILL, 0, 100)
    with pytest.raises(InputError, match="not a reference run"):
        run.compute_report(reference=run.directory)


def test_a_fallback_in_another_slice_violates_isolation(run):
    run.log_fault(FaultKind.CONTROLLER_PAUSE, 1, 50)
    assert check_isolation(build_history(run)).status == "held"
    run.change_table(0, 400, SAFE_TABLES[0], ForwardingKind.SAFE)
    assert_violated(check_isolation(build_history(run)), "only another slice's controller")


@pytest.mark.parametrize(
    ("kind", "target", "start_s", "expected_text"),
    [
        (FaultKind.ROUTER_PAUSE, 2, 300, "only another slice's controller"),
        (FaultKind.ROUTER_PAUSE, 1, 10, "only another slice's controller"),
        (FaultKind.CONTROLLER_PAUSE, 1, 10, "only another slice's controller"),
        (FaultKind.ROUTER_PAUSE, 1, 300, "2 routers of other slices kept their leases"),
    ],
)
def test_only_its_own_fault_during_its_lease_excuses_a_routers_fallback(
    run, kind, target, start_s, expected_text
):
    run.log_fault(FaultKind.CONTROLLER_PAUSE, 0, 50)
    run.log_fault(kind, target, start_s, start_s + 10)
    run.install_plan(1, 101, 40)
    run.change_table(1, 500, SAFE_TABLES[1], ForwardingKind.SAFE)
    assert expected_text in check_isolation(build_history(run)).detail


@pytest.mark.parametrize(
    ("version", "store", "is_erased", "expected_text"),
    [
        (0, ("boot", False, ""), False, "1 of them with a lost disk"),
        (0, ("boot", False, "store.sqlite.corrupt-1"), False, "restarted with a corrupt store"),
        (2, ("boot", True, ""), True, "erased an intact store after acknowledging 2"),
        (1, ("boot", False, "", 0, 1), True, "1 of them with a lost disk"),
        (1, ("boot", True, ""), True, "restarted with version 1 after acknowledging 2"),
        (1, ("next boot", False, ""), True, "restarted with version 1 after acknowledging 2"),
    ],
)
def test_only_a_missing_or_restored_store_excuses_a_lost_plan(
    run, version, store, is_erased, expected_text
):
    run.log_router(0, events.StoreOpened(2, "boot", True, ""))
    run.install_plan(0, 50, 40)
    run.log_router(0, events.RouterStarted(60, version > 0, version, f"d{version}"))
    run.log_router(0, events.StoreOpened(60, *store))
    if is_erased:
        run.log_router(0, events.RouterStarted(60.1, False, 0, "", is_erasure=True))
    assert expected_text in check_durability(build_history(run)).detail


@pytest.mark.parametrize(("limit_gbps", "expected_status"), [(0, "held"), (10, "violated")])
def test_a_restored_router_may_hold_other_paths_while_it_admits_nothing(
    run, limit_gbps, expected_status
):
    run.install_plan(0, 10, 40, paths_digest=compute_digest(SAFE_TABLES[0].paths))
    run.install_plan(0, 50, 40)
    run.log_fault(FaultKind.ROUTER_DISK_LOSS, 0, 55, 60)
    run.log_router(0, events.RouterStarted(60, True, 2, "d2"))
    run.versions[0] = 2
    run.change_table(0, 60, build_table(limit_gbps, (0, 3)), ForwardingKind.PLAN)
    assert check_durability(build_history(run)).status == expected_status


@pytest.mark.parametrize(("has_migrated", "expected_status"), [(True, "held"), (False, "violated")])
def test_a_plan_of_an_unloaded_deployment_gives_no_policies(run, has_migrated, expected_status):
    run.install_plan(0, 10, 40, paths_digest=compute_digest(SAFE_TABLES[0].paths))
    run.log_router(0, events.RouterStarted(60, True, 2, "d2"))
    if has_migrated:
        run.log_router(0, events.MigrationStepApplied(61, "test"))
    run.change_table(0, 61, NO_POLICIES, ForwardingKind.PLAN)
    assert check_durability(build_history(run)).status == expected_status


def test_a_migration_excuses_no_other_paths_than_the_plans(run):
    run.install_plan(0, 10, 40, paths_digest=compute_digest(SAFE_TABLES[0].paths))
    run.log_router(0, events.MigrationStepApplied(61, "test"))
    run.change_table(0, 61, build_table(0, (0, 3)), ForwardingKind.PLAN)
    assert_violated(check_durability(build_history(run)), "on paths other than version 2's")


@pytest.mark.parametrize(
    ("boot_id", "file_id", "write_age_s", "expected_status"),
    [
        ("boot", 8, 70, "held"),  # A copy was moved into place.
        ("next boot", 8, 70, "held"),
        ("boot", 7, 25, "held"),  # The files were overwritten after the router's last record.
        ("next boot", 7, 5, "held"),
        ("boot", 7, 30.1, "violated"),  # Only the router has written its files.
        ("next boot", 7, 25, "violated"),  # A power loss can drop the record of that write.
    ],
)
def test_an_invalid_marker_excuses_a_lost_plan_only_in_restored_files(
    run, boot_id, file_id, write_age_s, expected_status
):
    run.log_router(0, events.StoreOpened(2, "boot", True, "", 7))
    run.install_plan(0, 50, 40)
    run.log_router(0, events.RouterStarted(80, True, 1, "d1"))
    run.log_router(0, events.StoreOpened(80, boot_id, False, "", file_id, write_age_s))
    assert check_durability(build_history(run)).status == expected_status


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="restarted with version 1 after acknowledging 2"),
    reason="a restore that preserves the files' identities and times looks like a lost write",
)
@pytest.mark.parametrize("has_valid_marker", [True, False], ids=["disk image", "no markers"])
def test_a_restore_that_preserves_file_times_is_no_lost_write(run, has_valid_marker):
    run.log_router(0, events.StoreOpened(2, "boot", True, "", 7))
    run.install_plan(0, 50, 40)
    run.log_router(0, events.RouterStarted(80, True, 1, "d1"))
    run.log_router(0, events.StoreOpened(80, "next boot", has_valid_marker, "", 7, 79))
    verdict = check_durability(build_history(run))
    assert verdict.status == "held", verdict.detail


@pytest.mark.parametrize(
    ("file_id", "corrupt_name", "expected_status"),
    [(8, "", "held"), (7, "", "violated"), (0, "", "violated"), (8, "store.corrupt", "violated")],
)
def test_an_empty_disk_on_a_clock_before_cycle_0_is_no_lost_write(
    run, file_id, corrupt_name, expected_status
):
    run.log_router(0, events.StoreOpened(2, "boot", True, "", 7))
    run.log_router(0, events.RouterStarted(60 - 3600, True, 0, ""))
    run.log_router(0, events.StoreOpened(60 - 3600, "boot", True, corrupt_name, file_id, 0))
    run.log_router(0, events.RouterStarted(60.2 - 3600, False, 0, "", is_erasure=True))
    run.log_router(0, events.ClockStepped(60.3, 3600))
    verdict = check_durability(build_history(run))
    assert verdict.status == expected_status, verdict.detail


def test_a_new_store_on_a_right_clock_must_not_pass_for_the_old_one(run):
    run.log_router(0, events.StoreOpened(2, "boot", True, "", 7))
    run.log_router(0, events.RouterStarted(200, True, 0, ""))
    run.log_router(0, events.StoreOpened(200, "boot", True, "", 8, 0))
    assert_violated(check_durability(build_history(run)), "restarted with version 0")


def test_files_that_are_overwritten_just_after_a_power_loss_count_as_restored(run):
    run.log_router(0, events.StoreOpened(2, "boot", True, "", 7))
    run.install_plan(0, 50, 40)
    run.log_router(0, events.RouterStarted(55, True, 1, "d1"))
    run.log_router(0, events.StoreOpened(55, "next boot", False, "", 7, 1, has_copied_marker=True))
    assert check_durability(build_history(run)).status == "held"


@pytest.mark.parametrize(
    ("peaks", "expected_status"),
    [([1.0], "held"), ([1.04], "held"), ([1.06], "violated"), ([1.001, 1.001], "violated")],
)
def test_one_cycle_in_a_thousand_may_exceed_capacity_or_the_shares(peaks, expected_status):
    peaks = peaks + [1.0] * (1000 - len(peaks))
    cycles = [CycleSummary(cycle, 1, 1, peak) for cycle, peak in enumerate(peaks)]
    assert check_overload(cycles).status == expected_status
    cycles = [CycleSummary(0, 1, 1, 0.5, max_total_excess=peak - 1) for peak in peaks]
    assert check_overload(cycles).status == expected_status


def test_throughput_counts_only_with_every_controller_up():
    outage = CycleSummary(0, 100, 50, 1, central_gbps=100, are_controllers_up=False)
    assert check_throughput([outage]).status == "not_exercised"
    assert check_throughput([outage, CycleSummary(1, 100, 95.1, 1, 100)]).status == "held"
    assert check_throughput([outage, CycleSummary(1, 100, 94.9, 1, 100)]).status == "violated"


def test_clock_offsets_do_not_reorder_a_plan_and_the_acknowledgment_before_it(run):
    run.install_plan(1, 10, 40, clock_offset_s=1)
    run.log_controller(1, events.PlanSent(10.02, 2, 1, 2, "d2"))
    run.log_router(2, events.PlanAccepted(9.03, 1, 1, 2, 0, 398, 400, "d2"))
    run.change_table(2, 9.03, NO_POLICIES, ForwardingKind.PLAN)
    run.change_table(2, 20, NO_POLICIES)
    assert [state.time_s for state in build_history(run).states[2][1:]] == [11, 20]


def test_a_backward_clock_step_delays_a_plan_by_at_most_the_tolerated_error(run):
    run.change_table(0, 29, SAFE_TABLES[0])
    run.install_plan(0, 22, 40)
    assert [state.time_s for state in build_history(run).states[0][1:]] == [1, 24, 24]


def test_a_controller_that_starts_on_a_fast_clock_delays_no_plan(run):
    run.log_controller(0, events.ControllerStarted(26))
    run.install_plan(0, 22, 40)
    assert build_history(run).states[0][-1].time_s == 22


def test_an_unacknowledged_plan_takes_effect_after_it_was_sent(run):
    run.install_plan(0, 10, 40)
    run.install_plan(0, 30, 40, clock_offset_s=-10)
    del run.events["controller-0"][-1]
    assert build_history(run).states[0][-1].time_s == pytest.approx(29.99)


def test_verify_loads_no_controller_or_router_logic():
    program = "import sys, geltrun.cli.verify_command; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", program], text=True).split()
    prefixes = "geltrun.controller", "geltrun.router.", "geltrun.te.provision"
    assert [name for name in modules if name.startswith(prefixes)] == []
