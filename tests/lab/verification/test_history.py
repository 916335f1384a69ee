"""Which faults, drains and cycles the logs show, when records are missing or on wrong clocks."""

import itertools
import math
from dataclasses import replace

import numpy as np
import pytest

from geltrun.lab.evaluation import report as report_module
from geltrun.lab.evaluation.report import EvaluationOptions, check_run
from geltrun.model import events
from geltrun.model.node import NodeId
from geltrun.model.plan import ForwardingKind
from geltrun.model.scenario import Fault, FaultKind
from geltrun.node.inventory import Inventory, InventoryEntry
from geltrun.ops.history.clock_steps import correct_times, find_clock_corrections
from geltrun.ops.history.node_logs import NodeLog, NodeLogs
from geltrun.ops.history.numbering import find_largest_network
from geltrun.ops.history.reading import has_stopped
from geltrun.ops.history.signal_losses import list_all_signal_losses
from geltrun.ops.inspection.recording import Recording
from geltrun.ops.inspection.snapshot import Cluster
from geltrun.storage.deployment import write_deployment
from geltrun.storage.event_log import EventLogWriter
from geltrun.storage.log_segments import Retention, get_segment_path, list_segment_indexes
from geltrun.storage.run_directory import write_json
from tests.commands import run_command
from tests.recorded_runs import (
    LINKS,
    SAFE_TABLES,
    TOPOLOGY,
    RecordedRun,
    build_history,
    build_table,
)
from tests.topologies import build_topology


def build_run(directory, cycle_count=4, rate_gbps=20, **options):
    return RecordedRun(directory, [[rate_gbps] * 2] * cycle_count, is_simulated=False, **options)


@pytest.fixture
def run(tmp_path):
    return build_run(tmp_path)


def read_recording(run):
    return Recording(Cluster.from_directory(run.write_directory()))


def list_periods(run, kind):
    return [(f.start_s, f.end_s) for f in read_recording(run).history.faults if f.kind is kind]


def log_external_fault(run, kind, *times_s):
    run.events["supervisor-a"] += [
        events.FaultChanged(time_s, kind, 0, index % 2 == 0, is_external=True)
        for index, time_s in enumerate(times_s)
    ]


def restart_router(run, site, time_s):
    version = run.versions[site]
    run.log_router(site, events.RouterStarted(time_s, True, version, f"d{version}"))


def write_inventory(directory):
    entry = InventoryEntry("127.0.0.1", 1, "nodes/router-0")
    write_json(Inventory({"router-0": entry}), directory.inventory_path)


def write_rotated_log(run, name):
    """Write the directory, with a segment for each later record of one log. Return its files."""
    path = run.write_directory().get_event_log_path(name)
    path.unlink()
    writer = EventLogWriter(path, Retention(105, 0))
    for event in run.events[name]:
        writer.append(event)
        writer.sync()
    writer.close()
    return [get_segment_path(path, index) for index in list_segment_indexes(path)]


def build_long_run(directory):
    run = build_run(directory, 1, rate_gbps=53)
    run.events["supervisor-router-0"] = [events.NodesStopped(2000)]
    for time_s in range(1, 2000, 100):
        for site in 0, 1:
            run.install_plan(site, time_s, 53 if time_s == 1001 else 50)
    return run


@pytest.mark.parametrize("writers", [["router-0"], ["controller-0"], ["router-0", "router-1"]])
def test_the_cycles_between_two_gaps_are_checked(tmp_path, writers):
    run = build_long_run(tmp_path)
    gaps = [events.LogGap(600, 310), events.LogGap(1600, 1310)]
    for writer in writers:
        log = [e for e in run.events[writer] if not 310 < e.time_s % 1000 < 600]
        run.events[writer] = sorted(log + gaps, key=lambda event: event.time_s)
    verdict = check_run(run.write_directory(), EvaluationOptions()).promises["overload"]
    assert verdict.status == "violated"
    assert "worst link 106.0% in cycle 10;" in verdict.detail


