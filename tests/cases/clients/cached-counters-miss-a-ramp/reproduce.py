"""Plans follow a gradual shift of traffic if a driver refreshes its counters every 4 s.

With --control it refreshes them every 5 s, which divides the controller's read interval.
"""

import sys
from itertools import pairwise
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from clients import polling_device
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import BYTES_PER_GIGABIT, IS_CONTROL, print_log, run_reproduction

TOTAL_GBPS, RAMP_GBPS, RAMP_S, END_S = 80, (5, 75), (60, 200), 220


def compute_rates(elapsed_s):
    """Return the Gbps from sites a and b to c, which share one link of 100 Gbps."""
    rate_gbps = float(np.interp(elapsed_s, RAMP_S, RAMP_GBPS))
    return rate_gbps, TOTAL_GBPS - rate_gbps


def check_promise(workspace):
    cluster = MonitoredCluster(
        workspace,
        [("a", "b", 100), ("b", "c", 100)],
        [dict(zip([("a", "c"), ("b", "c")], compute_rates(0), strict=True))] * 4,
        cycle_s=300,
        options=["--gnmi-reads"],
        has_replayers=False,
    )
    spans_s = pairwise([-1e9, *range(RAMP_S[0], RAMP_S[1] + 1, 2), 1e9])
    polling_device.start_devices(
        cluster,
        traffic=[(*s, site, 2, compute_rates(s[0])[site]) for s in spans_s for site in (0, 1)],
        refresh_interval_s=5 if IS_CONTROL else 4,
        update_interval_s=0,
    )
    byte_counts = []
    for elapsed_s in range(RAMP_S[0], END_S + 1, 20):
        cluster.sleep_until(elapsed_s)
        byte_counts.append(cluster.fetch_byte_counts()[1])
    fractions = np.diff(byte_counts) / (20 * TOTAL_GBPS * BYTES_PER_GIGABIT)
    print_log("admitted of offered, per 20 s:", fractions.round(2))
    cycle_fraction = 1 - (1 - fractions).sum() * 20 / 300
    return (
        cycle_fraction < 0.95,
        f"expected 95% of the cycle's traffic; observed at most {cycle_fraction:.1%}",
    )


run_reproduction(check_promise)
