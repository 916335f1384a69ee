"""The central baseline and the optimum. docs/reference/report.md defines both."""

import heapq
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property, partial

import numpy as np

from geltrun.lab.dataplane.links import limit_by_priority
from geltrun.lab.evaluation.conditions import RunContext
from geltrun.lab.evaluation.estimates import Replan
from geltrun.lab.evaluation.forwarding import compute_deliveries
from geltrun.lab.evaluation.replay import CycleTraffic
from geltrun.model.arrays import BoolArray, FloatArray, IntArray, select_rows, sum_by_index
from geltrun.model.classes import CLASS_COUNT, TrafficClass
from geltrun.model.ingress import find_local_pairs
from geltrun.model.path_constraints import NO_CONSTRAINTS, PathConstraints
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands, compute_pair_keys
from geltrun.solver.paths import compute_distances
from geltrun.solver.throughput import ThroughputSolution, Tiers, maximize_throughput

GAP_TOLERANCE = 2e-4
# Only a cycle's longest states are solved at first. A region's return has thousands of short ones.
MAX_CAPACITY_STATE_COUNT = 16
MIN_ADMITTED_FRACTION = 1e-3  # below it, the linear program has rejected a demand
# The central baseline gives up a class only for ten times as much of the next one.
CLASS_VALUE = np.array([100.0, 10.0, 1.0])
# Interactive traffic is compared with its optimum to 1e-4.
CLASS_GAP_TOLERANCE = 1e-5


@dataclass(frozen=True, eq=False)
class BaselineRates:
    boundary_s: list[float]  # [segment + 1]
    optimum_gbps: list[float]  # [segment]
    central_gbps: list[FloatArray]  # [segment][slice]
    class_gbps: list[FloatArray] = field(
        default_factory=list
    )  # [segment][central or optimum, class]
    # The segments in which both baselines are an upper bound from another state's link prices.
    # Each has the Gbps of the connected pairs in the slices without a controller.
    unsolved_segments: dict[int, float] = field(default_factory=dict)

    def repeat_segment(self, segment: int) -> None:
        if segment in self.unsolved_segments:
            self.unsolved_segments[len(self.central_gbps)] = self.unsolved_segments[segment]
        self.central_gbps.append(self.central_gbps[segment])
        self.optimum_gbps.extend(self.optimum_gbps[segment : segment + 1])
        self.class_gbps.extend(self.class_gbps[segment : segment + 1])

    def find_segment(self, time_s: float) -> int:
        return bisect_right(self.boundary_s, time_s) - 1

    def compute_mean_optimum(self) -> float:
        return float(np.average(self.optimum_gbps, weights=np.diff(self.boundary_s)))

    def compute_mean_central(self) -> FloatArray:
        return np.asarray(np.average(self.central_gbps, axis=0, weights=np.diff(self.boundary_s)))

    def compute_class_means(self, traffic_class: int) -> tuple[float, float]:
        """Return what the central baseline and the optimum carry of one class."""
        mean_gbps = np.average(self.class_gbps, axis=0, weights=np.diff(self.boundary_s))
        return float(mean_gbps[0, traffic_class]), float(mean_gbps[1, traffic_class])


@dataclass(frozen=True, eq=False)
class _UsableNetwork:
    capacity_gbps: FloatArray  # [arc], without failed and drained links
    constraints: PathConstraints
    fraction: FloatArray | None = None  # [router], of its site's traffic

    @cached_property
    def key(self) -> tuple[bytes, PathConstraints, bytes]:
        fraction = b"" if self.fraction is None else self.fraction.tobytes()
        return self.capacity_gbps.tobytes(), self.constraints, fraction


class _Optimum:
    """Each solve is warm-started from the one before, and skipped if its input is the same."""

    def __init__(self, topology: Topology, gap_tolerance: float = GAP_TOLERANCE) -> None:
        self._gap_tolerance = gap_tolerance
        self._topology = topology
        self.solution: ThroughputSolution | None = None
        self._usable = _UsableNetwork(np.zeros(0), NO_CONSTRAINTS)

    def compute_bound(
        self, usable: _UsableNetwork, demands: Demands, first_start: ThroughputSolution | None
    ) -> float:
        demands = usable.constraints.merge_classes(self._topology, demands)
        if not (
            self.solution
            and usable.key == self._usable.key
            and np.array_equal(demands.rate_gbps, self.solution.demands.rate_gbps)
        ):
            self._usable = usable
            self.solution = maximize_throughput(
                self._topology,
                usable.capacity_gbps,
                demands,
                self.solution or first_start,
                self._gap_tolerance,
                usable.constraints.remove_hop_limit(),
            )
        return self.solution.upper_bound_gbps


