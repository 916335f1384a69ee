"""Throughput under excluded links, against the optimum with the same exclusions."""

import argparse
from collections.abc import Sequence
from dataclasses import replace
from itertools import product

import numpy as np
from joblib import delayed
from tabulate import tabulate

from benchmarks.classes import CYCLE_COUNT, list_faults
from benchmarks.simulated_run import provision_scenario, simulate_in_directory
from benchmarks.workloads import build_workload, get_provisioning_workload
from geltrun.lab.evaluation.report import EvaluationOptions, compute_report
from geltrun.lab.generator.classes import assign_classes
from geltrun.model.classes import TrafficClass
from geltrun.model.deployment import Deployment
from geltrun.model.events import ForwardingChanged
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.policy import NO_POLICY, ExclusionRule, OperatorPolicy, SitePairs
from geltrun.model.scenario import Scenario
from geltrun.model.topology import Topology
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RunDirectory
from geltrun.te.connectivity import find_disconnected_pairs
from geltrun.te.parallel import create_parallel

# "removed" has no policy, and lacks the capacity of the bundles that "heavy" excludes.
POLICY_NAMES = "all-traffic", "by-class", "heavy", "removed"
FAULT_KINDS = "none", "links", "controllers"
TAGGED_LINK_FRACTION = {"leased": 0.06, "satellite": 0.03}
TAGGED_SITE_FRACTION = 0.03
NAMED_SITE_FRACTION = 0.1


def draw_tags(topology: Topology, seed: int) -> Topology:
    """Draw until all tags together disconnect no pair. Most tagged bundles have mixed members."""
    rng = np.random.default_rng([seed, 3])

    def draw_indexes(count: int, fraction: float) -> tuple[int, ...]:
        return tuple(sorted(rng.choice(count, max(round(fraction * count), 1), False).tolist()))

    while True:
        link_tags = {
            tag: draw_indexes(topology.link_count, fraction)
            for tag, fraction in TAGGED_LINK_FRACTION.items()
        }
        site_tags = {"foreign": draw_indexes(topology.site_count, TAGGED_SITE_FRACTION)}
        tagged = replace(topology, link_tags=link_tags, site_tags=site_tags)
        constraints = PathConstraints(exclusions=(ExclusionRule((*link_tags, *site_tags)),))
        if not len(find_disconnected_pairs(tagged, constraints, has_classes=False).source):
            return tagged


def build_policy(name: str, topology: Topology) -> OperatorPolicy:
    if name == "all-traffic":
        return OperatorPolicy(exclusions=(ExclusionRule(("satellite", "foreign")),))
    if name == "heavy":
        return OperatorPolicy(exclusions=(ExclusionRule(tuple(TAGGED_LINK_FRACTION)),))
    if name == "by-class":
        named_sites = topology.site_names[:: round(1 / NAMED_SITE_FRACTION)]
        rules = (
            ExclusionRule(("satellite",), (TrafficClass.INTERACTIVE,)),
            ExclusionRule(("leased",), (TrafficClass.BULK,)),
            ExclusionRule(("foreign",), pairs=SitePairs(named_sites)),
        )
        return OperatorPolicy(exclusions=rules)
    return NO_POLICY


def build_case(workload: str, seed: int, policy_name: str, fault_kind: str = "none") -> Scenario:
    scenario = build_workload(workload, seed, CYCLE_COUNT)
    faults = tuple(list_faults(scenario, fault_kind))
    topology = draw_tags(scenario.topology, seed)
    if policy_name == "removed":
        bundles = topology.link_bundle[topology.find_tagged_links(TAGGED_LINK_FRACTION)]
        topology = topology.fail_links(
            np.flatnonzero(np.isin(topology.link_bundle, bundles)).tolist()
        )
    scenario = replace(scenario, topology=topology, faults=faults)
    return assign_classes(scenario) if policy_name == "by-class" else scenario


def count_excluded_paths(directory: RunDirectory, deployment: Deployment) -> int:
    """Count the paths over an excluded link in every table that a router forwarded by."""
    topology, constraints = deployment.network.topology, deployment.network.build_path_constraints()
    return sum(
        constraints.find_excluded_paths(topology, table.paths, table.traffic_class).sum()
        for router in range(topology.router_count)
        for event in read_events(directory.get_event_log_path(f"router-{router}"))
        if isinstance(event, ForwardingChanged) and (table := event.policies)
    )


def provision_case(workload: str, seed: int, policy_name: str) -> Deployment:
    scenario = build_case(workload, seed, policy_name)
    return provision_scenario(scenario, 1, build_policy(policy_name, scenario.topology))


def run_case(scenario: Scenario, deployment: Deployment) -> list[str]:
    with simulate_in_directory(scenario, deployment, 1) as directory:
        options = EvaluationOptions(worker_count=1)
        report = compute_report(directory, write_trace=False, options=options)
        excluded_count = count_excluded_paths(directory, deployment)
    fractions = [cycle.delivered_gbps / cycle.optimum_gbps for cycle in report.cycles]
    return [
        f"{report.throughput_vs_offered:.2%}",
        f"{np.mean(fractions):.2%}",
        f"{min(fractions):.2%}",
        str(report.overloaded_cycle_count),
        str(excluded_count),
    ]


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", default=["peak", "peak-1.3"], metavar="WORKLOAD")
    parser.add_argument("--policies", nargs="+", choices=POLICY_NAMES, default=POLICY_NAMES)
    parser.add_argument("--faults", nargs="+", choices=FAULT_KINDS, default=FAULT_KINDS)
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--workers", type=int, default=8)
    arguments = parser.parse_args(argv)
    seed, parallel = arguments.seed, create_parallel(arguments.workers)
    bases = {workload: get_provisioning_workload(workload) for workload in arguments.workloads}
    keys = list(product(arguments.policies, sorted(set(bases.values()))))
    results = parallel(delayed(provision_case)(base, seed, name) for name, base in keys)
    deployments = dict(zip(keys, results, strict=True))
    # A simulation's shares are sequential, so the cases run in parallel.
    cases = list(product(arguments.policies, arguments.workloads, arguments.faults))
    results = parallel(
        delayed(run_case)(
            build_case(workload, seed, name, kind), deployments[name, bases[workload]]
        )
        for name, workload, kind in cases
    )
    rows = [[*case, *figures] for case, figures in zip(cases, results, strict=True)]
    headers = "of offered", "of the optimum", "worst cycle", "overloaded cycles", "excluded paths"
    print(tabulate(rows, ["policy", "workload", "faults", *headers], "github"))


if __name__ == "__main__":
    main()
