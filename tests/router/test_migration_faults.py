"""Scripted faults during a migration between two deployments whose shares are opposite."""

from dataclasses import replace
from functools import partial

import pytest

from checking.contended_network import build_adversarial_controller, build_contended_network
from checking.operator import MigratingDeployment, OperatedCluster
from geltrun.model.codec import compute_digest
from geltrun.model.events import PlanRefused
from geltrun.model.intent import IntentRecord, Version
from geltrun.model.messages import Fence
from geltrun.model.migration import LoadedDeployments
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import FaultKind
from tests.controller.scripted_cluster import (
    CONTROLLER,
    SETTINGS,
    ScriptedEnvironment,
    list_events,
    restart_router_without_store,
    run_cycles,
    run_seconds,
)
from tests.controller.test_revocation import get_link, require_admission, set_links_failed

FIRST = LoadedDeployments("contended")
PREPARED = LoadedDeployments("contended", "reversed", is_prepared=True)
COMMITTED = LoadedDeployments("reversed", "contended")
FINISHED = LoadedDeployments("reversed")

pytestmark = pytest.mark.usefixtures("silence_logging")


@pytest.fixture
def cluster():
    """Its controllers are down, and its four routers are on their safe plans."""
    scenario, first = build_contended_network(2, is_saturated=True)
    arguments = SETTINGS, [0, 1], ScriptedEnvironment(), build_adversarial_controller
    cluster = OperatedCluster(scenario, MigratingDeployment.from_deployment(first), *arguments)
    cluster.start_nodes()
    for (controller,) in list(cluster.controllers.values()):
        cluster.stop_controller(controller)
    run_seconds(cluster, 10)
    return cluster


def apply_steps(cluster, selections):
    """As in a command, a step that switches the policers precedes the commit."""

    def write_step(selection, policed_id):
        version = Version(int(cluster.scheduler.now_s * 1000))
        record = IntentRecord.from_selections(version, (selection,) * 2, policed_id, False)
        cluster.routers[0].originate_advertisements([record])
        run_seconds(cluster, 0.5)

    for selection in selections:
        if selection == COMMITTED:
            write_step(PREPARED, COMMITTED.active_id)
        write_step(selection, selection.active_id)


def lose_steps(cluster, selections, fault):
    """All routers but hub 0 lose their disks. Return the action that brings hub 0 back."""
    apply_steps(cluster, selections)
    set_fault = {
        "cut": partial(set_links_failed, cluster, [0, 1, get_link(2, 0), get_link(3, 0)]),
        "pause": partial(cluster.set_process_paused, cluster.routers[0]),
        "stop": lambda is_active: (cluster.stop_router if is_active else cluster.start_router)(0),
    }[fault]
    set_fault(True)
    for site in 1, 2, 3:
        cluster.stop_router(site)
    for site in 1, 2, 3:
        cluster.log_external_fault(FaultKind.ROUTER_DISK_LOSS, site, is_active=True)
        cluster.machines[NodeId(Role.ROUTER, site)].record = None
        cluster.start_router(site)
    run_cycles(cluster, 4.1)
    return partial(set_fault, False)


@pytest.mark.parametrize("fault", ["cut", "pause", "stop"])
def test_router_that_returns_with_steps_that_all_others_lost_exceeds_no_share(cluster, fault):
    """Router 3 hears of the steps after 0.9 s. The cluster checks the shares."""
    end_fault = lose_steps(cluster, [PREPARED, COMMITTED], fault)
    cluster.link_layer._delay_s |= {(hub, 3): 0.9 for hub in (0, 1)}
    end_fault()
    run_seconds(cluster, 5)
    for router in cluster.routers.values():
        assert (router.core.config.deployment_id, router.core.admits_traffic) == ("reversed", True)
        assert not router.synchronizer.database.link_state.down_links


@pytest.mark.parametrize("has_plans", [False, True])
@pytest.mark.parametrize("fault", ["cut", "pause", "stop"])
def test_router_that_returns_with_a_whole_lost_migration_stops_no_other(cluster, fault, has_plans):
    """Router 3 hears of the steps after 0.9 s. The cluster checks the shares."""
    end_fault = lose_steps(cluster, [PREPARED, COMMITTED, FINISHED], fault)
    if has_plans:
        controller = cluster.start_controller(cluster.machines[CONTROLLER])
        run_seconds(cluster, 5)
        cluster.stop_controller(cluster.find_controller(controller.node))
    cluster.link_layer._delay_s |= {(hub, 3): 0.9 for hub in (0, 1)}
    core = cluster.routers[2].core
    cluster.extra_checks.append(lambda: core.allowance.fraction.any() or pytest.fail("it stopped"))
    end_fault()
    run_seconds(cluster, 10)
    assert (core.get_operational_state().selection, core.get_status().kind) == (
        FINISHED,
        "plan" if has_plans else "safe",
    )


@pytest.mark.parametrize("selections", [[PREPARED, COMMITTED], [PREPARED, COMMITTED, FINISHED]])
def test_router_that_returns_with_steps_that_all_others_lost_stops_no_other(cluster, selections):
    end_fault = lose_steps(cluster, selections, "stop")
    require_admission(cluster, [2])
    end_fault()
    run_seconds(cluster, 5)


def test_router_with_an_empty_disk_does_not_wait_for_neighbours_that_have_every_step(cluster):
    apply_steps(cluster, [PREPARED, COMMITTED, FINISHED])
    restart_router_without_store(cluster, 3)
    run_seconds(cluster, 0.5)
    core = cluster.routers[3].core
    assert (core.config.deployment_id, core.is_caught_up) == ("reversed", True)


def test_plan_without_allowance_that_arrives_after_a_cancelled_migration_is_refused(cluster):
    """In the other deployment, router 3 has no safe allowance, so a first phase gives it none."""
    apply_steps(cluster, [PREPARED])
    router = cluster.routers[3]
    cluster.start_controller(cluster.machines[CONTROLLER])
    run_seconds(cluster, 5)
    cluster.stop_controller(controller := cluster.find_controller(CONTROLLER))
    plan = router.core.forwarding.get_leased_plan()
    allowance = replace(plan.routing.allowance, fraction=0 * plan.routing.allowance.fraction)
    routing = replace(plan.routing, allowance=allowance)
    plan = replace(plan, version=plan.version + 1, routing=routing)
    cluster._sent_digests.add((3, compute_digest(plan)))
    fence = Fence(plan.deployment_id, 0, 3, plan.election_id)
    apply_steps(cluster, [FIRST])
    for request_id, is_accepted in (1, False), (1000, True):  # The first is a delayed copy.
        router.receive_request(replace(fence, request_id=request_id), controller)
        router.receive_request(plan, controller)
        run_seconds(cluster, 1)
        assert (router.status.version == plan.version) == is_accepted


def test_leader_reads_the_safe_allowances_again_after_a_cancelled_migration(cluster):
    apply_steps(cluster, [PREPARED])
    core = cluster.start_controller(cluster.machines[CONTROLLER]).core
    run_seconds(cluster, 5)
    assert not core._reservation_table._reported_safe_share[3].any()
    apply_steps(cluster, [FIRST])
    assert core._reservation_table._reported_safe_share[3].all()
    run_cycles(cluster, 1)
    assert not list_events(cluster, PlanRefused)
