"""Verdicts and past states follow the logged traffic and faults, not the schedule."""

import itertools
import math
import os
import tracemalloc
from dataclasses import replace

import numpy as np
import pytest
from pytest import approx

from geltrun.lab.evaluation.report import EvaluationOptions, check_run
from geltrun.model import events
from geltrun.model.node import NodeId, Role
from geltrun.model.plan import NO_POLICIES, ForwardingKind
from geltrun.model.scenario import Fault, FaultKind
from geltrun.ops.history.node_logs import NodeLog
from geltrun.ops.history.reading import has_stopped
from geltrun.ops.inspection.recording import Recording
from geltrun.ops.inspection.snapshot import NO_RECORDS, Cluster
from geltrun.ops.inspection.timeline import list_timeline
from geltrun.storage.event_log import EventLogWriter
from geltrun.storage.log_segments import Retention
from tests.lab.verification.test_history import (
    build_run,
    list_periods,
    read_recording,
    restart_router,
    write_inventory,
)
from tests.lab.verification.test_incomplete_logs import log_reading
from tests.recorded_runs import SAFE_TABLES, RecordedRun, build_table


def check_promises(run):
    return check_run(run.write_directory(), EvaluationOptions()).promises


def log_offered_rate(run, site, time_s, rate_gbps):
    run.log_router(site, events.OfferedRatesChanged(time_s, np.array([0, 0, 0, rate_gbps], float)))


def log_link_failure(run, link, start_s, end_s, sites=(2, 3)):
    for site in sites:
        run.log_router(site, events.LinkStatusChanged(start_s, link, is_up=False))
        run.log_router(site, events.LinkStatusChanged(end_s, link, is_up=True))


def test_drivers_that_take_turns_lose_what_their_rate_limits_drop(tmp_path):
    run = build_run(tmp_path, 1)
    for site in 0, 1:
        run.log_router(site, events.DriverStarted(-1))
        run.install_plan(site, 0, 50)
        run.log_estimate(site, 0, [45, 45])
        for turn in range(50):
            log_offered_rate(run, site, 2 * turn + 0.01, 90 * (turn % 2 == site))
    verdict = check_promises(run)["throughput"]
    assert verdict.status == "violated"
    assert run.compute_report().delivered_gbps == approx(50)


def test_a_drivers_bursts_above_all_capacity_are_no_loss(tmp_path):
    run = RecordedRun(tmp_path, [[0, 90]], is_simulated=False)
    run.log_router(1, events.DriverStarted(-1))
    run.deployment.share[:] = [[0], [1]]
    run.install_plan(1, 0, build_table(140, (1, 2, 3), (1, 2, 0, 3), weights=[100, 40]))
    run.change_table(0, 0, run.deployment.safe_routings[2].policies)
    run.log_estimate(1, 0, [0, 90])
    log_offered_rate(run, 1, 0, 180)
    log_offered_rate(run, 1, 50, 0)
    for time_s, delivered_gbps in (0, 140), (50, 0):
        log_reading(run, 3, time_s, [100, 40], [0, 0], delivered_gbps)
    assert check_promises(run)["throughput"].status == "held"


@pytest.mark.parametrize(("end_s", "expected_s"), [(None, 385), (60, 45)])
def test_an_unreadable_driver_is_unknown(tmp_path, end_s, expected_s):
    run = build_run(tmp_path)
    run.log_router(0, events.DriverStarted(-1))
    log_offered_rate(run, 0, 0, 20)
    run.log_router(0, events.DriverStatusChanged(15, is_readable=False))
    if end_s:
        run.log_router(0, events.DriverStatusChanged(end_s, is_readable=True))
    [interval] = check_run(run.write_directory(), EvaluationOptions()).unknown_intervals
    assert (interval.sites, interval.duration_s) == (["s0"], expected_s)
    assert 0 not in read_recording(run).read_snapshot(30).routers


