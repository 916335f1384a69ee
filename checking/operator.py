"""A fault schedule during which an operator drains, freezes and migrates at random.

The operator attempts any step towards either of two deployments whose shares are opposite, and
each command reaches only some routers. Two more invariants replace the one on a slice's share:

capacity  On each arc, the allowances of all routers sum to at most 1.
policer   A slice's allowances on an arc never exceed what the arc's policer passes.
"""

import random
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import partial

import numpy as np

from checking.contended_network import (
    build_adversarial_controller,
    build_contended_network,
)
from checking.fuzzing import SETTINGS, FaultSchedule
from checking.invariants import TOLERANCE, CheckedWorld
from geltrun.lab.simulation.processes import ControllerProcess, RouterProcess
from geltrun.model.deployment import ControllerConfig, Deployment, RouterConfig
from geltrun.model.errors import InputError
from geltrun.model.messages import Drain
from geltrun.model.migration import Selection, Step, check_step
from geltrun.model.plan import Allowance, Routing
from geltrun.router.migration import build_forwarding_config
from geltrun.router.sequencer import QueueFullError
from geltrun.storage.store import StoreError

FOLLOW_INTERVAL_S = 3.0


@dataclass(frozen=True, eq=False)
class _MigratingDeployment(Deployment):
    """Gives each node the configuration of its selection."""

    deployments: dict[str, Deployment] = field(default_factory=dict)
    router_selections: dict[int, Selection] = field(default_factory=dict)
    controller_ids: dict[int, str] = field(default_factory=dict)

    def build_controller_config(self, slice_index: int) -> ControllerConfig:
        deployment_id = self.controller_ids.get(slice_index, self.deployment_id)
        return self.deployments[deployment_id].build_controller_config(slice_index)

    def build_router_config(self, site: int) -> RouterConfig:
        selection = self.router_selections.get(site, Selection(self.deployment_id))
        other = self.deployments.get(selection.other_id)
        return replace(
            self.deployments[selection.active_id].build_router_config(site),
            other=other.build_router_config(site) if other else None,
            is_prepared=selection.is_prepared,
        )


class _OperatedWorld(CheckedWorld):
    def _check_share(self, slice_index: int) -> None:
        total = np.zeros(self.deployment.share.shape)
        for site in self.routers:
            allowance = self.routers[site].core.allowance
            total[self.routers[site].slice_index, allowance.arc] += allowance.fraction
        self._check_invariant(total.sum(axis=0).max() <= 1 + TOLERANCE, "capacity", total)
        for site, router in self.routers.items():
            policer_share = build_forwarding_config(router.core.config).policer_share
            excess = total[:, self._topology.find_outgoing_arcs(site)] - policer_share
            self._check_invariant(excess.max() <= TOLERANCE, "policer", router.node, excess)


class OperatorSchedule(FaultSchedule):
    def _build_world(self, seed: int, network: object) -> CheckedWorld:
        scenario, old = build_contended_network(self._generator.randint(1, 4), seed % 10 == 0)
        new = _reverse_shares(old)
        self._deployment = _MigratingDeployment(
            **vars(old), deployments={each.deployment_id: each for each in (old, new)}
        )
        slices = range(old.network.slice_count)
        return _OperatedWorld(
            scenario,
            self._deployment,
            SETTINGS,
            slices,
            self.environment,
            build_adversarial_controller,
        )

    def run(self) -> int:
        self.world.scheduler.call_later(1.0, self._run_command)
        self.world.scheduler.call_later(1.0, self._follow_routers)
        return super().run()

    def _run_command(self) -> None:
        generator = self._generator
        target_id = generator.choice(list(self._deployment.deployments))
        for step in generator.choices(list(Step), k=6):
            self._apply_step(step, target_id, reach=generator.choice([0.5, 1.0]))
        if self.world.routers and generator.random() < 0.2:
            router = generator.choice(list(self.world.routers.values()))
            router.run_step(partial(_drain_link, router, generator))
        for process in self._list_controllers():
            if generator.random() < 0.1:
                process.run_step(partial(_set_frozen, process, generator.random() < 0.5))
        if not self.environment.is_healed:
            delay_s = generator.uniform(0, generator.choice([0.5, SETTINGS.cycle_s]))
            self.world.scheduler.call_later(delay_s, self._run_command)

    def _follow_routers(self) -> None:
        """Do what the controller's service does. After the faults, also complete the migration."""
        for process in self._list_controllers():
            if deployment_id := process.core.find_next_deployment():
                self._deployment.controller_ids[process.node.index] = deployment_id
                self.world.stop_controller(process)
                self.world.start_controller(process.machine)
            elif self.environment.is_healed and process.core.is_frozen:
                process.run_step(partial(_set_frozen, process, False))
        if self.environment.is_healed:
            for step in Step:
                self._apply_step(step, "reversed", reach=1.0)
        self.world.scheduler.call_later(FOLLOW_INTERVAL_S, self._follow_routers)

    def _apply_step(self, step: Step, target_id: str, reach: float) -> None:
        """Apply ``step``, if it is permitted, to each router with probability ``reach``."""
        routers = dict(self.world.routers)
        states = {site: router.core.get_operational_state() for site, router in routers.items()}
        if len(states) < self._deployment.network.topology.site_count:
            return
        with suppress(InputError):
            check_step(step, target_id, states)
            for site, router in routers.items():
                selection = states[site].selection.apply_step(step, target_id)
                if selection != states[site].selection and self._generator.random() < reach:
                    self.environment.fault_count[f"migration_{step}"] += 1
                    self._deployment.router_selections[site] = selection
                    config = self._deployment.build_router_config(site)
                    router.run_step(partial(router.core.set_config, config))


def _set_frozen(process: ControllerProcess, is_frozen: bool, now_s: float) -> None:
    with suppress(StoreError):
        process.core.set_frozen(is_frozen, now_s)


def _drain_link(router: RouterProcess, generator: random.Random, now_s: float) -> None:
    """Drain or undrain a random link. The router refuses one that is not its own."""
    drain = Drain(frozenset([generator.randrange(3)]), False, generator.random() < 0.5)
    with suppress(QueueFullError):
        router.sequencer.submit_request(drain, lambda reply: None)


def _reverse_shares(deployment: Deployment) -> Deployment:
    """Swap the slices' shares, and give each slice's whole safe allowance to its first router."""
    network, share = deployment.network, deployment.share[::-1]
    safe_routings = tuple(
        Routing(
            deployment.safe_routings[site].policies,
            Allowance.from_dense(share[index] * (site == network.find_slice_sites(index)[0])),
        )
        for site, index in enumerate(network.site_slice)
    )
    return replace(deployment, deployment_id="reversed", share=share, safe_routings=safe_routings)
