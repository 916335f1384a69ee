"""Routers without controllers on a sparse network, whose loans are checked after every event.

A router *uses* an arc if it admits traffic and has a path to the arc's head over links that are
up: physically, at both ends, and in its own link state.

division     On each arc, the largest shares of each slice's users sum to at most 1.
policer      An arc's policer passes the share of each of its users.
provisioned  Soon after a slice's share messages stop, its routers use at least their provisioned
             shares, and so do all routers on its arcs. No outage stops a router's grants to itself.
grants       Once the faults have ended, every router soon holds a grant of every arc.

Three cases are exempt from ``policer``. An owner that has restarted does not know its loans, so it
need only pass the provisioned shares. So does the owner of a paused borrower, which cannot return
its loan early. An owner that is paused or catching up may have an old policer, until its
neighbours take its links down or it has caught up.
"""

import math
import random
from dataclasses import replace
from functools import partial

import numpy as np

from checking.invariants import TOLERANCE, InvariantError
from checking.operator import MigratingDeployment, OperatedCluster
from geltrun.lab.simulation.cluster import SimulatedCluster
from geltrun.lab.simulation.environment import Environment
from geltrun.lab.simulation.flooding import LinkLayer
from geltrun.lab.simulation.processes import RouterProcess
from geltrun.lab.simulation.scheduler import Scheduler
from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.intent import SHARE_MODE_KEY
from geltrun.model.scenario import FaultKind, Scenario
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import SHARE_UNIT_COUNT, ShareMode, decode_granted_share
from geltrun.model.topology import Topology
from geltrun.router.liveness import MAX_HOLD_TIME_S
from geltrun.router.migration import compute_usable_share
from geltrun.te.shares.settings import MIN_SHARE_FRACTION

SETTINGS = ClusterSettings(cycle_s=20.0, interval_s=40.0, share_mode=ShareMode.DYNAMIC)
# A lender renews its lease for 0.4 leases after the last grant, whose clock may have been ahead.
MAX_EXPIRY_S = 1.4 * SETTINGS.share_lease_s + 2 * SETTINGS.clock_error_s + 0.1
# After a start, a pause, a change of link state or a `shares` command, a router may use the floor.
MAX_FLOOR_S = 6.0
# Of the provisioned share: what headends use, and at least the documented floor.
FLOOR_FRACTION = max(MIN_SHARE_FRACTION, 0.03)
MAX_RELEASE_DELAY_S = 3.0  # after a break has been detected


class SlowDetectionLinkLayer(LinkLayer):
    """Each end of a broken adjacency detects that in its own time, up to the longest hold time."""

    def __init__(self, topology: Topology, scheduler: Scheduler, generator: random.Random) -> None:
        super().__init__(topology, scheduler)
        self._generator = generator
        self.slow_probability = np.full(topology.site_count, generator.choice([0.0, 0.3, 0.6]))
        self._detected_at_s: dict[tuple[int, int], float] = {}  # by router and neighbour

    @property
    def last_detected_at_s(self) -> float:
        return max(self._detected_at_s.values(), default=0.0)

    def set_paused(self, router: int, is_paused: bool) -> None:
        """A router detects the breaks that have happened during its pause when it resumes."""
        if not is_paused and not all(self.find_adjacent_arcs()):
            self._detected_at_s[router, router] = self._scheduler.now_s
        super().set_paused(router, is_paused)

    def _update_adjacency(self, router: int, neighbour: int) -> None:
        generator, was_up = self._generator, (router, neighbour) in self._adjacencies
        super()._update_adjacency(router, neighbour)
        now_s, directions = self._scheduler.now_s, [(router, neighbour), (neighbour, router)]
        for ends in directions:
            if ends in self._adjacencies:
                self._detected_at_s[ends] = min(self._detected_at_s.get(ends, 0.0), now_s)
            elif was_up and generator.random() < self.slow_probability[ends[0]]:
                delay_s = MAX_HOLD_TIME_S * generator.choice([1.0, generator.random()])
                self._detected_at_s[ends] = now_s + delay_s
                self._scheduler.call_later(delay_s, partial(self._report_down_links, ends[0]))
            elif was_up:
                self._detected_at_s[ends] = now_s

    def _report_down_links(self, router: int) -> None:
        down_links = []
        for other, links in self._links[router].items():
            if other in self._unresponsive_routers:
                down_links += links
            elif self._detected_at_s.get((router, other), 0.0) <= self._scheduler.now_s:
                down_links += self._list_down_links(router, other)
        if router in self.speakers:
            self.speakers[router].set_down_links(down_links)


