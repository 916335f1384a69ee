"""V20: ``verify`` says that a router lost an acknowledged plan, although it recovered its last one.

All nodes stop. Routers a and b, the controller and the replayer then start an hour ahead, and get a
plan before the other three routers start with the right time. --control has no clock error.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.named_cluster import NamedCluster, NamedScenario
from harness.scenario_files import list_site_pairs
from harness.workspace import IS_CONTROL, HarnessError, require_condition, run_reproduction

LINKS = [(*ends, 100, 5) for ends in ("ab", "bc", "cd", "de", "ea")]
SCENARIO = NamedScenario(LINKS, dict.fromkeys(list_site_pairs("abcde"), 5), slice_count=1)


def read_version(cluster):
    return cluster.read_named_states()["a"].status.version


def reproduce_bug(workspace):
    with NamedCluster(workspace, SCENARIO) as cluster:
        cluster.start_cluster()
        time.sleep(8)
        version = read_version(cluster)
        for node in cluster.nodes:
            cluster.kill_node(node, signal.SIGTERM)
        early_nodes = *map(cluster.get_node, "ab"), "controller-0", "replayer-0"
        for node in early_nodes:
            cluster.faults.set_faults(node, wall_offset_s=0 if IS_CONTROL else 3600)
        for node in early_nodes[:2]:
            cluster.start_node(node)
        if require_condition(lambda: read_version(cluster), 30, "router a") < version:
            raise HarnessError("router a has really lost its plan")
        for node in early_nodes[2:]:
            cluster.start_node(node)
        require_condition(lambda: read_version(cluster) > version, 70, "a new plan on router a")
        cluster.start_nodes()
        time.sleep(10)
        for node in early_nodes:
            cluster.faults.set_faults(node)
        cluster.wait_for_kind("plan", 60)
        time.sleep(10)
        for node in cluster.nodes:
            cluster.kill_node(node, signal.SIGTERM)
        output = cluster.run_geltrun("verify", "cluster", expected_statuses=(0, 1)).stdout
    print(output)
    [line] = (" ".join(e.split()) for e in output.splitlines() if e.startswith("durability"))
    return "violated" in line, f"durability held, since router a resumed version {version}", line


run_reproduction(reproduce_bug)
