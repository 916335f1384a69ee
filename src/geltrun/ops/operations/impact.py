"""What a drain or a change of circuits would do to the traffic that is offered now."""

from collections.abc import Collection
from dataclasses import dataclass, replace

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components

from geltrun.model.arrays import BoolArray
from geltrun.model.deployment import Deployment
from geltrun.model.errors import InputError
from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.messages import RouterState
from geltrun.model.shares import ShareMode
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands
from geltrun.te.offline.prediction import predict_delivery

# Of the offered traffic. A smaller difference between two predictions is the solver's tolerance.
MIN_LOSS_FRACTION = 1e-4


@dataclass(frozen=True, eq=False)
class Conditions:
    demands: Demands
    unusable_links: frozenset[int]  # down or drained
    drained_sites: frozenset[int]

    @classmethod
    def from_states(cls, topology: Topology, states: Collection[RouterState]) -> "Conditions":
        database, site_count = LinkStateDatabase(topology), topology.site_count
        database.merge_advertisements({each for s in states for each in s.status.advertisements})
        rate_gbps = np.zeros((site_count, site_count))
        for state in states:
            offered_gbps = np.atleast_2d(state.offered_gbps).sum(axis=0)[:site_count]
            rate_gbps[state.status.site, : len(offered_gbps)] = offered_gbps
        source, target = np.array(np.nonzero(rate_gbps), np.int32)
        link_state = database.link_state
        return cls(
            Demands(source, target, rate_gbps[source, target]),
            link_state.down_links | link_state.drained_links,
            link_state.drained_sites,
        )

    def add_drains(self, links: Collection[int], sites: Collection[int]) -> "Conditions":
        return replace(
            self,
            unusable_links=self.unusable_links.union(links),
            drained_sites=self.drained_sites.union(sites),
        )

    def find_connected_pairs(self, topology: Topology) -> BoolArray:
        """Return ``[source, target]``: whether a path exists that transits no drained site."""
        capacity_gbps = topology.compute_arc_capacity(self.unusable_links)
        is_live = np.repeat(capacity_gbps.reshape(-1, 2).min(axis=1) > 0, 2)
        is_adjacent = np.eye(topology.site_count, dtype=bool)
        is_adjacent[topology.arc_tail[is_live], topology.arc_head[is_live]] = True
        transit_sites = np.delete(np.arange(topology.site_count), list(self.drained_sites))
        component = connected_components(is_adjacent[np.ix_(transit_sites, transit_sites)])[1]
        is_member = csr_array(
            (np.ones(len(component), bool), (transit_sites, component)), is_adjacent.shape
        )
        is_attached = csr_array(is_adjacent) @ is_member  # [site, component]
        is_connected: BoolArray = is_adjacent | (is_attached @ is_attached.T).toarray()
        return is_connected

    def predict_delivered_gbps(self, deployment: Deployment, share_mode: ShareMode) -> float:
        arguments = self.demands, self.unusable_links, self.drained_sites, share_mode
        return float(predict_delivery(deployment, *arguments).sum())


def check_connectivity(
    site_names: tuple[str, ...], was_connected: BoolArray, is_connected: BoolArray
) -> None:
    """Raise ``InputError`` if any pair ``[source, target]`` would lose its last path."""
    lost_count = (was_connected & ~is_connected).sum(axis=1)
    if lost_count.any():
        raise InputError(
            f"this would cut off site {site_names[lost_count.argmax()]!r} from "
            f"{lost_count.max()} sites, and {lost_count.sum() // 2} pairs of sites in all; "
            "pass --force to do it anyway"
        )


def format_loss(offered_gbps: float, before_gbps: float, after_gbps: float) -> str:
    loss_gbps = before_gbps - after_gbps
    if loss_gbps <= MIN_LOSS_FRACTION * offered_gbps:
        return f"Predicted loss: none of the {offered_gbps:,.6g} Gbps offered now."
    return (
        f"Predicted loss: {loss_gbps:,.6g} of the {offered_gbps:,.6g} Gbps offered now "
        f"({loss_gbps / offered_gbps:.2%})."
    )
