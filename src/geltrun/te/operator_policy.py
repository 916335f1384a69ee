"""Refuse a policy that a topology cannot satisfy even with every link up."""

import logging
import re
from difflib import get_close_matches

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.classes import CLASS_NAMES, TrafficClass
from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_LATENCY_MS
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.policy import CeilingRule, ExclusionRule, LatencyRule, OperatorPolicy
from geltrun.model.topology import Topology
from geltrun.solver.paths import compute_distances
from geltrun.te.connectivity import check_connectivity, find_disconnected_pairs

MIN_CEILING = 0.01
LATENCY_TOLERANCE_MS = 1e-6
MIN_TAG_SIMILARITY = 0.88  # difflib's ratio; "eu-east" and "eu-west" have 0.86

logger = logging.getLogger(__name__)


def check_operator_policy(policy: OperatorPolicy, topology: Topology, has_classes: bool) -> None:
    """Raise ``InputError``, naming the rule and its bad value, or the pair that it fails."""
    for key in "ceilings", "exclusions", "latency_bounds":
        for number, rule in enumerate(getattr(policy, key), start=1):
            try:
                _check_values(rule, has_classes)
                _check_names(rule, topology)
            except InputError as error:
                raise InputError(f"the policy's [[{key}]] {number}: {error}") from error
    check_connectivity(topology, PathConstraints(exclusions=policy.exclusions), has_classes)
    if policy.latency_bounds:
        _check_latency_bounds(policy, topology)


def find_unsatisfied_pairs(
    policy: OperatorPolicy, topology: Topology, has_classes: bool
) -> set[tuple[int, int]]:
    """Return each (router, site) for which ``check_operator_policy`` would refuse ``policy``."""
    pairs = set[tuple[int, int]]()
    if policy.exclusions:
        constraints = PathConstraints(exclusions=policy.exclusions)
        lost = find_disconnected_pairs(topology, constraints, has_classes)
        pairs.update(zip(lost.source.tolist(), lost.target.tolist(), strict=True))
    if policy.latency_bounds:
        bound_ms, lowest_ms = _compute_bounded_latency(policy, topology)
        source, target = np.nonzero(lowest_ms - bound_ms > LATENCY_TOLERANCE_MS)
        pairs.update(zip(source.tolist(), target.tolist(), strict=True))
    return pairs


def report_similar_tags(policy: OperatorPolicy, topology: Topology) -> None:
    """Warn of each tag that no rule names, but that may be a misspelling of one that a rule names.

    The rule would silently not apply to its links and sites.
    """
    unused_tags = {*(topology.link_tags or ()), *(topology.site_tags or ())} - policy.tags
    for tag in sorted(unused_tags) if policy.tags else ():
        digits = re.findall(r"\d+", tag)
        peer_tags = [name for name in policy.tags if re.findall(r"\d+", name) == digits]
        matches = sorted(policy.tags.intersection(re.findall(r"[\w-]+", tag)))
        if matches := matches or get_close_matches(tag, peer_tags, 1, MIN_TAG_SIMILARITY):
            message = "the policy's rules for the tag %r do not apply to the similar tag %r"
            logger.warning(message, matches[0], tag)


def _check_values(rule: CeilingRule | ExclusionRule | LatencyRule, has_classes: bool) -> None:
    if isinstance(rule, CeilingRule):
        if not MIN_CEILING <= rule.max_utilization <= 1:
            raise InputError(
                f"max_utilization is {rule.max_utilization:g}; expected a fraction from "
                f"{MIN_CEILING} to 1"
            )
        return
    if isinstance(rule, LatencyRule) and not 0 <= rule.max_latency_ms <= MAX_LATENCY_MS:
        raise InputError(
            f"max_latency_ms is {rule.max_latency_ms:g}; expected 0 to {MAX_LATENCY_MS:,.0f}"
        )
    classes = rule.classes if isinstance(rule, ExclusionRule) else [TrafficClass.INTERACTIVE]
    if not has_classes and TrafficClass.DEFAULT not in classes:
        names = " and ".join(CLASS_NAMES[each] for each in classes)
        raise InputError(f"it applies only to {names} traffic, but the traffic has no classes")


def _check_names(rule: CeilingRule | ExclusionRule | LatencyRule, topology: Topology) -> None:
    if rule.pairs:
        _check_known("site", rule.pairs.sites + rule.pairs.peer_sites, topology.site_names)
    if not isinstance(rule, LatencyRule):
        _check_known("tag", rule.tags, (*(topology.link_tags or ()), *(topology.site_tags or ())))
    if isinstance(rule, CeilingRule):
        circuit_ids = tuple(name[3:] for name in rule.links if name.startswith("id:"))
        _check_known("circuit", circuit_ids, tuple(topology.circuit_links))
        if rule.pairs and not rule.pairs.find_links(topology).any():
            raise InputError(f"no link is {rule.pairs}")
    elif np.array_equal(mask := rule.pairs.compute_mask(topology), np.diag(mask.diagonal())):
        raise InputError(f"no pair of different sites is {rule.pairs}")


def _check_known(noun: str, names: tuple[str, ...], known_names: tuple[str, ...]) -> None:
    if unknown_names := set(names).difference(known_names):
        name = min(unknown_names)
        matches = get_close_matches(name, known_names, 1)
        detail = f"; the most similar is {matches[0]!r}" if matches else ""
        detail = detail if known_names else f", which has no {noun}s"
        raise InputError(f"{noun} {name!r} is not in the topology{detail}")


def _check_latency_bounds(policy: OperatorPolicy, topology: Topology) -> None:
    bound_ms, lowest_ms = _compute_bounded_latency(policy, topology)
    if (excess_ms := lowest_ms - bound_ms).max() > LATENCY_TOLERANCE_MS:
        source, target = np.unravel_index(excess_ms.argmax(), excess_ms.shape)
        raise InputError(
            f"the policy bounds the latency from {topology.router_names[source]!r} to "
            f"{topology.site_names[target]!r} at {bound_ms[source, target]:g} "
            f"ms, but the shortest permitted path takes {lowest_ms[source, target]:g} ms"
        )


def _compute_bounded_latency(
    policy: OperatorPolicy, topology: Topology
) -> tuple[FloatArray, FloatArray]:
    """Return, by ``[router, site]``, the bound and the lowest latency; 0 without a rule or path."""
    bound_ms = policy.compute_pair_latency_bounds(topology)[topology.router_site]
    source, target = np.array(np.nonzero(np.isfinite(bound_ms)), np.int32)
    latency_ms = np.where(topology.compute_arc_capacity() > 0, topology.arc_max_latency_ms, np.inf)
    constraints = PathConstraints(exclusions=policy.exclusions)
    traffic_class, lowest_ms = (
        np.full(len(source), TrafficClass.INTERACTIVE),
        np.zeros(bound_ms.shape),
    )
    distance_ms = compute_distances(
        topology, latency_ms, source, target, constraints, traffic_class
    )
    lowest_ms[source, target] = np.nan_to_num(distance_ms, posinf=0.0)
    return bound_ms, lowest_ms
