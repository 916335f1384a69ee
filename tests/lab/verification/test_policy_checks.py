"""The verdicts on the operator's policy: on simulated runs, and with a planted violation."""

import json
from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest

from geltrun import api
from geltrun.lab.evaluation.report import EvaluationOptions, check_run
from geltrun.lab.verification.policy import (
    PolicyChecker,
    PolicyFindings,
    SettledSlice,
    judge_policy,
)
from geltrun.model import events
from geltrun.model.classes import TrafficClass
from geltrun.model.deployment import Network
from geltrun.model.paths import PathSet
from geltrun.model.plan import ForwardingKind, PolicyTable
from geltrun.model.policy import CeilingRule, ExclusionRule, LatencyRule, OperatorPolicy
from geltrun.model.scenario import Fault, FaultKind
from geltrun.storage.deployment import read_deployment, write_deployment
from geltrun.storage.run_directory import RunDirectory
from tests.commands import list_events, run_command
from tests.exclusions import add_random_tags, draw_policy, is_permitted
from tests.lab.verification.test_reused_indexes import log_migration, write_directory
from tests.policy_network import EXCLUSION, HARD_CEILING, write_policy, write_tagged_scenario
from tests.recorded_runs import TOPOLOGY, RecordedRun, build_table
from tests.topologies import build_topology

LATENCY_BOUND = "[[latency_bounds]]\nbetween = ['fra', 'nyc']\nmax_latency_ms = 20\n"
CLASSES = "interactive", "default", "bulk"
FAULTS = """
    [[events]]
    kind = "link_down"
    link = "TAT-2"
    start_cycle = 1
    end_cycle = 2
    offset_s = 100
    [[events]]
    kind = "controller_kill"
    slice = 0
    start_cycle = 2
    end_cycle = 7
    [[events]]
    kind = "controller_rogue"
    slice = 1
    start_cycle = 3
    end_cycle = 5
    [[events]]
    kind = "router_disk_loss"
    site = "fra"
    start_cycle = 7
"""
EXCLUDE_DIRECT = OperatorPolicy(exclusions=(ExclusionRule(("direct",)),))


def simulate_policy(tmp_path, text, **scenario_options):
    scenario = write_tagged_scenario(tmp_path / "scenario", CLASSES, **scenario_options)
    policy = write_policy(tmp_path, text)
    run_command("simulate", scenario, "--policy", policy, "--output", tmp_path / "run")
    return json.loads((tmp_path / "run/report.json").read_text())


def verify_with_policy(tmp_path, text):
    """Replace the policy of the finished run, and return the exit status of ``verify``."""
    directory = RunDirectory(tmp_path / "run")
    deployment = read_deployment(directory.deployment_directory)
    policy = api.read_policy(write_policy(tmp_path, text))
    deployment = replace(deployment, network=replace(deployment.network, operator_policy=policy))
    write_deployment(deployment, directory.deployment_directory)
    return run_command("verify", directory.root)


def test_a_policy_holds_through_failures_fallback_and_a_rogue_controller(tmp_path):
    text = HARD_CEILING + EXCLUSION + "classes = ['default', 'bulk']\n" + LATENCY_BOUND
    report = simulate_policy(tmp_path, text, row_count=11, events=FAULTS)
    for name in "ceilings", "exclusions", "latency_bounds":
        assert report["operations"][name]["status"] == "held", report["operations"][name]
    assert report["cycles"][-1]["optimum_gbps"] < 0.95 * report["cycles"][-1]["offered_gbps"]


def test_a_hard_ceiling_holds_against_a_rogue_controller_whose_plans_are_accepted(tmp_path):
    """With an exclusion, the routers would refuse the rogue plans for their detours."""
    events = '[[events]]\nkind = "controller_rogue"\nslice = 1\nstart_cycle = 1\n'
    text = "[[ceilings]]\nmax_utilization = 0.1\nhard = true\n"
    verdict = simulate_policy(tmp_path, text, events=events)["operations"]["ceilings"]
    assert verdict["status"] == "held", verdict


