"""C24, C87: a standby that starts with its clock ahead must not stop the leader's replans.

In cycles of 300 s, a standby starts 155 s into cycle 0 with its wall clock 200 s ahead.
At 180 s the traffic of one source moves to another. With --control the standby's clock is right.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import numpy as np

from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, run_reproduction

CYCLE_S, ROW_S, CHANGE_AT_S = 300, 60, 180
STANDBY = "controller-0-1"


def write_scenario(directory):
    """The sources a and b share one link of 100 Gbps. Their rates of 85 and 5 Gbps are swapped
    once.
    """
    directory.mkdir()
    (directory / "sites.csv").write_text("site,latitude,longitude\na,,\nb,,\nz,,\n")
    (directory / "links.csv").write_text(
        "source,target,capacity_gbps,latency_ms\na,b,400,5\nb,z,100,5\n"
    )
    history = [[85.0, 5.0]] * (CHANGE_AT_S // ROW_S)
    for name, rows, start_time in (
        ("history", history, 1.6e9),
        ("traffic", history + [[5.0, 85.0]] * 7, 1.7e9),
    ):
        np.savez(
            directory / f"{name}.npz",
            source=np.array(["a", "b"]),
            target=np.array(["z", "z"]),
            rate_gbps=np.array(rows),
            start_time=start_time,
            interval_s=float(ROW_S),
        )
    (directory / "scenario.toml").write_text(
        f"format_version = 3\nslice_count = 1\ncycle_s = {CYCLE_S}\n"
    )


def sum_admitted_gbps(states):
    return sum(
        float(
            np.minimum(
                state.policies.select_rates(state.offered_gbps), state.policies.rate_limit_gbps
            ).sum()
        )
        for state in states
    )


def run_test(workspace):
    write_scenario(workspace.root / "scenario")
    with RingCluster(workspace, standbys=["controller-0-1"], preloaded_nodes=[STANDBY]) as cluster:
        cluster.start_cluster()
        cluster.kill_node(STANDBY)
        cluster.faults.set_faults(STANDBY, wall_offset_s=0 if IS_CONTROL else 200)
        cluster.sleep_until_cycle(155 / CYCLE_S)
        cluster.start_node(STANDBY)
        admitted_gbps = {}
        for offset_s in range(CHANGE_AT_S - 5, CHANGE_AT_S + 80, 10):
            cluster.sleep_until_cycle(offset_s / CYCLE_S)
            admitted_gbps[offset_s] = round(sum_admitted_gbps(cluster.get_states(2)), 1)
        print("admitted Gbps by second of the cycle:", admitted_gbps)
        print(
            *[
                entry["message"]
                for entry in cluster.read_log_entries(STANDBY, "corrected the clock")
            ]
        )
        return admitted_gbps[offset_s] < 0.95 * 90, (
            f"expected: at least 85.5 of 90 Gbps are admitted {offset_s - CHANGE_AT_S} s after "
            "the change; "
            f"observed: {admitted_gbps[offset_s]} Gbps"
        )


run_reproduction(run_test)
