import json
from collections import defaultdict
from dataclasses import replace

import numpy as np
import pytest

from checking.contended_network import (
    EDGE_SLICE,
    build_adversarial_controller,
    build_contended_network,
)
from geltrun.cli.exit_status import ExitStatus
from geltrun.cli.main import main
from geltrun.lab.generator.presets import generate_scenario
from geltrun.lab.simulation.cluster import SimulatedCluster
from geltrun.lab.simulation.flooding import (
    DETECTION_DELAY_S,
    HOP_PROCESSING_S,
    PAUSE_DETECTION_DELAY_S,
)
from geltrun.lab.simulation.processes import RouterProcess
from geltrun.lab.simulation.runner import simulate_scenario
from geltrun.lab.simulation.scenario_faults import ScenarioFaults
from geltrun.model.codec import compute_digest
from geltrun.model.events import CycleTimed, DemandEstimated, ForwardingChanged, GrantsChanged
from geltrun.model.plan import ForwardingKind
from geltrun.model.scenario import Fault, FaultKind
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ShareMode
from geltrun.ops.formats.scenario import write_scenario
from geltrun.storage.deployment import write_deployment
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RunDirectory
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment

SETTINGS = ClusterSettings()


@pytest.fixture(scope="module")
def demo():
    scenario = generate_scenario("small")
    settings = ProvisionSettings(scenario.slice_count)
    return scenario, provision_deployment(scenario.topology, scenario.history, settings)


def simulate_contended_network(faults, slices=(EDGE_SLICE,), cycle_count=8):
    """Return the logs by writer. Sites 2 and 3 are the edge slice."""
    scenario, deployment = build_contended_network(2, is_saturated=False)
    logs = defaultdict(list)
    cluster = SimulatedCluster(
        replace(scenario, faults=tuple(faults)),
        deployment,
        SETTINGS,
        slices,
        lambda writer: logs[writer].append,
        build_controller=build_adversarial_controller,
    )
    ScenarioFaults(cluster).schedule_faults()
    cluster.start_nodes()
    cluster.scheduler.run_until(SETTINGS.get_cycle_start(cycle_count))
    return logs


def list_changes(log):
    return [event for event in log if isinstance(event, ForwardingChanged)]


def list_change_times(log, kind):
    return [change.time_s for change in list_changes(log) if change.kind is kind]


@pytest.mark.parametrize(
    "kind", [FaultKind.CONTROLLER_KILL, FaultKind.CONTROLLER_PAUSE, FaultKind.CONTROLLER_PARTITION]
)
def test_an_outage_precedes_the_read_and_ends_in_safe_plans_after_three_cycles(kind):
    logs = simulate_contended_network([Fault(kind, EDGE_SLICE, 2, 7)])
    estimates = [event for event in logs["controller-0"] if isinstance(event, DemandEstimated)]
    assert {estimate.cycle for estimate in estimates} == {0, 1, 7}
    assert list_change_times(logs["router-2"], ForwardingKind.SAFE) == [0, 5 * 300]
    assert 7 * 300 < list_change_times(logs["router-2"], ForwardingKind.PLAN)[-1] < 7 * 300 + 5


def test_overlapping_controller_faults_end_with_the_last_one():
    faults = [
        Fault(FaultKind.CONTROLLER_PAUSE, EDGE_SLICE, 0, 5),
        Fault(FaultKind.CONTROLLER_KILL, EDGE_SLICE, 1, 3),
        Fault(FaultKind.CONTROLLER_KILL, EDGE_SLICE, 2, 4),
        Fault(FaultKind.CONTROLLER_PARTITION, EDGE_SLICE, 3, 6),
    ]
    plan_times_s = list_change_times(
        simulate_contended_network(faults)["router-2"], ForwardingKind.PLAN
    )
    assert SETTINGS.get_cycle(plan_times_s[0]) == 6


