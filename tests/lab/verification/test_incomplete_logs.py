"""A verdict rests on records that exist. Where they end, the state of a router is unknown."""

import math

import numpy as np
import pytest
from pytest import approx

from geltrun.cli.cycle_line import print_cycle_line
from geltrun.lab.evaluation import report as report_module
from geltrun.lab.evaluation.report import evaluate_run
from geltrun.model import events
from geltrun.model.plan import ForwardingKind
from geltrun.model.scenario import FaultKind
from geltrun.storage.event_log import EventLogWriter
from tests.commands import run_command
from tests.recorded_runs import SAFE_TABLES, RecordedRun, build_table


def build_share_transfer(directory):
    """At 40 s slice 0 shrinks, s2 moves a fifth of its links to slice 1, and slice 1 grows."""
    run = RecordedRun(directory, [[50, 70]], is_simulated=False, clock_error_s=0.01)
    run.install_plan(0, 1, 50)
    run.install_plan(1, 1, 50)
    for site in range(4):
        run.log_router(site, events.Heartbeat(38))
    run.change_table(0, 40, build_table(30, (0, 2, 3)))
    run.log_router(2, events.SharesChanged(40.1, np.tile((0.3, 0.7), (3, 1)).T))
    run.change_table(1, 40.2, build_table(70, (1, 2, 3)))
    return run


def log_final_heartbeats(run, sites=range(4)):
    for site in sites:
        run.log_router(site, events.Heartbeat(100))


def list_unknown_intervals(report):
    return [(i.sites, i.offset_s, i.offset_s + i.duration_s) for i in report.unknown_intervals]


@pytest.mark.parametrize("torn_bytes", [b"", b"\xf7GE\x03\x01", bytes(4096)], ids=len)
@pytest.mark.parametrize("site", [0, 2])
def test_a_power_loss_is_an_outage_and_its_lost_records_no_overload(tmp_path, site, torn_bytes):
    run = build_share_transfer(tmp_path)
    lost_event = run.events[f"router-{site}"].pop()
    run.log_router(3, events.NeighbourLost(44, site, heard_at_s=41))
    log_final_heartbeats(run, set(range(4)) - {site})
    path = run.write_directory().get_event_log_path(f"router-{site}")
    path.write_bytes(path.read_bytes() + torn_bytes)
    writer, version = EventLogWriter(path), run.versions[site]
    writer.append(events.RouterStarted(80, True, version, f"d{version}"))
    writer.append(events.ForwardingChanged(80, ForwardingKind.REPAIR, version, SAFE_TABLES[site]))
    if site == 2:
        writer.append(events.SharesChanged(80, lost_event.share))
    writer.append(events.Heartbeat(100))

    report = evaluate_run(run.directory, write_trace=False)
    assert [(f.target, f.start_cycle, f.end_cycle) for f in report.faults] == [
        (f"s{site}", 0.41, 0.8)
    ]
    assert list_unknown_intervals(report) == [([f"s{site}"], 38, 44)]
    assert report.promises["overload"].status == "held"
    assert report.promises["overload"].detail.endswith("unknown for 6.00 s in cycle 0")
    assert (report.max_utilization, report.max_share_excess) == approx((1, 0))
    # s0's last known limit counts from 40 to 41 s. Without it 70 Gbps arrive, and none without s2.
    gigabits, optimum_gbps = (116 + 39 * 70, 70) if site == 0 else (96, 40)
    assert report.delivered_gbps == approx((60 + 59 * 100 + gigabits) / 100)
    assert report.cycles[0].optimum_gbps == approx(0.61 * 120 + 0.39 * optimum_gbps, rel=1e-3)


def test_a_log_that_was_copied_early_shows_no_overload(tmp_path, monkeypatch):
    run = build_share_transfer(tmp_path)
    run.events["router-0"].pop()
    log_final_heartbeats(run, [1, 2, 3])
    report = run.compute_report()
    assert (report.promises["overload"].status, report.max_utilization) == ("held", approx(1))
    assert list_unknown_intervals(report) == [(["s0"], 38, 100)]
    assert report.promises["throughput"].status == "not_exercised"
    assert report.promises["throughput"].detail == "unknown in cycle 0"

    for name, log in run.events.items():  # as from a running cluster of release 0.3
        run.events[name] = [event for event in log if not isinstance(event, events.Heartbeat)]
    monkeypatch.setattr(report_module, "get_read_time", lambda directory: 1000.0)
    assert run.compute_report().max_share_excess == 0


