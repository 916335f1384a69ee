"""The throughput verdict of a cluster with a driver agrees with its routers' counters.

Two headends take turns on one link. With --bursts, one pair's bursts exceed that link instead, and
the driver reports deliveries. With --control each pair has its mean rate all the time.
"""

import itertools
import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from clients import device_driver
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, HarnessError, print_log, run_reproduction

HAS_BURSTS = "--bursts" in sys.argv
CYCLE_S, CYCLE_COUNT = (60, 2) if HAS_BURSTS else (20, 3)
LINKS = [("a", "m", 200), ("b", "m", 200), ("m", "z", 100)]
# Site indexes. The forecast has each pair's mean rate.
PAIRS = [(0, 3)] if HAS_BURSTS else [(0, 3), (1, 3)]
RATE_GBPS, TURN_S = (180.0, 30) if HAS_BURSTS else (90.0, 2)
# What a central solver carries: at any instant one pair has traffic, and the link has 100 Gbps.
CARRIED_FRACTION = 1.0 if IS_CONTROL else min(100 / RATE_GBPS, 1.0)


def check_promise(workspace):
    forecast = {("abmz"[source], "abmz"[target]): RATE_GBPS / 2 for source, target in PAIRS}
    cluster = MonitoredCluster(
        workspace,
        LINKS,
        [forecast] * 10,
        cycle_s=CYCLE_S,
        options=["--gnmi-reads"],
        start_delay_s=35,
    )
    traffic = [
        (turn * TURN_S, (turn + 1) * TURN_S, *pair, RATE_GBPS)
        for index, pair in enumerate(PAIRS)
        for turn in range(index - 30, 60, 2)
    ]
    if IS_CONTROL:
        traffic = [(-1000, 1000, *pair, RATE_GBPS / 2) for pair in PAIRS]
    device_driver.start_devices(cluster, traffic=traffic, has_deliveries=HAS_BURSTS)
    if time.time() > cluster.epoch_s + 3:
        raise HarnessError("the first plans came over 3 s into cycle 0")
    counts = []
    for cycle in range(CYCLE_COUNT + 1):
        cluster.sleep_until(cycle * CYCLE_S)
        counts.append(cluster.fetch_byte_counts())
    increments = (last - first for first, last in itertools.pairwise(counts))
    offered, admitted = min(increments, key=lambda each: each[1] / each[0])
    cluster.sleep_until(CYCLE_COUNT * CYCLE_S + 8)
    output = workspace.run_geltrun("verify", "cluster", check=False).stdout
    print_log(output)
    verdict = re.search(r"^throughput +(\w+) +(.*)", output, re.MULTILINE)
    ratio = admitted / (CARRIED_FRACTION * offered)
    expected = "held" if ratio >= 0.95 else "violated"
    return verdict[1] not in (expected, "not_exercised"), (
        f"the routers admitted {ratio:.1%} of the optimum at worst, so expected {expected};"
        f" observed {verdict[1]}: {verdict[2]}"
    )


run_reproduction(check_promise)