def test_segments_that_retention_deletes_during_verify_are_still_read(tmp_path, monkeypatch):
    def delete_segments(*arguments):
        for path in paths[1:-1]:
            path.unlink(missing_ok=True)
        return find_positions(*arguments)

    run, find_positions = build_long_run(tmp_path), report_module.find_positions
    paths = write_rotated_log(run, "router-0")
    expected = check_run(run.directory, EvaluationOptions())
    monkeypatch.setattr(report_module, "find_positions", delete_segments)
    assert check_run(run.directory, EvaluationOptions()) == expected


def test_a_deletion_between_concatenated_segments_is_a_gap(tmp_path):
    run = build_long_run(tmp_path)
    paths = write_rotated_log(run, "router-0")
    expected = check_run(run.directory, EvaluationOptions())
    paths[0].write_bytes(b"".join(path.read_bytes() for path in paths))
    for path in paths[1:]:
        path.unlink()
    assert expected.log_gap_counts == {"router-0": 1}
    assert check_run(run.directory, EvaluationOptions()) == expected


@pytest.mark.parametrize(("restarted_at_s", "expected_end_s"), [(1500, 2000), (1e9, 1500)])
def test_the_logs_end_with_their_last_survivor(tmp_path, restarted_at_s, expected_end_s):
    run = build_run(tmp_path, 1)
    run.events["router-0"] += map(events.Heartbeat, range(0, 1501, 100))
    restart_router(run, 0, restarted_at_s)
    run.log_router(0, events.Heartbeat(restarted_at_s + 500))
    assert read_recording(run).history.end_s == expected_end_s


def test_a_cluster_that_was_started_again_has_not_stopped(run):
    write_inventory(run.write_directory())
    assert has_stopped(run.directory)
    run.events["supervisor-router-0"].append(events.NodesStarted(401, ("router-0",)))
    write_inventory(run.write_directory())
    assert not has_stopped(run.directory)


def test_the_time_since_a_cluster_died_is_unknown(run, monkeypatch):
    monkeypatch.setattr(report_module, "get_read_time", lambda directory: 1000.0)
    interval = check_run(run.write_directory(), EvaluationOptions()).unknown_intervals[-1]
    assert (interval.cycle, interval.duration_s, len(interval.sites)) == (4, 600, 4)


@pytest.mark.parametrize(
    ("kind", "writer", "event"),
    [
        (FaultKind.CONTROLLER_PAUSE, "controller-0", events.ControllerStarted(30)),
        (FaultKind.CONTROLLER_PAUSE, "controller-0", events.Heartbeat(30)),
        (FaultKind.ROUTER_PAUSE, "router-0", events.TimerDelayed(30, 10)),
    ],
)
def test_a_pause_ends_without_its_supervisor(run, kind, writer, event):
    log_external_fault(run, kind, 10)
    run.events[writer].append(event)
    assert list_periods(run, kind) == [(10, 30)]


@pytest.mark.parametrize(
    ("kind", "expected_end_s"),
    [(FaultKind.CONTROLLER_PARTITION, 150), (FaultKind.CONTROLLER_ROGUE, 200)],
)
def test_a_scheduled_fault_ends_without_its_supervisor(tmp_path, kind, expected_end_s):
    run = build_run(tmp_path, faults=(Fault(kind, 0, 1, 2),))
    run.events["supervisor-a"].append(events.FaultChanged(100, kind, 0, True))
    run.events["supervisor-a"].append(events.NodesStarted(150, ()))
    assert list_periods(run, kind) == [(100, expected_end_s)]


def test_a_restart_whose_record_was_deleted_does_not_last_until_the_next(run):
    log_external_fault(run, FaultKind.ROUTER_RESTART, 20, 21, 300, 301)
    run.log_router(0, events.LogGap(150, 10))
    run.install_plan(0, 150, 40)
    restart_router(run, 0, 302)
    assert list_periods(run, FaultKind.ROUTER_RESTART) == [(20, 21), (300, 302)]


