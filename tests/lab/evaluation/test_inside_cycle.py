"""Traffic, shares, estimates and faults that change inside a cycle, against figures by hand."""

from dataclasses import replace

import numpy as np
import pytest
from pytest import approx

from geltrun.model import events
from geltrun.model.scenario import Fault, FaultKind
from geltrun.model.traffic import TrafficSeries
from tests.recorded_runs import LINKS, RecordedRun, build_table
from tests.topologies import build_topology


def change_shares(run, time_s, first_share):
    """Divide the bundle from s2 to s3."""
    share = np.array([[0.5, 0.5, first_share], [0.5, 0.5, 1 - first_share]])
    run.log_router(2, events.SharesChanged(time_s, share))


def read_trace(root, cycle):
    return {name: a.tolist() for name, a in np.load(root / f"trace/cycle-{cycle:05d}.npz").items()}


def test_every_row_of_a_cycle_counts(tmp_path):
    run = RecordedRun(tmp_path, [[10, 0], [50, 0], [200, 0]], rows_per_cycle=2)
    report = run.compute_report()
    assert [cycle.offered_gbps for cycle in report.cycles] == approx([30, 200])
    assert [cycle.delivered_gbps for cycle in report.cycles] == approx([20, 30])
    assert [cycle.optimum_gbps for cycle in report.cycles] == approx([30, 140], rel=2e-3)
    assert sum(report.loss_breakdown.lost_gbps.values()) == approx(90)


@pytest.mark.parametrize(
    ("rows_per_cycle", "replanned_at_s"), [(1, 100), (2, 50), (4, 30), (10, 30)]
)
def test_central_replans_with_a_controller_up_to_once_per_row(
    tmp_path, rows_per_cycle, replanned_at_s
):
    run = RecordedRun(tmp_path, [[140, 0]] * rows_per_cycle, rows_per_cycle=rows_per_cycle)
    # For this estimate s0 takes only the direct link. For the true demand it fills both paths.
    for slice_index in 0, 1:
        run.log_estimate(slice_index, 0, [40, 100])
    run.log_estimate(0, 0, [140, 0], offset_s=30)
    expected_gbps = 140 - replanned_at_s
    assert run.compute_report().cycles[0].central_gbps == approx(expected_gbps, rel=5e-3)


def test_policers_and_the_excess_follow_the_logged_shares(tmp_path):
    run = RecordedRun(tmp_path, [[70, 10]] * 3)
    change_shares(run, 10, 0.7)
    run.install_plan(0, 20, 70)
    change_shares(run, 250, 0.6)
    cycles = run.compute_report().cycles
    assert [cycle.delivered_gbps for cycle in cycles] == approx([72, 80, 75])
    assert [cycle.max_share_excess for cycle in cycles] == approx([0, 0, 0.1])
    assert [cycle.healthy_policer_drop_gbps for cycle in cycles] == approx([0, 0, 5])
    first, second, third = (read_trace(tmp_path, cycle) for cycle in range(3))
    assert (first["share_time_s"], second["share_time_s"]) == ([0] * 8 + [10] * 3, [])
    assert (third["share_source"], third["share_target"]) == ([2, 2, 2], [0, 1, 3])
    assert (third["share_time_s"][2], third["share_fraction"][2]) == (50, [0.6, 0.4])


def test_a_share_that_moves_before_its_slice_has_shrunk_is_a_violation(tmp_path):
    run = RecordedRun(tmp_path, [[1, 1]])
    change_shares(run, 10, 0.8)
    run.install_plan(1, 10.001, 20)
    assert run.compute_report().promises["overload"].status == "violated"


def test_the_trace_lists_policies_that_admit_nothing(tmp_path):
    run = RecordedRun(tmp_path, [[1, 1]] * 2)
    run.install_plan(0, 110, build_table(0, (0, 2, 3), (0, 3), weights=[0, 0]))
    run.change_table(0, 120, build_table(5, (0, 2, 3), (0, 3), weights=[0, 0]))
    run.compute_report(has_baselines=False)
    trace = read_trace(tmp_path, 1)
    assert (trace["policy_rate_limit_gbps"], trace["path_site"]) == ([0, 0], [0, 2, 3, 0, 3] * 2)


