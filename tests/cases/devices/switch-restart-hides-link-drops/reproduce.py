"""geltrun_link_dropped_bytes_total counts a link's drops after its switch restarts. It needs root.

--control does not restart the switch.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.switch_cluster import SwitchCluster
from harness.workspace import (
    BYTES_PER_GIGABIT,
    IS_CONTROL,
    HarnessError,
    run_program,
    run_reproduction,
)

LINKS = [("a", "b", 100), ("b", "c", 100)]
OFFERED_GBPS, DURATION_S = 80.0, 10
METRIC = 'geltrun_link_dropped_bytes_total{neighbour="b"}'


def check_promise(workspace):
    cluster = SwitchCluster(workspace, LINKS, {("a", "b"): OFFERED_GBPS})
    stream = cluster.add_stream("a", "b", OFFERED_GBPS)
    cluster.start_nodes()
    cluster.wait_for_plans()
    time.sleep(20)
    if not IS_CONTROL:
        cluster.network.restart_switch(0)
    time.sleep(5)
    # The link's queue now drops half of the traffic, as if the circuit had lost capacity.
    namespace = f"--net={cluster.get_switch_directory(0)}/namespace"
    queue = "replace dev bundle0 root handle 2: tbf rate 1600kbit burst 5000 limit 20000"
    run_program("nsenter", namespace, "tc", "qdisc", *queue.split())
    time.sleep(3)

    first_count, start_s = cluster.fetch_metrics("router-0")[METRIC], time.time()
    time.sleep(DURATION_S)
    byte_count = cluster.fetch_metrics("router-0")[METRIC] - first_count
    time.sleep(1)
    lost_gbps = OFFERED_GBPS * (
        1 - stream.compute_delivered_fraction(start_s, start_s + DURATION_S)
    )
    if not 30 < lost_gbps < 50:
        raise HarnessError(f"the link drops {lost_gbps:.0f} Gbps; expected 40")
    reported_gbps = byte_count / BYTES_PER_GIGABIT / DURATION_S
    return (
        reported_gbps < lost_gbps / 2,
        f"the {lost_gbps:.0f} Gbps that the link drops",
        f"the metric has {reported_gbps:.0f} Gbps",
    )


run_reproduction(check_promise)
