"""Find the pairs that the operator's exclusions disconnect."""

from collections.abc import Collection
from dataclasses import replace

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.classes import CLASS_COUNT, CLASS_NAMES
from geltrun.model.errors import InputError
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands, expand_classes
from geltrun.solver.paths import search_paths


def list_all_pairs(topology: Topology, has_classes: bool) -> Demands:
    """Return a demand from each router to each site."""
    shape = topology.router_count, topology.site_count
    source, target = np.indices(shape, np.int32).reshape(2, -1)
    pairs = Demands(source, target, np.ones(len(source)))
    return expand_classes(pairs, np.ones((CLASS_COUNT, len(source)))) if has_classes else pairs


def count_hops(
    topology: Topology,
    pairs: Demands,
    constraints: PathConstraints,
    down_links: Collection[int] = (),
) -> FloatArray:
    """Return the least hop count of each pair over the arcs with capacity, or ``inf``.

    A drained router is about to be shut down, so a pair that can reach only that one has ``inf``.
    """
    weight = np.where(topology.compute_arc_capacity(down_links) > 0, 1.0, np.inf)
    ends, max_hops = (pairs.source, pairs.target), np.inf if constraints.drained_routers else 0.0
    paths, hop_count = search_paths(
        topology, weight, *ends, max_hops, constraints, pairs.traffic_class
    )
    hop_count[paths.path_demand[constraints.find_drained_ends(topology, paths)]] = np.inf
    return hop_count


def find_disconnected_pairs(
    topology: Topology, constraints: PathConstraints, has_classes: bool
) -> Demands:
    """Return the pairs from a router to a site that have a path only without the exclusions."""
    pairs = list_all_pairs(topology, has_classes)
    is_lost = np.isinf(count_hops(topology, pairs, constraints))
    pairs = pairs.select_pairs(is_lost)
    return pairs.select_pairs(
        np.isfinite(count_hops(topology, pairs, replace(constraints, exclusions=())))
    )


def check_connectivity(topology: Topology, constraints: PathConstraints, has_classes: bool) -> None:
    """Raise ``InputError`` with the first of ``find_disconnected_pairs``."""
    if not constraints.exclusions:
        return
    pairs = find_disconnected_pairs(topology, constraints, has_classes)
    if not len(pairs.source):
        return
    noun = f"{CLASS_NAMES[pairs.pair_class[0]]} traffic" if has_classes else "traffic"
    source, target = topology.router_names[pairs.source[0]], topology.site_names[pairs.target[0]]
    limit = "" if constraints.max_hops is None else f" of at most {constraints.max_hops} hops"
    raise InputError(
        f"the policy's exclusions leave {noun} from {source!r} to {target!r} without a path{limit} "
        f"(disconnected pairs: {len(pairs.merge_classes().source):,})"
    )
