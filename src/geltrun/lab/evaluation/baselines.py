"""The central baseline and the optimum. docs/report.md defines both."""

import itertools
from typing import NamedTuple

import numpy as np

from geltrun.lab.evaluation.conditions import Environment
from geltrun.lab.evaluation.forwarding import compute_delivered_total
from geltrun.model.arrays import FloatArray
from geltrun.model.traffic import Demands
from geltrun.solver.throughput import ThroughputSolution, maximize_throughput

GAP_TOLERANCE = 2e-4
# A cycle with more states of live capacity gives the baselines its highest capacities in the rest.
MAX_CAPACITY_STATE_COUNT = 16
MIN_ADMITTED_FRACTION = 1e-3  # below it, the linear program has rejected a demand


class BaselineRates(NamedTuple):
    central_gbps: float
    optimum_gbps: float


class Baselines:
    """Solves consecutive cycles, each warm-started from the one before."""

    def __init__(self, environment: Environment) -> None:
        self._environment = environment
        self._warm_start: ThroughputSolution | None = None

    def compute_rates(self, cycle: int, demands: Demands, estimate: Demands) -> BaselineRates:
        """Return means over ``cycle``. Both baselines react to a failure at once."""
        topology = self._environment.network.topology
        central_gbps = optimum_gbps = 0.0
        for capacity_gbps, weight in _list_capacity_states(self._environment, cycle):
            optimum = maximize_throughput(
                topology, capacity_gbps, demands, self._warm_start, GAP_TOLERANCE
            )
            central = maximize_throughput(
                topology, capacity_gbps, estimate, self._warm_start, GAP_TOLERANCE
            )
            # The optimum's solution would give the central baseline knowledge of true demand.
            self._warm_start = central
            optimum_gbps += weight * optimum.upper_bound_gbps
            central_gbps += weight * replay_central(central, estimate, demands, capacity_gbps)
        return BaselineRates(central_gbps, optimum_gbps)


def replay_central(
    solution: ThroughputSolution, estimate: Demands, demands: Demands, capacity_gbps: FloatArray
) -> float:
    """Return the Gbps that the solution's splits deliver of ``demands``, with no rate limit.

    The program defines no split for a demand that it rejects. Routing such demands congests links
    that others need, and dropping them wastes spare capacity, so the better result counts.
    """
    paths = solution.paths
    flow_gbps = demands.rate_gbps[paths.path_demand] * solution.split
    admitted_gbps = paths.sum_by_demand(solution.flow_gbps)
    is_admitted = admitted_gbps >= MIN_ADMITTED_FRACTION * estimate.rate_gbps
    return max(
        compute_delivered_total(paths, flow_gbps, capacity_gbps),
        compute_delivered_total(paths, flow_gbps * is_admitted[paths.path_demand], capacity_gbps),
    )


def _list_capacity_states(environment: Environment, cycle: int) -> list[tuple[FloatArray, float]]:
    """Return the live capacities during ``cycle``, each with its fraction of the cycle."""
    start_s, end_s = map(environment.settings.get_cycle_start, (cycle, cycle + 1))
    fractions: dict[bytes, float] = {}
    times_s = [*environment.list_change_times(start_s, end_s), end_s]
    for since_s, until_s in itertools.pairwise(times_s):
        key = environment.compute_conditions(since_s).capacity_gbps.tobytes()
        fractions[key] = fractions.get(key, 0.0) + (until_s - since_s) / (end_s - start_s)
    states: list[tuple[FloatArray, float]] = [
        (np.frombuffer(key).copy(), fraction)
        for key, fraction in sorted(fractions.items(), key=lambda item: -item[1])
    ]
    if remainder := states[MAX_CAPACITY_STATE_COUNT - 1 :]:
        capacity_gbps = np.max([capacity_gbps for capacity_gbps, _ in remainder], axis=0)
        merged_state = capacity_gbps, sum(fraction for _, fraction in remainder)
        states[MAX_CAPACITY_STATE_COUNT - 1 :] = [merged_state]
    return states
