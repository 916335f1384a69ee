"""The regularized path-flow problem, its settings and its solution.

With flow ``x[path] >= 0`` and arc load ``y = A x``, maximize

      sum over demands of  utility(total flow of the demand)
    - sum over paths   of  path_cost * x + split_penalty / (2 * demand_gbps) * (x - anchor_gbps)^2
    - sum over arcs    of  curvature / 2 * ((y + background_gbps)^2 - background_gbps^2)

subject to ``y <= limit_gbps``. The utility is concave and piecewise linear: tier ``t`` is
``tier_gbps[demand, t]`` wide and has slope ``tier_value[t]``. No flow exceeds the last tier.
Values, costs and prices are per Gbps, on a scale where carried traffic has a value near 1.
"""

from dataclasses import dataclass
from enum import StrEnum
from functools import cached_property

from geltrun.model.arrays import FloatArray
from geltrun.model.paths import PathSet


@dataclass(frozen=True, eq=False)
class FlowProblem:
    """Every array is finite and non-negative."""

    paths: PathSet
    path_cost: FloatArray  # [path]
    tier_gbps: FloatArray  # [demand, tier], widths
    tier_value: FloatArray  # [tier] or [demand, tier], non-increasing along the tiers
    limit_gbps: FloatArray  # [arc]; bounds y alone, without the background
    curvature: FloatArray  # [arc], per Gbps
    background_gbps: FloatArray  # [arc]
    split_penalty: float = 0.0
    anchor_gbps: FloatArray | None = None  # [path]; None is all zeros

    @cached_property
    def demand_gbps(self) -> FloatArray:
        """[demand], the total width of the tiers."""
        demand_gbps: FloatArray = self.tier_gbps.sum(axis=1, dtype=float)
        return demand_gbps


@dataclass(frozen=True)
class SolverSettings:
    gap_tolerance: float = 1e-3  # on FlowSolution.gap
    max_iterations: int = 4000


class SolverStatus(StrEnum):
    SOLVED = "solved"
    ITERATION_LIMIT = "iteration_limit"


@dataclass(frozen=True, eq=False)
class FlowSolution:
    """The flows are feasible and the bound is valid whatever the status."""

    problem: FlowProblem
    flow_gbps: FloatArray  # [path]
    price: FloatArray  # [arc], the marginal cost of load: the penalty's slope plus the limit's dual
    objective: float
    upper_bound: float  # on the objective of any feasible flow
    status: SolverStatus
    iteration_count: int

    @property
    def gap(self) -> float:
        return compute_relative_gap(self.objective, self.upper_bound)


def compute_relative_gap(lower_bound: float, upper_bound: float) -> float:
    if upper_bound <= lower_bound:
        return 0.0
    return (upper_bound - lower_bound) / max(abs(upper_bound), abs(lower_bound))
