"""Several routers per site, judged as an outside tool would: from the scenario and the trace."""

import itertools
import os
import signal
from collections import Counter
from dataclasses import replace

import numpy as np
import pytest
from scipy.optimize import linprog

from checking.siblings import SiblingSchedule
from geltrun.lab.generator.network import NetworkShape
from geltrun.lab.generator.presets import Preset, generate_scenario
from geltrun.model.events import DemandEstimated, IngressChanged, PlanAccepted, RolloutFinished
from geltrun.model.ingress import split_demands
from geltrun.model.scenario import Fault, FaultKind
from geltrun.ops.formats.scenario import write_scenario
from geltrun.storage.deployment import read_network, write_deployment
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment
from tests.commands import (
    list_events,
    read_checked_report,
    read_process_ids,
    run_command,
    start_command,
    wait_until,
)
from tests.lab.evaluation.test_trace_recomputation import list_changes

CYCLE_S = 60.0
PRESET = Preset(NetworkShape(5, 7, 24, 0.6), 20, 4000.0, slice_count=2, router_count=12)


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    scenario = generate_scenario(PRESET, seed=3, cycle_count=1, hold_peak=True)
    directory = tmp_path_factory.mktemp("deployment")
    settings = ProvisionSettings(scenario.slice_count, worker_count=1)
    write_deployment(provision_deployment(scenario.topology, scenario.history, settings), directory)
    return scenario, directory


def build_fault(kind, router, start_s, end_s):
    """The times count from the start of cycle 1."""
    return Fault(kind, router, 1, 1, offset_s=start_s, end_offset_s=end_s)


def run_scenario(network, root, faults, load=0.5, command=("simulate",)):
    """Return the scenario, which has two cycles, and its report."""
    scenario, deployment_directory = network
    rate_gbps = load * scenario.traffic.rate_gbps.repeat(2, axis=0)
    traffic = replace(scenario.traffic, rate_gbps=rate_gbps, interval_s=CYCLE_S)
    scenario = replace(scenario, traffic=traffic, faults=tuple(faults))
    write_scenario(scenario, root / "scenario")
    options = "--deployment", deployment_directory, "--output", root / "output", "--trace"
    exit_status = run_command(*command, root / "scenario", *options)
    excused_promises = ("throughput",) if "run" in command else ()
    return scenario, read_checked_report(root / "output", exit_status, excused_promises)


def read_moves(root):
    """Return the times in cycle 1 at which the set of routers without traffic changes."""
    trace = np.load(root / "output" / "trace" / "cycle-00001.npz")
    states = zip(trace["ingress_time_s"].tolist(), trace["ingress_fraction"], strict=True)
    return [(time_s, np.flatnonzero(fraction == 0).tolist()) for time_s, fraction in states][1:]


def read_return_time(root, router, undrained_at_s):
    """Return the time 1 s after the first plan since the undrain, which must take under 1 s."""
    trace = np.load(root / "output" / "trace" / "cycle-00001.npz")
    is_plan = (trace["change_site"] == router) & (trace["change_kind"] == "plan")
    planned_at_s = trace["change_time_s"][is_plan & (trace["change_time_s"] > undrained_at_s)][0]
    assert planned_at_s < undrained_at_s + 1
    return planned_at_s + 1


def find_busy_routers(scenario):
    """Return the routers of the site that has the most."""
    return scenario.topology.find_site_routers(scenario.topology.site_router_count.argmax())


def compute_lost_seconds(scenario, router, report, reference):
    """Return the loss of cycle 1 beyond that of ``reference``, in the router's ingress traffic."""
    topology, demands = scenario.topology, scenario.traffic.get_demands(0)
    site = topology.router_site[router]
    router_gbps = demands.rate_gbps[demands.source == site].sum() / topology.site_router_count[site]
    delivered_gbps = [each["cycles"][1]["delivered_gbps"] for each in (reference, report)]
    return (delivered_gbps[0] - delivered_gbps[1]) * CYCLE_S / router_gbps


