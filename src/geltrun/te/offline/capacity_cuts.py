"""Test whether a set of added circuits carries the traffic in one failure, and prove it if not.

For any ``price[arc] >= 0``, with ``distance`` each demand's least price of a permitted path, every
routing that carries all demands satisfies the metric inequality

    price @ capacity_gbps >= rate_gbps @ distance

and if there is no such routing, the prices of the maximum-throughput program violate it. The
capacity is linear in ``count[candidate]``, the number of added circuits of each kind. So each
violated inequality is a constraint on ``count``, which is called a cut here.
"""

from collections.abc import Collection, Iterator
from dataclasses import dataclass, replace
from functools import cached_property
from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array

from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.classes import TrafficClass
from geltrun.model.packing import PAIR_FLOOR_FRACTION
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.shares import ShareMode
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands
from geltrun.solver.paths import compute_distances, compute_router_distances
from geltrun.solver.refinement import Refinement, find_limited_demands, refine_throughput
from geltrun.solver.throughput import ThroughputSolution, maximize_throughput
from geltrun.te.offline.bottlenecks import list_cuts
from geltrun.te.offline.prediction import Predictor

GAP_TOLERANCE = 1e-4
MIN_PRICE = 0.01  # of the highest; a lower one is taken as 0, which keeps a cut sparse
MIN_VIOLATION = 1e-8  # of the traffic that a cut counts; a smaller one is a rounding error
REDUCTION_MARGIN = 1e-6  # of the rate that fits with unlimited circuits


class Cut(NamedTuple):
    """``coefficient @ count >= minimum``, in Gbps."""

    coefficient: FloatArray  # [candidate]
    minimum: float


class Verdict(NamedTuple):
    cuts: list[Cut]  # those that the tested circuits violate
    is_limited: bool  # no set of the candidates would carry all traffic that has a live path


def price_closed_arcs(topology: Topology, price: FloatArray, is_open: BoolArray) -> FloatArray:
    """Give each arc without capacity the price of its cheapest detour, up to 1."""
    weight = np.where(is_open, price, np.inf)
    distance = compute_router_distances(topology, weight, np.arange(topology.router_count))
    return np.where(is_open, price, distance[topology.arc_tail, topology.arc_head].clip(0, 1))


@dataclass(frozen=True, eq=False)
class CutFinder:
    predictor: Predictor  # for the arcs of ``topology``
    topology: Topology  # the baseline, whose last links are one circuit of each candidate
    candidate_count: int
    lowest_class: TrafficClass  # this and every higher class must lose nothing

    def test_circuits(
        self, count: FloatArray, is_exact: bool, failed_links: Collection[int]
    ) -> Verdict:
        """``count`` may be fractional. Without ``is_exact``, a loss below the gap can be missed."""
        damaged = self.topology.fail_links(failed_links)
        first_link = damaged.link_count - self.candidate_count
        existing_gbps = damaged.compute_arc_capacity(range(first_link, damaged.link_count))
        circuit_gbps = self.compute_circuit_capacity(failed_links)
        network = self.predictor.build_network(self.topology)
        constraints = self.predictor.build_constraints(damaged)
        cuts, is_limited = [], False
        for demands, share in self._list_pools(damaged):
            fraction = network.arc_ceilings.hard * share
            problem = _CapacityProblem(
                self.topology,
                constraints,
                constraints.merge_classes(self.topology, demands),
                fraction * existing_gbps,
                csr_array(circuit_gbps * fraction[:, None]),
            )
            problem, is_reduced = problem.reduce_demands()
            cuts += problem.find_cuts(count, is_exact)
            is_limited |= is_reduced
        return Verdict(cuts, is_limited)

    def compute_circuit_capacity(self, failed_links: Collection[int]) -> csr_array:
        """Return ``capacity_gbps[arc, candidate]`` of one circuit."""
        topology, first_link = self.topology, self.topology.link_count - self.candidate_count
        capacity_gbps = topology.compute_link_capacity(failed_links)[first_link:].ravel()
        index = topology.link_arcs[first_link:].ravel(), np.arange(self.candidate_count).repeat(2)
        return csr_array((capacity_gbps, index), (topology.arc_count, self.candidate_count))

    def _list_pools(self, damaged: Topology) -> Iterator[tuple[Demands, FloatArray | float]]:
        """Yield the demands that can use each other's capacity, and their share of each arc."""
        predictor = self.predictor
        demands = predictor.move_demands(predictor.demands, damaged)
        # The floor of a bulk demand has priority over default traffic.
        floor_fraction = PAIR_FLOOR_FRACTION * (self.lowest_class is TrafficClass.DEFAULT)
        fraction = np.where(demands.pair_class <= self.lowest_class, 1.0, floor_fraction)
        if damaged.has_routers:  # See ``Predictor.close_drained_exits``.
            fraction *= ~np.isin(demands.source, list(predictor.drains.withdrawn_routers))
        demands = demands.build_demands(fraction * demands.rate_gbps)
        demands = demands.select_pairs(demands.rate_gbps > 0)
        if not predictor.deployment or predictor.share_mode is ShareMode.DYNAMIC:
            yield demands, 1.0
            return
        demand_slice = predictor.deployment.network.router_slice[demands.source]
        for index, share in enumerate(predictor.deployment.share):
            yield demands.select_pairs(demand_slice == index), share


