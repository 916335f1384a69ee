"""``geltrun status`` and ``geltrun show``, on a network whose results are known."""

import asyncio
import os
import signal
from dataclasses import replace

import numpy as np
import pytest
from pytest import approx

from geltrun.lab.evaluation.report import EvaluationOptions, check_run
from geltrun.model.events import RolloutFinished
from geltrun.model.node import NodeId, Role
from geltrun.model.plan import Allowance
from geltrun.model.scenario import Fault, FaultKind
from geltrun.model.software import SOFTWARE_VERSION
from geltrun.ops.inspection import polling
from geltrun.ops.inspection.demand import describe_demand
from geltrun.ops.inspection.recording import Recording
from geltrun.ops.inspection.snapshot import Cluster
from geltrun.storage.run_directory import RunDirectory
from tests.bottleneck_network import SITE_NAMES, start_tls_cluster, write_bottleneck_scenario
from tests.commands import (
    list_events,
    read_process_ids,
    read_view,
    run_command,
    start_command,
    wait_until,
)

A, B, C, D = SITE_NAMES


@pytest.fixture(scope="module")
def finished_run(tmp_path_factory):
    root = tmp_path_factory.mktemp("inspection")
    faults = [
        Fault(FaultKind.CONTROLLER_KILL, 0, 2, 7),
        Fault(FaultKind.ROUTER_RESTART, 3, 8, 9),
        Fault(FaultKind.LINK_DOWN, 1, 10),
    ]
    scenario_directory = write_bottleneck_scenario(root / "scenario", 12, faults)
    run_command("simulate", scenario_directory, "--output", root / "run")
    return root / "run"


def test_a_limited_demand_names_its_path_and_bottleneck(finished_run, capsys):
    demand = read_view(capsys, "show", finished_run, "demand", A, C, "--cycle", 1)
    assert (demand["limited_by"], demand["limiting_link"]) == ("capacity", [B, C])
    assert (demand["offered_gbps"], demand["admitted_gbps"]) == approx((250, 100), rel=0.05)
    assert [(path["sites"], path["latency_ms"]) for path in demand["paths"]] == [([A, B, C], 3)]
    served = read_view(capsys, "show", finished_run, "demand", D, B, "--cycle", 1)
    assert (served["limited_by"], served["limiting_link"]) == ("none", None)
    assert read_view(capsys, "show", finished_run, "demand", D, D)["paths"] == []


def test_without_rate_limits_the_overloaded_link_limits_a_demand(tmp_path, capsys):
    scenario_directory = write_bottleneck_scenario(tmp_path / "scenario", 1)
    run_command("simulate", scenario_directory, "--mode", "lp", "--output", tmp_path / "run")
    demand = read_view(capsys, "show", tmp_path / "run", "demand", A, C)
    assert (demand["rate_limit_gbps"], demand["limiting_link"]) == (None, [B, C])
    assert demand["paths"][0]["utilization"] == approx(2.5)


def test_status_follows_a_lease_to_the_safe_plan(finished_run, capsys):
    aging, healthy = read_view(capsys, "status", finished_run, "--cycle", 3)["slices"]
    assert (aging["controller"], aging["plan_age_cycles"]) == ("unreachable", 2)
    assert aging["lease_remaining_s"] == approx(300, abs=10)
    assert (healthy["controller"], healthy["plan_age_cycles"]) == ("up", 0)
    expired = read_view(capsys, "status", finished_run, "--cycle", 5)["slices"][0]
    assert (list(expired["routers"]), expired["lease_remaining_s"]) == (["safe"], None)


def test_a_link_shows_its_failed_member_in_the_last_cycle(finished_run, capsys):
    link = read_view(capsys, "show", finished_run, "link", C, B)
    assert [member["state"] for member in link["members"]] == ["down", "up"]
    assert link["directions"][0]["utilization"] == approx(20 / 50)
    assert link["largest_flows"] == [{"source": D, "target": B, "flow_gbps": approx(20)}]


def test_tables_keep_site_names_as_text(finished_run, capsys):
    assert run_command("show", finished_run, "router", D) == 0
    assert [D, C, "400.00", "20.00", "5.0%"] in map(str.split, capsys.readouterr().out.splitlines())