def test_trace_and_drains_reproduce_the_report(tmp_path, network):
    """One router is drained from 10 s to 40 s, and from 20 s to 25 s all of its site are."""
    first, *siblings = routers = find_busy_routers(network[0])
    faults = [build_fault(FaultKind.ROUTER_DRAIN, first, 10.0, 40.0)]
    faults += [build_fault(FaultKind.ROUTER_DRAIN, each, 20.0, 25.0) for each in siblings]
    scenario, report = run_scenario(network, tmp_path, faults, load=1.0)
    moves = {11.0: [first], 21.0: routers, 26.0: [first], read_return_time(tmp_path, first, 40): []}
    assert read_moves(tmp_path) == [(pytest.approx(time_s), each) for time_s, each in moves.items()]

    topology, demands = scenario.topology, scenario.traffic.get_demands(0)
    site_gbps, router_site = demands.to_dense(topology.site_count), topology.router_site
    arcs = zip(topology.arc_tail, topology.arc_head, strict=True)
    capacity_gbps = dict(zip(arcs, topology.compute_arc_capacity(), strict=True))
    tables, withdrawn, gigabits, max_utilization = {}, [], 0.0, 0.0
    for cycle in range(2):
        changes = list(list_changes(tmp_path / "output" / "trace" / f"cycle-{cycle:05d}.npz"))
        changes += [(time_s, None, each) for time_s, each in moves.items() if cycle]
        changes = sorted([(0.0, None, withdrawn), *changes], key=lambda change: change[0])
        for (time_s, router, value), (next_s, *_) in itertools.pairwise([*changes, (CYCLE_S,)]):
            if router is None:
                withdrawn = value
            else:
                tables[router] = value
            load_gbps = Counter()
            for source in tables.keys() - withdrawn if next_s > time_s else ():
                site = router_site[source]
                part_count = len(set(topology.find_site_routers(site)).difference(withdrawn))
                for target, limit_gbps, split, path in tables[source]:
                    assert router_site[path].tolist().index(target) == len(path) - 1
                    rate_gbps = min(site_gbps[site, target] / part_count, limit_gbps) * split
                    load_gbps.update(dict.fromkeys(itertools.pairwise(path), rate_gbps))
                    gigabits += rate_gbps * (next_s - time_s)
            utilizations = (load / capacity_gbps[arc] for arc, load in load_gbps.items())
            max_utilization = max([max_utilization, *utilizations])
    assert report["max_utilization"] == pytest.approx(max_utilization)
    assert report["delivered_gbps"] == pytest.approx(gigabits / (2 * CYCLE_S))
    assert report["offered_gbps"] == pytest.approx(site_gbps.sum())


def solve_optimum(scenario, down_router):
    """Maximize the flow on arcs, with one commodity for each target site."""
    topology, demands = scenario.topology, scenario.traffic.get_demands(0)
    tail, head, router_site = topology.arc_tail, topology.arc_head, topology.router_site
    routers = np.setdiff1d(np.arange(topology.router_count), [down_router])
    offered_gbps = demands.to_dense(topology.site_count)[router_site[routers]]
    offered_gbps /= np.bincount(router_site[routers])[router_site[routers], None]
    incidence = (tail == routers[:, None]) * 1.0 - (head == routers[:, None])
    sites = np.arange(topology.site_count)
    is_source = (router_site[routers] != sites[:, None]).ravel()
    net_outflow = np.kron(np.eye(len(sites)), incidence)[is_source]
    capacity_gbps = topology.compute_arc_capacity() * (tail != down_router) * (head != down_router)
    result = linprog(
        -net_outflow.sum(axis=0),
        np.vstack([net_outflow, -net_outflow, np.tile(np.eye(len(tail)), len(sites))]),
        np.concatenate(
            [offered_gbps.T.ravel()[is_source], np.zeros(is_source.sum()), capacity_gbps]
        ),
        method="highs",
    )
    return -result.fun


