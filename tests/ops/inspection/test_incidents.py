"""Past instants, the timeline, causes of loss and search, on hand-written logs."""

from dataclasses import replace

import numpy as np
import pytest

from geltrun.model import events
from geltrun.model.classes import TrafficClass
from geltrun.model.deployment import Network
from geltrun.model.intent import CommandOrigin
from geltrun.model.plan import NO_POLICIES, ForwardingKind
from geltrun.model.scenario import Fault, FaultKind
from geltrun.model.shares import ShareMode
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.formats.scenario import read_scenario, write_scenario
from geltrun.ops.history.faults import FaultInterval
from geltrun.ops.history.migrations import find_group_changes
from geltrun.ops.history.node_logs import NodeLog, NodeLogs
from geltrun.ops.inspection.link_history import read_link_history
from geltrun.ops.inspection.recording import Recording
from geltrun.ops.inspection.search import find_matches
from geltrun.ops.inspection.snapshot import Cluster
from geltrun.ops.inspection.timeline import _list_group_failures
from geltrun.storage.selection import DeploymentCatalog
from tests.bottleneck_network import write_bottleneck_scenario
from tests.commands import read_view, run_command
from tests.recorded_runs import TOPOLOGY, RecordedRun, build_history, build_table


@pytest.fixture
def incident(tmp_path):
    run = RecordedRun(tmp_path, [[20, 20]] * 8, faults=(Fault(FaultKind.LINK_DOWN, 3, 2, 3),))
    run.install_plan(0, 1, 40)
    run.log_fault(FaultKind.CONTROLLER_KILL, 0, 50)
    run.log_fault(FaultKind.ROUTER_RESTART, 0, 700)
    run.log_router(2, events.IntentChanged(110, (2,), (1,), (1,)))
    run.log_router(2, events.SharesChanged(150, np.array([[0.75] * 3, [0.25] * 3])))
    run.log_router(2, events.IntentChanged(320, (), (), ()))
    return run.write_directory()


@pytest.mark.parametrize(
    "option",
    ["--cycle=2", "--time=1970-01-01T01:04+01:00", "--time=0:04", "--time=9m"],
)
def test_a_past_status_names_failures_drains_and_freezes(incident, capsys, option):
    status = read_view(capsys, "status", incident.root, option)
    assert (status["cycle"], status["drained_sites"], status["frozen_slices"]) == (2, ["s1"], [1])
    links = [(row["name"], row["sites"], row["state"]) for row in status["unusable_links"]]
    assert links == [("2", ["s2", "s3"], "drained"), ("3", ["s2", "s3"], "down")]


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (["status", "--time", "2030-01-01"], "the logs cover 1970-01-01T00:00:00.000Z to"),
        (["status", "--time", "noon"], "time is 'noon'; expected one like"),
        (["status", "--time", "25:00"], "time is '25:00'"),
        (["events", "--since", "1m", "--until", "2m"], "the period is empty"),
        (["report", "--cycle", 8], "cycle is 8; expected 0 to 7"),
    ],
)
def test_a_bad_time_is_refused(incident, capsys, arguments, expected):
    assert run_command(*arguments, incident.root) == 2
    assert expected in capsys.readouterr().err


def test_the_traffic_of_a_router_that_is_down_counts_as_lost(incident, capsys):
    status = read_view(capsys, "status", incident.root)
    assert [row["offered_gbps"] for row in status["slices"]] == [20, 20]
    rates_gbps = [status[f"{name}_gbps"] for name in ("offered", "unreachable", "delivered")]
    assert rates_gbps == [40, 20, 20]


@pytest.mark.parametrize(("counted_gbps", "expected_gbps"), [(40, 20), (15, 15)])
def test_deliveries_exclude_traffic_that_a_paused_router_sent_earlier(
    tmp_path, capsys, counted_gbps, expected_gbps
):
    run = RecordedRun(tmp_path, [[20, 20]])
    load_gbps, capacity_gbps = np.zeros((2, 2)), np.array([100.0, 40.0])
    run.log_router(3, events.LinkLoadChanged(1, capacity_gbps, load_gbps, load_gbps, counted_gbps))
    run.log_fault(FaultKind.ROUTER_PAUSE, 0, 50)
    status = read_view(capsys, "status", run.write_directory().root)
    assert (status["offered_gbps"], status["delivered_gbps"]) == (40, expected_gbps)


