"""The planner's parameters. Values and costs are relative to one Gbps of delivered traffic.

``docs/design/mathematics.md`` has the formulas, and ``journal/planner-speed.md`` the effects.
"""

from dataclasses import dataclass

from geltrun.solver.problem import SolverSettings


@dataclass(frozen=True)
class PlannerSettings:
    # The objective.
    latency_cost: float = 0.05  # of a path with the mean latency between sites
    link_penalty: float = 0.02  # the marginal cost of squared utilization on a full regularized arc
    budget_penalty: float = 0.015  # the same on every arc; it spreads the headroom for bursts
    churn_penalty: float = 0.1  # on the squared distance from the headends' present splits
    split_penalty: float = 0.02  # the same in the whole-network solve, from the shortest paths
    steady_churn_penalty: float = 6.0  # replaces churn_penalty while those splits lose nothing
    steady_loss_fraction: float = 0.0025  # the loss at which that has halved
    overload_churn_penalty: float = 0.4  # its maximum while even the last plan lost traffic
    protected_value: float = 3.0  # of the protected part of each demand
    max_stretch: float = 1.5  # a longer path gets flow only if the shortest has no spare budget
    deviation_factor: float = 1.0  # scales the estimate's error; 0 plans no headroom

    # The fractions of the maximum throughput that a plan may give up, and with floors at most.
    max_throughput_cost: float = 0.02
    max_floor_cost: float = 0.035

    # Classes.
    default_value: float = 16.0  # the minimum; it always exceeds the segment depth
    max_default_loss: float = 0.005  # the fraction that interactive's routing and headroom may cost
    max_total_loss: float = 0.01  # the same of all traffic
    accepted_class_loss: float = 0.03  # of the slice's traffic; below it, no priority yields
    # Of a path above the latency bound, in the maximum toward which a lossy plan moves. Below 1,
    # the bound yields to bulk traffic. Far above default_value, it yields to no class.
    bound_cost: float = 0.2
    interactive_headroom: float = 2.0  # in log deviations; lower classes of the pair use it
    congestion_cost: float = 0.45  # the part of the lower classes' prices that interactive pays

    # Column generation. A round runs if its paths would gain round_gain of the total demand.
    path_rounds: int = 8
    cold_path_rounds: int = 16  # without a previous solution
    min_path_gain: float = 0.01
    round_gain: float = 1.5e-3
    idle_path_margin: float = 0.1  # excess cost of a retained idle path, per mean rate of its pair
    slice_solver: SolverSettings = SolverSettings(3e-3, 400)  # noqa: RUF009 (immutable)
    network_solver: SolverSettings = SolverSettings(2e-4, 400)  # noqa: RUF009 (immutable)

    # Paths of weight 0, for a pair of the mean rate. Counts follow the square root of the rate.
    backup_path_count: float = 1.5  # they avoid the primary's bundles, groups and sites
    max_backup_path_count: int = 6
    burst_path_count: float = 4.0  # they have distinct last hops
    max_burst_path_count: int = 12
    sibling_burst_factor: float = 0.5  # scales the burst paths of a router that has siblings
    narrowness_cost: float = 0.012  # of an arc with the mean budget; steers them to wide arcs

    # Allowances. A headend's part of an arc's spare budget follows this power of its variance.
    sibling_reserve_factor: float = 1.0  # scales the room for a sibling's traffic
    sibling_margin: float = 0.06  # of an arc's planned load; that room leaves it for the errors
    idle_sibling_margin: float = (
        0.1  # of a flow whose site has an idle router; it precedes that room
    )
    variance_exponent: float = 0.6
    margin_deviations: float = 4.0  # of its planned load; served first, so that noise moves nothing
    margin_fraction: float = 0.7  # the most of the spare budget that this takes
    max_headroom_deviations: float = 20.0  # further spare budget is divided evenly
    backup_fraction: float = 0.15  # of the spare budget; divided by the backups' traffic
    min_backup_fraction: float = 0.003  # of the budget, so that a full arc's backups have a part
    backup_exponent: float = 0.35  # below 1, so that small pairs survive a failure too
    floor_fraction: float = 0.0  # at least so much of its backups' traffic, and of an even division
    interactive_backup_fraction: float = 0.0  # of its backups' traffic, reserved before bulk
    # Steps that refine the allowances on sampled demands. 40 gain up to 0.2 points under overload
    # and nothing at peak load, but double the planning time, so only safe plans use them. Enable
    # them where plans are rarely replaced. See journal/sampled-allowances.md.
    refinement_steps: int = 0


DEFAULT_PLANNER_SETTINGS = PlannerSettings()
