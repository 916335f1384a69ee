"""Planning for sites with several routers. Site 0 has three routers, and sites 1 and 2 have two."""

from dataclasses import replace

import numpy as np
import pytest

from geltrun.controller.estimator import Estimator
from geltrun.controller.interim_routing import build_interim_routing
from geltrun.controller.scheduler import PlanningScheduler
from geltrun.model.device import DeviceLimits
from geltrun.model.ingress import MOVE_DELAY_S, split_demands
from geltrun.model.link_state import LinkState
from geltrun.model.settings import ClusterSettings, Mode
from geltrun.model.shares import RouterShares
from geltrun.model.traffic import BYTES_PER_GIGABIT, CounterReads, Demands, TrafficSeries
from geltrun.ops.operations.circuits import recompute_safe_plans, replace_topology
from geltrun.router.forwarding import Forwarding, ForwardingInputs
from geltrun.router.headend import fit_policies
from geltrun.router.lease import RouterRecord
from geltrun.te.planner import Planner
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment
from tests.solver.test_anycast import build_router_topology
from tests.te.test_planner import build_estimate

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

MESH_LINKS = [(a, b, 1000, 0.01) for a, b in ((0, 1), (0, 2), (1, 2), (3, 4), (5, 6))]
LONG_LINKS = [(0, 3, 50, 1), (1, 4, 50, 2), (2, 5, 100, 5), (6, 3, 50, 5), (6, 4, 50, 5)]
TOPOLOGY = build_router_topology(MESH_LINKS + LONG_LINKS, [0, 0, 0, 1, 1, 2, 2])
ROUTERS, CAPACITY_GBPS = np.arange(TOPOLOGY.router_count), TOPOLOGY.compute_arc_capacity()
PLANNED_GBPS = 120.0  # of the 200 that can leave site 0


@pytest.fixture(scope="module")
def deployment():
    history = TrafficSeries(np.int32([0]), np.int32([1]), np.array([[PLANNED_GBPS]]), 0, 300)
    return provision_deployment(TOPOLOGY, history, ProvisionSettings(1))


def split_traffic(rate_gbps, absent_router=-1):
    demands = Demands(np.int32([0]), np.int32([1]), np.array([rate_gbps]))
    return split_demands(demands, TOPOLOGY, absent_router != ROUTERS)


def plan_traffic(deployment, demands, drained=(), mode=Mode.BUDGETED):
    config = deployment.build_controller_config(0)
    inputs = build_estimate(demands), CAPACITY_GBPS, config.share, ROUTERS.tolist()
    drains = LinkState(drained_sites=frozenset(drained))
    return Planner(config, mode).compute_routings(*inputs, drains).routings


def admit_traffic(routings, demands, capacity_gbps=CAPACITY_GBPS):
    offered_gbps, total_gbps = demands.to_dense(TOPOLOGY.site_count, len(ROUTERS)), 0.0
    for router in ROUTERS:
        budget_gbps = routings[router].allowance.to_dense(TOPOLOGY.arc_count) * capacity_gbps
        policies = fit_policies(routings[router].policies, budget_gbps, offered_gbps[router])
        total_gbps += policies.compute_path_flow(offered_gbps[router]).sum()
    return total_gbps


@pytest.mark.parametrize("absent_router", [0, 1, 2])
def test_siblings_admit_the_traffic_of_a_withdrawn_router_without_a_new_plan(
    deployment, absent_router
):
    moved = split_traffic(PLANNED_GBPS, absent_router)
    routings = plan_traffic(deployment, split_traffic(PLANNED_GBPS))
    assert admit_traffic(routings, moved) > 0.99 * PLANNED_GBPS
    assert admit_traffic(deployment.safe_routings, moved) > 0.97 * PLANNED_GBPS


def test_room_for_siblings_displaces_no_traffic(deployment):
    demands = split_traffic(199.0)
    assert admit_traffic(plan_traffic(deployment, demands), demands) > 0.99 * 199


@pytest.mark.parametrize("rate_gbps", [150.0, 170.0, 185.0])
@pytest.mark.parametrize("router", [0, 1, 2])
def test_room_for_siblings_leaves_room_for_the_error_of_an_estimate(deployment, rate_gbps, router):
    demands = split_traffic(rate_gbps)
    offered = demands.build_demands(demands.rate_gbps * np.where(demands.source == router, 1.04, 1))
    admitted_gbps = admit_traffic(plan_traffic(deployment, demands), offered)
    assert admitted_gbps > 0.999 * offered.rate_gbps.sum()


def test_withdrawn_router_keeps_room_for_its_return(deployment):
    routings = plan_traffic(deployment, split_traffic(60.0, absent_router=2), drained=[2])
    assert admit_traffic(routings, split_traffic(60.0)) > 0.99 * 60


@pytest.mark.parametrize("mode", Mode)
def test_no_path_transits_or_ends_at_a_drained_router(deployment, mode):
    routings = plan_traffic(deployment, split_traffic(PLANNED_GBPS), [3], mode)
    config, drains = deployment.build_controller_config(0), LinkState(drained_sites=frozenset([3]))
    for router, routing in routings.items():
        for policies in routing.policies, build_interim_routing(config, router, drains).policies:
            assert 3 not in TOPOLOGY.arc_head[policies.paths.arc]
            assert len(policies.endpoint) == TOPOLOGY.site_count - 1
            assert policies.has_valid_paths(TOPOLOGY, router)


