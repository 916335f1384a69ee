import json

from geltrun.storage.run_directory import RunDirectory
from tests.bottleneck_network import write_bottleneck_scenario
from tests.commands import run_command

NODES = ["controller-0", "controller-1", *(f"router-{site}" for site in range(4))]


def test_only_a_cluster_with_gnmi_reads_may_omit_its_replayers(tmp_path, capsys):
    rows = [f"{node},127.0.0.1,{7000 + i},{9000 + i},{node}\n" for i, node in enumerate(NODES)]
    path, directory = tmp_path / "inventory.csv", RunDirectory(tmp_path / "cluster")
    path.write_text("node,host,port,metrics_port,data_directory\n" + "".join(rows))
    scenario = write_bottleneck_scenario(tmp_path / "scenario", 4)
    command = "configure", scenario, "--inventory", path, "--output", directory.root
    assert run_command(*command) == 2
    assert "replayer-0" in capsys.readouterr().err
    assert run_command(*command, "--gnmi-reads") == 0
    targets = json.loads(directory.metrics_targets_path.read_text())
    assert [target["labels"]["node"] for target in targets] == NODES
