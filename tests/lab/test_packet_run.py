"""``geltrun run --data-plane ovs``, judged by the kernel's counters and by iperf3."""

import asyncio
import os
import signal
from contextlib import ExitStack, suppress
from dataclasses import replace
from pathlib import Path

import numpy as np
import psutil
import pytest

from checking.packet_run import trace_run
from geltrun.cli.exit_status import ExitStatus
from geltrun.lab.packets import system
from geltrun.lab.packets.layout import read_layout
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.formats.scenario import write_scenario
from tests.commands import run_command, start_command, wait_until
from tests.drivers.packet_network import require_packet_network
from tests.programs import require_program
from tests.topologies import build_topology

CYCLE_S = 5
OPTIONS = "--cycle-seconds", CYCLE_S, "--packet-rate", 2000
RING = build_topology([(site, (site + 1) % 4, 100, 1 + site) for site in range(4)])


def write_ring(directory, rates_gbps, faults=()):
    """Each row has the traffic from site 0 to site 1, and back."""
    source, target = np.array([[0, 1], [1, 0]], np.int32)
    traffic = TrafficSeries(source, target, np.array(rates_gbps, np.float32), 0.0, 300.0)
    history = replace(traffic, rate_gbps=traffic.rate_gbps[[0, 0]], start_time_s=-600.0)
    write_scenario(Scenario(RING, traffic, history, slice_count=2, faults=faults), directory)
    return directory


def test_a_transfer_and_the_traffic_survive_faults(tmp_path):
    async def transfer(lab):
        await lab.wait_for_cycle(0.5)
        return await lab.run_transfer(0, 1, rate_gbps=5, duration_s=4 * CYCLE_S)

    require_packet_network()
    require_program("iperf3")
    faults = (
        *(Fault(FaultKind.CONTROLLER_KILL, each, 1, end_cycle=2) for each in range(2)),
        Fault(FaultKind.ROUTER_RESTART, 0, start_cycle=2, offset_s=60),
        Fault(FaultKind.LINK_DOWN, 0, start_cycle=4),
    )
    scenario = write_ring(tmp_path / "scenario", [[40, 20]] * 5, faults)
    trace, rate_gbps = asyncio.run(trace_run(tmp_path / "run", [scenario, *OPTIONS], transfer))
    assert trace.exit_status == ExitStatus.SUCCESS
    assert trace.compute_utilization().max() <= 1.05
    assert trace.compute_delivery() > 0.9
    assert rate_gbps[-10:].any()
    # Only the long way round the ring is left.
    assert trace.compute_loss(4.7 * CYCLE_S) < 0.01


def test_a_killed_switch_is_restarted_and_programmed_again(tmp_path):
    async def kill_switch(lab):
        await lab.wait_for_cycle(0.2)
        process_id = (lab.layout.get_switch(0).directory / "ovs-vswitchd.pid").read_text()
        os.kill(int(process_id), signal.SIGKILL)

    require_packet_network()
    scenario = write_ring(tmp_path / "scenario", [[40, 20]] * 3)
    trace, _ = asyncio.run(trace_run(tmp_path / "run", [scenario, *OPTIONS], kill_switch))
    assert trace.compute_loss(0, CYCLE_S) > 0.01
    assert trace.compute_loss(2 * CYCLE_S) < 0.01


@pytest.mark.parametrize(("mode", "is_overloaded"), [("budgeted", False), ("lp", True)])
def test_only_mode_lp_offers_unforecast_traffic_to_full_links(tmp_path, mode, is_overloaded):
    require_packet_network()
    scenario = write_ring(tmp_path / "scenario", [[60, 20], [300, 20], [300, 20]])
    arguments = [scenario, "--mode", mode, *OPTIONS]
    trace, _ = asyncio.run(trace_run(tmp_path / "run", arguments))
    is_sustained = np.median(trace.compute_utilization()[-50:].max(axis=1)) > 1.05
    assert is_sustained == is_overloaded
    assert trace.compute_delivery() > 0.5


def test_packets_keep_a_hard_ceiling_also_under_a_rogue_controller(tmp_path):
    require_packet_network()
    faults = tuple(Fault(FaultKind.CONTROLLER_ROGUE, each, 2, end_cycle=4) for each in range(2))
    source, target = np.array(np.nonzero(1 - np.eye(4)), np.int32)
    traffic = TrafficSeries(source, target, np.full((4, 12), 40.0), 0.0, 300.0)
    history, scenario = replace(traffic, start_time_s=-1200.0), tmp_path / "scenario"
    write_scenario(Scenario(RING, traffic, history, slice_count=2, faults=faults), scenario)
    (tmp_path / "policy.toml").write_text("[[ceilings]]\nmax_utilization = 0.4\nhard = true\n")
    arguments = [scenario, "--policy", tmp_path / "policy.toml", *OPTIONS]
    trace, _ = asyncio.run(trace_run(tmp_path / "run", arguments))
    assert 0.35 < trace.compute_utilization().max() <= 0.45
    assert trace.compute_utilization(is_before_policer=True).max() > 0.5


def test_two_labs_run_side_by_side_and_leave_nothing_after_their_end_or_a_kill(tmp_path):
    """A namespace has no name, so it ends with the last process that is in it or holds it open."""

    def is_running(process):
        with suppress(psutil.NoSuchProcess):
            return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
        return False

    require_packet_network()
    scenario, interfaces = write_ring(tmp_path / "scenario", [[40, 20]] * 2), psutil.net_if_stats()
    outputs = tmp_path / "ended", tmp_path / "killed"
    with ExitStack() as stack:
        ended, killed = (
            stack.enter_context(
                start_command("run", scenario, "--data-plane=ovs", f"--output={output}", *OPTIONS)
            )
            for output in outputs
        )
        wait_until(lambda: all((output / "processes.json").exists() for output in outputs))
        layouts = list(map(read_layout, outputs))
        processes = [p for c in (ended, killed) for p in psutil.Process(c.pid).children(True)]
        assert sum(each.name() == "ovs-vswitchd" for each in filter(is_running, processes)) == 8
        assert psutil.net_if_stats().keys() == interfaces.keys()
        killed.kill()
        output, _ = ended.communicate()
        assert ended.returncode == ExitStatus.SUCCESS, output
    wait_until(lambda: not any(map(is_running, processes)), timeout_s=10)
    assert not any(Path(layout.directory).exists() for layout in layouts)
    assert not any((output / "packets").is_symlink() for output in outputs)


def test_the_command_names_what_is_missing(tmp_path, monkeypatch, capsys):
    monkeypatch.setattr(os, "geteuid", lambda: 1000)
    monkeypatch.setattr(system.shutil, "which", lambda name, path=None: "ovs" not in name and name)
    status = run_command("run", "--data-plane", "ovs", "--output", tmp_path / "run")
    assert status == ExitStatus.BAD_INPUT
    assert "needs root and the package openvswitch-switch" in capsys.readouterr().err
    assert not (tmp_path / "run").exists()


def test_a_deployment_with_longer_paths_than_a_header_holds_is_refused(tmp_path, capsys):
    require_packet_network()
    scenario = write_ring(tmp_path / "scenario", [[40, 20]])
    run_command("provision", scenario, tmp_path / "deployment", "--max-segment-depth", 13)
    options = "--deployment", tmp_path / "deployment", "--output", tmp_path / "run"
    assert run_command("run", scenario, "--data-plane=ovs", *options) == ExitStatus.BAD_INPUT
    assert "--max-segment-depth is 13" in capsys.readouterr().err
