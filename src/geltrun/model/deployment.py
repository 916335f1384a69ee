"""The static configuration that provisioning computes, and each node's part of it."""

from dataclasses import dataclass, field
from functools import cached_property

import numpy as np
from msgspec import UNSET, UnsetType

from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.classes import LatencyBound, TrafficClass
from geltrun.model.path_constraints import Drains, PathConstraints
from geltrun.model.paths import PathSet
from geltrun.model.plan import Allowance, PolicyTable, Routing
from geltrun.model.policy import NO_POLICY, ArcCeilings, OperatorPolicy
from geltrun.model.topology import Topology
from geltrun.model.traffic import DemandEstimate, Demands

_LATENCY_ROUNDING = 1e-12  # relative; a path's latency depends on the order of its summation


@dataclass(frozen=True, eq=False)
class Network:
    """The part of a deployment that every node loads."""

    topology: Topology
    slice_count: int
    site_slice: IntArray  # [router]; equal for the routers of one site
    max_segment_depth: int
    max_policy_count: int  # per router and class
    latency_bound: LatencyBound | UnsetType = UNSET  # set only if the deployment has classes
    operator_policy: OperatorPolicy | UnsetType = UNSET  # set only if it has a rule
    max_paths_per_policy: int | UnsetType = UNSET  # of those to which a plan gives a weight

    def get_operator_policy(self) -> OperatorPolicy:
        return self.operator_policy or NO_POLICY

    @property
    def arc_ceilings(self) -> ArcCeilings:
        return self.get_operator_policy().compute_ceilings(self.topology)

    @property
    def has_classes(self) -> bool:
        return self.latency_bound is not UNSET

    @property
    def routing_latency_ms(self) -> FloatArray:
        """[arc], by which paths are ranked. With classes it is the one that a bound applies to."""
        topology = self.topology
        return topology.arc_max_latency_ms if self.has_classes else topology.arc_latency_ms

    @property
    def router_slice(self) -> IntArray:
        """[router]; deployments store it as ``site_slice``."""
        return self.site_slice

    def build_path_constraints(self, drains: Drains | None = None) -> PathConstraints:
        exclusions = self.get_operator_policy().exclusions
        constraints = PathConstraints(self.max_segment_depth, exclusions=exclusions)
        return constraints if drains is None else constraints.replace_drains(drains)

    def find_excluded_hops(self, policies: PolicyTable) -> IntArray:
        """Return the indexes in ``policies.paths.arc`` of the arcs that their policy must avoid.

        A table without classes carries every class of the network.
        """
        if not (constraints := self.build_path_constraints()).exclusions:
            return np.zeros(0, np.intp)
        classes = [policies.traffic_class]
        if self.has_classes and not policies.has_classes:
            classes = [np.full(len(policies.endpoint), each, np.int8) for each in TrafficClass]
        return np.concatenate(
            [constraints.find_excluded_hops(self.topology, policies.paths, e) for e in classes]
        )

    def compute_latency_bound(
        self, lowest_latency_ms: FloatArray, source: IntArray | int, target: IntArray
    ) -> FloatArray:
        """Return the bound of interactive traffic in ms, given each pair's lowest live latency.

        If no path meets the operator's rule for a pair, its fastest path counts as within it.
        """
        bound_ms = (self.latency_bound or LatencyBound()).compute_max_latency(lowest_latency_ms)
        if not (policy := self.get_operator_policy()).latency_bounds:
            return bound_ms
        site = self.topology.router_site[source]
        rule_ms = policy.compute_pair_latency_bounds(self.topology)[site, target]
        fastest_ms = (1 + _LATENCY_ROUNDING) * lowest_latency_ms
        return np.where(np.isfinite(rule_ms), np.maximum(rule_ms, fastest_ms), bound_ms)

    def find_slice_routers(self, slice_index: int) -> list[int]:
        return [int(router) for router in np.flatnonzero(self.site_slice == slice_index)]


