"""B5: a cycle carries 95% of what fits, also if TCP must retransmit a few control packets.

Two pairs of sites are joined by two links with a one-way latency of 100 ms, and the constant
traffic needs both. The network between the nodes has that latency, and drops 3% of its packets.
No link or node fails. --control has the latency without the packet loss. It needs root.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import numpy as np

from geltrun.storage.deployment import read_network
from harness.generated_cluster import GeneratedCluster
from harness.workspace import IS_CONTROL, run_reproduction

LATENCY_MS = 100
LOSS_PROBABILITY = 0.03
CYCLE_S = 300
PAIR_GBPS = 80
LINKS = [(0, 1, 2), (2, 3, 2), (0, 2, LATENCY_MS), (1, 3, LATENCY_MS)]
PAIRS = [(0, 2), (1, 3)]


def write_scenario(directory):
    directory.mkdir()
    rows = [f"site{site},," for site in range(4)]
    (directory / "sites.csv").write_text("\n".join(["site,latitude,longitude", *rows]))
    rows = [f"site{source},site{target},100,{latency_ms}" for source, target, latency_ms in LINKS]
    header = "source,target,capacity_gbps,latency_ms"
    (directory / "links.csv").write_text("\n".join([header, *rows]))
    for name, start_time in ("history", 0.0), ("traffic", 86400.0):
        np.savez(
            directory / f"{name}.npz",
            source=np.array([f"site{source}" for source, _ in PAIRS]),
            target=np.array([f"site{target}" for _, target in PAIRS]),
            rate_gbps=np.full((12, len(PAIRS)), float(PAIR_GBPS)),
            start_time=1.7e9 + start_time,
            interval_s=float(CYCLE_S),
        )
    (directory / "scenario.toml").write_text("format_version = 3\nslice_count = 2\n")


def count_admitted_gigabits(cluster):
    states = cluster.read_router_states(timeout_s=2.0)
    return 8e-9 * sum(int(states[source].admitted_byte_count.sum()) for source, _ in PAIRS)


def reproduce(workspace):
    write_scenario(workspace.root / "scenario")
    options = "--workers=1", "--training-samples=20"
    workspace.run_geltrun("provision", "scenario", "deployment", *options)
    network = read_network(workspace.root / "deployment")
    with GeneratedCluster(workspace, network, has_namespaces=True) as cluster:
        cluster.configure(25)
        cluster.enable_latency(0.0 if IS_CONTROL else LOSS_PROBABILITY)
        cluster.start_nodes()
        cluster.sleep_until(10)
        lost_gigabits, previous = 0.0, count_admitted_gigabits(cluster)
        offered_gbps = PAIR_GBPS * len(PAIRS)
        for offset_s in range(20, CYCLE_S + 1, 10):
            cluster.sleep_until(offset_s)
            gigabits = count_admitted_gigabits(cluster)
            admitted_gbps, previous = (gigabits - previous) / 10, gigabits
            lost_gigabits += 10 * (offered_gbps - admitted_gbps)
            print(f"{offset_s} s: {admitted_gbps:.0f} of {offered_gbps} Gbps", flush=True)
        for node in cluster.routers:
            log = cluster.read_output(node)
            print(f"{node}: {log.count('LinkStatusChanged')} changes of a link's status")
            if "short of CPU time" in log:
                print(f"{node} was short of CPU time")
    # The first 10 s count as lossless.
    ratio = 1 - lost_gigabits / (offered_gbps * CYCLE_S)
    return ratio < 0.95, f"expected: cycle 0 carries at least 95%; observed: at most {ratio:.1%}"


run_reproduction(reproduce)
