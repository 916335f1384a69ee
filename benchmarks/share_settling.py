"""Seconds from the failure of a large bundle to the last change of any router's shares.

Only the share protocol is simulated, with latencies that are scaled to the given longest round
trip. Each job of a relay takes the CPU time that it needs on this machine.
"""

import argparse
import time
from collections.abc import Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path
from unittest import mock

import numpy as np
from tabulate import tabulate

from benchmarks.workloads import build_workload
from geltrun.lab.simulation.cluster import SimulatedCluster
from geltrun.lab.simulation.environment import Environment
from geltrun.lab.simulation.share_network import ShareNetwork, TransitShareSpeaker
from geltrun.model.deployment import Deployment
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ShareMode
from geltrun.storage.deployment import read_deployment
from geltrun.te.latency import compute_sample_latency
from geltrun.te.shares.worker import load_kernels

# The first failure, the time between two, and how long each is observed: until the next reading.
START_S, INTERVAL_S, DURATION_S = 24.0, 10.0, 7.0


def scale_latency(deployment: Deployment, round_trip_ms: float) -> Deployment:
    topology = deployment.network.topology
    factor = round_trip_ms / (2 * compute_sample_latency(topology).max())
    topology = replace(topology, link_latency_ms=factor * topology.link_latency_ms)
    return replace(deployment, network=replace(deployment.network, topology=topology))


def measure_failures(name: str, seed: int, deployment: Deployment, count: int) -> dict[str, str]:
    def run_timed_job(network, site, job):
        start_s = time.process_time()
        result = run_job(network, site, job)
        durations_s.append(time.process_time() - start_s)
        return result and result._replace(cpu_s=durations_s[-1])

    def receive_late_bid(speaker, agent, result):
        delay_s = result.cpu_s if result else 0.0
        cluster.scheduler.call_later(delay_s, partial(receive_bid, speaker, agent, result))

    run_job, receive_bid = ShareNetwork.run_bid_job, TransitShareSpeaker._receive_bid
    topology, settings = deployment.network.topology, ClusterSettings(share_mode=ShareMode.DYNAMIC)
    scenario = build_workload(name, seed, 1, deployment.network.router_slice)
    scenario = replace(scenario, topology=topology)
    cluster = SimulatedCluster(
        scenario, deployment, settings, [], lambda _: print, Environment(), has_share_agents=True
    )
    bundles = np.argsort(-topology.compute_arc_capacity()[::2], kind="stable")[:count]
    durations_s, settled_s = [], []
    with (
        mock.patch.object(ShareNetwork, "run_bid_job", run_timed_job),
        mock.patch.object(TransitShareSpeaker, "_receive_bid", receive_late_bid),
    ):
        cluster.start_nodes()
        for index, bundle in enumerate(bundles):
            cluster.scheduler.run_until(failed_at_s := START_S + index * INTERVAL_S)
            durations_s[:] = durations_s * bool(index)
            for link in np.flatnonzero(topology.link_bundle == bundle).tolist():
                cluster.link_layer.set_link_failure(link, True)
            cluster.scheduler.run_until(failed_at_s + DURATION_S)
            settled_s.append(max(cluster.share_network.changes[-1].time_s - failed_at_s, 0.0))
    return {
        "workload": name,
        "longest job, s": f"{max(durations_s):.2f}",
        "final shares after, s": ", ".join(f"{each:.2f}" for each in settled_s),
    }


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("deployment", type=Path)
    parser.add_argument("--workloads", nargs="+", default=["peak", "peak-1.3"])
    parser.add_argument("--seed", type=int, default=101, help="that of the deployment")
    parser.add_argument("--failures", type=int, default=5, help="of the largest bundles, in turn")
    parser.add_argument("--round-trip-ms", type=float, default=150.0)
    arguments = parser.parse_args(argv)
    load_kernels()
    deployment = scale_latency(read_deployment(arguments.deployment), arguments.round_trip_ms)
    inputs = arguments.seed, deployment, arguments.failures
    rows = [measure_failures(name, *inputs) for name in arguments.workloads]
    print(tabulate(rows, "keys", "github", disable_numparse=True))


if __name__ == "__main__":
    main()
