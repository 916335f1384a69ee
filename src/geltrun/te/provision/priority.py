"""Makes room in the provisioned shares for each slice's forecast traffic of the higher classes.

At run time a slice drops almost nothing for another. So it is provisioning that sets how much of
other slices' lower classes a slice can displace.
"""

from collections.abc import Callable
from dataclasses import replace
from functools import partial

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.deployment import Network, PlanningModel
from geltrun.model.paths import PathSet
from geltrun.model.traffic import Demands
from geltrun.solver.compiled_paths import compute_demand_minimum, merge_paths
from geltrun.solver.flows import solve_flows
from geltrun.solver.problem import FlowSolution
from geltrun.solver.throughput import build_throughput_problem, maximize_throughput
from geltrun.te.path_finder import PathFinder
from geltrun.te.provision.forecast import split_forecast
from geltrun.te.provision.training import MIN_SHARE
from geltrun.te.shares.division import raise_shares

FORECAST_MARGIN = 1.06
MIN_UNSERVED_FRACTION = 0.002  # above the solver's tolerance
MIN_UNBOUNDED_FRACTION = 0.02  # higher, because a controller finds more paths than the candidates

# From the indexes of some forecast pairs, their rates and each arc's limit.
_RouteFunction = Callable[[IntArray, FloatArray, FloatArray], FlowSolution]


def reserve_priority_shares(
    network: Network, model: PlanningModel, share: FloatArray
) -> FloatArray:
    """Return ``share[slice, arc]`` itself if it carries those classes, within the latency bound."""
    if not isinstance(model.class_fraction, np.ndarray):
        return share
    topology, constraints = network.topology, network.build_path_constraints()
    split = split_forecast(topology, constraints, model.forecast, model.class_fraction)
    interactive, default, bulk = split.class_fraction
    forecast = split.demands.build_demands(model.forecast.rate_gbps[split.pair])
    paths = split.select_paths(topology, constraints, model.paths)
    model = replace(model, forecast=forecast, paths=paths)
    compute_needed_shares = partial(_compute_needed_shares, network, model)
    route = partial(_route_on_any_path, network, model.forecast)

    def reserve_shares(share: FloatArray, fraction: FloatArray, base: FloatArray) -> FloatArray:
        needed_share = compute_needed_shares(share, base, fraction, route, MIN_UNSERVED_FRACTION)
        return share if needed_share is None else raise_shares(needed_share, share)

    for fraction in interactive + default, interactive:
        share = reserve_shares(share, fraction, 0 * share)
    route_bounded = partial(_route_on_paths, _select_bounded_paths(network, model))
    bounded_share = compute_needed_shares(
        share, 0 * share, interactive, route_bounded, MIN_UNBOUNDED_FRACTION
    )
    if bounded_share is None:
        return share
    # The slices that yield short paths get the capacity that this frees on the long ones.
    share = raise_shares(bounded_share, share)
    for fraction in default + bulk, default:
        share = reserve_shares(share, fraction, bounded_share)
    return share


def _select_bounded_paths(network: Network, model: PlanningModel) -> PathSet:
    """Return each pair's lowest-latency path, and its candidates within the latency bound."""
    capacity_gbps = network.topology.compute_arc_capacity()
    finder = PathFinder(network, model.forecast, capacity_gbps, network.build_path_constraints())
    paths = merge_paths(finder.shortest_paths, model.paths).paths
    latency_ms = paths.sum_along_paths(network.topology.arc_max_latency_ms)
    lowest_ms = compute_demand_minimum(paths, latency_ms)
    bound_ms = network.compute_latency_bound(
        lowest_ms, model.forecast.source, model.forecast.target
    )
    return paths.select_paths(latency_ms <= bound_ms[paths.path_demand])


def _compute_needed_shares(
    network: Network,
    model: PlanningModel,
    share: FloatArray,
    base_share: FloatArray,
    fraction: FloatArray,
    route: _RouteFunction,
    tolerance: float,
) -> FloatArray | None:
    """Return shares that carry ``fraction[pair]`` of the forecast, or None if ``share`` does.

    ``base_share`` is a part of ``share`` that carries other traffic.
    """
    topology, pair_slice = network.topology, network.router_slice[model.forecast.source]
    capacity_gbps = topology.compute_arc_capacity()
    load_gbps = base_share * capacity_gbps
    own_gbps = np.maximum(share - base_share, 0.0) * capacity_gbps
    unserved_gbps = FORECAST_MARGIN * fraction * model.forecast.rate_gbps
    min_gbps = tolerance * unserved_gbps.sum()
    # Each slice routes inside its own shares, and then the rest on what all others leave.
    for is_borrowing in False, True:
        if unserved_gbps.sum() <= min_gbps:
            return None
        for index in range(len(share)):
            pairs = np.flatnonzero(pair_slice == index)
            spare_gbps = np.maximum(capacity_gbps - load_gbps.sum(axis=0), 0.0)
            limit_gbps = spare_gbps if is_borrowing else own_gbps[index]
            solution = route(pairs, unserved_gbps[pairs], limit_gbps)
            paths, flow_gbps = solution.problem.paths, solution.flow_gbps
            load_gbps[index] += paths.compute_arc_load(flow_gbps, topology.arc_count)
            unserved_gbps[pairs] -= np.minimum(paths.sum_by_demand(flow_gbps), unserved_gbps[pairs])
    needed_share = load_gbps / np.where(capacity_gbps > 0, capacity_gbps, np.inf)
    min_share = np.maximum(np.minimum(share, MIN_SHARE / len(share)), base_share)
    return raise_shares(min_share, needed_share)


def _route_on_any_path(
    network: Network,
    forecast: Demands,
    pairs: IntArray,
    rate_gbps: FloatArray,
    limit_gbps: FloatArray,
) -> FlowSolution:
    demands = forecast.select_pairs(pairs).build_demands(rate_gbps)
    constraints = network.build_path_constraints().remove_hop_limit()
    return maximize_throughput(network.topology, limit_gbps, demands, constraints=constraints).flows


def _route_on_paths(
    paths: PathSet, pairs: IntArray, rate_gbps: FloatArray, limit_gbps: FloatArray
) -> FlowSolution:
    return solve_flows(build_throughput_problem(paths.select_demands(pairs), limit_gbps, rate_gbps))
