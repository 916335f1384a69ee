"""One router's machine is down. The page and `status` read the same directory, which has the
logs.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent))
from harness import HOST_B, IS_CONTROL, run_test, wait_until


def test_offered_traffic(cluster):
    cluster.configure({"router-5": HOST_B})
    cluster.start_machines()
    cluster.wait_for_cycle(2.3)
    expected_gbps = cluster.read_json("status")["offered_gbps"]  # constant from cycle 1 on
    if not IS_CONTROL:
        cluster.kill_machine(HOST_B)
    cluster.wait_for_cycle(cluster.get_cycle() + 2)
    cluster.collect_logs()
    cluster.start_web()
    wait_until(lambda: cluster.fetch_page_state()["phase"] == "live", 60, "the page is live")
    cluster.wait_for_cycle(cluster.get_cycle() + 1.5)
    page_gbps = cluster.fetch_page_state()["overview"]["status"]["offered_gbps"]
    status = cluster.read_json("status")
    return abs(status["offered_gbps"] - expected_gbps) > 0.01 * expected_gbps, (
        f"expected offered_gbps {expected_gbps:.1f} (the page says {page_gbps:.1f}); observed"
        f" {status['offered_gbps']:.1f}, with unreachable_gbps {status['unreachable_gbps']}"
    )


run_test(test_offered_traffic)
