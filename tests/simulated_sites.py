"""The real cores on a virtual clock, for a network of named routers with constant traffic."""

from dataclasses import replace
from functools import partial
from itertools import count

import numpy as np

from geltrun.lab.simulation.cluster import SimulatedCluster
from geltrun.model.classes import TrafficClass
from geltrun.model.device import build_idle_measurements, build_router_state
from geltrun.model.scenario import Scenario
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ShareMode
from geltrun.model.topology import Routers
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.operations.guard import Guard
from geltrun.ops.operations.snapshot import ControllerPlan, Snapshot
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment
from tests.intent_writes import build_write
from tests.topologies import build_topology

CYCLE_S = 300.0


def build_scenario(links, rates_gbps, slice_count=1):
    """A link is (router, router, Gbps). A router's site is its name without digits.

    ``rates_gbps`` is by (source site, target site), and all of it is interactive.
    """
    router_names = tuple(sorted({name for link in links for name in link[:2]}))
    router_sites = [name.rstrip("0123456789") for name in router_names]
    site_names = tuple(sorted(set(router_sites)))
    topology = replace(
        build_topology([(*map(router_names.index, link[:2]), link[2], 1) for link in links]),
        site_names=site_names,
        routers=Routers(router_names, np.int32([*map(site_names.index, router_sites)])),
        **dict.fromkeys(("latitude", "longitude"), np.full(len(site_names), np.nan)),
    )
    pairs = sorted(rates_gbps)
    source, target = np.int32([[*map(site_names.index, pair)] for pair in pairs]).T.copy()
    rate_gbps = np.tile([float(rates_gbps[pair]) for pair in pairs], (10, 1))
    classes = np.full(len(pairs), TrafficClass.INTERACTIVE, np.int8)
    traffic = TrafficSeries(source, target, rate_gbps, 0.0, CYCLE_S, classes)
    return Scenario(topology, traffic, traffic, slice_count)


class SimulatedSites(SimulatedCluster):
    """It has run for 20 s."""

    def __init__(self, scenario, share_mode=ShareMode.STATIC, **provision_options):
        slice_count = scenario.slice_count
        options = ProvisionSettings(slice_count, worker_count=1, **provision_options)
        super().__init__(
            scenario,
            provision_deployment(scenario.topology, scenario.history, options),
            ClusterSettings(share_mode=share_mode),
            range(slice_count),
            lambda _: lambda _: None,
            has_share_agents=share_mode is ShareMode.DYNAMIC,
        )
        self._sequences = count(1)
        self.start_nodes()
        self.run_seconds(20)

    def run_seconds(self, duration_s):
        self.scheduler.run_until(self.scheduler.now_s + duration_s)

    def write_flag(self, kind, target, is_set=True, duration_s=10):
        write = build_write(kind, target, is_set, next(self._sequences))
        for router in self.routers.values():
            router.run_step(partial(router.core.receive_intent, write))
        self.run_seconds(duration_s)

    def stop_controllers(self):
        for (controller,) in list(self.controllers.values()):
            self.stop_controller(controller)

    def compute_admitted_gbps(self):
        return sum(
            router.core.policies.compute_path_flow(self.get_offered_rates(index)).sum()
            for index, router in self.routers.items()
        )

    def build_guard(self, change, **status_fields):
        """``status_fields`` replace those of router 0."""
        deployments = {e.deployment_id: e for e in (self.deployment, *(change.migration or ()))}
        routers = {index: self._read_state(index) for index in self.routers}
        if status_fields:
            routers[0] = replace(routers[0], status=replace(routers[0].status, **status_fields))
        slices = [index for index, processes in self.controllers.items() if processes]
        served_routers = [router for index in slices for router in self.slice_routers[index]]
        plans = {
            router: ControllerPlan(self.deployment.deployment_id, routing)
            for index in slices
            for router, routing in self.controllers[index][0].core.get_frozen_routings().items()
        }
        states = {index: each.core.get_operational_state() for index, each in self.routers.items()}
        snapshot = Snapshot(deployments, self.settings, routers, served_routers, plans)
        return Guard(change, states, states, snapshot)

    def _read_state(self, router):
        core, offered_gbps = self.routers[router].core, self.get_offered_rates(router)
        measurements = replace(build_idle_measurements(core.config, ()), offered_gbps=offered_gbps)
        inputs = core.get_status(), core.policies, core.allowance, measurements
        state = build_router_state(core.config, *inputs, self.scheduler.now_s)
        state = replace(state, ungranted_arc_count=core.shares.ungranted_arc_count)
        return replace(state, expired_routing=core.find_expired_routing())