def test_a_reading_does_not_hold_while_its_driver_is_unreadable(tmp_path):
    run = build_run(tmp_path, 1)
    run.log_router(2, events.DriverStarted(-1))
    for time_s, gbps in (0, 100), (10, 50):
        load_gbps = np.array([[0, 0, 80.0], [0, 0, 0]])
        arrays = np.array([400.0, 400, gbps]), load_gbps, 0 * load_gbps
        run.log_router(2, events.LinkLoadChanged(time_s, *arrays, math.nan))
    run.log_router(2, events.DriverStatusChanged(10.1, is_readable=False))
    assert check_promises(run)["overload"].status == "held"


def test_routers_keep_their_traffic_and_links_without_a_replayer(tmp_path):
    rates_gbps = [[25, 30], [5, 5], [1, 1], [2, 2]]
    run = RecordedRun(
        tmp_path, rates_gbps, is_simulated=False, faults=(Fault(FaultKind.LINK_DOWN, 2, 1, 3),)
    )
    for site in range(4):
        for time_s, effective_at_s in (-4, -math.inf), (0.01, 0), (250, 200), (300.01, 300):
            run.log_router(site, events.ConditionsApplied(time_s, effective_at_s))
    assert list_periods(run, FaultKind.LINK_DOWN) == [(250, 300)]
    assert read_recording(run).read_snapshot(150).routers[0].offered_gbps.sum() == 25
    cycles = run.compute_report(has_baselines=False).cycles
    assert [cycle.offered_gbps for cycle in cycles] == approx([55, 55, 28.5, 4])
    assert cycles[1].max_utilization == approx(0.55)


def test_drivers_do_not_have_the_scenarios_link_failures(tmp_path):
    run = build_run(tmp_path, faults=(Fault(FaultKind.LINK_DOWN, 2, 1, 3),))
    for site in range(4):
        run.log_router(site, events.DriverStarted(-1))
    assert list_periods(run, FaultKind.LINK_DOWN) == []


@pytest.mark.parametrize("period_s", [(37, 46), (36.5, 36.6)])
def test_a_drivers_link_failure_has_its_logged_times(tmp_path, period_s):
    run = build_run(tmp_path)
    for site in range(4):
        run.log_router(site, events.DriverStarted(-1))
    log_link_failure(run, 2, *period_s)
    assert list_periods(run, FaultKind.LINK_DOWN) == [period_s]


def test_a_controllers_logged_pause_excludes_its_cycle(tmp_path):
    run = build_run(tmp_path, 1)
    for site in 0, 1:
        run.install_plan(site, 0, 30)
    heartbeats = [events.Heartbeat(time_s) for time_s in (*range(1, 30, 5), *range(45, 100, 5))]
    heartbeats.insert(6, events.TimerDelayed(41, 27))
    run.events["controller-0"] += heartbeats
    assert list_periods(run, FaultKind.CONTROLLER_PAUSE) == [(27, 41)]
    assert not run.compute_report().cycles[0].are_controllers_up


@pytest.mark.parametrize("evidence", ["exit", "missed rollout", "takeover"])
def test_a_controller_whose_heartbeats_have_stopped_is_down(tmp_path, evidence):
    run = build_run(tmp_path, 2 if evidence == "missed rollout" else 1)
    run.log_estimate(0, 0, [20, 20])
    run.events["controller-0"] += map(events.Heartbeat, range(5, 55, 5))
    if evidence == "exit":
        run.events["controller-0"].append(events.ProcessExited(51))
    elif evidence == "takeover":
        run.events["controller-0-1"].append(events.LeadershipChanged(55, is_standby=False))
    else:
        run.log_router(0, events.Heartbeat(150))
    assert (50, math.inf) in list_periods(run, FaultKind.CONTROLLER_KILL)


@pytest.mark.parametrize("copied_at_s", [95, 80, 10])
def test_a_controller_whose_log_was_copied_early_is_not_down(tmp_path, copied_at_s):
    run = build_run(tmp_path, 1)
    run.log_estimate(0, 0, [20, 20])
    run.install_plan(0, 1, 20)
    run.events["controller-0"] += map(events.Heartbeat, range(5, copied_at_s + 1, 5))
    assert (copied_at_s, math.inf) not in list_periods(run, FaultKind.CONTROLLER_KILL)
    error = read_recording(run).read_snapshot(99).node_errors.get(NodeId(Role.CONTROLLER, 0))
    assert error == (None if copied_at_s == 95 else NO_RECORDS)


