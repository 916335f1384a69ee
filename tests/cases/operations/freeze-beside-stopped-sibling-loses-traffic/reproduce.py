"""A freeze that the guard accepts beside a stopped router loses no traffic after its return (O4).

Router a1 is killed, its slice is frozen, and a1 starts. --control freezes before the kill.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from geltrun.storage.deployment import read_network
from harness.cluster import compute_admitted_gbps
from harness.four_site_cluster import TOTAL_GBPS, RouterCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction


def reproduce_bug(workspace):
    def freeze_slice():
        index = read_network(workspace.root / "deployment").router_slice[0]
        arguments = "freeze", "cluster", f"--slice={index}"
        result = workspace.run_geltrun(*arguments, expected_statuses=(0, 2))
        print_log(result.stdout, result.stderr)

    def measure_admitted_gbps():
        rates_gbps = [round(compute_admitted_gbps(each), 1) for each in cluster.get_states(2.0)]
        print_log("admitted Gbps by router:", rates_gbps)
        return sum(rates_gbps)

    with RouterCluster(workspace) as cluster:
        cluster.start_nodes()
        cluster.wait_for_traffic()
        if IS_CONTROL:
            freeze_slice()
        cluster.kill_node("router-0")
        time.sleep(8)
        if not IS_CONTROL:
            freeze_slice()
        cluster.start_node("router-0")
        time.sleep(20)
        admitted_gbps = max(time.sleep(2) or measure_admitted_gbps() for _ in range(10))
    return (
        admitted_gbps < 0.99 * TOTAL_GBPS,
        f"a refusal, or 99% of the {TOTAL_GBPS:.0f} Gbps after the router's return",
        f"at most {admitted_gbps:.1f} Gbps from 20 to 40 s after its start",
    )


run_reproduction(reproduce_bug)
