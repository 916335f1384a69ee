"""Restart a replayer with an empty disk 200 s into a 300 s cycle, and read its controller's
estimates.

With --control the replayer keeps its disk. A freeze or unfreeze every 4 s makes the controller log
its estimate.
"""

import sys
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from geltrun.model.events import DemandEstimated
from geltrun.storage.event_log import read_events
from harness.generated_cluster import GeneratedCluster, write_workload
from harness.workspace import IS_CONTROL, run_reproduction

RESTART_AT_S = 201
MAX_WRONG_FRACTION = 0.1


def reproduce(workspace):
    network = write_workload(
        workspace, seed=1, cycle_s=300, cycle_count=2, site_count=6, slice_count=2
    )
    with GeneratedCluster(workspace, network) as cluster:
        cluster.configure(15)
        cluster.start_nodes()
        cluster.sleep_until(RESTART_AT_S)
        cluster.kill_node("replayer-0")
        if not IS_CONTROL:
            cluster.replace_disk("replayer-0")
        cluster.start_node("replayer-0")
        for index, command in enumerate(["freeze", "unfreeze"] * 4, 1):
            cluster.sleep_until(RESTART_AT_S + 4 * index)
            cluster.run_geltrun(command, cluster.directory, "--slice", 0)
        cluster.sleep_until(RESTART_AT_S + 40)
        states = cluster.read_router_states(timeout_s=2.0)
    offered_gbps, wrong_fractions = np.array([states[site].offered_gbps for site in range(6)]), []
    for event in read_events(cluster.directory / "logs/controller-0.events", [DemandEstimated]):
        if isinstance(event, DemandEstimated) and event.time_s > cluster.epoch_s + RESTART_AT_S:
            true_gbps = offered_gbps.sum(axis=1)
            estimated_gbps = np.zeros_like(true_gbps)
            np.add.at(
                estimated_gbps,
                (event.demands.source, event.demands.target),
                event.demands.rate_gbps,
            )
            wrong_fractions.append(
                (abs(estimated_gbps - true_gbps) > 0.25 * true_gbps)[true_gbps > 0].mean()
            )
    return max(wrong_fractions) > MAX_WRONG_FRACTION, (
        f"pairs whose estimate is off by over 25% at constant traffic: expected at most "
        f"{MAX_WRONG_FRACTION:.0%}, observed {max(wrong_fractions):.0%}"
    )


run_reproduction(reproduce)