def test_drops_by_a_policer_and_on_a_failed_link_agree_with_the_report(tmp_path, capsys):
    run = RecordedRun(tmp_path, [[20, 80]], faults=(Fault(FaultKind.LINK_DOWN, 4, 0),))
    run.install_plan(0, 0, build_table(40, (0, 2, 3), (0, 3)))
    run.install_plan(1, 0, 75)
    expected_gbps = run.compute_report().delivered_gbps
    status = read_view(capsys, "status", tmp_path)
    rows = status["most_limited_demands"]
    assert [(row["source"], row["limited_gbps"], row["dropped_gbps"]) for row in rows] == [
        ("s1", 5, pytest.approx(25)),
        ("s0", 0, 10),
    ]
    assert status["delivered_gbps"] == pytest.approx(expected_gbps)


def test_an_overloaded_link_drops_the_lowest_class_first(tmp_path, capsys):
    scenario = read_scenario(write_bottleneck_scenario(tmp_path / "scenario", 1))
    source, target = np.array([[0, 0], [2, 2]], np.int32)
    classes = np.array([TrafficClass.INTERACTIVE, TrafficClass.BULK], np.int8)
    traffic = TrafficSeries(source, target, np.array([[60.0, 90.0]]), 0.0, 300.0, classes)
    write_scenario(replace(scenario, traffic=traffic, history=traffic), tmp_path / "classes")
    run_command("simulate", tmp_path / "classes", "--mode", "lp", "--output", tmp_path / "run")
    [row] = read_view(capsys, "status", tmp_path / "run")["most_limited_demands"]
    assert (row["traffic_class"], row["dropped_gbps"]) == ("bulk", pytest.approx(50))


