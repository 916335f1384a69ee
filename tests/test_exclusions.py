"""Excluded links and latency bounds per pair, in simulated clusters and in a running one."""

from dataclasses import replace
from functools import cache, partial

import numpy as np
import pytest
from pytest import approx

from benchmarks.exclusions import build_policy, draw_tags
from benchmarks.simulated_run import provision_scenario, simulate_in_directory
from checking.operator import MigratingDeployment, OperatedCluster, migrate_slices
from geltrun.controller.core import Controller
from geltrun.controller.last_routings import fit_routing
from geltrun.lab.evaluation.report import EvaluationOptions, compute_report
from geltrun.lab.generator.classes import assign_classes
from geltrun.lab.generator.presets import generate_scenario
from geltrun.model.classes import TrafficClass
from geltrun.model.events import ForwardingChanged, PlanAccepted
from geltrun.model.intent import IntentRecord, Version
from geltrun.model.link_state import LinkState
from geltrun.model.messages import Refusal
from geltrun.model.migration import LoadedDeployments, Step
from geltrun.model.paths import PathSet
from geltrun.model.plan import ForwardingKind, Plan, PolicyTable
from geltrun.model.policy import ExclusionRule, LatencyRule, OperatorPolicy, SitePairs
from geltrun.model.scenario import Fault, FaultKind
from geltrun.ops.formats.scenario import write_scenario
from geltrun.ops.operations.impact import find_connected_pairs
from geltrun.router.validation import RefusalError, validate_plan
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment
from tests.commands import (
    list_events,
    read_checked_report,
    read_process_ids,
    run_command,
    start_command,
    wait_until,
)
from tests.controller.scripted_cluster import SETTINGS, ScriptedEnvironment, run_cycles, run_seconds
from tests.controller.test_revocation import set_links_failed
from tests.exclusions import list_excluded_paths
from tests.test_classes import DETOUR, LINKS, build_scenario, get_last_rates

INTERACTIVE, DEFAULT, BULK = TrafficClass
RATE_GBPS = {(0, INTERACTIVE): 20, (0, DEFAULT): 10, (0, BULK): 40}
# One member of the bundle from s2 to s3 is leased. The detour transits s4, which is foreign.
TAGS = {"link_tags": {"leased": (3,)}, "site_tags": {"foreign": (4,)}}
DIRECT_ARC, DETOUR_ARC = 4, 6
DOMESTIC_INTERACTIVE = ExclusionRule(("foreign",), (INTERACTIVE,), SitePairs(("s0",), ("s3",)))
UNLEASED_BULK = ExclusionRule(("leased",), (BULK,))
OLD_POLICY = OperatorPolicy(exclusions=(DOMESTIC_INTERACTIVE,))
NEW_POLICY = OperatorPolicy(exclusions=(DOMESTIC_INTERACTIVE, UNLEASED_BULK))


def build_tagged_scenario(rate_gbps=RATE_GBPS, **options):
    scenario = build_scenario(rate_gbps, LINKS + DETOUR, **options)
    return replace(scenario, topology=replace(scenario.topology, **TAGS), slice_count=2)


@cache
def provision_policy(policy):
    scenario = build_tagged_scenario()
    settings = ProvisionSettings(2, site_slice=(0, 1, 0, 1, 1), operator_policy=policy)
    return provision_deployment(scenario.topology, scenario.history, settings)


def simulate_policy(scenario, deployment):
    """Return the report, and the kinds of forwarding that occurred. Check every table."""
    topology, policy, kinds = scenario.topology, deployment.network.get_operator_policy(), set()
    with simulate_in_directory(scenario, deployment, 1) as directory:
        for router in range(topology.router_count):
            changes = list_events(directory.root, f"router-{router}", ForwardingChanged)
            kinds |= {change.kind for change in changes}
            for table in {each.policies.paths_digest: each.policies for each in changes}.values():
                assert not list_excluded_paths(topology, policy, table)
        return compute_report(directory, False, EvaluationOptions(worker_count=1)), kinds


def get_class_rates(report, cycle):
    return [figures.delivered_gbps for figures in report.cycles[cycle].classes.values()]


@pytest.mark.parametrize("has_controllers", [True, False])
def test_a_class_is_dropped_while_only_excluded_links_are_live(has_controllers):
    faults = [Fault(FaultKind.LINK_DOWN, link, 1, 2) for link in (2, 3)]
    faults += [Fault(FaultKind.LINK_DOWN, 4, 3, 4)]
    faults += [Fault(FaultKind.CONTROLLER_KILL, index, 0) for index in (0, 1)] * (
        not has_controllers
    )
    scenario = build_tagged_scenario(cycle_count=5, faults=tuple(faults))
    report, _ = simulate_policy(scenario, provision_policy(NEW_POLICY))
    expected_gbps = [[20, 10, 40], [0, 10, 40], [20, 10, 40], [20, 10, 0], [20, 10, 40]]
    for cycle, rates_gbps in enumerate(expected_gbps):
        assert get_class_rates(report, cycle) == approx(rates_gbps, abs=0.5)
        assert report.cycles[cycle].optimum_gbps == approx(sum(rates_gbps), abs=0.1)
        assert report.cycles[cycle].central_gbps == approx(sum(rates_gbps), abs=0.1)


