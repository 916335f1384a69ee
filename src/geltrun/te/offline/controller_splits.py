"""Predict the splits of a deployment's controllers, by running their planning step.

A controller keeps its splits while they lose no traffic. The loads of links that are not full
therefore depend on its first plan, and are not the optimum of any one solve. Its tolerance is too
wide to measure a loss, so each demand keeps the carried rate of the accurate prediction.
See journal/predicting-link-loads.md.
"""

from dataclasses import dataclass, field, replace
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray, select_rows
from geltrun.model.deployment import Network, PlanningModel
from geltrun.model.packing import EPSILON_GBPS, USABLE_FRACTION, shrink_flows
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.paths import PathSet
from geltrun.model.traffic import DemandEstimate, Demands
from geltrun.solver.compiled_paths import compute_demand_minimum, merge_flows
from geltrun.te.slice_routing import SliceRouting, route_slice

# What a controller's estimator reports for a pair with the default noise of the counters.
LOG_DEVIATION = 0.065
# After so many rounds, a demand that overloads an arc returns wholly to its feasible flows.
PARTIAL_ROUND_COUNT = 30
_OVERSHOOT = 1.2  # of the fraction that would just remove an overload, so that the rounds end


class PlanningStep(NamedTuple):
    """The inputs of one plan of every controller."""

    network: Network  # with the live capacity
    demands: Demands
    share: FloatArray  # [slice, arc]


@dataclass(frozen=True, eq=False)
class Controller:
    """What one slice's controller keeps between its plans."""

    slice_index: int
    model: PlanningModel
    constraints: PathConstraints
    provisioned_share: FloatArray  # [arc]; positive wherever a later share is
    last_step: PlanningStep | None = None
    result: SliceRouting = field(default_factory=lambda: SliceRouting({}, {}))

    def run_step(self, step: PlanningStep) -> "Controller":
        network, demands, share = step
        # A controller receives a change of its shares as a change of capacity.
        factor = share[self.slice_index] / (self.provisioned_share + EPSILON_GBPS)
        result = route_slice(
            network,
            DemandEstimate(0, demands, np.full(len(demands.source), LOG_DEVIATION)),
            self.model,
            network.topology.compute_arc_capacity() * factor,
            self.provisioned_share,
            network.find_slice_routers(self.slice_index),
            constraints=self.constraints,
            previous=self.result.selection,
            headends=self.result.headends,
        )
        return replace(self, last_step=step, result=result)

    def compute_splits(self) -> tuple[PathSet, FloatArray]:
        """Return the paths of the slice's demands in the last step, and their splits."""
        assert self.last_step and self.result.selection, "the controller has planned"
        (network, demands, share), selection = self.last_step, self.result.selection
        paths, traffic = selection.paths, selection.allocation.traffic
        demands = demands.select_pairs(network.router_slice[demands.source] == self.slice_index)
        pair = self.constraints.find_merged_demands(network.topology, demands, traffic.demands)
        path_index, paths = select_rows(paths.demand_offset, pair)[1], paths.select_demands(pair)
        row = (demands.pair_class * traffic.has_classes)[paths.path_demand]
        flow_gbps = selection.class_flow_gbps[row, path_index]
        split = flow_gbps / (paths.sum_by_demand(flow_gbps) + EPSILON_GBPS)[paths.path_demand]
        if (ceilings := network.arc_ceilings).has_soft_ceiling:
            # A headend fills its soft budget, and divides only the rest by the planned splits.
            soft_gbps = (
                ceilings.soft * share[self.slice_index] * network.topology.compute_arc_capacity()
            )
            rate_gbps = paths.repeat_by_path(demands.rate_gbps)
            inside = shrink_flows(paths, split * rate_gbps, soft_gbps) / (rate_gbps + EPSILON_GBPS)
            split = inside + split * (1 - paths.repeat_by_path(paths.sum_by_demand(inside)))
        return paths, split


def apply_splits(
    feasible: tuple[PathSet, FloatArray], splits: tuple[PathSet, FloatArray], limit_gbps: FloatArray
) -> tuple[PathSet, FloatArray]:
    """Move the ``feasible`` flows to ``splits``, as far as ``limit_gbps[arc]`` allows.

    Each demand carries as much as before.
    """
    paths, (split, feasible_gbps) = merge_flows(splits, feasible)
    demand, arc_count = paths.path_demand, len(limit_gbps)
    change_gbps = paths.sum_by_demand(feasible_gbps)[demand] * split - feasible_gbps
    limit_gbps = np.maximum(limit_gbps, paths.compute_arc_load(feasible_gbps, arc_count))
    moved_fraction, round_count = 1.0 * (paths.sum_by_demand(split) > 0.5), 0
    while True:
        moved_gbps = change_gbps * moved_fraction[demand]
        flow_gbps = np.maximum(feasible_gbps + moved_gbps, 0.0)
        excess_gbps = USABLE_FRACTION * paths.compute_arc_load(flow_gbps, arc_count) - limit_gbps
        if np.all(excess_gbps <= 0):
            return paths, flow_gbps
        added_gbps = paths.compute_arc_load(moved_gbps.clip(0), arc_count) + EPSILON_GBPS
        kept_fraction = (1 - _OVERSHOOT * excess_gbps / added_gbps).clip(0, 1)
        if (round_count := round_count + 1) > PARTIAL_ROUND_COUNT:
            kept_fraction = 1.0 * (excess_gbps <= 0)
        path_fraction = np.where(moved_gbps > 0, paths.compute_path_minimum(kept_fraction), 1.0)
        moved_fraction *= np.minimum(compute_demand_minimum(paths, path_fraction), 1.0)
