"""Replans per slice when the easternmost quarter of the sites returns from a partition or outage.

The traffic is one peak matrix. A replan is any rollout, complete or abandoned.
"""

import argparse
import itertools
import tempfile
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

import numpy as np
from joblib import Parallel, delayed
from tabulate import tabulate

from benchmarks.designs import Design
from benchmarks.workloads import CUT_OFFSET_S, build_workload, get_provisioning_workload
from geltrun.model.events import RolloutFinished
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RunDirectory

FAULTS = "none", "partition", "outage"
HEAL_CYCLE = 2
WINDOW_S = 30.0


def build_scenario(workload: str, seed: int, fault: str, offset_s: float) -> Scenario:
    scenario = build_workload(workload, seed, 1)
    topology = scenario.topology
    is_east = topology.longitude > np.quantile(topology.longitude, 0.75)
    is_crossing = is_east[topology.link_source] != is_east[topology.link_target]
    kind, is_target = {
        "none": (FaultKind.LINK_DOWN, []),
        "partition": (FaultKind.LINK_DOWN, is_crossing),
        "outage": (FaultKind.ROUTER_RESTART, is_east),
    }[fault]
    targets = np.flatnonzero(is_target).tolist()
    faults = tuple(Fault(kind, target, 1, HEAL_CYCLE, offset_s=offset_s) for target in targets)
    rate_gbps = scenario.traffic.rate_gbps[:1].repeat(HEAL_CYCLE + 1, axis=0)
    return replace(scenario, traffic=replace(scenario.traffic, rate_gbps=rate_gbps), faults=faults)


def list_triggers(directory: RunDirectory, slice_index: int, since_s: float) -> list[str]:
    path = directory.get_event_log_path(NodeId(Role.CONTROLLER, slice_index))
    rollouts = read_events(path, [RolloutFinished])
    return [each.trigger for each in rollouts if 0 <= each.planned_at_s - since_s < WINDOW_S]


def count_replans(
    workload: str, fault: str, deployment: Path, arguments: argparse.Namespace
) -> dict[str, str]:
    scenario = build_scenario(workload, arguments.seed, fault, arguments.offset)
    heal_s = HEAL_CYCLE * scenario.cycle_s + arguments.offset
    with Design.from_arguments(arguments).simulate_scenario(scenario, deployment) as directory:
        slices = [list_triggers(directory, index, heal_s) for index in range(scenario.slice_count)]
    columns = {
        f"replans in {WINDOW_S:.0f} s, mean (worst)": [len(triggers) for triggers in slices],
        "triggered by link state": [triggers.count("link_state") for triggers in slices],
    }
    return {"workload": workload, "fault": fault} | {
        name: f"{np.mean(counts):.1f} ({max(counts)})" for name, counts in columns.items()
    }


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("workloads", nargs="*", default=["peak", "longhaul"])
    add("--seed", type=int, default=101)
    add("--offset", type=float, default=CUT_OFFSET_S, help="seconds into the cycle; 0 for 0.2.0")
    Design.add_arguments(parser)
    arguments = parser.parse_args(argv)
    design, deployments = Design.from_arguments(arguments), {}
    with tempfile.TemporaryDirectory(prefix="geltrun-benchmark-") as root:
        for workload in arguments.workloads:
            name = get_provisioning_workload(workload)
            deployments[workload] = Path(arguments.deployments or root, f"{name}-{arguments.seed}")
            design.provision_scenario(build_workload(name, arguments.seed), deployments[workload])
        rows = Parallel(arguments.jobs, batch_size=1)(
            delayed(count_replans)(workload, fault, deployments[workload], arguments)
            for workload, fault in itertools.product(arguments.workloads, FAULTS)
        )
    print(tabulate(rows, "keys", "github", disable_numparse=True))


if __name__ == "__main__":
    main()
