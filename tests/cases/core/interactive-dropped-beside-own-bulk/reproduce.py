"""C96: a slice must drop no constant interactive traffic while it carries bulk on the same link.

Five routers offer 15 Gbps of interactive traffic each, and a offers 100 Gbps of bulk.
--control offers 5 Gbps of bulk.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import compute_policy_gbps
from harness.scenario_cluster import IS_REAL_TIME, ScenarioCluster, measure_cycles, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [*((source, "p", 400, 5) for source in "abdefg"), ("p", "c", 100, 5)]
HISTORY = {(source, "c", "interactive"): 15 for source in "bdefg"}
HISTORY["a", "c", "bulk"] = 5 if IS_CONTROL else 100
TRAFFIC = {pair: [rate_gbps] * 6 for pair, rate_gbps in HISTORY.items()}
SETTINGS = "slice_count = 1"
CYCLE_S = None if IS_REAL_TIME else 20


def measure_states(states):
    return [compute_policy_gbps(state).sum() for state in states]


def reproduce_bug(workspace):
    write_scenario(workspace.root / "scenario", LINKS, TRAFFIC, HISTORY, settings=SETTINGS)
    with ScenarioCluster(workspace, CYCLE_S, start_delay_s=20) as cluster:
        cluster.start_nodes()
        admitted_gbps = measure_cycles(cluster, 1, 3, measure_states).mean(axis=0)
        cluster.require_enough_cpu()
    loss = 1 - admitted_gbps[[cluster.topology.site_names.index(site) for site in "bdefg"]] / 15
    return bool(loss.max() > 0.01), (
        f"expected: no interactive loss; observed: {loss.mean():.1%}, and {loss.max():.1%} of one "
        f"pair, beside {admitted_gbps[0]:.1f} Gbps of bulk"
    )


run_reproduction(reproduce_bug)
