"""Which part of the logs is checked, and whose fault an outage is."""

import os
import signal

import numpy as np
import pytest

from geltrun.lab.evaluation.report import EvaluationOptions, check_run
from geltrun.lab.verification.fallback import check_fallback
from geltrun.model import events
from geltrun.model.plan import NO_POLICIES, ForwardingKind
from geltrun.model.scenario import FaultKind
from geltrun.ops.inspection.recording import Recording
from geltrun.ops.inspection.snapshot import Cluster
from geltrun.ops.inspection.timeline import list_timeline
from geltrun.storage.run_directory import RunDirectory
from tests.bottleneck_network import start_tls_cluster
from tests.commands import list_events, read_process_ids, read_view, run_command, wait_until
from tests.recorded_runs import SAFE_TABLES, RecordedRun, build_history, build_table


def build_cluster_run(directory, row_count, stopped_at_s):
    run = RecordedRun(directory, [[53, 53]] * row_count, is_simulated=False)
    run.events["supervisor-router-0"] = [events.NodesStopped(stopped_at_s)]
    return run


def is_logged_pause(directory, entry):
    """A busy machine can really keep a controller from running for a second, which it logs."""
    if entry["kind"] != "controller_pause":
        return False
    settings = RunDirectory(directory).read_manifest().settings
    return any(
        [entry["start_cycle"], entry["end_cycle"]]
        == pytest.approx(
            [(t - settings.epoch_s) / settings.cycle_s for t in (each.due_at_s, each.time_s)],
            abs=0.1,
        )
        for each in list_events(directory, f"controller-{entry['slice']}", events.TimerDelayed)
    )


def install_plans(run, time_s, limit_gbps):
    for site in 0, 1:
        run.install_plan(site, time_s, limit_gbps)


@pytest.mark.parametrize(
    ("row_count", "stopped_at_s", "overloaded_at_s"), [(2, 400, 301), (9, 350, 301), (9, 50, 1)]
)
def test_an_overload_after_the_last_row_or_in_an_incomplete_cycle_is_found(
    tmp_path, capsys, row_count, stopped_at_s, overloaded_at_s
):
    run = build_cluster_run(tmp_path, row_count, stopped_at_s)
    for time_s in range(1, stopped_at_s, 100):
        install_plans(run, time_s, 53 if time_s == overloaded_at_s else 50)
    assert run_command("verify", run.write_directory().root) == 1
    assert f"worst link 106.0% in cycle {overloaded_at_s // 100}" in capsys.readouterr().out


def test_the_report_counts_a_load_measured_in_the_incomplete_cycle(tmp_path):
    run = build_cluster_run(tmp_path, 9, 150)
    load_gbps = np.array([[0, 42.36], [0, 0]])
    capacity_gbps = np.array([400.0, 40.0])
    run.log_router(0, events.LinkLoadChanged(120, capacity_gbps, load_gbps, 0 * load_gbps, 0.0))
    report = run.compute_report(has_baselines=False)
    assert (report.cycle_count, report.overloaded_cycle_count) == (1, 1)
    assert report.max_utilization == pytest.approx(1.059)


def test_the_cycles_after_deleted_segments_are_checked(tmp_path):
    run = build_cluster_run(tmp_path, 2, 100_500)
    install_plans(run, 1, 50)
    for site in 0, 1:
        run.log_router(site, events.LogGap(100_001, since_s=210))
        run.log_router(site, events.MigrationStepApplied(100_001, "test"))
    install_plans(run, 100_301, 53)
    checks = check_run(run.write_directory(), EvaluationOptions())
    assert [each.cycle for each in checks.cycles] == [0, 1, 2, *range(1000, 1005)]
    assert checks.promises["overload"].status == "violated"
    recording = Recording(Cluster.from_directory(run.directory))
    assert recording.read_snapshot(50_000).routers.keys() == {2, 3}
    assert recording.read_snapshot(100_400).routers.keys() == {0, 1, 2, 3}
    assert not {entry.kind for entry in list_timeline(recording)} & {"fallback", "migration"}