def test_optimum_matches_highs_before_and_after_a_router_fails(tmp_path, network):
    router = find_busy_routers(network[0])[0]
    fault = Fault(FaultKind.ROUTER_RESTART, router, 0, 2, offset_s=50.0)
    scenario, report = run_scenario(network, tmp_path, [fault], load=1.8)
    first, second = (cycle["optimum_gbps"] for cycle in report["cycles"])
    intact_gbps, degraded_gbps = solve_optimum(scenario, -1), solve_optimum(scenario, router)
    assert degraded_gbps < 0.99 * intact_gbps < 0.98 * report["offered_gbps"]
    assert degraded_gbps * (1 - 1e-6) <= second <= degraded_gbps * (1 + 3e-4)
    assert first == pytest.approx((5 * intact_gbps + degraded_gbps) / 6, rel=2e-3)


def test_reboot_of_a_drained_router_loses_under_a_tenth_of_a_second(tmp_path, network):
    router = find_busy_routers(network[0])[0]
    drain = build_fault(FaultKind.ROUTER_DRAIN, router, 10.0, 50.0)
    reboot = build_fault(FaultKind.ROUTER_POWER_LOSS, router, 20.0, 30.0)
    _, reference = run_scenario(network, tmp_path / "drain", [drain])
    scenario, report = run_scenario(network, tmp_path, [drain, reboot])
    return_s = read_return_time(tmp_path, router, 50)
    assert read_moves(tmp_path) == [(pytest.approx(11), [router]), (pytest.approx(return_s), [])]
    assert compute_lost_seconds(scenario, router, report, reference) < 0.1


@pytest.mark.parametrize("router", [4, 8, 10])
def test_rollout_for_a_drain_loses_nothing_at_half_load(tmp_path, network, router):
    """Without the release phase, these routers' drains lose 2 to 23 gigabits."""
    drain = Fault(FaultKind.ROUTER_DRAIN, router, 1, offset_s=10.0)
    _, report = run_scenario(network, tmp_path, [drain])
    [event] = report["network_events"]
    assert event["avoidable_gigabits"] < 0.1


def test_reboot_of_a_drained_router_changes_no_plan_of_another_slice(tmp_path, network):
    router = find_busy_routers(network[0])[0]
    faults = [build_fault(FaultKind.ROUTER_DRAIN, router, 10.0, 50.0)]
    run_scenario(
        network, tmp_path, [*faults, build_fault(FaultKind.ROUTER_POWER_LOSS, router, 22, 27)]
    )
    other_slice = 1 - read_network(network[1]).router_slice[router]
    rollouts = list_events(tmp_path / "output", f"controller-{other_slice}", RolloutFinished)
    times_s = [each.triggered_at_s - CYCLE_S for each in rollouts if each.trigger == "link_state"]
    assert times_s == pytest.approx([10, 50], abs=0.5)


@pytest.mark.parametrize("kind", [FaultKind.ROUTER_POWER_LOSS, FaultKind.ROUTER_DISK_LOSS])
def test_unplanned_loss_costs_one_to_three_seconds(tmp_path, network, kind):
    router = find_busy_routers(network[0])[0]
    _, reference = run_scenario(network, tmp_path / "intact", [])
    scenario, report = run_scenario(network, tmp_path, [build_fault(kind, router, 20.0, 30.0)])
    (left_at_s, routers), (returned_at_s, _) = read_moves(tmp_path)
    assert (left_at_s, routers) == (pytest.approx(21), [router])
    assert 31 <= returned_at_s < 36
    assert 0.95 < compute_lost_seconds(scenario, router, report, reference) < 3


