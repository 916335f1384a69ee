"""The central baseline and the optimum. docs/reference/report.md defines both."""

import heapq
import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property, lru_cache, partial, reduce
from typing import NamedTuple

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


class _SegmentRates(NamedTuple):
    central_gbps: FloatArray  # [slice]
    optimum_gbps: float = math.nan  # unless the optimum is computed
    class_gbps: FloatArray | None = None  # [central or optimum, class]
    uncontrolled_gbps: float | None = None  # see ``unsolved_segments``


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

    def add_segment(self, rates: _SegmentRates) -> None:
        if rates.uncontrolled_gbps is not None:
            self.unsolved_segments[len(self.central_gbps)] = rates.uncontrolled_gbps
        self.central_gbps.append(rates.central_gbps)
        self.optimum_gbps.append(rates.optimum_gbps)
        if rates.class_gbps is not None:
            self.class_gbps.append(rates.class_gbps)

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
        self._price: FloatArray = np.zeros(self._topology.arc_count)  # of the last solved segment
        self._priced_input: object = None  # of the last bound's distances
        # Of the present cycle, by state, row and replan. Each has the prices that followed.
        self._solved: dict[object, tuple[_SegmentRates, FloatArray]] = {}

    def compute_rates(
        self,
        traffic: CycleTraffic,
        replans: Sequence[Replan],
        uncertain_gigabits: FloatArray | None = None,
    ) -> BaselineRates:
        """Solve the ``MAX_CAPACITY_STATE_COUNT`` longest states of the network.

        A call with ``uncertain_gigabits[segment]`` continues the previous one. It solves as many
        states again, in descending order of those.
        """
        context, replan_times_s = self._context, [replan.time_s for replan in replans]
        times_s = sorted({*dict(traffic.list_segments(context)), *replan_times_s})
        rates, planned_input = BaselineRates([*times_s, traffic.boundary_s[-1]], [], []), None
        weights = uncertain_gigabits
        if weights is None:
            self._states, self._solved = list(map(self._identify_state, times_s)), {}
            self._solved_states, weights = set[int](), np.diff(rates.boundary_s)
        states, connectivity = zip(*self._states, strict=True)
        self._solved_states |= _select_next_states(states, weights, self._solved_states)
        is_solved = [state in self._solved_states for state in states]
        groups = _group_segments(
            rates.boundary_s, is_solved, connectivity, context.search_interval_s
        )
        build_union = lru_cache(maxsize=1)(lambda group: self._build_union(times_s, group))
        is_controlled = context.find_controlled_slices(traffic.cycle)
        bounds: dict[object, _SegmentRates] = {}
        for time_s, state, group in zip(times_s, states, groups, strict=True):
            row_index, index = traffic.find_row(time_s), bisect_right(replan_times_s, time_s) - 1
            key = group if len(group) > 1 else state, row_index, index
            if not is_solved[group.start]:
                if key not in bounds:
                    row = traffic.rows[row_index]
                    bounds[key] = self._compute_bound(build_union(group), row, is_controlled)
                rates.add_segment(bounds[key])
                continue
            if key not in self._solved:
                usable = build_union(group)
                if planned_input != (index, state):
                    planned_input, candidates = (index, state), replans[index].candidates
                    estimates = (self._follow_moves(each, usable.fraction) for each in candidates)
                    plans = [self._solve_central(usable, estimate) for estimate in estimates]
                self._solved[key] = self._solve_segment(usable, traffic.rows[row_index], plans)
            segment_rates, self._price = self._solved[key]
            rates.add_segment(segment_rates)
        return rates

    def _solve_segment(
        self, usable: _UsableNetwork, row: Demands, plans: list[ThroughputSolution]
    ) -> tuple[_SegmentRates, FloatArray]:
        """Also return the links' prices."""
        network = self._context.network
        find_demands = partial(usable.constraints.find_merged_demands, self._topology, row)
        replay = partial(replay_central, demands=row, capacity_gbps=usable.capacity_gbps)
        self._central, central_gbps = max(
            ((plan, replay(plan, site_pair=find_demands(plan.demands))) for plan in plans),
            key=lambda item: item[1].sum(),
        )
        pair_slice = network.router_slice[row.source]
        rates = _SegmentRates(sum_by_index(pair_slice, central_gbps, network.slice_count))
        if self._has_optimum:
            bound_gbps = self._optimum.compute_bound(usable, row, self._central)
            rates = rates._replace(optimum_gbps=bound_gbps)
        if self._has_optimum and row.has_classes:
            class_central_gbps = sum_by_index(row.pair_class, central_gbps, CLASS_COUNT)
            class_optimum_gbps = self._divide_optimum(usable, row, class_central_gbps)
            rates = rates._replace(class_gbps=np.array([class_central_gbps, class_optimum_gbps]))
        return rates, (self._optimum.solution or self._central).price

    def _build_usable_network(self, time_s: float) -> _UsableNetwork:
        context = self._context
        usable = context.compute_usable_conditions(time_s, has_latency=False)
        return _UsableNetwork(
            usable.capacity_gbps,
            context.build_path_constraints(usable),
            context.ingress.get_fractions(time_s) if context.ingress else None,
        )

    def _identify_state(self, time_s: float) -> tuple[int, object]:
        """Return a hash of the state, and a value that differs if other pairs are connected."""
        usable = self._build_usable_network(time_s)
        is_live = (usable.capacity_gbps.reshape(-1, 2) > 0).any(axis=1).repeat(2)
        components = self._topology.find_components(is_live).tobytes()
        return hash(usable.key), (hash(components), usable.constraints)

    def _build_union(self, times_s: list[float], segments: range) -> _UsableNetwork:
        """Return a network that carries at least as much as that of each of ``segments``."""
        networks = (self._build_usable_network(times_s[each]) for each in segments)
        return reduce(
            lambda a, b: replace(a, capacity_gbps=np.maximum(a.capacity_gbps, b.capacity_gbps)),
            networks,
        )

    def _compute_bound(
        self, usable: _UsableNetwork, row: Demands, is_controlled: BoolArray
    ) -> _SegmentRates:
        """Any link prices bound the throughput, and the last solve's are nearly optimal.

        The slices in ``is_controlled`` get their part first, so that their sum is a bound too.
        """
        network, price = self._context.network, self._price
        if self._priced_input != (priced_input := (usable.key[:2], price.tobytes())):
            self._priced_input = priced_input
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
        uncontrolled_gbps, remaining_gbps = float(slice_gbps[~is_controlled].sum()), bounds_gbps[-1]
        for is_selected in is_controlled, ~is_controlled:
            selected_gbps = slice_gbps[is_selected].sum()
            slice_gbps[is_selected] *= min(remaining_gbps / (selected_gbps or 1.0), 1.0)
            remaining_gbps = max(remaining_gbps - selected_gbps, 0.0)
        class_gbps = np.array([np.diff(bounds_gbps, prepend=0.0)] * 2) if row.has_classes else None
        return _SegmentRates(slice_gbps, float(bounds_gbps[-1]), class_gbps, uncontrolled_gbps)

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
        self, usable: _UsableNetwork, demands: Demands, central_gbps: FloatArray
    ) -> FloatArray:
        """Return what each class adds to the optimum of the classes above it.

        Classes need no solve if ``central_gbps[class]`` is all of their traffic that has a path.
        """
        total, bounds_gbps = self._optimum.solution, [0.0]
        assert total, "the optimum of all classes is solved first"
        merged_pair = usable.constraints.find_merged_demands(self._topology, demands, total.demands)
        connected_gbps = demands.rate_gbps * (np.diff(total.paths.demand_offset) > 0)[merged_pair]
        max_gbps = sum_by_index(demands.pair_class, connected_gbps, CLASS_COUNT).cumsum()
        is_proven = central_gbps.cumsum() >= (1 - CLASS_GAP_TOLERANCE) * max_gbps
        for index, optimum in enumerate(self._class_optima):
            if is_proven[index]:
                bounds_gbps.append(max_gbps[index])
                continue
            selected = demands.build_demands(demands.rate_gbps * (demands.pair_class <= index))
            bounds_gbps.append(optimum.compute_bound(usable, selected, self._central))
        return np.diff([*bounds_gbps, total.upper_bound_gbps]).clip(0)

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


