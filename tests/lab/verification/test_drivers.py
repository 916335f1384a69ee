"""Verdicts on routers whose driver is incomplete, unreadable, removed or older than the logs."""

import math
import tracemalloc
from dataclasses import replace

import numpy as np
import pytest
from pytest import approx

from geltrun.lab.evaluation import report
from geltrun.lab.evaluation.report import EvaluationOptions, check_run
from geltrun.model import events
from geltrun.model.deployment import Network
from geltrun.model.plan import NO_ALLOWANCE, ForwardingKind, Routing
from geltrun.model.scenario import Fault, FaultKind
from geltrun.model.topology import Routers
from geltrun.storage.event_log import EventLogWriter
from geltrun.storage.log_segments import Retention
from tests.lab.evaluation.test_report import LATER_ID, write_extended_deployment
from tests.lab.verification.test_history import (
    build_run,
    list_periods,
    read_recording,
    restart_router,
)
from tests.lab.verification.test_incomplete_logs import log_reading
from tests.lab.verification.test_logged_conditions import (
    check_promises,
    log_link_failure,
    log_offered_rate,
)
from tests.recorded_runs import LINKS, SAFE_TABLES, TOPOLOGY, RecordedRun, build_table
from tests.topologies import build_topology


@pytest.mark.parametrize("value", [math.nan, math.inf, -math.inf])
@pytest.mark.parametrize(("load_gbps", "expected_status"), [(150, "violated"), (90, "held")])
def test_a_missing_load_hides_no_other_measurement(tmp_path, value, load_gbps, expected_status):
    run = build_run(tmp_path, 1)
    slice_gbps = np.array([[value, 0, load_gbps], [0, 0, value]])
    arrays = np.array([400.0, value, 100]), slice_gbps, np.full((2, 3), value)
    run.log_router(2, events.LinkLoadChanged(0, *arrays, value))
    log_reading(run, 3, 0, [100, 40], [math.nan, 0], 40)
    verdict = check_promises(run)["overload"]
    assert verdict.status == expected_status
    assert f"worst link {load_gbps}.0%" in verdict.detail


@pytest.mark.parametrize(("first_gbps", "expected_status"), [(100, "held"), (50, "violated")])
def test_a_missing_capacity_is_no_failure_and_hides_none(tmp_path, first_gbps, expected_status):
    run = build_run(tmp_path, 1)
    for time_s, capacity_gbps, gbps in (0, first_gbps, 40), (9.9, math.nan, 40), (10, 50, 80):
        log_reading(run, 2, time_s, [400, 400, capacity_gbps], [0, 0, gbps], 0)
    log_reading(run, 2, 10.5, [400, 400, 50], [0, 0, 40], 0)
    assert check_promises(run)["overload"].status == expected_status


@pytest.mark.parametrize("is_readable", [True, False])
def test_a_router_that_restarts_without_its_driver_has_the_scenarios_traffic(tmp_path, is_readable):
    run = RecordedRun(tmp_path, [[20, 20], [60, 20]], is_simulated=False)
    run.log_router(0, events.DriverStarted(-1))
    log_offered_rate(run, 0, -1, 4)
    run.log_router(0, events.DriverStatusChanged(49, is_readable))
    restart_router(run, 0, 50)
    run.change_table(0, 50, SAFE_TABLES[0])
    for time_s, effective_at_s in (50, 0), (150, 100):
        run.log_router(0, events.ConditionsApplied(time_s, effective_at_s))
    run.log_fault(FaultKind.ROUTER_PAUSE, 0, 170, 180)
    cycles = run.compute_report(has_baselines=False).cycles
    assert [cycle.offered_gbps for cycle in cycles] == approx([32, 60])
    assert cycles[1].unknown_s == 0
    recording = read_recording(run)
    routers = [recording.read_snapshot(time_s).routers[0] for time_s in (40, 60, 120, 160)]
    assert [router.offered_gbps.sum() for router in routers] == [4, 20, 20, 60]
    assert recording.read_snapshot(175).unreachable_gbps == {0: 60}


@pytest.mark.parametrize(
    ("limit_gbps", "unreadable_s", "expected_status"),
    [(30, 50, "not_exercised"), (30, 0.1, "held"), (5, 50, "violated")],
)
def test_an_unreadable_idle_driver_may_have_any_traffic(
    tmp_path, limit_gbps, unreadable_s, expected_status
):
    run = build_run(tmp_path, 1)
    run.log_router(0, events.DriverStarted(-1))
    log_offered_rate(run, 0, -1, 0)
    for site in 0, 1:
        run.install_plan(site, 0, limit_gbps)
        run.log_estimate(site, 0, [0, 20])
    run.log_router(0, events.DriverStatusChanged(10, is_readable=False))
    run.log_router(0, events.DriverStatusChanged(10 + unreadable_s, is_readable=True))
    assert check_promises(run)["throughput"].status == expected_status


def test_a_driver_outlives_the_segment_with_its_start(tmp_path):
    run = build_run(tmp_path, 2)
    directory = run.write_directory()
    writer = EventLogWriter(directory.get_event_log_path("router-0"), Retention(0, 16))
    writer.append(events.DriverStarted(1))
    for time_s in range(2, 40):
        writer.append(events.OfferedRatesChanged(time_s, np.array([0, 0, 0, 7.0])))
    assert check_run(directory, EvaluationOptions()).cycles[1].offered_gbps == approx(27)