def test_every_pair_keeps_a_path_when_any_one_router_of_its_target_site_fails(deployment):
    routings = plan_traffic(deployment, split_traffic(30.0))
    for failed_router in 3, 4:
        capacity_gbps = TOPOLOGY.compute_arc_capacity(TOPOLOGY.find_router_links(failed_router))
        assert admit_traffic(routings, split_traffic(30.0), capacity_gbps) > 0.99 * 30


def test_estimate_follows_a_move_at_once_and_ignores_the_read_that_spans_it(deployment):
    def read_counters(time_s, gigabits):
        byte_count = (np.array(gigabits) * BYTES_PER_GIGABIT).astype(np.uint64)
        ends = np.int32([0, 1, 2]), np.int32([1, 1, 1])
        estimator.update(CounterReads(0, *ends, byte_count, np.full(3, time_s)))

    def get_rates():
        return estimator.compute_estimate(0).demands.rate_gbps.tolist()

    estimator = Estimator(deployment.build_controller_config(0), 300.0)
    read_counters(0.0, [100, 100, 100])
    read_counters(10.0, [300, 300, 300])
    assert estimator.set_routers_in_service(ROUTERS != 2, 14.0)
    assert get_rates() == pytest.approx([30, 30, 0])
    read_counters(20.0, [550, 550, 400])
    assert get_rates() == pytest.approx([30, 30, 0])
    assert estimator.set_routers_in_service(ROUTERS > 2, 22.0)  # No router of the site is left.
    assert estimator.set_routers_in_service(ROUTERS >= 0, 24.0)
    assert get_rates() == pytest.approx([20, 20, 20])


def test_no_plan_takes_the_allowance_of_a_withdrawn_router_before_its_traffic_moves(deployment):
    config = deployment.build_controller_config(0)
    scheduler = PlanningScheduler(config, ClusterSettings(), Planner(config, Mode.BUDGETED))
    scheduler.set_estimate(build_estimate(split_traffic(PLANNED_GBPS)), 0.0)
    scheduler.finish_job(scheduler.start_job(lambda *_: config.share, 0.0).run())
    drained = LinkState(drained_sites=frozenset([2]))
    scheduler.set_link_state(replace(drained, withdrawn_routers=frozenset([2])), 50.0)
    assert scheduler.get_start_time(50.0) == pytest.approx(50.0 + MOVE_DELAY_S)


@pytest.mark.parametrize(
    "link_state",
    [
        LinkState(withdrawn_routers=frozenset([1])),
        LinkState(down_links=frozenset(TOPOLOGY.find_router_links(1))),
    ],
)
def test_headend_raises_its_limit_before_a_siblings_traffic_arrives(deployment, link_state):
    def update_forwarding(link_state, now_s):
        shares = RouterShares(b"", config.policer_share)
        inputs = config, RouterRecord(0), link_state, shares, True, now_s
        forwarding.update(ForwardingInputs(*inputs, frozenset(), frozenset(), frozenset()))
        return forwarding.policies.rate_limit_gbps[0]

    config = deployment.build_router_config(0)
    forwarding = Forwarding(ClusterSettings(), lambda event: None)
    forwarding.set_offered(np.array([0.0, 40.0, 0.0]), 0.0)
    update_forwarding(LinkState(), 0.0)
    limit_gbps = update_forwarding(LinkState(), 1.0)
    assert 40 <= limit_gbps < 58
    assert (update_forwarding(link_state, 5.0) > 58) == (not link_state.down_links)
    assert update_forwarding(LinkState(), 5.2) > 58
    assert forwarding.next_deadline_s == pytest.approx(7.0)


def test_a_drivers_reading_from_before_a_move_does_not_lower_the_raised_limit(deployment):
    def update_forwarding(link_state, offered_gbps, now_s):
        forwarding.set_offered(np.array([0.0, offered_gbps, 0.0]), now_s - 0.1)
        inputs = config, RouterRecord(0), link_state, RouterShares(b"", config.policer_share), True
        forwarding.update(ForwardingInputs(*inputs, now_s, frozenset(), frozenset(), frozenset()))
        return forwarding.policies.rate_limit_gbps[0]

    config, withdrawn = (
        deployment.build_router_config(0),
        LinkState(withdrawn_routers=frozenset([1])),
    )
    forwarding = Forwarding(ClusterSettings(cycle_s=10.0), lambda event: None, DeviceLimits())
    assert update_forwarding(LinkState(), 40.0, 1.0) < 58
    assert update_forwarding(withdrawn, 40.0, 5.0) > 58
    assert update_forwarding(withdrawn, 41.0, 5.5) > 58
    assert update_forwarding(withdrawn, 41.0, 7.0) < 58


def test_a_router_whose_circuits_are_retired_has_no_part_of_the_forecast(deployment):
    def get_forecast(each):
        return each.planning_model.forecast.rate_gbps / PLANNED_GBPS

    topology = TOPOLOGY.fail_links(TOPOLOGY.find_router_links(2))
    history = TrafficSeries(np.int32([0]), np.int32([1]), np.array([[PLANNED_GBPS]]), 0, 300)
    provisioned = provision_deployment(topology, history, ProvisionSettings(1))
    assert get_forecast(provisioned) == pytest.approx([1 / 2, 1 / 2, 0])
    assert get_forecast(replace_topology(deployment, topology)) == pytest.approx([1 / 2, 1 / 2, 0])
    restored = recompute_safe_plans(replace_topology(provisioned, TOPOLOGY))
    assert get_forecast(restored) == pytest.approx([1 / 3] * 3)
    assert admit_traffic(restored.safe_routings, split_traffic(60.0)) > 0.99 * 60
