"""An operator schedule in which the routers run the share protocol on adversarial readings.

These invariants add to those of ``checking.operator``, or replace them:

division  On each arc, the largest unexpired grants that the slices' routers hold sum to at most 1.
capacity  On each arc, the allowances of the routers whose traffic can reach it sum to at most 1.
policer   Outside mode static, the shares of an arc's policer sum to at most 1.
grants    Once the faults have ended, every router soon holds a grant of every arc.
"""

import random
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
from checking.operator import MigratingDeployment, OperatedCluster, OperatorSchedule, select_trusted
from geltrun.lab.emulator.readings import RouterReadings
from geltrun.lab.simulation.scheduler import Action
from geltrun.model.arrays import FloatArray
from geltrun.model.scenario import Scenario
from geltrun.model.shares import ShareMode, decode_granted_share

# An epoch of the share protocol lasts 5 s, and its lease one cycle.
SHARE_SETTINGS = replace(SETTINGS, interval_s=40.0, share_mode=ShareMode.DYNAMIC)
_BUSY_GBPS = 3000.0  # above the capacity of every bundle, so that claims spread to all routes


class SwingingReadings(RouterReadings):
    """One slice at a time claims everything, and the other nothing."""

    def __init__(self, scenario: Scenario, generator: random.Random) -> None:
        super().__init__(scenario)
        self._period = generator.choice([2, 5, 12])  # in readings

    def read_site(self, site: int, index: int) -> FloatArray:
        is_busy = (site < HUB_COUNT) == (index // self._period % 2 == 0)
        return _BUSY_GBPS * is_busy * (np.arange(self._scenario.topology.site_count) != site)


class DynamicShareCluster(OperatedCluster):
    def run_until_recovered(self, max_cycle_count: int) -> int:
        cycle_count = super().run_until_recovered(max_cycle_count)
        for router in self.routers.values():
            if router.core.get_share_conditions().mode is not ShareMode.STATIC:
                units = router.core.shares.granted_units
                share = decode_granted_share(units, self._topology.arc_count)
                self._check_invariant(bool(share.all()), "grants", router.node, "holds", share)
        return cycle_count

    def _check_division(self) -> None:
        held = np.zeros(self.deployment.share.shape)
        for router in self.routers.values():
            if self.scheduler.now_s < router.expires_at_s and router.core.admits_traffic:
                share = decode_granted_share(router.core.shares.granted_units, held.shape[1])
                held[router.slice_index] = np.maximum(held[router.slice_index], share)
        self._check_invariant(held.sum(axis=0).max() <= 1 + TOLERANCE, "division", held)

    def _check_share(self, slice_index: int) -> None:
        self._check_division()
        for site, owner in self.routers.items():
            arcs = self._topology.find_outgoing_arcs(site)
            total = np.zeros(self._topology.arc_count)
            for sender in self._find_senders(site):
                allowance = self.get_allowance(self.routers[sender])
                total[allowance.arc] += allowance.fraction
            self._check_invariant(total[arcs].max() <= 1 + TOLERANCE, "capacity", site, total[arcs])
            mode = owner.core.get_share_conditions().mode
            if mode is not ShareMode.STATIC:
                policed = owner.core.shares.policer_share.sum(axis=0)
                self._check_invariant(policed.max() <= 1 + TOLERANCE, "policer", site, policed)
        routers = select_trusted(self._list_forwarding_routers())
        modes = {each.core.get_share_conditions().mode for each in routers}
        self._check_invariant(not {ShareMode.STATIC, ShareMode.DYNAMIC} <= modes, "mode", modes)

    def _find_senders(self, site: int) -> list[int]:
        """Return the routers with a path to ``site`` over links that both ends have up."""
        senders = [site]
        for receiver in senders:
            synchronizer = self.routers[receiver].synchronizer
            senders.extend(
                each
                for each, links in synchronizer.bundles.items()
                if each in self.routers
                and each not in senders
                and links - synchronizer.down_links - self.routers[each].synchronizer.down_links
            )
        return senders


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
        return cluster

    def _list_faults(self) -> dict[str, StartFault]:
        return super()._list_faults() | {
            "share_partition": self._block_random_channels,
            "share_isolation": lambda: self._isolate_router(self._choose_site()),
            "share_owner_restart": self._restart_owner,
            "share_replay": self._replay_after_restart,
        }

    def _choose_site(self) -> int:
        return self._generator.randrange(self.cluster.scenario.topology.site_count)

    def _block_share_channels(self, channels: set[tuple[int, int]]) -> Action:
        self.environment.blocked_share_channels |= channels
        return partial(self.environment.blocked_share_channels.difference_update, channels)

    def _block_random_channels(self) -> Action:
        pairs = product(range(self.cluster.scenario.topology.site_count), repeat=2)
        return self._block_share_channels({p for p in pairs if self._generator.random() < 0.3})

    def _isolate_router(self, site: int) -> Action:
        senders = range(self.cluster.scenario.topology.site_count)
        return self._block_share_channels({(sender, site) for sender in senders})

    def _restart_at_once(self, site: int) -> None:
        if site in self.cluster.routers:
            self.cluster.stop_router(site)
            self.cluster.share_network.checkpoints.pop(site, None)
            self.cluster.start_router(site)

    def _restart_owner(self) -> Action:
        """Another router keeps the grants of the owner's previous process."""
        self._restart_at_once(self._choose_site())
        return self._isolate_router(self._choose_site())

    def _replay_after_restart(self) -> Action:
        """A restarted router receives only copies of messages from some time before."""
        site = self._choose_site()
        end_s = self.cluster.scheduler.now_s - self._generator.uniform(0, 0.7 * SETTINGS.cycle_s)
        self._restart_at_once(site)
        for time_s, receiver, message in self.environment.share_messages[:]:
            if receiver == site and end_s - 5 < time_s < end_s and site in self.cluster.routers:
                # It takes share messages only once its neighbours have confirmed its clock.
                deliver_message = partial(self.cluster.routers[site].receive_share_message, message)
                self.cluster.scheduler.call_later(0.2, deliver_message)
        return self._isolate_router(site)

    def _start_commands(self) -> None:
        if self._has_commands:
            super()._start_commands()
