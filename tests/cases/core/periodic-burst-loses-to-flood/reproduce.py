"""C52: beside a flooding slice, a slice carries 99% of what static shares would.

Site b offers 2 Gbps, and 45 Gbps for 20 s of every 150 s. That fits its provisioned half of the
link. The cluster runs at 5 times real time, or at real time with --real-time.
--control uses static shares.
"""

import sys
import time
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction


def write_scenario(directory):
    directory.mkdir()
    (directory / "sites.csv").write_text("site,latitude,longitude\na,,\nb,,\nhub,,\nz,,\n")
    (directory / "links.csv").write_text(
        "source,target,capacity_gbps,latency_ms\na,hub,400,5\nb,hub,400,5\nhub,z,100,10\n"
    )
    traffic_gbps = [[100, rate_gbps] for rate_gbps in ([2] * 8 + [45] * 2 + [2] * 5) * 12]
    for name, rate_gbps, start_s, interval_s in (
        ("history", [[45, 45]] * 8, 1.7e9 - 86400, 3600.0),
        ("traffic", traffic_gbps, 1.7e9, 10.0),
    ):
        np.savez(
            directory / name,
            source=["a", "b"],
            target=["z", "z"],
            rate_gbps=np.array(rate_gbps, float),
            start_time=start_s,
            interval_s=interval_s,
        )
    (directory / "scenario.toml").write_text("format_version = 3\nslice_count = 2\ncycle_s = 300\n")


def run_test(workspace):
    write_scenario(workspace.root / "scenario")
    cycle_s = 300 if "--real-time" in sys.argv else 60
    options = [f"--cycle-seconds={cycle_s}", f"--shares={'static' if IS_CONTROL else 'dynamic'}"]
    with RingCluster(workspace, configure_options=options) as cluster:
        cluster.start_cluster()
        cluster.sleep_until_cycle(0.5)  # The first burst is not measured.
        samples = []
        while cluster.get_cycle() < 2:
            state = cluster.get_state(1, 5)
            offered_gbps = state.policies.select_rates(state.offered_gbps)
            admitted_gbps = np.minimum(offered_gbps, state.policies.rate_limit_gbps)
            samples.append((admitted_gbps.sum(), state.offered_gbps.sum()))
            time.sleep(0.1)
        if any("short of CPU time" in cluster.read_output(node) for node in cluster.nodes):
            raise HarnessError("a node logged a lack of CPU time")
    admitted_gbps, offered_gbps = np.mean(samples, axis=0)
    return bool(admitted_gbps < 0.99 * offered_gbps), (
        f"expected: b admits its mean of {offered_gbps:.2f} Gbps; "
        f"observed: {admitted_gbps:.2f} Gbps ({admitted_gbps / offered_gbps:.1%})"
    )


run_reproduction(run_test)
