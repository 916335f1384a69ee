"""The public Python API: planning and operator commands. See docs/reference/api.md."""

import asyncio
import statistics
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import TypedDict, Unpack

import numpy as np
from msgspec import UNSET

from geltrun.model.alignment import Alignment
from geltrun.model.arrays import BoolArray
from geltrun.model.classes import CLASS_NAMES, LatencyBound, TrafficClass
from geltrun.model.deployment import Deployment
from geltrun.model.errors import InputError, RunError
from geltrun.model.ingress import split_demands
from geltrun.model.limits import MAX_RATE_GBPS, check_load
from geltrun.model.link_state import LinkState
from geltrun.model.policy import NO_POLICY, OperatorPolicy
from geltrun.model.shares import ClassPriority, ShareMode
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands, TrafficSeries
from geltrun.ops.api_arguments import check_arguments, normalize_demands
from geltrun.ops.formats import policy_file, scenario, topology_import, traffic_import
from geltrun.ops.formats.candidates import read_circuits
from geltrun.ops.formats.poll_matrix import PollOptions
from geltrun.ops.formats.topology_import import (
    TopologyOptions,
)
from geltrun.ops.formats.traffic_npz import normalize_traffic
from geltrun.ops.inspection.instant import Instant, open_cluster, take_snapshot
from geltrun.ops.inspection.polling import load_deployment
from geltrun.ops.inspection.site_traffic import build_site_demands
from geltrun.ops.operations import circuit_commands, intent_commands, migration_commands
from geltrun.ops.operations.circuits import replace_topology
from geltrun.ops.operations.result import CommandFailedError, CommandRefusedError, CommandResult
from geltrun.ops.operations.runner import call_outside_loop
from geltrun.solver.peak_utilization import compute_least_peak_utilization
from geltrun.storage import deployment as deployment_files
from geltrun.te.offline import circuits
from geltrun.te.offline.circuits import Circuit, check_bundle_tags, list_circuits
from geltrun.te.offline.deployable_upgrades import select_deployable_upgrades
from geltrun.te.offline.prediction import Predictor, find_routed_demands
from geltrun.te.offline.traffic_plan import (
    ClassSummary,
    DemandPlan,
    LinkLoad,
    PathSplit,
    PlanSummary,
    TrafficPlan,
    build_traffic_plan,
)
from geltrun.te.offline.upgrade_selection import UpgradePlan, find_lowest_class
from geltrun.te.offline.what_if import (
    ClassLoss,
    FailureImpact,
    FailureKind,
    Sweep,
    Upgrade,
    WhatIfAnalysis,
    WorstLoad,
)
from geltrun.te.operator_policy import check_operator_policy

__all__ = [
    "Circuit",
    "ClassLoss",
    "ClassPriority",
    "ClassSummary",
    "ClusterState",
    "CommandFailedError",
    "CommandRefusedError",
    "CommandResult",
    "DemandPlan",
    "Demands",
    "FailureImpact",
    "InputError",
    "LatencyBound",
    "LinkLoad",
    "OperatorPolicy",
    "PathSplit",
    "PlanSummary",
    "PollOptions",
    "RunError",
    "ShareMode",
    "Sweep",
    "Topology",
    "TopologyOptions",
    "TrafficClass",
    "TrafficPlan",
    "Upgrade",
    "UpgradePlan",
    "WorstLoad",
    "add_circuit",
    "append_circuits",
    "build_demands",
    "drain_equipment",
    "fetch_migration_status",
    "find_links",
    "find_lowest_peak_utilization",
    "freeze_slice",
    "import_topology",
    "import_traffic",
    "list_circuits",
    "plan_traffic",
    "rank_upgrades",
    "read_candidates",
    "read_cluster_state",
    "read_deployment",
    "read_policy",
    "read_scenario",
    "resize_circuit",
    "retire_circuit",
    "run_migration_step",
    "run_sweep",
    "select_upgrades",
    "set_share_mode",
    "sweep_failures",
    "undrain_equipment",
    "unfreeze_slice",
]

