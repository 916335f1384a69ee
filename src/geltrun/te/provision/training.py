"""Train the shares by stochastic mirror ascent on the slices' throughput.

For one sample of demand and live capacity, the planner's utility of slice ``k`` inside
``share[k] * capacity`` is concave in ``share[k]``, and rises by the slice's arc price for each
further Gbps. The objective is the mean of the total utility over the samples. So each step solves
every slice on fresh samples, and moves each arc's share toward the slices with a price above the
mean.
"""

from collections.abc import Sequence
from itertools import islice

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import Network, PlanningModel
from geltrun.model.packing import EPSILON_GBPS, PROTECTED_FRACTION
from geltrun.model.traffic import TrafficSeries
from geltrun.solver.flows import solve_flows
from geltrun.solver.paths import add_priced_paths
from geltrun.solver.problem import FlowProblem, FlowSolution, SolverSettings
from geltrun.te.latency import compute_relative_latency
from geltrun.te.objective import build_utility
from geltrun.te.provision.forecast import split_forecast
from geltrun.te.provision.stress import Stress, draw_samples
from geltrun.te.provision.workers import Workers

# Of an even share. It is all that a slice has of a detour that no sampled failure used.
MIN_SHARE = 0.03
MAX_HEADROOM_FACTOR = 4.0  # a slice's claim on an arc, over its reference load
BATCH_SIZE = 3  # samples per step
STEP_SIZE = 0.35  # roughly the largest relative change of an even share
PRICE_NOISE = 0.05  # smaller price differences do not get a full step
# A step is proportional to this power of the share. 1 is exponentiated gradient, under which a
# small share grows too slowly to provide a detour; 0 is projected gradient, which is noisy.
MIRROR_EXPONENT = 0.4
LATENCY_COST = 0.03
# Prices need little accuracy, because the steps average their errors out.
SOLVER_SETTINGS = SolverSettings(max_iterations=10)
MIN_PATH_GAIN = 0.03
# A path's usage is the decayed maximum of the fraction of its demand that it has carried.
USAGE_DECAY = 0.9
MIN_USAGE = 0.05
NEW_PATH_USAGE = 0.06  # an unused new path is dropped after two samples


def compute_initial_shares(load_gbps: FloatArray, capacity_gbps: FloatArray) -> FloatArray:
    """Follow ``load_gbps[slice, arc]``, but divide evenly the capacity that no slice claims.

    A nearly idle arc has no price in any sample, so training would not correct its shares.
    """
    claim_gbps = MAX_HEADROOM_FACTOR * load_gbps
    unclaimed_gbps = np.maximum(capacity_gbps - claim_gbps.sum(axis=0), 0.0)
    return normalize_shares(claim_gbps + unclaimed_gbps / len(load_gbps))


def train_shares(
    network: Network,
    model: PlanningModel,
    history: TrafficSeries,
    share: FloatArray,
    stresses: Sequence[Stress],
    workers: Workers,
) -> FloatArray:
    """Return ``share[slice, arc]`` after training on one sample of each of ``stresses``."""
    samples = draw_samples(network.topology, history, stresses)
    pricers = [SlicePricer(network, model, index) for index in range(network.slice_count)]
    step_count = len(stresses) // BATCH_SIZE
    ascent = MirrorAscent(share)
    for _ in workers.track_progress(range(step_count), "Training shares", step_count):
        batch = zip(*islice(samples, BATCH_SIZE), strict=True)
        rate_gbps, capacity_gbps, sample_weight = map(np.array, batch)
        slice_rates = [rate_gbps[:, pricer.pairs] for pricer in pricers]
        results = workers.map_tasks(
            _price_batch, pricers, slice_rates, ascent.share[:, None] * capacity_gbps
        )
        pricers, prices = map(list, zip(*results, strict=True))
        ascent.take_step(np.average(prices, axis=1, weights=sample_weight))
    return ascent.compute_mean_share()