@pytest.mark.parametrize(
    ("limit_gbps", "logged_until_s", "expected_status"),
    [(20, 50, "held"), (10, 50, "not_exercised"), (10, 100, "violated")],
)
def test_a_miss_beside_a_silent_controller_is_unknown(
    tmp_path, limit_gbps, logged_until_s, expected_status
):
    run = build_run(tmp_path, 1)
    for index in 0, 1:
        run.log_estimate(index, 0, [20, 20])
        run.install_plan(index, 1, 20 if index else limit_gbps)
    run.events["controller-0"] += map(events.Heartbeat, range(5, logged_until_s + 1, 5))
    assert check_promises(run)["throughput"].status == expected_status


@pytest.mark.parametrize("has_statistics", [False, True])
@pytest.mark.parametrize(
    ("limits_gbps", "expected_status"),
    [
        ((20, 10), "violated"),
        ((10, 10), "violated"),
        ((10, 20), "not_exercised"),
        ((20, 18.5), "not_exercised"),
        ((18.5, 20), "held"),
    ],
)
def test_a_silent_controller_hides_no_miss_of_another_slice(
    tmp_path, limits_gbps, expected_status, has_statistics
):
    """Slice 0 is silent. A verdict must be right whether or not its controller was down."""
    run = build_run(tmp_path, 1)
    for index, limit_gbps in enumerate(limits_gbps):
        run.log_estimate(index, 0, [20, 20])
        run.install_plan(index, 1, limit_gbps)
    run.events["controller-0"] += map(events.Heartbeat, range(5, 51, 5))
    verdict = run.compute_report(has_statistics=has_statistics).promises["throughput"]
    assert verdict.status == expected_status, verdict.detail


@pytest.mark.parametrize("has_statistics", [False, True])
@pytest.mark.parametrize(("limit_gbps", "expected_status"), [(5, "not_exercised"), (20, "held")])
def test_a_miss_far_above_the_optimum_is_not_held(
    tmp_path, limit_gbps, expected_status, has_statistics
):
    """The routers keep crossing the drained s2, without which only s0 has a path."""
    run = build_run(tmp_path, 1)
    run.log_router(0, events.IntentChanged(-1, (), (2,), ()))
    run.install_plan(1, 1, limit_gbps)
    verdict = run.compute_report(has_statistics=has_statistics).promises["throughput"]
    assert verdict.status == expected_status, verdict.detail
    assert ("above the optimum of 20.0 Gbps" in verdict.detail) == (expected_status != "held")


@pytest.mark.parametrize(
    ("delay_s", "has_offset", "expected_status"),
    [
        (0.9, False, "held"),
        (1.2, False, "not_exercised"),
        (1.3, False, "violated"),
        (2.5, False, "violated"),
        (3.5, False, "violated"),
        (0.9, True, "held"),
        (2.5, True, "not_exercised"),
        (3.5, True, "violated"),
    ],
)
def test_a_repair_after_over_one_second_is_an_overload_on_several_machines(
    tmp_path, delay_s, has_offset, expected_status
):
    run = build_run(tmp_path, 2, rate_gbps=30, faults=(Fault(FaultKind.LINK_DOWN, 3, 1),))
    if has_offset:
        run.log_router(2, events.ClockOffsetMeasured(90, 0.9))
    for site in 0, 1:
        run.change_table(site, 100 + delay_s, build_table(25, (site, 2, 3)))
    verdict = check_promises(run)["overload"]
    assert verdict.status == expected_status, verdict.detail


@pytest.mark.parametrize(
    ("offset_at_s", "expected_status"),
    [(10, "violated"), (190, "not_exercised"), (390, "not_exercised"), (490, "violated")],
)
def test_a_clock_offset_excuses_only_the_repairs_near_it(tmp_path, offset_at_s, expected_status):
    run = build_run(tmp_path, 5, rate_gbps=30, faults=(Fault(FaultKind.LINK_DOWN, 3, 3),))
    run.log_router(2, events.ClockOffsetMeasured(offset_at_s, 0.9))
    for site in 0, 1:
        run.change_table(site, 302.5, build_table(25, (site, 2, 3)))
    assert check_promises(run)["overload"].status == expected_status


