"""B5: a pair that crosses several full links must not keep other slices' pairs off all of them.

--control puts every site into one slice.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.scenario_cluster import (
    IS_REAL_TIME,
    ScenarioCluster,
    check_central_throughput,
    write_scenario,
)
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [(source, target, 100, 5) for source, target in ("ab", "bc", "cd", "de")]
HISTORY = {("a", "e"): 90, ("b", "c"): 5, ("c", "d"): 5, ("d", "e"): 5}
TRAFFIC = {pair: [90] * 6 for pair in HISTORY}
SETTINGS = f"slice_count = {1 if IS_CONTROL else 2}"
CYCLE_S = None if IS_REAL_TIME else 20


def reproduce_bug(workspace):
    write_scenario(workspace.root / "scenario", LINKS, TRAFFIC, HISTORY, settings=SETTINGS)
    with ScenarioCluster(workspace, CYCLE_S, start_delay_s=20) as cluster:
        cluster.start_nodes()
        return check_central_throughput(cluster, 2, 4)


run_reproduction(reproduce_bug)