@pytest.mark.parametrize("started_at_s", [40, math.inf])
def test_failed_starts_are_one_outage(run, started_at_s):
    log_external_fault(run, FaultKind.ROUTER_RESTART, 10, 11, 12, 14, 15, 39)
    if started_at_s < math.inf:
        restart_router(run, 0, started_at_s)
    assert list_periods(run, FaultKind.ROUTER_RESTART) == [(10, started_at_s)]


def replace_log(run, started_at_s):
    run.events["router-0"], run.versions[0] = [events.RouterStarted(started_at_s, False, 0, "")], 0
    run.install_plan(0, started_at_s + 0.1, 40, version=9)


def test_a_router_is_down_until_its_first_start(run):
    run.log_router(2, events.NeighbourLost(3, 0, -math.inf))
    replace_log(run, 250)
    assert read_recording(run).read_snapshot(150).link_state.down_links == {0, 4}
    report = run.compute_report()
    assert (report.promises["throughput"].status, report.unknown_intervals) == ("held", [])


def test_a_router_whose_log_was_lost_is_unknown_until_it_failed(run):
    run.install_plan(0, 101, 40)
    run.log_router(2, events.NeighbourLost(203, 0, 200))
    replace_log(run, 250)
    assert list_periods(run, FaultKind.ROUTER_DISK_LOSS) == [(200, 250)]
    report = run.compute_report()
    assert report.promises["throughput"].status == "not_exercised"
    assert [(each.sites, each.duration_s) for each in report.unknown_intervals] == [(["s0"], 203)]


def test_a_controller_whose_log_was_lost_is_not_down(run):
    for time_s in range(1, 400, 100):
        run.install_plan(0, time_s, 40)
    del run.events["controller-0"][:-2]
    assert read_recording(run).history.find_controller_faults(0) == []


@pytest.mark.parametrize("error_s", [-3600, 3600, -30])
def test_a_supervisors_faults_are_dated_on_the_clock_of_its_nodes(run, error_s):
    run.events["supervisor-a"].append(events.NodesStarted(error_s - 6, ("router-0",)))
    log_external_fault(run, FaultKind.ROUTER_RESTART, 200 + error_s, 200.5 + error_s)
    run.events["router-0"] = [
        events.RouterStarted(error_s - 5, True, 0, ""),
        events.ClockStepped(-4, -error_s),
        events.Heartbeat(198),
        events.ProcessExited(200 + error_s),
        events.RouterStarted(201 + error_s, True, 0, ""),
        events.ClockStepped(202, -error_s),
    ]
    assert list_periods(run, FaultKind.ROUTER_RESTART) == [(200, 201)]
    assert read_recording(run).history.is_state_known(0, 199)


@pytest.mark.parametrize("error_s", [-3600, 3600])
def test_a_controllers_start_is_dated_by_its_correction(tmp_path, error_s):
    run = build_run(tmp_path, 1)
    for site in 0, 1:
        run.install_plan(site, 1, 40)
    run.log_controller(0, events.ControllerStarted(30 + error_s))
    run.log_controller(0, events.ClockStepped(31, -error_s))
    run.log_controller(0, events.ControllerStarted(31.1))
    run.install_plan(0, 32, 40)
    assert list_periods(run, FaultKind.CONTROLLER_KILL) == [(1.01, 30)]
    assert [fault.end_cycle for fault in run.compute_report().faults] == [0.3]