def test_a_headend_repairs_after_detection_and_propagation():
    log = simulate_contended_network([Fault(FaultKind.LINK_DOWN, 1, 1)])["router-2"]
    nearest_hub_latency_s = 0.011
    expected_s = 300 + DETECTION_DELAY_S + HOP_PROCESSING_S + nearest_hub_latency_s
    assert list_change_times(log, ForwardingKind.REPAIR)[0] == pytest.approx(expected_s, abs=1e-6)


def test_a_router_is_empty_after_a_lost_disk_but_not_after_a_restart():
    faults = [Fault(FaultKind.ROUTER_DISK_LOSS, 2, 1), Fault(FaultKind.ROUTER_RESTART, 3, 1)]
    logs = simulate_contended_network(faults)
    assert list_change_times(logs["router-2"], ForwardingKind.EMPTY) == [300]
    assert list_change_times(logs["router-3"], ForwardingKind.EMPTY) == []


def test_a_power_loss_discards_the_unsynced_log_records_and_a_restart_does_not():
    def list_repairs(kind):
        kill = Fault(FaultKind.CONTROLLER_KILL, EDGE_SLICE, 1, offset_s=50.0)  # no later write
        cut = Fault(FaultKind.LINK_DOWN, 1, 1, offset_s=101.0)
        log = simulate_contended_network([kill, cut, Fault(kind, 2, 1, offset_s=102.0)])["router-2"]
        assert any(300 < each < 311 for each in list_change_times(log, ForwardingKind.PLAN))
        return [each for each in list_change_times(log, ForwardingKind.REPAIR) if 401 < each < 402]

    assert list_repairs(FaultKind.ROUTER_RESTART)
    assert not list_repairs(FaultKind.ROUTER_POWER_LOSS)


def test_overlapping_clock_steps_add_up_and_end(monkeypatch):
    steps_s = []
    monkeypatch.setattr(RouterProcess, "step_clock", lambda _, step_s: steps_s.append(step_s))
    faults = [
        Fault(FaultKind.CLOCK_STEP, 2, 1, 3, step_s=20.0),
        Fault(FaultKind.CLOCK_STEP, 2, 2, step_s=-500.0),
    ]
    simulate_contended_network(faults)
    assert steps_s == pytest.approx([20, -500, -20], abs=0.1)


def test_a_headend_avoids_a_paused_router_of_another_slice_after_the_hold_time():
    log = simulate_contended_network([Fault(FaultKind.ROUTER_PAUSE, 0, 1, 2, offset_s=100.0)])
    times_s = list_change_times(log["router-2"], ForwardingKind.REPAIR)
    assert times_s[0] == pytest.approx(400 + PAUSE_DETECTION_DELAY_S)


def test_a_cluster_of_one_slice_forwards_like_its_part_of_the_whole():
    faults = [Fault(FaultKind.LINK_DOWN, 1, 1, 3), Fault(FaultKind.ROUTER_RESTART, 0, 4, 6)]
    part, whole = (simulate_contended_network(faults, slices) for slices in ([0], [0, 1]))
    for writer in "router-2", "router-3":
        assert compute_digest(list_changes(part[writer])) == compute_digest(
            list_changes(whole[writer])
        )


