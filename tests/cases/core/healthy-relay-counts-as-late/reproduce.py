"""B5, C42: with constant traffic and healthy relays, a slice must keep the loan that it needs.

Site s borrows 150 Gbps. Its router, which is a relay, restarts once, and the measurement starts
SETTLING_S later. --no-restart omits the restart. --real-time uses cycles of 300 s. With --control
s needs only a part of the loan, so no link has the price above which the lender retains its load.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import numpy as np

from harness.cluster import compute_policy_gbps
from harness.scenario_cluster import IS_REAL_TIME, ScenarioCluster, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [
    ("a", "s", 100, 5),
    ("s", "t", 100, 5),
    ("a", "d", 400, 10),
    ("d", "t", 400, 10),
    ("s", "x", 400, 5),
]
HISTORY = {("a", "t"): 80, ("t", "a"): 80, ("s", "t"): 10, ("s", "x"): 150}
RATES = HISTORY | {("s", "t"): 80 if IS_CONTROL else 190}
TRAFFIC = {pair: [rate_gbps] * 12 for pair, rate_gbps in RATES.items()}
RESTART_AT_S, SETTLING_S = 15, 10
CYCLE_S, DURATION_S = (None, 300) if IS_REAL_TIME else (20, 100)
SAMPLE_INTERVAL_S = 0.25


def read_admitted_fraction(cluster):
    states = cluster.get_states(2.0)
    admitted_gbps = sum(compute_policy_gbps(state).sum() for state in states)
    return admitted_gbps / sum(state.offered_gbps.sum() for state in states)


def reproduce_bug(workspace):
    scenario = workspace.root / "scenario"
    write_scenario(scenario, LINKS, TRAFFIC, HISTORY, settings="slice_count = 2")
    with ScenarioCluster(workspace, CYCLE_S, start_delay_s=20) as cluster:
        router = f"router-{cluster.topology.site_names.index('s')}"
        cluster.start_nodes()
        cluster.sleep_until_cycle(RESTART_AT_S / cluster.cycle_s)
        if "--no-restart" not in sys.argv:
            cluster.kill_node(router)
            cluster.start_node(router)
        time.sleep(SETTLING_S)
        fractions = []
        for _ in range(round(DURATION_S / SAMPLE_INTERVAL_S)):
            fractions.append(read_admitted_fraction(cluster))
            time.sleep(SAMPLE_INTERVAL_S)
        cluster.require_enough_cpu()
    is_recalled = np.array(fractions) < 0.75
    recall_count = np.count_nonzero(is_recalled[1:] > is_recalled[:-1])
    return bool(np.mean(fractions) < 0.95 and is_recalled.any()), (
        f"expected: at least 95% of the traffic, which all fits; observed in {DURATION_S} s: "
        f"{np.mean(fractions):.1%}, with {recall_count} recalls of the whole loan, "
        f"for {is_recalled.mean():.0%} of the time"
    )


run_reproduction(reproduce_bug)
