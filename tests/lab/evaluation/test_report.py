"""The report and the trace of hand-written logs, against figures computed by hand."""

import json
import math
from dataclasses import replace
from itertools import chain

import numpy as np
import pytest
from pytest import approx

from geltrun.cli.main import main
from geltrun.cli.report_text import print_report
from geltrun.lab.evaluation.report import evaluate_run
from geltrun.lab.evaluation.schema import UnknownInterval
from geltrun.model import events
from geltrun.model.plan import ForwardingKind
from geltrun.model.scenario import Fault, FaultKind
from geltrun.model.settings import Mode
from geltrun.model.shares import ShareMode
from geltrun.model.traffic import TrafficSeries
from geltrun.storage.deployment import write_deployment
from geltrun.storage.event_log import EventLogWriter
from tests.recorded_runs import LINKS, SAFE_TABLES, RecordedRun, build_table
from tests.topologies import build_topology


def test_throughput_is_weighted_by_time(tmp_path):
    run = RecordedRun(tmp_path, [[40, 20], [60, 20]])
    run.install_plan(0, 25, 50)
    report = run.compute_report()
    assert [cycle.delivered_gbps for cycle in report.cycles] == approx([57.5, 70])
    assert report.throughput_vs_offered == approx(127.5 / 140)
    assert report.throughput_vs_optimum == approx(127.5 / 140)
    assert report.worst_cycle_vs_central == approx(70 / 80)
    assert report.promises["throughput"].status == "violated"
    assert report.link_peak_utilization == approx([0.125, 0.05, 0.7, 0.7, 0])
    assert [pair.source for pair in report.most_limited_demands] == ["s0"]
    assert report.slices[0].plan_age_cycles == [0, 1]
    assert report.slices[1].lease_state_counts == [{"safe": 3}] * 2


def test_an_overload_of_one_millisecond_counts(tmp_path):
    run = RecordedRun(tmp_path, [[90, 90]] * 2, mode=Mode.LP)
    run.install_plan(0, 110, 90)
    run.install_plan(1, 110.001, 10)
    report = run.compute_report()
    assert (report.max_utilization, report.overloaded_cycle_count) == (approx(1.2), 1)
    assert report.promises["overload"].status == "violated"


def test_traffic_dropped_upstream_loads_but_does_not_congest_later_links(tmp_path):
    run = RecordedRun(tmp_path, [[800, 100]], mode=Mode.LP)
    run.install_plan(0, 0, math.inf)
    run.install_plan(1, 0, math.inf)
    report = run.compute_report()
    assert report.max_utilization == approx(9)
    assert report.excess_gbps == approx(400 + 800)
    assert [pair.delivered_gbps for pair in report.most_limited_demands] == approx([80, 20])


def test_stretch_and_churn_follow_the_splits(tmp_path):
    run = RecordedRun(tmp_path, [[20, 0]] * 2)
    run.install_plan(0, 100, build_table(40, (0, 2, 3), (0, 3), weights=[3, 1]))
    report = run.compute_report()
    assert report.latency_stretch == approx((1 + 1.5) / 2)
    assert report.churn == approx(0.25)


@pytest.mark.parametrize(("repair_s", "expected_utilization"), [(0.2, 1.0), (1.5, 1.2)])
def test_only_the_first_second_after_a_failure_is_exempt(tmp_path, repair_s, expected_utilization):
    run = RecordedRun(tmp_path, [[30, 30]] * 2, faults=(Fault(FaultKind.LINK_DOWN, 2, 1),))
    for site in 0, 1:
        run.change_table(site, 100 + repair_s, build_table(25, (site, 2, 3)))
    report = run.compute_report()
    assert report.max_utilization == approx(expected_utilization)
    assert report.max_first_second_utilization == approx(1.2)
    assert report.link_failures[0].repair_s == approx(repair_s)
    assert report.link_failures[0].dropped_gigabits == approx(10 * repair_s)
    assert report.cycles[1].optimum_gbps == approx(60, rel=2e-3)


