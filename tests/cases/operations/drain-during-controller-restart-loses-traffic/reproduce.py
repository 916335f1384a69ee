"""Without --force, a drain must lose at most 1%, also while a controller restarts (O20)."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import numpy as np

from harness.circuit_cluster import LINKS, SITES, CircuitCluster, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction


def run_test(cluster):
    rates_gbps = {(a, b): 2.0 for a in SITES for b in SITES if a != b} | {("mil", "osl"): 550.0}
    rates_gbps["fra", "par"] = 3000.0
    links = [(*link[:3], 4000) if link[0] == "FRA-PAR" else link for link in LINKS]
    directory = write_scenario(cluster.root / "scenario", SITES, links, rates_gbps, slice_count=1)
    # The demand of mil has grown since the history, so its safe plan has little allowance.
    history = dict(np.load(directory / "history.npz"))
    history["rate_gbps"] = np.where(history["rate_gbps"] == 550, 0.1, history["rate_gbps"].clip(60))
    np.savez(directory / "history.npz", **history)
    cluster.start_cluster(cycle_s=20, slice_count=1)
    if not IS_CONTROL:
        cluster.kill_node("controller-0")
    process = cluster.start_command("drain", "cluster", "--link=OSL-LON", "--timeout=60")
    if not IS_CONTROL:
        time.sleep(15)
        cluster.start_node("controller-0")
    result = cluster.finish_command(process)
    fraction = cluster.measure_settled_fraction(15, 10)
    return (
        fraction < 0.99,
        "the drain exits with 2, and all traffic is delivered",
        f"it exits with {result.returncode}, and {fraction:.1%} is delivered",
    )


run_reproduction(run_test, CircuitCluster)
