"""Measure the admitted traffic while a circuit is added and retired, on a virtual clock."""

import argparse
from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from tabulate import tabulate

from benchmarks.simulated_run import provision_scenario
from checking.dynamic_shares import DynamicShareCluster
from checking.operator import MigratingDeployment
from geltrun.controller.core import Controller
from geltrun.lab.generator.presets import generate_scenario
from geltrun.lab.simulation.environment import Environment
from geltrun.model.deployment import Deployment
from geltrun.model.intent import Version
from geltrun.model.migration import Step
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ShareMode
from geltrun.ops.operations import circuits
from geltrun.ops.operations.ballot import Ballot, apply_migration_step, complete_migration
from geltrun.ops.operations.commands import Command

SETTLING_TIME_S = 100.0
SAMPLE_INTERVAL_S = 0.02
SAMPLE_COUNT = 1500


def migrate_cluster(source: Deployment, target: Deployment) -> Command[None]:
    ballot = Ballot(source.network.router_slice.tolist())
    yield from ballot.read_states()
    yield from ballot.acquire(Version())
    ids = source.deployment_id, target.deployment_id
    yield from apply_migration_step(ballot, Step.PREPARE, *ids, ())
    yield from complete_migration(ballot, *ids, range(source.network.slice_count))


def sample_admitted(cluster: DynamicShareCluster) -> float:
    """Advance by one sample interval, and return the percentage of offered traffic admitted."""
    cluster.run_until(cluster.scheduler.now_s + SAMPLE_INTERVAL_S)
    admitted_gbps = sum(
        router.core.policies.compute_path_flow(cluster.scenario.get_offered_rates(site, 0)).sum()
        for site, router in cluster.routers.items()
    )
    return float(100 * admitted_gbps / cluster.scenario.traffic.rate_gbps[0].sum())


def measure_changes(seed: int, share_mode: ShareMode) -> list[list[object]]:
    scenario = generate_scenario("small", seed)
    rate_gbps, names = scenario.traffic.rate_gbps, scenario.topology.site_names
    peak_gbps = np.tile(rate_gbps[rate_gbps.sum(axis=1).argmax()], (len(rate_gbps), 1))
    scenario = replace(scenario, traffic=replace(scenario.traffic, rate_gbps=peak_gbps))
    source = provision_scenario(scenario, worker_count=1)
    deployment = MigratingDeployment(**vars(source), deployments={source.deployment_id: source})
    settings, slices = ClusterSettings(share_mode=share_mode), range(source.network.slice_count)
    cluster = DynamicShareCluster(
        scenario, deployment, settings, slices, Environment(), Controller, has_share_agents=True
    )
    cluster.start_nodes()
    added = circuits.add_circuit(
        scenario.topology, "NEW", [names[0], names[-1]], latency_ms=50.0, capacity_gbps=100.0
    )
    rows: list[list[object]] = []
    for change, topology in ("add", added), ("retire", circuits.set_capacity(added, "NEW", 0.0)):
        target = circuits.recompute_safe_plans(circuits.replace_topology(source, topology))
        deployment.deployments[target.deployment_id] = target
        cluster.run_until(cluster.scheduler.now_s + SETTLING_TIME_S)
        outcomes = cluster.start_command(migrate_cluster(source, target), {})
        samples = [sample_admitted(cluster) for _ in range(SAMPLE_COUNT)]
        assert outcomes == [None], outcomes
        rows.append([seed, change, samples[0], min(samples), np.mean(samples), samples[-1]])
        source = target
    return rows


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[101, 102, 103])
    parser.add_argument("--shares", type=ShareMode, default=ShareMode.DYNAMIC)
    arguments = parser.parse_args(argv)
    rows = [row for seed in arguments.seeds for row in measure_changes(seed, arguments.shares)]
    headers = "seed", "change", "before (%)", "least (%)", "mean of 30 s (%)", "after (%)"
    print(tabulate(rows, headers, "github", floatfmt=".2f"))


if __name__ == "__main__":
    main()
