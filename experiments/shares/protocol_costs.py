"""The share protocol alone on a virtual clock: messages, changes of shares and CPU time by period.

    python -m experiments.shares.protocol_costs SCENARIO DEPLOYMENT END_S... [--fail-bundle-at S]

The scenario's faults apply. A solve takes no simulated time, and its CPU time is listed apart.
"""

import argparse
import logging
import time
from collections import Counter, defaultdict
from functools import partial
from pathlib import Path

import numpy as np
from tabulate import tabulate

from benchmarks.share_protocol import CountingEnvironment
from geltrun.lab.simulation.cluster import SimulatedCluster
from geltrun.lab.simulation.scenario_faults import ScenarioFaults
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ShareMode
from geltrun.ops.formats.scenario import read_scenario
from geltrun.storage.deployment import read_deployment


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("deployment", type=Path)
    parser.add_argument("ends_s", type=float, nargs="+", metavar="END_S")
    parser.add_argument("--fail-bundle-at", type=float, help="the largest one, in seconds")
    parser.add_argument("--round-trip-ms", type=float, help="between any two routers")
    return parser.parse_args()


def build_cluster(options: argparse.Namespace, cpu_s: Counter[str]) -> SimulatedCluster:
    def run_timed_job(*arguments: object) -> object:
        cpu_s["solver"] -= time.process_time()
        result = run_bid_job(*arguments)
        cpu_s["solver"] += time.process_time()
        return result

    scenario, deployment = read_scenario(options.scenario), read_deployment(options.deployment)
    topology, cycle_s = scenario.topology, scenario.traffic.interval_s * scenario.rows_per_cycle
    settings = ClusterSettings(share_mode=ShareMode.DYNAMIC, cycle_s=cycle_s, interval_s=cycle_s)
    environment = CountingEnvironment(topology.router_count)
    cluster = SimulatedCluster(
        scenario, deployment, settings, [], lambda _: print, environment, has_share_agents=True
    )
    network = cluster.share_network
    run_bid_job, network.run_bid_job = network.run_bid_job, run_timed_job
    if options.round_trip_ms:
        delay_s = np.full(topology.router_count, options.round_trip_ms / 2000)
        network._compute_delays = lambda _: delay_s
    if options.fail_bundle_at:
        arc = topology.compute_arc_capacity(()).argmax()
        for link in np.flatnonzero((topology.link_arcs == arc).any(axis=1)).tolist():
            fail_link = partial(cluster.link_layer.set_link_failure, link, True)
            cluster.scheduler.call_at(options.fail_bundle_at, fail_link)
    ScenarioFaults(cluster).schedule_faults()
    return cluster


def main() -> None:
    logging.disable()
    options, cpu_s, units, rows = parse_options(), Counter(), defaultdict(bytes), []
    cluster = build_cluster(options, cpu_s)
    cluster.start_nodes()
    environment, changes = cluster.environment, cluster.share_network.changes
    for end_s in options.ends_s:
        start_cpu_s, times_s = time.process_time(), []
        cluster.scheduler.run_until(end_s)
        for change in changes:
            if units[change.site] != change.shares.granted_units:
                units[change.site] = change.shares.granted_units
                times_s.append(change.time_s)
        message_count, byte_count = environment.sent.sum(axis=0)
        rows.append(
            {
                "until s": end_s,
                "messages": message_count,
                "MB": byte_count / 1e6,
                "changes per router": len(times_s) / len(units),
                "last change s": max(times_s, default=None),
                "solver CPU s": cpu_s["solver"],
                "other CPU s": time.process_time() - start_cpu_s - cpu_s.pop("solver", 0),
            }
        )
        changes.clear()
        environment.sent[:] = 0
    print(tabulate(rows, "keys", "github", floatfmt=".2f"))


if __name__ == "__main__":
    main()
