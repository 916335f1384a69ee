"""Combined faults on the demo network, with the real planner, dynamic shares and 300 s cycles."""

from collections import defaultdict
from dataclasses import replace

import pytest

from checking.command_runner import CommandRunner
from checking.operator import set_flag
from geltrun.lab.generator.presets import generate_scenario
from geltrun.lab.simulation.cluster import SimulatedCluster
from geltrun.lab.simulation.scenario_faults import ScenarioFaults
from geltrun.model.events import ForwardingChanged, PlanAccepted, PlanAcknowledged
from geltrun.model.intent import IntentKey, IntentKind, Version
from geltrun.model.plan import ForwardingKind
from geltrun.model.scenario import Fault, FaultKind
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ShareMode
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment

NEVER = 100  # an end_cycle after the run

pytestmark = pytest.mark.usefixtures("silence_logging")


@pytest.fixture(scope="module")
def demo():
    scenario = generate_scenario("small", hold_peak=True)
    settings = ProvisionSettings(scenario.slice_count, worker_count=1)
    return scenario, provision_deployment(scenario.topology, scenario.history, settings)


class DemoCluster(SimulatedCluster):
    def __init__(self, demo, faults=(), controllers_per_slice=1):
        scenario, deployment = demo
        self.logs = defaultdict(list)
        super().__init__(
            replace(scenario, faults=tuple(faults), controllers_per_slice=controllers_per_slice),
            deployment,
            ClusterSettings(share_mode=ShareMode.DYNAMIC),
            range(scenario.slice_count),
            lambda writer: self.logs[writer].append,
            has_share_agents=True,
        )
        self._faults = ScenarioFaults(self)
        self._faults.schedule_faults()
        self.start_nodes()

    def run_until(self, time_s):
        self.scheduler.run_until(time_s)
        self._faults.sync_logs()

    def list_events(self, writer, event_type, since_s):
        return [e for e in self.logs[writer] if isinstance(e, event_type) and e.time_s >= since_s]

    def measure_admitted_gbps(self, time_s):
        """Return the rate of each running router, by site."""
        self.run_until(time_s)
        return {
            site: router.core.policies.compute_path_flow(
                self.scenario.get_offered_rates(site, self.get_cycle())
            ).sum()
            for site, router in self.routers.items()
        }


def lose_power(sites, time_s, end_cycle=None):
    return [Fault(FaultKind.ROUTER_POWER_LOSS, s, 0, end_cycle, offset_s=time_s) for s in sites]


def stop_controllers(demo, kind, time_s, end_cycle=None):
    return [Fault(kind, i, 0, end_cycle, offset_s=time_s) for i in range(demo[0].slice_count)]


def find_largest_slice(demo):
    network = demo[1].network
    return max(map(network.find_slice_routers, range(network.slice_count)), key=len)


def assert_plans_in_force(cluster, time_s):
    assert all(cluster.measure_admitted_gbps(time_s).values())
    assert {router.status.kind for router in cluster.routers.values()} == {ForwardingKind.PLAN}


@pytest.mark.parametrize("is_whole_network", [False, True])
def test_rebooted_routers_do_not_wait_for_one_that_is_down(demo, is_whole_network):
    down_site, *sites = find_largest_slice(demo)
    if is_whole_network:
        sites = set(range(demo[0].topology.site_count)) - {down_site}
    cluster = DemoCluster(demo, lose_power([down_site], 30, NEVER) + lose_power(sites, 60))
    assert_plans_in_force(cluster, 65)


def test_a_rebooted_router_resumes_without_its_controller_and_one_neighbour(demo):
    site, neighbour = int(demo[0].topology.arc_tail[0]), int(demo[0].topology.arc_head[0])
    faults = stop_controllers(demo, FaultKind.CONTROLLER_KILL, 20)
    cluster = DemoCluster(
        demo, faults + lose_power([neighbour], 30, NEVER) + lose_power([site], 60)
    )
    assert_plans_in_force(cluster, 65)


