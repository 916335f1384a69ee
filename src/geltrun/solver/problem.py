"""The regularized path-flow problem, its settings and its solution.

With flow ``x[path] >= 0`` and arc load ``y = A x``, maximize

      sum over demands of  utility(total flow of the demand)
    - sum over paths   of  path_cost * x
    - sum over paths   of  split_penalty / (2 * demand_gbps) * ((x - anchor_gbps)^2 - anchor_gbps^2)
    - sum over arcs    of  curvature / 2 * y^2

subject to ``y <= limit_gbps``. The utility is concave and piecewise linear: tier ``t`` is
``tier_gbps[demand, t]`` wide and has slope ``tier_value[t]``. No flow exceeds the last tier.
``SoftLimits`` add a cost for each arc's load above a lower limit.
Values, costs and prices are per Gbps, on a scale where carried traffic has a value near 1.
"""

from dataclasses import dataclass
from enum import StrEnum
from functools import cached_property
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.paths import PathSet


class SoftLimits(NamedTuple):
    """A load that exceeds ``limit_gbps`` by ``e`` costs ``price * e + curvature / 2 * e^2``."""

    limit_gbps: FloatArray  # [arc], at most the problem's
    price: float
    curvature: FloatArray  # [arc], positive

    def compute_cost(self, load_gbps: FloatArray) -> float:
        excess_gbps = np.maximum(load_gbps - self.limit_gbps, 0.0)
        return float(excess_gbps @ (self.price + self.curvature / 2 * excess_gbps))

    def compute_best_limit(
        self, price: FloatArray, max_gbps: FloatArray, penalty: FloatArray | float = 0.0
    ) -> FloatArray:
        """Return the limit whose marginal cost is ``price``, less ``penalty`` times its excess."""
        excess_gbps = np.maximum(price - self.price, 0.0) / (self.curvature + penalty)
        limit_gbps: FloatArray = np.minimum(self.limit_gbps + excess_gbps, max_gbps)
        return limit_gbps


@dataclass(frozen=True, eq=False)
class FlowProblem:
    """Every array is finite and non-negative."""

    paths: PathSet
    path_cost: FloatArray  # [path]
    tier_gbps: FloatArray  # [demand, tier], widths
    tier_value: FloatArray  # [tier], non-increasing
    limit_gbps: FloatArray  # [arc]
    curvature: FloatArray  # [arc], per Gbps
    split_penalty: FloatArray | float = 0.0  # [demand], or one value for all
    anchor_gbps: FloatArray | float = 0.0  # [path], or one value for all
    soft_limits: SoftLimits | None = None

    @cached_property
    def demand_gbps(self) -> FloatArray:
        """[demand], the total width of the tiers."""
        demand_gbps: FloatArray = np.einsum("dt->d", self.tier_gbps, dtype=float)
        return demand_gbps

    def check_arrays(self) -> None:
        """Raise ValueError for a bad shape or value: the kernels check no index."""
        paths, arc_count = self.paths, len(self.limit_gbps)
        shapes = {
            "path_cost": (paths.path_count,),
            "tier_gbps": (paths.demand_count, max(self.tier_value.shape[-1], 1)),
            "tier_value": self.tier_gbps.shape[-1:],
            "limit_gbps": (arc_count,),
            "curvature": (arc_count,),
        }
        if np.ndim(self.anchor_gbps):
            shapes["anchor_gbps"] = (paths.path_count,)
        for name, shape in shapes.items():
            array = getattr(self, name)
            if array.shape != shape:
                raise ValueError(f"{name} has shape {array.shape}, expected {shape}")
            if not 0 <= array.min(initial=0) <= array.max(initial=0) < np.inf:
                invalid = array[~((array >= 0) & (array < np.inf))]
                raise ValueError(
                    f"{name} must be finite and non-negative, but contains {invalid[0]}"
                )
        if np.any(np.diff(self.tier_value) > 0):
            raise ValueError("tier_value must not increase along the tiers")
        if len(paths.arc) and not 0 <= paths.arc.min() <= paths.arc.max() < arc_count:
            raise ValueError(f"paths contains an arc index outside 0 to {arc_count - 1}")


@dataclass(frozen=True)
class SolverSettings:
    gap_tolerance: float = 1e-3  # on FlowSolution.gap
    max_iterations: int = 2000  # sweeps over the demands; a solve typically takes 10 to 100
    # The mean value of a Gbps, where priorities raise it above 1. It divides gap_tolerance, so that
    # the gap permits the same error in Gbps as without them.
    value_scale: float = 1.0
    # The fraction of the objective that scaling the flows to their limits may lose beyond the gap.
    # That loss hits all priorities alike, so value_scale does not divide it.
    overload_tolerance: float = 0.0


class SolverStatus(StrEnum):
    SOLVED = "solved"
    ITERATION_LIMIT = "iteration_limit"


@dataclass(frozen=True, eq=False)
class FlowSolution:
    """The flows are feasible and the bound is valid whatever the status."""

    problem: FlowProblem
    flow_gbps: FloatArray  # [path]
    price: FloatArray  # [arc], the marginal cost of load; meaningless where the limit is 0
    limit_price: FloatArray  # [arc], the part of price that is due to the limit
    objective: float
    upper_bound: float  # on the objective of any feasible flow
    status: SolverStatus
    iteration_count: int

    @classmethod
    def from_flows(cls, problem: FlowProblem, flow_gbps: FloatArray) -> "FlowSolution":
        """Return a warm start without prices. ``flow_gbps`` may be infeasible."""
        price = np.zeros(len(problem.limit_gbps))
        return cls(problem, flow_gbps, price, price, 0.0, np.inf, SolverStatus.ITERATION_LIMIT, 0)

    @cached_property
    def split(self) -> FloatArray:
        """[path], its flow as a fraction of ``demand_gbps``."""
        size_gbps = np.where(self.problem.demand_gbps > 0, self.problem.demand_gbps, np.inf)
        return self.flow_gbps / size_gbps.take(self.problem.paths.path_demand)

    @property
    def gap(self) -> float:
        return compute_relative_gap(self.objective, self.upper_bound)


def compute_relative_gap(lower_bound: float, upper_bound: float) -> float:
    if upper_bound <= lower_bound:
        return 0.0
    return (upper_bound - lower_bound) / max(abs(upper_bound), abs(lower_bound))
