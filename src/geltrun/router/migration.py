"""What a router may use while it has two deployments loaded (see ``model.migration``).

An allowance is read as a fraction of its slice's share in the deployment that it was computed for.
The controller keeps these fractions at a sum of at most 1, so scaling them to another share needs
no controller. The safe allowance is the smaller fraction of the two safe plans, which a controller
of either deployment has reserved.
"""

from collections.abc import Collection
from dataclasses import replace

import numpy as np

from geltrun.model.arrays import FloatArray, resize_with_zeros
from geltrun.model.deployment import Network, RouterConfig
from geltrun.model.messages import Fence, Refusal
from geltrun.model.migration import copy_policy, get_topology_size, merge_topologies
from geltrun.model.plan import Allowance, Plan
from geltrun.router.validation import RefusalError


class SafeAllowanceReport:
    """Whether the router's controller still counts on a safe allowance that a migration reduced.

    A rollout leaves a router at least that much, which can be nothing. If such a plan arrives
    after the migration has ended, the router refuses it, and the controller sends a fence.
    """

    def __init__(self) -> None:
        self._fence_ids = 0, 0  # the election and request ID of the latest fence
        self._is_reduced = False

    def report_allowance(self, fence: Fence, config: RouterConfig) -> Allowance | None:
        """Return the safe allowance for the reply to ``fence``, if it is reduced."""
        if fence.election_id:
            fence_ids = fence.election_id, fence.request_id
            is_repeated = fence_ids <= self._fence_ids
            self._is_reduced = config.other is not None or (is_repeated and self._is_reduced)
            self._fence_ids = max(self._fence_ids, fence_ids)
        return compute_safe_allowance(config) if config.other else None

    def check_plan(self, plan: Plan, config: RouterConfig) -> None:
        fraction = plan.routing.allowance.fraction
        if self._is_reduced and config.other is None and len(fraction) and not fraction.any():
            raise RefusalError(Refusal.STALE, "the allowance of 0 predates the end of a migration")


def build_forwarding_config(config: RouterConfig) -> RouterConfig:
    """Return a topology that has the links of both deployments, and its policers."""
    if config.other is None:
        return config
    small, large = sorted(
        [config, config.other], key=lambda each: get_topology_size(each.network.topology)
    )
    topology = merge_topologies(small.network.topology, large.network.topology)
    network = copy_policy(config.network, replace(large.network, topology=topology))
    policer_share = stack_deployment_shares(config)[0][
        :, topology.find_outgoing_arcs(config.router)
    ]
    return replace(config, network=network, policer_share=policer_share)


def limit_policer_share(config: RouterConfig, policer_share: FloatArray) -> FloatArray:
    """Return ``policer_share[slice, outgoing arc]`` times the hard ceilings.

    Headends may follow either loaded deployment, so the higher of an arc's two ceilings applies.
    """
    networks = [each.network for each in (config, config.other) if each]
    if not any(each.get_operator_policy().ceilings for each in networks):
        return policer_share
    ceilings = (
        each.arc_ceilings.hard[each.topology.find_outgoing_arcs(config.router)] for each in networks
    )
    port_count = policer_share.shape[1]
    ceiling = np.max([resize_with_zeros(each, port_count) for each in ceilings], axis=0)
    return np.asarray(policer_share * ceiling)


def stack_deployment_shares(config: RouterConfig) -> FloatArray:
    """Return the provisioned ``share[deployment, slice, arc]``, the policed deployment first.

    An arc that only one deployment has gets the shares of that one in both.
    """
    if config.other is None:
        return config.slice_share[None]
    arc_count = max(len(config.share), len(config.other.share))
    configs = (config.other, config) if config.polices_other else (config, config.other)
    share = np.array([resize_with_zeros(each.slice_share, arc_count) for each in configs])
    return np.where(share.any(axis=1, keepdims=True), share, share[::-1])


def find_share(config: RouterConfig, deployment_id: str) -> FloatArray | None:
    for each in (config, config.other, config.superseded):
        if each and each.deployment_id == deployment_id:
            return each.share
    return None


def rescale_allowance(allowance: Allowance, share: FloatArray, new_share: FloatArray) -> Allowance:
    """Return the allowance that is the same fraction of ``new_share`` as it is of ``share``."""
    if share is new_share:
        return allowance
    is_kept = allowance.arc < len(new_share)
    arc = allowance.arc[is_kept]
    fraction = divide_by_share(allowance.fraction[is_kept], share.take(arc)) * new_share.take(arc)
    return Allowance(arc[fraction > 0], fraction[fraction > 0])


def divide_by_share(fraction: FloatArray, share: FloatArray) -> FloatArray:
    return fraction / np.where(share > 0, share, 1.0)


def compute_usable_share(config: RouterConfig) -> FloatArray:
    if config.other is None or not config.is_prepared:
        return config.share
    share: FloatArray = np.minimum(
        config.share, resize_with_zeros(config.other.share, len(config.share))
    )
    return share


def compute_safe_allowance(config: RouterConfig) -> Allowance:
    """Return it in terms of the active deployment's share."""
    allowance, other = config.safe_routing.allowance, config.other
    if other is None:
        return allowance
    limit = rescale_allowance(other.safe_routing.allowance, other.share, config.share)
    fraction = limit.to_dense(len(config.share))
    fraction[len(other.share) :] = 1.0  # The other deployment's controller grants no added arc.
    return allowance.compute_minimum(Allowance.from_dense(fraction))


def select_network(config: RouterConfig, deployment_id: str) -> Network:
    """Return the network of ``deployment_id`` if that is loaded, and otherwise the active one."""
    other = config.other
    return (other if other and other.deployment_id == deployment_id else config).network


def compute_usable_capacity(
    config: RouterConfig,
    deployment_id: str,
    unusable_links: Collection[int],
    unverified_links: Collection[int] = (),
) -> FloatArray:
    """Return it for each arc of the larger topology, for a plan of ``deployment_id``.

    A change of circuits or ceilings, like a drain, takes effect only with the plan that was
    computed for it.
    """
    other, topology = config.other or config, select_network(config, deployment_id).topology
    known_links = topology.select_known_links(unusable_links)
    capacity_gbps = topology.compute_arc_capacity(known_links)
    if links := [link for link in unverified_links if link < topology.link_count]:
        link_gbps = topology.compute_link_capacity(known_links)[links]
        np.minimum.at(
            capacity_gbps, topology.link_arcs[links], np.where(link_gbps, link_gbps, np.inf)
        )
    return resize_with_zeros(capacity_gbps, max(len(config.share), len(other.share)))