def test_traffic_that_moves_and_returns_is_total_churn(tmp_path):
    run = RecordedRun(tmp_path, [[10, 10]])
    run.install_plan(0, 10, build_table(10, (0, 3)))
    run.install_plan(0, 20, 10)
    report = run.compute_report()
    assert (report.churn, report.total_churn, report.activity.plans_per_router) == (0, 1, 0.5)


@pytest.mark.parametrize(
    ("measured_gbps", "expected"), [(9, (0.18, "violated")), (49.9, (1, "held"))]
)
def test_routers_that_measure_a_shortfall_overrule_the_replay(tmp_path, measured_gbps, expected):
    run = RecordedRun(tmp_path, [[25, 25]], is_simulated=False)
    for site in 0, 1:
        run.install_plan(site, 1, 30)
    load_gbps = np.zeros((2, 2))
    run.log_router(3, events.LinkLoadChanged(0, np.ones(2), load_gbps, load_gbps, measured_gbps))
    report = run.compute_report()
    assert (report.throughput_vs_offered, report.promises["throughput"].status) == approx(expected)


@pytest.mark.parametrize(("rate_gbps", "expected_status"), [(30, "held"), (40, "violated")])
def test_the_other_slices_are_judged_while_a_controller_is_down(
    tmp_path, rate_gbps, expected_status
):
    run = RecordedRun(tmp_path, [[30, 30], [60, rate_gbps]])
    run.log_fault(FaultKind.CONTROLLER_KILL, 0, 100)
    run.log_estimate(1, 1, [60, rate_gbps])
    report = run.compute_report()
    assert (report.worst_cycle_vs_central, report.excluded_cycle_count) == (approx(1), 1)
    assert report.worst_of_all_cycles_vs_central == approx(60 / (60 + rate_gbps), rel=1e-3)
    assert report.promises["throughput"].status == expected_status
    assert "1 excluded" in report.promises["throughput"].detail


def test_stretch_follows_the_live_members_of_a_bundle(tmp_path):
    run = RecordedRun(tmp_path, [[0, 10]] * 2, faults=(Fault(FaultKind.LINK_DOWN, 2, 1),))
    topology = build_topology([*LINKS[:3], (2, 3, 50, 5), LINKS[4]])
    run.scenario = replace(run.scenario, topology=topology)
    network = replace(run.deployment.network, topology=topology)
    run.deployment = replace(run.deployment, network=network)
    assert [cycle.latency_stretch for cycle in run.compute_report().cycles] == approx([1, 1.5])


def test_a_policy_without_a_class_divides_its_limit_among_the_classes(tmp_path):
    run = RecordedRun(tmp_path, [[0, 0]])
    pairs = np.int32([[0, 0, 1], [3, 3, 3]])
    traffic = TrafficSeries(*pairs, np.array([[20.0, 40, 10]]), 0, 100, np.int8([0, 2, 2]))
    run.scenario = replace(run.scenario, traffic=traffic)
    classes = run.compute_report().classes
    fractions = {name: each.throughput_vs_offered for name, each in classes.items()}
    assert fractions == approx({"interactive": 0.5, "bulk": 0.6})


def test_a_failure_and_a_heal_are_measured_from_the_event_across_cycles(tmp_path):
    faults = (Fault(FaultKind.LINK_DOWN, 4, 0, 2, offset_s=95),)
    run = RecordedRun(tmp_path, [[20, 35]] * 4, faults=faults)
    run.install_plan(0, 1, build_table(20, (0, 3)))
    for time_s, rate_limit_gbps in (97, 10), (103, 19), (110, 20):
        run.install_plan(0, time_s, rate_limit_gbps)
    failure, heal = run.compute_report().network_events
    assert (failure.changes, failure.cycle, failure.offset_s) == (["fail link 4"], 0, 95)
    assert failure.avoidable_gigabits == approx(2 * 20 + 6 * 10 + 7 * 1)
    assert failure.lost_gigabits == approx(failure.avoidable_gigabits + 100 * 5)
    assert (failure.repair_s, failure.settled_s) == approx((8, 15))
    assert (failure.floor.gigabits, failure.floor.repair_s) == approx((0.6, 0.03))
    assert (heal.changes, heal.avoidable_gigabits, heal.settled_s) == (["heal link 4"], 0, 0)