@pytest.mark.parametrize("error_s", [3600, 30, -3600])
def test_a_start_is_dated_by_a_correction_that_follows_its_first_plan(tmp_path, error_s):
    run = build_run(tmp_path, 2)
    run.install_plan(0, 1, 20)
    for writer in "router-0", "controller-0":
        run.events[writer].append(events.Heartbeat(5))
    run.log_router(0, events.RouterStarted(10 + error_s, True, 1, "d1"))
    run.log_controller(0, events.ControllerStarted(10 + error_s))
    run.install_plan(0, 12 + error_s, 20)
    for writer in "router-0", "controller-0":
        run.events[writer].append(events.ClockStepped(15, -error_s))
    for router, time_s in itertools.product((0, 1), (16, 100)):
        run.install_plan(router, time_s, 15)
    assert list_periods(run, FaultKind.ROUTER_RESTART) == [(5, 10)]
    assert list_periods(run, FaultKind.CONTROLLER_KILL) == [(5, 10)]
    report = run.compute_report()
    assert report.promises["durability"].status == "held"
    assert report.promises["fallback"].status == "not_exercised"
    assert report.cycles[1].delivered_gbps == pytest.approx(30)


def test_an_estimate_on_a_clock_that_is_ahead_delays_no_later_one(tmp_path):
    run = build_run(tmp_path, 1)
    run.log_controller(0, events.ControllerStarted(3600))
    run.log_estimate(0, 36, [20, 20], 1)
    run.log_controller(0, events.ClockStepped(2, -3600))
    run.log_estimate(0, 0, [10, 20], 3)
    run.log_estimate(1, 0, [20, 20], 3)
    assert run.compute_report().cycles[0].estimate_disagreement == 0.5


@pytest.mark.parametrize(
    "later_records",
    [
        [events.ClockStepped(3620, 3600)],
        [events.TimerDelayed(3620, 20), events.ClockStepped(21, -3600)],
    ],
    ids=["stop", "jump"],
)
def test_a_later_fault_of_a_clock_does_not_move_the_start(later_records):
    start = events.RouterStarted(10, True, 0, "")
    records = [start, events.PlanAccepted(11, 0, 1, 1, 0, 400, 400, ""), events.Heartbeat(15)]
    assert NodeLog.from_records(records + later_records).events[0] == start


@pytest.mark.parametrize("error_s", [3600, 30, -3600])
def test_a_controller_that_follows_a_wrong_clock_and_returns_keeps_its_times(error_s):
    records = [
        events.ControllerStarted(0, True),
        events.PlanAcknowledged(100, 0, 1, 1),
        events.ClockStepped(101 + error_s, error_s),
        events.ControllerStarted(101 + error_s, False),
        events.Heartbeat(105 + error_s),
        events.ClockStepped(110, -error_s),
        events.ControllerStarted(110, False),
    ]
    times_s = [event.time_s for event in correct_times(records, find_clock_corrections(records))]
    assert times_s == [0, 100, 101, 101, 105, 110, 110]


@pytest.mark.parametrize("role", ["controller", "router"])
def test_a_restored_machine_ran_until_the_last_plan_in_another_log(run, role):
    log = run.events[f"{role}-0"]
    run.install_plan(0, 1, 20)
    backup = list(log)
    for time_s in 101, 201:
        run.install_plan(0, time_s, 20)
    starts = events.ControllerStarted(210, True), events.RouterStarted(210, True, 3, "d3")
    log[:] = [*backup, starts[role == "router"]]
    for router, time_s in (0, 301), *itertools.product([1], range(1, 400, 100)):
        run.install_plan(router, time_s, 20)
    kind = FaultKind.ROUTER_RESTART if role == "router" else FaultKind.CONTROLLER_KILL
    assert list_periods(run, kind) == [(pytest.approx(201, abs=0.1), 210)]


@pytest.mark.parametrize(
    ("changes_s", "expected_periods"),
    [([], []), ([101], [(101, math.inf)]), ([101, 202], [(101, 202)]), ([250], [])],
)
def test_a_scheduled_drain_is_listed_as_the_routers_logged_it(
    tmp_path, changes_s, expected_periods
):
    run = build_run(tmp_path, faults=(Fault(FaultKind.ROUTER_DRAIN, 2, 1, 2),))
    for time_s, routers in zip(changes_s, [(2,), ()], strict=False):
        run.log_router(0, events.IntentChanged(time_s, (), routers, (), routers))
    assert list_periods(run, FaultKind.ROUTER_DRAIN) == expected_periods


