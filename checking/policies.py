"""Fault schedules that migrate between two random operator policies, with the real planner.

A router is bound by the deployment of its plan while that is loaded, and otherwise by its active
one. Besides the other invariants, these hold:

exclusion  No path with a rate limit uses a link or router that the binding policy excludes for it.
ceiling    A router's rate limits fit its allowance of the capacity below the hard ceilings.
"""

from contextlib import suppress
from dataclasses import replace
from functools import cache

import numpy as np

from checking.dynamic_shares import SHARE_SETTINGS, DynamicShareCluster
from checking.invariants import TOLERANCE, CheckedCluster, InvariantError
from checking.operator import MigratingDeployment, MigrationSchedule, OperatedCluster
from geltrun.controller.core import Controller
from geltrun.lab.generator.classes import assign_classes
from geltrun.lab.generator.network import NetworkShape
from geltrun.lab.generator.presets import Preset, generate_scenario
from geltrun.lab.simulation.processes import RouterProcess
from geltrun.lab.verification.policy import PolicyChecker, PolicyFindings
from geltrun.model.classes import TrafficClass
from geltrun.model.deployment import Deployment
from geltrun.model.errors import InputError
from geltrun.model.migration import extend_slices
from geltrun.model.policy import CeilingRule, ExclusionRule, OperatorPolicy, SitePairs
from geltrun.model.scenario import Scenario
from geltrun.model.shares import ShareMode
from geltrun.model.topology import Topology
from geltrun.te.operator_policy import check_operator_policy
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment

SITE_COUNT = 5
NETWORK_COUNT = 8  # Every second one has classes, and the last half has siblings.
TAGS = "red", "blue"


@cache
def build_policy_network(index: int) -> tuple[Scenario, Deployment, Deployment]:
    has_classes, has_siblings = index % 2 == 1, index >= NETWORK_COUNT // 2
    shape = NetworkShape(SITE_COUNT, bundle_count=8, link_count=16, mean_utilization=0.6)
    preset = Preset(shape, SITE_COUNT * (SITE_COUNT - 1), 2000.0, 2)
    preset = replace(preset, router_count=7) if has_siblings else preset
    scenario = generate_scenario(preset, seed=index, cycle_count=64)
    scenario = assign_classes(scenario) if has_classes else scenario
    rng = np.random.default_rng(index)
    topology = replace(
        scenario.topology,
        link_tags={tag: (int(rng.integers(shape.link_count)),) for tag in TAGS},
        site_tags={TAGS[-1]: (int(rng.integers(SITE_COUNT)),)},
    )
    settings, deployments = ProvisionSettings(preset.slice_count, worker_count=1), []
    for tag in TAGS:
        settings = replace(settings, operator_policy=_draw_policy(rng, topology, tag, has_classes))
        deployments.append(provision_deployment(topology, scenario.history, settings))
        settings = replace(settings, site_slice=extend_slices(deployments[0].network, topology))
    traffic = replace(scenario.traffic, interval_s=SHARE_SETTINGS.interval_s)
    return replace(scenario, topology=topology, traffic=traffic), *deployments


def _draw_policy(
    rng: np.random.Generator, topology: Topology, tag: str, has_classes: bool
) -> OperatorPolicy:
    while True:
        classes = [each for each in TrafficClass if not has_classes or rng.random() < 0.6]
        routers = rng.choice(topology.site_names, rng.integers(3), replace=False).tolist()
        policy = OperatorPolicy(
            (
                CeilingRule(rng.uniform(0.5, 1), is_hard=rng.random() < 0.7),
                CeilingRule(rng.uniform(0.2, 1), is_hard=True, tags=(TAGS[0],)),
            ),
            (ExclusionRule((tag,), tuple(classes or TrafficClass), SitePairs(tuple(routers))),),
        )
        with suppress(InputError):
            check_operator_policy(policy, topology, has_classes)
            return policy


class PolicySchedule(MigrationSchedule):
    settings = SHARE_SETTINGS
    fault_cycle_counts = (2, 4, 8)

    def run(self) -> int:
        self._checker = PolicyChecker(self.cluster.deployment.network)
        self._checked_states: dict[int, tuple[object, ...]] = {}
        self.cluster.extra_checks.append(self._check_routers)
        return super().run()

    def _build_cluster(self, seed: int, network: object) -> CheckedCluster:
        scenario, first, second = build_policy_network(seed % NETWORK_COUNT)
        mode = self._generator.choice(list(ShareMode))
        return (DynamicShareCluster if mode is ShareMode.DYNAMIC else OperatedCluster)(
            replace(scenario, controllers_per_slice=self._generator.choice([1, 1, 2])),
            MigratingDeployment.from_deployment(first, second),
            replace(self.settings, share_mode=mode),
            range(first.network.slice_count),
            self.environment,
            Controller,
            has_share_agents=mode is ShareMode.DYNAMIC,
        )

    def _check_routers(self) -> None:
        for index, router in self.cluster.routers.items():
            state = router.core.policies, router.core.config
            if self._checked_states.get(index) != state:
                self._checked_states[index] = state
                self._check_router(router)

    def _check_router(self, router: RouterProcess) -> None:
        core, now_s = router.core, self.cluster.scheduler.now_s
        plan, config, table = core.forwarding.get_leased_plan(), core.config, core.policies
        if plan and config.other and plan.deployment_id == config.other.deployment_id:
            config = config.other
        findings, policies = PolicyFindings(), [config.network.get_operator_policy()]
        self._checker.check_exclusions(findings, policies, router.node.index, table)
        for detail in findings.exclusion_violations.values():
            raise InvariantError("exclusion", now_s, detail)
        capacity_gbps = config.network.topology.compute_arc_capacity()
        flow_gbps = table.rate_limit_gbps[table.paths.path_demand] * table.compute_splits()
        load_gbps = table.paths.compute_arc_load(flow_gbps, len(capacity_gbps))
        allowed_gbps = core.allowance.to_dense(len(capacity_gbps)) * capacity_gbps
        utilization = load_gbps / (allowed_gbps + TOLERANCE)
        self._checker.check_ceilings(findings, policies, utilization)
        for detail in findings.ceiling_violations:
            raise InvariantError("ceiling", now_s, f"in the allowance of {router.node}, {detail}")
