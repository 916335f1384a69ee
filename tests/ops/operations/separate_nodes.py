"""A cluster of processes in the working directory, in which each node has its own directory."""

import shutil
from contextlib import ExitStack, contextmanager

from geltrun.lab.evaluation.report import EvaluationOptions, check_run
from geltrun.lab.supervisor.local_run import reserve_loopback_ports
from geltrun.node.inventory import list_nodes
from geltrun.storage.deployment import read_network
from geltrun.storage.run_directory import RunDirectory
from tests.commands import run_command
from tests.ops.operations.test_added_site import Cluster


@contextmanager
def start_separate_nodes(root, largest_deployment="old"):
    """Run ``scenario`` on the deployment ``old``. ``new.csv`` has the nodes of the largest one."""
    nodes = {
        "old": list_nodes(read_network(root / "old")),
        "new": list_nodes(read_network(root / largest_deployment)),
    }
    with ExitStack() as stack:
        inventory = stack.enter_context(reserve_loopback_ports(nodes["new"]))
        for name, members in nodes.items():
            rows = [f"{n},127.0.0.1,{inventory.get_entry(n).port},nodes/{n}\n" for n in members]
            (root / f"{name}.csv").write_text("node,host,port,data_directory\n" + "".join(rows))
        options = ["--deployment", "old", "--inventory", "old.csv", "--output", "cluster"]
        options += ["--cycle-seconds", 3, "--start-delay", 8]
        assert run_command("configure", "scenario", *options) == 0
        cluster = Cluster(root)
        stack.callback(cluster.stop_nodes)
        for node in nodes["old"]:
            cluster.start_node(str(node))
        cluster.wait_for_plans()
        yield cluster


def verify_collected_logs(root):
    """Copy every node's log to the operator's directory, and return the verdicts on them."""
    directory = RunDirectory(root / "cluster")
    for path in root.glob(f"*-*/{directory.log_directory.name}"):
        shutil.copytree(path, directory.log_directory, dirs_exist_ok=True)
    return check_run(directory, EvaluationOptions())