@pytest.mark.parametrize("links", [(2, 3), (4,)])
def test_traffic_without_a_permitted_path_causes_no_replans(links):
    faults = tuple(Fault(FaultKind.LINK_DOWN, link, 0, offset_s=100.0) for link in links)
    scenario = build_tagged_scenario(faults=faults)
    with simulate_in_directory(scenario, provision_policy(NEW_POLICY), 1) as directory:
        plans = list_events(directory.root, "router-0", PlanAccepted)
    # Each of the two later cycles has one plan, of at most two phases.
    assert 2 <= sum(plan.time_s > scenario.cycle_s for plan in plans) <= 4


def test_a_drain_of_the_only_permitted_path_disconnects_the_pair():
    network = provision_policy(NEW_POLICY).network
    constraints = network.build_path_constraints(LinkState(drained_sites=frozenset([4])))
    assert find_connected_pairs(network.topology, replace(constraints, exclusions=())).all()
    is_connected = find_connected_pairs(network.topology, constraints)
    assert np.argwhere(~is_connected).tolist() == [[0, 3], [1, 3], [2, 3], [3, 0], [3, 1], [3, 2]]


def test_shares_follow_the_exclusions_of_each_class():
    """Only s1 needs the detour in the forecast. Then the bulk traffic moves to s0."""
    history = build_tagged_scenario({(0, DEFAULT): 80, (1, BULK): 80}).history
    scenario = build_tagged_scenario({(0, BULK): 90, (1, DEFAULT): 90}, history=history)
    settings = ProvisionSettings(2, site_slice=(0, 1, 0, 1, 1), operator_policy=NEW_POLICY)
    deployment = provision_deployment(scenario.topology, history, settings)
    assert deployment.share[1, DETOUR_ARC] > 0.75
    report, _ = simulate_policy(scenario, deployment)
    assert get_class_rates(report, -1) == approx([90, 90], rel=0.01)


@pytest.mark.parametrize("router_count", [None, 20])
def test_no_table_has_an_excluded_path_through_failures_and_fallback(router_count):
    scenario = generate_scenario("demo", 5, 7, router_count=router_count)
    topology = draw_tags(scenario.topology, 5)
    faults = [Fault(FaultKind.LINK_DOWN, link, 1, 3) for link in topology.find_site_links(2)]
    faults += [Fault(FaultKind.LINK_DOWN, link, 2, 6, offset_s=100.0) for link in (0, 7, 11)]
    faults += [Fault(FaultKind.CONTROLLER_KILL, 0, 1, 6), Fault(FaultKind.ROUTER_RESTART, 4, 3, 4)]
    scenario = assign_classes(replace(scenario, topology=topology, faults=tuple(faults)))
    deployment = provision_scenario(scenario, 1, build_policy("by-class", topology))
    report, kinds = simulate_policy(scenario, deployment)
    assert kinds >= set(ForwardingKind) - {ForwardingKind.EMPTY}
    assert report.overloaded_cycle_count == 0
    assert report.cycles[0].delivered_gbps >= 0.99 * report.cycles[0].optimum_gbps


@pytest.mark.parametrize("has_controllers", [True, False])
@pytest.mark.parametrize(("max_latency_ms", "expected_fraction"), [(35, 100 / 150), (70, 1)])
def test_a_rule_replaces_the_latency_bound_of_its_pair(
    max_latency_ms, expected_fraction, has_controllers
):
    """The direct path has 11 ms and 100 Gbps, and the detour has 61 ms."""
    faults = [Fault(FaultKind.CONTROLLER_KILL, index, 0) for index in (0, 1)]
    scenario = build_tagged_scenario(
        {(0, INTERACTIVE): 150}, faults=() if has_controllers else tuple(faults)
    )
    policy = OperatorPolicy(latency_bounds=(LatencyRule(max_latency_ms, SitePairs(("s0",))),))
    report, _ = simulate_policy(scenario, provision_scenario(scenario, 1, policy))
    assert get_class_rates(report, -1) == approx([150], rel=0.01)
    assert report.classes["interactive"].within_latency_bound == approx(expected_fraction, abs=0.04)