add_circuit = check_arguments(circuit_commands.add_circuit)
append_circuits = check_arguments(circuits.append_circuits)
drain_equipment = check_arguments(intent_commands.drain_equipment)
fetch_migration_status = check_arguments(migration_commands.fetch_migration_status)
freeze_slice = check_arguments(intent_commands.freeze_slice)
import_topology = check_arguments(topology_import.import_topology)
import_traffic = check_arguments(traffic_import.import_traffic)
read_policy = check_arguments(policy_file.read_policy)
read_scenario = check_arguments(scenario.read_scenario)
resize_circuit = check_arguments(circuit_commands.resize_circuit)
retire_circuit = check_arguments(circuit_commands.retire_circuit)
run_migration_step = check_arguments(migration_commands.run_migration_step)
set_share_mode = check_arguments(intent_commands.set_share_mode)
undrain_equipment = check_arguments(intent_commands.undrain_equipment)
unfreeze_slice = check_arguments(intent_commands.unfreeze_slice)


@check_arguments
def build_demands(
    topology: Topology,
    rate_gbps: Mapping[tuple[str, str], float] | Mapping[tuple[str, str, str], float],
) -> Demands:
    """Return the matrix for rates keyed by names: (source, target), or (source, target, class)."""
    for key in rate_gbps:
        if not isinstance(key, tuple) or len(key) not in (2, 3):
            raise InputError(f"rate_gbps has the key {key!r}; expected (source, target[, class])")
    source = np.array([topology.get_site_index(key[0]) for key in rate_gbps], np.int32)
    target = np.array([topology.get_site_index(key[1]) for key in rate_gbps], np.int32)
    try:
        series = TrafficSeries(
            source, target, np.fromiter(rate_gbps.values(), float)[None], 0.0, 1.0
        )
    except (OverflowError, TypeError, ValueError) as error:
        raise InputError(f"rate_gbps has a value that is not a number: {error}") from error
    if any(key[2:] for key in rate_gbps):
        names = [(*key, "default")[2] for key in rate_gbps]
        if unknown_names := set(names) - set(CLASS_NAMES):
            raise InputError(f"class is {min(unknown_names)!r}; expected {', '.join(CLASS_NAMES)}")
        series = replace(series, traffic_class=np.fromiter(map(CLASS_NAMES.index, names), np.int8))
    return normalize_traffic("demands", series, topology).get_demands(0)


@check_arguments
def find_links(topology: Topology, site: str, neighbour: str | None = None) -> list[int]:
    """Return the IDs of the links at ``site``, or only of those that join it to ``neighbour``.

    Each name may be that of a router instead.
    """
    ends = topology.link_source, topology.link_target
    is_first = _select_routers(topology, site)
    if neighbour is None:
        return np.flatnonzero(is_first[ends[0]] | is_first[ends[1]]).tolist()
    is_second = _select_routers(topology, neighbour)
    is_selected = is_first[ends[0]] & is_second[ends[1]] | is_second[ends[0]] & is_first[ends[1]]
    if not is_selected.any():
        raise InputError(f"no link joins {site!r} and {neighbour!r}")
    return np.flatnonzero(is_selected).tolist()


class WhatIfOptions(TypedDict, total=False):
    """The options that every planning function takes."""

    down_links: Collection[int | str]  # link indexes or circuit IDs
    down_groups: Collection[str]  # shared-risk groups
    down_bundles: Collection[Sequence[str]]  # each has two sites or routers, as for find_links
    down_routers: Collection[str]
    load: float  # multiplies the traffic; default 1


class PlanOptions(WhatIfOptions, total=False):
    max_utilization: float  # of every link; default 1
    deployment: Deployment | None  # route inside its slices' shares; default: one central solve
    share_mode: ShareMode  # of the deployment; default DYNAMIC
    class_priority: ClassPriority  # of its dynamic shares; default NETWORK
    latency_bound: LatencyBound | None  # of interactive traffic; default: the deployment's, if any
    policy: OperatorPolicy | None  # from read_policy; default: the deployment's, if any
    drained_sites: Collection[str]  # they carry no transit traffic
    drained_routers: Collection[str]  # their siblings also take their own traffic
    earlier_demands: Sequence[Demands]  # that the deployment has carried since its start, in order


@dataclass(frozen=True, eq=False)
class ClusterState:
    """The arguments with which a planning function starts from a cluster's state."""

    topology: Topology
    demands: Demands
    options: PlanOptions
    time: str
    forecast_sites: tuple[str, ...]  # no router reported their traffic, so they have the forecast
    frozen_slices: tuple[int, ...]  # a prediction assumes that they plan


@check_arguments
def read_deployment(directory: Path | str) -> Deployment:
    """Read the output of ``geltrun provision``."""
    return deployment_files.read_deployment(Path(directory))