def test_an_overload_by_the_other_routers_counts_in_an_unknown_interval(tmp_path):
    run = build_share_transfer(tmp_path)
    run.change_table(1, 50, build_table(80, (1, 2, 3)))
    log_final_heartbeats(run, [1, 2, 3])
    verdict = run.compute_report().promises["overload"]
    assert verdict.status == "violated"
    assert "exceeded the shares by 10.000%" in verdict.detail


LOST_OVERLOAD_BUG = pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="unknown for 62.00 s"),
    reason="an overload whose records are lost is only an unknown interval",
)


@pytest.mark.parametrize("is_lost", [False, pytest.param(True, marks=LOST_OVERLOAD_BUG)])
def test_an_overload_at_the_end_of_a_log_is_a_violation(tmp_path, is_lost):
    run = build_share_transfer(tmp_path)
    run.change_table(0, 41, build_table(50, (0, 2, 3)))
    log_final_heartbeats(run)
    if is_lost:
        run.events["router-0"] = [event for event in run.events["router-0"] if event.time_s < 40]
    verdict = run.compute_report().promises["overload"]
    assert verdict.status == "violated", verdict.detail


def test_the_trace_has_the_logged_shares_where_clocks_may_differ(tmp_path):
    run = build_share_transfer(tmp_path)
    log_final_heartbeats(run)
    run.compute_report()
    trace = np.load(run.directory.trace_directory / "cycle-00000.npz")
    is_selected = (trace["share_source"] == 2) & (trace["share_target"] == 3)
    assert trace["share_time_s"][is_selected] == approx([0, 40.1])
    assert trace["share_fraction"][is_selected] == approx(np.array([[0.5, 0.5], [0.3, 0.7]]))


def test_an_empty_log_proves_nothing(tmp_path, capsys):
    run = RecordedRun(tmp_path, [[20, 20]], is_simulated=False)
    run.events["router-0"].clear()
    assert run.compute_report().promises["overload"].status == "not_exercised"
    assert run_command("verify", tmp_path) == 0
    assert "Unknown for 100.00 s from 0 s into cycle 0: no records of s0" in capsys.readouterr().out


def test_a_fallback_among_the_lost_records_is_not_overdue(tmp_path):
    run = RecordedRun(tmp_path, [[20, 20]] * 5, is_simulated=False)
    run.install_plan(0, 1, 40)
    run.log_router(2, events.NeighbourLost(407, 0, heard_at_s=404))
    run.log_router(0, events.RouterStarted(450, True, 1, "d1"))
    run.change_table(0, 450, SAFE_TABLES[0], ForwardingKind.SAFE)
    assert run.compute_report(has_baselines=False).promises["fallback"].status == "held"


def test_a_pause_ends_when_its_machine_reboots(tmp_path):
    run = RecordedRun(tmp_path, [[20, 20]], is_simulated=False)
    run.log_router(0, events.Heartbeat(10))
    run.log_fault(FaultKind.ROUTER_PAUSE, 0, 10, is_external=True)
    run.log_router(0, events.RouterStarted(30, True, 0, ""))
    run.change_table(0, 30, SAFE_TABLES[0], ForwardingKind.SAFE)
    assert run.compute_report(has_baselines=False).delivered_gbps == approx(36)


def test_the_first_fault_may_be_in_the_incomplete_cycle(tmp_path):
    run = RecordedRun(tmp_path, [[20, 20]] * 3, is_simulated=False)
    run.events["supervisor-router-0"] = [
        events.FaultChanged(150, FaultKind.ROUTER_RESTART, 0, True, True)
    ]
    for site in 0, 1:
        run.install_plan(site, 1, 40)
    run.log_router(1, events.Heartbeat(160))
    report = run.compute_report()
    assert (report.cycle_count, report.network_events) == (1, [])
    assert report.later_cycles[0].delivered_gbps == approx(20 + 20 * 5 / 6)


