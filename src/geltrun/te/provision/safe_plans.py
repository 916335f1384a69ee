"""The routings that a slice's routers fall back to when their controller is silent."""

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
from geltrun.te.slice_routing import route_slice

# A headend pools its policies' rates, so each pair gets less headroom than its forecast error.
FORECAST_MARGIN = 1.1
LOG_DEVIATION = 0.15
SAFE_SETTINGS = PlannerSettings(round_gain=1e-4, refinement_steps=40)


def compute_safe_routings(
    network: Network, model: PlanningModel, share: FloatArray, workers: Workers
) -> tuple[Routing, ...]:
    """Return each site's routing. A slice's allowances sum to at most its ``share[slice]``."""
    results = workers.map_tasks(partial(_route_forecast, network, model), range(len(share)), share)
    routings = list(workers.track_progress(results, "Computing safe plans", len(share)))
    return tuple(routings[index][site] for site, index in enumerate(network.site_slice))


def _route_forecast(
    network: Network, model: PlanningModel, slice_index: int, share: FloatArray
) -> dict[int, Routing]:
    forecast = model.build_estimate().demands
    if forecast.has_classes:
        # No controller will add paths or allowance for a new pair's interactive traffic.
        forecast = add_unseen_pairs(forecast, network.topology.site_count)
    demands = replace(forecast, rate_gbps=FORECAST_MARGIN * forecast.rate_gbps)
    estimate = DemandEstimate(0, demands, np.full(len(demands.source), LOG_DEVIATION))
    capacity_gbps = network.topology.compute_arc_capacity()
    sites = network.find_slice_sites(slice_index)
    return route_slice(
        network, estimate, model, capacity_gbps, share, sites, settings=SAFE_SETTINGS
    ).routings