@pytest.mark.parametrize("has_controllers", [True, False])
def test_the_pair_with_the_stricter_rule_gets_the_direct_path(has_controllers):
    """It has room for 71% of both. A safe plan's reserve for the other's backup must yield."""
    faults = [Fault(FaultKind.CONTROLLER_KILL, 0, 0)] * (not has_controllers)
    scenario = build_tagged_scenario({(0, INTERACTIVE): 70, (1, INTERACTIVE): 70})
    scenario = replace(scenario, slice_count=1, faults=tuple(faults))
    for relaxed_site in "s0", "s1":
        policy = OperatorPolicy(latency_bounds=(LatencyRule(70, SitePairs((relaxed_site,))),))
        report, _ = simulate_policy(scenario, provision_scenario(scenario, 1, policy))
        assert report.classes["interactive"].within_latency_bound > 0.999


def test_a_router_refuses_a_plan_with_an_excluded_path():
    old, new = (provision_policy(each).build_router_config(0) for each in (OLD_POLICY, NEW_POLICY))
    routing = replace(new.safe_routing, policies=old.safe_routing.policies)
    plan = Plan(new.deployment_id, 0, 0, 1, 1, 0, 10.0, 20.0, 1, routing)
    with pytest.raises(RefusalError, match="the operator's policy excludes") as error:
        validate_plan(plan, new, SETTINGS, None)
    assert error.value.refusal is Refusal.OVER_LIMIT
    validate_plan(replace(plan, routing=new.safe_routing), new, SETTINGS, None)


def test_a_plan_without_classes_is_bound_by_the_exclusions_of_every_class():
    """A frozen slice has such a plan after a migration to classes."""
    config = provision_policy(NEW_POLICY).build_router_config(0)
    paths = PathSet.from_lists([[[0, DIRECT_ARC], [0, DETOUR_ARC, DETOUR_ARC + 2]]])
    table = PolicyTable.from_flows(np.int32([3]), paths, np.array([20.0, 10.0]))
    routing = replace(config.safe_routing, policies=table)
    plan = Plan(config.deployment_id, 0, 0, 1, 1, 0, 10.0, 20.0, 1, routing)
    with pytest.raises(RefusalError, match="the operator's policy excludes"):
        validate_plan(plan, config, SETTINGS, None)
    fitted = fit_routing(config.network, routing, 0)
    validate_plan(replace(plan, routing=fitted), config, SETTINGS, None)
    assert fitted.policies.traffic_class.tolist() == [INTERACTIVE, DEFAULT, BULK]
    assert np.diff(fitted.policies.paths.demand_offset).tolist() == [1, 2, 1]
    assert not list_excluded_paths(config.network.topology, NEW_POLICY, fitted.policies)


class PolicyChange:
    """A simulated cluster that starts under ``OLD_POLICY``."""

    def __init__(self):
        old, new = map(provision_policy, (OLD_POLICY, NEW_POLICY))
        self.ids = {OLD_POLICY: old.deployment_id, NEW_POLICY: new.deployment_id}
        both = MigratingDeployment(
            **vars(old), deployments={e.deployment_id: e for e in (old, new)}
        )
        self.scenario = build_tagged_scenario(cycle_count=40)
        arguments = SETTINGS, [0, 1], ScriptedEnvironment(), Controller
        self.cluster = OperatedCluster(self.scenario, both, *arguments)
        self.cluster.extra_checks.append(self._check_common_rule)
        self.cluster.start_nodes()
        run_cycles(self.cluster, 1.5)

    def migrate(self, policy, steps):
        version = Version(int(self.cluster.scheduler.now_s * 1000))
        command = migrate_slices(self.cluster.deployment, steps, self.ids[policy], [0, 1], version)
        outcomes = self.cluster.start_command(command, {})
        self.cluster.finish_commands()
        return outcomes[0]

    def compute_bulk_loads(self):
        """Return the Gbps of bulk traffic that s0 sends over the direct bundle and the detour."""
        table, offered_gbps = self.get_table(0), self.cluster.get_offered_rates(0)
        flow_gbps = table.compute_path_flow(offered_gbps * (np.arange(3) == BULK)[:, None])
        load_gbps = table.paths.compute_arc_load(flow_gbps, self.scenario.topology.arc_count)
        return load_gbps[[DIRECT_ARC, DETOUR_ARC]].tolist()

    def get_table(self, router):
        changes = (
            event
            for _, writer, event in reversed(self.cluster.history)
            if writer == f"router-{router}" and isinstance(event, ForwardingChanged)
        )
        return next(changes).policies

    def _check_common_rule(self):
        assert not list_excluded_paths(self.scenario.topology, OLD_POLICY, self.get_table(0))


