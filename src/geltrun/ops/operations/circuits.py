"""Derive the deployment for a changed, added or retired circuit. Slices and shares stay the same.

Each edit returns its argument if the topology already has the change, so a command can be repeated.
"""

from dataclasses import replace

import joblib
import numpy as np
from msgspec import UNSET

from geltrun.model.codec import compute_digest
from geltrun.model.deployment import Deployment
from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_LINK_COUNT, MAX_SITE_NAME_LENGTH, check_count
from geltrun.model.spelling import fold_spelling
from geltrun.model.topology import Topology
from geltrun.ops.formats.table import normalize_cell
from geltrun.ops.formats.topology_csv import CONTROL_CHARACTER, GROUP_SEPARATOR, split_tags
from geltrun.te.provision.forecast import redivide_forecast
from geltrun.te.provision.pipeline import MIN_PARALLEL_PATH_COUNT
from geltrun.te.provision.safe_plans import compute_safe_routings
from geltrun.te.provision.workers import start_workers


def set_capacity(
    topology: Topology, link_name: str, capacity_gbps: float, reverse_gbps: float | None = None
) -> Topology:
    """A retired circuit keeps its row, with a capacity of 0, so that no index changes."""
    link, link_gbps = topology.get_link_index(link_name), topology.compute_link_capacity()
    if reverse_gbps is None and link in (topology.reverse_capacity_gbps or {}):
        source_name = topology.router_names[topology.link_source[link]]
        raise InputError(
            f"circuit {link_name} has {link_gbps[link, 0]:g} Gbps from {source_name!r} and "
            f"{link_gbps[link, 1]:g} Gbps back; pass --reverse-capacity-gbps too"
        )
    new_gbps = [capacity_gbps, capacity_gbps if reverse_gbps is None else reverse_gbps]
    if link_gbps[link].tolist() == new_gbps:
        return topology
    link_gbps[link] = new_gbps
    return topology.replace_capacity(link_gbps)


def add_circuit(
    topology: Topology,
    circuit_id: str,
    site_names: list[str],
    latency_ms: float,
    capacity_gbps: float,
    reverse_gbps: float | None = None,
) -> Topology:
    _check_name("the circuit ID", circuit_id)
    check_count("the topology", "links", topology.link_count + 1, 1, MAX_LINK_COUNT)
    source, target = map(topology.get_router_index, site_names)
    if source == target:
        raise InputError(f"both ends are {site_names[0]!r}; expected two different sites")
    circuit_ids = topology.circuit_ids or {}
    sent_gbps = {
        source: capacity_gbps,
        target: capacity_gbps if reverse_gbps is None else reverse_gbps,
    }
    if circuit_id in circuit_ids.values():
        link = topology.get_link_index(f"id:{circuit_id}")
        ends = topology.link_source[link], topology.link_target[link]
        existing_gbps = dict(zip(ends, topology.compute_link_capacity()[link], strict=True))
        if (existing_gbps, topology.link_latency_ms[link]) != (sent_gbps, latency_ms):
            raise InputError(f"circuit {circuit_id!r} exists with other ends, capacity or latency")
        return topology
    extended = replace(
        topology,
        link_source=np.append(topology.link_source, np.int32(source)),
        link_target=np.append(topology.link_target, np.int32(target)),
        link_capacity_gbps=np.append(topology.link_capacity_gbps, capacity_gbps),
        link_latency_ms=np.append(topology.link_latency_ms, latency_ms),
        circuit_ids=circuit_ids | {topology.link_count: circuit_id},
    )
    return set_capacity(extended, f"row:{topology.link_count}", *sent_gbps.values())


def set_risk_groups(topology: Topology, link_name: str, group_names: list[str]) -> Topology:
    """Make the link a member of exactly ``group_names``, as existing groups spell them."""
    spellings = {fold_spelling(name): name for name in topology.group_links}
    names = [part.strip() for text in group_names for part in GROUP_SEPARATOR.split(text)]
    names = [e if e in topology.group_links else spellings.get(fold_spelling(e), e) for e in names]
    link = topology.get_link_index(link_name)
    groups = _replace_membership(topology.group_links, link, "the shared-risk group", names)
    return topology if groups == topology.group_links else replace(topology, risk_groups=groups)


def set_tags(topology: Topology, link_name: str, tag_names: list[str]) -> Topology:
    """Give the link exactly ``tag_names``."""
    link, previous = topology.get_link_index(link_name), topology.link_tags or {}
    tags = _replace_membership(previous, link, "the tag", split_tags(";".join(tag_names)))
    return topology if tags == previous else replace(topology, link_tags=tags or UNSET)


def _replace_membership(
    links_by_name: dict[str, tuple[int, ...]], link: int, noun: str, names: list[str]
) -> dict[str, tuple[int, ...]]:
    members = {name: set(links) - {link} for name, links in links_by_name.items()}
    for name in names:
        _check_name(noun, name)
        members.setdefault(name, set()).add(link)
    return {name: tuple(sorted(links)) for name, links in sorted(members.items()) if links}


def _check_name(noun: str, name: str) -> None:
    check_count(noun, "characters", len(name), 1, MAX_SITE_NAME_LENGTH)
    if CONTROL_CHARACTER.search(name):
        raise InputError(f"{noun} is {name!r}; expected a name without control characters")
    if name != (expected := normalize_cell(name)):  # A later export would not match it.
        raise InputError(f"{noun} is {name!a}; expected {expected!a}, as a circuit list spells it")


def replace_topology(deployment: Deployment, topology: Topology) -> Deployment:
    """Divide a new bundle evenly among the slices. The safe plans and the ID are left stale."""
    added_count = topology.arc_count - deployment.network.topology.arc_count
    model, slice_count = deployment.planning_model, deployment.network.slice_count
    return replace(
        deployment,
        network=replace(deployment.network, topology=topology),
        share=np.hstack([deployment.share, np.full((slice_count, added_count), 1 / slice_count)]),
        planning_model=replace(
            model,
            forecast=redivide_forecast(model.forecast, topology),
            is_regularized=np.pad(model.is_regularized, (0, added_count)),
        ),
    )


def has_same_inputs(first: Deployment, second: Deployment) -> bool:
    """Return whether the deployments differ at most in their safe plans and IDs."""
    digests = {
        compute_digest((each.network, each.share, each.planning_model)) for each in (first, second)
    }
    return len(digests) == 1


def recompute_safe_plans(deployment: Deployment) -> Deployment:
    network, share, model = deployment.network, deployment.share, deployment.planning_model
    is_parallel = model.paths.path_count >= MIN_PARALLEL_PATH_COUNT
    worker_count = min(joblib.cpu_count(), network.slice_count) if is_parallel else 1
    with start_workers(worker_count, show_progress=True) as workers:
        parts = network, share, model, compute_safe_routings(network, model, share, workers)
    return Deployment(compute_digest(parts), *parts)