@dataclass(frozen=True, eq=False)
class PlanningModel:
    """What every controller's planner starts from."""

    forecast: Demands  # the history's peak by ingress router, without local pairs or classes
    log_deviation: FloatArray  # [pair], scale of the log change between history rows
    paths: PathSet  # candidates of each forecast pair; none if it is unreachable
    is_regularized: BoolArray  # [arc]
    class_fraction: FloatArray | UnsetType = UNSET  # [class, pair], of the pair's forecast

    def build_estimate(self) -> DemandEstimate:
        """Return the forecast. With classes, it has the classes that each pair's history has."""
        if self.class_fraction is UNSET:
            return DemandEstimate(0, self.forecast, self.log_deviation)
        pair, pair_class = np.nonzero(self.class_fraction.T)
        total = self.forecast.select_pairs(pair)
        rate_gbps = total.rate_gbps * self.class_fraction[pair_class, pair]
        demands = Demands(total.source, total.target, rate_gbps, pair_class.astype(np.int8))
        return DemandEstimate(0, demands, self.log_deviation[pair])


@dataclass(frozen=True, eq=False)
class ControllerConfig:
    deployment_id: str
    network: Network
    slice_index: int
    share: FloatArray  # [arc], this slice's fraction of live capacity
    planning_model: PlanningModel
    safe_allowances: dict[int, Allowance]  # by router, for this slice's routers


@dataclass(frozen=True, eq=False)
class RouterConfig:
    deployment_id: str
    network: Network
    site: int
    slice_share: FloatArray  # [slice, arc], as provisioned
    policer_share: FloatArray  # [slice, outgoing arc], in the order of find_outgoing_arcs
    safe_routing: Routing
    # During a migration: the second loaded deployment, and whether the router is prepared for it.
    other: "RouterConfig | None" = None
    is_prepared: bool = False
    polices_other: bool = False  # the shares of ``other`` bound every headend, and not its own
    first_deployment_id: str = ""  # of the cluster; empty if it is deployment_id
    unloaded_id: str = ""  # instead of ``other``, if that deployment lacks this router
    # One that skipped steps have unloaded. Its plan stays in force, within the safe allowance.
    superseded: "RouterConfig | None" = None
    # By sibling: its safe allowance on the arcs of this router's, as float16 and rounded down.
    sibling_fractions: dict[int, FloatArray] = field(default_factory=dict)

    @property
    def router(self) -> int:
        """``site`` is its name in the stored format."""
        return self.site

    @cached_property
    def slice_index(self) -> int:
        return int(self.network.router_slice[self.site])

    @cached_property
    def share(self) -> FloatArray:
        """[arc], of this router's slice."""
        share: FloatArray = self.slice_share[self.slice_index]
        return share


@dataclass(frozen=True, eq=False)
class Deployment:
    deployment_id: str  # a checksum of the other fields
    network: Network
    share: FloatArray  # [slice, arc]; each arc's shares sum to at most 1
    planning_model: PlanningModel
    safe_routings: tuple[Routing, ...]  # [router]

    def build_controller_config(self, slice_index: int) -> ControllerConfig:
        routers = self.network.find_slice_routers(slice_index)
        return ControllerConfig(
            self.deployment_id,
            self.network,
            slice_index,
            self.share[slice_index],
            self.planning_model,
            {router: self.safe_routings[router].allowance for router in routers},
        )

    def build_router_config(self, router: int) -> RouterConfig:
        return RouterConfig(
            self.deployment_id,
            self.network,
            router,
            self.share,
            self.share[:, self.network.topology.find_outgoing_arcs(router)],
            self.safe_routings[router],
            sibling_fractions=self._select_sibling_fractions(router),
        )

    def _select_sibling_fractions(self, router: int) -> dict[int, FloatArray]:
        topology, arc = self.network.topology, self.safe_routings[router].allowance.arc
        fractions = {}
        for sibling in topology.find_site_routers(topology.router_site.item(router)):
            if sibling != router:
                exact = self.safe_routings[sibling].allowance.to_dense(topology.arc_count)[arc]
                rounded = exact.astype(np.float16)
                fractions[sibling] = np.where(rounded > exact, np.nextafter(rounded, 0), rounded)
        return fractions