@dataclass(frozen=True, eq=False)
class _CapacityProblem:
    topology: Topology
    constraints: PathConstraints
    demands: Demands
    existing_gbps: FloatArray  # [arc]
    circuit_gbps: csr_array  # [arc, candidate]

    def reduce_demands(self) -> tuple["_CapacityProblem", bool]:
        """Keep what unlimited circuits would carry. Also return ``Verdict.is_limited``."""
        zeros = np.zeros(self.topology.arc_count)
        has_path = np.isfinite(self._compute_distances(zeros))
        is_limited = False
        if not has_path.all():
            unbounded = replace(self, constraints=self.constraints.remove_hop_limit())
            is_limited = bool(np.isfinite(unbounded._compute_distances(zeros))[~has_path].any())
        problem = replace(self, demands=self.demands.select_pairs(has_path))
        if not has_path.any() or np.array_equal(self._is_upgradable, self._is_usable):
            return problem, is_limited
        rate_gbps = problem.demands.rate_gbps
        capacity_gbps = self.existing_gbps + self._is_upgradable * rate_gbps.sum()
        result = problem._refine_solution(problem._solve_flows(capacity_gbps), capacity_gbps)
        is_short = find_limited_demands(problem.demands, result.paths, result.flow_gbps)
        carried_gbps = (1 - REDUCTION_MARGIN) * result.paths.sum_by_demand(result.flow_gbps)
        demands = problem.demands.build_demands(np.where(is_short, carried_gbps, rate_gbps))
        return replace(problem, demands=demands), is_limited or bool(is_short.any())

    def find_cuts(self, count: FloatArray, is_exact: bool) -> list[Cut]:
        if not len(self.demands.source):
            return []
        capacity_gbps = self.existing_gbps + self.circuit_gbps @ count
        solution = self._solve_flows(capacity_gbps)
        cuts = self._find_violated_cuts(solution, solution.price, count)
        if cuts or not is_exact:
            return cuts
        refined = self._refine_solution(solution, capacity_gbps)
        return self._find_violated_cuts(refined, refined.price, count)

    @cached_property
    def _is_upgradable(self) -> BoolArray:
        return np.asarray(self.circuit_gbps.sum(axis=1) > 0)

    @cached_property
    def _is_usable(self) -> BoolArray:
        return np.asarray(self._is_upgradable | (self.existing_gbps > 0))

    def _solve_flows(self, capacity_gbps: FloatArray) -> ThroughputSolution:
        return maximize_throughput(
            self.topology, capacity_gbps, self.demands, None, GAP_TOLERANCE, self.constraints
        )

    def _refine_solution(self, solution: ThroughputSolution, limit_gbps: FloatArray) -> Refinement:
        flows = solution.paths, solution.flow_gbps
        return refine_throughput(self.topology, limit_gbps, self.demands, self.constraints, *flows)

    def _compute_distances(self, price: FloatArray) -> FloatArray:
        demands, weight = self.demands, np.where(self._is_usable, price, np.inf)
        pairs = demands.source, demands.target
        return compute_distances(
            self.topology, weight, *pairs, self.constraints, demands.traffic_class
        )

    def _find_violated_cuts(
        self, result: ThroughputSolution | Refinement, price: FloatArray, count: FloatArray
    ) -> list[Cut]:
        """Return the cut of ``price``, and one for each region that its priced arcs enclose.

        The prices sum all bottlenecks in one cut. Without the others, the selection would move
        circuits from one bottleneck to another for many rounds.
        """
        topology, demands = self.topology, self.demands
        shortfall_gbps = demands.rate_gbps - result.paths.sum_by_demand(result.flow_gbps)
        if not (is_short := shortfall_gbps > MIN_VIOLATION * demands.rate_gbps).any():
            return []
        is_open = self.existing_gbps + self.circuit_gbps @ count > 0
        price = is_open * price / (price[is_open].max(initial=0) or 1.0)
        sparse_price, cuts = price * (price > MIN_PRICE), []
        for each in self._list_prices(sparse_price, price, is_open):
            traffic_gbps = float(demands.rate_gbps @ self._compute_distances(each))
            if cuts := self._build_cut(each, traffic_gbps, count):
                break
        ends = demands.source[is_short], demands.target[is_short]
        regions = list_cuts(topology, is_open & (sparse_price == 0), *ends)
        for is_inside in {each.tobytes(): each for each in regions}.values():
            is_outside_site = ~topology.find_sites_with(is_inside)
            is_crossing = is_inside[demands.source] & is_outside_site[demands.target]
            is_leaving = is_inside[topology.arc_tail] & ~is_inside[topology.arc_head]
            cuts += self._build_cut(1.0 * is_leaving, float(demands.rate_gbps @ is_crossing), count)
        return cuts

    def _list_prices(
        self, sparse_price: FloatArray, price: FloatArray, is_open: BoolArray
    ) -> Iterator[FloatArray]:
        """The solver does not price an arc without capacity. Each guess gives a valid cut."""
        is_closed = self._is_usable & ~is_open
        if is_closed.any():
            yield price_closed_arcs(self.topology, sparse_price, is_open)
        yield sparse_price + is_closed
        yield price + is_closed
        if is_closed.any():
            yield 1.0 * is_closed

    def _build_cut(self, price: FloatArray, traffic_gbps: float, count: FloatArray) -> list[Cut]:
        """Return the cut if ``count`` violates it."""
        cut = Cut(price @ self.circuit_gbps, traffic_gbps - float(price @ self.existing_gbps))
        is_violated = cut.minimum - cut.coefficient @ count > MIN_VIOLATION * traffic_gbps
        return [cut] if is_violated and cut.coefficient.any() else []
