"""The planner's parameters. Values and costs are relative to one Gbps of delivered traffic."""

from dataclasses import dataclass


@dataclass(frozen=True)
class PlannerSettings:
    link_penalty: float = 0.02  # of the whole-network solve, for an arc of the mean capacity
    budget_penalty: float = 0.03  # the marginal cost of load on an arc whose budget is full
    split_penalty: float = 0.02  # of the whole-network solve
    churn_penalty: float = 0.1  # the split penalty of the own-slice solve, around the last plan
    latency_cost: float = 0.05  # of a path with the mean latency between sites
    is_hedged: bool = True
    path_rounds: int = 2  # of path generation per cycle
    cold_path_rounds: int = 12  # of path generation without a previous solution
    standby_count: int = 2  # candidates of weight 0 per policy, for local repair
    burst_path_count: int = 6  # paths with distinct last hops, for a pair of the mean rate
    refinement_steps: int = 40  # of the allowances, on sampled demands
    gap_tolerance: float = 2e-4  # of the whole-network solve
    slice_gap_tolerance: float = 1e-3
    max_iterations: int = 400


DEFAULT_PLANNER_SETTINGS = PlannerSettings()