class MirrorAscent:
    """Maximizes over ``share[slice, arc]``, with an AdaGrad step size for each arc."""

    def __init__(self, share: FloatArray) -> None:
        self.share = share
        self._step_count = 0
        self._weighted_sum = share.copy()
        self._squared_advantage = np.full(share.shape[1], PRICE_NOISE**2)

    def take_step(self, price: FloatArray) -> None:
        metric = (self.share * len(price)) ** MIRROR_EXPONENT / len(price)
        advantage = price - np.average(price, axis=0, weights=metric)
        self._squared_advantage += np.average(advantage**2, axis=0, weights=metric)
        change = STEP_SIZE * metric * advantage / np.sqrt(self._squared_advantage)
        self.share = normalize_shares(np.maximum(self.share + change, self.share / 2))
        self._step_count += 1
        self._weighted_sum += self._step_count**2 * self.share

    def compute_mean_share(self) -> FloatArray:
        """Return a mean of the iterates that favours the later ones."""
        return normalize_shares(self._weighted_sum)


def normalize_shares(claim: FloatArray) -> FloatArray:
    """Return ``share[slice, arc]``: positive, nearly proportional to ``claim``, summing to 1."""
    share = np.maximum(claim / (claim.sum(axis=0) + EPSILON_GBPS), MIN_SHARE / len(claim))
    # The margin keeps the sum at or below 1 in any order of addition.
    normalized: FloatArray = share / share.sum(axis=0) * (1 - 1e-12)
    return normalized


class SlicePricer:
    """Solves one slice on successive samples, and keeps the paths that they have used lately."""

    def __init__(self, network: Network, model: PlanningModel, slice_index: int) -> None:
        topology, constraints = network.topology, network.build_path_constraints()
        split = split_forecast(topology, constraints, model.forecast, model.class_fraction)
        index = np.flatnonzero(network.router_slice[split.demands.source] == slice_index)
        self.pairs = split.pair[index]  # [demand], its index in the forecast
        self._network, self._demands = network, split.demands.select_pairs(index)
        is_split = split.demands.has_classes
        self._fraction = split.class_fraction.sum(axis=0)[index] if is_split else 1.0  # of its pair
        self._log_deviation = model.log_deviation[self.pairs]
        self._arc_cost = LATENCY_COST * compute_relative_latency(network.topology)
        self._paths = split.select_paths(topology, constraints, model.paths).select_demands(index)
        self._usage: FloatArray = np.full(self._paths.path_count, NEW_PATH_USAGE)
        self._solution: FlowSolution | None = None

    def price_sample(self, rate_gbps: FloatArray, budget_gbps: FloatArray) -> FloatArray:
        """Return the utility that the slice would gain per Gbps of each arc."""
        if self._solution is not None:
            self._update_paths(self._solution, budget_gbps)
        paths, rate_gbps = self._paths, self._fraction * rate_gbps
        problem = FlowProblem(
            paths,
            paths.sum_along_paths(self._arc_cost),
            # Not capped by a path's budget, which would lower the value of a small share.
            *build_utility(rate_gbps, self._log_deviation, PROTECTED_FRACTION * rate_gbps),
            limit_gbps=budget_gbps,
            curvature=np.zeros(len(budget_gbps)),
        )
        self._solution = solve_flows(problem, self._solution, SOLVER_SETTINGS)
        fraction = self._solution.flow_gbps / (rate_gbps + EPSILON_GBPS)[paths.path_demand]
        self._usage = np.maximum(USAGE_DECAY * self._usage, fraction)
        # A price above 1 is that of a slice whose pairs are about to starve.
        price = np.minimum(self._solution.price, problem.tier_value.max())
        return np.where(budget_gbps > 0, price, 0.0)

    def _update_paths(self, previous: FlowSolution, budget_gbps: FloatArray) -> None:
        """New paths avoid the arcs without ``budget_gbps``, so a failure's detours get a price."""
        usage, is_retained = self._usage, self._usage > MIN_USAGE
        self._paths, (retained_index, _) = add_priced_paths(
            self._network.topology,
            self._paths.select_paths(is_retained),
            np.where(budget_gbps > 0, previous.price + self._arc_cost, np.inf),
            self._demands.source,
            self._demands.target,
            self._network.build_path_constraints(),
            MIN_PATH_GAIN,
            self._demands.traffic_class,
        )
        self._usage = np.full(self._paths.path_count, NEW_PATH_USAGE)
        self._usage[retained_index] = usage[is_retained]


def _price_batch(
    pricer: SlicePricer, rate_gbps: FloatArray, budget_gbps: FloatArray
) -> tuple[SlicePricer, list[FloatArray]]:
    """Return the pricer with its prices, because a worker process updates a copy."""
    return pricer, list(map(pricer.price_sample, rate_gbps, budget_gbps))