@pytest.mark.parametrize(
    ("arguments", "exit_status", "expected"),
    [
        (["router", "oslo"], 2, "site 'oslo' is not in the topology"),
        (["link", B, D], 2, "no link joins"),
        (["router", D, "--cycle", 12], 2, "cycle is 12; expected 0 to 11"),
        (["router", D, "--cycle", 8], 3, "router-3 at '1e3' is unreachable: router_restart"),
    ],
)
def test_errors_name_the_value(finished_run, capsys, arguments, exit_status, expected):
    assert run_command("show", finished_run, *arguments) == exit_status
    assert expected in capsys.readouterr().err


def test_a_live_cluster_is_inspected_over_tls_while_nodes_fail(tmp_path, capsys):
    def read_errors():
        status = read_view(capsys, "status", directory)
        return {row["node"]: row["error"] for row in status["unreachable_nodes"]}

    def is_bottleneck_named():
        demand = read_view(capsys, "show", directory, "demand", A, C)
        return (demand["limited_by"], demand["limiting_link"]) == ("capacity", [B, C])

    with start_tls_cluster(tmp_path) as directory:
        wait_until(lambda: not read_errors())
        wait_until(is_bottleneck_named)
        expected_gbps = approx(120, rel=0.05)
        wait_until(
            lambda: read_view(capsys, "status", directory)["delivered_gbps"] == expected_gbps
        )
        paused_nodes = ["controller-1", "router-3"]
        for node in paused_nodes:
            os.kill(read_process_ids(directory)[node], signal.SIGSTOP)
        wait_until(lambda: read_errors() == dict.fromkeys(paused_nodes, "no response in 2.0 s"))
        link = read_view(capsys, "show", directory, "link", D, C, "--timeout", 0.5)
        assert link["directions"][0]["load_gbps"] is None


def test_a_frozen_slice_and_a_migrated_topology_are_shown(tmp_path, capsys):
    def read_controller_states():
        return [row["controller"] for row in read_view(capsys, "status", directory)["slices"]]

    def read_bottleneck_capacity():
        return read_view(capsys, "show", directory, "link", B, C)["directions"][0]["capacity_gbps"]

    with start_tls_cluster(tmp_path) as directory:
        wait_until(lambda: read_controller_states() == ["up", "up"])
        wait_until(lambda: len(list_events(directory, "controller-1", RolloutFinished)) > 2)
        assert run_command("freeze", directory, "--slice", 1) == 0
        wait_until(lambda: read_controller_states() == ["up", "frozen"])
        wait_until(
            lambda: (
                (read_view(capsys, "status", directory)["slices"][1]["plan_age_cycles"] or 0) > 3
            )
        )
        status = read_view(capsys, "status", directory)
        assert status["share_modes"] == {"dynamic": 4}
        assert status["software_versions"] == {SOFTWARE_VERSION: 6}
        checks = check_run(RunDirectory(directory), EvaluationOptions(has_baselines=False))
        assert checks.operations["freezes"].status == "held"

        links_path, target = tmp_path / "scenario" / "links.csv", tmp_path / "target"
        rows = links_path.read_text().splitlines()
        links_path.write_text("\n".join([*rows, rows[2]]))
        run_command("provision", links_path.parent, target, "--from", directory / "deployment")
        for step in ("prepare", "commit"):
            assert run_command("migrate", step, directory, "--to", target) == 0
        wait_until(lambda: read_bottleneck_capacity() == 150)
        assert len(read_view(capsys, "show", directory, "link", B, C)["members"]) == 3


def test_a_poll_shows_the_grants_that_a_share_outage_lets_lapse(tmp_path):
    async def count_ungranted_arcs():
        cluster = Cluster.from_directory(RunDirectory(directory))
        async with polling.open_poller(cluster, None) as poller:
            routers = (await poller.poll_snapshot()).routers
        return sum(router.ungranted_arc_count for router in routers.values())

    faults, directory = [Fault(FaultKind.SHARE_OUTAGE, 0, 0)], tmp_path / "run"
    scenario_directory = write_bottleneck_scenario(tmp_path / "scenario", 100, faults)
    with start_command("run", scenario_directory, "--output", directory, "--cycle-seconds", 2):
        wait_until(lambda: list_events(directory, "controller-0", RolloutFinished))
        wait_until(lambda: asyncio.run(count_ungranted_arcs()), 60)