def test_the_policers_of_router_processes_hold_a_hard_ceiling(tmp_path):
    rogue = '[[events]]\nkind = "controller_rogue"\nslice = 1\nstart_cycle = 1\n'
    scenario = write_tagged_scenario(tmp_path / "scenario", events=rogue)
    policy = write_policy(tmp_path, "[[ceilings]]\nmax_utilization = 0.1\nhard = true\n")
    options = "--policy", policy, "--cycle-seconds", 3, "--output", tmp_path / "run"
    run_command("run", scenario, *options)
    readings = [
        reading
        for router in range(4)
        for reading in list_events(tmp_path / "run", f"router-{router}", events.LinkLoadChanged)
    ]
    passed_gbps = [(each.slice_load_gbps - each.policer_drop_gbps).sum(axis=0) for each in readings]
    assert any(each.policer_drop_gbps[1].any() for each in readings)
    assert np.concatenate(passed_gbps).max() <= 10 + 1e-4
    verdict = json.loads((tmp_path / "run/report.json").read_text())["operations"]["ceilings"]
    assert verdict["status"] == "held", verdict


@pytest.mark.parametrize(("mode", "is_reported"), [("lp", True), ("budgeted", False)])
def test_a_mode_that_ignores_hard_ceilings_is_reported(tmp_path, caplog, mode, is_reported):
    scenario = write_tagged_scenario(tmp_path / "scenario", row_count=1)
    options = "--policy", write_policy(tmp_path, HARD_CEILING), "--mode", mode
    run_command("simulate", scenario, *options, "--output", tmp_path / "run")
    assert ("does not enforce the policy's hard ceilings" in caplog.text) == is_reported


@pytest.mark.parametrize(
    ("obeyed", "checked", "expected"),
    [
        ("", HARD_CEILING, "above its hard ceiling of 45.0% in cycle 0"),
        ("", EXCLUSION, "used the excluded link from 'fra' to 'nyc' in cycle 0"),
        (EXCLUSION, LATENCY_BOUND, "exceeded 20 ms, although a path of 10 ms had room"),
    ],
)
def test_verify_finds_a_run_that_ignored_the_policy(tmp_path, capsys, obeyed, checked, expected):
    simulate_policy(tmp_path, obeyed)
    assert run_command("verify", tmp_path / "run") == 0
    assert verify_with_policy(tmp_path, checked) == 1
    assert expected in capsys.readouterr().out


def test_verify_finds_a_latency_bound_that_the_plans_of_one_cycle_ignored(tmp_path, capsys):
    simulate_policy(tmp_path, EXCLUSION, row_count=1)
    assert verify_with_policy(tmp_path, LATENCY_BOUND) == 1
    assert "although a path of 10 ms had room in cycle 0" in capsys.readouterr().out


@pytest.mark.parametrize(("cycles", "expected_status"), [([1], "held"), ([1, 2], "violated")])
def test_a_spill_after_a_plan_within_the_bound_is_excused_for_one_cycle(cycles, expected_status):
    policy = OperatorPolicy(latency_bounds=(LatencyRule(3.0),))
    checker = PolicyChecker(Network(TOPOLOGY, 1, np.zeros(4, np.int32), 5, 15))
    fast, slow = (
        replace(build_table(20, path), traffic_class=np.int8([TrafficClass.INTERACTIVE]))
        for path in [(0, 2, 3), (0, 3)]
    )
    offered_gbps, findings = np.ones((3, 4)), {cycle: PolicyFindings() for cycle in cycles}
    arcs = TOPOLOGY.compute_arc_capacity(), TOPOLOGY.compute_arc_latency()
    rates = {0: offered_gbps}, {0: 0 * offered_gbps}
    for each in findings.values():
        state = SettledSlice({0: slow}, {0: [fast, slow]}, *rates, *arcs, frozenset())
        checker.check_latency(each, policy, state)
    assert judge_policy([policy], findings)["latency_bounds"].status == expected_status


def add_policy(deployment, name, policy, tagged_links=(4,)):
    topology = replace(TOPOLOGY, link_tags={"direct": tagged_links})
    network = replace(deployment.network, topology=topology, operator_policy=policy)
    return replace(deployment, deployment_id=name, network=network)


