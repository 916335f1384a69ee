"""What a controller installs on a router, in the terms of RFC 9256.

A segment list is a path's arcs: an arc index identifies an adjacency segment.
"""

from dataclasses import dataclass, replace
from enum import StrEnum
from functools import cached_property
from typing import TypeVar

import numpy as np
from msgspec import UNSET, UnsetType

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, replace_values, sum_by_index
from geltrun.model.classes import (
    NO_CLASSES,
    ClassArray,
    ClassName,
    TrafficClass,
    fill_classes,
    get_class_name,
)
from geltrun.model.codec import compute_digest
from geltrun.model.paths import PathSet
from geltrun.model.topology import Topology

# The weights of a computed policy sum to at most this value.
WEIGHT_TOTAL = 2**16
# Computed rate limits keep the significant bits of a float32, so that event logs compress.
LIMIT_BIT_COUNT = 24

_Rates = TypeVar("_Rates", FloatArray, IntArray)  # rates, or their counters


def round_down(rate_gbps: FloatArray, bit_count: int = LIMIT_BIT_COUNT) -> FloatArray:
    """Keep ``bit_count`` of the 53 significant bits of each float64."""
    return (rate_gbps.view(np.int64) & -(1 << (53 - bit_count))).view(np.float64)


def round_flows(paths: PathSet, flow_gbps: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the weight of each path and the rate limit of each policy."""
    unit_gbps = paths.sum_by_demand(flow_gbps) / WEIGHT_TOTAL
    weight = np.floor(
        flow_gbps / paths.repeat_by_path(replace_values(unit_gbps, unit_gbps <= 0, 1.0))
    )
    return weight, round_down(unit_gbps * paths.sum_by_demand(weight), LIMIT_BIT_COUNT)


@dataclass(frozen=True, eq=False)
class PolicyTable:
    """All policies of one headend, sorted by (endpoint, class).

    A policy without a class carries all traffic to its endpoint.
    """

    endpoint: IntArray  # [policy], int32 site index
    rate_limit_gbps: FloatArray  # [policy], float64; inf for no limit
    paths: PathSet  # one demand per policy
    weight: IntArray  # [path], uint32; a path of weight 0 is a backup for the headend
    traffic_class: ClassArray = NO_CLASSES  # [policy]

    @classmethod
    def from_flows(
        cls,
        endpoint: IntArray,
        paths: PathSet,
        flow_gbps: FloatArray,
        traffic_class: ClassArray = NO_CLASSES,
    ) -> "PolicyTable":
        """Round weights and limits down, so that no path can exceed its ``flow_gbps``."""
        weight, limit_gbps = round_flows(paths, flow_gbps)
        return cls(endpoint, limit_gbps, paths, weight.astype(np.uint32), traffic_class)

    @cached_property
    def digest(self) -> str:
        return compute_digest(self)

    @cached_property
    def paths_digest(self) -> str:
        return compute_digest(self.paths)

    @property
    def has_classes(self) -> bool:
        return self.traffic_class is not NO_CLASSES

    @property
    def is_idle(self) -> bool:
        """Whether all rate limits are 0, as in the plan for a router that is out of service."""
        return not self.rate_limit_gbps.any()

    @property
    def policy_class(self) -> IntArray:
        """[policy]; ``DEFAULT`` without classes."""
        return fill_classes(self.traffic_class, len(self.endpoint))

    def get_class_name(self, policy: int | np.intp) -> ClassName:
        return get_class_name(self.traffic_class, policy)

    def select_rates(self, rate: _Rates) -> _Rates:
        """Return each policy's part of ``rate[site]`` or ``rate[class, site]``."""
        if not self.has_classes:
            total: _Rates = rate if rate.ndim == 1 else rate.sum(axis=0)
            return total[self.endpoint]
        if rate.ndim == 2:
            return rate[self.policy_class, self.endpoint]
        return np.where(self.policy_class == TrafficClass.DEFAULT, rate[self.endpoint], 0)

    def scatter_rates(self, policy_gbps: FloatArray, shape: tuple[int, ...]) -> FloatArray:
        """Sum ``policy_gbps[policy]`` into ``shape``, which is ``[site]`` or ``[class, site]``."""
        if len(shape) == 1:
            return sum_by_index(self.endpoint, policy_gbps, shape[0])
        rate_gbps = np.zeros(shape)
        rate_gbps[self.policy_class, self.endpoint] = policy_gbps
        return rate_gbps

    def has_valid_paths(self, topology: Topology, headend: int) -> bool:
        """Return whether each path is a chain of arcs from ``headend`` to its policy's site.

        Raise ``IndexError`` for an arc outside the topology, also for a negative one.
        """
        paths = self.paths
        arc, offset = paths.arc.astype(np.uint32).astype(np.intp), paths.path_offset.astype(np.intp)
        expected_tail = np.concatenate([[headend], topology.arc_head.take(arc)], dtype=np.int32)
        last_site = topology.router_site.take(expected_tail.take(offset[1:]))
        expected_tail[offset] = headend
        is_chain = np.array_equal(topology.arc_tail.take(arc), expected_tail[:-1])
        return is_chain and np.array_equal(last_site, self.endpoint.take(paths.path_demand))

    def compute_splits(self) -> FloatArray:
        """Return each path's fraction of its policy's traffic; 0 if no path has a weight."""
        weight = self.weight.astype(np.float64)
        return weight / np.maximum(self.paths.sum_by_demand(weight), 1.0)[self.paths.path_demand]

    def compute_path_flow(self, offered_gbps: FloatArray) -> FloatArray:
        """Return each path's admitted Gbps, given the headend's offered rates."""
        admitted_gbps = np.minimum(self.select_rates(offered_gbps), self.rate_limit_gbps)
        return admitted_gbps[self.paths.path_demand] * self.compute_splits()


def select_live_weights(paths: PathSet, weight: FloatArray, budget_gbps: FloatArray) -> FloatArray:
    """Return ``weight`` on each policy's live paths, or 1 on its live backups if that is all 0."""
    is_live = paths.compute_path_minimum(budget_gbps) > 0
    weight = weight * is_live
    has_no_weight: BoolArray = paths.repeat_by_path(paths.sum_by_demand(weight)) == 0
    return weight + (is_live & has_no_weight)


def avoid_dead_arcs(policies: PolicyTable, budget_gbps: FloatArray) -> PolicyTable:
    paths = policies.paths
    weight = select_live_weights(paths, policies.weight.astype(np.float64), budget_gbps)
    if np.array_equal(weight, policies.weight):
        return policies
    limit_gbps = np.where(paths.sum_by_demand(weight) > 0, policies.rate_limit_gbps, 0.0)
    return replace(policies, rate_limit_gbps=limit_gbps, weight=weight.astype(np.uint32))


NO_POLICIES = PolicyTable(
    np.zeros(0, np.int32), np.zeros(0), PathSet.from_lists([]), np.zeros(0, np.uint32)
)


@dataclass(frozen=True, eq=False)
class Allowance:
    """The fraction of each arc's live capacity that one headend may use; 0 on unlisted arcs."""

    arc: IntArray  # [entry], int32, ascending
    fraction: FloatArray  # [entry], float64

    @classmethod
    def from_dense(cls, fraction: FloatArray) -> "Allowance":
        arc = np.flatnonzero(fraction > 0).astype(np.int32)
        return cls(arc, fraction[arc])

    def is_valid(self, arc_count: int) -> bool:
        is_arc_valid = (self.arc >= 0) & (self.arc < arc_count)
        return bool(np.all(is_arc_valid & (self.fraction >= 0) & (self.fraction < np.inf)))

    def to_dense(self, arc_count: int) -> FloatArray:
        fraction = np.zeros(arc_count)
        fraction[self.arc] = self.fraction
        return fraction

    def compute_minimum(self, other: "Allowance") -> "Allowance":
        arc_count = 1 + max(self.arc.max(initial=0), other.arc.max(initial=0))
        return Allowance.from_dense(np.minimum(self.to_dense(arc_count), other.to_dense(arc_count)))


NO_ALLOWANCE = Allowance(np.zeros(0, np.int32), np.zeros(0))


@dataclass(frozen=True, eq=False)
class Routing:
    """One headend's policies, and the allowance inside which it must keep their rate limits."""

    policies: PolicyTable
    allowance: Allowance  # empty and ignored outside mode budgeted


@dataclass(frozen=True, eq=False)
class Plan:
    deployment_id: str
    slice_index: int
    headend: int
    election_id: int
    version: int  # positive int64; increases per router, also across elections
    cycle: int
    bridge_at_s: float  # node clock; from here the headend also fits its safe allowance
    safe_at_s: float  # node clock; from here the headend forwards by its safe plan
    boot_nonce: int  # the router's, as last reported to the controller
    routing: Routing
    drained_links: tuple[int, ...] = ()  # the allowance is a fraction of capacity without these
    # In a handover, the allowance that the controller will send once the traffic has moved. It
    # grants nothing; see ``router.inheritance``. ``UNSET`` leaves the digest as in version 0.6.0.
    settled_allowance: Allowance | UnsetType = UNSET


class ForwardingKind(StrEnum):
    PLAN = "plan"
    REPAIR = "repair"
    BRIDGE = "bridge"
    SAFE = "safe"
    EMPTY = "empty"