def test_a_gap_in_a_drivers_log_applies_no_scheduled_failure(tmp_path):
    run = build_run(tmp_path, faults=(Fault(FaultKind.LINK_DOWN, 2, 1, 3),))
    for site in range(4):
        run.log_router(site, events.DriverStarted(-1))
    run.log_router(2, events.LogGap(20, 10))
    assert list_periods(run, FaultKind.LINK_DOWN) == []


def test_a_failure_that_only_one_driver_reports_is_in_the_history(tmp_path):
    run = build_run(tmp_path)
    for site in range(4):
        run.log_router(site, events.DriverStarted(-1))
    log_link_failure(run, 2, 37, 46, sites=[3])
    assert list_periods(run, FaultKind.LINK_DOWN) == [(37, 46)]


def test_an_evaluation_holds_no_rows_of_driver_traffic_in_memory(tmp_path):
    def measure_array_bytes(cycle_count):
        run = build_run(tmp_path / str(cycle_count), cycle_count)
        run.scenario = replace(run.scenario, history=build_run(tmp_path).scenario.history)
        for site in range(4):
            run.log_router(site, events.DriverStarted(-1))
            log_offered_rate(run, site, -1, 5)
        directory = run.write_directory()
        tracemalloc.start()
        try:
            with report._open_evaluation(directory, EvaluationOptions(worker_count=1)):
                arrays = tracemalloc.DomainFilter(True, np.lib.tracemalloc_domain)
                return sum(
                    each.size for each in tracemalloc.take_snapshot().filter_traces([arrays]).traces
                )
        finally:
            tracemalloc.stop()

    assert measure_array_bytes(2000) - measure_array_bytes(2) < 2000 * 8


def build_run_with_sibling(tmp_path, cycle_count=1):
    """Router 4 is the sibling of router 0."""
    run = RecordedRun(tmp_path, [[30, 20]] * cycle_count, is_simulated=False)
    topology = replace(
        build_topology([*LINKS, (4, 2, 400, 1), (0, 4, 400, 0)]),
        **{name: getattr(TOPOLOGY, name) for name in ("site_names", "latitude", "longitude")},
        routers=Routers(tuple("abcde"), np.int32([0, 1, 2, 3, 0])),
    )
    table = build_table(30, (4, 2, 3), topology=topology)
    run.scenario = replace(run.scenario, topology=topology)
    run.deployment = replace(
        run.deployment,
        network=Network(topology, 2, np.int32([0, 1, 1, 1, 0]), 10, 100),
        share=np.full((2, topology.arc_count), 0.5),
        safe_routings=(*run.deployment.safe_routings, Routing(table, NO_ALLOWANCE)),
    )
    run.versions.append(0)
    run.log_router(4, events.RouterStarted(-5, True, 0, ""))
    run.change_table(4, -5, table, ForwardingKind.SAFE)
    return run


@pytest.mark.parametrize(("sibling_gbps", "expected_gbps"), [(7, 4 + 7 + 20), (None, 4 + 15 + 20)])
def test_each_router_of_a_site_has_its_drivers_traffic_or_its_part_of_the_scenarios(
    tmp_path, sibling_gbps, expected_gbps
):
    run = build_run_with_sibling(tmp_path)
    for router, gbps in (0, 4), (4, sibling_gbps):
        if gbps:
            run.log_router(router, events.DriverStarted(-1))
            log_offered_rate(run, router, -1, gbps)
    [cycle] = run.compute_report(has_baselines=False).cycles
    assert (cycle.offered_gbps, cycle.delivered_gbps) == approx((expected_gbps, expected_gbps))


@pytest.mark.parametrize("stopped_routers", [[4], [0, 4], []], ids=["router", "site", "cut off"])
def test_the_report_counts_a_drivers_traffic_once_after_a_failure(tmp_path, stopped_routers):
    run = build_run_with_sibling(tmp_path, cycle_count=2)
    for router in 0, 4:
        run.log_router(router, events.DriverStarted(-1))
        log_offered_rate(run, router, -1, 15)
        if router in stopped_routers:
            run.log_fault(FaultKind.ROUTER_PAUSE, router, 50)
        else:
            log_offered_rate(run, router, 52, 30 * bool(stopped_routers))
    if stopped_routers != [4]:
        run.events["replayer-0"].append(events.IngressChanged(50, 51, (0, 4), (False, False)))
    assert run.compute_report(has_baselines=False).cycles[1].offered_gbps == approx(30 + 20)


def test_a_driver_counts_at_a_site_that_a_migration_has_added(tmp_path):
    run = RecordedRun(tmp_path, [[20, 20]], is_simulated=False)
    for site in range(4):
        run.log_router(site, events.MigrationStepApplied(0, LATER_ID))
    run.log_router(4, events.RouterStarted(-1, True, 0, ""))
    run.log_router(4, events.DriverStarted(-1))
    log_offered_rate(run, 4, -1, 7)
    run.write_directory()
    write_extended_deployment(run)
    [cycle] = report.evaluate_run(run.directory, write_trace=False).cycles
    assert cycle.offered_gbps == approx(47)
