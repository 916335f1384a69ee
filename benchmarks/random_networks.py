"""The throughput promise in every cycle, on small random networks with changing traffic."""

import argparse
import sys
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from joblib import Parallel, delayed
from scipy.sparse import csr_array
from scipy.sparse.csgraph import shortest_path
from tabulate import tabulate

from benchmarks.simulated_run import simulate_and_evaluate
from geltrun.lab.evaluation.report import EvaluationOptions
from geltrun.lab.generator.scaling import scale_to_utilization
from geltrun.lab.verification.traffic import MIN_THROUGHPUT_VS_CENTRAL
from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.classes import CLASS_COUNT
from geltrun.model.deployment import Deployment
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.model.topology import Topology
from geltrun.model.traffic import TrafficSeries
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment

CYCLE_COUNT, ROWS_PER_CYCLE, ROW_S = 3, 30, 10.0
ROW_COUNT = CYCLE_COUNT * ROWS_PER_CYCLE
HISTORY_ROW_COUNT = 12
RESTART_KINDS = FaultKind.ROUTER_RESTART, FaultKind.ROUTER_POWER_LOSS, FaultKind.ROUTER_DISK_LOSS


@dataclass(frozen=True, eq=False)
class RandomNetwork:
    scenario: Scenario
    max_segment_depth: int | None
    features: tuple[str, ...]

    def provision_deployment(self) -> Deployment:
        scenario, depth = self.scenario, self.max_segment_depth
        settings = ProvisionSettings(scenario.slice_count, max_segment_depth=depth, worker_count=1)
        return provision_deployment(scenario.topology, scenario.history, settings)


@dataclass(frozen=True)
class SweepResult:
    seed: int
    features: tuple[str, ...]
    cycle_ratios: tuple[float, ...]  # of the central baseline
    max_utilization: float

    @property
    def is_violated(self) -> bool:
        return min(self.cycle_ratios) < MIN_THROUGHPUT_VS_CENTRAL or self.max_utilization > 1 + 1e-6


def draw_topology(generator: np.random.Generator) -> Topology:
    """Return a random tree plus random links. A repeated link makes a bundle."""
    site_count = int(generator.integers(4, 10))
    ends = [(int(generator.integers(site)), site) for site in range(1, site_count)]
    extra_count = generator.integers(site_count + 1)
    ends += [generator.choice(site_count, 2, replace=False) for _ in range(extra_count)]
    min_latency_ms = generator.choice([0.2, 5.0])
    latency_ms = np.exp(generator.uniform(np.log(min_latency_ms), np.log(80.0), len(ends)))
    names, coordinates = tuple(f"s{i}" for i in range(site_count)), np.full(site_count, np.nan)
    capacity_gbps = generator.choice([100.0, 100.0, 200.0, 400.0], len(ends))
    source, target = np.array(ends, np.int32).T.copy()
    return Topology(names, coordinates, coordinates, source, target, capacity_gbps, latency_ms)


def draw_pairs(generator: np.random.Generator, site_count: int, has_classes: bool) -> IntArray:
    """Return rows of source, target and, if ``has_classes``, class."""
    shape = site_count, site_count, *[CLASS_COUNT] * has_classes
    pairs = np.indices(shape, np.int32).reshape(len(shape), -1)
    pairs = pairs[:, pairs[0] != pairs[1]]
    count = max(round(pairs.shape[1] * generator.choice([0.1, 0.3, 1.0])), 3)
    return pairs[:, np.sort(generator.choice(pairs.shape[1], count, replace=False))]


