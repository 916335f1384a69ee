"""The logs of a cluster in which a migration assigned a freed link index to another circuit."""

import shutil
from dataclasses import replace

from geltrun.ops.formats.scenario import read_scenario, write_scenario
from geltrun.ops.inspection.recording import Recording
from geltrun.ops.inspection.snapshot import Cluster
from geltrun.storage.run_directory import RunDirectory
from tests.commands import read_checked_report, read_view, run_command, wait_until
from tests.ops.operations.test_routine_changes import LINKS, start_cluster
from tests.topologies import build_topology


def test_logs_are_readable_after_a_cancelled_prepare_and_another_circuit(tmp_path, capsys):
    with start_cluster(tmp_path) as cluster:
        directory, target = cluster.directory, tmp_path / "target"
        topology = build_topology([*LINKS, (0, 2, 50, 1), (0, 1, 50, 1), (3, 4, 50, 1)])
        scenario = replace(read_scenario(tmp_path / "scenario"), topology=topology)
        write_scenario(scenario, tmp_path / "export")
        assert run_command("provision", tmp_path / "export", target, "--from", directory) == 0
        assert run_command("migrate", "prepare", directory, "--to", target) == 0
        cycle = read_view(capsys, "status", directory)["cycle"] + 1
        wait_until(lambda: read_view(capsys, "status", directory)["cycle"] > cycle)
        assert run_command("migrate", "finish", directory, "--to", directory / "deployment") == 0
        options = "--capacity-gbps", 50, "--latency-ms", 1
        assert run_command("circuit", "add", directory, "X-1", "s1", "s3", *options) == 0
        cluster.wait_for_plans()
    shutil.copytree(tmp_path / "remote/logs", directory / "logs", dirs_exist_ok=True)
    assert run_command("events", directory) == 0
    status = read_view(capsys, "status", directory, "--cycle", cycle)
    assert status["down_links"] == [] and status["max_utilization"] <= 1
    report = read_checked_report(directory, run_command("report", directory))
    assert report["promises"]["overload"]["status"] == "held"


def test_logs_are_readable_after_going_back_from_a_commit_and_another_circuit(tmp_path, capsys):
    def wait_for_whole_cycle():
        cluster.wait_for_plans()
        cycle = read_view(capsys, "status", directory)["cycle"] + 1
        wait_until(lambda: read_view(capsys, "status", directory)["cycle"] > cycle)
        return cycle

    with start_cluster(tmp_path) as cluster:
        directory, options = cluster.directory, ("--capacity-gbps", 50, "--latency-ms", 0.5)
        assert run_command("circuit", "add", directory, "OLD", "s3", "s4", *options) == 0
        old_cycle = wait_for_whole_cycle()
        for step in "prepare", "commit", "finish":
            assert run_command("migrate", step, directory, "--to", directory / "deployment") == 0
        assert run_command("circuit", "add", directory, "NEW", "s1", "s3", *options) == 0
        new_cycle = wait_for_whole_cycle()
    shutil.copytree(tmp_path / "remote/logs", directory / "logs", dirs_exist_ok=True)
    assert run_command("events", directory) == 0
    recording = Recording(Cluster.from_directory(RunDirectory(directory)))
    assert recording.history.network.topology.circuit_links == {"NEW": 6, "OLD": 7}
    for cycle, used_sites in (old_cycle, ("s3", "s4")), (new_cycle, ("s3", "s1")):
        snapshot = recording.read_snapshot(recording.get_cycle_time(cycle))
        added_arcs = range(2 * len(LINKS), snapshot.topology.arc_count)
        loaded_arcs = [arc for arc in added_arcs if snapshot.slice_load_gbps[:, arc].any()]
        arc = snapshot.topology.find_arc(*used_sites)
        assert loaded_arcs == sorted([arc, arc ^ 1]) and snapshot.capacity_gbps[arc] == 50
        assert snapshot.routers[3].compute_arc_load(snapshot.topology.arc_count)[arc] > 0
    promises = read_checked_report(directory, run_command("report", directory))["promises"]
    assert [promises[name]["status"] for name in ("durability", "overload")] == ["held", "held"]
