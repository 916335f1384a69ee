"""Traffic classes through the commands, on a network whose results are known.

s0 --\\                 Every site is a slice. The bundle from s2 to s3 has 100 Gbps and 10 ms.
      s2 == s3          The optional detour through s4 has 100 Gbps and 60 ms.
s1 --/  \\s4/
"""

import json
from contextlib import closing
from dataclasses import replace

import numpy as np
import pytest
from pytest import approx

from benchmarks.inspection import scrape_metrics
from geltrun.lab.evaluation.report import evaluate_run
from geltrun.lab.generator.classes import assign_classes
from geltrun.lab.generator.presets import generate_scenario
from geltrun.model.classes import NO_CLASSES, LatencyBound, TrafficClass
from geltrun.model.events import DemandEstimated, PlanAccepted
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.model.traffic import TrafficSeries
from geltrun.node.metrics import Metric
from geltrun.ops.formats.scenario import read_scenario, write_scenario
from geltrun.storage.event_log import EventLogWriter, read_events
from geltrun.storage.run_directory import RunDirectory
from tests.commands import (
    list_events,
    read_process_ids,
    read_view,
    run_command,
    start_command,
    wait_until,
)
from tests.topologies import build_topology

INTERACTIVE, DEFAULT, BULK = TrafficClass
LINKS = [(0, 2, 400, 1), (1, 2, 400, 1), (2, 3, 50, 10), (2, 3, 50, 10)]
DETOUR = [(2, 4, 100, 30), (4, 3, 100, 30)]


def build_series(rate_gbps, row_count):
    """``rate_gbps`` is the traffic to s3 by (source, class)."""
    keys = sorted(rate_gbps)
    source, traffic_class = np.array(keys, np.int32).T
    rows = np.tile([float(rate_gbps[key]) for key in keys], (row_count, 1))
    return TrafficSeries(source, source * 0 + 3, rows, 0.0, 300.0, traffic_class.astype(np.int8))


def build_scenario(rate_gbps, links=LINKS, cycle_count=3, **fields):
    topology, traffic = build_topology(links), build_series(rate_gbps, cycle_count)
    return replace(Scenario(topology, traffic, traffic, topology.site_count), **fields)


def run_scenario(directory, scenario, *options, command="simulate"):
    write_scenario(scenario, directory / "scenario")
    run_command(command, directory / "scenario", "--output", directory / "run", *options)
    return json.loads((directory / "run" / "report.json").read_text())


def get_last_rates(report, key="delivered_gbps"):
    return [figures[key] for figures in report["cycles"][-1]["classes"].values()]


def list_violations(report):
    return [name for name, each in report["promises"].items() if each["status"] == "violated"]


@pytest.mark.parametrize("mode", ["budgeted", "lp"])
def test_capacity_goes_to_the_classes_in_order(tmp_path, mode):
    scenario = build_scenario({(0, INTERACTIVE): 30, (0, DEFAULT): 40, (0, BULK): 100})
    report = run_scenario(tmp_path, scenario, "--mode", mode)
    assert get_last_rates(report) == [approx(30), approx(40), approx(30, abs=3)]
    assert get_last_rates(report, "optimum_gbps") == approx([30, 40, 30], abs=0.1)
    assert get_last_rates(report, "central_gbps") == approx([30, 40, 30], abs=0.1)
    assert report["classes"]["interactive"]["throughput_vs_optimum"] > 0.9999


@pytest.mark.parametrize("rate_gbps", [{(0, BULK): 180}, {(0, INTERACTIVE): 20, (0, BULK): 160}])
def test_the_central_baseline_plans_for_every_class(tmp_path, rate_gbps):
    report = run_scenario(tmp_path, build_scenario(rate_gbps, LINKS + DETOUR))
    assert report["cycles"][-1]["central_gbps"] == approx(180, rel=0.02)
    for path in tmp_path.glob("run/logs/controller-*.events"):  # Release 0.4 logged no classes.
        events = list(read_events(path))
        path.unlink()
        with closing(EventLogWriter(path)) as writer:
            for event in events:
                if isinstance(event, DemandEstimated):
                    assert event.demands.has_classes
                    demands = replace(event.demands, traffic_class=NO_CLASSES)
                    event = DemandEstimated(event.time_s, event.cycle, demands)
                writer.append(event)
    report = evaluate_run(RunDirectory(tmp_path / "run"), write_trace=False)
    assert report.cycles[-1].central_gbps == approx(180, rel=0.02)


