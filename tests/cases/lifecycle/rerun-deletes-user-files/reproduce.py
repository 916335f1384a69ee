"""`simulate` deletes files that geltrun did not write, once the output directory has a lock file.

The lock file is left by an earlier run (`--trigger run`), or by a refused command (`refused`).
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.installed_cluster import run_experiment
from harness.workspace import HarnessError

USER_FILES = ["migration/runbook.md", "reference/contract.txt", "logs/syslog", "trace/capture.pcap"]


def add_arguments(parser):
    parser.add_argument("--trigger", choices=["run", "refused"], default="refused")


def check_user_files(cluster, arguments):
    cluster.provision(cycle_count=2)
    project = cluster.root / "project"
    project.mkdir()
    simulate = (
        "simulate",
        "scenario",
        "--cycles",
        1,
        "--output",
        project,
        "--deployment",
        "deployment",
    )
    (cluster.root / "inventory.csv").write_text("node,host,port,metrics_port,data_directory\n")
    configure = (
        "configure",
        "scenario",
        "--deployment",
        "deployment",
        "--inventory",
        "inventory.csv",
    )
    if not arguments.control and arguments.trigger == "run":
        cluster.run_geltrun(*simulate)
    elif not arguments.control:  # The inventory has no rows yet.  # noqa: SIM102
        if cluster.run_geltrun(*configure, "--output", project, check=False).returncode != 2:
            raise HarnessError("configure accepted an empty inventory")
    paths = [project / name for name in USER_FILES]
    for path in paths:
        path.parent.mkdir(exist_ok=True)
        path.write_text("not written by geltrun\n")
    for node in cluster.list_nodes():
        cluster.add_inventory_row(node, 0)
    if cluster.run_geltrun(*configure, "--output", project / "nodes", check=False).returncode == 0:
        paths.append(project / "nodes" / "cluster.key")
    status = cluster.run_geltrun(*simulate, check=False).returncode
    deleted = [str(path.relative_to(project)) for path in paths if not path.exists()]
    return (
        deleted,
        f"expected: no file is deleted; observed: exit status {status}, deleted {deleted}",
    )


run_experiment(check_user_files, add_arguments)
