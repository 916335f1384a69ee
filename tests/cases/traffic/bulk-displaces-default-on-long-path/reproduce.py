"""Bulk traffic displaces default traffic of the same slice on a path of more than 15 full arcs.

On a line of links of 100 Gbps, the first site sends 50 Gbps of default traffic to the last.
Each site sends 100 Gbps of bulk traffic to the next. With --control only the first 8 sites do.
"""

import itertools
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import numpy as np

from harness.cluster import compute_policy_gbps
from harness.scenario_cluster import ScenarioCluster, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction

ARC_COUNT = 18
FULL_ARC_COUNT = 8 if IS_CONTROL else ARC_COUNT


def reproduce_bug(workspace):
    sites = [f"s{index:02}" for index in range(ARC_COUNT + 1)]
    pairs = list(itertools.pairwise(sites))
    traffic = {(*pair, "bulk"): [100] for pair in pairs[:FULL_ARC_COUNT]}
    traffic[sites[0], sites[-1], "default"] = [50]
    scenario = workspace.root / "scenario"
    write_scenario(
        scenario, [(*pair, 100, 2) for pair in pairs], traffic, settings="slice_count = 1\n"
    )
    with ScenarioCluster(workspace, cycle_s=15, start_delay_s=25) as cluster:
        cluster.start_nodes()
        samples_gbps = []
        for cycle in np.arange(1.05, 3, 0.1):
            cluster.sleep_until_cycle(cycle)
            samples_gbps.append(sum(
                np.bincount(state.policies.policy_class, compute_policy_gbps(state), 3)
                for state in cluster.get_states(2.0)
            ))  # fmt: skip
        cluster.require_enough_cpu()
    _, default_gbps, bulk_gbps = np.mean(samples_gbps, axis=0)
    return default_gbps < 0.9 * 50, (
        "expected: default gets at least 45 of its 50 Gbps, and each bulk pair the rest of its "
        "link; "
        f"observed: default {default_gbps:.1f} Gbps, bulk {bulk_gbps / FULL_ARC_COUNT:.1f} Gbps "
        "per pair"
    )


run_reproduction(reproduce_bug)
