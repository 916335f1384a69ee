"""A constant demand is estimated correctly if both a device and its driver cache the counters.

The device updates them every 4 s, or with --control continuously. The driver polls every 5 s.
"""

import sys
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from clients import polling_device
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import BYTES_PER_GIGABIT, IS_CONTROL, print_log, run_reproduction

RATES_GBPS = 60, 38  # from sites a and b to c, over one link of 100 Gbps
METRIC = "geltrun_controller_estimated_demand_bytes_per_second"


def check_promise(workspace):
    cluster = MonitoredCluster(
        workspace,
        [("a", "b", 100), ("b", "c", 100)],
        [dict(zip([("a", "c"), ("b", "c")], RATES_GBPS, strict=True))] * 4,
        cycle_s=300,
        options=["--gnmi-reads"],
        has_replayers=False,
    )
    polling_device.start_devices(
        cluster,
        traffic=[(-1e9, 1e9, site, 2, gbps) for site, gbps in enumerate(RATES_GBPS)],
        refresh_interval_s=5,
        update_interval_s=0 if IS_CONTROL else 4,
    )
    rates_gbps = []
    for elapsed_s in range(65, 250, 10):
        cluster.sleep_until(elapsed_s)
        rates_gbps.append(cluster.fetch_metrics("controller-0")[METRIC] / BYTES_PER_GIGABIT)
    print_log(np.round(rates_gbps, 1))
    error = np.abs(np.array(rates_gbps) / sum(RATES_GBPS) - 1).mean()
    return error > 0.1, f"expected {sum(RATES_GBPS)} Gbps; observed a mean error of {error:.1%}"


run_reproduction(check_promise)
