"""The routings that a slice's routers fall back to when their controller is unresponsive."""

from dataclasses import replace
from functools import partial

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import Network, PlanningModel
from geltrun.model.plan import Routing
from geltrun.model.traffic import DemandEstimate
from geltrun.te.planner_settings import PlannerSettings
from geltrun.te.provision.forecast import add_unseen_pairs
from geltrun.te.provision.workers import Workers
from geltrun.te.shares.settled import compute_settled_shares
from geltrun.te.slice_routing import route_slice

# A headend pools its policies' rates, so each pair gets less headroom than its forecast error.
FORECAST_MARGIN = 1.1
LOG_DEVIATION = 0.27
# No replan follows a failure, and the time to compute is no concern.
SAFE_SETTINGS = PlannerSettings(
    margin_deviations=0.0,
    round_gain=1e-4,
    backup_path_count=6.0,
    burst_path_count=6.0,
    sibling_burst_factor=1.0,
    backup_fraction=0.3,
    min_backup_fraction=0.02,
    floor_fraction=0.04,
    interactive_backup_fraction=0.6,
    bound_cost=100.0,
    refinement_steps=40,
)
# A safe plan serves static and dynamic shares. It is computed for a weighted mean of the static
# shares and of those that the routers would grant at this multiple of the forecast.
DYNAMIC_LOAD = 1.3
DYNAMIC_WEIGHT = 0.4


def compute_safe_routings(
    network: Network, model: PlanningModel, share: FloatArray, workers: Workers
) -> tuple[Routing, ...]:
    """Return each router's routing. A slice's allowances sum to at most its ``share[slice]``."""
    forecast = model.build_estimate().demands
    demands = replace(forecast, rate_gbps=DYNAMIC_LOAD * forecast.rate_gbps)
    capacity_gbps = network.topology.compute_arc_capacity()
    dynamic_share = compute_settled_shares(network, share, demands, capacity_gbps)
    expected_share = share + DYNAMIC_WEIGHT * (dynamic_share - share)
    results = workers.map_tasks(
        partial(route_forecast, network, model), range(len(share)), share, expected_share
    )
    routings = list(workers.track_progress(results, "Computing safe plans", len(share)))
    return tuple(routings[index][router] for router, index in enumerate(network.router_slice))


def route_forecast(
    network: Network,
    model: PlanningModel,
    slice_index: int,
    share: FloatArray,
    expected_share: FloatArray,
) -> dict[int, Routing]:
    # No controller will add paths or allowance for a pair that the history lacks.
    forecast = add_unseen_pairs(model.build_estimate().demands, network.topology)
    demands = replace(forecast, rate_gbps=FORECAST_MARGIN * forecast.rate_gbps)
    estimate = DemandEstimate(0, demands, np.full(len(demands.source), LOG_DEVIATION))
    capacity_gbps = network.topology.compute_arc_capacity()
    routers = network.find_slice_routers(slice_index)
    return route_slice(
        network,
        estimate,
        model,
        capacity_gbps,
        share,
        routers,
        expected_share=expected_share,
        settings=SAFE_SETTINGS,
    ).routings