def test_traffic_on_a_dead_bundle_is_loss_and_not_overload(tmp_path):
    run = RecordedRun(tmp_path, [[20, 0]] * 2, faults=(Fault(FaultKind.LINK_DOWN, 4, 1),))
    run.install_plan(0, 0, build_table(20, (0, 3)))
    run.install_plan(0, 110, 20)
    report = run.compute_report()
    assert report.max_utilization == approx(0.5)
    assert report.link_failures[0].lost_gigabits == approx(200)
    assert report.link_failures[0].recovery_s == approx(10)


@pytest.mark.parametrize(
    ("mode", "is_rogue", "expected_utilization", "expected_isolation"),
    [
        (Mode.BUDGETED, True, 0.8, "held"),
        (Mode.BUDGETED, False, 1.8, "not_exercised"),
        (Mode.LP, True, 1.8, "violated"),
    ],
)
def test_only_a_rogue_slice_counts_after_the_policer(
    tmp_path, mode, is_rogue, expected_utilization, expected_isolation
):
    run = RecordedRun(tmp_path, [[150, 30]], mode=mode)
    if is_rogue:
        run.log_fault(FaultKind.CONTROLLER_ROGUE, 0, 5, 20)
    run.install_plan(0, 10, math.inf)
    run.install_plan(0, 60, 50)
    report = run.compute_report()
    assert report.max_utilization == approx(expected_utilization)
    assert report.promises["isolation"].status == expected_isolation
    assert report.healthy_policer_drop_gbps == approx(0 if is_rogue else 50)


@pytest.mark.parametrize(("shrunk_at_s", "expected_status"), [(30.1, "held"), (50, "violated")])
def test_a_slice_is_rogue_until_all_of_its_routers_have_shrunk(
    tmp_path, shrunk_at_s, expected_status
):
    """s1 accepts a rogue plan, whose successor still needs what s2 gives up a moment later."""
    run = RecordedRun(tmp_path, [[1, 1]])
    run.log_fault(FaultKind.CONTROLLER_ROGUE, 1, 5, 20)
    for time_s, rate_gbps in (1, 20), (10, 60), (30, 40):
        run.install_plan(1, time_s, rate_gbps)
    for version, (time_s, rate_gbps) in enumerate([(1, 30), (shrunk_at_s, 10)], 1):
        run.versions[2] = version
        run.log_controller(1, events.PlanSent(time_s - 0.01, 2, 1, version, ""))
        run.change_table(2, time_s, build_table(rate_gbps, (2, 3)), ForwardingKind.PLAN)
    run.events["controller-1"].sort(key=lambda event: event.time_s)
    assert run.compute_report().promises["overload"].status == expected_status


def test_rate_limits_above_the_share_violate_even_without_traffic(tmp_path):
    run = RecordedRun(tmp_path, [[1, 1]])
    run.install_plan(0, 10, 60)
    assert "exceeded the shares by 10.000%" in run.compute_report().promises["overload"].detail


def test_the_excesses_of_slices_on_one_link_add_up(tmp_path):
    run = RecordedRun(tmp_path, [[1, 1]] * 2)
    for site, time_s, rate_limit_gbps in (0, 10, 54), (0, 20, 50), (1, 30, 54), (0, 110, 54):
        run.install_plan(site, time_s, rate_limit_gbps)
    report = run.compute_report()
    assert [cycle.max_total_excess for cycle in report.cycles] == approx([0.04, 0.08])
    assert report.promises["overload"].status == "violated"


@pytest.mark.parametrize(
    ("supervisor_name", "repaired_at_s", "restored_at_s", "expected_status"),
    [
        ("supervisor-router-0", 102.5, 198.5, "not_exercised"),
        ("supervisor-router-0", 103.5, 200, "violated"),
        ("supervisor-router-0", 100, 197.5, "violated"),
        ("supervisor", 101.5, 200, "violated"),
        ("supervisor", 100, 199.5, "violated"),
    ],
)
def test_a_repair_may_be_off_by_the_clock_error_between_machines(
    tmp_path, supervisor_name, repaired_at_s, restored_at_s, expected_status
):
    faults = (Fault(FaultKind.LINK_DOWN, 2, 1, 2),)
    run = RecordedRun(tmp_path, [[30, 30]] * 3, faults=faults, is_simulated=False)
    run.events[supervisor_name] = run.events.pop("supervisor-router-0")
    if supervisor_name != "supervisor":
        run.log_router(2, events.ClockOffsetMeasured(90, 1.5))
    for site in 0, 1:
        run.change_table(site, repaired_at_s, build_table(25, (site, 2, 3)))
        run.change_table(site, restored_at_s, SAFE_TABLES[site])
    assert run.compute_report(has_baselines=False).promises["overload"].status == expected_status