def test_only_a_lasting_delay_is_an_incomplete_rollout(tmp_path, capsys):
    run = RecordedRun(tmp_path, [[20, 20]] * 4)
    for planned_at_s, end_s, sites in (
        (99.9, 100.1, (1, 2, 3)),  # replaced by the next cycle's plan
        (100.1, 100.2, ()),
        (200, 240, (2,)),
        (240, 280, (2, 3)),
        (280, 281, ()),
    ):
        cycle, times_s = int(planned_at_s // 100), [planned_at_s] * 2
        run.log_controller(
            1, events.RolloutFinished(end_s, cycle, "telemetry", *times_s, sites, {})
        )
    [entry] = read_view(capsys, "events", run.write_directory().root)["events"]
    assert (entry["kind"], entry["detail"]) == ("rollout_incomplete", "plan not acknowledged: s2")
    assert (entry["start_cycle"], entry["end_cycle"]) == (2, 2.8)


@pytest.mark.parametrize(
    ("kind", "expected_sites", "expected_nodes"),
    [
        (FaultKind.ROUTER_POWER_LOSS, ["s1"], ["router-1"]),
        (FaultKind.CLOCK_STEP, ["s1"], []),
        (FaultKind.SHARE_OUTAGE, None, []),
        (FaultKind.SHARE_ROGUE, None, []),
    ],
)
def test_a_fault_names_its_subject_and_the_nodes_that_it_stops(
    tmp_path, capsys, kind, expected_sites, expected_nodes
):
    fault = Fault(kind, 1, 0, 1, offset_s=50, step_s=60.0 * (kind is FaultKind.CLOCK_STEP))
    run = RecordedRun(tmp_path, [[20, 20]], faults=(fault,))
    run.log_fault(kind, 1, 50)
    [entry] = read_view(capsys, "events", run.write_directory().root)["events"]
    assert (entry["kind"], entry["slice"], entry["sites"]) == (kind, 1, expected_sites)
    rows = read_view(capsys, "status", tmp_path)["unreachable_nodes"]
    assert [row["node"] for row in rows] == expected_nodes


def test_a_slice_has_a_controller_while_a_standby_runs(tmp_path, capsys):
    run = RecordedRun(tmp_path, [[20, 20]] * 3)
    run.log_controller(1, events.LeadershipChanged(0, is_standby=False))
    run.events["controller-1-1"] = [events.LeadershipChanged(s, s == 0) for s in (0, 120)]
    for instance, time_s in enumerate([110, 210]):
        fault = events.FaultChanged(time_s, FaultKind.CONTROLLER_KILL, 1, True, instance=instance)
        run.events["supervisor"].append(fault)
    entries = read_view(capsys, "events", run.write_directory().root)["events"]
    assert [each["detail"].rpartition(": ")[2] for each in entries] == [
        "controller-1",
        "controller-1-1 leads",
        "controller-1-1",
    ]
    rows = [read_view(capsys, "status", tmp_path, "--cycle", c)["slices"][1] for c in range(3)]
    assert [(row["controller"], row["leader"]) for row in rows] == [
        ("up", "controller-1"),
        ("up", "controller-1-1"),
        ("unreachable", None),
    ]


def test_a_frozen_plan_ages_although_its_lease_is_renewed(tmp_path, capsys):
    run = RecordedRun(tmp_path, [[20, 20]] * 4)
    run.log_router(2, events.IntentChanged(110, (), (), (0,)))
    run.install_plan(0, 301, 40)
    assert (
        read_view(capsys, "status", run.write_directory().root)["slices"][0]["plan_age_cycles"] == 2
    )


def test_show_finds_a_link_by_parts_of_its_names(incident, capsys):
    matches = read_view(capsys, "show", incident.root, "find", "S0 3")["matches"]
    assert [(each["subject"], each["sites"]) for each in matches] == [
        ("link", ["s0", "s3"]),
        ("demand", ["s0", "s3"]),
    ]


def test_events_lists_what_overlaps_a_period(incident, capsys):
    def list_entries(*options):
        entries = read_view(capsys, "events", incident.root, *options)["events"]
        return [(each["kind"], each["start_cycle"], each["end_cycle"]) for each in entries]

    assert list_entries("--cycle", 2) == [
        ("controller_kill", 0.5, None),
        *[(kind, 1.1, 3.2) for kind in ("drain", "drain", "freeze")],
        ("link_down", 2, 3),
    ]
    assert list_entries("--since", "00:06", "--until", "00:10")[1:] == [("fallback", 4, 7)]


def test_the_report_of_a_period_leaves_the_files_alone(incident, capsys):
    assert run_command("report", incident.root, "--since", "0:02", "--until", "0:04") == 1
    rows = [line.split() for line in capsys.readouterr().out.splitlines()]
    assert [row[:2] for row in rows if row and row[0].isdigit()] == [["1", "40.0"], ["2", "40.0"]]
    assert [row[0] for row in rows if row[1:2] == ["violated"]] == [
        "overload",
        "fallback",
        "throughput",
    ]
    assert not incident.report_path.exists()


def test_a_link_has_its_shares_and_loads_over_time(incident):
    recording = Recording(Cluster.from_directory(incident))
    samples = read_link_history(recording, TOPOLOGY.find_arc("s2", "s3"), 290)
    assert [each.cycle for each in samples] == [0, 1, 2]
    assert [(each.share, each.load_gbps, each.capacity_gbps) for each in samples] == [
        ([0.5, 0.5], [20, 20], 100),
        ([0.75, 0.25], [20, 20], 50),  # one member is drained
        ([0.75, 0.25], [20, 20], 32.5),  # the other is down: only the policed load counts
    ]


def read_cause(run, capsys, cycle):
    arguments = run.write_directory().root, "demand", "s0", "s3", "--cycle", cycle
    return read_view(capsys, "show", *arguments)["limited_by"]


@pytest.mark.parametrize(("estimate_gbps", "expected"), [(20, "estimate"), (45, "allowance")])
def test_a_lagging_estimate_is_told_apart_from_reservations(
    tmp_path, capsys, estimate_gbps, expected
):
    run = RecordedRun(tmp_path, [[45, 10]] * 3)
    run.log_estimate(0, 1, [estimate_gbps, 10])
    run.install_plan(0, 101, 22)
    causes = [read_cause(run, capsys, cycle) for cycle in range(3)]
    assert causes == ["safe_plan", expected, "old_plan"]


@pytest.mark.parametrize(("depth", "expected"), [(1, "segment_depth"), (2, "capacity")])
def test_a_detour_beyond_the_segment_depth_is_told_apart_from_capacity(
    tmp_path, capsys, depth, expected
):
    run = RecordedRun(tmp_path, [[60, 10]])
    network = replace(run.deployment.network, max_segment_depth=depth)
    run.deployment = replace(run.deployment, network=network)
    run.log_router(0, events.SharesChanged(0, np.array([[1.0, 1.0], [0, 0]])))
    run.install_plan(0, 1, build_table(40, (0, 3)))
    run.install_plan(1, 1, NO_POLICIES)
    assert read_cause(run, capsys, 0) == expected
    cause = read_view(capsys, "show", tmp_path, "demand", "s1", "s3")["limited_by"]
    assert cause == ("segment_depth" if depth == 1 else "no_path")


def test_a_drained_member_is_told_apart_from_capacity(tmp_path, capsys):
    run = RecordedRun(tmp_path, [[45, 45]])
    run.log_router(2, events.IntentChanged(0.5, (2,), (), ()))
    for site in 0, 1:
        run.install_plan(site, 1, 25)
    assert read_cause(run, capsys, 0) == "drain"


def test_a_lapsed_grant_is_named_as_the_cause_and_as_an_event(tmp_path, capsys):
    """Router 2 lends slice 0 a quarter of the bottleneck, which router 0 cannot use in cycle 1."""
    run = RecordedRun(tmp_path, [[70, 10]] * 3)
    run.log_router(0, events.SharesChanged(0, np.array([[1.0, 1.0], [0, 0]])))
    run.log_router(2, events.SharesChanged(0, np.array([[0.75] * 3, [0.25] * 3])))
    for time_s, mode, arc_count, limit_gbps in (
        (1, ShareMode.DYNAMIC, 10, 50),
        (3, ShareMode.DYNAMIC, 0, 70),
        (110, ShareMode.DYNAMIC, 3, 50),
        (210, ShareMode.STATIC, 0, 50),
    ):
        run.log_router(0, events.GrantsChanged(time_s, mode, arc_count))
        run.install_plan(0, time_s, limit_gbps)
    assert [read_cause(run, capsys, cycle) for cycle in range(2)] == ["none", "no_grant"]
    [entry] = read_view(capsys, "events", tmp_path)["events"]
    assert (entry["kind"], entry["start_cycle"], entry["end_cycle"]) == ("grants_lapsed", 1.1, 2.1)
    modes = [read_view(capsys, "status", tmp_path, "--cycle", c)["share_modes"] for c in (1, 2)]
    assert modes == [{"dynamic": 1, "static": 3}, {"static": 4}]


def test_a_retired_circuit_is_neither_up_nor_down(tmp_path, capsys):
    run = RecordedRun(tmp_path, [[20, 20]] * 2, faults=(Fault(FaultKind.LINK_DOWN, 3, 1),))
    network = replace(run.deployment.network, topology=TOPOLOGY.fail_links([3]))
    run.deployment = replace(run.deployment, network=network)
    run.write_directory()
    for cycle in range(2):
        link = read_view(capsys, "show", tmp_path, "link", "s2", "s3", "--cycle", cycle)
        assert [member["state"] for member in link["members"]] == ["up", "retired"]
    status = read_view(capsys, "status", tmp_path)
    assert (status["down_links"], status["unusable_links"]) == ([], None)


def test_a_recovering_headend_is_told_apart_from_a_missing_path(tmp_path, capsys):
    run = RecordedRun(tmp_path, [[20, 20]])
    run.change_table(0, 1, NO_POLICIES, ForwardingKind.EMPTY)
    assert read_cause(run, capsys, 0) == "recovery"


@pytest.mark.parametrize(
    ("query", "subject", "expected_sites"),
    [
        ("YORK", "router", [("York",), ("New York",)]),
        ("new york zür", "link", [("New York", "Zürich")]),
        ("osl > new", "demand", [("Oslo", "New York")]),
        ("ck-7", "link", [("Oslo", "Zürich")]),
        ("new-york", "router", [("New York",)]),
        ("zurich", "router", [("Zürich",)]),
        ("Router 2", "router", [("Oslo",)]),
        ("link 4", "link", [("New York", "Zürich")]),
        ("slice 1", "slice", [()]),
        ("paris", "router", []),
    ],
)
def test_search_ignores_case_and_takes_parts_of_names(query, subject, expected_sites):
    names = "New York", "York", "Oslo", "Zürich"
    topology = replace(TOPOLOGY, site_names=names, circuit_ids={2: "CK-77"})
    matches = find_matches(Network(topology, 2, np.array([0, 1, 1, 1], np.int32), 8, 8), query, 5)
    assert [match.sites for match in matches if match.subject == subject] == expected_sites


def test_search_finds_letters_that_unicode_does_not_decompose():
    names = {"lodz": "Łódź", "kobenhavn": "København", "da nang": "Đà Nẵng", "naes": "Næstved"}
    topology = replace(TOPOLOGY, site_names=tuple(names.values()))
    network = Network(topology, 2, np.array([0, 1, 1, 1], np.int32), 8, 8)
    for query, name in names.items():
        assert (name,) in [match.sites for match in find_matches(network, query, 5)]


def test_events_lists_the_commands_before_cycle_0(tmp_path, capsys):
    run = RecordedRun(tmp_path, [[20, 20]])
    origin = CommandOrigin(1, "ada", "freeze", "CHG-1")
    run.log_router(2, events.CommandReceived(-4, origin, frozen_slices=(1,)))
    run.log_router(2, events.IntentChanged(-4, (), (), (1,)))
    run.log_router(2, events.IntentChanged(-2, (), (), ()))
    run.write_directory()
    entries = read_view(capsys, "events", tmp_path)["events"]
    rows = [(each["kind"], each["start_cycle"], each["reason"]) for each in entries]
    assert rows == [("command", -0.04, "CHG-1"), ("freeze", -0.04, "CHG-1")]
    assert read_view(capsys, "events", tmp_path, "--cycle", 0)["events"] == []


def test_a_failed_group_has_the_members_of_the_deployment_of_that_time(tmp_path):
    run = RecordedRun(tmp_path, [[20, 20]] * 4)
    faults = [FaultInterval(FaultKind.LINK_DOWN, 3, s, s + 10, "inferred") for s in (20, 120)]
    history = replace(build_history(run), faults=faults)
    topologies = {name: replace(TOPOLOGY, risk_groups={name: (3,)}) for name in ("old", "new")}
    logs = NodeLogs({"router-0": NodeLog([events.MigrationStepApplied(100, "new")])})
    history = replace(history, group_changes=find_group_changes(topologies, logs))
    failures = [(each.start_s, each.end_s, each.group) for each in _list_group_failures(history)]
    assert sorted(failures) == [(20, 30, "old"), (120, 130, "new")]


def test_a_neighbour_that_detects_a_pause_first_shows_no_link_failure(tmp_path):
    run = RecordedRun(tmp_path, [[20, 20]], is_simulated=False)
    run.log_router(1, events.Heartbeat(19.5))
    run.log_router(2, events.NeighbourLost(19.98, 1, 19.7))
    run.log_router(2, events.LinkStatusChanged(19.98, 1, is_up=False))
    run.log_fault(FaultKind.ROUTER_PAUSE, 1, 20, 45, is_external=True)
    run.log_router(1, events.Heartbeat(45))
    run.log_router(2, events.LinkStatusChanged(45.5, 1, is_up=True))
    kinds = [each.kind for each in build_history(run).faults if each.kind.target_key != "slice"]
    assert kinds == [FaultKind.ROUTER_PAUSE]


def test_a_router_that_stops_during_its_neighbours_pause_shows_no_link_failure(tmp_path):
    run = RecordedRun(tmp_path, [[20, 20]], is_simulated=False)
    run.log_fault(FaultKind.ROUTER_PAUSE, 1, 20, 45, is_external=True)
    run.log_router(2, events.LinkStatusChanged(20.3, 1, is_up=False))
    run.log_fault(FaultKind.ROUTER_RESTART, 2, 30, is_external=True)
    run.log_router(1, events.LinkStatusChanged(45.1, 1, is_up=False))
    assert FaultKind.LINK_DOWN not in [each.kind for each in build_history(run).faults]


def test_a_past_status_has_what_the_device_admitted(tmp_path, capsys):
    run = RecordedRun(tmp_path, [[20, 20]])
    run.log_router(0, events.OfferedRatesChanged(1, *np.float32([[0, 0, 0, 25], [0, 0, 0, 15]])))
    run.write_directory()
    view = read_view(capsys, "show", tmp_path, "demand", "s0", "s3")
    assert (view["offered_gbps"], view["admitted_gbps"], view["limited_by"]) == (25, 15, "device")


def list_migration_steps(run, capsys):
    entries = read_view(capsys, "events", run.directory.root)["events"]
    return [(each["start_cycle"], each["end_cycle"], each["detail"]) for each in entries]


def test_a_repeated_incident_has_its_own_entry(tmp_path, capsys):
    run = RecordedRun(tmp_path, [[20, 20]])
    for router, time_s in (1, 10), (2, 11), (1, 50), (2, 51):
        run.log_router(router, events.MigrationStepApplied(time_s, "test", "next"))
    run.write_directory()
    detail = "prepare deployment next: 2 routers"
    assert list_migration_steps(run, capsys) == [(0.1, 0.11, detail), (0.5, 0.51, detail)]


def test_a_router_that_starts_after_a_commit_prepares_no_old_deployment(tmp_path, capsys):
    run = RecordedRun(tmp_path, [[20, 20]])
    next_id = "0" * 16
    run.log_router(1, events.MigrationStepApplied(10, "test", next_id))
    for router, time_s in (1, 20), (2, 30):
        run.log_router(router, events.MigrationStepApplied(time_s, next_id, "test"))
    catalog = DeploymentCatalog(run.write_directory().deployment_directory)
    catalog.add_target(replace(run.deployment, deployment_id=next_id))
    assert list_migration_steps(run, capsys)[-1] == (0.3, 0.3, f"commit deployment {next_id}: s2")