def draw_factors(
    generator: np.random.Generator, source: IntArray, features: Sequence[str]
) -> FloatArray:
    """Return ``factor[row, pair]`` of the forecast rates."""
    site_count, row = source.max() + 1, np.arange(ROW_COUNT)[:, None]
    factor = np.tile(generator.lognormal(0.0, 0.3, len(source)), (ROW_COUNT, 1))
    if "shift" in features:
        site_factor = generator.lognormal(0.0, 0.8, site_count)
        factor *= np.where(row >= generator.integers(ROW_COUNT), site_factor[source], 1.0)
    if "bursts" in features:
        period = generator.choice([6, 15, 30, ROW_COUNT])
        is_burst = (row + generator.integers(period)) % period < generator.integers(1, 4)
        factor *= np.where(is_burst & (source == generator.choice(source)), 3.0, 1.0)
    if "idle" in features:
        factor[:, source == generator.choice(source)] *= len(set(source)) == 1
    return factor


def draw_network(seed: int) -> RandomNetwork:
    generator = np.random.default_rng(seed)
    names = "classes", "depth", "idle", "bursts", "shift", "restart"
    features = tuple(name for name in names if generator.random() < 0.35)
    topology = draw_topology(generator)
    site_count = topology.site_count
    source, target, *classes = draw_pairs(generator, site_count, "classes" in features)
    forecast_gbps = generator.lognormal(0.0, 1.0, len(source))
    history_factor = generator.lognormal(0.0, 0.1, (HISTORY_ROW_COUNT, len(source)))
    traffic, history = (
        TrafficSeries(source, target, forecast_gbps * factor, 0.0, row_s, *map(np.int8, classes))
        for factor, row_s in [
            (draw_factors(generator, source, features), ROW_S),
            (history_factor, ROWS_PER_CYCLE * ROW_S),
        ]
    )
    restart = Fault(
        RESTART_KINDS[generator.integers(len(RESTART_KINDS))],
        int(generator.integers(site_count)),
        int(generator.integers(CYCLE_COUNT)),
        offset_s=float(generator.uniform(1.0, ROWS_PER_CYCLE * ROW_S - 1.0)),
    )
    scenario = Scenario(
        topology,
        traffic,
        history,
        slice_count=int(generator.integers(2, min(site_count, 5) + 1)),
        seed=seed,
        faults=(restart,) * ("restart" in features),
        rows_per_cycle=ROWS_PER_CYCLE,
    )
    graph = csr_array((np.ones(topology.arc_count), (topology.arc_tail, topology.arc_head)))
    depth = int(shortest_path(graph, unweighted=True).max() + generator.integers(1, 4))
    scenario = scale_to_utilization(scenario, generator.uniform(0.7, 1.6))
    return RandomNetwork(scenario, depth if "depth" in features else None, features)


def simulate_network(seed: int) -> SweepResult:
    network = draw_network(seed)
    options = EvaluationOptions(breakdown_cycle_count=0, worker_count=1)
    report = simulate_and_evaluate(network.scenario, network.provision_deployment(), options)
    ratios = tuple(cycle.throughput_vs_central for cycle in report.cycles)
    return SweepResult(seed, network.features, ratios, report.max_utilization)


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=2000)
    parser.add_argument("--networks", type=int, default=300)
    parser.add_argument("--jobs", type=int, default=1, help="concurrent simulations")
    arguments = parser.parse_args(argv)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.networks)
    results = Parallel(arguments.jobs, batch_size=1)(map(delayed(simulate_network), seeds))
    rows = [
        [r.seed, " ".join(r.features), *(f"{x:.1%}" for x in (*r.cycle_ratios, r.max_utilization))]
        for r in results
        if r.is_violated
    ]
    headers = "seed", "features", *(f"cycle {i}" for i in range(CYCLE_COUNT)), "worst link"
    print(tabulate(rows, headers, "github", disable_numparse=True))
    ratios = np.array([result.cycle_ratios for result in results])
    print(
        f"\n{len(rows)} of {len(results)} networks violate a promise. Of central: mean "
        f"{ratios.mean():.2%}, worst cycle {ratios.min():.1%}. "
        f"Worst link {max(result.max_utilization for result in results):.1%}."
    )
    sys.exit(bool(rows))


if __name__ == "__main__":
    main()
