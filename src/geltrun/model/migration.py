"""The steps that move routers from one deployment to another, and their safe order.

    (old) --prepare--> (old, prepared for new) --commit--> (new, keeping old) --finish--> (new)

A prepared router uses the smaller of its slice's two shares of each arc; any other router uses the
share of its active deployment. A router commits only when every router is prepared or committed.
So at any instant either all slices are within their old shares, or all are within their new ones.

Every policer passes the shares of that deployment, so the policers always fit the link. While every
slice is prepared, both deployments qualify. A step of its own then switches the policers.

The way back is the same three steps with the old deployment as the target, from any state.
"""

from collections.abc import Iterable
from dataclasses import dataclass, replace
from enum import StrEnum

import numpy as np
from msgspec import UNSET

from geltrun.model.deployment import Network
from geltrun.model.errors import InputError
from geltrun.model.topology import Topology


class Step(StrEnum):
    PREPARE = "prepare"
    COMMIT = "commit"
    FINISH = "finish"


@dataclass(frozen=True, order=True)
class LoadedDeployments:
    """The deployments that one node has loaded."""

    active_id: str
    other_id: str = ""  # empty outside a migration
    is_prepared: bool = False  # for other_id

    @property
    def deployment_ids(self) -> list[str]:
        return [name for name in (self.active_id, self.other_id) if name]

    def is_ready_for(self, target_id: str) -> bool:
        return self.active_id == target_id or (self.is_prepared and self.other_id == target_id)

    def apply_step(self, step: Step, target_id: str) -> "LoadedDeployments":
        """Return the next selection. A repeated step changes nothing."""
        if self.active_id == target_id:
            return LoadedDeployments(target_id) if step is Step.FINISH else self
        if step is Step.PREPARE and self.other_id in ("", target_id):
            return LoadedDeployments(self.active_id, target_id, is_prepared=True)
        if step is Step.COMMIT and self.is_ready_for(target_id):
            return LoadedDeployments(target_id, self.active_id)
        raise InputError(f"cannot {step} deployment {target_id} from {self}")


def find_bounding_id(selections: Iterable[LoadedDeployments]) -> str | None:
    """Return the deployment whose shares bound every slice, or None if both do."""
    return next((each.active_id for each in selections if not each.is_prepared), None)


def check_compatible(current: Network, target: Network) -> None:
    """Raise ``InputError`` unless indexes and slices mean the same in both networks."""
    _check_extension(*sorted([current.topology, target.topology], key=get_topology_size))
    if current.slice_count != target.slice_count:
        raise InputError(f"slice_count is {target.slice_count}; expected {current.slice_count}")
    for site, (old, new) in enumerate(zip(current.site_slice, target.site_slice, strict=False)):
        if old != new:
            raise InputError(
                f"site {current.topology.router_names[site]!r} moves from slice {old} to {new}; "
                "provision with --from to keep the slices"
            )


def _check_extension(base: Topology, extended: Topology) -> None:
    """Raise ``InputError`` unless ``extended`` starts with the sites and links of ``base``."""
    advice = "run `geltrun provision` with `--from CLUSTER_DIRECTORY`"
    if extended.site_names[: base.site_count] != base.site_names:
        raise InputError(f"the topologies' sites differ; {advice}")
    routers = slice(base.router_count)
    if extended.router_names[routers] != base.router_names or not np.array_equal(
        extended.router_site[routers], base.router_site
    ):
        raise InputError(f"the topologies' routers differ; {advice}")
    rows_by_id = extended.circuit_links
    for link in range(base.link_count):
        # A drain is stored by row, so it would pass to another member of the bundle.
        row = rows_by_id.get((base.circuit_ids or {}).get(link, ""), link)
        has_moved = row != link and link not in base.retired_links
        is_replaced = (
            link in (base.circuit_ids or {})
            and link in (extended.circuit_ids or {})
            and base.get_link_name(link) != extended.get_link_name(link)
        )
        if (
            has_moved
            or is_replaced
            or base.get_link_routers(link) != extended.get_link_routers(link)
        ):
            raise InputError(
                f"row {link} is {base.describe_link(link)} in one deployment, and "
                f"{extended.describe_link(link)} in the other; {advice}"
            )


def extend_slices(network: Network, topology: Topology) -> tuple[int, ...]:
    """Return each site's slice. An added site joins that of its best-connected earlier site."""
    deployed, capacity_gbps = network.topology, topology.compute_arc_capacity()
    first_routers = np.unique(deployed.router_site, return_index=True)[1]
    site_slice: list[int] = network.router_slice[first_routers].tolist()
    tail_site, head_site = topology.router_site[topology.arc_tail], topology.arc_head_site
    for site in range(deployed.site_count, topology.site_count):
        arcs = np.flatnonzero((tail_site == site) & (head_site < site))
        neighbour = head_site[arcs[capacity_gbps[arcs].argmax()]] if len(arcs) else 0
        site_slice.append(site_slice[neighbour])
    return tuple(site_slice)


def merge_topologies(first: Topology, second: Topology) -> Topology:
    """Return the larger topology, with the higher of each link's two capacities."""
    small, large = sorted([first, second], key=get_topology_size)
    capacity_gbps = large.compute_link_capacity()
    common_gbps = capacity_gbps[: small.link_count]
    np.maximum(common_gbps, small.compute_link_capacity(), out=common_gbps)
    return large.replace_capacity(capacity_gbps)


def copy_policy(source: Network, network: Network) -> Network:
    """Return ``network``, which extends ``source``, with that policy and the names that it uses."""
    if not source.operator_policy:
        return replace(network, operator_policy=UNSET) if network.operator_policy else network
    named, topology = source.topology, network.topology
    circuit_links = topology.circuit_links | named.circuit_links
    topology = replace(
        topology,
        circuit_ids={link: name for name, link in circuit_links.items()}
        | (named.circuit_ids or {}),
        link_tags=named.link_tags,
        site_tags=named.site_tags,
    )
    return replace(network, topology=topology, operator_policy=source.operator_policy)


def get_topology_size(topology: Topology) -> tuple[int, int]:
    return topology.link_count, topology.router_count