def test_a_router_that_is_down_carries_no_transit_traffic(tmp_path):
    run = RecordedRun(tmp_path, [[10, 10]])
    run.log_fault(FaultKind.ROUTER_RESTART, 2, 10, 10)
    run.log_router(2, events.RouterStarted(30, True, 0, ""))
    run.change_table(2, 30, SAFE_TABLES[2], ForwardingKind.SAFE)
    cycle = run.compute_report().cycles[0]
    assert (cycle.delivered_gbps, cycle.central_gbps) == approx((16, 18))


def test_the_baselines_lose_each_of_several_routers_in_one_cycle(tmp_path):
    run = RecordedRun(tmp_path, [[10, 10]])
    for site, start_s in (0, 10), (1, 30), (3, 50):
        run.log_fault(FaultKind.ROUTER_PAUSE, site, start_s, start_s + 10)
    cycle = run.compute_report().cycles[0]
    assert (cycle.delivered_gbps, cycle.central_gbps) == approx((16, 16))


def test_the_central_baseline_has_the_mean_estimate_and_no_rate_limit(tmp_path):
    run = RecordedRun(tmp_path, [[160, 10]])
    run.log_estimate(0, 0, [70, 70])
    run.log_estimate(1, 0, [90, 50])
    report = run.compute_report()
    # Only an even split of s0's 80 Gbps carries the mean; the direct link then drops 40 of 80.
    assert report.cycles[0].central_gbps == approx(130, rel=5e-3)
    assert 140 <= report.cycles[0].optimum_gbps + 1e-9 <= 140.2
    assert report.estimate_disagreement == 1


@pytest.mark.parametrize(("depth", "expected_gbps"), [(1, 40), (2, 120)])
def test_the_central_baseline_has_only_paths_that_routers_can_encode(
    tmp_path, depth, expected_gbps
):
    run = RecordedRun(tmp_path, [[120, 0]])
    network = replace(run.deployment.network, max_segment_depth=depth)
    run.deployment = replace(run.deployment, network=network)
    [cycle] = run.compute_report().cycles
    assert (cycle.central_gbps, cycle.optimum_gbps) == approx((expected_gbps, 120), rel=5e-3)


def test_each_lost_gigabit_has_one_cause(tmp_path):
    run = RecordedRun(tmp_path, [[140, 10], [150, 10]])
    run.log_estimate(0, 1, [110, 10])
    run.log_estimate(1, 1, [110, 10])
    run.install_plan(0, 150, 42)
    lost_gbps = run.compute_report(breakdown_cycle_count=1).loss_breakdown.lost_gbps
    expected = {"capacity": 20, "share": 60, "paths": 20, "estimate": 6, "lag": 2, "rollout": 6}
    assert lost_gbps == approx({"unservable": 0, "grants": 0, "outage": 0, **expected}, abs=0.2)


@pytest.mark.parametrize(("renewed_at_s", "cause"), [(150, "grants"), (50, "estimate")])
def test_a_headend_at_the_floor_loses_traffic_to_lapsed_grants(tmp_path, renewed_at_s, cause):
    run = RecordedRun(tmp_path, [[40, 0]])
    run.log_estimate(0, 0, [39, 0])
    run.log_router(0, events.GrantsChanged(0, ShareMode.DYNAMIC, 3))
    run.install_plan(0, 0, 5)
    run.log_router(0, events.GrantsChanged(renewed_at_s, ShareMode.DYNAMIC, 0))
    lost_gbps = run.compute_report().loss_breakdown.lost_gbps
    assert lost_gbps == approx(dict.fromkeys(lost_gbps, 0) | {cause: 35}, abs=0.1)


