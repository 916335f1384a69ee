"""Attribute a cycle's lost traffic to its causes, by adding one constraint at a time.

    offered >= servable >= optimum >= optimum inside the shares >= the same on the installed paths
            >= delivered by the policies at the cycle's end, against delivered over the cycle

Each cause is the difference of two neighbours, so the causes sum to the lost traffic.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from geltrun.lab.evaluation.baselines import GAP_TOLERANCE, BaselineRates
from geltrun.lab.evaluation.conditions import RunContext
from geltrun.lab.evaluation.estimates import Estimate
from geltrun.lab.evaluation.forwarding import DELIVERED, DROP_TOLERANCE
from geltrun.lab.evaluation.network_state import Configuration, NetworkState
from geltrun.lab.evaluation.trace import concatenate_tables
from geltrun.lab.verification.traffic import CycleSummary
from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.traffic import Demands
from geltrun.solver.flows import solve_flows
from geltrun.solver.problem import SolverSettings
from geltrun.solver.throughput import build_throughput_problem, maximize_throughput

CAUSES = (
    "unservable",
    "capacity",
    "share",
    "paths",
    "estimate",
    "lag",
    "grants",
    "outage",
    "rollout",
)


@dataclass(frozen=True, eq=False)
class LossAnalysis:
    context: RunContext
    # These four hold at the cycle's settled time.
    demands: Demands
    observed_demands: Demands  # the true rates that the latest telemetry describes
    estimates: dict[int, Estimate]  # by slice
    configuration: Configuration
    planned_routers: Sequence[int]  # that installed a plan during the cycle

    def compute_breakdown(self, summary: CycleSummary, rates: BaselineRates) -> dict[str, float]:
        """Return the mean Gbps lost to each of ``CAUSES``."""
        context, demands = self.context, self.demands
        settled_at_s = context.settings.compute_settled_time(summary.cycle)
        conditions = context.compute_conditions(settled_at_s)
        optimum_gbps = rates.optimum_gbps[rates.find_segment(settled_at_s)]
        topology = context.network.topology
        offered_gbps = demands.to_dense(topology.site_count, topology.router_count)
        state = NetworkState(context, conditions, demands, self.configuration)
        state.advance_time(1.0, DROP_TOLERANCE)
        settled_gbps = state.compute_pair_totals()[DELIVERED]
        loss = dict.fromkeys(CAUSES, 0.0)
        usable = context.compute_usable_conditions(settled_at_s)
        constraints = context.build_path_constraints(usable).remove_hop_limit()
        ungranted_routers = context.list_ungranted_routers(settled_at_s)
        for routers, budget_gbps in self._list_budgets(usable.capacity_gbps):
            pairs = np.flatnonzero(np.isin(demands.source, routers))
            settled = float(settled_gbps[pairs].sum())
            any_paths = self._solve_any_paths(pairs, budget_gbps, constraints, optimum_gbps)
            installed = self._solve_installed_paths(routers, offered_gbps, budget_gbps)
            installed = max(installed, settled)
            loss["paths"] += max(any_paths - installed, 0.0)
            fractions = self._apportion_loss(
                pairs, settled_gbps, conditions.is_rogue, ungranted_routers
            )
            for cause, fraction in fractions.items():
                loss[cause] += fraction * (installed - settled)
        loss["share"] = optimum_gbps - float(settled_gbps.sum()) - sum(loss.values())
        loss["unservable"] = summary.unservable_gbps
        mean_optimum_gbps = rates.compute_mean_optimum()
        loss["capacity"] = summary.offered_gbps - summary.unservable_gbps - mean_optimum_gbps
        loss["rollout"] = summary.offered_gbps - summary.delivered_gbps - sum(loss.values())
        return loss

    def _list_budgets(self, capacity_gbps: FloatArray) -> list[tuple[list[int], FloatArray]]:
        """Return the groups of headends that have a common budget."""
        network = self.context.network
        if not self.context.has_policer:
            return [(list(range(network.topology.router_count)), capacity_gbps)]
        return [
            (network.find_slice_routers(index), share * capacity_gbps)
            for index, share in enumerate(self.configuration.share)
        ]

    def _solve_any_paths(
        self,
        pairs: IntArray,
        budget_gbps: FloatArray,
        constraints: PathConstraints,
        optimum_gbps: float,
    ) -> float:
        if not self.context.has_policer:
            return optimum_gbps
        topology = self.context.network.topology
        own_demands = constraints.merge_classes(topology, self.demands.select_pairs(pairs))
        solution = maximize_throughput(
            topology, budget_gbps, own_demands, None, GAP_TOLERANCE, constraints
        )
        return solution.upper_bound_gbps

    def _solve_installed_paths(
        self, routers: list[int], offered_gbps: FloatArray, budget_gbps: FloatArray
    ) -> float:
        tables = self.configuration.tables
        table = concatenate_tables([tables[router] for router in routers])
        rate_gbps = np.concatenate([tables[s].select_rates(offered_gbps[s]) for s in routers])
        problem = build_throughput_problem(table.paths, budget_gbps, rate_gbps)
        return float(solve_flows(problem, None, SolverSettings(GAP_TOLERANCE)).flow_gbps.sum())

    def _apportion_loss(
        self,
        pairs: IntArray,
        settled_gbps: FloatArray,
        is_rogue: BoolArray,
        ungranted_routers: list[int],
    ) -> dict[str, float]:
        """Return the fractions of the loss that a plan made with true demand would avoid.

        A pair's loss is divided in proportion to its two errors: the estimate's from the traffic
        that was measured, and that traffic's from this cycle's.
        """
        true_gbps = self.demands.rate_gbps[pairs]
        observed_gbps = self.observed_demands.rate_gbps[pairs]
        pair_slice = self.context.network.router_slice[self.demands.source[pairs]]
        is_planned = (
            np.isin(self.demands.source[pairs], self.planned_routers) & ~is_rogue[pair_slice]
        )
        is_granted = ~np.isin(self.demands.source[pairs], ungranted_routers)
        estimate_gbps = np.zeros(len(pairs))
        for slice_index, estimate in self.estimates.items():
            is_own = pair_slice == slice_index
            estimate_gbps[is_own] = np.nan_to_num(estimate.rate_gbps[pairs[is_own]])
        lag_gbps = np.abs(true_gbps - observed_gbps)
        lag_fraction = lag_gbps / (lag_gbps + np.abs(observed_gbps - estimate_gbps) + EPSILON_GBPS)
        weight = np.maximum(true_gbps - settled_gbps[pairs], 0.0) + EPSILON_GBPS
        weight /= weight.sum()
        return {
            "estimate": float(weight @ (is_planned * is_granted * (1 - lag_fraction))),
            "lag": float(weight @ (is_planned * is_granted * lag_fraction)),
            "grants": float(weight @ (is_planned & ~is_granted)),
            "outage": float(weight @ ~is_planned),
        }
