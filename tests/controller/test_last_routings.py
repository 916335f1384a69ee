"""Plans that need no solve: in a frozen slice, and for an empty router without telemetry."""

import asyncio
from dataclasses import replace
from unittest.mock import AsyncMock

import numpy as np
import pytest

from geltrun.controller import operations_service
from geltrun.controller.core import Controller
from geltrun.model.codec import compute_digest, decode_value, encode_value
from geltrun.model.intent import IntentKind
from geltrun.model.node import Instance
from geltrun.model.paths import PathSet
from geltrun.model.plan import Allowance, Routing
from geltrun.model.settings import LEASE_CYCLES
from geltrun.router.lease import RouterRecord
from tests.controller.scripted_cluster import (
    CONTROLLER,
    LAST_ROUTER,
    SETTINGS,
    restart_controller,
    restart_router_without_store,
    run_cycles,
    run_seconds,
    start_cluster,
    write_intent,
)

SITE, SITES = 4, (2, 3, 4)


def replace_candidates(cluster, paths):
    model = replace(cluster.deployment.planning_model, paths=paths)
    cluster.deployment = replace(cluster.deployment, planning_model=model)


@pytest.fixture
def frozen():
    """Its controller is down. The candidates are the direct paths, unlike those of its plans."""
    cluster = start_cluster()
    paths = cluster.deployment.planning_model.paths
    replace_candidates(cluster, paths.select_paths(np.diff(paths.path_offset) == 1))
    write_intent(cluster, IntentKind.FREEZE, 0)
    run_seconds(cluster, 5)
    cluster.stop_controller(cluster.controllers[0][0])
    return cluster


def start_controller(cluster):
    cluster.start_controller(cluster.machines[CONTROLLER])
    run_seconds(cluster, 5)


def get_paths(cluster):
    router = cluster.routers[SITE]
    assert router.status.kind == "plan" and router.core.policies.rate_limit_gbps[:2].all()
    return compute_digest(router.core.policies.paths)


def replace_stored_plan(cluster, **fields):
    cluster.stop_router(SITE)
    machine = cluster.machines[LAST_ROUTER]
    record = decode_value(machine.record, RouterRecord)
    plan = replace(record.plan, **fields)
    cluster._sent_digests.add((SITE, compute_digest(plan)))
    machine.record = machine.marked_record = encode_value(replace(record, plan=plan))
    cluster.start_router(SITE)


def test_revoked_router_returns_to_its_frozen_plan_under_a_new_leader(frozen):
    expected_paths, expected_allowance = get_paths(frozen), frozen.routers[SITE].core.allowance
    frozen.stop_router(SITE)
    start_controller(frozen)
    assert frozen.revoked_sites == {SITE}
    frozen.start_router(SITE)
    run_seconds(frozen, 5)
    assert get_paths(frozen) == expected_paths
    assert frozen.routers[SITE].core.allowance.fraction == pytest.approx(
        expected_allowance.fraction
    )


@pytest.mark.parametrize("cycle_count", [0.1, LEASE_CYCLES])
def test_frozen_paths_outlast_the_deployment_of_their_plan(frozen, cycle_count):
    expected_paths = get_paths(frozen)
    replace_stored_plan(frozen, deployment_id="unloaded")
    run_cycles(frozen, cycle_count)
    start_controller(frozen)
    assert get_paths(frozen) == expected_paths


@pytest.mark.parametrize("scale", [0.0, 0.5])
def test_successor_restores_the_allowance_that_an_unfinished_rollout_withheld(frozen, scale):
    routing = frozen.routers[SITE].core.forwarding.find_plan_routing()
    expected_gbps = frozen.routers[SITE].core.policies.rate_limit_gbps.sum()
    allowance = Allowance(routing.allowance.arc, scale * routing.allowance.fraction)
    replace_stored_plan(frozen, routing=Routing(routing.policies, allowance))
    start_controller(frozen)
    assert get_paths(frozen) == compute_digest(routing.policies.paths)
    assert frozen.routers[SITE].core.policies.rate_limit_gbps.sum() > 0.85 * expected_gbps


def test_successor_does_not_renew_a_plan_without_rate_limits_or_allowance(frozen):
    routing = frozen.routers[SITE].core.forwarding.find_plan_routing()
    policies = replace(routing.policies, rate_limit_gbps=np.zeros(2))
    allowance = Allowance(routing.allowance.arc, 0 * routing.allowance.fraction)
    replace_stored_plan(frozen, routing=Routing(policies, allowance))
    start_controller(frozen)
    assert frozen.routers[SITE].core.allowance.fraction.any()


def test_rollout_compares_allowances_of_equal_policies_on_different_arcs():
    """Router 2 is given a larger target, of which only a part is free."""
    cluster = start_cluster()
    core = cluster.find_controller(CONTROLLER).core
    result, allowance = core._rollout.result, Allowance(np.array([1, 2]), core.config.share[1:3])
    routings = result.routings | {2: replace(result.routings[2], allowance=allowance)}
    rollout = core._build_rollout(replace(result, routings=routings), cluster.scheduler.now_s)
    (plan,) = rollout.build_plans(cluster.scheduler.now_s)
    assert (plan.headend, plan.routing.allowance.arc.tolist()) == (2, [1, 2])


