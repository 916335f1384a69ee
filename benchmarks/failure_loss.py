"""Avoidable loss and repair time when the busiest bundles, sites and shared-risk groups fail.

The traffic is one peak matrix. Each failure starts in mid-cycle, lasts one cycle, and is followed
by one cycle of recovery. With the controllers down, all are paused for as long as the failure.
"""

import argparse
import itertools
import json
import math
import sys
import tempfile
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import asdict, dataclass, replace
from pathlib import Path

import numpy as np
from joblib import Parallel, delayed
from tabulate import tabulate

from benchmarks.designs import Design
from benchmarks.workloads import CUT_OFFSET_S, build_workload, get_provisioning_workload
from geltrun.lab.evaluation.report import EvaluationOptions, compute_report
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.solver.throughput import maximize_throughput

KINDS = "bundle", "site", "group"
FAILURES_PER_RUN = 5


@dataclass(frozen=True)
class Run:
    workload: str
    seed: int
    kind: str
    controllers: str
    targets: dict[str, tuple[int, ...]]  # the links or the site, by name

    def build_scenario(self, offset_s: float) -> Scenario:
        scenario = build_workload(self.workload, self.seed, 1)
        rate_gbps = scenario.traffic.rate_gbps[:1].repeat(2 * len(self.targets) + 1, axis=0)
        kind = FaultKind.ROUTER_RESTART if self.kind == "site" else FaultKind.LINK_DOWN
        paused_slices = range(scenario.slice_count if self.controllers == "down" else 0)
        faults = tuple(
            Fault(fault_kind, index, 2 * number + 1, 2 * number + 2, offset_s=offset_s)
            for number, targets in enumerate(self.targets.values())
            for fault_kind, indexes in (
                (FaultKind.CONTROLLER_PAUSE, paused_slices),
                (kind, targets),
            )
            for index in indexes
        )
        traffic = replace(scenario.traffic, rate_gbps=rate_gbps)
        return replace(scenario, traffic=traffic, faults=faults)

    def measure_failures(self, design: Design, deployment: Path, offset_s: float) -> list[dict]:
        options = EvaluationOptions(breakdown_cycle_count=0, worker_count=design.worker_count)
        with design.simulate_scenario(self.build_scenario(offset_s), deployment) as directory:
            report = compute_report(directory, write_trace=False, options=options)
        failures = [each for each in report.network_events if each.changes[0].startswith("fail")]
        case = {key: value for key, value in vars(self).items() if key != "targets"}
        print(*case.values(), report.promises["overload"].detail, sep=" | ", file=sys.stderr)
        return [
            case | asdict(failure) | {"changes": name, "max_utilization": report.max_utilization}
            for name, failure in zip(self.targets, failures, strict=True)
        ]


def rank_targets(scenario: Scenario, kind: str) -> list[tuple[str, tuple[int, ...]]]:
    """Order by load under the optimal routing, which depends on no design."""
    topology, demands = scenario.topology, scenario.traffic.get_demands(0)
    solution = maximize_throughput(topology, topology.compute_arc_capacity(), demands)
    load_gbps = solution.paths.compute_arc_load(solution.flow_gbps, topology.arc_count)
    names, link_bundle = topology.site_names, topology.link_bundle
    if kind == "site":
        target_gbps = np.bincount(topology.arc_tail, load_gbps, topology.site_count)
        targets = {name: (site,) for site, name in enumerate(names)}
    else:
        target_gbps = (load_gbps.reshape(-1, 2).sum(axis=1) / np.bincount(link_bundle))[link_bundle]
        ends = enumerate(topology.arc_tail.reshape(-1, 2))
        bundles = {
            f"{names[tail]}-{names[head]}": tuple(np.flatnonzero(link_bundle == bundle).tolist())
            for bundle, (tail, head) in ends
        }
        targets = bundles if kind == "bundle" else topology.group_links
    return sorted(targets.items(), key=lambda item: -target_gbps[list(item[1])].sum())