@pytest.mark.parametrize(
    "kind", [FaultKind.CONTROLLER_KILL, FaultKind.CONTROLLER_PAUSE, FaultKind.CONTROLLER_PARTITION]
)
def test_a_standby_takes_over_without_loss_and_keeps_the_slice(demo, kind):
    cluster = DemoCluster(demo, stop_controllers(demo, kind, 60, 1), controllers_per_slice=2)
    expected_gbps = sum(cluster.measure_admitted_gbps(60).values())
    for step in range(1, 201):
        assert sum(cluster.measure_admitted_gbps(60 + step / 20).values()) >= 0.9999 * expected_gbps
    for index, sites in cluster.slice_routers.items():
        plans = cluster.list_events(f"controller-{index}-1", PlanAcknowledged, 60)
        assert {plan.headend for plan in plans} == set(sites)
    cluster.run_until(620)
    for site in cluster.routers:
        plans = cluster.list_events(f"router-{site}", PlanAccepted, 61)
        assert len({plan.election_id for plan in plans}) == 1


@pytest.mark.parametrize("step_s", [0.9, -2.5, 20.0, -1e4, 1e8])
def test_a_step_of_a_machine_clock_costs_no_traffic(demo, step_s):
    def measure_gigabits(faults):
        cluster = DemoCluster(demo, faults)
        return sum(sum(cluster.measure_admitted_gbps(time_s).values()) for time_s in range(30, 120))

    sites = find_largest_slice(demo)
    steps = [Fault(FaultKind.CLOCK_STEP, site, 0, offset_s=30, step_s=step_s) for site in sites]
    assert measure_gigabits(steps) >= 0.9999 * measure_gigabits([])


@pytest.mark.parametrize("step_s", [-1e4, 20.0])
def test_a_router_that_starts_with_a_wrong_clock_has_a_plan_within_seconds(demo, step_s):
    step = Fault(FaultKind.CLOCK_STEP, 0, 0, offset_s=30, step_s=step_s)
    assert_plans_in_force(DemoCluster(demo, [step, *lose_power([0], 60)]), 65)


def test_restored_disks_bring_no_stale_plan_into_a_frozen_slice(demo):
    def set_intent(kind, target, time_s):
        cluster.run_until(time_s)
        command = set_flag(topology.site_count, IntentKey(kind, target), True, Version(time_s))
        CommandRunner(cluster, command, outcomes.append)

    def compute_transit_gbps(policies, site):
        flow_gbps = policies.rate_limit_gbps[policies.paths.path_demand] * policies.compute_splits()
        load_gbps = policies.paths.compute_arc_load(flow_gbps, topology.arc_count)
        return load_gbps[topology.find_outgoing_arcs(site)].sum()

    def sum_transit_gbps(site):
        return sum(compute_transit_gbps(cluster.routers[s].core.policies, site) for s in sites)

    cluster, sites, outcomes = DemoCluster(demo), find_largest_slice(demo), []
    topology, index = demo[0].topology, cluster.routers[sites[0]].slice_index
    cluster.run_until(20)
    drained_site = max(set(cluster.routers) - set(sites), key=sum_transit_gbps)
    assert sum_transit_gbps(drained_site) > 0
    backups = {site: cluster.routers[site].machine.record for site in sites}
    set_intent(IntentKind.SITE_DRAIN, drained_site, 20)
    set_intent(IntentKind.FREEZE, index, 40)
    cluster.run_until(60)
    assert outcomes == [None, None] and sum_transit_gbps(drained_site) == 0
    for site in sites:
        cluster.routers[site].machine.record = backups[site]
        cluster.crash_process(cluster.routers[site])
    cluster.crash_process(cluster.controllers[index][0])
    assert_plans_in_force(cluster, 70)
    cluster.run_until(320)
    for site in sites:
        changes = cluster.list_events(f"router-{site}", ForwardingChanged, 60)
        assert not any(compute_transit_gbps(each.policies, drained_site) for each in changes)
