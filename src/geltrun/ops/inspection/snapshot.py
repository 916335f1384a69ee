"""The state of a whole cluster at one instant, polled from its nodes or rebuilt from its logs."""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, resize_with_zeros
from geltrun.model.deployment import Network
from geltrun.model.errors import RunError
from geltrun.model.link_state import LinkState
from geltrun.model.messages import ControllerState
from geltrun.model.node import NodeId, Role
from geltrun.model.plan import Allowance, ForwardingKind, PolicyTable
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ShareMode
from geltrun.model.topology import Topology, compute_utilization
from geltrun.model.traffic import Demands
from geltrun.ops.history.numbering import IDENTITY_NUMBERING, Numbering
from geltrun.ops.inspection.times import Calendar
from geltrun.storage.deployment import read_manifest, read_network, read_router_config
from geltrun.storage.run_directory import RUN_SUPERVISOR_NAME, RunDirectory, RunManifest

NO_RECORDS = "log_gap"  # the error of a node whose log lacks that time
NOT_DEPLOYED = "not deployed"  # that of a router which no deployment in force has


@dataclass(frozen=True, eq=False)
class Cluster:
    """A cluster directory and one of its deployments."""

    directory: RunDirectory
    manifest: RunManifest
    deployment_directory: Path
    deployment_id: str
    network: Network
    numbering: Numbering = IDENTITY_NUMBERING  # of ``network`` and ``share``

    @classmethod
    def from_directory(
        cls, directory: RunDirectory, deployment_directory: Path | None = None
    ) -> "Cluster":
        """The default deployment is the one that the cluster started with."""
        deployment_directory = deployment_directory or directory.deployment_directory
        return cls(
            directory,
            directory.read_manifest(),
            deployment_directory,
            read_manifest(deployment_directory).deployment_id,
            read_network(deployment_directory),
        )

    @property
    def can_restart(self) -> bool:
        """Whether the nodes may run although the logs, perhaps an old copy, end with a stop."""
        is_run = self.directory.get_event_log_path(RUN_SUPERVISOR_NAME).exists()
        return self.directory.inventory_path.exists() and not is_run

    @cached_property
    def share(self) -> FloatArray:
        """[slice, arc], as provisioned."""
        share = read_router_config(self.deployment_directory, 0).slice_share
        return self.numbering.renumber_arcs(self.deployment_id, share)


@dataclass(frozen=True, eq=False)
class RouterSnapshot:
    deployment_id: str
    lease_state: ForwardingKind
    version: int
    safe_at_s: float
    policies: PolicyTable
    allowance: Allowance | None  # the logs do not record it
    offered_gbps: FloatArray  # [site] or [class, site]; 0 to its own site
    granted_share: FloatArray | None = None  # [arc], 0 for the floor; only a poll has it
    share_mode: ShareMode = ShareMode.STATIC
    ungranted_arc_count: int = 0  # see events.GrantsChanged
    device_error: str = ""  # why its device is behind; only a poll has it
    measured_admitted_gbps: FloatArray | None = None  # as offered_gbps; NaN where it is unknown

    @property
    def has_lease(self) -> bool:
        return self.lease_state in (ForwardingKind.PLAN, ForwardingKind.BRIDGE)

    @cached_property
    def admitted_gbps(self) -> FloatArray:
        """What the device measures, or else ``permitted_gbps``."""
        if (measured_gbps := self.measured_admitted_gbps) is None:
            return self.permitted_gbps
        measured_gbps = resize_with_zeros(measured_gbps, self.offered_gbps.shape[-1])
        measured_gbps = np.minimum(measured_gbps, self.offered_gbps)
        return np.where(np.isnan(measured_gbps), self.permitted_gbps, measured_gbps)

    @cached_property
    def permitted_gbps(self) -> FloatArray:
        """The part of ``offered_gbps`` that is within the rate limits."""
        policies = self.policies
        has_paths = np.diff(policies.paths.demand_offset) > 0
        limit_gbps = np.where(has_paths, policies.rate_limit_gbps, 0.0)
        admitted_gbps = np.minimum(policies.select_rates(self.offered_gbps), limit_gbps)
        return policies.scatter_rates(admitted_gbps, self.offered_gbps.shape)

    @property
    def path_flow_gbps(self) -> FloatArray:
        return self.policies.compute_path_flow(self.admitted_gbps)

    def compute_arc_load(self, arc_count: int) -> FloatArray:
        """Return the Gbps that this headend sends towards each arc."""
        return self.policies.paths.compute_arc_load(self.path_flow_gbps, arc_count)