def test_status_needs_no_temporary_directory(tmp_path, capsys, monkeypatch):
    directory = tmp_path / "run"
    scenario_directory = write_bottleneck_scenario(tmp_path / "scenario", 200)
    with start_command("run", scenario_directory, "--output", directory) as run:
        wait_until(lambda: run.stdout.readline().startswith("cycle   1"))
        with monkeypatch.context() as patch:
            patch.setattr("tempfile.tempdir", str(tmp_path / "absent"))
            assert read_view(capsys, "status", directory)["origin"] == "live"


def test_an_interrupted_run_is_read_from_its_logs(tmp_path, capsys):
    directory = tmp_path / "run"
    scenario_directory = write_bottleneck_scenario(tmp_path / "scenario", 200)
    with start_command("run", scenario_directory, "--output", directory) as run:
        wait_until(lambda: run.stdout.readline().startswith("cycle   1"))
        assert read_view(capsys, "status", directory)["origin"] == "live"
        run.send_signal(signal.SIGINT)
        run.wait()
    status = read_view(capsys, "status", directory)
    assert (status["origin"], status["offered_gbps"]) == ("logs", 270)
    assert 1 <= status["cycle"] < 199


def test_a_poll_outlasts_its_timeout_while_responses_arrive(finished_run, monkeypatch):
    backlog = asyncio.Lock()

    async def fetch_controller_state(is_unresponsive, _):
        if is_unresponsive:
            await asyncio.Future()
        async with backlog:
            return await asyncio.sleep(0.1)

    monkeypatch.setattr(polling, "fetch_controller_state", fetch_controller_state)
    channels = {NodeId(Role.CONTROLLER, index): index == 0 for index in range(25)}
    poller = polling.Poller(RunDirectory(finished_run), channels, timeout_s=2.0)
    node_errors = asyncio.run(poller.poll_snapshot()).node_errors
    assert node_errors == {NodeId(Role.CONTROLLER, 0): "no response in 2.0 s"}


def read_snapshot(directory, cycle):
    recording = Recording(Cluster.from_directory(RunDirectory(directory)))
    return recording.read_snapshot(recording.get_cycle_time(cycle))


def test_a_snapshot_repr_formats_no_array(finished_run):
    snapshot = read_snapshot(finished_run, 1)
    assert "array" not in repr(snapshot)


def test_a_slice_at_its_share_is_told_apart_from_a_full_link(finished_run):
    """The other slice is given 300 Gbps of the bottleneck, and leaves them idle."""
    snapshot = read_snapshot(finished_run, 1)
    snapshot.capacity_gbps[2] *= 4
    snapshot.share[:, 2] /= 4
    demand = describe_demand(snapshot, 0, 2)
    assert (demand.limited_by, demand.limiting_link) == ("share", (B, C))


@pytest.mark.parametrize(("granted_share", "expected"), [(0.0, "no_grant"), (0.9, "estimate")])
def test_a_poll_is_judged_by_the_share_that_the_headend_has_in_force(
    finished_run, granted_share, expected
):
    snapshot = replace(read_snapshot(finished_run, 1), is_live=True, read_estimate=lambda _: None)
    snapshot.capacity_gbps[2] *= 4
    router = snapshot.routers[0]
    fraction, share = np.ones((2, len(snapshot.capacity_gbps)))
    fraction[2] = router.compute_arc_load(len(share))[2] / snapshot.capacity_gbps[2]
    share[2] = granted_share
    snapshot.routers[0] = replace(
        router, allowance=Allowance.from_dense(fraction), granted_share=share
    )
    demand = describe_demand(snapshot, 0, 2)
    assert (demand.limited_by, demand.limiting_link) == (expected, (B, C))
    assert demand.paths[0].headroom_gbps < 1e-6
