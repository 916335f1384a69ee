"""An operator schedule in which the routers run the share protocol on adversarial readings.

These invariants add to those of ``checking.operator``, or replace them:

division  Among the routers that can reach an arc, the slices' largest shares sum to at most 1.
capacity  On each arc, the allowances of those routers sum to at most 1.
policer   The shares of an arc's policer sum to at most 1.
grants    Once the faults have ended, every router soon holds a grant of every arc.
"""

import random
from collections.abc import Callable, Collection, Sequence
from dataclasses import replace
from functools import partial
from itertools import product

import numpy as np

from checking.contended_network import (
    HUB_COUNT,
    build_adversarial_controller,
    build_contended_network,
)
from checking.fuzzing import SETTINGS, StartFault
from checking.invariants import TOLERANCE, CheckedCluster
from checking.operator import MigratingDeployment, OperatedCluster, OperatorSchedule
from checking.relay_bugs import RELAY_BUGS
from geltrun.lab.emulator.readings import RouterReadings
from geltrun.lab.simulation.scheduler import Action
from geltrun.lab.simulation.share_network import ShareNetwork
from geltrun.model.arrays import FloatArray, IntArray, resize_with_zeros
from geltrun.model.link_state import select_own_links
from geltrun.model.scenario import FaultKind, Scenario
from geltrun.model.shares import Envelope, RouterShares, ShareMode, decode_granted_share
from geltrun.router.migration import compute_usable_share

# An epoch of the share protocol lasts 5 s, and its lease one cycle.
SHARE_SETTINGS = replace(SETTINGS, interval_s=40.0, share_mode=ShareMode.DYNAMIC)
_BUSY_GBPS = 3000.0  # above the capacity of every bundle, so that claims spread to all routes


