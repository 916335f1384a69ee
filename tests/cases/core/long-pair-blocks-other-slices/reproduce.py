"""B5: a pair that crosses several full links must not keep other slices' pairs off all of them.

--control puts every site into one slice.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "traffic"))
import harness

LINKS = [(source, target, 100, 5) for source, target in ("ab", "bc", "cd", "de")]
HISTORY = {("a", "e"): 90, ("b", "c"): 5, ("c", "d"): 5, ("d", "e"): 5}
TRAFFIC = {pair: [90] * 6 for pair in HISTORY}
SETTINGS = f"slice_count = {1 if harness.IS_CONTROL else 2}"
CYCLE_S = None if harness.IS_REAL_TIME else 20


def reproduce_bug(work_directory):
    harness.write_scenario(work_directory / "scenario", LINKS, TRAFFIC, HISTORY, settings=SETTINGS)
    with harness.Cluster(work_directory, CYCLE_S, start_delay_s=20) as cluster:
        cluster.start_nodes()
        return harness.check_central_throughput(cluster, 2, 4)


harness.run_reproduction(reproduce_bug)
