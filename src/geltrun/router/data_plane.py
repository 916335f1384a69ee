"""The interface between a router's control plane and whatever forwards its traffic."""

from collections.abc import Callable, Collection
from typing import Protocol

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import RouterConfig
from geltrun.model.flows import TrafficReading
from geltrun.model.ingress import IngressState
from geltrun.model.messages import RouterState, RouterStatus
from geltrun.model.plan import NO_POLICIES, Allowance, PolicyTable
from geltrun.node.context import NodeContext


class DataPlaneListener(Protocol):
    def set_conditions(self, offered_gbps: FloatArray, failed_links: Collection[int]) -> None:
        """Take the rate offered to each endpoint, and the router's links that have no signal."""

    def receive_reading(self, reading_gbps: FloatArray) -> None:
        """Take a measurement of the offered rates that other nodes may learn; NaN where lost."""

    def receive_short_reading(self, reading: TrafficReading) -> None:
        """Take such a measurement of under a second. With these, plans follow steps sooner."""


class DataPlane:
    """A data plane without traffic. A driver overrides the methods that its device supports.

    Every method runs on the router's event loop, and a setting is in force when it returns.
    """

    is_emulated = False  # it logs its own measurements, and carries the scenario's traffic
    # Without a report for this long after a restart, every link counts as having a signal.
    first_report_timeout_s = 3.0

    def __init__(self, context: NodeContext, config: RouterConfig) -> None:
        self.context = context
        self.config = config
        self.policies = NO_POLICIES
        self.down_links: Collection[int] = ()

    async def run(self, listener: DataPlaneListener) -> None:
        """Report to ``listener`` until cancelled."""

    def set_config(self, config: RouterConfig, now_s: float) -> None:
        """Take a migration's topology, in which links and sites may be added, resized or gone."""
        self.config = config

    def set_policies(self, policies: PolicyTable, expires_at_s: float, now_s: float) -> None:
        """Replace all policies. After ``expires_at_s - now_s`` they must admit nothing, even if
        the control plane has stopped running.
        """
        self.policies = policies

    def set_ingress_state(self, state: IngressState, now_s: float) -> None:
        """Announce the routes that attract the site's traffic: as usual if ``state`` is ``READY``,
        as a last resort if it is ``UNREADY``, and not at all if it is ``DRAINED``.
        """

    def set_policer_share(self, policer_share: FloatArray, now_s: float) -> None:
        """Hold each slice to ``policer_share[slice, outgoing arc]`` of the live capacity."""

    def set_down_links(self, own_down_links: Collection[int], now_s: float) -> None:
        """Neither send nor accept traffic on these links."""
        self.down_links = own_down_links

    def set_link_state(self, down_links: Collection[int], now_s: float) -> None:
        """Take the links that are down anywhere in the network."""

    def expedite_repair(self, failed_links: Collection[int], now_s: float) -> None:
        """Take links that have just failed anywhere in the network, in bundles that remain up."""

    def read_state(self, status: RouterStatus, allowance: Allowance, now_s: float) -> RouterState:
        """Return the control plane's state together with the policies and the counters."""
        topology = self.config.network.topology
        outgoing_arc = topology.find_outgoing_arcs(self.config.site)
        return RouterState(
            status=status,
            policies=self.policies,
            allowance=allowance,
            time_s=now_s,
            offered_gbps=np.zeros(topology.site_count),
            offered_byte_count=np.zeros(topology.site_count, np.uint64),
            admitted_byte_count=np.zeros(topology.site_count, np.uint64),
            outgoing_arc=outgoing_arc,
            capacity_gbps=topology.compute_arc_capacity(self.down_links)[outgoing_arc],
            slice_load_gbps=np.zeros_like(self.config.policer_share),
            policer_drop_gbps=np.zeros_like(self.config.policer_share),
            sent_byte_count=np.zeros(len(outgoing_arc), np.uint64),
            dropped_byte_count=np.zeros(len(outgoing_arc), np.uint64),
            delivered_gbps=0.0,
        )


BuildDataPlane = Callable[[NodeContext, RouterConfig], DataPlane]
