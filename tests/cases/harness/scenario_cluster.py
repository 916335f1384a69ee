"""A cluster on a scenario that the case has written, and measurements of its throughput."""

import json
import signal
import sys
import time

import numpy as np

from geltrun.storage.deployment import read_network
from harness.cluster import Cluster, compute_policy_gbps, list_routers
from harness.scenario_files import write_rates, write_sites, write_table
from harness.workspace import HarnessError

IS_REAL_TIME = "--real-time" in sys.argv


def write_scenario(directory, links, traffic, history=None, interval_s=300.0, settings=""):
    """``links`` has (source, target, capacity_gbps, latency_ms[, reverse_capacity_gbps]).

    ``traffic`` maps (source, target[, class]) to its Gbps per row. ``history`` maps the same keys
    to one rate; it defaults to the first row of ``traffic``.
    """
    write_sites(directory, sorted({site for link in links for site in link[:2]}))
    header = "source,target,capacity_gbps,latency_ms,reverse_capacity_gbps"
    write_table(directory / "links.csv", header, [(*link, link[2])[:5] for link in links])
    if history is None:
        history = {demand: rates[0] for demand, rates in traffic.items()}
    write_rates(
        directory / "traffic", traffic, np.array(list(traffic.values())).T, 1.7e9, interval_s
    )
    write_rates(directory / "history", history, [list(history.values())] * 8, 1.7e9 - 86400, 3600)
    (directory / "scenario.toml").write_text("format_version = 3\n" + settings)


class ScenarioCluster(Cluster):
    """It provisions the workspace's scenario, unless the workspace has a deployment."""

    def __init__(self, workspace, cycle_s=None, start_delay_s=12, options=()):
        super().__init__(workspace)
        if not (self.root / "deployment").exists():
            self.run_geltrun("provision", "scenario", "deployment", "--workers=1")
        self.network = read_network(self.root / "deployment")
        self.topology, self.site_slice = self.network.topology, self.network.site_slice
        self.nodes = list_routers(self.topology.site_count)
        for index in range(self.network.slice_count):
            self.nodes += [f"replayer-{index}", f"controller-{index}"]
        self.write_inventory(self.nodes, data_parent="nodes")
        self.run_configure(start_delay_s, cycle_s, options)

    def require_enough_cpu(self):
        for node in self.nodes:
            if "short of CPU time" in self.read_output(node):
                raise HarnessError(f"{node} logged a lack of CPU time")


def measure_cycles(cluster, first_cycle, end_cycle, measure_states):
    """Return, for each cycle, the mean of ``measure_states(states)`` over 200 reads."""
    means = []
    for cycle in range(first_cycle, end_cycle):
        samples = []
        for index in range(200):
            cluster.sleep_until_cycle(cycle + (index + 0.5) / 200)
            samples.append(measure_states(cluster.get_states(2.0)))
        means.append(np.mean(samples, axis=0))
    return np.array(means)


def check_bottleneck_throughput(workspace, capacity_gbps, first_cycle, end_cycle, cycle_s):
    """Check B5 where each pair has one path, and all pairs cross one arc of ``capacity_gbps``.

    A central solver without rate limits then delivers min(offered, capacity) for any estimate.
    Admitted traffic is an upper bound of what the cluster delivers.
    """

    def measure_states(states):
        offered_gbps = sum(state.offered_gbps.sum() for state in states)
        admitted_gbps = sum(compute_policy_gbps(state).sum() for state in states)
        return admitted_gbps, min(offered_gbps, capacity_gbps)

    with ScenarioCluster(workspace, None if IS_REAL_TIME else cycle_s, start_delay_s=20) as cluster:
        cluster.start_nodes()
        means = measure_cycles(cluster, first_cycle, end_cycle, measure_states)
        cluster.require_enough_cpu()
    return _judge_throughput(*means.T, first_cycle, end_cycle)


def check_central_throughput(cluster, first_cycle, end_cycle):
    """Check B5 by the polled admitted traffic and the central baseline of ``geltrun report``."""

    def measure_states(states):
        return sum(compute_policy_gbps(state).sum() for state in states)

    admitted_gbps = measure_cycles(cluster, first_cycle, end_cycle, measure_states)
    time.sleep(7)  # The logs are complete only up to each router's last heartbeat.
    cluster.require_enough_cpu()
    for node in list(cluster.processes):
        cluster.kill_node(node, signal.SIGTERM)
    cluster.run_geltrun("report", cluster.directory, "--workers=1", check=False, timeout_s=None)
    cycles = json.loads((cluster.directory / "report.json").read_text())["cycles"]
    central_gbps = [cycles[cycle]["central_gbps"] for cycle in range(first_cycle, end_cycle)]
    return _judge_throughput(admitted_gbps, central_gbps, first_cycle, end_cycle)


def _judge_throughput(admitted_gbps, central_gbps, first_cycle, end_cycle):
    observed = ", ".join(
        f"{admitted:.1f} of {central:.1f} Gbps ({admitted / central:.1%})"
        for admitted, central in zip(admitted_gbps, central_gbps, strict=True)
    )
    return bool((admitted_gbps / central_gbps).min() < 0.95), (
        f"expected: at least 95% of central in cycles {first_cycle} to {end_cycle - 1}; "
        f"observed: {observed}"
    )
