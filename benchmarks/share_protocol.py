"""The share protocol's messages and bytes in a simulation, and its exhaustive check."""

import argparse
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from tabulate import tabulate

from benchmarks.workloads import build_workload
from checking.share_exploration import explore_transfers
from geltrun.lab.simulation.cluster import SimulatedCluster
from geltrun.lab.simulation.environment import Environment
from geltrun.lab.simulation.scenario_faults import ScenarioFaults
from geltrun.model.deployment import Deployment
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ShareMessage, ShareMode
from geltrun.protocols.rpc.share_codec import ShareEncoder
from geltrun.storage.deployment import read_deployment

CYCLE_COUNT = 2


class CountingEnvironment(Environment):
    def __init__(self, site_count: int) -> None:
        self.sent = np.zeros((site_count, 2))  # messages and bytes
        self._encoders: dict[tuple[int, int], ShareEncoder] = defaultdict(ShareEncoder)

    def draw_share_delays(self, receiver: int, message: ShareMessage) -> tuple[float, ...]:
        content = self._encoders[message.sender, receiver].encode_message(message)
        self.sent[message.sender] += 1, len(content)
        return (0.0,)


def measure_messages(name: str, seed: int, deployment: Deployment) -> dict[str, str]:
    scenario = build_workload(name, seed, CYCLE_COUNT, deployment.network.router_slice)
    environment = CountingEnvironment(scenario.topology.router_count)
    settings = ClusterSettings(share_mode=ShareMode.DYNAMIC)
    cluster = SimulatedCluster(
        scenario, deployment, settings, [], lambda _: print, environment, has_share_agents=True
    )
    ScenarioFaults(cluster).schedule_faults()
    cluster.start_nodes()
    cluster.scheduler.run_until(settings.get_cycle_start(CYCLE_COUNT))
    message_rate, kilobit_rate = (environment.sent * [1, 0.008] / cluster.scheduler.now_s).T
    return {
        "workload": name,
        "messages/s, all routers": f"{message_rate.sum():.0f}",
        "kbit/s, all routers": f"{kilobit_rate.sum():,.0f}",
        "kbit/s, median router": f"{np.median(kilobit_rate):.1f}",
        "kbit/s, busiest relay": f"{kilobit_rate.max():,.0f}",
    }


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("deployment", type=Path)
    parser.add_argument("--workloads", nargs="+", default=["peak", "fluctuation", "on-off-1.3"])
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--depth", type=int, default=5, help="actions of the exhaustive check")
    arguments = parser.parse_args(argv)
    deployment = read_deployment(arguments.deployment)
    rows = [measure_messages(name, arguments.seed, deployment) for name in arguments.workloads]
    print(tabulate(rows, "keys", "github", disable_numparse=True), flush=True)
    state_count, violation = explore_transfers(arguments.depth)
    print(f"\n{state_count:,} states within {arguments.depth} actions; violation: {violation}")


if __name__ == "__main__":
    main()