def test_self_demand_is_offered_and_unservable(tmp_path):
    run = RecordedRun(tmp_path, [[10, 10]])
    ends = np.array([[0, 0, 1], [0, 3, 2]], np.int32)
    traffic = TrafficSeries(*ends, np.array([[5.0, 10.0, 5.0]]), 0.0, 100.0)
    run.scenario = replace(run.scenario, traffic=traffic)
    report = run.compute_report()
    assert report.throughput_vs_offered == approx(0.5)
    assert (report.unservable.self_gbps, report.starved_pair_count) == (5, 1)


def test_no_traffic_loses_nothing(tmp_path):
    report = RecordedRun(tmp_path, [[0, 0]]).compute_report()
    assert report.throughput_vs_offered == report.throughput_vs_central == 1


def test_a_load_that_only_a_router_measured_counts(tmp_path):
    run = RecordedRun(tmp_path, [[0, 0]], is_simulated=False)
    for time_s, load_gbps in (10, 110), (11, 2):
        slice_load_gbps = np.array([[0, 0, load_gbps], [0, 0, 0]], float)
        capacity_gbps = np.array([400.0, 400, 100])
        event = events.LinkLoadChanged(time_s, capacity_gbps, slice_load_gbps, np.zeros((2, 3)), 0)
        run.log_router(2, event)
    report = run.compute_report()
    assert report.max_utilization == report.measured.max_utilization == approx(1.1)
    assert report.measured.max_load_difference == approx(0.02)


@pytest.mark.parametrize("has_emulated_router", [False, True])
def test_what_no_driver_measures_is_unknown(tmp_path, capsys, has_emulated_router):
    run = RecordedRun(tmp_path, [[10, 0]], is_simulated=False)
    for router in range(run.scenario.topology.router_count):
        arc_count = len(run.scenario.topology.find_outgoing_arcs(router))
        drop_gbps = np.zeros((2, arc_count))
        value = 0.0 if has_emulated_router and router == 1 else np.nan
        readings = np.full(arc_count, 100.0), drop_gbps + value, drop_gbps, value
        run.log_router(router, events.LinkLoadChanged(0, *readings))
    print_report(report := run.compute_report(has_baselines=False))
    if has_emulated_router:
        assert (report.measured.max_utilization, report.measured.max_load_difference) == (0, 0)
    else:
        assert set(vars(report.measured).values()) == {report.cycles[0].measured_gbps} == {None}
        assert "link loads are not measured" in capsys.readouterr().out


def test_a_link_that_both_ends_lost_has_failed(tmp_path):
    run = RecordedRun(tmp_path, [[10, 0]], is_simulated=False)
    for site, link, lost_at_s, restored_at_s in (0, 0, 10, 52), (2, 0, 12, 60), (1, 1, 0, 90):
        run.log_router(site, events.LinkStatusChanged(lost_at_s, link, is_up=False))
        run.log_router(site, events.LinkStatusChanged(restored_at_s, link, is_up=True))
    failures = run.compute_report().link_failures
    assert [(item.links, item.dropped_gigabits) for item in failures] == [([0], approx(400))]


def test_a_log_that_ends_before_its_last_acknowledgment_is_reported(tmp_path):
    run = RecordedRun(tmp_path, [[1, 1]], is_simulated=False)
    run.install_plan(0, 10, 50)
    assert run.compute_report().unknown_intervals == []
    del run.events["router-0"][-2:]
    assert run.compute_report().unknown_intervals == [UnknownInterval(["s0"], 0, 10, 90)]


def test_cycle_latency_ends_at_the_last_acknowledgment(tmp_path):
    run = RecordedRun(tmp_path, [[1, 1]], is_simulated=False)
    run.install_plan(1, 3, 50)
    run.log_controller(1, events.RolloutFinished(90, 0, "telemetry", 1, 2.5, (2,), {}))
    report = run.compute_report()
    assert report.cycle_latency_s.max == approx(2.01)
    assert report.slowest_rollouts[0].silent_sites == ["s2"]
    assert [(fault.target, fault.origin) for fault in report.faults] == [("slice 0", "inferred")]


