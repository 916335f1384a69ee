"""`verify` must keep an earlier drain's move of traffic, after the replayer starts an hour behind.

--control restarts the replayer with the right time.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.named_cluster import NamedCluster, NamedScenario
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [("a1", "d", 100, 5), ("a2", "d", 100, 5), ("a1", "a2", 100, 1), ("d", "e", 100, 5)]
SCENARIO = NamedScenario(LINKS, {("a", "d"): 80}, slice_count=1, cycle_s=10)


def reproduce_bug(workspace):
    with NamedCluster(workspace, SCENARIO) as cluster:
        cluster.start_cluster()
        time.sleep(2)
        workspace.run_geltrun("drain", "cluster", "--router=a2")
        time.sleep(20)
        workspace.run_geltrun("undrain", "cluster", "--router=a2")
        time.sleep(5)
        cluster.kill_node("replayer-0")
        cluster.faults.set_faults("replayer-0", wall_offset_s=0 if IS_CONTROL else -3600)
        cluster.start_node("replayer-0")
        time.sleep(25)
    result = workspace.run_geltrun("verify", "cluster", expected_statuses=(0, 1))
    print(result.stdout)
    return result.returncode, "verify exits with 0", result.returncode


run_reproduction(reproduce_bug)