# asyncio.run formats its result when it restores the SIGINT handler: seconds, with these arrays.
@dataclass(frozen=True, eq=False, repr=False)
class Snapshot:
    """Loads and shares are NaN on the outgoing arcs of a router that a poll did not reach."""

    cluster: Cluster
    time_s: float
    is_live: bool
    routers: dict[int, RouterSnapshot]  # by router
    link_state: LinkState
    capacity_gbps: FloatArray  # [arc], of the live members
    share: FloatArray  # [slice, arc], of the policers
    slice_load_gbps: FloatArray  # [slice, arc], before the policer
    policer_drop_gbps: FloatArray  # [slice, arc]
    node_errors: dict[NodeId, str] = field(default_factory=dict)
    # By router, those that responded without measurements. They are in ``node_errors`` too.
    unreadable_routers: dict[int, RouterSnapshot] = field(default_factory=dict)
    delivered_gbps: float | None = None  # only router processes measure it
    has_measured_loads: bool = False  # so they are after the drops upstream
    # By unreachable router, its last known traffic, like ``RouterSnapshot.offered_gbps``.
    unreachable_target_gbps: dict[int, FloatArray] = field(default_factory=dict)
    frozen_slices: frozenset[int] = frozenset()
    frozen_at_s: dict[int, float] = field(default_factory=dict)  # by slice, where known
    software_versions: dict[NodeId, str] = field(default_factory=dict)  # only a poll has them
    controllers: dict[NodeId, ControllerState] = field(default_factory=dict)
    calendar: Calendar = field(default_factory=Calendar)
    # Returns the last estimate of a slice's controller. Only the logs have it.
    read_estimate: Callable[[int], Demands | None] = lambda _: None

    @property
    def network(self) -> Network:
        return self.cluster.network

    @property
    def topology(self) -> Topology:
        return self.cluster.network.topology

    @property
    def settings(self) -> ClusterSettings:
        return self.cluster.manifest.settings

    @property
    def cycle(self) -> int:
        return self.settings.get_cycle(self.time_s)

    @property
    def reached_routers(self) -> dict[int, RouterSnapshot]:
        return self.routers | self.unreadable_routers

    @property
    def unreachable_sites(self) -> list[int]:
        routers = (s for s in range(self.topology.router_count) if s not in self.unreadable_routers)
        return [router for router in routers if NodeId(Role.ROUTER, router) in self.node_errors]

    @property
    def unrecorded_routers(self) -> set[int]:
        """Those whose logs lack this instant."""
        errors = self.node_errors.items()
        return {node.index for node, e in errors if node.role is Role.ROUTER and e == NO_RECORDS}

    @property
    def is_deployed(self) -> BoolArray:
        """[router], false for one that a migration has only prepared."""
        nodes = (NodeId(Role.ROUTER, router) for router in range(self.topology.router_count))
        return np.array([self.node_errors.get(node) != NOT_DEPLOYED for node in nodes])

    @cached_property
    def unreachable_gbps(self) -> dict[int, float]:
        """The sums of ``unreachable_target_gbps``."""
        return {router: float(e.sum()) for router, e in self.unreachable_target_gbps.items()}

    @cached_property
    def is_in_service(self) -> BoolArray:
        """[router], whether it takes a part of its site's traffic."""
        return self.link_state.find_routers_in_service(self.topology)

    @cached_property
    def withheld_routers(self) -> list[int]:
        """The withdrawn routers whose traffic is lost, because no sibling is in service."""
        topology = self.topology
        is_served = topology.find_sites_with(self.is_in_service)[topology.router_site]
        return [each for each in sorted(self.link_state.withdrawn_routers) if not is_served[each]]

    def get_router(self, router: int) -> RouterSnapshot:
        if (node := NodeId(Role.ROUTER, router)) in self.node_errors:
            name = self.topology.router_names[router]
            state = (
                "cannot read its device" if router in self.unreadable_routers else "is unreachable"
            )
            raise RunError(f"{node} at {name!r} {state}: {self.node_errors[node]}")
        return self.routers[router]

    @cached_property
    def usable_capacity_gbps(self) -> FloatArray:
        """[arc], of the members that are neither down nor drained."""
        unused_links = self.link_state.down_links | self.link_state.drained_links
        capacity_gbps = self.topology.compute_arc_capacity(unused_links)
        drained_arcs = self.topology.link_arcs[list(self.link_state.drained_links)]
        usable_gbps = self.capacity_gbps.copy()
        usable_gbps[drained_arcs] = capacity_gbps[drained_arcs]
        return usable_gbps

    @cached_property
    def permitted_gbps(self) -> FloatArray:
        """[arc], the usable capacity under the hard ceiling. Shares are fractions of it."""
        return np.asarray(self.network.arc_ceilings.hard * self.usable_capacity_gbps)

    @cached_property
    def load_gbps(self) -> FloatArray:
        """[arc], after the policer."""
        return np.asarray((self.slice_load_gbps - self.policer_drop_gbps).sum(axis=0))

    @cached_property
    def in_service_gbps(self) -> FloatArray:
        """[arc]. Drained members count only for the load that does not fit on the others."""
        needed_gbps = np.fmax(self.usable_capacity_gbps, self.load_gbps)
        return np.minimum(needed_gbps, self.capacity_gbps)

    @cached_property
    def utilization(self) -> FloatArray:
        """[arc], of ``in_service_gbps``; 0 without capacity."""
        return compute_utilization(self.load_gbps, self.in_service_gbps)


def omit_self_demand(offered_gbps: FloatArray, topology: Topology, router: int) -> FloatArray:
    """A site's traffic to itself does not enter the backbone, so no view counts it."""
    site = topology.router_site[router] if topology.has_routers else router
    return np.where(np.arange(offered_gbps.shape[-1]) == site, 0.0, offered_gbps)