@pytest.mark.parametrize(
    ("node", "started_at_s", "expected_periods"),
    [("router-2", -6, [(100, 200)]), ("router-2", 150, []), ("router-1", -6, [])],
)
def test_a_scheduled_clock_step_needs_a_supervisor(tmp_path, node, started_at_s, expected_periods):
    run = build_run(tmp_path, faults=(Fault(FaultKind.CLOCK_STEP, 2, 1, 2, step_s=5),))
    run.events["supervisor-router-0"].insert(0, events.NodesStarted(started_at_s, (node,)))
    assert list_periods(run, FaultKind.CLOCK_STEP) == expected_periods


@pytest.mark.parametrize("is_corrected", [True, False])
def test_a_restore_on_a_slow_clock_is_dated_after_the_earlier_records(run, is_corrected):
    run.install_plan(0, 50, 40)
    run.log_router(0, events.RouterStarted(60 - 3600, True, 0, ""))
    run.log_router(0, events.RouterStarted(60 - 3600, False, 0, "", is_erasure=True))
    if is_corrected:
        run.log_router(0, events.ClockStepped(61, 3600))
    history = read_recording(run).history
    starts = history.logs.get_router_log(0).select_events(events.RouterStarted)
    assert [start.time_s for start in starts[1:]] == [60 if is_corrected else 50] * 2
    assert history.is_state_known(0, 25)


def test_a_standbys_records_do_not_hide_its_dead_leader(tmp_path):
    run = build_run(tmp_path, 1)
    run.events["controller-0"] = [events.ControllerStarted(-5), events.Heartbeat(5)]
    standby = [events.LeadershipChanged(-5, True), events.LeadershipChanged(11, False)]
    standby += map(events.Heartbeat, range(0, 101, 5))
    run.events["controller-0-1"] = sorted(standby, key=lambda event: event.time_s)
    snapshot = read_recording(run).read_snapshot(50)
    assert NodeId.from_name("controller-0") in snapshot.node_errors
    assert list(map(str, snapshot.controllers)) == ["controller-0-1"]


@pytest.mark.parametrize(("restored_sites", "expected_links"), [([0], set()), (range(4), {2})])
def test_an_ended_drain_returns_only_with_every_store(run, restored_sites, expected_links):
    for site in range(4):
        run.log_router(site, events.IntentChanged(10, (2,), (), ()))
        run.log_router(site, events.IntentChanged(20, (), (), ()))
    for site in restored_sites:
        restart_router(run, site, 30)
        run.log_router(site, events.IntentChanged(30, (2,), (), ()))
    assert read_recording(run).read_snapshot(50).link_state.drained_links == expected_links


@pytest.mark.parametrize(
    ("paused_sites", "expected_ends_s"), [([1, 2], {1: 55.006, 2: 55.25}), ([2], {2: 55.006})]
)
def test_routers_that_are_paused_together_are_all_out(run, paused_sites, expected_ends_s):
    """s1 has no neighbour but s2."""
    for site, link in (0, 0), (3, 2), (3, 3):
        run.log_router(site, events.NeighbourLost(13, 2, 10))
        run.log_router(site, events.LinkStatusChanged(13, link, is_up=False))
        run.log_router(site, events.LinkStatusChanged(55.25, link, is_up=True))
    for site in paused_sites:
        run.log_router(site, events.TimerDelayed(55 + site / 1000, 10))
        run.change_table(site, 55.006, build_table(0, (1, 2, 3)[site - 1 :]))
    pauses = [f for f in build_history(run).faults if f.kind is FaultKind.ROUTER_PAUSE]
    assert {each.target: each.end_s for each in pauses} == expected_ends_s


