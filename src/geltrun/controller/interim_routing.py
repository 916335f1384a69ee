"""Routings that need no estimate and no solve, for routers that lack their stores.

Each is the safe allowance with the forecast's candidate paths. The headend fits it to its traffic.
See journal/late-first-start.md.
"""

import numpy as np
from msgspec import UNSET

from geltrun.model.classes import CLASS_COUNT
from geltrun.model.deployment import ControllerConfig
from geltrun.model.plan import PolicyTable, Routing


def build_interim_routing(config: ControllerConfig, site: int) -> Routing:
    forecast = config.planning_model.forecast
    pairs = np.flatnonzero(forecast.source == site)
    rate_gbps, traffic_class = forecast.rate_gbps[pairs], forecast.traffic_class
    if (class_fraction := config.planning_model.class_fraction) is not UNSET:
        rate_gbps = (rate_gbps * class_fraction[:, pairs]).T.ravel()
        traffic_class = np.tile(np.arange(CLASS_COUNT, dtype=np.int8), len(pairs))
        pairs = pairs.repeat(CLASS_COUNT)
    paths = config.planning_model.paths.select_demands(pairs)
    weight = np.ones(paths.path_count, np.uint32)
    policies = PolicyTable(forecast.target[pairs], rate_gbps, paths, weight, traffic_class)
    return Routing(policies, config.safe_allowances[site])