@pytest.mark.parametrize(
    ("limit_gbps", "shrunk_at_s", "assigned_at_s", "expected_status"),
    [
        (70, 110, 111, "held"),
        (71, 110, 111, "violated"),
        (70, 110, 109, "violated"),
        (70, 190, 191, "violated"),
    ],
)
def test_a_restarted_owners_grants_hold_until_it_assigns_again_or_their_lease_ends(
    tmp_path, limit_gbps, shrunk_at_s, assigned_at_s, expected_status
):
    run = RecordedRun(tmp_path, [[1, 1]] * 2)
    for time_s, shares in (1, (0.7, 0.3)), (99, (0.05, 0.05)), (assigned_at_s, (0.5, 0.5)):
        run.log_router(2, events.SharesChanged(time_s, np.tile(shares, (3, 1)).T, time_s == 99))
    run.install_plan(1, 0.5, 5)  # so that 71 Gbps exceeds the share, but not the capacity
    run.install_plan(0, 2, 70)
    run.install_plan(0, 101, limit_gbps)
    run.install_plan(0, shrunk_at_s, 5)
    assert run.compute_report().promises["overload"].status == expected_status


@pytest.mark.parametrize(
    ("limit_gbps", "lost_at_s", "assigned_at_s", "expected_status"),
    [
        (70, 95, 111, "held"),
        (96, 95, 111, "violated"),
        (70, 95, 109, "violated"),
        (70, 40, 111, "violated"),
    ],
)
def test_a_grant_whose_record_was_lost_may_hold_after_the_restart(
    tmp_path, limit_gbps, lost_at_s, assigned_at_s, expected_status
):
    run, shares = RecordedRun(tmp_path, [[1, 1]] * 2), np.full((2, 3), 0.5)
    changes = [events.SharesChanged(at_s, shares, at_s == 99) for at_s in (50, 99, assigned_at_s)]
    changes.append(events.LogGap(lost_at_s + 3, lost_at_s))
    changes.append(events.ForwardingChanged(lost_at_s + 3, ForwardingKind.SAFE, 0, NO_POLICIES))
    for event in sorted(changes, key=lambda event: event.time_s):
        run.log_router(2, event)
    run.install_plan(1, 0.5, 5)
    run.install_plan(0, 101, limit_gbps)
    run.install_plan(0, 110, 5)
    assert run.compute_report().promises["overload"].status == expected_status


@pytest.mark.parametrize(("used_at_s", "expected_status"), [(59, "held"), (57, "violated")])
def test_a_lost_grant_counts_until_its_owner_logs_shares(tmp_path, used_at_s, expected_status):
    run = RecordedRun(tmp_path, [[1, 1]])
    run.log_router(2, events.LogGap(60, 58))
    run.log_router(2, events.ForwardingChanged(60, ForwardingKind.SAFE, 0, NO_POLICIES))
    run.log_router(2, events.SharesChanged(60.2, np.full((2, 3), 0.5), has_unknown_grants=True))
    run.install_plan(0, used_at_s, 60)
    run.install_plan(0, 61, 5)
    assert run.compute_report().promises["overload"].status == expected_status


@pytest.mark.parametrize(("grown_at_s", "expected_utilization"), [(50.1, 1.0), (45, 1.2)])
def test_a_rogue_keeps_no_share_for_the_clock_skew(tmp_path, grown_at_s, expected_utilization):
    run = RecordedRun(tmp_path, [[90, 70]], is_simulated=False)
    run.log_fault(FaultKind.CONTROLLER_ROGUE, 0, 0)
    run.install_plan(0, 1, 90, clock_offset_s=0.5)
    run.log_router(2, events.SharesChanged(50, np.tile((0.3, 0.7), (3, 1)).T))
    run.install_plan(1, grown_at_s, 70)
    assert run.compute_report().max_utilization == pytest.approx(expected_utilization)


@pytest.mark.parametrize("step_s", [20.0, -30.0])
@pytest.mark.parametrize(("grown_at_s", "expected_status"), [(82, "held"), (78, "violated")])
def test_a_reversed_clock_step_neither_adds_nor_hides_an_excess(
    tmp_path, step_s, grown_at_s, expected_status
):
    def log_shares(time_s, share, has_unknown_grants=False):
        shares = np.tile((share, 1 - share), (3, 1)).T
        run.log_router(2, events.SharesChanged(time_s, shares, has_unknown_grants))

    run = RecordedRun(tmp_path, [[1, 1]] * 2, clock_error_s=0.2)
    run.install_plan(0, 2, 50)
    log_shares(80, 0.6)
    run.change_table(0, grown_at_s, build_table(60, (0, 2, 3)))
    for site in 0, 2:
        run.log_router(site, events.ClockStepped(90 + step_s, step_s))
    log_shares(90 + step_s, 0.6, has_unknown_grants=True)
    run.change_table(0, 90 + step_s, build_table(55, (0, 2, 3)))
    for site in 0, 2:
        run.log_router(site, events.ClockStepped(93, -step_s))
    log_shares(96, 0.7)
    run.install_plan(0, 98, 70)
    assert run.compute_report().promises["overload"].status == expected_status


