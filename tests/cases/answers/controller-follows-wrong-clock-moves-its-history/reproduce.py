"""A controller that follows its routers to a wrong time and back has had no outage.

All routers stop. Routers a and b start an hour ahead, and the running controller steps to their
time. The other three then start with the right time. --control has no clock error.
"""

import json
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.named_cluster import NamedCluster, NamedScenario
from harness.scenario_files import list_site_pairs
from harness.workspace import IS_CONTROL, require_condition, run_reproduction

LINKS = [(*ends, 100, 5) for ends in ("ab", "bc", "cd", "de", "ea")]
SCENARIO = NamedScenario(LINKS, dict.fromkeys(list_site_pairs("abcde"), 5), slice_count=1)


def count_corrections(cluster):
    return cluster.read_output("controller-0").count("corrected the clock")


def reproduce_bug(workspace):
    with NamedCluster(workspace, SCENARIO) as cluster:
        cluster.start_cluster("--cycle-seconds=15")
        cluster.sleep_until_cycle(2.2)
        routers = list(map(cluster.get_node, "abcde"))
        for node in routers:
            cluster.kill_node(node, signal.SIGTERM)
        for node in routers[:2]:
            cluster.faults.set_faults(node, wall_offset_s=0 if IS_CONTROL else 3600)
            cluster.start_node(node)
        require_condition(lambda: IS_CONTROL or count_corrections(cluster), 60, "a clock step")
        time.sleep(8)
        cluster.start_nodes()
        require_condition(lambda: IS_CONTROL or count_corrections(cluster) > 1, 60, "its reversal")
        for node in routers[:2]:
            cluster.faults.set_faults(node)
        cluster.wait_for_kind("plan", 60)
        time.sleep(10)
        for node in cluster.nodes:
            cluster.kill_node(node, signal.SIGTERM)
        print(cluster.run_geltrun("verify", "cluster", expected_statuses=(0, 1)).stdout)
        events = json.loads(cluster.run_geltrun("events", "cluster", "--json").stdout)["events"]
    outages = [
        (each["kind"], each["start_cycle"], each["end_cycle"])
        for each in events
        if each["kind"].startswith("controller") and each["start_cycle"] < 2
    ]
    return bool(outages), "no fault of the controller in cycles 0 and 1", outages


run_reproduction(reproduce_bug)