@pytest.mark.parametrize(
    ("delay_s", "expected_status"), [(0.9, "not_exercised"), (1.1, "violated")]
)
def test_a_measured_overload_needs_no_allowance_for_clock_skew(tmp_path, delay_s, expected_status):
    """Router s2 dates both the failure and the end of its overload, which lasts ``delay_s``."""
    run = build_run(tmp_path, 2, rate_gbps=30, faults=(Fault(FaultKind.LINK_DOWN, 3, 1),))
    run.log_router(2, events.ClockOffsetMeasured(90, 0.9))
    for time_s, capacity_gbps, load_gbps in (90, 100, 30), (100, 50, 30), (100 + delay_s, 50, 25):
        loads_gbps = np.array([[0.0, 0.0, load_gbps]] * 2)
        arrays = np.array([400.0, 400.0, capacity_gbps]), loads_gbps, 0 * loads_gbps
        run.log_router(2, events.LinkLoadChanged(time_s, *arrays, 0.0))
    for site in 0, 1:
        run.change_table(site, 101.8, build_table(25, (site, 2, 3)))
    assert check_promises(run)["overload"].status == expected_status


def test_a_router_that_is_down_does_not_fall_back(tmp_path):
    run = build_run(tmp_path, 6)
    run.install_plan(0, 1, 20)
    run.log_fault(FaultKind.ROUTER_PAUSE, 0, 50, 500, is_external=True)
    entries = [each for each in list_timeline(read_recording(run)) if each.kind == "fallback"]
    assert [each.start_cycle for each in entries] == [5]


@pytest.mark.parametrize(("restored_at_s", "expected_status"), [(12, "held"), (60, "violated")])
def test_a_restarted_router_must_get_its_links_back(tmp_path, restored_at_s, expected_status):
    run = build_run(tmp_path, 1)
    for index in 0, 1:
        run.install_plan(index, 1, 30)
        run.log_estimate(index, 0, [20, 20])
    run.change_table(1, 9, SAFE_TABLES[1])
    run.log_fault(FaultKind.ROUTER_RESTART, 1, 9, 10, is_external=True)
    restart_router(run, 1, 10)
    run.change_table(1, 10, build_table(0, (1, 2, 3)))
    run.change_table(1, restored_at_s, SAFE_TABLES[1])
    log_link_failure(run, 1, 9.5, restored_at_s, sites=[2])
    assert check_promises(run)["throughput"].status == expected_status


@pytest.mark.parametrize(("end_s", "expected_periods"), [(60, [(20, 60)]), (21.5, [])])
def test_a_link_that_only_one_end_timed_out_is_down(tmp_path, end_s, expected_periods):
    run = build_run(tmp_path, 1)
    run.log_router(2, events.NeighbourLost(21, 1, 20))
    log_link_failure(run, 1, 21, end_s, sites=[2])
    run.events["router-1"] += map(events.Heartbeat, range(5, 105, 5))
    assert list_periods(run, FaultKind.LINK_DOWN) == expected_periods


def test_a_node_that_outlives_the_supervisors_keeps_the_cluster_running(tmp_path):
    directory = build_run(tmp_path, 1).write_directory()
    write_inventory(directory)
    os.utime(directory.get_event_log_path("supervisor-router-0"), (0, 0))
    writer = EventLogWriter(directory.get_event_log_path("router-0"))
    assert has_stopped(directory)
    writer.append(events.RouterStarted(130, True, 0, ""))
    assert not has_stopped(directory)
    writer.append(events.ProcessExited(140))
    assert has_stopped(directory)


def test_a_delay_on_a_wrong_clock_keeps_its_duration():
    records = [events.RouterStarted(0, True, 0, ""), events.TimerDelayed(2, 1)]
    log = NodeLog.from_records([*records, events.ClockStepped(3603, 3600)])
    assert log.select_events(events.TimerDelayed) == [events.TimerDelayed(3602, 3601)]


def measure_evaluation_bytes(directory):
    tracemalloc.start()
    try:
        check_run(directory, EvaluationOptions())
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


