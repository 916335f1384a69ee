"""The steps that move routers from one deployment to another, and their safe order.

    (old) --prepare--> (old, prepared for new) --commit--> (new, keeping old) --finish--> (new)

A prepared router uses the smaller of its slice's two shares of each arc; any other router uses the
share of its active deployment. A router commits only when every router is prepared or committed.
So at any instant either all slices are within their old shares, or all are within their new ones.

The way back is the same three steps with the old deployment as the target, from any state.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from enum import StrEnum

import numpy as np

from geltrun.model.deployment import Network
from geltrun.model.errors import InputError
from geltrun.model.topology import Topology


class Step(StrEnum):
    PREPARE = "prepare"
    COMMIT = "commit"
    FINISH = "finish"


@dataclass(frozen=True, order=True)
class Selection:
    """The deployments that one node has loaded."""

    active_id: str
    other_id: str = ""  # empty outside a migration
    is_prepared: bool = False  # for other_id

    def is_ready_for(self, target_id: str) -> bool:
        return self.active_id == target_id or (self.is_prepared and self.other_id == target_id)

    def apply_step(self, step: Step, target_id: str) -> "Selection":
        """Return the next selection. A repeated step changes nothing."""
        if self.active_id == target_id:
            return Selection(target_id) if step is Step.FINISH else self
        if step is Step.PREPARE and self.other_id in ("", target_id):
            return Selection(self.active_id, target_id, is_prepared=True)
        if step is Step.COMMIT and self.is_ready_for(target_id):
            return Selection(target_id, self.active_id)
        raise InputError(f"cannot {step} deployment {target_id} from {self}")


@dataclass(frozen=True)
class OperationalState:
    """What an operator's commands read from one router."""

    selection: Selection
    has_foreign_lease: bool  # it forwards by a plan of a deployment that is not its active one
    avoided_links: frozenset[int]  # the drained links that its policies leave out
    transit_sites: frozenset[int]  # the sites that its policies' paths pass through


def check_step(step: Step, target_id: str, states: Mapping[int, OperationalState]) -> None:
    """Raise ``InputError`` unless ``step`` is safe on any router. ``states`` holds every site."""
    for site, state in states.items():
        selection = state.selection
        if selection.other_id and target_id not in (selection.active_id, selection.other_id):
            problem = f"is between deployments {selection.active_id} and {selection.other_id}"
        elif step is Step.COMMIT and not selection.is_ready_for(target_id):
            problem = "is not prepared; prepare every slice first"
        elif step is Step.FINISH and selection.active_id != target_id:
            problem = "is not committed; commit every slice first"
        elif step is Step.FINISH and state.has_foreign_lease:
            problem = "still holds a plan of the other deployment; retry after its next plan"
        else:
            continue
        raise InputError(f"cannot {step} deployment {target_id}: router-{site} {problem}")


def check_compatible(current: Network, target: Network) -> None:
    """Raise ``InputError`` unless indexes and slices mean the same in both networks."""
    check_extension(*sorted([current.topology, target.topology], key=get_topology_size))
    if current.slice_count != target.slice_count:
        raise InputError(f"slice_count is {target.slice_count}; expected {current.slice_count}")
    for site, (old, new) in enumerate(zip(current.site_slice, target.site_slice, strict=False)):
        if old != new:
            raise InputError(
                f"site {current.topology.site_names[site]!r} moves from slice {old} to {new}; "
                "provision with --from to keep the slices"
            )


def check_extension(base: Topology, extended: Topology) -> None:
    """Raise ``InputError`` unless ``extended`` is ``base`` with sites or links appended."""
    if extended.site_names[: base.site_count] != base.site_names:
        raise InputError("the topologies' sites differ; new sites must be appended")
    base_links, links = (
        np.column_stack([each.link_source, each.link_target, each.link_capacity_gbps])
        for each in (base, extended)
    )
    if not np.array_equal(links[: base.link_count], base_links):
        raise InputError("the topologies' links differ; new links must be appended")


def extend_slices(network: Network, topology: Topology) -> tuple[int, ...]:
    """Return each site's slice. An added site joins that of its best-connected earlier site."""
    check_extension(network.topology, topology)
    site_slice: list[int] = network.site_slice.tolist()
    capacity_gbps = topology.compute_arc_capacity()
    for site in range(len(site_slice), topology.site_count):
        arcs = np.flatnonzero((topology.arc_tail == site) & (topology.arc_head < site))
        neighbour = topology.arc_head[arcs[capacity_gbps[arcs].argmax()]] if len(arcs) else 0
        site_slice.append(site_slice[neighbour])
    return tuple(site_slice)


def get_topology_size(topology: Topology) -> tuple[int, int]:
    return topology.link_count, topology.site_count
