"""Compare shares that change at run time, once every change has taken effect.

A real increase would have to wait one lease, so each figure is a best case.
"""

from dataclasses import replace
from functools import partial

import numpy as np

from experiments.shares.harness import (
    load_workload,
    measure_shares,
    provision_scenario,
    run_variants,
    solve_reference,
)
from geltrun.te.provision.reference import compute_group_load

DAY_S = 86_400
TIME_WINDOW_S = 3 * 3600


def follow_demand(floor_fraction, gain, max_ratio, scenario, deployment):
    """Each controller overstates the others' claims by ``max_ratio``, the worst disagreement."""
    forecast, network = deployment.planning_model.forecast, deployment.network
    reference = solve_reference(deployment)
    floor = floor_fraction * deployment.share

    def compute_slice_load(demands):
        matrix = np.zeros((scenario.topology.site_count,) * 2)
        matrix[demands.source, demands.target] = demands.rate_gbps
        factor = matrix[forecast.source, forecast.target] / (forecast.rate_gbps + 1e-30)
        flow_gbps = reference.flow_gbps * factor[reference.problem.paths.path_demand]
        routing = replace(reference, flow_gbps=flow_gbps)
        return compute_group_load(routing, network.router_slice[forecast.source], len(floor)) + 1e-6

    def compute_own_share(claim, slice_index):
        claim = claim * max_ratio**gain
        claim[slice_index] /= max_ratio**gain
        low, high = 0.0, 1 / claim.sum(axis=0)
        for _ in range(30):
            level = (low + high) / 2
            is_feasible = np.maximum(floor, level * claim).sum(axis=0) <= 1
            low, high = np.where(is_feasible, level, low), np.where(is_feasible, high, level)
        return np.maximum(floor, low * claim)[slice_index]

    def compute_share(case):
        growth = compute_slice_load(case.previous_demands) / compute_slice_load(forecast)
        claim = deployment.share * growth**gain
        return np.array([compute_own_share(claim, index) for index in range(len(claim))])

    return compute_share


def follow_link_state(scenario, deployment):
    """Provision the same slices again for each set of failed bundles."""
    topology, site_slice = scenario.topology, tuple(deployment.network.router_slice)

    def compute_share(case):
        is_live = case.capacity_gbps[2 * topology.link_bundle] > 0
        if is_live.all():
            return deployment.share
        degraded = replace(topology, link_capacity_gbps=topology.link_capacity_gbps * is_live)
        return provision_scenario(replace(scenario, topology=degraded), site_slice=site_slice).share

    return compute_share


def follow_time_of_day(scenario, deployment):
    """Provision the same slices from the history's rows near the traffic's time of day."""
    history, traffic = scenario.history, scenario.traffic
    time_s = history.start_time_s + history.interval_s * np.arange(history.row_count)
    centre_s = traffic.start_time_s + traffic.interval_s * traffic.row_count / 2
    is_near = (time_s - centre_s + TIME_WINDOW_S / 2) % DAY_S < TIME_WINDOW_S
    scenario = replace(scenario, history=replace(history, rate_gbps=history.rate_gbps[is_near]))
    share = provision_scenario(scenario, site_slice=tuple(deployment.network.router_slice)).share
    return lambda _: share


VARIANTS = {
    "adaptive-floor-0.8": partial(follow_demand, 0.8, 0.5, 1.15),
    "adaptive-floor-0.5": partial(follow_demand, 0.5, 1.0, 1.15),
    "adaptive-exact-views": partial(follow_demand, 0.5, 1.0, 1.0),
    "link-state": follow_link_state,
    "time-of-day": follow_time_of_day,
}


def measure_variant(workload, seed, variant):
    scenario = load_workload(workload, seed)
    deployment = provision_scenario(scenario)
    compute_share = VARIANTS[variant](scenario, deployment)
    return measure_shares(workload, seed, deployment.network, compute_share)


if __name__ == "__main__":
    run_variants(__doc__, measure_variant, VARIANTS)
