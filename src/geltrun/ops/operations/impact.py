"""What a drain or a change of circuits would do to the traffic that is offered now."""

from collections.abc import Collection
from dataclasses import dataclass, replace

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import shortest_path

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
        site_count, tail = topology.site_count, topology.arc_tail
        is_live = topology.compute_arc_capacity(self.unusable_links) > 0
        # A drained site sends from a second vertex, which no arc enters.
        sender = np.arange(site_count)
        sender[list(self.drained_sites)] += site_count
        arcs = sender[tail[is_live]], topology.arc_head[is_live]
        graph = csr_array((np.ones(is_live.sum()), arcs), (2 * site_count, 2 * site_count))
        hop_count = shortest_path(graph, "D", unweighted=True, indices=sender)[:, :site_count]
        is_connected: BoolArray = np.isfinite(hop_count) | np.eye(site_count, dtype=bool)
        return is_connected

    def predict_delivered_gbps(self, deployment: Deployment, share_mode: ShareMode) -> float:
        arguments = self.demands, self.unusable_links, self.drained_sites, share_mode
        return float(predict_delivery(deployment, *arguments).sum())


def check_connectivity(
    site_names: tuple[str, ...], was_connected: BoolArray, is_connected: BoolArray
) -> None:
    """Raise ``InputError`` if any pair ``[source, target]`` would lose its last path."""
    is_lost = was_connected & ~is_connected
    lost_count = (is_lost | is_lost.T).sum(axis=1)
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