@check_arguments
def plan_traffic(
    topology: Topology, demands: Demands, **options: Unpack[PlanOptions]
) -> TrafficPlan:
    """Route ``demands`` on the links that are up."""
    return build_traffic_plan(*_build_predictor(topology, demands, options))


@check_arguments
def run_sweep(
    topology: Topology,
    demands: Demands,
    kinds: Collection[str] = tuple(FailureKind),
    *,
    worker_count: int = 1,
    show_progress: bool = False,
    **options: Unpack[PlanOptions],
) -> Sweep:
    """Fail each bundle, router, site and shared-risk group in turn."""
    predictor = _build_predictor(topology, demands, options)
    return WhatIfAnalysis(*predictor, worker_count, show_progress).run_sweep(_parse_kinds(kinds))


@check_arguments
def sweep_failures(
    topology: Topology,
    demands: Demands,
    kinds: Collection[str] = tuple(FailureKind),
    *,
    worker_count: int = 1,
    show_progress: bool = False,
    **options: Unpack[PlanOptions],
) -> list[FailureImpact]:
    """Return the ``failures`` of ``run_sweep``. With a deployment, this is faster."""
    predictor = _build_predictor(topology, demands, options)
    analysis = WhatIfAnalysis(*predictor, worker_count, show_progress)
    return analysis.run_sweep(_parse_kinds(kinds), predicts_loads=False).failures


@check_arguments
def rank_upgrades(
    topology: Topology,
    demands: Demands,
    added_gbps: float | None = None,
    *,
    worker_count: int = 1,
    show_progress: bool = False,
    **options: Unpack[PlanOptions],
) -> list[Upgrade]:
    """Return the bundles on which one more circuit carries more traffic, the best first.

    The circuit has ``added_gbps``, by default the capacity of the bundle's largest member.
    """
    _check_added_capacity(added_gbps)
    predictor = _build_predictor(topology, demands, options)
    return WhatIfAnalysis(*predictor, worker_count, show_progress).rank_upgrades(added_gbps)


@check_arguments
def read_candidates(
    path: Path | str,
    options: TopologyOptions | None = None,
    added_gbps: float | None = None,
    *,
    topology: Topology | None = None,
) -> list[Circuit]:
    """Return a circuit like each link of a topology file or a scenario directory.

    Its cost is that of the column ``cost``, or else its Gbps. ``added_gbps`` replaces its capacity.
    The file's devices become routers of ``topology``, the network to upgrade.
    """
    _check_added_capacity(added_gbps)
    return read_circuits(Path(path), options, added_gbps, topology)[0]


@check_arguments
def select_upgrades(
    topology: Topology,
    demands: Demands,
    kinds: Collection[str] = tuple(FailureKind),
    *,
    classes: Collection[str] = CLASS_NAMES,
    candidates: Sequence[Circuit] | None = None,
    failures: Sequence[FailureImpact] | None = None,
    worker_count: int = 1,
    show_progress: bool = False,
    **options: Unpack[PlanOptions],
) -> UpgradePlan:
    """Return the cheapest circuits with which ``classes`` lose nothing in any swept failure.

    It may take any number of each of ``candidates``, which are by default like the existing links.
    ``failures``, the sweep for the same arguments, saves repeating it.
    """
    candidates = list_circuits(topology) if candidates is None else candidates
    for circuit in candidates:
        circuit.check_values(topology)
    predictor, intact, damaged = _build_predictor(topology, demands, options)
    check_bundle_tags(intact, candidates, predictor.operator_policy.tags)

    def build_analysis(added: Sequence[Circuit]) -> WhatIfAnalysis:
        topologies = [circuits.append_circuits(each, added) for each in (intact, damaged)]
        deployment = predictor.deployment
        if deployment and topologies[0].arc_count > intact.arc_count:
            deployment = replace_topology(deployment, topologies[0])
        extended = replace(predictor, deployment=deployment)
        return WhatIfAnalysis(extended, topologies[0], topologies[1], worker_count, show_progress)

    lowest_class = find_lowest_class(normalize_demands("demands", demands, topology), classes)
    live = _select_live_circuits(topology, candidates, options)
    return select_deployable_upgrades(
        build_analysis, live, _parse_kinds(kinds), lowest_class, failures
    )