@pytest.mark.parametrize(
    ("kind", "end_cycle"),
    [(FaultKind.ROUTER_RESTART, 0), (FaultKind.ROUTER_POWER_LOSS, 1), (FaultKind.ROUTER_PAUSE, 1)],
)
def test_replayed_grants_return_like_those_of_whole_routers(
    kind, end_cycle, demo, tmp_path, monkeypatch
):
    def count_ungranted_arcs(events):
        changes = (event for event in events if isinstance(event, GrantsChanged))
        return {round(each.time_s, 4): each.ungranted_arc_count for each in changes}

    # Rounding decides whether a batch includes an update that arrives at its deadline.
    for name in "MAX_MERGE_INTERVAL_S", "MAX_SEND_INTERVAL_S", "QUIET_TIME_S":
        monkeypatch.setattr(f"geltrun.router.flooding.{name}", 0.0)
    faults = [Fault(kind, site, 0, end_cycle, offset_s=44.0) for site in range(4)]
    scenario, deployment = demo
    # A controller's revocation of a router is flooded only in the simulation of its own slice.
    scenario = replace(scenario, faults=tuple(faults), controllers_per_slice=0)
    settings = ClusterSettings(share_mode=ShareMode.DYNAMIC, cycle_s=300.0, interval_s=300.0)
    directory, logs = RunDirectory(tmp_path), defaultdict(list)
    simulate_scenario(scenario, deployment, settings, 2, directory, worker_count=1)
    slices = range(deployment.network.slice_count)
    whole = SimulatedCluster(
        scenario, deployment, settings, slices, lambda w: logs[w].append, has_share_agents=True
    )
    ScenarioFaults(whole).schedule_faults()
    whole.start_nodes()
    whole.scheduler.run_until(settings.get_cycle_start(2))
    for site in range(scenario.topology.site_count):
        expected = count_ungranted_arcs(logs[f"router-{site}"])
        replayed = read_events(directory.get_event_log_path(f"router-{site}"))
        assert len(expected) > 1
        assert count_ungranted_arcs(replayed) == expected


def test_the_logs_do_not_depend_on_the_number_of_workers(demo, tmp_path):
    def simulate_logs(worker_count):
        directory = RunDirectory(tmp_path / str(worker_count))
        simulate_scenario(*demo, SETTINGS, 3, directory, worker_count=worker_count)
        return {
            path.stem: [
                compute_digest(e) for e in read_events(path) if not isinstance(e, CycleTimed)
            ]
            for path in directory.log_directory.iterdir()
        }

    serial_logs = simulate_logs(1)
    assert serial_logs["router-0"]
    assert serial_logs == simulate_logs(2)


def test_simulate_keeps_the_safety_promises_under_every_kind_of_event(demo, tmp_path):
    scenario, deployment = demo
    faults = (
        Fault(FaultKind.CONTROLLER_ROGUE, 0, 1, 3),
        Fault(FaultKind.CONTROLLER_KILL, 0, 4, 6),
        Fault(FaultKind.CONTROLLER_PAUSE, 0, 6, 7),
        Fault(FaultKind.CONTROLLER_PARTITION, 0, 7, 9),
        Fault(FaultKind.LINK_DOWN, 3, 5, 8),
        Fault(FaultKind.ROUTER_RESTART, 1, 5),
        Fault(FaultKind.ROUTER_DISK_LOSS, 2, 6),
    )
    write_scenario(replace(scenario, faults=faults), tmp_path / "scenario")
    write_deployment(deployment, tmp_path / "deployment")
    output = tmp_path / "output"
    options = ["--deployment", tmp_path / "deployment", "--output", output, "--trace"]
    status = main([str(word) for word in ["simulate", tmp_path / "scenario", *options]])
    report = json.loads((output / "report.json").read_text())
    assert {promise["status"] for promise in report["promises"].values()} == {"held"}
    assert report["rogue_policer_drop_gbps"] > 1
    assert status == ExitStatus.SUCCESS
    with np.load(output / "trace" / "cycle-00007.npz") as trace:
        assert "safe" in trace["change_kind"]


def test_a_controller_killed_at_its_start_is_reported_down_for_the_whole_run(demo, tmp_path):
    scenario, deployment = demo
    faults = (Fault(FaultKind.CONTROLLER_KILL, 0, 0),)
    write_scenario(replace(scenario, faults=faults), tmp_path / "scenario")
    write_deployment(deployment, tmp_path / "deployment")
    output = tmp_path / "output"
    options = ["--deployment", tmp_path / "deployment", "--output", output, "--cycles", 2]
    main([str(word) for word in ["simulate", tmp_path / "scenario", *options]])
    report = json.loads((output / "report.json").read_text())
    assert [fault["end_cycle"] for fault in report["faults"]] == [None]
    assert report["excluded_cycle_count"] == 2