def test_a_change_of_policy_moves_the_traffic_without_loss_and_can_be_undone():
    change = PolicyChange()
    assert change.compute_bulk_loads()[0] > 20
    totals_gbps = []
    change.cluster.extra_checks.append(lambda: totals_gbps.append(sum(change.compute_bulk_loads())))
    assert change.migrate(NEW_POLICY, [Step.PREPARE, Step.COMMIT]) is None
    run_seconds(change.cluster, 10)
    assert change.migrate(NEW_POLICY, [Step.FINISH]) is None
    assert change.compute_bulk_loads() == approx([0, 40])
    assert min(totals_gbps) > 0
    set_links_failed(change.cluster, [4], True)
    run_cycles(change.cluster, 1)
    assert change.compute_bulk_loads() == [0, 0]
    assert change.migrate(OLD_POLICY, [Step.PREPARE, Step.COMMIT]) is None
    run_cycles(change.cluster, 1)
    assert change.compute_bulk_loads() == approx([40, 0])


def test_a_migration_cannot_finish_while_a_plan_of_the_old_policy_is_in_force():
    change = PolicyChange()
    assert change.migrate(NEW_POLICY, [Step.PREPARE]) is None
    change.cluster.stop_controller(change.cluster.controllers[0][0])
    assert change.migrate(NEW_POLICY, [Step.COMMIT]) is None
    assert change.migrate(NEW_POLICY, [Step.FINISH]) is not None
    assert change.compute_bulk_loads()[0] > 20
    run_cycles(change.cluster, 4)
    assert change.migrate(NEW_POLICY, [Step.FINISH]) is None
    assert change.compute_bulk_loads() == approx([0, 40])


def test_a_router_that_skipped_the_steps_obeys_before_its_next_plan():
    change = PolicyChange()
    cluster, new_id = change.cluster, change.ids[NEW_POLICY]
    for (controller,) in list(cluster.controllers.values()):
        cluster.stop_controller(controller)
    version, selections = Version(int(cluster.scheduler.now_s * 1000)), (LoadedDeployments(new_id),)
    record = IntentRecord.from_selections(version, 2 * selections, new_id, False)
    cluster.routers[0].originate_advertisements([record])
    run_seconds(cluster, 0.1)
    assert cluster.routers[0].status.kind is ForwardingKind.PLAN
    direct_gbps, detour_gbps = change.compute_bulk_loads()
    assert direct_gbps == 0
    assert detour_gbps > 0


def test_processes_obey_through_a_change_of_policy_a_failure_and_fallback(tmp_path, capsys):
    faults = [Fault(FaultKind.CONTROLLER_KILL, index, 14) for index in (0, 1)]
    faults += [Fault(FaultKind.LINK_DOWN, link, 12, 13) for link in (2, 3)]
    faults += [Fault(FaultKind.LINK_DOWN, 4, 19, 20)]
    scenario, directory = (
        build_tagged_scenario(cycle_count=22, faults=tuple(faults)),
        tmp_path / "run",
    )
    write_scenario(scenario, tmp_path / "scenario")
    old_rule = '[[exclusions]]\ntags = "foreign"\nclasses = "interactive"\nbetween = ["s0", "s3"]\n'
    (tmp_path / "old.toml").write_text(old_rule)
    (tmp_path / "new.toml").write_text(
        f'{old_rule}[[exclusions]]\ntags = "leased"\nclasses = "bulk"'
    )
    old, new = tmp_path / "old", tmp_path / "new"
    provision = partial(run_command, "provision", tmp_path / "scenario")
    assert provision(old, "--policy", tmp_path / "old.toml") == 0
    assert provision(new, "--policy", tmp_path / "new.toml", "--from", old) == 0
    options = "--deployment", old, "--output", directory, "--cycle-seconds", 3
    with start_command("run", tmp_path / "scenario", *options) as process:
        wait_until(lambda: read_process_ids(directory) and run_command("status", directory) == 0)
        wait_until(lambda: list_events(directory, "router-0", PlanAccepted))
        for step in "prepare", "commit":
            assert run_command("migrate", step, directory, "--to", new) == 0
        wait_until(lambda: run_command("migrate", "finish", directory, "--to", new) == 0)
        finished_count = len(list_events(directory, "router-0", ForwardingChanged))
        process.communicate()
    report = read_checked_report(directory, process.returncode)
    changes = list_events(directory, "router-0", ForwardingChanged)
    list_excluded = partial(list_excluded_paths, scenario.topology)
    assert any(list_excluded(NEW_POLICY, change.policies) for change in changes)
    assert not any(list_excluded(OLD_POLICY, change.policies) for change in changes)
    later = changes[finished_count - 1 :]
    assert not any(list_excluded(NEW_POLICY, change.policies) for change in later)
    assert {change.kind for change in later} >= {ForwardingKind.REPAIR, ForwardingKind.SAFE}
    assert get_last_rates(report) == approx([20, 10, 40], abs=0.5)
