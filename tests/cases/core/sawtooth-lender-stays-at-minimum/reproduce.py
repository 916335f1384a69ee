"""C48, C49: a lender's traffic halves every 15 s and recovers gradually, beside a full link.

It never exceeds its provisioned share. --control makes the fall gradual too. --reverse makes the
rise sudden and the fall gradual, and checks B5.
"""

import sys
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import compute_policy_gbps
from harness.scenario_cluster import (
    ScenarioCluster,
    check_bottleneck_throughput,
    measure_cycles,
    write_scenario,
)
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [("a", "p", 400, 5), ("b", "p", 400, 5), ("p", "c", 100, 5)]
HISTORY = {("a", "c"): 47, ("b", "c"): 47}
IS_REVERSED = "--reverse" in sys.argv
MIN_ADMITTED_FRACTION = 0.85  # release 0.4.0 admits 92%


def measure_lender(states):
    return compute_policy_gbps(states[1]).sum(), states[1].offered_gbps.sum()


def reproduce_bug(workspace):
    rates_gbps = np.linspace(22, 45, 15).tolist()[:: -1 if IS_REVERSED else 1]
    if IS_CONTROL:
        rates_gbps = rates_gbps[::2] + rates_gbps[-2::-2]
    traffic = {("a", "c"): [100] * 600, ("b", "c"): rates_gbps * 40}
    settings = "slice_count = 2\ncycle_s = 300"
    write_scenario(workspace.root / "scenario", LINKS, traffic, HISTORY, 1.0, settings)
    if IS_REVERSED:
        return check_bottleneck_throughput(workspace, 100, 0, 1, None)
    with ScenarioCluster(workspace, start_delay_s=30) as cluster:
        cluster.start_nodes()
        [(admitted_gbps, offered_gbps)] = measure_cycles(cluster, 0, 1, measure_lender)
        cluster.require_enough_cpu()
    return bool(admitted_gbps < MIN_ADMITTED_FRACTION * offered_gbps), (
        f"expected: at least {MIN_ADMITTED_FRACTION:.0%} of the lender's {offered_gbps:.1f} Gbps; "
        f"observed: {admitted_gbps:.1f} Gbps ({admitted_gbps / offered_gbps:.1%})"
    )


run_reproduction(reproduce_bug)
