"""The release phase, with which a rollout for a drain or an undrain makes before it breaks.

A first plan has only the allowance that is free, and all of a share is usually granted. That is
right after a failure, but a drained link or router still forwards. So a router that would lose
traffic on its new paths first keeps its old ones, and releases the allowance that they do not need.
The released allowance then goes to the needs of the new paths, and only afterwards to headroom.
See journal/detours-before-drains.md.
"""

from collections.abc import Mapping

import numpy as np

from geltrun.controller.planning_job import PlanningResult
from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import Network
from geltrun.model.link_state import LinkState
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.plan import Allowance, Plan, PolicyTable, Routing
from geltrun.model.topology import Topology

RETAINED_LOAD_FACTOR = 1.25  # of the estimated load on the old paths, for the estimate's error
MIN_LOSS = 1e-3  # of a router's traffic; less does not justify a further plan


class ReleasePlanner:
    def __init__(
        self, network: Network, result: PlanningResult, previous: PlanningResult | None
    ) -> None:
        """``result`` must have the traffic and the capacity of its job."""
        assert result.matrix_gbps is not None
        assert result.capacity_gbps is not None
        topology, link_state = network.topology, result.inputs.link_state
        self._routings, self._matrix_gbps = result.routings, result.matrix_gbps.copy()
        if previous and previous.matrix_gbps is not None:
            # The siblings of an undrained router carry its part until after the rollout.
            routers = list(
                previous.inputs.link_state.withdrawn_routers - link_state.withdrawn_routers
            )
            is_sibling = np.isin(topology.router_site, topology.router_site[routers])
            is_sibling[routers] = False
            self._matrix_gbps[is_sibling] = previous.matrix_gbps[is_sibling]
        self._capacity_gbps = network.arc_ceilings.soft * result.capacity_gbps
        live_gbps = topology.compute_arc_capacity(link_state.down_links)
        self._is_failed = live_gbps == 0
        # The old plans still count the drained members of these arcs.
        unusable_links = link_state.down_links | link_state.drained_links
        self._is_drained = topology.compute_arc_capacity(unusable_links) < live_gbps

    def set_targets(self, routings: dict[int, Routing]) -> None:
        """Replace the routings of the result."""
        self._routings = routings

    def compute_needed_allowance(self, router: int, installed: Plan | None) -> Allowance:
        """Return the part of its target that ``router`` holds already or needs on its new paths."""
        target, arc_count = self._routings[router].allowance, len(self._capacity_gbps)
        needed = RETAINED_LOAD_FACTOR * self._compute_needed_fraction(router)
        if installed:
            needed = np.maximum(needed, installed.routing.allowance.to_dense(arc_count))
        is_whole = (needed[target.arc] >= target.fraction).all()
        fraction = np.minimum(target.fraction, needed[target.arc])
        return target if is_whole else Allowance(target.arc, fraction)

    def is_sufficient(self, router: int, granted: Allowance) -> bool:
        """Return whether ``granted`` carries the traffic of ``router`` on its new paths."""
        missing = self._compute_needed_fraction(router) - granted.to_dense(len(self._capacity_gbps))
        max_gbps = MIN_LOSS * self._matrix_gbps[router].sum()
        return bool((missing * self._capacity_gbps).max() <= max_gbps)

    def compute_retained_allowance(self, installed: Plan, granted: Allowance) -> Allowance | None:
        """Return what the paths of ``installed`` keep; None if the router takes its new paths."""
        router, arc_count = installed.headend, len(self._capacity_gbps)
        policies, held = installed.routing.policies, installed.routing.allowance
        old_gbps = compute_load(
            policies, policies.select_rates(self._matrix_gbps[router]), arc_count
        )
        target_fraction = self._routings[router].allowance.to_dense(arc_count)
        if old_gbps[self._is_failed].any() or self.is_sufficient(router, granted):
            return None
        old_fraction = (old_gbps / (self._capacity_gbps + EPSILON_GBPS))[held.arc]
        if np.any(
            (old_fraction > RETAINED_LOAD_FACTOR * held.fraction) & ~self._is_drained[held.arc]
        ):
            return held  # The headend has moved traffic to other paths, so its loads are unknown.
        needed = np.maximum(RETAINED_LOAD_FACTOR * old_fraction, target_fraction[held.arc])
        return Allowance(held.arc, np.minimum(held.fraction, needed))

    def _compute_needed_fraction(self, router: int) -> FloatArray:
        """Traffic that does not fit the planned weights needs the other paths' allowance too."""
        target, rate_gbps = self._routings[router], self._matrix_gbps[router]
        policy_gbps = target.policies.select_rates(rate_gbps)
        load_gbps = compute_load(target.policies, policy_gbps, len(self._capacity_gbps))
        fraction = target.allowance.to_dense(len(load_gbps))
        if (load_gbps - fraction * self._capacity_gbps).max() > MIN_LOSS * rate_gbps.sum():
            return fraction
        return load_gbps / (self._capacity_gbps + EPSILON_GBPS)


def compute_load(policies: PolicyTable, policy_gbps: FloatArray, arc_count: int) -> FloatArray:
    """Return the Gbps on each arc by the planned weights, without any rate limit."""
    demand_gbps = policies.paths.repeat_by_path(policy_gbps)
    return policies.paths.compute_arc_load(demand_gbps * policies.compute_splits(), arc_count)


def find_detoured_sites(
    topology: Topology, link_state: LinkState, routings: Mapping[int, Routing], is_first: bool
) -> set[int]:
    """Return those with over the mean load on drained or retired arcs, and none on failed ones.

    In an instance's first rollout, ``routings`` can be for the capacities of another deployment.
    An arc that their rate limits exceed then counts as retired.
    """
    has_drain = link_state.drained_links or link_state.drained_sites or topology.retired_links
    if not (has_drain or is_first):
        return set()
    capacity_gbps = topology.compute_arc_capacity()
    is_removed = topology.compute_arc_capacity(link_state.drained_links) == 0
    is_failed = ~is_removed & (topology.compute_arc_capacity(link_state.down_links) == 0)
    is_drained_tail = np.isin(topology.arc_tail, list(link_state.drained_sites))
    detoured_gbps = dict.fromkeys(routings, 0.0)
    for router, routing in routings.items():
        policies, paths = routing.policies, routing.policies.paths
        flow_gbps = policies.rate_limit_gbps[paths.path_demand] * policies.compute_splits()
        load_gbps = paths.compute_arc_load(flow_gbps, topology.arc_count)
        if not load_gbps[is_failed].any():
            is_left = is_removed | (is_drained_tail & (topology.arc_tail != router))
            is_left |= is_first & (load_gbps > capacity_gbps)
            detoured_gbps[router] = load_gbps[is_left].sum()
    total_gbps = sum(detoured_gbps.values())
    return {router for router, gbps in detoured_gbps.items() if gbps * len(routings) > total_gbps}