@pytest.mark.parametrize(
    ("detected_at_s", "last_event", "expected_start_s"),
    [
        (30, events.TimerDelayed(40, 10.1), 10.1),
        (30, events.Heartbeat(5), 10),  # It never resumes.
        (30, events.Heartbeat(29.9), 30),  # It was only disconnected until then.
        (10.5, events.TimerDelayed(40, 10.1), 10.5),
    ],
)
def test_a_router_pause_starts_before_its_adoption(
    run, detected_at_s, last_event, expected_start_s
):
    log_external_fault(run, FaultKind.ROUTER_PAUSE, detected_at_s, 40)
    run.log_router(2, events.NeighbourLost(13, 0, 10))
    run.log_router(0, last_event)
    assert list_periods(run, FaultKind.ROUTER_PAUSE) == [(expected_start_s, 40)]


@pytest.mark.parametrize(
    ("next_event", "expected_start_s"),
    [(events.TimerDelayed(40, 12), 12), (events.ControllerStarted(40), 10)],
)
def test_a_controller_pause_starts_before_its_adoption(run, next_event, expected_start_s):
    log_external_fault(run, FaultKind.CONTROLLER_PAUSE, 30, 40)
    run.events["controller-0"] += [events.Heartbeat(10), next_event]
    assert list_periods(run, FaultKind.CONTROLLER_PAUSE)[0] == (expected_start_s, 40)


def test_a_late_timer_beside_a_running_neighbour_is_no_pause(run):
    run.log_router(1, events.TimerDelayed(55, 10))
    assert list_periods(run, FaultKind.ROUTER_PAUSE) == []


@pytest.mark.parametrize(("restored_at_s", "expected_status"), [(61, "held"), (60.5, "violated")])
def test_a_restarted_router_loads_no_link_until_it_has_one(run, restored_at_s, expected_status):
    run.log_router(2, events.NeighbourLost(13, 1, 10))
    run.log_router(2, events.LinkStatusChanged(13, 1, is_up=False))
    run.log_router(2, events.SharesChanged(20, np.tile((0.9, 0.1), (3, 1)).T))
    restart_router(run, 1, 60)
    run.change_table(1, 60, SAFE_TABLES[1], ForwardingKind.SAFE)
    run.change_table(1, 61, build_table(5, (1, 2, 3)))
    run.log_router(2, events.LinkStatusChanged(restored_at_s, 1, is_up=True))
    assert run.compute_report(has_baselines=False).promises["overload"].status == expected_status


@pytest.mark.parametrize("delay_s", [0.0, 1e-4])
def test_a_link_that_a_timeout_takes_down_fails_when_the_neighbour_was_last_heard(delay_s):
    log = NodeLog(
        [
            events.NeighbourLost(13, 1, heard_at_s=10),
            events.LinkStatusChanged(13 + delay_s, 1, is_up=False),
            events.LinkStatusChanged(20, 1, is_up=True),
            events.LinkStatusChanged(30, 1, is_up=False),
            events.NeighbourLost(32, 1, heard_at_s=29),
            events.LinkStatusChanged(40, 1, is_up=True),
            events.LinkStatusChanged(50, 1, is_up=False),
        ]
    )
    losses = list_all_signal_losses(TOPOLOGY, NodeLogs({"router-2": log}))[2]
    assert losses == {1: [(10, 20), (30, 40), (50, math.inf)]}


@pytest.mark.parametrize("depths", [(3, 9), (9, 3)])
def test_deployments_are_evaluated_at_their_highest_segment_depth(run, depths):
    networks = {str(d): replace(run.deployment.network, max_segment_depth=d) for d in depths}
    assert find_largest_network(networks).max_segment_depth == 9


def test_deployments_are_evaluated_together_after_a_circuit_moved(run):
    networks = {
        name: replace(run.deployment.network, topology=replace(TOPOLOGY, circuit_ids={link: "a"}))
        for name, link in [("first", 0), ("last", 4)]
    }
    assert find_largest_network(networks).topology.link_count == TOPOLOGY.link_count