class Baselines:
    """Solves consecutive cycles. Both baselines react to a failure, drain or move at once."""

    def __init__(self, context: RunContext, has_optimum: bool = True) -> None:
        self._has_optimum = has_optimum
        self._context = context
        self._topology = context.network.topology
        self._optimum = _Optimum(self._topology)
        self._class_optima = [
            _Optimum(self._topology, CLASS_GAP_TOLERANCE) for _ in range(TrafficClass.BULK)
        ]
        # A start from the optimum would give the central baseline knowledge of true demand.
        self._central: ThroughputSolution | None = None
        self._priced_input: object = None  # of the last bound's distances

    def compute_rates(
        self, traffic: CycleTraffic, replans: Sequence[Replan], state_factor: int = 1
    ) -> BaselineRates:
        """Solve the ``state_factor * MAX_CAPACITY_STATE_COUNT`` longest states of the network."""
        context, network = self._context, self._context.network
        replan_times_s = [replan.time_s for replan in replans]
        times_s = sorted({*dict(traffic.list_segments(context)), *replan_times_s})
        rates, planned_input = BaselineRates([*times_s, traffic.boundary_s[-1]], [], []), None
        states = [hash(self._build_usable_network(each).key) for each in times_s]
        durations_s: dict[int, float] = defaultdict(float)
        for state, duration_s in zip(states, np.diff(rates.boundary_s), strict=True):
            durations_s[state] += duration_s
        count = state_factor * MAX_CAPACITY_STATE_COUNT
        solved_states = heapq.nlargest(count, durations_s, key=durations_s.__getitem__)
        is_controlled = context.find_controlled_slices(traffic.cycle)
        first_segments: dict[tuple[int, int, int], int] = {}  # by state, row and replan
        for segment, (time_s, state) in enumerate(zip(times_s, states, strict=True)):
            row_index, index = traffic.find_row(time_s), bisect_right(replan_times_s, time_s) - 1
            if (first := first_segments.setdefault((state, row_index, index), segment)) < segment:
                rates.repeat_segment(first)
                continue
            row, usable = traffic.rows[row_index], self._build_usable_network(time_s)
            if state not in solved_states:
                self._add_bound(rates, usable, row, is_controlled)
                continue
            if planned_input != (index, usable.key):
                planned_input, candidates = (index, usable.key), replans[index].candidates
                estimates = (self._follow_moves(each, usable.fraction) for each in candidates)
                plans = [self._solve_central(usable, estimate) for estimate in estimates]
            find_demands = partial(usable.constraints.find_merged_demands, self._topology, row)
            self._central, central_gbps = max(
                (
                    (p, replay_central(p, row, usable.capacity_gbps, find_demands(p.demands)))
                    for p in plans
                ),
                key=lambda item: item[1].sum(),
            )
            pair_slice = network.router_slice[row.source]
            rates.central_gbps.append(sum_by_index(pair_slice, central_gbps, network.slice_count))
            if not self._has_optimum:
                continue
            bound_gbps = self._optimum.compute_bound(usable, row, self._central)
            rates.optimum_gbps.append(bound_gbps)
            if row.has_classes:
                class_central_gbps = sum_by_index(row.pair_class, central_gbps, CLASS_COUNT)
                class_optimum_gbps = self._divide_optimum(usable, row, bound_gbps)
                rates.class_gbps.append(np.array([class_central_gbps, class_optimum_gbps]))
        return rates

    def _build_usable_network(self, time_s: float) -> _UsableNetwork:
        context = self._context
        return _UsableNetwork(
            context.compute_usable_conditions(time_s).capacity_gbps,
            context.build_path_constraints(time_s),
            context.ingress.get_fractions(time_s) if context.ingress else None,
        )

    def _add_bound(
        self, rates: BaselineRates, usable: _UsableNetwork, row: Demands, is_controlled: BoolArray
    ) -> None:
        """Any link prices bound the throughput, and the last solve's are nearly optimal.

        The slices in ``is_controlled`` get their part first, so that their sum is a bound too.
        """
        network, solution = self._context.network, self._optimum.solution or self._central
        if self._priced_input != (usable.key, solution):
            self._priced_input = usable.key, solution
            price = solution.price if solution else np.zeros_like(usable.capacity_gbps)
            weight = np.where(usable.capacity_gbps > 0, price, np.inf)
            options = usable.constraints.remove_hop_limit(), row.traffic_class
            distance = compute_distances(self._topology, weight, row.source, row.target, *options)
            self._distance = np.where(find_local_pairs(row, self._topology), np.inf, distance)
            self._capacity_cost_gbps = float(price @ usable.capacity_gbps)
        connected_gbps = row.rate_gbps * np.isfinite(self._distance)
        profit_gbps = row.rate_gbps * np.maximum(1 - self._distance, 0.0)
        bounds_gbps = np.minimum(  # [class], with the classes above it
            sum_by_index(row.pair_class, connected_gbps, CLASS_COUNT).cumsum(),
            sum_by_index(row.pair_class, profit_gbps, CLASS_COUNT).cumsum()
            + self._capacity_cost_gbps,
        )
        pair_slice = network.router_slice[row.source]
        slice_gbps = sum_by_index(pair_slice, connected_gbps, network.slice_count)
        rates.unsolved_segments[len(rates.central_gbps)] = float(slice_gbps[~is_controlled].sum())
        remaining_gbps = bounds_gbps[-1]
        for is_selected in is_controlled, ~is_controlled:
            selected_gbps = slice_gbps[is_selected].sum()
            slice_gbps[is_selected] *= min(remaining_gbps / (selected_gbps or 1.0), 1.0)
            remaining_gbps = max(remaining_gbps - selected_gbps, 0.0)
        rates.central_gbps.append(slice_gbps)
        if self._has_optimum:
            rates.optimum_gbps.append(float(bounds_gbps[-1]))
            if row.has_classes:
                rates.class_gbps.append(np.array([np.diff(bounds_gbps, prepend=0.0)] * 2))

    def _follow_moves(self, estimate: Demands, fraction: FloatArray | None) -> Demands:
        """Divide each site's estimated traffic among its routers as the true traffic divides."""
        if fraction is None:
            return estimate
        source_site = self._topology.router_site[estimate.source]
        keys = compute_pair_keys(source_site, estimate.target, estimate.traffic_class)
        site_pair = np.unique(keys, return_inverse=True)[1]
        site_gbps = np.bincount(site_pair, estimate.rate_gbps)
        return estimate.build_demands(site_gbps[site_pair] * fraction[estimate.source])

    def _divide_optimum(
        self, usable: _UsableNetwork, demands: Demands, optimum_gbps: float
    ) -> FloatArray:
        """Return what each class adds to the optimum of the classes above it."""
        bounds_gbps = [0.0]
        for index, optimum in enumerate(self._class_optima):
            selected = demands.build_demands(demands.rate_gbps * (demands.pair_class <= index))
            bounds_gbps.append(optimum.compute_bound(usable, selected, self._central))
        return np.diff([*bounds_gbps, optimum_gbps]).clip(0)

    def _solve_central(self, usable: _UsableNetwork, estimate: Demands) -> ThroughputSolution:
        topology, constraints = self._topology, usable.constraints
        merged, tiers = constraints.merge_classes(topology, estimate), None
        if estimate.has_classes:
            class_gbps = constraints.compute_class_rates(topology, estimate, merged)
            tiers = Tiers(class_gbps.T.copy(), CLASS_VALUE)
        return maximize_throughput(
            self._topology,
            usable.capacity_gbps,
            merged,
            self._central,
            GAP_TOLERANCE,
            constraints,
            tiers,
        )


