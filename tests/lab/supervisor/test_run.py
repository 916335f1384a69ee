import os
import shutil
import signal
from dataclasses import replace

import numpy as np
import psutil
import pytest

from geltrun.cli.main import main
from geltrun.lab.emulator.fault_schedule import list_fault_changes
from geltrun.lab.verification.traffic import UTILIZATION_TOLERANCE
from geltrun.model.events import (
    ControllerStarted,
    FaultChanged,
    ForwardingChanged,
    LeadershipChanged,
    LinkStatusChanged,
    PlanAccepted,
    PlanAcknowledged,
    RouterStarted,
)
from geltrun.model.formatting import format_number
from geltrun.model.scenario import Fault, FaultKind
from geltrun.model.settings import ClusterSettings
from geltrun.ops.formats.scenario import read_scenario, write_scenario
from geltrun.storage.deployment import read_network
from geltrun.storage.run_directory import RunDirectory
from tests.commands import (
    list_events,
    read_checked_report,
    read_process_ids,
    start_command,
    wait_until,
)


def is_running(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def test_every_fault_kind_takes_effect_and_breaks_no_safety_promise(write_ring_scenario, tmp_path):
    faults = [
        Fault(FaultKind.CONTROLLER_PARTITION, 0, 2, 7),
        Fault(FaultKind.CONTROLLER_PAUSE, 1, 2, 3),
        Fault(FaultKind.CONTROLLER_ROGUE, 1, 4, 5),
        Fault(FaultKind.CONTROLLER_KILL, 1, 6, 7),
        Fault(FaultKind.LINK_DOWN, 0, 3, 5),
        Fault(FaultKind.ROUTER_RESTART, 1, 8),
        Fault(FaultKind.ROUTER_DISK_LOSS, 4, 9),
    ]
    output = tmp_path / "output"
    scenario = write_ring_scenario(14, faults)
    with start_command("run", scenario, "--output", output, "--cycle-seconds", 2) as run:
        text = run.communicate()[0]
    assert run.returncode in (0, 1), text  # Throughput depends on this machine's speed.
    assert sum(line.startswith("cycle ") for line in text.splitlines()) >= 14
    report = read_checked_report(output, run.returncode)
    for name in ("durability", "overload", "fallback"):
        assert report["promises"][name]["status"] == "held", text
    assert report["max_share_excess"] <= UTILIZATION_TOLERANCE, text

    network = read_network(output / "deployment")
    for slice_index, outage_cycles in ((0, {2, 3, 4, 5, 6}), (1, {2, 6})):
        router = f"router-{network.find_slice_routers(slice_index)[0]}"
        planned_cycles = {event.cycle for event in list_events(output, router, PlanAccepted)}
        assert not planned_cycles & outage_cycles
        assert max(planned_cycles) > 7
    assert len(list_events(output, "controller-0", ControllerStarted)) == 1
    for router, expected in (("router-1", [True, True]), ("router-4", [True, False])):
        assert [event.has_store for event in list_events(output, router, RouterStarted)] == expected
    assert read_process_ids(output) == {}


def run_scenario(scenario, output, cycle_s):
    """Return the report of a run that breaks no safety promise."""
    with start_command("run", scenario, "--output", output, "--cycle-seconds", cycle_s) as run:
        text = run.communicate()[0]
    assert run.returncode in (0, 1), text  # Throughput depends on this machine's speed.
    return read_checked_report(output, run.returncode)


def test_routers_survive_a_power_loss_a_clock_step_and_a_pause(write_ring_scenario, tmp_path):
    faults = [
        Fault(FaultKind.CLOCK_STEP, 3, 1, 6, step_s=-5000.0),
        Fault(FaultKind.ROUTER_POWER_LOSS, 1, 2, 3),
        Fault(FaultKind.ROUTER_PAUSE, 5, 4, 6, offset_s=250),
    ]
    output = tmp_path / "output"
    run_scenario(write_ring_scenario(10, faults), output, cycle_s=2)
    cycles = {
        site: {event.cycle for event in list_events(output, f"router-{site}", PlanAccepted)}
        for site in (1, 3, 5)
    }
    assert all(max(each) > 6 for each in cycles.values())
    assert cycles[3] & {2, 3, 4, 5}
    assert "-5000.0" in (output / "nodes/router-3/node.log").read_text()
    settings = RunDirectory(output).read_manifest().settings
    assert 5 not in {
        settings.get_cycle(e.time_s) for e in list_events(output, "router-5", PlanAccepted)
    }
    first_start, second_start = list_events(output, "router-1", RouterStarted)
    assert second_start.version > first_start.version


def test_standby_repairs_a_cut_while_the_first_controller_is_out(write_ring_scenario, tmp_path):
    faults = [
        Fault(FaultKind.CONTROLLER_KILL, 0, 1),
        Fault(FaultKind.CONTROLLER_PARTITION, 1, 1, 4),
        *(Fault(FaultKind.LINK_DOWN, link, 1, offset_s=30) for link in (0, 6)),
    ]
    output = tmp_path / "output"
    report = run_scenario(
        write_ring_scenario(6, faults, controllers_per_slice=2), output, cycle_s=4
    )
    for index in 0, 1:
        standby = f"controller-{index}-1"
        assert not list_events(output, standby, LeadershipChanged)[-1].is_standby
        sites = {event.headend for event in list_events(output, standby, PlanAcknowledged)}
        assert sites == set(read_network(output / "deployment").find_slice_routers(index))
    assert list_events(output, "controller-1", LeadershipChanged)[-1].is_standby
    assert report["cycles"][-1]["delivered_gbps"] == pytest.approx(300, rel=0.01)


def test_traffic_and_faults_change_inside_a_cycle(write_ring_scenario, tmp_path):
    path, output = write_ring_scenario(6), tmp_path / "output"
    scenario = read_scenario(path)
    rate_gbps = scenario.traffic.rate_gbps * np.resize([0.2, 0.4], (6, 1))
    traffic = replace(scenario.traffic, rate_gbps=rate_gbps, interval_s=150)
    faults = (
        Fault(FaultKind.LINK_DOWN, 0, 1, offset_s=75),
        Fault(FaultKind.CONTROLLER_KILL, 0, 2, offset_s=225),
    )
    write_scenario(replace(scenario, traffic=traffic, faults=faults, rows_per_cycle=2), path)
    with start_command("run", path, "--output", output, "--cycle-seconds", 4) as run:
        text = run.communicate()[0]
    assert run.returncode in (0, 1), text
    report = read_checked_report(output, run.returncode)
    assert [each["start_cycle"] for each in report["faults"]] == pytest.approx(
        [1.25, 2.75], abs=0.1
    )
    assert report["measured"]["delivered_vs_replay"] == pytest.approx(1, abs=0.15), text
    assert text.count(f" of {format_number(rate_gbps[1].sum(), 0)} Gbps") == 3, text
    settings = RunDirectory(output).read_manifest().settings
    statuses = [
        each for each in list_events(output, "router-0", LinkStatusChanged) if each.link == 0
    ]
    assert settings.get_offset(1, statuses[-1].time_s) == pytest.approx(75, abs=30)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_external_faults_are_reported_and_no_process_outlives_the_run(
    write_ring_scenario, tmp_path, signal_number
):
    output = tmp_path / "output"
    with start_command("run", write_ring_scenario(300), "--output", output) as run:
        wait_until(lambda: list_events(output, "router-2", PlanAccepted))
        process_ids = read_process_ids(output)
        assert len(process_ids) == 10
        os.kill(process_ids["router-2"], signal.SIGKILL)
        os.kill(process_ids["controller-1"], signal.SIGSTOP)
        os.kill(process_ids["router-3"], signal.SIGSTOP)
        wait_until(lambda: len(list_events(output, "supervisor", FaultChanged)) == 4)
        wait_until(lambda: len(list_events(output, "router-2", RouterStarted)) == 2)
        wait_until(lambda: read_process_ids(output).get("router-2"))
        assert read_process_ids(output)["router-2"] != process_ids["router-2"]
        faults = list_events(output, "supervisor", FaultChanged)
        assert {(fault.kind, fault.target, fault.is_external) for fault in faults} == {
            (FaultKind.ROUTER_RESTART, 2, True),
            (FaultKind.CONTROLLER_PAUSE, 1, True),
            (FaultKind.ROUTER_PAUSE, 3, True),
        }
        assert main(["simulate", "--output", str(output)]) == 2

        descendants = psutil.Process(run.pid).children(recursive=True)
        assert len(descendants) > 10
        run.send_signal(signal_number)
        wait_until(lambda: not any(map(is_running, descendants)), timeout_s=30)


def test_router_restored_from_a_backup_admits_nothing_by_its_old_plan(
    write_ring_scenario, tmp_path
):
    def list_router_events(event_type):
        return list_events(output, "router-2", event_type)

    output = tmp_path / "output"
    with start_command("run", write_ring_scenario(300), "--output", output):
        wait_until(lambda: list_router_events(PlanAccepted))
        process = psutil.Process(read_process_ids(output)["router-2"])
        process.suspend()
        wait_until(lambda: process.status() == psutil.STATUS_STOPPED)
        shutil.copytree(output / "nodes/router-2", tmp_path / "backup")
        plan_count = len(list_router_events(PlanAccepted))
        process.resume()
        wait_until(lambda: len(list_router_events(PlanAccepted)) > plan_count + 2)
        process.suspend()
        wait_until(lambda: process.status() == psutil.STATUS_STOPPED)
        shutil.copytree(tmp_path / "backup", output / "nodes/router-2", dirs_exist_ok=True)
        process.kill()
        restored = wait_until(lambda: list_router_events(RouterStarted)[1:])[0]
        wait_until(lambda: list_router_events(PlanAccepted)[-1].time_s > restored.time_s)
    assert [event.has_store for event in list_router_events(RouterStarted)] == [True, True, False]
    assert not any(
        event.policies.rate_limit_gbps.any()
        for event in list_router_events(ForwardingChanged)
        if event.time_s >= restored.time_s and event.version == restored.version
    )


def test_output_directory_with_other_files_is_left_alone(tmp_path, capsys):
    (tmp_path / "logs").mkdir()
    (tmp_path / "logs" / "syslog").write_text("content")
    assert main(["run", "--output", str(tmp_path)]) == 2
    assert "logs exists and would be replaced" in capsys.readouterr().err
    assert (tmp_path / "logs" / "syslog").read_text() == "content"


def test_overlapping_faults_merge_into_one_outage():
    kind = FaultKind.CONTROLLER_KILL
    faults = [Fault(kind, 0, 1, 4), Fault(kind, 0, 2, 3), Fault(kind, 0, 4, 5)]
    changes = list_fault_changes(faults, ClusterSettings(cycle_s=100))
    assert [(change.time_s, change.is_active) for change in changes] == [(98, True), (500, False)]
