"""Train the shares by stochastic mirror ascent on the slices' total throughput.

For one sample of demand and live capacity, let ``V[k]`` be the most traffic that slice ``k`` can
carry inside ``share[k] * capacity``. ``V[k]`` is concave in ``share[k]``, and its gradient is the
capacity times the slice's arc prices. So each step solves every slice on fresh samples, and moves
each arc's share from the slices that price it below the mean to those that price it above. The
result is the mean of the later iterates.
"""

from collections.abc import Sequence
from itertools import cycle, islice

import numpy as np

from geltrun.controller.objective import compute_relative_latency
from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import Network, PlanningModel
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.traffic import TrafficSeries
from geltrun.provision.stress import Stress, StressSampler
from geltrun.provision.workers import Workers
from geltrun.solver.flows import solve_flows
from geltrun.solver.paths import add_priced_paths
from geltrun.solver.problem import FlowProblem, FlowSolution, SolverSettings

MIN_SHARE = 0.01  # of an even share
BATCH_SIZE = 3  # samples per step
STEP_SIZE_RANGE = (1.2, 0.3)  # from the first step to the last
# A step is proportional to this power of the share. 1 is exponentiated gradient, under which a
# small share grows too slowly to provide a detour; 0 is projected gradient, which is noisy.
MIRROR_EXPONENT = 0.4
# Demand is smoothed by tiers, as the planner's hedging does: (fraction of the rate, value).
TIER_FRACTION, TIER_VALUE = np.array([(0.9, 1.0), (0.2, 0.5), (0.4, 0.08)]).T
LATENCY_COST = 0.03
# Prices need little accuracy, because the steps average their errors out.
SOLVER_SETTINGS = SolverSettings(max_iterations=20)
MIN_PATH_GAIN = 0.03
# A path's usage is the decayed maximum of the fraction of its demand that it has carried.
USAGE_DECAY = 0.9
MIN_USAGE = 0.05


def schedule_stresses(mix: Sequence[Stress], sample_count: int, row_count: int) -> list[Stress]:
    """Repeat ``mix``, and interleave unchanged rows: the longer the history, the more of them."""
    stresses = list(islice(cycle(mix), sample_count))
    replay_count = min(row_count // 4, 2 * sample_count)
    for index in np.linspace(sample_count, 0, replay_count, dtype=int):
        stresses.insert(index, Stress.NONE)
    return stresses


def normalize_shares(claim: FloatArray) -> FloatArray:
    """Return ``share[slice, arc]``: positive, nearly proportional to ``claim``, summing to 1."""
    share = np.maximum(claim / (claim.sum(axis=0) + EPSILON_GBPS), MIN_SHARE / len(claim))
    # The margin keeps the sum at or below 1 in any order of addition.
    normalized: FloatArray = share / share.sum(axis=0) * (1 - 1e-12)
    return normalized


def train_shares(
    network: Network,
    model: PlanningModel,
    history: TrafficSeries,
    share: FloatArray,
    stresses: Sequence[Stress],
    workers: Workers,
) -> FloatArray:
    """Return ``share[slice, arc]`` after training on one sample of each of ``stresses``."""
    sampler = StressSampler(network, history)
    pricers = [SlicePricer(network, model, index) for index in range(network.slice_count)]
    step_sizes = np.linspace(*STEP_SIZE_RANGE, len(stresses) // BATCH_SIZE)
    share_sum = share.copy()
    for step in workers.track_progress(range(len(step_sizes)), "Training shares", len(step_sizes)):
        batch = map(sampler.draw_sample, stresses[step * BATCH_SIZE : (step + 1) * BATCH_SIZE])
        rate_gbps, capacity_gbps = map(np.array, zip(*batch, strict=True))
        results = list(
            workers.map_tasks(
                _price_batch,
                pricers,
                [rate_gbps[:, pricer.pairs] for pricer in pricers],
                share[:, None] * capacity_gbps,
            )
        )
        pricers = [pricer for pricer, _ in results]
        share = update_shares(share, np.array([price for _, price in results]), step_sizes[step])
        if step >= len(step_sizes) // 2:
            share_sum += share
    return normalize_shares(share_sum)


def update_shares(share: FloatArray, price: FloatArray, step_size: float) -> FloatArray:
    """Take one step along ``price[slice, arc]``. No share falls by more than half."""
    metric = (share * len(share)) ** MIRROR_EXPONENT / len(share)
    advantage = price - np.average(price, axis=0, weights=metric)
    return normalize_shares(np.maximum(share + step_size * metric * advantage, share / 2))


class SlicePricer:
    """Solves one slice on successive samples, and keeps the paths that they have used lately."""

    def __init__(self, network: Network, model: PlanningModel, slice_index: int) -> None:
        self._network = network
        self.pairs = np.flatnonzero(network.site_slice[model.forecast.source] == slice_index)
        self._source = model.forecast.source[self.pairs]
        self._target = model.forecast.target[self.pairs]
        self._arc_cost = LATENCY_COST * compute_relative_latency(network.topology)
        self._paths = model.paths.select_demands(self.pairs)
        self._usage: FloatArray = np.zeros(self._paths.path_count)
        self._solution: FlowSolution | None = None

    def compute_prices(self, rate_gbps: FloatArray, budget_gbps: FloatArray) -> FloatArray:
        """Return the traffic that the slice would gain per further Gbps of each arc."""
        zeros = np.zeros(len(budget_gbps))
        problem = FlowProblem(
            self._paths,
            self._paths.sum_along_paths(self._arc_cost),
            np.outer(rate_gbps, TIER_FRACTION),
            TIER_VALUE,
            limit_gbps=budget_gbps,
            curvature=zeros,
            background_gbps=zeros,
        )
        self._solution = solve_flows(problem, self._solution, SOLVER_SETTINGS)
        self._update_paths(self._solution, rate_gbps)
        return np.where(budget_gbps > 0, np.minimum(self._solution.price, 1.0), 0.0)

    def _update_paths(self, solution: FlowSolution, rate_gbps: FloatArray) -> None:
        fraction = solution.flow_gbps / (rate_gbps + EPSILON_GBPS)[self._paths.path_demand]
        usage = np.maximum(USAGE_DECAY * self._usage, fraction)
        is_retained = usage > MIN_USAGE
        self._paths, retained_index, _ = add_priced_paths(
            self._network.topology,
            self._paths.select_paths(is_retained),
            np.where(solution.problem.limit_gbps > 0, solution.price + self._arc_cost, np.inf),
            self._source,
            self._target,
            self._network.max_segment_depth,
            MIN_PATH_GAIN,
        )
        # An unused new path is retained for one more sample.
        self._usage = np.full(self._paths.path_count, MIN_USAGE / USAGE_DECAY**1.5)
        self._usage[retained_index] = usage[is_retained]


def _price_batch(
    pricer: SlicePricer, rate_gbps: FloatArray, budget_gbps: FloatArray
) -> tuple[SlicePricer, FloatArray]:
    """Return the mean prices, and the pricer too, because a worker process updates a copy."""
    return pricer, np.mean(list(map(pricer.compute_prices, rate_gbps, budget_gbps)), axis=0)