def test_an_evaluation_holds_no_later_traffic_rows_in_memory(tmp_path):
    def measure_peak_bytes(row_count):
        run = RecordedRun(tmp_path / str(row_count), np.full((row_count, 2), 20.0))
        run.scenario = replace(run.scenario, history=build_run(tmp_path).scenario.history)
        run.manifest = replace(run.manifest, cycle_count=2)
        return measure_evaluation_bytes(run.write_directory())

    measure_peak_bytes(2)  # It loads the compiled functions.
    assert measure_peak_bytes(100_000) - measure_peak_bytes(3) < 100_000 * 8


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a check holds whole logs in memory")
def test_the_memory_of_an_evaluation_does_not_grow_with_a_log(tmp_path, monkeypatch):
    def measure_peak_bytes(plan_count):
        run = RecordedRun(tmp_path / str(plan_count), [[20, 20]] * 20)
        for time_s in np.linspace(1, 1999, plan_count).tolist():
            run.install_plan(0, time_s, SAFE_TABLES[0])
        return measure_evaluation_bytes(run.write_directory())

    monkeypatch.setattr("geltrun.model.limits.MAX_FILE_BYTES", 2**16)  # the size of the read buffer
    measure_peak_bytes(2)  # It loads the compiled functions.
    assert measure_peak_bytes(4000) - measure_peak_bytes(2000) < 2000 * 100


@pytest.mark.parametrize(
    ("refusing_sites", "refused_at_s", "expected_status"),
    [([2], 30, "held"), ([2], 30.1, "violated"), ([], 30, "violated")],
)
def test_a_router_whose_neighbours_refuse_its_traffic_holds_no_share(
    tmp_path, refusing_sites, refused_at_s, expected_status
):
    run = build_run(tmp_path, 1)
    run.install_plan(2, 30, build_table(40, (2, 3)), slice_index=1)
    run.change_table(1, 30.3, build_table(0, (1, 2, 3)))
    log_link_failure(run, 1, refused_at_s, 30.4, refusing_sites)
    assert check_promises(run)["overload"].status == expected_status


@pytest.mark.parametrize(("end_cycle", "expected_status"), [(None, "held"), (1, "violated")])
def test_rate_limits_hold_no_share_beyond_a_dead_link(tmp_path, end_cycle, expected_status):
    run = build_run(tmp_path, 2, faults=(Fault(FaultKind.LINK_DOWN, 0, 0, end_cycle, offset_s=20),))
    run.install_plan(0, 30, build_table(90, (0, 2, 3)))
    run.change_table(0, 150, SAFE_TABLES[0])
    assert check_promises(run)["overload"].status == expected_status


@pytest.mark.parametrize(("is_router_down", "expected_periods"), [(False, [(0, 100)]), (True, [])])
def test_a_controller_without_running_routers_is_not_cut_off(
    tmp_path, is_router_down, expected_periods
):
    run = build_run(tmp_path, 1)
    run.log_controller(0, events.ControllerIdle(50, 0, has_reads=True, has_routers=False))
    if is_router_down:
        run.log_fault(FaultKind.ROUTER_PAUSE, 0, 0, 100, is_external=True)
    assert list_periods(run, FaultKind.CONTROLLER_PARTITION) == expected_periods


def test_a_pause_during_a_drain_lasts_until_the_router_resumes(tmp_path):
    run = build_run(tmp_path, 6)
    run.log_router(0, events.IntentChanged(1, (4,), (), ()))
    run.install_plan(0, 10, 20)
    run.change_table(0, 400, build_table(0, (0, 2, 3)))
    run.change_table(0, 450, build_table(0, (0, 2, 3)), ForwardingKind.SAFE)
    run.log_router(0, events.TimerDelayed(450, 11))
    run.log_router(2, events.NeighbourLost(12, 0, 11))
    assert check_promises(run)["fallback"].status != "violated"