def test_deployments_are_evaluated_together_after_a_committed_link_index_is_reused(run):
    networks = {
        name: replace(run.deployment.network, topology=build_topology([*LINKS, link]))
        for name, link in [("removed", (1, 3, 10, 1)), ("added", (0, 1, 10, 1))]
    }
    assert find_largest_network(networks).topology.link_count > len(LINKS)


def test_a_past_state_has_the_higher_capacity_of_an_open_migration(run):
    for site in range(4):
        run.log_router(site, events.MigrationStepApplied(100, "test", "larger"))
    topology = TOPOLOGY.replace_capacity(4 * TOPOLOGY.compute_link_capacity())
    network = replace(run.deployment.network, topology=topology)
    deployment = replace(run.deployment, deployment_id="larger", network=network)
    write_deployment(deployment, run.write_directory().migration_directory / "larger")
    recording = Recording(Cluster.from_directory(run.directory))
    assert [recording.read_snapshot(t).capacity_gbps.max() for t in (50, 150)] == [400, 1600]


def test_a_deployment_that_no_router_loaded_is_ignored(run):
    run.log_router(0, events.MigrationStepApplied(100, "test", "accepted"))
    directory = run.write_directory()
    for name, link in ("refused", (1, 3, 10, 1)), ("accepted", (0, 1, 10, 1)):
        topology = build_topology([*LINKS, link])
        network = replace(run.deployment.network, topology=topology)
        share = np.full((2, topology.arc_count), 0.5)
        deployment = replace(run.deployment, deployment_id=name, network=network, share=share)
        write_deployment(deployment, directory.migration_directory / name)
    assert run_command("verify", directory.root) == 0
    assert Recording(Cluster.from_directory(directory)).read_snapshot(150).routers


def test_a_measured_overload_is_exempt_for_one_second_on_several_machines(tmp_path):
    run = build_run(tmp_path, faults=(Fault(FaultKind.LINK_DOWN, 3, 1),))
    for time_s, bundle_gbps, gbps in (0, 100, 60), (100, 50, 60), (101.5, 50, 40):
        load_gbps, capacity_gbps = (
            np.array([[0, 0, gbps], [0.0] * 3]),
            np.array([400, 400, bundle_gbps]),
        )
        run.log_router(
            2, events.LinkLoadChanged(time_s, capacity_gbps, load_gbps, 0 * load_gbps, 0)
        )
    assert build_history(run).skew_s > 1
    assert run.compute_report().max_utilization == pytest.approx(1.2)


def test_a_driver_is_judged_on_its_own_readings(run):
    run.install_plan(0, 0, 50)
    load_gbps = np.array([[0, 52.0], [0, 0]])
    run.events["router-0"] += [
        events.DriverStarted(0),
        events.OfferedRatesChanged(0, np.array([0, 0, 0, 80.0])),
        events.LinkLoadChanged(0, np.array([400.0, 40.0]), load_gbps, 0 * load_gbps, math.nan),
        events.OfferedRatesChanged(150, np.array([0, 0, 10, 90.0])),
    ]
    report = run.compute_report()
    assert [cycle.offered_gbps for cycle in report.cycles] == [100, 110, 120, 120]
    assert report.max_utilization == pytest.approx(1.3)
    assert report.cycles[0].throughput_vs_optimum == pytest.approx(0.7, rel=1e-3)
    assert read_recording(run).read_snapshot(160).routers[0].offered_gbps.sum() == 100


def test_a_driver_that_logged_no_readings_proves_nothing_about_traffic(run):
    run.install_plan(0, 1, 50)
    write_inventory(run.write_directory())
    promises = check_run(run.directory, EvaluationOptions()).promises
    statuses = [promises[name].status for name in ("durability", "overload", "throughput")]
    assert statuses == ["held", "not_exercised", "not_exercised"]