@check_arguments
def read_cluster_state(
    cluster_directory: Path | str, *, cycle: int | None = None, time: str | None = None
) -> ClusterState:
    """Poll a running cluster. For a stopped one, a ``cycle`` or a ``time``, read its logs."""
    cluster = open_cluster(Path(cluster_directory))
    snapshot = call_outside_loop(partial(take_snapshot, cluster, Instant(cycle, time)))
    if not snapshot.routers:
        raise RunError(f"no router of {cluster_directory} reports its traffic")
    topology, state = snapshot.topology, snapshot.link_state
    deployment = call_outside_loop(lambda: asyncio.run(load_deployment(snapshot.cluster)))
    demands, forecast_sites = build_site_demands(snapshot, deployment.planning_model)
    # The logs do not tell the kinds of drain apart. A site's drain covers all of its routers.
    is_drained = np.isin(np.arange(topology.router_count), list(state.drained_sites))
    is_transit = topology.find_sites_with(~is_drained)
    routers = np.flatnonzero(is_drained & is_transit[topology.router_site]).tolist()
    # A silent router without a link has failed, and so has a group that has lost several circuits.
    down_links = (state.down_links | state.drained_links) - topology.retired_links
    linked_routers = topology.fail_links(down_links).linked_routers
    options = PlanOptions(
        deployment=deployment,
        share_mode=statistics.mode(each.share_mode for each in snapshot.routers.values()),
        class_priority=snapshot.settings.class_priority,
        down_links=sorted(down_links),
        down_groups=[
            name
            for name in topology.find_groups_within(down_links)
            if len(down_links.intersection(topology.get_group_links(name))) > 1
        ],
        down_routers=[
            topology.router_names[router]
            for router in sorted(topology.linked_routers - linked_routers - snapshot.routers.keys())
        ],
        drained_sites=[topology.site_names[site] for site in np.flatnonzero(~is_transit)],
        drained_routers=[
            topology.router_names[each] for each in sorted(state.withdrawn_routers.union(routers))
        ],
    )
    return ClusterState(
        topology,
        demands,
        options,
        snapshot.calendar.format_time(snapshot.time_s),
        tuple(topology.site_names[site] for site in forecast_sites),
        tuple(sorted(snapshot.frozen_slices)),
    )


@check_arguments
def find_lowest_peak_utilization(
    topology: Topology, demands: Demands, **options: Unpack[PlanOptions]
) -> float:
    """Return the least peak utilization that carries all reachable traffic. It may exceed 1.

    Failures, drains and the policy's exclusions apply. Ceilings, shares and segment depths do not.
    """
    predictor, _, damaged = _build_predictor(topology, demands, options)
    damaged = predictor.close_drained_exits(damaged)
    constraints = predictor.build_constraints(damaged)
    demands = predictor.move_demands(predictor.demands, damaged)
    return compute_least_peak_utilization(damaged, demands, constraints.remove_hop_limit())


def _parse_kinds(kinds: Collection[str]) -> set[FailureKind]:
    if unknown_kinds := set(kinds) - set(FailureKind):
        raise InputError(f"kinds has {min(unknown_kinds)!r}; expected {', '.join(FailureKind)}")
    return set(map(FailureKind, kinds))


def _check_added_capacity(added_gbps: float | None) -> None:
    if added_gbps is not None and not 0 < added_gbps <= MAX_RATE_GBPS:
        raise InputError(f"added_gbps is {added_gbps}; expected above 0 to {MAX_RATE_GBPS:g}")


def _build_drains(topology: Topology, options: PlanOptions) -> LinkState:
    sites = map(topology.get_site_index, options.get("drained_sites", ()))
    names = options.get("drained_routers", ())
    routers = frozenset(map(topology.get_router_index, names))
    drained_routers = routers.union(*map(topology.find_site_routers, sites))
    return LinkState(drained_sites=drained_routers, withdrawn_routers=routers)


def _select_routers(topology: Topology, name: str) -> BoolArray:
    """Select the routers of the site ``name``, or else the router ``name``."""
    is_router = name in topology.router_names and name not in topology.site_names
    if is_router:
        return np.asarray(np.arange(topology.router_count) == topology.get_router_index(name))
    return np.asarray(topology.router_site == topology.get_site_index(name))


def _scale_demands(name: str, demands: Demands, topology: Topology, load: float) -> Demands:
    demands = normalize_demands(name, demands, topology)
    demands = demands.select_pairs(find_routed_demands(demands))
    return demands.build_demands(load * demands.rate_gbps)