def test_router_without_a_plan_leaves_its_traffic_to_its_siblings(tmp_path, network):
    router = find_busy_routers(network[0])[0]
    faults = [build_fault(FaultKind.CONTROLLER_KILL, index, 5.0, 59.0) for index in range(2)]
    faults.append(build_fault(FaultKind.ROUTER_DISK_LOSS, router, 20.0, 22.0))
    run_scenario(network, tmp_path, faults)
    assert read_moves(tmp_path) == [(pytest.approx(21), [router])]


def test_router_without_a_path_to_another_site_is_out_of_service(tmp_path, network):
    router = find_busy_routers(network[0])[0]
    links = network[0].topology.find_router_links(router)
    run_scenario(
        network, tmp_path, [build_fault(FaultKind.LINK_DOWN, k, 20.0, 30.0) for k in links]
    )
    (left_at_s, routers), (returned_at_s, _) = read_moves(tmp_path)
    assert (left_at_s, routers) == (pytest.approx(21), [router])
    assert returned_at_s >= 31


def test_output_of_a_scenario_with_routers_can_be_replaced_by_one_without(tmp_path, network):
    run_scenario(network, tmp_path, [])
    write_scenario(generate_scenario(PRESET, cycle_count=1, router_count=5), tmp_path / "plain")
    assert run_command("simulate", tmp_path / "plain", "--output", tmp_path / "output") == 0
    assert not (tmp_path / "output" / "scenario" / "routers.csv").exists()


def test_rogue_controller_sends_plans_that_routers_accept(tmp_path, network):
    _, reference = run_scenario(network, tmp_path / "intact", [])
    _, report = run_scenario(network, tmp_path, [Fault(FaultKind.CONTROLLER_ROGUE, 0, 1)])
    assert "malformed" not in report["refusal_counts"]
    assert report["latency_stretch"] > 1.05 * reference["latency_stretch"]


def test_processes_move_traffic_for_a_drain_and_for_a_crash(tmp_path, network):
    drained, crashed, *_ = find_busy_routers(network[0])
    faults = [
        Fault(FaultKind.ROUTER_DRAIN, drained, 1, offset_s=5.0),
        Fault(FaultKind.ROUTER_RESTART, crashed, 1, 2, offset_s=30.0),
    ]
    _, report = run_scenario(network, tmp_path, faults, command=("run", "--cycle-seconds", 10))
    assert read_moves(tmp_path)[-1][1] == [drained, crashed]
    assert report["measured"]["delivered_vs_replay"] > 0.9


def test_traffic_leaves_a_process_that_an_outside_tool_stops(tmp_path, network):
    def find_routers_without_traffic():
        events = list_events(output, f"replayer-{slice_index}", IngressChanged)
        states = zip(events[-1].routers, events[-1].is_in_service, strict=True) if events else ()
        return {each for each, is_in_service in states if not is_in_service} if events else None

    scenario, deployment_directory = network
    router, output = find_busy_routers(scenario)[0], tmp_path / "output"
    slice_index = read_network(deployment_directory).router_slice[router]
    write_scenario(scenario, tmp_path / "scenario")
    options = "--deployment", deployment_directory, "--output", output, "--cycle-seconds", 300
    with start_command("run", tmp_path / "scenario", *options):
        wait_until(lambda: list_events(output, f"router-{router}", PlanAccepted))
        wait_until(lambda: find_routers_without_traffic() == set())
        process_id = read_process_ids(output)[f"router-{router}"]
        os.kill(process_id, signal.SIGSTOP)
        wait_until(lambda: find_routers_without_traffic() == {router})
        os.kill(process_id, signal.SIGCONT)
        wait_until(lambda: find_routers_without_traffic() == set())


@pytest.mark.parametrize("seed", range(6))
def test_random_fault_schedules_keep_every_invariant(seed):
    SiblingSchedule(seed).run()


def test_grants_resume_when_a_router_returns_without_its_disk_while_others_are_down():
    SiblingSchedule(117).run()