@pytest.mark.parametrize(
    ("priority", "forecast_gbps", "expected_gbps"),
    [
        ("network", 85, approx(85, rel=1e-4)),
        ("network", 5, approx(85, rel=0.02)),
        ("slice", 85, approx(85, rel=1e-4)),
        ("slice", 5, approx(7, abs=2)),
    ],
)
@pytest.mark.parametrize("are_controllers_down", [False, True])
def test_bulk_yields_to_another_slices_interactive_traffic(
    tmp_path, are_controllers_down, priority, forecast_gbps, expected_gbps
):
    history = build_series({(0, BULK): 200, (1, INTERACTIVE): forecast_gbps}, 3)
    faults = [Fault(FaultKind.CONTROLLER_KILL, index, 0) for index in range(4)]
    scenario = build_scenario(
        {(0, BULK): 200, (1, INTERACTIVE): 85},
        history=history,
        faults=tuple(faults * are_controllers_down),
    )
    report = run_scenario(tmp_path, scenario, "--class-priority", priority)
    interactive_gbps, bulk_gbps = get_last_rates(report)
    assert interactive_gbps == expected_gbps
    assert interactive_gbps + bulk_gbps > 93
    assert bulk_gbps > 2
    assert report["max_utilization"] <= 1


@pytest.mark.parametrize("traffic_class", [INTERACTIVE, DEFAULT])
@pytest.mark.parametrize("source", [0, 1])
def test_margins_of_a_large_high_class_keep_the_throughput_promise(tmp_path, source, traffic_class):
    report = run_scenario(tmp_path, build_scenario({(0, BULK): 200, (source, traffic_class): 60}))
    assert get_last_rates(report) == [approx(60, rel=5e-3), approx(40, abs=5)]
    assert list_violations(report) == []


@pytest.mark.parametrize(
    ("interactive_gbps", "bound", "expected_gbps"),
    [(80, LatencyBound(), 0), (130, LatencyBound(), 30), (130, LatencyBound(1, 50), 0)],
)
def test_interactive_traffic_leaves_its_bound_only_instead_of_being_dropped(
    tmp_path, interactive_gbps, bound, expected_gbps
):
    rate_gbps = {(0, INTERACTIVE): interactive_gbps, (0, DEFAULT): 60}
    report = run_scenario(tmp_path, build_scenario(rate_gbps, LINKS + DETOUR, latency_bound=bound))
    assert get_last_rates(report) == approx([interactive_gbps, 60], rel=1e-3)
    assert get_last_rates(report, "above_bound_gbps") == [approx(expected_gbps, rel=0.2), None]


def test_a_failure_takes_capacity_from_bulk_first(tmp_path):
    fault = Fault(FaultKind.LINK_DOWN, 2, 1, offset_s=100)
    scenario = build_scenario({(0, INTERACTIVE): 40, (0, BULK): 50}, faults=(fault,))
    report = run_scenario(tmp_path, scenario)
    assert report["classes"]["interactive"]["throughput_vs_offered"] > 0.9999
    assert get_last_rates(report) == [approx(40), approx(10, abs=2)]
    assert list_violations(report) == []


def test_a_history_without_classes_still_gives_safe_plans_with_priority(tmp_path):
    faults = tuple(Fault(FaultKind.CONTROLLER_KILL, index, 0) for index in range(4))
    scenario = build_scenario({(0, INTERACTIVE): 60, (0, BULK): 100}, faults=faults)
    report = run_scenario(tmp_path, replace(scenario, history=scenario.history.merge_classes()))
    assert get_last_rates(report) == [approx(60), approx(40, abs=3)]


def test_processes_read_classes_over_gnmi_and_show_them(tmp_path, capsys):
    scenario = build_scenario({(0, INTERACTIVE): 60, (0, BULK): 100})
    options = "--gnmi-reads", "--trace", "--cycle-seconds", 2
    report = run_scenario(tmp_path, scenario, *options, command="run")
    assert get_last_rates(report) == [approx(60, rel=1e-3), approx(40, abs=4)]
    assert report["measured"]["delivered_vs_replay"] == approx(1, abs=0.02)

    demand = read_view(capsys, "show", tmp_path / "run", "demand", "s0", "s3")
    limited_gbps = {row["traffic_class"]: row["limited_gbps"] for row in demand["classes"]}
    assert limited_gbps == approx({"interactive": 0, "default": 0, "bulk": 60}, abs=4)
    [limited] = read_view(capsys, "status", tmp_path / "run")["most_limited_demands"]
    assert (limited["source"], limited["traffic_class"]) == ("s0", "bulk")
    with np.load(tmp_path / "run" / "trace" / "cycle-00000.npz") as trace:
        assert set(trace["policy_class"]) == {"interactive", "default", "bulk"}