@pytest.mark.parametrize(
    ("rollouts", "expected_count"),
    [
        pytest.param([(10, 10.2, (1, 2)), (10.2, 11, ())], 0, id="superseded"),
        pytest.param([(10, 10.2, (1, 2)), (10.2, 11, (2,))], 1, id="successor lacks a router"),
        pytest.param([(10, 10, (1, 2, 3)), (20, 21, ())], 1, id="planner failed"),
        pytest.param([(10, 40, (2,)), (40, 70, (2,)), (70, 71, ())], 2, id="lasting delay"),
    ],
)
def test_a_promptly_superseded_rollout_is_not_incomplete(tmp_path, rollouts, expected_count):
    run = RecordedRun(tmp_path, [[1, 1]])
    for start_s, end_s, sites in rollouts:
        event = events.RolloutFinished(end_s, 0, "telemetry", start_s, start_s, sites, {})
        run.log_controller(1, event)
    assert run.compute_report().incomplete_rollout_count == expected_count


def test_the_trace_has_scenario_seconds_and_site_paths(tmp_path):
    run = RecordedRun(tmp_path, [[1, 1]] * 3, epoch_s=1000, cycle_s=10)
    run.change_table(1, 999, SAFE_TABLES[1])
    run.install_plan(0, 1012, build_table(math.inf, (0, 2, 3), (0, 3), weights=[3, 1]))
    run.compute_report(has_baselines=False)
    first, second, third = (
        {name: array.tolist() for name, array in np.load(path).items() if "share" not in name}
        for path in sorted((tmp_path / "trace").glob("cycle-0000?.npz"))
    )
    assert (first["change_site"], first["change_time_s"]) == ([0, 1, 2, 3], [0] * 4)
    assert (first["change_kind"], first["change_policy_offset"]) == (["safe"] * 4, [0, 1, 2, 2, 2])
    assert second == {
        "change_time_s": [20],
        "change_site": [0],
        "change_version": [1],
        "change_kind": ["plan"],
        "change_policy_offset": [0, 1],
        "policy_target": [3],
        "policy_rate_limit_gbps": [math.inf],
        "policy_path_offset": [0, 2],
        "path_weight": [3, 1],
        "path_site_offset": [0, 3, 5],
        "path_site": [0, 2, 3, 0, 3],
    }
    assert third == {name: [0] if name.endswith("offset") else [] for name in second}


def test_workers_do_not_change_the_report(tmp_path):
    run = RecordedRun(tmp_path, [[50, 10]] * 70)
    for cycle in range(70):
        run.install_plan(0, 100 * cycle, cycle / 2)
    report = run.compute_report(has_baselines=False, worker_count=2)
    assert [cycle.delivered_gbps for cycle in report.cycles] == approx(10 + np.arange(70) / 2)
    assert report == run.compute_report(has_baselines=False, worker_count=1)


@pytest.mark.parametrize(("rate_gbps", "expected_status"), [(30, 0), (50, 1)])
def test_the_commands_exit_by_the_promises(tmp_path, capsys, rate_gbps, expected_status):
    RecordedRun(tmp_path, [[rate_gbps, 10]]).write_directory()
    assert main(["verify", str(tmp_path)]) == expected_status
    assert not (tmp_path / "report.json").exists()
    assert main(["report", str(tmp_path)]) == expected_status
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["promises"]["throughput"]["detail"] in capsys.readouterr().out
    assert (tmp_path / "slices.csv").read_text() == "site,slice\ns0,0\ns1,1\ns2,1\ns3,1\n"


def test_a_missing_router_log_is_bad_input(tmp_path, capsys):
    RecordedRun(tmp_path, [[1, 1]]).write_directory().get_event_log_path("router-2").unlink()
    assert main(["verify", str(tmp_path)]) == 2
    assert "router-2.events is missing" in capsys.readouterr().err


LATER_ID = "f" * 16


def write_later_deployment(run, deployment_id=LATER_ID, **changes):
    deployment = replace(run.deployment, deployment_id=deployment_id, **changes)
    write_deployment(deployment, run.directory.migration_directory / deployment.deployment_id)
    if not any(isinstance(e, events.MigrationStepApplied) for e in chain(*run.events.values())):
        prepared = events.MigrationStepApplied(1000, "test", deployment_id)
        EventLogWriter(run.directory.get_event_log_path("router-3")).append(prepared)