def test_one_wrong_clock_does_not_extend_a_run_by_years(tmp_path):
    run = build_cluster_run(tmp_path, 2, 200)
    run.log_router(0, events.RecordSaved(1e9))
    assert build_history(run).end_s < 1000


@pytest.mark.parametrize("rate_gbps", [[48, 48], [50, 52], [75, 10], [90, 90]])
def test_verify_gives_the_verdicts_of_the_report(tmp_path, rate_gbps):
    run = RecordedRun(tmp_path, [rate_gbps, [0, 200], [40, 40]])
    install_plans(run, 0.1, 50)
    run.install_plan(1, 100.1, 100)
    expected, checks = run.compute_report(), check_run(run.directory, EvaluationOptions())
    for name, verdict in checks.promises.items():
        assert verdict.status == expected.promises[name].status
    assert checks.cycles[1].central_gbps == pytest.approx(100, rel=1e-3)


@pytest.mark.parametrize("observer", ["neighbours", "supervisor", None])
def test_an_observed_pause_of_33_s_is_no_violation(tmp_path, observer):
    run = RecordedRun(tmp_path, [[20, 20]] * 12, is_simulated=False, cycle_s=4, clock_error_s=0.2)
    run.install_plan(0, 8.02, 40)
    for site, heard_at_s in [(2, 7.1), (3, 8.1)] * (observer == "neighbours"):
        run.log_router(site, events.NeighbourLost(heard_at_s + 3, 0, heard_at_s))
    if observer == "supervisor":
        run.log_fault(FaultKind.ROUTER_PAUSE, 0, 8.1, 41.4, is_external=True)
    run.change_table(0, 16, build_table(0, (0, 2, 3)))  # backdated to the expiry of its shares
    run.change_table(0, 41.1, SAFE_TABLES[0], ForwardingKind.SAFE)
    run.log_router(0, events.TimerDelayed(41.1, due_at_s=8.2))
    history = build_history(run)
    expected = [(FaultKind.ROUTER_PAUSE, 8.1, 41.1)] * bool(observer)
    assert [(f.kind, f.start_s, f.end_s) for f in history.find_router_faults(0)] == expected
    assert check_fallback(history).status == ("held" if observer else "violated")


@pytest.mark.parametrize(
    ("has_routers", "expected_kinds"), [(True, []), (False, [FaultKind.CONTROLLER_PARTITION])]
)
def test_missed_reads_are_a_controller_fault_only_without_routers(
    tmp_path, has_routers, expected_kinds
):
    run = build_cluster_run(tmp_path, 2, 200)
    run.install_plan(0, 1, 40)
    run.log_controller(0, events.ControllerIdle(150, 1, False, has_routers))
    assert [f.kind for f in build_history(run).find_controller_faults(0)] == expected_kinds


def test_a_paused_replayer_and_a_migration_are_no_controller_faults(tmp_path, capsys):
    def wait_for_events(event_type, count):
        count += len(list_events(directory, "controller-0", event_type))
        wait_until(lambda: len(list_events(directory, "controller-0", event_type)) >= count)

    with start_tls_cluster(tmp_path) as directory:
        wait_for_events(events.RolloutFinished, 1)
        wait_until(lambda: len(list_events(directory, "controller-1", events.RolloutFinished)) > 2)
        first_cycle = read_view(capsys, "status", directory)["cycle"] + 1
        process_id = read_process_ids(directory)["replayer-0"]
        os.kill(process_id, signal.SIGSTOP)
        wait_for_events(events.ControllerIdle, 3)
        os.kill(process_id, signal.SIGCONT)

        links_path, target = tmp_path / "scenario" / "links.csv", tmp_path / "target"
        rows = links_path.read_text().splitlines()
        links_path.write_text("\n".join([*rows, "</script><img src=x>,007,100,1"]))
        run_command("provision", links_path.parent, target, "--from", directory / "deployment")
        for step in "prepare", "commit":
            assert run_command("migrate", step, directory, "--to", target) == 0
        wait_until(lambda: run_command("migrate", "finish", directory, "--to", target) == 0)
        cycle = read_view(capsys, "status", directory)["cycle"] + 1
        wait_until(lambda: read_view(capsys, "status", directory)["cycle"] > cycle + 1)

        entries = read_view(capsys, "events", directory)["events"]
        entries = [entry for entry in entries if not is_logged_pause(directory, entry)]
        kinds = {entry["kind"] for entry in entries if entry["start_cycle"] >= first_cycle}
        assert {"telemetry_outage", "migration"} <= kinds
        assert not [kind for kind in kinds if kind.startswith("controller")]
        arguments = "link", "</script><img src=x>", "007", "--cycle", cycle
        link = read_view(capsys, "show", directory, *arguments)
        assert link["directions"][0]["capacity_gbps"] == 100

        assert run_command("report", directory, "--no-baselines") == 0
        assert (directory / "report.json").exists()
        assert read_view(capsys, "status", directory)["origin"] == "live"


