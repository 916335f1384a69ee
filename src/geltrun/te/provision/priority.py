"""Makes room in the provisioned shares for each slice's forecast traffic of the higher classes.

At run time a slice drops almost nothing for another. So it is provisioning that sets how much of
other slices' lower classes a slice can displace.
"""

from dataclasses import replace

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.classes import TrafficClass
from geltrun.model.deployment import Network, PlanningModel
from geltrun.solver.throughput import maximize_throughput
from geltrun.te.provision.training import MIN_SHARE
from geltrun.te.shares.division import raise_shares

FORECAST_MARGIN = 1.06
MIN_UNSERVED_FRACTION = 0.002  # above the solver's tolerance


def reserve_priority_shares(
    network: Network, model: PlanningModel, share: FloatArray
) -> FloatArray:
    """Return ``share[slice, arc]`` itself if it already carries those classes."""
    if not isinstance(model.class_fraction, np.ndarray):
        return share
    topology, pair_slice = network.topology, network.site_slice[model.forecast.source]
    capacity_gbps = topology.compute_arc_capacity()
    min_share = np.minimum(share, MIN_SHARE / len(share))
    for lowest_class in TrafficClass.DEFAULT, TrafficClass.INTERACTIVE:
        fraction = FORECAST_MARGIN * model.class_fraction[: lowest_class + 1].sum(axis=0)
        unserved_gbps, load_gbps = fraction * model.forecast.rate_gbps, np.zeros_like(share)
        min_gbps = MIN_UNSERVED_FRACTION * unserved_gbps.sum()
        # Each slice routes inside its own shares, and then the rest on what all others leave.
        for is_borrowing in False, True:
            if unserved_gbps.sum() <= min_gbps:
                break
            for index, is_own in enumerate(pair_slice == np.arange(len(share))[:, None]):
                spare_gbps = np.maximum(capacity_gbps - load_gbps.sum(axis=0), 0.0)
                limit_gbps = spare_gbps if is_borrowing else share[index] * capacity_gbps
                demands = replace(model.forecast, rate_gbps=unserved_gbps).select_pairs(is_own)
                solution = maximize_throughput(topology, limit_gbps, demands)
                paths, flow_gbps = solution.paths, solution.flow_gbps
                load_gbps[index] += paths.compute_arc_load(flow_gbps, topology.arc_count)
                unserved_gbps[is_own] -= np.minimum(
                    paths.sum_by_demand(flow_gbps), demands.rate_gbps
                )
        else:
            needed_share = load_gbps / np.where(capacity_gbps > 0, capacity_gbps, np.inf)
            share = raise_shares(raise_shares(min_share, needed_share), share)
    return share