def test_controllers_read_the_counters_of_every_router_over_gnmi(tmp_path, network):
    command = "run", "--cycle-seconds", 10, "--gnmi-reads"
    scenario, _ = run_scenario(network, tmp_path, [], command=command)
    estimate = list_events(tmp_path / "output", "controller-0", DemandEstimated)[-1].demands
    expected = split_demands(scenario.traffic.get_demands(0), scenario.topology)
    actual_gbps, expected_gbps = (np.bincount(e.source, e.rate_gbps) for e in (estimate, expected))
    assert actual_gbps == pytest.approx(expected_gbps, rel=0.1)


@pytest.mark.parametrize("router_count", [2, 3])
def test_router_whose_only_exit_is_a_drained_sibling_loses_no_traffic(
    tmp_path, network, router_count
):
    """With a third router that one takes the traffic, and otherwise the drained one relays it."""
    topology = network[0].topology
    site = topology.site_router_count.tolist().index(router_count)
    stranded, drained, *others = topology.find_site_routers(site)
    links = set(topology.find_router_links(stranded)) - set(topology.find_router_links(drained))
    faults = [Fault(FaultKind.LINK_DOWN, link, 0, offset_s=10.0) for link in links]
    faults.append(Fault(FaultKind.ROUTER_DRAIN, drained, 0, offset_s=20.0))
    _, report = run_scenario(network, tmp_path, faults, load=0.15)
    fraction = np.load(tmp_path / "output" / "trace" / "cycle-00001.npz")["ingress_fraction"][-1]
    assert fraction[others[0] if others else stranded] == 1
    cycle = report["cycles"][1]
    assert cycle["delivered_gbps"] == pytest.approx(cycle["offered_gbps"], rel=1e-3)


def test_siblings_carry_a_drained_routers_traffic_on_safe_plans(tmp_path, network):
    """The sibling's links are then full, and another slice retains 1.5% of them in both runs.

    Traffic to the site must leave the drained router too, and has only its safe allowances to the
    sibling. So it loses what it would if that router stopped.
    """

    def compute_lost_gbps(name, faults, traffic):
        inputs = replace(scenario, traffic=traffic), deployment_directory
        cycle = run_scenario(inputs, tmp_path / name, faults, load=0.6)[1]["cycles"][1]
        return cycle["optimum_gbps"] - cycle["delivered_gbps"]

    scenario, deployment_directory = network
    traffic, max_added_gbps = scenario.traffic, 1e-3 * scenario.traffic.rate_gbps.sum()
    is_inbound = traffic.target == scenario.topology.router_site[10]
    outbound = replace(traffic, rate_gbps=traffic.rate_gbps * ~is_inbound)
    kills = [Fault(FaultKind.CONTROLLER_KILL, index, 0) for index in range(2)]
    drain = Fault(FaultKind.ROUTER_DRAIN, 10, 0, offset_s=10.0)
    stop = replace(drain, kind=FaultKind.ROUTER_PAUSE)
    for name, reference, rates in ("plans", [drain], outbound), ("stop", [*kills, stop], traffic):
        safe_gbps = compute_lost_gbps(f"safe-{name}", [*kills, drain], rates)
        assert safe_gbps - compute_lost_gbps(name, reference, rates) < max_added_gbps


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the sibling's allowances are small")
def test_traffic_to_a_drained_routers_site_moves_to_its_sibling_on_safe_plans(tmp_path, network):
    def compute_lost_gbps(name, faults):
        cycle = run_scenario(network, tmp_path / name, faults, load=0.6)[1]["cycles"][1]
        return cycle["optimum_gbps"] - cycle["delivered_gbps"]

    kills = [Fault(FaultKind.CONTROLLER_KILL, index, 0) for index in range(2)]
    drain = Fault(FaultKind.ROUTER_DRAIN, 10, 0, offset_s=10.0)
    added_gbps = compute_lost_gbps("safe", [*kills, drain]) - compute_lost_gbps("plans", [drain])
    assert added_gbps < 1e-3 * network[0].traffic.rate_gbps.sum()
