"""`drain --group` must drain every circuit of a group, or the input must get a warning or an error.

One cell of the imported list ends in a zero-width space. With --case, the scenario is hand-written
and that cell is in upper case. With --control, both cells are equal.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction
from tools.group_scenario import measure_bundle_load, write_group_scenario

IS_HAND_WRITTEN = "--case" in sys.argv
GROUP = "rhine-duct"
VARIANT = GROUP.upper() if IS_HAND_WRITTEN else f"{GROUP}\N{ZERO WIDTH SPACE}"


def check_promise(cluster):
    groups = {"AMS-FRA-1": GROUP, "FRA-PAR": GROUP if IS_CONTROL else VARIANT}
    write_group_scenario(cluster.root / ("scenario" if IS_HAND_WRITTEN else "export"), groups)
    if IS_HAND_WRITTEN:
        result = cluster.run_command("plan", "scenario", f"--fail-group={GROUP}", "--top=1")
    else:
        options = "--traffic=export/traffic.npz", "--slices=2"
        result = cluster.run_command("import", "export/links.csv", "scenario", *options)
    if result.returncode == 2 and GROUP in result.stdout.lower():
        return False, "the second spelling is refused"
    cluster.start_cluster(has_own_directories=False, cycle_s=10)
    cluster.require_success("drain", "cluster", f"--group={GROUP}")
    time.sleep(3)
    load_gbps = measure_bundle_load(cluster, "fra", "par")
    return load_gbps > 1, "no traffic between fra and par", f"{load_gbps:.0f} Gbps"


run_reproduction(check_promise, CircuitCluster)