def _select_next_states(
    states: Sequence[int], weights: FloatArray, solved_states: set[int]
) -> set[int]:
    """Return the unsolved states with the largest sums of ``weights``. Both are by segment."""
    sums: dict[int, float] = defaultdict(float)
    for state, weight in zip(states, weights.tolist(), strict=True):
        if state not in solved_states:
            sums[state] += weight
    count = len(solved_states) or MAX_CAPACITY_STATE_COUNT
    return set(heapq.nlargest(count, sums, key=sums.__getitem__))


def _group_segments(
    boundary_s: list[float], is_solved: list[bool], connectivity: Sequence[object], max_s: float
) -> list[range]:
    """Return for each segment those that share its bound. Together they last at most ``max_s``."""
    groups: list[range] = []
    while (start := len(groups)) < len(is_solved):
        stop = start + 1
        while (
            stop < len(is_solved)
            and not (is_solved[start] or is_solved[stop])
            and connectivity[stop] == connectivity[start]
            and boundary_s[stop + 1] - boundary_s[start] <= max_s
        ):
            stop += 1
        groups += [range(start, stop)] * (stop - start)
    return groups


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
    if flow_gbps[~(is_admitted := is_admitted[paths.path_demand])].any():
        choices.append(flow_gbps * is_admitted)
    return max(
        (compute_deliveries(paths, each, capacity_gbps, demands.traffic_class) for each in choices),
        key=np.sum,
    )
