"""Compute a deployment from a topology and its traffic history. Equal inputs give equal output."""

from dataclasses import dataclass, replace

import joblib
import numpy as np
from msgspec import UNSET

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, sum_by_index
from geltrun.model.classes import DEFAULT_LATENCY_BOUND, LatencyBound
from geltrun.model.codec import compute_digest
from geltrun.model.deployment import Deployment, Network, PlanningModel
from geltrun.model.errors import InputError
from geltrun.model.ingress import IngressPairs
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.policy import NO_POLICY, OperatorPolicy
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands, TrafficSeries
from geltrun.solver.problem import FlowSolution
from geltrun.te.connectivity import check_connectivity
from geltrun.te.operator_policy import check_operator_policy
from geltrun.te.provision.forecast import (
    compute_class_fraction,
    compute_forecast,
    compute_forecast_fractions,
    compute_log_deviation,
    remove_self_pairs,
    split_forecast,
)
from geltrun.te.provision.priority import reserve_priority_shares
from geltrun.te.provision.reference import (
    compute_group_load,
    select_candidates,
    solve_reference_routing,
)
from geltrun.te.provision.safe_plans import compute_safe_routings
from geltrun.te.provision.slicing import compute_affinity, partition_sites
from geltrun.te.provision.stress import STRESS_MIXES, Stress, schedule_stresses
from geltrun.te.provision.training import compute_initial_shares, train_shares
from geltrun.te.provision.workers import start_workers
from geltrun.te.segment_depth import select_segment_depth

MIN_POLICY_COUNT = 1024
# An arc is regularized if the reference routing loads it this much, and no slice dominates it.
MIN_REGULARIZED_UTILIZATION = 0.3
MAX_DOMINANT_SHARE = 0.95
# Below this size, starting worker processes takes longer than the work.
MIN_PARALLEL_PATH_COUNT = 10_000
# Sampled failures converge slowly, so a network gets more samples where they cost less.
SAMPLE_COUNT_RANGE = (120, 480)
SAMPLED_RATE_COUNT = 3_600_000  # samples times pairs


@dataclass(frozen=True)
class ProvisionSettings:
    slice_count: int = 8
    paths_per_demand: int = 4
    max_segment_depth: int | None = None  # None: the default of select_segment_depth
    site_slice: tuple[int, ...] | None = None  # None: partition the sites
    training_sample_count: int | None = None  # None: by the network's size; 0: no training
    stress_mix: tuple[Stress, ...] = STRESS_MIXES["all"]
    worker_count: int | None = None  # None: one per core. It does not affect the result
    show_progress: bool = False  # on standard error
    latency_bound: LatencyBound = DEFAULT_LATENCY_BOUND  # applies if the history has classes
    operator_policy: OperatorPolicy = NO_POLICY
    max_paths_per_policy: int | None = None  # that have a weight; None: no limit