@pytest.mark.parametrize(("is_new_process", "expected_periods"), [(True, [(20, 30)]), (False, [])])
def test_only_a_new_controller_process_is_a_restart(tmp_path, is_new_process, expected_periods):
    run = build_run(tmp_path, 1)
    run.install_plan(1, 1, 20)
    run.log_controller(0, events.ControllerStarted(20, is_new_process=True))
    run.log_controller(0, events.ControllerStarted(30, is_new_process))
    assert list_periods(run, FaultKind.CONTROLLER_KILL) == expected_periods


@pytest.mark.parametrize("has_stepped_down", [False, True])
def test_a_cut_off_leader_can_lead_again(tmp_path, has_stepped_down):
    run = build_run(tmp_path, 1)
    run.log_controller(0, events.LeadershipChanged(1, is_standby=False))
    run.events["controller-0-1"].append(events.LeadershipChanged(20, is_standby=False))
    run.log_controller(0, events.PlanAcknowledged(2, 0, 1, 1))
    run.log_controller(0, events.PlanAcknowledged(40, 0, 3, 3))
    run.events["controller-0-1"].append(events.PlanAcknowledged(40.5, 0, 2, 2))
    if has_stepped_down:
        run.events["controller-0-1"].append(events.LeadershipChanged(41, is_standby=True))
    recording = read_recording(run)
    for time_s, expected_name in (30, "controller-0-1"), (50, "controller-0"):
        controllers = recording.read_snapshot(time_s).controllers.items()
        assert [str(node) for node, state in controllers if not state.is_standby] == [expected_name]
    takeovers = [each.detail for each in list_timeline(recording) if each.kind == "takeover"]
    assert takeovers == ["controller-0-1 leads", "controller-0 leads"]


def test_readings_are_not_compared_while_a_router_is_unknown(tmp_path):
    run = build_run(tmp_path, 1)
    log_reading(run, 0, 0, [400, 40], [20, 0], 0)
    log_reading(run, 1, 0, [400], [20], 0)
    log_reading(run, 2, 0, [400, 400, 100], [0, 0, 40], 0)
    log_reading(run, 3, 0, [100, 40], [0, 0], 40)
    run.log_router(0, events.LogGap(90, 10))
    run.change_table(0, 90, SAFE_TABLES[0])
    assert run.compute_report(has_baselines=False).measured.max_load_difference == 0


@pytest.mark.parametrize(("limit_gbps", "expected_status"), [(0, "held"), (10, "violated")])
def test_a_router_that_admits_nothing_ends_its_lease_by_its_uncorrected_clock(
    tmp_path, limit_gbps, expected_status
):
    run = build_run(tmp_path, 5, clock_error_s=0.1)
    run.install_plan(0, 10, 20)
    restart_router(run, 0, 399)
    run.change_table(0, 399, build_table(limit_gbps, (0, 2, 3)), ForwardingKind.PLAN)
    run.change_table(0, 400, build_table(0, (0, 2, 3)), ForwardingKind.SAFE)
    run.log_router(0, events.ClockStepped(404, 3))
    run.change_table(0, 404, SAFE_TABLES[0])
    run.log_fault(FaultKind.ROUTER_RESTART, 0, 390, 400)
    assert check_promises(run)["fallback"].status == expected_status


@pytest.mark.parametrize("has_restarted", [True, False])
@pytest.mark.parametrize("safe_at_s", [370, 430])
def test_a_later_clock_step_excuses_no_more_than_its_size(tmp_path, has_restarted, safe_at_s):
    run = build_run(tmp_path, 5, clock_error_s=0.1)
    run.install_plan(0, 10, 20)
    if has_restarted:
        restart_router(run, 0, 360)
    run.change_table(0, 360, build_table(0, (0, 2, 3)), ForwardingKind.PLAN)
    run.change_table(0, safe_at_s, build_table(0, (0, 2, 3)), ForwardingKind.SAFE)
    run.log_router(0, events.ClockStepped(480, 3 if has_restarted else 40))
    assert check_promises(run)["fallback"].status == "violated"


