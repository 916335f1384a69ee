"""One router's machine is down. The page and `status` read the same directory, which has the
logs.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.machine_cluster import HOST_B, MachineCluster
from harness.workspace import IS_CONTROL, require_condition, run_reproduction


def test_offered_traffic(cluster):
    cluster.configure({"router-5": HOST_B})
    cluster.start_machines()
    cluster.sleep_until_cycle(2.3)
    expected_gbps = cluster.read_json("status")["offered_gbps"]  # constant from cycle 1 on
    if not IS_CONTROL:
        cluster.kill_machine(HOST_B)
    cluster.sleep_until_cycle(cluster.get_cycle() + 2)
    cluster.collect_logs()
    cluster.start_web()
    require_condition(lambda: cluster.fetch_page_state()["phase"] == "live", 60, "the page is live")
    cluster.sleep_until_cycle(cluster.get_cycle() + 1.5)
    page_gbps = cluster.fetch_page_state()["overview"]["status"]["offered_gbps"]
    status = cluster.read_json("status")
    return abs(status["offered_gbps"] - expected_gbps) > 0.01 * expected_gbps, (
        f"expected offered_gbps {expected_gbps:.1f} (the page says {page_gbps:.1f}); observed"
        f" {status['offered_gbps']:.1f}, with unreachable_gbps {status['unreachable_gbps']}"
    )


run_reproduction(test_offered_traffic, MachineCluster)