def test_a_running_cluster_migrates_to_a_deployment_with_classes(tmp_path, capsys):
    scenario = build_scenario({(0, INTERACTIVE): 20, (0, BULK): 30}, cycle_count=200)
    merged, directory = scenario.traffic.merge_classes(), tmp_path / "run"
    write_scenario(replace(scenario, traffic=merged, history=merged), tmp_path / "old")
    write_scenario(scenario, tmp_path / "new")

    def has_policies(policy_count):
        router = read_view(capsys, "show", directory, "router", "s0")
        state = router["lease_state"], router["policy_count"], router["admitted_gbps"]
        return state == ("plan", policy_count, approx(50))

    with start_command("run", tmp_path / "old", "--output", directory, "--cycle-seconds", 2):
        wait_until(lambda: read_process_ids(directory) and run_command("status", directory) == 0)
        wait_until(lambda: has_policies(3))
        options = "--from", directory / "deployment"
        assert run_command("provision", tmp_path / "new", tmp_path / "target", *options) == 0
        for step in "prepare", "commit":
            assert run_command("migrate", step, directory, "--to", tmp_path / "target") == 0
        wait_until(lambda: has_policies(9))


def test_a_router_exports_every_metric_of_classes(tmp_path):
    write_scenario(build_scenario({(0, INTERACTIVE): 20}, cycle_count=200), tmp_path / "scenario")
    directory = tmp_path / "run"
    names = [each.exported_name for each in Metric if "traffic_class" in each.label_names]

    def has_metrics():
        text = scrape_metrics(RunDirectory(directory), "router-0")
        return names and all(f"\n{name}{{" in text for name in names)

    with start_command("run", tmp_path / "scenario", "--output", directory, "--cycle-seconds", 2):
        wait_until(lambda: read_process_ids(directory))
        wait_until(lambda: list_events(directory, "router-0", PlanAccepted))
        wait_until(has_metrics, 25)


def test_a_deployment_without_the_classes_of_the_scenario_is_refused(tmp_path, capsys):
    scenario = build_scenario({(0, INTERACTIVE): 60})
    merged = scenario.traffic.merge_classes()
    write_scenario(replace(scenario, traffic=merged, history=merged), tmp_path / "old")
    write_scenario(scenario, tmp_path / "new")
    assert run_command("provision", tmp_path / "old", tmp_path / "deployment") == 0
    options = "--deployment", tmp_path / "deployment", "--output", tmp_path / "run"
    assert run_command("simulate", tmp_path / "new", *options) == 2
    assert "provisioned without classes" in capsys.readouterr().err


def test_generated_classes_have_the_mix_and_keep_the_total_of_each_pair(tmp_path):
    assert run_command("generate", "small", tmp_path, "--classes") == 0
    traffic = read_scenario(tmp_path).traffic
    class_gbps = np.bincount(traffic.pair_class, traffic.rate_gbps.sum(axis=0))
    assert class_gbps / class_gbps.sum() == approx([0.15, 0.45, 0.40], abs=0.01)
    expected_gbps = generate_scenario("small").traffic.rate_gbps
    assert traffic.merge_classes().rate_gbps == approx(expected_gbps, rel=1e-5)


@pytest.mark.parametrize(
    ("names", "expected"),
    [
        (["bulk", "voice"], "traffic_class[1] is 'voice'; expected one of interactive, default"),
        (["bulk", "bulk"], "pair 1 (s0 to s3, bulk) repeats"),
        (["bulk"], "traffic_class has 1"),
    ],
)
def test_malformed_classes_are_refused(tmp_path, capsys, names, expected):
    path = tmp_path / "scenario" / "traffic.npz"
    write_scenario(build_scenario({(0, DEFAULT): 1, (0, BULK): 1}), path.parent)
    with np.load(path) as archive:
        arrays = dict(archive, traffic_class=names)
    np.savez(path, **arrays)
    assert run_command("simulate", path.parent, "--output", tmp_path / "run") == 2
    assert expected in capsys.readouterr().err


def test_the_promises_hold_with_classes_under_the_faults_of_the_demo(tmp_path):
    scenario = assign_classes(generate_scenario("small"))
    rogue = Fault(FaultKind.CONTROLLER_ROGUE, 2, 9, 10)
    report = run_scenario(tmp_path, replace(scenario, faults=(*scenario.faults, rogue)))
    assert [each for each in report["promises"].values() if each["status"] != "held"] == []
