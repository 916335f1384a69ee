"""One controller's planning step: from a demand estimate to a verified routing per headend."""

from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray, take_matches
from geltrun.model.deployment import ControllerConfig
from geltrun.model.limits import PREFERRED_PATHS_PER_POLICY
from geltrun.model.link_state import INTACT_LINK_STATE, LinkState
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.plan import Allowance, Routing
from geltrun.model.settings import Mode
from geltrun.model.traffic import DemandEstimate, Demands
from geltrun.solver.compiled_paths import match_paths
from geltrun.solver.flows import finish_solve, solve_flows
from geltrun.solver.problem import FlowProblem, FlowSolution
from geltrun.te.ceiling import compute_planned_ceiling
from geltrun.te.latency import compute_latency_cost
from geltrun.te.objective import compute_curvature
from geltrun.te.pairs import complete_estimate
from geltrun.te.path_finder import PathFinder
from geltrun.te.plan_check import PlanningError, verify_drains, verify_paths
from geltrun.te.planner_settings import DEFAULT_PLANNER_SETTINGS, PlannerSettings
from geltrun.te.policies import build_policy_tables
from geltrun.te.policy_paths import PolicyPaths
from geltrun.te.slice_routing import HeadendState, SliceRouting, route_slice
from geltrun.te.warm_starts import WarmStarts

__all__ = ["Planner", "PlanningError", "SliceRouting"]


class _WarmStart(NamedTuple):
    selection: PolicyPaths | None
    headends: dict[int, HeadendState]


