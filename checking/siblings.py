"""Fault schedules on generated networks with several routers per site, and the real planner.

The operator drains and undrains routers. Besides the other invariants, these hold:

ingress   A site's traffic enters in equal parts, and never at a router that has been drained for
          longer than the move takes, or that has been stopped for that long beside a ready sibling.
return    After the faults, every router that is not drained takes its part again.
"""

import math
from dataclasses import replace
from functools import cache, partial

import numpy as np

from checking.dynamic_shares import SHARE_SETTINGS, DynamicShareCluster
from checking.fuzzing import FaultSchedule, StartFault
from checking.invariants import TIMER_TOLERANCE_S, CheckedCluster, InvariantError
from checking.operator import MigratingDeployment, OperatedCluster, set_flag
from geltrun.controller.core import Controller
from geltrun.lab.generator.network import NetworkShape
from geltrun.lab.generator.presets import Preset, generate_scenario
from geltrun.lab.simulation.scheduler import Action
from geltrun.model.deployment import Deployment
from geltrun.model.ingress import IngressState
from geltrun.model.intent import IntentKey, IntentKind, Version
from geltrun.model.scenario import Scenario
from geltrun.model.shares import ShareMode
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment

SITE_COUNT = 4
ROUTER_COUNTS = 6, 8, 8, 10  # one network for each


@cache
def build_sibling_network(index: int) -> tuple[Scenario, Deployment]:
    shape = NetworkShape(SITE_COUNT, bundle_count=5, link_count=14, mean_utilization=0.6)
    preset = Preset(
        shape, SITE_COUNT * (SITE_COUNT - 1), 2000.0, 2, router_count=ROUTER_COUNTS[index]
    )
    scenario = generate_scenario(preset, seed=index, cycle_count=64)
    traffic = replace(scenario.traffic, interval_s=SHARE_SETTINGS.interval_s)
    settings = ProvisionSettings(preset.slice_count, worker_count=1)
    deployment = provision_deployment(scenario.topology, scenario.history, settings)
    return replace(scenario, traffic=traffic), deployment


class SiblingSchedule(FaultSchedule):
    cluster: OperatedCluster
    settings = SHARE_SETTINGS
    fault_cycle_counts = (2, 2, 4)

    def run(self) -> int:
        self._excluded_since_s: dict[int, float] = {}  # by router that must get no traffic
        self.cluster.extra_checks.append(self._check_ingress)
        cycle_count = super().run()
        self.environment.fault_count["confirmed_operation"] += self.cluster.check_confirmed()
        for index, router in self.cluster.routers.items():
            is_drained = router.core.ingress_state is IngressState.DRAINED
            if not is_drained and not self._get_fractions()[index]:
                detail = f"{router.node} is {router.core.ingress_state}, and gets no traffic"
                raise InvariantError("return", self.cluster.scheduler.now_s, detail)
        return cycle_count

    def _build_cluster(self, seed: int, network: object) -> CheckedCluster:
        scenario, deployment = build_sibling_network(seed % len(ROUTER_COUNTS))
        mode = self._generator.choice(list(ShareMode))
        return (DynamicShareCluster if mode is ShareMode.DYNAMIC else OperatedCluster)(
            replace(scenario, controllers_per_slice=self._generator.choice([1, 1, 2])),
            MigratingDeployment.from_deployment(deployment),
            replace(self.settings, share_mode=mode),
            range(deployment.network.slice_count),
            self.environment,
            Controller,
            has_share_agents=mode is ShareMode.DYNAMIC,
        )

    def _list_faults(self) -> dict[str, StartFault]:
        return super()._list_faults() | {
            "router_drain": self._drain_router,
            "site_outage": self._stop_site,
        }

    def _drain_router(self) -> Action:
        def set_drain(is_set: bool) -> None:
            version = Version(int(cluster.scheduler.now_s * 1000), self._generator.getrandbits(63))
            cluster.start_command(set_flag(router_count, key, is_set, version), {key: is_set})

        cluster = self.cluster
        router_count = cluster.scenario.topology.router_count
        key = IntentKey(IntentKind.ROUTER_DRAIN, self._generator.randrange(router_count))
        set_drain(True)
        return partial(set_drain, False)

    def _stop_site(self) -> None:
        cluster, site = self.cluster, self._generator.randrange(SITE_COUNT)
        for index in cluster.scenario.topology.find_site_routers(site):
            if router := cluster.routers.get(index):
                cluster.crash_process(router, self.environment.draw_duration())

    def _get_fractions(self) -> np.ndarray:
        cluster = self.cluster
        return cluster.ingress.timeline.get_fractions(
            cluster.settings.get_offset(0, cluster.scheduler.now_s)
        )

    def _check_ingress(self) -> None:
        cluster, fractions = self.cluster, self._get_fractions()
        topology, now_s = cluster.scenario.topology, cluster.scheduler.now_s
        states = {index: each.core.ingress_state for index, each in cluster.routers.items()}
        sites, fractions = topology.router_site.tolist(), fractions.tolist()
        ready_sites = {sites[index] for index in states if states[index] is IngressState.READY}
        serving_sites = [site for site, part in zip(sites, fractions, strict=True) if part > 0]
        for index, site in enumerate(sites):
            is_replaced = index not in states and site in ready_sites
            if not (is_replaced or states.get(index) is IngressState.DRAINED):
                self._excluded_since_s.pop(index, None)
            elif fractions[index]:
                age_s = now_s - self._excluded_since_s.setdefault(index, now_s)
                if age_s > cluster.ingress.delay_s + TIMER_TOLERANCE_S:
                    raise InvariantError("ingress", now_s, f"router-{index} still gets traffic")
            part_count = serving_sites.count(site)
            if fractions[index] and not math.isclose(fractions[index] * part_count, 1):
                raise InvariantError("ingress", now_s, f"site {site} has unequal {fractions=}")