def get_verdict(run, name, *deployments):
    return check_run(write_directory(run, *deployments), EvaluationOptions()).operations[name]


@pytest.mark.parametrize(("weight", "expected_status"), [(0, "held"), (1, "violated")])
def test_a_repair_that_uses_an_excluded_backup_for_a_millisecond_is_found(
    tmp_path, weight, expected_status
):
    run = RecordedRun(tmp_path, [[20, 20]] * 2)
    run.deployment = add_policy(run.deployment, "test", EXCLUDE_DIRECT)
    table = build_table(20, (0, 2, 3), (0, 3), weights=[9, 0])
    run.install_plan(0, 1, table)
    run.change_table(0, 150, replace(table, weight=np.array([9, weight], np.uint32)))
    run.change_table(0, 150.001, table)
    assert get_verdict(run, "exclusions").status == expected_status


def test_a_table_without_classes_violates_the_exclusion_of_any_class(tmp_path):
    run = RecordedRun(tmp_path, [[20, 20]] * 2)
    policy = OperatorPolicy(exclusions=(ExclusionRule(("direct",), (TrafficClass.INTERACTIVE,)),))
    run.deployment = add_policy(run.deployment, "test", policy)
    run.install_plan(0, 1, build_table(20, (0, 3)))
    assert get_verdict(run, "exclusions").status == "violated"


@pytest.mark.parametrize(("limit_gbps", "expected_status"), [(5, "held"), (11, "violated")])
def test_a_hard_ceiling_is_of_live_capacity_after_the_first_second(
    tmp_path, limit_gbps, expected_status
):
    run = RecordedRun(tmp_path, [[20, 20]] * 2, faults=(Fault(FaultKind.LINK_DOWN, 2, 1),))
    policy = OperatorPolicy((CeilingRule(0.6, is_hard=True),))
    run.deployment = add_policy(run.deployment, "test", policy)
    run.change_table(0, 100.9, build_table(limit_gbps, (0, 2, 3)))
    assert get_verdict(run, "ceilings").status == expected_status


def log_loads(run, loads_gbps):
    """Router s2 reads each of ``loads_gbps`` towards s3 for one second, from 150 s on."""
    for second, load_gbps in enumerate([*loads_gbps, 0]):
        capacity_gbps = np.array([400.0, 400.0, 100.0])
        arrays = capacity_gbps, np.array([[0, 0, load_gbps], [0, 0, 0.0]]), np.zeros((2, 3))
        run.log_router(2, events.LinkLoadChanged(150.0 + second, *arrays, np.nan))


@pytest.mark.parametrize(
    ("has_packets", "loads_gbps", "expected_status"),
    [
        (False, [60], "held"),
        (False, [61], "violated"),
        (True, [64, 56, 64], "held"),
        (True, [66], "violated"),
        (True, [61] * 6, "violated"),
    ],
)
def test_a_measured_load_above_a_hard_ceiling_is_found(
    tmp_path, has_packets, loads_gbps, expected_status
):
    """The rate limits fit. Packets may exceed the ceiling by one burst, but not lastingly."""
    run = RecordedRun(tmp_path, [[20, 20]] * 2, is_simulated=False, has_packets=has_packets)
    policy = OperatorPolicy((CeilingRule(0.6, is_hard=True),))
    run.deployment = add_policy(run.deployment, "test", policy)
    log_loads(run, loads_gbps)
    assert get_verdict(run, "ceilings").status == expected_status


@pytest.mark.parametrize(
    ("loads_gbps", "expected_status"),
    [([104, 96, 104], "held"), ([106], "violated"), ([101] * 6, "violated")],
)
def test_packets_may_exceed_a_capacity_by_one_burst(tmp_path, loads_gbps, expected_status):
    run = RecordedRun(tmp_path, [[20, 20]] * 2, is_simulated=False, has_packets=True)
    log_loads(run, loads_gbps)
    assert run.compute_report().promises["overload"].status == expected_status


