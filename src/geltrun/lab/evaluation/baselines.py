"""The central baseline and the optimum. docs/reference/report.md defines both."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import partial

import numpy as np

from geltrun.lab.dataplane.links import limit_by_priority
from geltrun.lab.evaluation.conditions import RunContext
from geltrun.lab.evaluation.estimates import Replan
from geltrun.lab.evaluation.forwarding import compute_deliveries
from geltrun.lab.evaluation.replay import CycleTraffic
from geltrun.model.arrays import FloatArray, IntArray, select_rows, sum_by_index
from geltrun.model.classes import CLASS_COUNT, TrafficClass
from geltrun.model.path_constraints import NO_CONSTRAINTS, PathConstraints
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands, compute_pair_keys
from geltrun.solver.throughput import ThroughputSolution, Tiers, maximize_throughput

GAP_TOLERANCE = 2e-4
# A cycle with more states of live capacity gives the baselines its highest capacities in the rest.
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
    has_merged_states: bool = False  # some segments got more capacity than they had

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

    @property
    def key(self) -> tuple[bytes, PathConstraints]:
        return self.capacity_gbps.tobytes(), self.constraints


class _Optimum:
    """Each solve is warm-started from the one before, and skipped if its input is the same."""

    def __init__(self, topology: Topology, gap_tolerance: float = GAP_TOLERANCE) -> None:
        self._gap_tolerance = gap_tolerance
        self._topology = topology
        self._solution: ThroughputSolution | None = None
        self._usable = _UsableNetwork(np.zeros(0), NO_CONSTRAINTS)

    def compute_bound(
        self, usable: _UsableNetwork, demands: Demands, first_start: ThroughputSolution | None
    ) -> float:
        demands = usable.constraints.merge_classes(self._topology, demands)
        if not (
            self._solution
            and usable.key == self._usable.key
            and np.array_equal(demands.rate_gbps, self._solution.demands.rate_gbps)
        ):
            self._usable = usable
            self._solution = maximize_throughput(
                self._topology,
                usable.capacity_gbps,
                demands,
                self._solution or first_start,
                self._gap_tolerance,
                usable.constraints.remove_hop_limit(),
            )
        return self._solution.upper_bound_gbps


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

    def compute_rates(
        self, traffic: CycleTraffic, replans: Sequence[Replan], may_merge_states: bool = True
    ) -> BaselineRates:
        context, network = self._context, self._context.network
        replan_times_s = [replan.time_s for replan in replans]
        times_s = sorted({*dict(traffic.list_segments(context)), *replan_times_s})
        boundary_s, planned_input = [*times_s, traffic.boundary_s[-1]], None
        live_gbps = [context.compute_usable_conditions(each).capacity_gbps for each in times_s]
        capacities_gbps = _merge_states(live_gbps, boundary_s) if may_merge_states else live_gbps
        rates = BaselineRates(boundary_s, [], [], [], capacities_gbps is not live_gbps)
        for time_s, capacity_gbps in zip(times_s, capacities_gbps, strict=True):
            row = traffic.rows[traffic.find_row(time_s)]
            index = bisect_right(replan_times_s, time_s) - 1
            usable = _UsableNetwork(capacity_gbps, context.build_path_constraints(time_s))
            fraction = context.ingress.get_fractions(time_s) if context.ingress else None
            key = index, usable.key, None if fraction is None else fraction.tobytes()
            if planned_input != key:
                planned_input = key
                estimates = (self._follow_moves(c, fraction) for c in replans[index].candidates)
                plans = [self._solve_central(usable, estimate) for estimate in estimates]
            find_demands = partial(usable.constraints.find_merged_demands, self._topology, row)
            self._central, central_gbps = max(
                (
                    (p, replay_central(p, row, capacity_gbps, find_demands(p.demands)))
                    for p in plans
                ),
                key=lambda item: item[1].sum(),
            )
            pair_slice = network.site_slice[row.source]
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


def _merge_states(capacities: list[FloatArray], boundary_s: list[float]) -> list[FloatArray]:
    """Return the list ``capacities`` itself if it has at most MAX_CAPACITY_STATE_COUNT states."""
    total_s: dict[bytes, float] = defaultdict(float)
    for capacity_gbps, duration_s in zip(capacities, np.diff(boundary_s), strict=True):
        total_s[capacity_gbps.tobytes()] += duration_s
    shortest = set(sorted(total_s, key=lambda key: -total_s[key])[MAX_CAPACITY_STATE_COUNT - 1 :])
    if len(shortest) <= 1:
        return capacities
    merged_gbps = np.max([np.frombuffer(key) for key in shortest], axis=0)
    return [merged_gbps if each.tobytes() in shortest else each for each in capacities]
