"""A router's counters of sent bytes exclude a pause in which it forwarded nothing.

With --control the router is not paused.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import BYTES_PER_GIGABIT, IS_CONTROL, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
RATE_GBPS, PAUSE_S = 40.0, 20


def check_promise(workspace):
    cluster = MonitoredCluster(workspace, LINKS, [{("a", "b"): RATE_GBPS}] * 10)
    cluster.start_nodes()
    cluster.wait_for_plans()
    cluster.sleep_until(5)

    def fetch_sent_gigabits():
        metrics = cluster.fetch_metrics("router-0")
        sent_bytes = sum(value for key, value in metrics.items() if "link_sent_bytes" in key)
        return sent_bytes / BYTES_PER_GIGABIT

    start_gigabits, sampled_at_s, delivered_gigabits = fetch_sent_gigabits(), time.time(), 0.0
    if not IS_CONTROL:
        cluster.processes["router-0"].send_signal(signal.SIGSTOP)
    for step in range(10 * (PAUSE_S + 3)):
        if step == 10 * PAUSE_S:
            cluster.processes["router-0"].send_signal(signal.SIGCONT)
        time.sleep(0.1)
        byte_rate = cluster.fetch_metrics("router-1")["geltrun_router_delivered_bytes_per_second"]
        previous_s, sampled_at_s = sampled_at_s, time.time()
        delivered_gigabits += byte_rate / BYTES_PER_GIGABIT * (sampled_at_s - previous_s)
    sent_gigabits = fetch_sent_gigabits() - start_gigabits
    return sent_gigabits > delivered_gigabits + 5 * RATE_GBPS, (
        f"the neighbour received {delivered_gigabits:.0f} Gb; observed {sent_gigabits:.0f} Gb in"
        " geltrun_link_sent_bytes_total"
    )


run_reproduction(check_promise)