class SwingingReadings(RouterReadings):
    """One slice at a time claims everything, and the other nothing."""

    def __init__(self, scenario: Scenario, generator: random.Random) -> None:
        super().__init__(scenario)
        self._period = generator.choice([2, 8, 12])  # in readings

    def read_site(self, router: int, index: int) -> FloatArray:
        is_busy = (router < HUB_COUNT) == (index // self._period % 2 == 0)
        return _BUSY_GBPS * is_busy * (np.arange(self._scenario.topology.site_count) != router)


class DynamicShareCluster(OperatedCluster):
    draw_target: Callable[..., FloatArray] | None = None  # replaces the owners' rule
    _checked_shares: Sequence[RouterShares] = ()

    def run_until_recovered(self, max_cycle_count: int) -> int:
        cycle_count = super().run_until_recovered(max_cycle_count)
        for router in self.routers.values():
            count = router.core.shares.ungranted_arc_count
            self._check_invariant(not count, "grants", router.node, "lacks", count)
        return cycle_count

    def _check_state(self) -> None:
        shares = [router.core.shares for router in self.routers.values()]
        if shares != self._checked_shares:
            self._checked_shares = shares
            self._check_shares()
            for router in self.routers.values() if self.draw_target else ():
                if agent := router.sequencer.share_agent:
                    agent._owner._compute_target = partial(self.draw_target, agent._owner._arcs)
        super()._check_state()

    def _check_shares(self, slice_indexes: Collection[int] = ()) -> None:
        allowances = {i: self.compute_usable_allowance(each) for i, each in self.routers.items()}
        shares = {i: self._compute_share(i) for i, each in allowances.items() if each.any()}
        for routers in self._list_components():
            total, held = sum(map(allowances.get, routers)), np.zeros(self.deployment.share.shape)
            for router in shares.keys() & routers:
                slice_share = held[self.routers[router].slice_index]
                np.maximum(slice_share, shares[router], out=slice_share)
            arcs = np.concatenate([self._topology.find_outgoing_arcs(each) for each in routers])
            for name, used in ("capacity", total[arcs]), ("division", held.sum(axis=0)[arcs]):
                self._check_invariant(used.max() <= 1 + TOLERANCE, name, routers, used)
        for router_index, owner in self.routers.items():
            policed = owner.core.shares.policer_share.sum(axis=0)
            self._check_invariant(policed.max() <= 1 + TOLERANCE, "policer", router_index, policed)

    def _compute_share(self, router: int) -> FloatArray:
        """Return by arc the share of its slice that ``router`` counts on."""
        core, arc_count = self.routers[router].core, self._topology.arc_count
        if core.shares.granted_units:
            return decode_granted_share(core.shares.granted_units, arc_count)
        return resize_with_zeros(compute_usable_share(core.config), arc_count)

    def _list_components(self) -> list[list[int]]:
        """Return the groups of routers that are connected by links that both ends have up."""
        components, remaining = [], set(self.routers)
        while remaining:
            components.append(routers := [remaining.pop()])
            for router in routers:
                synchronizer = self.routers[router].synchronizer
                for each, links in synchronizer.bundles.items():
                    if each in remaining and (
                        links - synchronizer.down_links - self.routers[each].synchronizer.down_links
                    ):
                        remaining.remove(each)
                        routers.append(each)
        return components


class DynamicShareSchedule(OperatorSchedule):
    def _build_cluster(self, seed: int, network: object) -> CheckedCluster:
        generator = self._generator
        scenario, first = build_contended_network(generator.randint(1, 3), is_saturated=False)
        self._has_commands = generator.random() < 0.6
        cluster = DynamicShareCluster(
            scenario,
            MigratingDeployment.from_deployment(first),
            SHARE_SETTINGS,
            range(first.network.slice_count),
            self.environment,
            build_adversarial_controller,
            has_share_agents=True,
        )
        assert cluster.share_network
        cluster.share_network.readings = SwingingReadings(scenario, generator)
        if generator.random() < 0.7:
            cluster.draw_target = partial(self._draw_target, generator.choice([0.7, 4.0, 25.0]))
        return cluster

    def _draw_target(self, period_s: float, arcs: IntArray, *_: object) -> FloatArray:
        """Safety must hold for any rule. This one gives each arc to each slice in turn."""
        phase = int(self.cluster.scheduler.now_s / period_s) + arcs // 2
        return np.where((phase + np.array([[0], [1]])) % 2, 1.0, 0.001)

    def _list_faults(self) -> dict[str, StartFault]:
        return super()._list_faults() | {
            "share_partition": self._block_random_channels,
            "share_isolation": lambda: self._isolate_router(self._choose_site()),
            "share_owner_restart": self._restart_owner,
            "share_site_cut": self._cut_site,
            "relay_bug": self._plant_relay_bug,
            "share_replay": self._replay_after_restart,
        }

    def _choose_site(self) -> int:
        return self._generator.randrange(self.cluster.scenario.topology.router_count)

    def _block_share_channels(self, channels: set[tuple[int, int]]) -> Action:
        self.environment.blocked_share_channels |= channels
        return partial(self.environment.blocked_share_channels.difference_update, channels)

    def _block_random_channels(self) -> Action:
        pairs = product(range(self.cluster.scenario.topology.router_count), repeat=2)
        return self._block_share_channels({p for p in pairs if self._generator.random() < 0.3})

    def _isolate_router(self, router: int) -> Action:
        senders = range(self.cluster.scenario.topology.router_count)
        return self._block_share_channels({(sender, router) for sender in senders})

    def _plant_relay_bug(self) -> Action:
        def send_messages(envelopes: list[Envelope]) -> None:
            is_faulty = envelopes and (envelopes[0][1].sender < HUB_COUNT) == is_hub_slice
            ShareNetwork.send_messages(network, bug(envelopes) if is_faulty else envelopes)

        network, is_hub_slice = self.cluster.share_network, self._generator.random() < 0.5
        bug = self._generator.choice(list(RELAY_BUGS.values()))
        network.send_messages = send_messages
        return partial(vars(network).pop, "send_messages", None)

    def _cut_site(self) -> Action:
        """A running router loses all links for a few seconds, and receives no share message."""

        def set_failures(is_failed: bool) -> None:
            for link in select_own_links(topology, router, range(topology.link_count)):
                cluster.link_layer.set_link_failure(link, is_failed)
                cluster.log_external_fault(FaultKind.LINK_DOWN, link, is_failed)

        cluster, topology, router = (
            self.cluster,
            self.cluster.scenario.topology,
            self._choose_site(),
        )
        set_failures(True)
        cluster.scheduler.call_later(self._generator.uniform(1, 12), partial(set_failures, False))
        return self._isolate_router(router)

    def _restart_at_once(self, router: int) -> None:
        if router in self.cluster.routers:
            self.cluster.stop_router(router)
            self.cluster.start_router(router)

    def _restart_owner(self) -> Action:
        """Another router keeps the grants of the owner's previous process."""
        self._restart_at_once(self._choose_site())
        return self._isolate_router(self._choose_site())

    def _replay_after_restart(self) -> Action:
        """A restarted router receives only copies of messages from some time before."""
        router = self._choose_site()
        end_s = self.cluster.scheduler.now_s - self._generator.uniform(0, 0.7 * SETTINGS.cycle_s)
        self._restart_at_once(router)
        for time_s, receiver, message in self.environment.share_messages[:]:
            if receiver == router and end_s - 5 < time_s < end_s and router in self.cluster.routers:
                # It takes share messages only once its neighbours have confirmed its clock.
                deliver_message = partial(
                    self.cluster.routers[router].receive_share_message, message
                )
                self.cluster.scheduler.call_later(0.2, deliver_message)
        return self._isolate_router(router)

    def _start_commands(self) -> None:
        if self._has_commands:
            super()._start_commands()