@pytest.mark.parametrize("steps_s", [[-3600.0], [1e9], [20.0, 5.0]])
def test_a_start_on_a_wrong_clock_is_dated_by_its_correction(tmp_path, steps_s):
    run = RecordedRun(tmp_path, [[20, 20]] * 2, is_simulated=False)
    install_plans(run, 1, 40)
    run.log_router(0, events.Heartbeat(30))
    clock_s, no_load_gbps = 50 - sum(steps_s), np.zeros((2, 2))
    run.log_router(0, events.LinkLoadChanged(clock_s, np.ones(2), no_load_gbps, no_load_gbps, 0))
    run.log_router(0, events.RouterStarted(clock_s, True, 1, "d1"))
    run.change_table(0, clock_s, build_table(0, (0, 2, 3)), ForwardingKind.PLAN)
    for step_s in steps_s:
        run.log_router(0, events.ClockStepped(clock_s := clock_s + step_s + 1, step_s))
    run.install_plan(0, 55, 40)
    run.log_router(0, events.LinkLoadChanged(60, np.ones(2), no_load_gbps + 0.45, no_load_gbps, 0))
    install_plans(run, 101, 40)
    report = run.compute_report(has_baselines=False)
    assert [(fault.start_cycle, fault.end_cycle) for fault in report.faults] == [(0.3, 0.5)]
    assert [cycle.delivered_gbps for cycle in report.cycles] == pytest.approx([35, 40])
    assert report.measured.max_utilization == pytest.approx(0.9)


@pytest.mark.parametrize(("killed_instances", "expected_is_up"), [([0], True), ([0, 1], False)])
def test_a_slice_has_a_controller_while_any_instance_is_up(
    tmp_path, killed_instances, expected_is_up
):
    run = RecordedRun(tmp_path, [[20, 20]] * 2)
    run.log_estimate(0, 0, [40, 40])
    run.log_controller(0, events.LeadershipChanged(105, is_standby=False))
    run.install_plan(0, 106, 40)
    standby = [events.ControllerStarted(-5), events.LeadershipChanged(-5, is_standby=True)]
    run.events["controller-0-1"] = standby + run.events.pop("controller-0")
    for slice_index in 0, 1:
        run.log_estimate(slice_index, 0, [20, 20])
    run.events["supervisor"] = [
        events.FaultChanged(
            100 + 10 * instance, FaultKind.CONTROLLER_KILL, 0, True, instance=instance
        )
        for instance in killed_instances
    ]
    report = run.compute_report()
    assert [cycle.are_controllers_up for cycle in report.cycles] == [True, expected_is_up]
    assert report.promises["durability"].detail.startswith("1 plans acknowledged")
    assert report.estimate_disagreement == 0, "a standby's estimates do not count"


@pytest.mark.parametrize(("down_links", "expected_end_s"), [({2: 0, 3: 4}, 52), ({2: 0}, 50)])
def test_a_pause_lasts_until_the_router_has_a_link(tmp_path, down_links, expected_end_s):
    run = RecordedRun(tmp_path, [[20, 20]], is_simulated=False)
    run.log_fault(FaultKind.ROUTER_PAUSE, 0, 10, 50, is_external=True)
    for site, link in down_links.items():
        run.log_router(site, events.LinkStatusChanged(13, link, is_up=False))
        run.log_router(site, events.LinkStatusChanged(50 + site, link, is_up=True))
    assert [fault.end_s for fault in build_history(run).find_router_faults(0)] == [expected_end_s]
