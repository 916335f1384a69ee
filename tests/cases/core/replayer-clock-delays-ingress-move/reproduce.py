"""B5, C75: a router that has returned takes no traffic, after its replayer started an hour ahead.

Router a2 and the replayer are on one machine, which reboots. The replayer corrects its clock within
5 s. --control boots the machine with the right time.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.named_cluster import NamedCluster, NamedScenario
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction

LINKS = [("a1", "d", 100, 5), ("a2", "d", 100, 5), ("d", "e", 100, 5)]
OFFERED_GBPS = 150
SCENARIO = NamedScenario(LINKS, {("a", "d"): OFFERED_GBPS}, slice_count=1)


def reproduce_bug(workspace):
    with NamedCluster(workspace, SCENARIO) as cluster:
        cluster.start_cluster()
        time.sleep(3)
        if cluster.measure_admitted_gbps(1, "at first:") < 0.99 * OFFERED_GBPS:
            raise HarnessError("the intact network loses traffic")
        nodes = cluster.get_node("a2"), "replayer-0"
        for node in nodes:
            cluster.kill_node(node)
            cluster.faults.set_faults(node, wall_offset_s=0 if IS_CONTROL else 3600)
            time.sleep(3)
        for node in nodes:
            cluster.start_node(node)
        time.sleep(15)
        for node in nodes:
            cluster.faults.set_faults(node)
        time.sleep(30)
        admitted_gbps = cluster.measure_admitted_gbps(3, "45 s after the reboot:")
    return (
        admitted_gbps < 0.95 * OFFERED_GBPS,
        f"{OFFERED_GBPS} Gbps, half at each router of site a",
        f"{admitted_gbps:.1f} Gbps",
    )


run_reproduction(reproduce_bug)