class Planner:
    """Its only state is its last solutions and routings, so equal inputs give equal plans."""

    def __init__(
        self,
        config: ControllerConfig,
        mode: Mode,
        settings: PlannerSettings = DEFAULT_PLANNER_SETTINGS,
    ) -> None:
        self._topology = config.network.topology  # with every link up
        self._network = config.network  # with the arc latencies of the last call
        self._unusable_links: frozenset[int] = frozenset()  # of the last call
        self._model = config.planning_model
        self._mode = mode
        if mode is Mode.LP:
            settings = replace(settings, link_penalty=0.0, split_penalty=0.0)
        self._settings = settings
        self._network_solution: FlowSolution | None = None
        self._path_inputs: tuple[object, ...] = ()  # that determined its paths
        self._headends: dict[int, HeadendState] = {}
        self._starts: WarmStarts[_WarmStart] = WarmStarts()

    def compute_routings(
        self,
        estimate: DemandEstimate,
        capacity_gbps: FloatArray,
        available_share: FloatArray,
        routers: Sequence[int],
        link_state: LinkState = INTACT_LINK_STATE,
    ) -> SliceRouting:
        """Return a routing for each of ``routers``, or raise ``PlanningError``.

        ``capacity_gbps`` already lacks the failed and drained links. They set bundles' latency.
        """
        _require_non_negative(
            rate_gbps=estimate.demands.rate_gbps,
            log_deviation=estimate.log_deviation,
            capacity_gbps=capacity_gbps,
            available_share=available_share,
        )
        self._update_latency(link_state.down_links | link_state.drained_links)
        constraints = self._network.build_path_constraints(link_state)
        if self._mode is not Mode.BUDGETED:
            solution = self.solve_network(estimate.demands, capacity_gbps, constraints)
            return SliceRouting(
                self._build_unlimited_routings(estimate, solution, routers, constraints),
                {
                    "network_gap": solution.gap,
                    "network_iteration_count": float(solution.iteration_count),
                },
            )
        is_live = capacity_gbps > 0
        start = self._starts.select_solution(is_live) or _WarmStart(None, {})
        result = route_slice(
            self._network,
            estimate,
            self._model,
            capacity_gbps,
            available_share,
            routers,
            constraints=constraints,
            previous=start.selection,
            headends=self._headends | start.headends,
            settings=self._settings,
        )
        self._headends = self._headends | result.headends
        self._starts = self._starts.add_solution(
            is_live, _WarmStart(result.selection, self._headends)
        )
        return result

    def solve_network(
        self,
        demands: Demands,
        capacity_gbps: FloatArray,
        constraints: PathConstraints | None = None,
    ) -> FlowSolution:
        """Route every slice's demands on the whole links, as this controller sees them."""
        constraints = constraints or self._network.build_path_constraints()
        demands = constraints.merge_classes(self._network.topology, demands)
        inputs = demands.pair_keys.tobytes(), (capacity_gbps > 0).tobytes(), constraints
        finder = PathFinder(self._network, demands, capacity_gbps, constraints)
        if self._network_solution and inputs == self._path_inputs:
            paths = self._network_solution.problem.paths
        else:
            paths = finder.collect_paths(self._model.paths)
        capacity_gbps = capacity_gbps * compute_planned_ceiling(finder, capacity_gbps)
        # The anchor is the lowest-latency path. It depends on no history, so controllers with
        # equal views solve equal problems.
        is_shortest = np.arange(paths.path_count) == paths.demand_offset[paths.path_demand]
        settings = self._settings
        arc_cost = compute_latency_cost(self._network, settings.latency_cost)
        problem = FlowProblem(
            paths,
            paths.sum_along_paths(arc_cost),
            demands.rate_gbps[:, None],
            np.ones(1),
            capacity_gbps,
            compute_curvature(capacity_gbps, self._model.is_regularized, settings.link_penalty),
            settings.split_penalty,
            demands.rate_gbps[paths.path_demand] * is_shortest,
        )
        solution = solve_flows(problem, self._network_solution, settings.network_solver)
        self._network_solution = finish_solve(solution, settings.network_solver)
        self._path_inputs = inputs
        return self._network_solution

    def _update_latency(self, unusable_links: frozenset[int]) -> None:
        """Keep the topology object while its latencies hold, so that cached paths stay valid."""
        if unusable_links == self._unusable_links:
            return
        self._unusable_links = unusable_links
        topology, network = self._topology, self._network
        compute = (
            topology.compute_arc_max_latency
            if network.has_classes
            else topology.compute_arc_latency
        )
        if not np.allclose(compute(unusable_links), network.routing_latency_ms):
            self._network = replace(network, topology=topology.fail_links(unusable_links))
            self._path_inputs = ()

    def _build_unlimited_routings(
        self,
        estimate: DemandEstimate,
        solution: FlowSolution,
        routers: Sequence[int],
        constraints: PathConstraints,
    ) -> dict[int, Routing]:
        """Return the splits of ``solution``. A pair without flow takes its lowest-latency path."""
        traffic = complete_estimate(estimate, routers, self._network)
        demands = traffic.demands
        finder = PathFinder(self._network, demands, solution.problem.limit_gbps, constraints)
        paths = finder.collect_paths(self._model.paths)
        solved_class = constraints.merge_classes(self._topology, estimate.demands).traffic_class
        match = match_paths(paths, solution.problem.paths, demands.traffic_class, solved_class)
        flow_gbps = take_matches(solution.flow_gbps, match, 0.0)
        is_unrouted = (paths.sum_by_demand(flow_gbps) == 0) & (np.diff(paths.demand_offset) > 0)
        flow_gbps[paths.demand_offset[:-1][is_unrouted]] = 1.0
        rank = paths.rank_paths(-flow_gbps)
        flow_gbps *= rank < (self._network.max_paths_per_policy or PREFERRED_PATHS_PER_POLICY)
        is_kept = rank < PREFERRED_PATHS_PER_POLICY
        paths, flow_gbps = paths.select_paths(is_kept), flow_gbps[is_kept]
        class_flow_gbps = np.tile(flow_gbps, (len(traffic.class_gbps), 1))
        routings = {}
        for router, table in build_policy_tables(routers, traffic, paths, class_flow_gbps).items():
            verify_paths(self._network, router, table)
            verify_drains(self._topology, constraints, finder.capacity_gbps > 0, router, table)
            policies = replace(table, rate_limit_gbps=np.full(len(table.endpoint), np.inf))
            routings[router] = Routing(policies, Allowance.from_dense(np.zeros(0)))
        return routings


def _require_non_negative(**arrays: FloatArray) -> None:
    for name, array in arrays.items():
        is_valid = np.isfinite(array) & (array >= 0)
        if not is_valid.all():
            index = int(np.argmin(is_valid))
            raise PlanningError(f"{name}[{index}] is {array[index]}; expected a finite value >= 0")