def test_fallback_may_use_the_safe_plan_of_a_later_deployment(tmp_path, capsys):
    run, later_table = RecordedRun(tmp_path, [[20, 20]] * 5), build_table(20, (0, 3))
    run.install_plan(0, 10, 30)
    run.change_table(0, 400, later_table, ForwardingKind.SAFE)
    run.write_directory()
    assert main(["verify", str(tmp_path)]) == 1
    assert "other than those of its safe plan" in " ".join(capsys.readouterr().out.split())
    first, *others = run.deployment.safe_routings
    write_later_deployment(run, safe_routings=(replace(first, policies=later_table), *others))
    assert main(["verify", str(tmp_path)]) == 0


# A third member from s2 to s3, and a site s4 between s0 and s3.
EXTENDED_TOPOLOGY = build_topology([*LINKS, (2, 3, 100, 1), (0, 4, 100, 1), (4, 3, 100, 1)])


def write_extended_deployment(run, topology=EXTENDED_TOPOLOGY, deployment_id=LATER_ID):
    site_slice = np.array([0, 1, 1, 1, 1], np.int32)
    write_later_deployment(
        run,
        deployment_id,
        network=replace(run.deployment.network, topology=topology, site_slice=site_slice),
        share=np.full((2, topology.arc_count), 0.5),
        safe_routings=(*run.deployment.safe_routings, run.deployment.safe_routings[-1]),
    )


def test_added_links_and_sites_count_only_while_their_deployment_is_active(tmp_path):
    run = RecordedRun(tmp_path, [[400, 20]] * 3, is_simulated=False)
    for site in range(4):
        for time_s, deployment_id in (50, "test"), (100, LATER_ID), (200, "test"):
            run.log_router(site, events.MigrationStepApplied(time_s, deployment_id))
    paths = (0, 2, 3), (0, 4, 3)
    run.install_plan(0, 100, build_table(150, *paths, weights=[2, 1], topology=EXTENDED_TOPOLOGY))
    run.install_plan(0, 200, 30)
    for time_s, arc_count in (0, 2), (100, 3):
        load_gbps = np.zeros((2, arc_count))
        run.log_router(0, events.LinkLoadChanged(time_s, np.ones(arc_count), *[load_gbps] * 2, 0))
    run.events["router-0"].sort(key=lambda event: event.time_s)
    run.write_directory()
    write_extended_deployment(run)
    report = evaluate_run(run.directory, write_trace=True)
    assert [c.delivered_gbps for c in report.cycles] == approx([50, 170, 50])
    assert [c.optimum_gbps for c in report.cycles] == approx([140, 340, 140], rel=2e-3)
    assert [c.max_utilization for c in report.cycles] == approx([0.5, 0.6, 0.5])
    assert (report.promises["overload"].status, report.link_failures) == ("held", [])


def test_links_of_a_deployment_that_no_router_loaded_are_absent(tmp_path):
    run = RecordedRun(tmp_path, [[400, 20]])
    run.write_directory()
    write_extended_deployment(run)
    [cycle] = evaluate_run(run.directory, write_trace=False).cycles
    assert cycle.optimum_gbps == approx(140, rel=2e-3)


def test_old_and_new_shares_may_not_be_used_together(tmp_path):
    run = RecordedRun(tmp_path, [[1, 1]])
    run.install_plan(0, 10, 70)
    run.install_plan(1, 10, 50)
    run.write_directory()
    write_later_deployment(run, share=run.deployment.share * [[1.4], [0.6]])
    assert "shares by 20.000%" in evaluate_run(run.directory, False).promises["overload"].detail


def test_deployments_that_add_different_links_are_evaluated_together(tmp_path):
    run = RecordedRun(tmp_path, [[1, 1]])
    run.write_directory()
    write_extended_deployment(run)
    write_extended_deployment(run, build_topology([*LINKS, (1, 4, 10, 1)]), "e" * 16)
    for time_s, deployment_id in (10, LATER_ID), (20, "e" * 16):
        commit = events.MigrationStepApplied(time_s, deployment_id)
        EventLogWriter(run.directory.get_event_log_path("router-0")).append(commit)
    assert evaluate_run(run.directory, False).promises["overload"].status == "held"