def provision_deployment(
    topology: Topology, history: TrafficSeries, settings: ProvisionSettings
) -> Deployment:
    _check_slices(topology, settings)
    check_operator_policy(settings.operator_policy, topology, history.has_classes)
    class_history = remove_self_pairs(history)
    has_classes, history = class_history.has_classes, class_history.merge_classes()
    site_forecast, pairs = (
        compute_forecast(history),
        IngressPairs.from_site_pairs(history, topology),
    )
    fraction = compute_forecast_fractions(topology)
    forecast = pairs.build_demands(pairs.split_rates(site_forecast.rate_gbps, fraction))
    class_fraction = (
        compute_class_fraction(class_history, site_forecast).take(pairs.site_pair, axis=1)
        if has_classes
        else UNSET
    )
    constraints = PathConstraints(exclusions=settings.operator_policy.exclusions)
    check_connectivity(topology, constraints, has_classes)
    depth = select_segment_depth(
        topology, settings.operator_policy, has_classes, settings.max_segment_depth
    )
    constraints = replace(constraints, max_hops=depth)
    demands, pair, _ = split_forecast(topology, constraints, forecast, class_fraction)
    # The shares are fractions, so they divide the capacity under the ceilings too.
    ceiling = settings.operator_policy.compute_ceilings(topology).soft[topology.link_arcs]
    limited = topology.replace_capacity(ceiling * topology.compute_link_capacity())
    reference = solve_reference_routing(limited, demands, settings.paths_per_demand, constraints)
    site_slice = _assign_slices(topology, history, demands, reference, settings)
    router_slice = site_slice[topology.router_site]
    max_policy_count = max(2 * topology.site_count, MIN_POLICY_COUNT)
    bound = settings.latency_bound if has_classes else UNSET
    network = Network(topology, settings.slice_count, router_slice, depth, max_policy_count, bound)
    network = replace(
        network,
        operator_policy=settings.operator_policy or UNSET,
        max_paths_per_policy=settings.max_paths_per_policy or UNSET,
    )
    load_gbps = compute_group_load(reference, router_slice[demands.source], settings.slice_count)
    model = PlanningModel(
        forecast,
        compute_log_deviation(history)[pairs.site_pair],
        select_candidates(reference, settings.paths_per_demand, pair),
        _select_regularized_arcs(limited, load_gbps),
        class_fraction,
    )

    is_parallel = model.paths.path_count >= MIN_PARALLEL_PATH_COUNT
    worker_count = min(settings.worker_count or joblib.cpu_count(), settings.slice_count)
    sample_count = _select_sample_count(len(history.source), settings.training_sample_count)
    stresses = schedule_stresses(settings.stress_mix, sample_count, history.row_count)
    with start_workers(worker_count if is_parallel else 1, settings.show_progress) as workers:
        share = compute_initial_shares(load_gbps, limited.compute_arc_capacity())
        limited_network = replace(network, topology=limited)
        share = train_shares(limited_network, model, history, share, stresses, workers)
        share = reserve_priority_shares(limited_network, model, share)
        safe_routings = compute_safe_routings(network, model, share, workers)
    parts = network, share, model, safe_routings
    return Deployment(compute_digest(parts), *parts)


def _check_slices(topology: Topology, settings: ProvisionSettings) -> None:
    slice_count, site_slice = settings.slice_count, settings.site_slice
    if not 1 <= slice_count <= topology.site_count:
        raise InputError(
            f"slice_count is {slice_count}; expected 1 to {topology.site_count}, the site count"
        )
    if site_slice is not None and (
        len(site_slice) != topology.site_count or set(site_slice) != set(range(slice_count))
    ):
        raise InputError(
            f"site_slice puts {len(site_slice)} sites in slices {sorted(set(site_slice))}; "
            f"expected {topology.site_count} sites in slices 0 to {slice_count - 1}, none empty"
        )


def _select_sample_count(pair_count: int, sample_count: int | None) -> int:
    if sample_count is None:
        sample_count = int(np.clip(SAMPLED_RATE_COUNT // max(pair_count, 1), *SAMPLE_COUNT_RANGE))
    return min(sample_count, pair_count)  # a tiny network has few shares to learn


def _assign_slices(
    topology: Topology,
    history: TrafficSeries,
    forecast: Demands,
    reference: FlowSolution,
    settings: ProvisionSettings,
) -> IntArray:
    if settings.site_slice is not None:
        return np.array(settings.site_slice, np.int32)
    mean_gbps = history.rate_gbps.mean(axis=0, dtype=np.float64)
    sourced_gbps = sum_by_index(history.source, mean_gbps, topology.site_count)
    pair_site = topology.router_site[forecast.source]
    affinity = compute_affinity(compute_group_load(reference, pair_site, topology.site_count))
    if settings.stress_mix == STRESS_MIXES["failures"]:
        # Separate sites that use the same arcs, so that each slice has a share of parallel trunks.
        affinity = -affinity
    return partition_sites(topology, sourced_gbps, affinity, settings.slice_count)


def _select_regularized_arcs(topology: Topology, slice_load_gbps: FloatArray) -> BoolArray:
    load_gbps = slice_load_gbps.sum(axis=0)
    is_shared: BoolArray = slice_load_gbps.max(axis=0) < MAX_DOMINANT_SHARE * load_gbps
    is_busy: BoolArray = load_gbps > MIN_REGULARIZED_UTILIZATION * topology.compute_arc_capacity()
    return is_shared & is_busy