def log_reading(run, site, time_s, capacity_gbps, load_gbps, delivered_gbps):
    load_gbps = np.array([load_gbps, np.zeros(len(load_gbps))])
    arrays = np.array(capacity_gbps, float), load_gbps, 0 * load_gbps
    run.log_router(site, events.LinkLoadChanged(time_s, *arrays, delivered_gbps))


def test_a_stopped_routers_last_reading_does_not_hold(tmp_path):
    run = RecordedRun(tmp_path, [[20, 20]], is_simulated=False)
    log_reading(run, 3, 0, [100, 40], [0, 0], 40)
    run.log_fault(FaultKind.ROUTER_PAUSE, 3, 25, 50, is_external=True)
    assert run.compute_report(has_baselines=False).cycles[0].measured_gbps == approx(30)


@pytest.mark.parametrize(("offered_at_s", "expected_gbps"), [(75, 30), (25, 40)])
def test_traffic_that_no_replayer_offered_is_not_lost(tmp_path, offered_at_s, expected_gbps):
    run = RecordedRun(tmp_path, [[20, 20]], is_simulated=False)
    run.log_router(0, events.ConditionsApplied(0, 0))
    run.log_fault(FaultKind.ROUTER_RESTART, 0, 25, 25)
    run.log_router(0, events.RouterStarted(25, True, 0, ""))
    run.log_router(0, events.ConditionsApplied(25, -math.inf))
    run.log_router(0, events.ConditionsApplied(offered_at_s, 0))
    for time_s, delivered_gbps in (0, 40), (25, 20), (75, 40):
        log_reading(run, 3, time_s, [100, 40], [0, 0], delivered_gbps)
    [cycle] = run.compute_report(has_baselines=False).cycles
    assert (cycle.offered_gbps, cycle.delivered_gbps) == approx((expected_gbps, 30))


@pytest.mark.parametrize(("stopped_site", "expected_gbps"), [(None, 40), (1, 20), (3, 0)])
def test_the_cycle_line_counts_each_flow_once(tmp_path, capsys, stopped_site, expected_gbps):
    run = RecordedRun(tmp_path, [[20, 20]], is_simulated=False)
    run.install_plan(0, 99, build_table(20, (0, 3)))
    log_reading(run, 3, 99.5, [100, 40], [0, 0], 60)  # s0's flow arrives on both of its paths
    log_reading(run, 2, 60, [400, 400, 100 * (stopped_site != 3)], [0, 0, 40], 0)
    if stopped_site:
        run.log_fault(FaultKind.ROUTER_RESTART, stopped_site, 50)
    print_cycle_line(run.write_directory(), run.scenario, run.deployment.network, 0)
    assert f"delivered {expected_gbps} of 40 Gbps" in capsys.readouterr().out


def test_the_worst_cycle_is_also_compared_with_the_optimum(tmp_path, capsys):
    run = RecordedRun(tmp_path, [[20, 20], [60, 20]])
    run_command("report", run.write_directory().root)
    output = " ".join(capsys.readouterr().out.split())
    assert "worst cycle 62.50% of central, 62.50% of the optimum" in output


@pytest.mark.parametrize(
    ("neighbour_events", "expected_start_s"),
    [
        ([], 77),
        ([events.LinkStatusChanged(60, 0, False), events.LinkStatusChanged(60, 4, False)], 57),
        ([events.LinkStatusChanged(5, 0, False), events.LinkStatusChanged(5, 4, False)], 10),
        ([events.TimerDelayed(79, due_at_s=20)], 10),
        ([events.RouterStarted(79, True, 0, "")], 10),
    ],
)
def test_a_router_without_records_ran_while_its_neighbours_kept_its_links(
    tmp_path, neighbour_events, expected_start_s
):
    run = RecordedRun(tmp_path, [[20, 20]], is_simulated=False)
    run.log_router(0, events.Heartbeat(10))
    run.log_router(0, events.RouterStarted(80, True, 0, ""))
    for site in 2, 3:
        run.events[f"router-{site}"] += neighbour_events
    log_final_heartbeats(run)
    report = run.compute_report(has_baselines=False)
    [fault] = [each for each in report.faults if each.target == "s0"]
    assert (fault.start_cycle, fault.end_cycle) == approx((expected_start_s / 100, 0.8))
    assert any("s0" in each.sites and each.offset_s <= 10 for each in report.unknown_intervals)