@pytest.mark.parametrize(("prepared_at_s", "expected_gbps"), [(1e6, 20), (50, 40)])
def test_the_replay_polices_at_the_higher_ceiling_of_the_loaded_deployments(
    tmp_path, prepared_at_s, expected_gbps
):
    run = RecordedRun(tmp_path, [[50, 0]] * 2)
    old, new = (OperatorPolicy((CeilingRule(each, is_hard=True),)) for each in (0.4, 0.8))
    run.deployment = add_policy(run.deployment, "test", old)
    run.install_plan(0, 1, 50)
    run.log_router(2, events.MigrationStepApplied(prepared_at_s, "test", "new"))
    write_directory(run, add_policy(run.deployment, "new", new))
    run_command("report", tmp_path)
    cycles = json.loads((tmp_path / "report.json").read_text())["cycles"]
    assert cycles[1]["delivered_gbps"] == pytest.approx(expected_gbps)


@pytest.mark.parametrize(
    ("change", "expected_status"),
    [
        ("permitted plan", "held"),
        ("excluded plan", "violated"),
        ("excluded safe plan", "violated"),
        ("finish without a plan", "violated"),
    ],
)
@pytest.mark.parametrize("is_retagged", [False, True])
def test_a_new_policy_binds_a_router_from_its_first_routing_after_the_commit(
    tmp_path, change, expected_status, is_retagged
):
    run, direct_table = RecordedRun(tmp_path, [[20, 20]] * 4), build_table(20, (0, 3))
    if is_retagged:  # The same rule, whose tag is at first on no link.
        run.deployment = add_policy(run.deployment, "test", EXCLUDE_DIRECT, ())
    run.log_router(0, events.MigrationStepApplied(50, "test", "new"))
    run.install_plan(0, 101, direct_table)
    run.log_router(0, events.MigrationStepApplied(150, "new", "test"))
    run.install_plan(0, 150.1, direct_table, deployment_id="test")  # written during the commit
    run.change_table(0, 160, direct_table)
    if change == "excluded safe plan":
        run.change_table(0, 201, direct_table, ForwardingKind.SAFE)
        run.change_table(0, 202, build_table(20, (0, 2, 3)))
    elif change != "finish without a plan":
        run.install_plan(0, 201, direct_table if change == "excluded plan" else 20)
        run.install_plan(0, 202, 20)
    log_migration(run, 250, "new")
    new = add_policy(run.deployment, "new", EXCLUDE_DIRECT)
    assert get_verdict(run, "exclusions", new).status == expected_status


def test_the_optimum_follows_a_change_of_policy(tmp_path):
    run = RecordedRun(tmp_path, [[100, 100]] * 2)
    log_migration(run, 100, "new")
    write_directory(run, add_policy(run.deployment, "new", EXCLUDE_DIRECT))
    run_command("report", tmp_path)
    cycles = json.loads((tmp_path / "report.json").read_text())["cycles"]
    assert [each["optimum_gbps"] for each in cycles] == pytest.approx([140, 100], rel=1e-3)


@pytest.mark.parametrize("seed", range(10))
def test_the_check_agrees_with_a_literal_reading_of_random_exclusions(seed):
    rng = np.random.default_rng(seed)
    links = [(first, second, 10, 1) for first in range(5) for second in range(first)]
    topology = add_random_tags(rng, build_topology(links))
    policy = draw_policy(rng, topology)
    checker = PolicyChecker(Network(topology, 1, np.zeros(5, np.int32), 5, 15))
    for _ in range(100):
        sites, traffic_class = rng.permutation(5)[: rng.integers(2, 5)], rng.integers(3, size=1)
        path = [topology.find_arc(f"s{a}", f"s{b}") for a, b in pairwise(sites)]
        paths, findings = PathSet.from_lists([[path]]), PolicyFindings()
        table = PolicyTable.from_flows(sites[-1:], paths, np.ones(1), traffic_class)
        checker.check_exclusions(findings, [policy], sites[0], table)
        expected = is_permitted(topology, policy, path, traffic_class[0])
        assert (not findings.exclusion_violations) == expected