def _find_down_links(topology: Topology, options: WhatIfOptions) -> list[int]:
    links = set(map(topology.get_link_index, options.get("down_links", ())))
    links.update(*map(topology.get_group_links, options.get("down_groups", ())))
    links.update(*(find_links(topology, *ends) for ends in _list_down_bundles(options)))
    routers = map(topology.get_router_index, options.get("down_routers", ()))
    links.update(*map(topology.find_router_links, routers))
    return sorted(links)


def _list_down_bundles(options: WhatIfOptions) -> Collection[Sequence[str]]:
    for ends in (bundles := options.get("down_bundles", ())):
        if len(ends) != 2:
            raise InputError(f"down_bundles has the item {ends!r}; expected a pair of names")
    return bundles


def _select_live_circuits(
    topology: Topology, candidates: Sequence[Circuit], options: WhatIfOptions
) -> list[Circuit]:
    """A new circuit is down with its bundle, its routers and its groups, but not with a sibling."""
    upgraded = append_circuits(topology, [replace(each, circuit_id="") for each in candidates])
    down_links = set(_find_down_links(upgraded, {**options, "down_links": ()}))
    return [e for link, e in enumerate(candidates, topology.link_count) if link not in down_links]


def _build_predictor(
    topology: Topology, demands: Demands, options: PlanOptions
) -> tuple[Predictor, Topology, Topology]:
    """Return the predictor, and its numbering of ``topology`` before and after the failures."""
    max_utilization, deployment = options.get("max_utilization", 1.0), options.get("deployment")
    if not 0 < max_utilization <= 1:
        raise InputError(f"max_utilization is {max_utilization}; expected above 0 and at most 1")
    share_mode = options.get("share_mode", ShareMode.DYNAMIC)
    if share_mode not in list(ShareMode):
        raise InputError(f"share_mode is {share_mode!r}; expected {', '.join(ShareMode)}")
    priority = options.get("class_priority", ClassPriority.NETWORK)
    if priority not in list(ClassPriority):
        raise InputError(f"class_priority is {priority!r}; expected {', '.join(ClassPriority)}")
    check_load(load := options.get("load", 1.0))
    damaged = topology.fail_links(down_links := _find_down_links(topology, options))
    demands = _scale_demands("demands", demands, topology, load)
    matrices = options.get("earlier_demands", ())
    earlier = [_scale_demands("earlier_demands", each, topology, load) for each in matrices]
    if deployment and not topology.has_same_arcs(deployment.network.topology):
        alignment = Alignment.from_topologies(deployment.network.topology, topology)
        topology, demands = alignment.topology, alignment.renumber_traffic(demands)
        earlier = list(map(alignment.renumber_traffic, earlier))
        if not topology.has_same_arcs(deployment.network.topology):
            raise InputError(
                f"deployment {deployment.deployment_id} is for another topology; "
                "expected the same sites and bundles"
            )
        damaged = topology.fail_links(alignment.link_index[down_links].tolist())
    bound = options.get("latency_bound")
    policy, deployment = _select_policy(topology, demands, options)
    predictor = Predictor(
        split_demands(demands, topology),
        deployment,
        max_utilization,
        ShareMode(share_mode),
        bound,
        _build_drains(topology, options),
        earlier_demands=[split_demands(matrix, topology) for matrix in earlier],
        class_priority=ClassPriority(priority),
        operator_policy=policy,
    )
    return predictor, topology, damaged


def _select_policy(
    topology: Topology, demands: Demands, options: PlanOptions
) -> tuple[OperatorPolicy, Deployment | None]:
    """Return the policy, and the deployment with that policy and the tags of ``topology``."""
    policy, deployment = options.get("policy"), options.get("deployment")
    deployed_policy = deployment.network.get_operator_policy() if deployment else NO_POLICY
    if policy is None:
        policy = deployed_policy
    has_classes = demands.has_classes or bool(deployment and deployment.network.has_classes)
    # A cluster keeps its policy after `geltrun circuit` has made a rule unsatisfiable.
    if not (
        deployment
        and policy == deployed_policy
        and policy.has_same_tags(deployment.network.topology, topology)
    ):
        check_operator_policy(policy, topology, has_classes)
    if deployment and (policy or deployment.network.operator_policy):
        network = replace(deployment.network, topology=topology, operator_policy=policy or UNSET)
        deployment = replace(deployment, network=network)
    return policy, deployment