def replay_central(
    solution: ThroughputSolution, demands: Demands, capacity_gbps: FloatArray, site_pair: IntArray
) -> FloatArray:
    """Return the Gbps that the solution's splits deliver of each demand, with no rate limit.

    ``site_pair[demand]`` is its index in the solution's demands.

    The program defines no split for a demand that it rejects. Routing such demands congests links
    that others need, and dropping them wastes spare capacity, so the better result counts.
    """
    paths = solution.paths.select_demands(site_pair) if demands.has_classes else solution.paths
    split = solution.split[select_rows(solution.paths.demand_offset, site_pair)[1]]
    flow_gbps = demands.rate_gbps[paths.path_demand] * split
    tier_gbps = solution.flows.problem.tier_gbps.T
    admitted_gbps = limit_by_priority(tier_gbps, solution.paths.sum_by_demand(solution.flow_gbps))
    tier = demands.pair_class if demands.has_classes else 0
    is_admitted = (admitted_gbps >= MIN_ADMITTED_FRACTION * tier_gbps)[tier, site_pair]
    choices = [flow_gbps]
    if not is_admitted.all():
        choices.append(flow_gbps * is_admitted[paths.path_demand])
    return max(
        (compute_deliveries(paths, each, capacity_gbps, demands.traffic_class) for each in choices),
        key=np.sum,
    )