@pytest.mark.parametrize(
    ("safe_at_s", "expected_status"), [(400, "not_exercised"), (700, "violated")]
)
def test_a_restored_router_is_empty_for_at_most_a_lease(tmp_path, safe_at_s, expected_status):
    run = build_run(tmp_path, 8)
    run.log_fault(FaultKind.ROUTER_DISK_LOSS, 0, 40, 50)
    run.log_router(0, events.RouterStarted(50, True, 0, ""))
    run.change_table(0, 50, NO_POLICIES, ForwardingKind.EMPTY)
    run.change_table(0, safe_at_s, SAFE_TABLES[0], ForwardingKind.SAFE)
    assert check_promises(run)["fallback"].status == expected_status


@pytest.mark.parametrize(
    ("peer_timeout_s", "expected_status"), [(None, "violated"), (50, "violated"), (25, "held")]
)
def test_only_a_timeout_at_both_ends_lowers_the_baseline(tmp_path, peer_timeout_s, expected_status):
    run = build_run(tmp_path, 1)
    for index in 0, 1:
        run.install_plan(index, 1, 30)
        run.log_estimate(index, 0, [20, 20])
    run.log_router(2, events.NeighbourLost(6, 1, 5))
    log_link_failure(run, 1, 6, 60, sites=[2])
    if peer_timeout_s:
        run.log_router(1, events.NeighbourLost(peer_timeout_s, 2, peer_timeout_s - 1))
        log_link_failure(run, 1, peer_timeout_s, 60, sites=[1])
    run.events["router-1"] += map(events.Heartbeat, range(65, 105, 5))
    assert check_promises(run)["throughput"].status == expected_status
    assert read_recording(run).read_snapshot(15).link_state.down_links == {1}


def test_a_copy_of_the_logs_shows_a_node_that_outlived_the_supervisors(tmp_path):
    run = build_run(tmp_path, 1)
    run.log_router(0, events.RouterStarted(130, True, 0, ""))
    write_inventory(directory := run.write_directory())
    directory.get_event_log_path("supervisor-router-0").touch()
    assert not has_stopped(directory)


def append_with_retention(run, node, records):
    """Only the last 16 of ``records`` remain."""
    writer = EventLogWriter(run.directory.get_event_log_path(node), Retention(0, 16))
    for record in records:
        writer.append(record)


def test_a_fallback_outlives_the_segment_that_recorded_it(tmp_path):
    run = build_run(tmp_path, 5)
    run.install_plan(0, 10, 20)
    directory = run.write_directory()
    kinds = [ForwardingKind.SAFE, *[ForwardingKind.REPAIR] * 40]
    changes = [events.ForwardingChanged(*each, 1, SAFE_TABLES[0]) for each in enumerate(kinds, 400)]
    append_with_retention(run, "router-0", changes)
    assert check_run(directory, EvaluationOptions()).promises["fallback"].status == "held"
    router = Recording(Cluster.from_directory(directory)).read_snapshot(435).routers[0]
    assert router.lease_state is ForwardingKind.SAFE


def test_a_takeover_outlives_the_segment_that_recorded_it(tmp_path):
    run = build_run(tmp_path, 1)
    run.log_controller(0, events.LeadershipChanged(1, is_standby=False))
    run.log_controller(0, events.PlanAcknowledged(2, 0, 1, 1))
    run.events["controller-0-1"].append(events.LeadershipChanged(1, is_standby=True))
    directory = run.write_directory()
    acknowledgments = [events.PlanAcknowledged(time_s, 0, 2, time_s) for time_s in range(21, 98)]
    change = events.LeadershipChanged(20, is_standby=False)
    append_with_retention(run, "controller-0-1", [change, *acknowledgments])
    # The first leader is cut off, so it does not learn that it was replaced.
    append_with_retention(run, "controller-0", [change, *map(events.Heartbeat, range(21, 100))])
    controllers = Recording(Cluster.from_directory(directory)).read_snapshot(95).controllers.items()
    assert [str(node) for node, state in controllers if not state.is_standby] == ["controller-0-1"]


