"""The logs of a cluster in which a cancelled migration's link index went to another circuit."""

import shutil
from dataclasses import replace

from geltrun.ops.formats.scenario import read_scenario, write_scenario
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