def list_runs(arguments: argparse.Namespace) -> list[Run]:
    runs = []
    for workload, kind in itertools.product(arguments.workloads, arguments.kinds):
        targets = rank_targets(build_workload(workload, arguments.seed, 1), kind)[: arguments.count]
        runs += [
            Run(workload, arguments.seed, kind, state, dict(targets[i : i + FAILURES_PER_RUN]))
            for state in arguments.controllers
            for i in range(0, len(targets), FAILURES_PER_RUN)
        ]
    shard, shard_count = arguments.shard
    return runs[shard::shard_count]


def measure_runs(runs: list[Run], arguments: argparse.Namespace, root: Path) -> list[dict]:
    design, deployments = Design.from_arguments(arguments), {}
    for workload in dict.fromkeys(run.workload for run in runs):
        name = get_provisioning_workload(workload)
        deployments[workload] = root / f"{name}-{arguments.seed}"
        design.provision_scenario(build_workload(name, arguments.seed), deployments[workload])
    results = Parallel(arguments.jobs, batch_size=1)(
        delayed(run.measure_failures)(design, deployments[run.workload], arguments.offset)
        for run in runs
    )
    return list(itertools.chain(*results))


def describe_failures(failures: list[dict]) -> dict[str, object]:
    def format_times(key: str) -> str:
        times_s = [math.inf if each[key] is None else each[key] for each in failures]
        quantiles_s = np.quantile(times_s, [0.5, 0.99], method="inverted_cdf")
        return ", ".join(f"{each:.2f}" if each < math.inf else "never" for each in quantiles_s)

    avoidable_gigabits = [each["avoidable_gigabits"] for each in failures]
    floors = [each["floor"] for each in failures]
    return {
        "failures": len(failures),
        "lost Gb, mean": f"{np.mean([each['lost_gigabits'] for each in failures]):,.0f}",
        "avoidable Gb, mean": f"{np.mean(avoidable_gigabits):,.0f}",
        "worst": f"{max(avoidable_gigabits):,.0f}",
        "floor Gb, mean": f"{np.mean([each['gigabits'] for each in floors]):,.0f}",
        "repair s: p50, p99": format_times("repair_s"),
        "not repaired": sum(each["repair_s"] is None for each in failures),
        "settled s: p50, p99": format_times("settled_s"),
        "floor s: repair, replan": ", ".join(
            f"{max(each[key] for each in floors):.2f}" for key in ("repair_s", "replan_s")
        ),
        "worst link": f"{max(each['max_utilization'] for each in failures):.1%}",
    }


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("workloads", nargs="*", default=["peak", "longhaul"])
    add("--seed", type=int, default=101)
    add("--kinds", nargs="+", choices=KINDS, default=KINDS)
    add("--controllers", nargs="+", choices=["up", "down"], default=["up", "down"])
    add("--count", type=int, default=20, help="failures of each kind")
    add("--offset", type=float, default=CUT_OFFSET_S, help="seconds into the cycle; 0 for 0.2.0")
    add("--shard", type=int, nargs=2, default=(0, 1), metavar=("INDEX", "COUNT"))
    add("--output", type=Path, help="write every failure's figures as JSON")
    add("--merge", type=Path, nargs="+", help="summarize these outputs instead of simulating")
    Design.add_arguments(parser)
    arguments = parser.parse_args(argv)
    if arguments.merge:
        failures = [each for path in arguments.merge for each in json.loads(path.read_text())]
    else:
        with tempfile.TemporaryDirectory(prefix="geltrun-benchmark-") as root:
            runs = list_runs(arguments)
            failures = measure_runs(runs, arguments, arguments.deployments or Path(root))
    if arguments.output:
        arguments.output.write_text(json.dumps(failures, indent=1))
    cases = defaultdict(list)
    for failure in failures:
        cases[tuple((key, failure[key]) for key in ("workload", "controllers", "kind"))].append(
            failure
        )
    rows = [dict(case) | describe_failures(cases[case]) for case in sorted(cases)]
    print(tabulate(rows, "keys", "github", disable_numparse=True))


if __name__ == "__main__":
    main()