@pytest.mark.parametrize("offset_s", [0, 20])
def test_a_failure_is_not_charged_with_the_loss_from_a_change_of_traffic(tmp_path, offset_s):
    """The failed link is idle and has 1 Mbps. Each rise of traffic exceeds the rate limit."""
    faults = (Fault(FaultKind.LINK_DOWN, 4, 1, offset_s=offset_s),)
    rate_gbps = [[20, 0], [20, 0], [40, 0], [60, 0], [60, 0], [60, 0]]
    run = RecordedRun(tmp_path, rate_gbps, faults=faults, rows_per_cycle=2)
    topology = build_topology([*LINKS[:4], (0, 3, 0.001, 6)])
    run.scenario = replace(run.scenario, topology=topology)
    network = replace(run.deployment.network, topology=topology)
    run.deployment = replace(run.deployment, network=network)
    run.install_plan(0, 1, 20)
    (failure,) = run.compute_report().network_events
    assert failure.lost_gigabits > 2000
    assert (failure.avoidable_gigabits, failure.repair_s) == approx((0, 0), abs=1)


def test_a_loss_that_never_stops_has_no_repair_time(tmp_path):
    run = RecordedRun(tmp_path, [[20, 0]], faults=(Fault(FaultKind.LINK_DOWN, 0, 0, offset_s=50),))
    (failure,) = run.compute_report().network_events
    assert (failure.avoidable_gigabits, failure.repair_s) == (approx(1000), None)


def test_a_drain_is_measured_against_the_optimum_without_its_links(tmp_path):
    run = RecordedRun(tmp_path, [[50, 0]])
    run.install_plan(0, 1, 50)
    for site in range(4):
        run.log_router(site, events.IntentChanged(20 + site, (0,), (), ()))
    run.install_plan(0, 21, build_table(20, (0, 3)))
    (drain,) = run.compute_report().network_events
    assert (drain.changes, drain.offset_s) == (["drain link 0"], 20)
    assert drain.avoidable_gigabits == approx(79 * 20, rel=2e-3)


@pytest.mark.parametrize(("links", "sites"), [((0,), ()), ((), (2,))])
def test_both_baselines_avoid_a_drain_while_it_is_in_force(tmp_path, links, sites):
    run = RecordedRun(tmp_path, [[50, 0]] * 3)
    run.install_plan(0, 0, 50)
    run.log_router(0, events.IntentChanged(100, links, sites, ()))
    run.log_router(0, events.SharesChanged(100, np.array([[0.5, 1.0], [0.5, 0.0]])))
    run.install_plan(0, 100, build_table(40, (0, 3)))
    run.log_router(0, events.IntentChanged(200, (), (), ()))
    run.install_plan(0, 200, 50)
    report = run.compute_report()
    assert [cycle.central_gbps for cycle in report.cycles] == approx([50, 40, 50], rel=2e-3)
    assert [cycle.optimum_gbps for cycle in report.cycles] == approx([50, 40, 50], rel=2e-3)
    assert report.promises["throughput"].status == "held"
    lost_gbps = report.loss_breakdown.lost_gbps
    assert lost_gbps == approx(dict.fromkeys(lost_gbps, 0) | {"capacity": 10 / 3}, abs=0.05)


def test_a_drained_site_sources_and_sinks_traffic_in_both_baselines(tmp_path):
    run = RecordedRun(tmp_path, [[0, 0]])
    ends = np.array([[1, 1, 2], [2, 3, 3]], np.int32)
    traffic = TrafficSeries(*ends, np.array([[5.0, 10.0, 500.0]]), 0.0, 100.0)
    run.scenario = replace(run.scenario, traffic=traffic)
    run.log_router(2, events.IntentChanged(-1, (), (2,), ()))
    (cycle,) = run.compute_report().cycles
    assert (cycle.central_gbps, cycle.optimum_gbps) == approx((145, 145), rel=2e-3)


def test_merged_capacity_states_cause_no_violation(tmp_path, monkeypatch):
    """The highest capacities of the two outages are those of the intact network."""
    monkeypatch.setattr("geltrun.lab.evaluation.baselines.MAX_CAPACITY_STATE_COUNT", 2)
    run = RecordedRun(tmp_path, [[20, 20]])
    for site in 0, 1:
        run.log_estimate(site, 0, [20, 20])
        run.log_fault(FaultKind.ROUTER_PAUSE, site, 10 + 30 * site, 30 + 30 * site)
    (cycle,) = run.compute_report().cycles
    assert cycle.throughput_vs_central == pytest.approx(1, abs=1e-3)
