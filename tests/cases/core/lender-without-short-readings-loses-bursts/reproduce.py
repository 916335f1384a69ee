"""C48, C53: a lender whose driver takes no short readings loses most of its periodic bursts.

--control uses a driver that also takes short readings.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from burst_driver import RATES_GBPS, ROW_S

from harness.cluster import compute_policy_gbps
from harness.scenario_cluster import IS_REAL_TIME, ScenarioCluster, measure_cycles, write_scenario
from harness.workspace import GELTRUN, IS_CONTROL, run_reproduction

LINKS = [("a", "p", 400, 5), ("b", "p", 400, 5), ("p", "c", 100, 5)]
HISTORY = {("a", "c"): 45, ("b", "c"): 45}
TRAFFIC = {("a", "c"): RATES_GBPS[0] * 60, ("b", "c"): RATES_GBPS[1] * 60}
SETTINGS = "slice_count = 2\ncycle_s = 300"
CYCLE_S = None if IS_REAL_TIME else 60
DRIVER = "burst_driver:" + ("ShortReadingDriver" if IS_CONTROL else "MeanDriver")
MIN_ADMITTED_FRACTION = 0.6  # A loan returns within 4 s of a step, and a burst lasts 10 s.


def start_routers(cluster):
    paths = [str(Path(__file__).resolve().parent), os.environ.get("PYTHONPATH", "")]
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(filter(None, paths))}
    for node in cluster.nodes[: cluster.topology.site_count]:
        command = [GELTRUN, "node", cluster.directory, node, "--data-plane", DRIVER]
        with cluster.workspace.get_output_path(node).open("ab") as log:
            cluster.processes[node] = subprocess.Popen(
                command, stdout=log, stderr=log, env=environment
            )


def measure_states(states):
    admitted_gbps = [compute_policy_gbps(state).sum() for state in states]
    return states[0].offered_gbps.sum(), admitted_gbps[0], sum(admitted_gbps)


def reproduce_bug(workspace):
    write_scenario(workspace.root / "scenario", LINKS, TRAFFIC, HISTORY, ROW_S, SETTINGS)
    with ScenarioCluster(workspace, CYCLE_S, start_delay_s=20) as cluster:
        start_routers(cluster)
        cluster.start_nodes()
        [(offered_gbps, admitted_gbps, total_gbps)] = measure_cycles(cluster, 1, 2, measure_states)
        cluster.require_enough_cpu()
    return bool(admitted_gbps < MIN_ADMITTED_FRACTION * offered_gbps), (
        f"expected: the lender admits at least {MIN_ADMITTED_FRACTION:.0%} of its bursts; "
        f"observed: {admitted_gbps / offered_gbps:.1%}, and the link carries {total_gbps:.1f} Gbps"
    )


run_reproduction(reproduce_bug)