@pytest.mark.parametrize("acknowledged_at_s", [[3], [1.5, 3], [1.5]])
def test_a_lost_election_does_not_replace_the_leader(tmp_path, acknowledged_at_s):
    run = build_run(tmp_path, 1)
    run.log_controller(0, events.LeadershipChanged(1, is_standby=False))
    for version, time_s in enumerate(acknowledged_at_s):
        run.log_controller(0, events.PlanAcknowledged(time_s, 0, 7, version))
    run.events["controller-0-1"] += map(events.LeadershipChanged, (2, 30), (False, True))
    recording = read_recording(run)
    controllers = recording.read_snapshot(40).controllers.items()
    assert [str(node) for node, state in controllers if not state.is_standby] == ["controller-0"]
    assert "takeover" not in {each.kind for each in list_timeline(recording)}


@pytest.mark.parametrize("has_reads", [True, False])
def test_a_controller_that_lacks_only_its_routers_is_reachable(tmp_path, has_reads):
    run = build_run(tmp_path, 1)
    run.log_controller(0, events.ControllerIdle(50, 0, has_reads, has_routers=False))
    assert list_periods(run, FaultKind.CONTROLLER_PARTITION) == [(0, 100)]
    controllers = read_recording(run).read_snapshot(60).controllers
    assert ("controller-0" in map(str, controllers)) == has_reads


@pytest.mark.parametrize(("lost_at_s", "expected_status"), [(30, "held"), (30.1, "violated")])
def test_traffic_holds_no_share_beyond_a_neighbour_that_timed_it_out(
    tmp_path, lost_at_s, expected_status
):
    run = build_run(tmp_path, 1)
    run.log_router(2, events.NeighbourLost(lost_at_s, 0, 29.4))
    log_link_failure(run, 0, lost_at_s, 31, sites=[2])
    run.change_table(0, 30, build_table(90, (0, 2, 3)))
    run.change_table(0, 30.9, SAFE_TABLES[0])
    assert check_promises(run)["overload"].status == expected_status


def test_a_controller_whose_plans_arrive_is_not_cut_off(tmp_path):
    run = build_run(tmp_path, 1)
    run.install_plan(0, 50, 20)
    del run.events["controller-0"][-1]  # The starved router's acknowledgment timed out.
    assert list_periods(run, FaultKind.CONTROLLER_PARTITION) == []


def test_a_short_cut_between_emulated_routers_is_in_the_history(tmp_path):
    run = build_run(tmp_path, 1)
    for site, neighbour in (1, 2), (2, 1):
        run.log_router(site, events.NeighbourLost(30.7, neighbour, 30))
    log_link_failure(run, 1, 30.7, 30.9, sites=[1, 2])
    assert list_periods(run, FaultKind.LINK_DOWN) == [(30, 30.9)]


def test_a_controller_beside_starved_routers_is_not_cut_off(tmp_path):
    run = build_run(tmp_path, 1)
    run.log_controller(0, events.ControllerIdle(50, 0, has_reads=True, has_routers=False))
    run.log_router(0, events.TimerDelayed(51, 49))
    assert list_periods(run, FaultKind.CONTROLLER_PARTITION) == []


@pytest.mark.parametrize(("cycle_count", "expected_periods"), [(2, []), (3, [(1.5, 6)])])
@pytest.mark.parametrize("kind", [FaultKind.CONTROLLER_PARTITION, FaultKind.CONTROLLER_PAUSE])
def test_a_delay_of_a_few_short_cycles_is_no_fault(tmp_path, kind, cycle_count, expected_periods):
    run = build_run(tmp_path, 6, cycle_s=1.5)
    for index, cycle in itertools.product(range(2), range(6)):
        is_delayed = index == 0 and 1 <= cycle <= cycle_count
        if kind is FaultKind.CONTROLLER_PARTITION or not is_delayed:
            run.log_controller(
                index, events.ControllerIdle(1.5 * cycle + 1, cycle, True, not is_delayed)
            )
        run.log_controller(index, events.Heartbeat(1.5 * cycle + 1.1))
    assert list_periods(run, kind) == expected_periods


def test_a_quarantined_router_is_empty_in_past_states(tmp_path):
    run = build_run(tmp_path, 1)
    run.install_plan(0, 1, 20)
    run.events["router-0"] += map(events.QuarantineChanged, (20, 40), (True, False))
    snapshots = map(read_recording(run).read_snapshot, (10, 30, 50))
    assert [each.routers[0].lease_state for each in snapshots] == ["plan", "empty", "plan"]