def test_frozen_plan_is_renewed_without_the_paths_that_exceed_a_new_segment_depth(frozen):
    network = replace(frozen.deployment.network, max_segment_depth=1)
    frozen.deployment = replace(frozen.deployment, network=network)
    start_controller(frozen)
    assert get_paths(frozen) == compute_digest(PathSet.from_lists([[[10]], [[12]]]))


def test_router_that_is_safe_after_a_lost_store_gets_a_plan_in_a_frozen_slice(frozen):
    restart_router_without_store(frozen, SITE)
    run_cycles(frozen, LEASE_CYCLES)
    start_controller(frozen)
    assert [frozen.routers[site].status.kind for site in SITES] == ["plan"] * 3


@pytest.mark.parametrize("has_drain", [False, True])
def test_interim_paths_of_a_frozen_slice_outlast_a_migration(has_drain):
    """Half of the candidates have no allowance, like the paths of an unfinished rollout."""
    cluster = start_cluster()
    *others, safe = cluster.deployment.safe_routings
    allowance = Allowance(safe.allowance.arc[2:], safe.allowance.fraction[2:])
    safe_routings = (*others, Routing(safe.policies, allowance))
    cluster.deployment = replace(cluster.deployment, safe_routings=safe_routings)
    write_intent(cluster, IntentKind.FREEZE, 0)
    run_seconds(cluster, 5)
    cluster.stop_controller(cluster.controllers[0][0])
    restart_router_without_store(cluster, SITE)
    start_controller(cluster)
    expected_paths = get_paths(cluster)
    if has_drain:
        write_intent(cluster, IntentKind.SITE_DRAIN, 0)
        run_seconds(cluster, 5)
    # At a migration's commit, a controller restarts with the other deployment's candidates.
    cluster.stop_controller(cluster.controllers[0][0])
    paths = cluster.deployment.planning_model.paths
    replace_candidates(cluster, paths.select_paths(np.diff(paths.path_offset) == 1))
    start_controller(cluster)
    assert get_paths(cluster) == expected_paths


def test_pair_without_a_usable_candidate_gets_a_path(frozen):
    pair_count = frozen.deployment.planning_model.paths.demand_count
    replace_candidates(frozen, PathSet.from_lists([[]] * pair_count))
    restart_router_without_store(frozen, SITE)
    start_controller(frozen)
    assert frozen.routers[SITE].core.policies.rate_limit_gbps[:2].min() > 100


@pytest.mark.parametrize("has_predecessor", [False, True])
def test_new_core_does_not_report_a_frozen_slice_as_unfrozen(frozen, monkeypatch, has_predecessor):
    async def read_freeze():
        call = asyncio.create_task(service.GetFreeze(None, None))
        await asyncio.sleep(0)
        if not has_predecessor:
            core.receive_status(frozen.routers[SITE].status, now_s)
        return (await call).is_frozen

    monkeypatch.setattr(operations_service, "STATUS_TIMEOUT_S", 0 if has_predecessor else 600)
    start_controller(frozen)
    service, now_s = operations_service.OperationsService(AsyncMock()), frozen.scheduler.now_s
    predecessor = frozen.controllers[0][0].core
    if has_predecessor:
        service.set_core(predecessor)
    service.set_core(
        core := Controller(predecessor.config, SETTINGS, [].append, now_s, Instance(1))
    )
    assert asyncio.run(read_freeze())


@pytest.fixture
def without_telemetry(monkeypatch):
    cluster = start_cluster()
    monkeypatch.setattr(Controller, "receive_telemetry", lambda *_: None)
    return cluster


@pytest.mark.parametrize("restarts_controller", [False, True])
@pytest.mark.parametrize("cycle_count", [2, LEASE_CYCLES])
def test_revoked_router_admits_traffic_without_telemetry_and_no_lease_is_renewed(
    without_telemetry, cycle_count, restarts_controller
):
    cluster = without_telemetry
    run_cycles(cluster, cycle_count)
    cluster.stop_router(SITE)
    run_seconds(cluster, 6)
    if restarts_controller:
        restart_controller(cluster)
    cluster.start_router(SITE)
    run_seconds(cluster, 5)
    assert cluster.routers[SITE].core.policies.rate_limit_gbps[:2].min() > 100
    run_cycles(cluster, LEASE_CYCLES - cycle_count)
    assert [cluster.routers[site].status.kind for site in (2, 3)] == ["safe"] * 2


def test_router_reports_the_expired_plan_that_its_controller_then_renews(frozen):
    start_controller(frozen)
    core = frozen.routers[SITE].core
    assert core.find_expired_routing() is None
    frozen.stop_controller(frozen.controllers[0][0])
    run_cycles(frozen, LEASE_CYCLES + 1)
    expired_arcs = core.find_expired_routing().policies.paths.arc.tolist()
    start_controller(frozen)
    assert core.find_expired_routing() is None
    assert core.policies.paths.arc.tolist() == expired_arcs


def test_expired_plan_is_replaced_if_all_paths_of_a_pair_are_drained(frozen):
    restart_router_without_store(frozen, SITE)
    start_controller(frozen)  # The router's plan now has only the direct paths.
    frozen.stop_controller(frozen.controllers[0][0])
    run_cycles(frozen, LEASE_CYCLES + 1)
    write_intent(frozen, IntentKind.LINK_DRAIN, 6)  # from SITE to site 0
    run_seconds(frozen, 5)
    start_controller(frozen)
    router = frozen.routers[SITE]
    assert router.status.kind != "safe" and router.core.policies.rate_limit_gbps[:2].all()