class LoanCluster(SimulatedCluster):
    """Each bundle has one link."""

    deployment: MigratingDeployment
    load_router_config = OperatedCluster.load_router_config

    def __init__(
        self,
        scenario: Scenario,
        deployment: MigratingDeployment,
        environment: Environment,
        generator: random.Random,
    ) -> None:
        slices = range(deployment.network.slice_count)
        super().__init__(
            replace(scenario, controllers_per_slice=0),
            deployment,
            SETTINGS,
            slices,
            lambda writer: lambda event: None,
            environment,
            has_share_agents=True,
        )
        self.topology = scenario.topology
        self.link_layer = SlowDetectionLinkLayer(self.topology, self.scheduler, generator)
        self.share_network.link_layer = self.link_layer
        self._outage_since_s = np.full(len(slices), math.inf)
        self._inputs: dict[int, tuple[object, ...]] = {}  # by router
        self._inputs_changed_at_s = np.zeros(self.topology.site_count)
        self._checked_state: list[object] = []

    def set_share_outage(self, slice_index: int, is_active: bool) -> None:
        self.share_network.slice_faults[slice_index] = {FaultKind.SHARE_OUTAGE} if is_active else ()
        since_s = min(self._outage_since_s[slice_index], self.scheduler.now_s)
        self._outage_since_s[slice_index] = since_s if is_active else math.inf

    def check_state(self) -> None:
        """Raise ``InvariantError`` if an invariant other than ``grants`` is violated."""
        now_s = self.scheduler.now_s
        state: list[object] = [int(now_s), self.link_layer.adjacency_change_count]
        for router_index, router in self.routers.items():
            core, link_state = router.core, router.synchronizer.database.link_state
            mode_record = router.synchronizer.database.advertisements.get(SHARE_MODE_KEY)
            inputs = router, router.is_paused, core.admits_traffic, mode_record, link_state
            if self._inputs.get(router_index) != inputs:
                self._inputs[router_index], self._inputs_changed_at_s[router_index] = inputs, now_s
            state += self._inputs[router_index], core.shares, core.config
        if state != self._checked_state:
            self._checked_state = state
            self._check_shares()

    def check_grants(self) -> None:
        for router in self.routers.values():
            if count := router.core.shares.ungranted_arc_count:
                raise InvariantError("grants", self.scheduler.now_s, f"{router.node} lacks {count}")

    def _check_shares(self) -> None:
        topology, router_slice = self.topology, self.deployment.network.router_slice
        is_up = np.array(self.link_layer.find_adjacent_arcs())
        for router in self.routers.values():
            is_up[topology.link_arcs[list(router.synchronizer.blocked_links)]] = False
        used, provisioned = np.zeros((2, topology.site_count, topology.arc_count))
        for router_index, router in self.routers.items():
            is_used = self._find_used_arcs(router, is_up)
            used[router_index] = provisioned[router_index] = (
                compute_usable_share(router.core.config) * is_used
            )
            if units := router.core.shares.granted_units:
                granted = decode_granted_share(units, topology.arc_count) * is_used
                used[router_index] = np.maximum(granted, FLOOR_FRACTION * provisioned[router_index])
        total = sum(used[routers].max(axis=0) for routers in self.slice_routers.values())
        self._check_limit("division", used, total[None], 1.0)

        is_paused = np.isin(range(topology.site_count), list(self.link_layer.paused_at_s))
        is_paused |= self._inputs_changed_at_s == self.scheduler.now_s
        for router_index, owner in self.routers.items():
            if owner.core.is_caught_up and not is_paused[router_index]:
                shares, limit = owner.core.shares, np.ones_like(used)
                limit[:, topology.find_outgoing_arcs(router_index)] = shares.policer_share[
                    router_slice
                ]
                is_exempt = is_paused[:, None] | shares.has_unknown_grants
                passed = np.where(is_exempt, np.minimum(used, provisioned), used)
                self._check_limit("policer", used, passed, limit)

        has_expired = self._outage_since_s + MAX_EXPIRY_S < self.scheduler.now_s
        is_settled = ~is_paused & (self._inputs_changed_at_s + MAX_FLOOR_S < self.scheduler.now_s)
        # A release waits for the routers behind a break, until it has been detected.
        is_settled &= (
            self.link_layer.last_detected_at_s + MAX_RELEASE_DELAY_S < self.scheduler.now_s
        )
        is_due = has_expired[router_slice, None] | has_expired[router_slice[topology.arc_tail]]
        is_due[topology.arc_tail, np.arange(topology.arc_count)] = False
        expected = provisioned * is_due * is_settled[:, None]
        self._check_limit("provisioned", used, expected, used + 2 / SHARE_UNIT_COUNT)

    def _find_used_arcs(self, router: RouterProcess, is_up: BoolArray) -> BoolArray:
        topology, is_up = self.topology, is_up.copy()
        is_up[topology.link_arcs[list(router.synchronizer.database.link_state.down_links)]] = False
        is_reached = np.zeros(topology.site_count, bool)
        if router.core.admits_traffic and self.scheduler.now_s < router.expires_at_s:
            is_reached[router.node.index] = True
        tail, head = topology.arc_tail[is_up], topology.arc_head[is_up]
        while (is_reached[tail] > is_reached[head]).any():
            is_reached[head[is_reached[tail]]] = True
        return is_up & is_reached[topology.arc_tail]

    def _check_limit(
        self, invariant: str, used: FloatArray, value: FloatArray, limit: FloatArray | float
    ) -> None:
        """The arrays are ``[router, arc]``."""
        if (excess := value - limit).max() > TOLERANCE:
            router, arc = np.unravel_index(excess.argmax(), excess.shape)
            detail = (
                f"by {excess.max():.4f} in row {router}, on arc {arc} of "
                f"router-{self.topology.arc_tail[arc]}; the routers use {used[:, arc].round(3)}"
            )
            raise InvariantError(invariant, self.scheduler.now_s, detail)
