"""Routers use an absent sibling's allowance. Every event checks the slice's share."""

from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from checking.devices import add_devices
from checking.fuzzing import SETTINGS
from checking.inheritance import InheritanceSchedule, PlanInheritanceSchedule
from checking.invariants import CheckedCluster, InvariantError
from checking.siblings import build_sibling_network
from geltrun.controller.core import Controller
from geltrun.model.intent import IntentKind
from geltrun.model.node import NodeId, Role
from geltrun.model.plan import Allowance, ForwardingKind, Routing
from geltrun.model.scenario import FaultKind
from geltrun.router.heal_checks import find_missing_echoes, select_echoes
from geltrun.router.inheritance import NO_INHERITANCE, RESIDUAL_FRACTION, Inheritance
from geltrun.storage.deployment import read_router_config, write_deployment
from tests.controller.scripted_cluster import ScriptedEnvironment, run_seconds
from tests.intent_writes import build_write

pytestmark = pytest.mark.usefixtures("silence_logging")


class SlowDevice:
    def __init__(self, cluster, router):
        self._cluster, self._router, self.duration_s = cluster, router, 0.001

    def is_running(self):
        return True

    def start_apply(self, _):
        finish_apply = partial(self._cluster.routers[self._router].finish_apply, "")
        self._cluster.scheduler.call_later(self.duration_s, finish_apply)


class Site:
    """The site with the most routers. ``absent`` is the first of them."""

    def __init__(self, has_controllers=False, slices=(), has_devices=False):
        scenario, self.deployment = build_sibling_network(3)
        self.topology = topology = scenario.topology
        self.absent, *self.heirs = topology.find_site_routers(topology.site_router_count.argmax())
        self.slice_index = int(self.deployment.network.router_slice[self.absent])
        self.environment, settings = ScriptedEnvironment(), replace(SETTINGS, interval_s=40.0)
        inputs = scenario, self.deployment, settings, slices or [self.slice_index], self.environment
        self.cluster = cluster = CheckedCluster(*inputs, Controller)
        for node, machine in cluster.machines.items():
            if has_devices and node.role is Role.ROUTER:
                machine.device = SlowDevice(cluster, node.index)
        cluster.start_nodes()
        (self.controller,) = cluster.controllers[self.slice_index]
        for (controller,) in () if has_controllers else list(cluster.controllers.values()):
            cluster.stop_controller(controller)
        run_seconds(cluster, 2)

    def stop_router(self, router):
        self.cluster.crash_process(self.cluster.routers[router], 1e6)

    def get_allowance(self, router):
        return self.cluster.routers[router].core.allowance.to_dense(self.topology.arc_count)

    def get_safe_allowance(self, router):
        return self.deployment.safe_routings[router].allowance.to_dense(self.topology.arc_count)

    def set_drain(self, router, is_set=True, sequence=1):
        heir = self.cluster.routers[self.heirs[-1]]
        write = build_write(IntentKind.ROUTER_DRAIN, router, is_set, sequence)
        heir.run_step(partial(heir.core.receive_intent, write))

    def have_heirs_inherited(self):
        inheritances = (self.cluster.routers[e].core.forwarding.inheritance for e in self.heirs)
        return all(each.absent_routers or each.inherited_part for each in inheritances)

    def list_inheritances(self):
        return {router.core.forwarding.inheritance for router in self.cluster.routers.values()}

    def check_heirs(self):
        part = (1 - RESIDUAL_FRACTION) * self.get_safe_allowance(self.absent) / len(self.heirs)
        for heir in self.heirs:
            own = self.get_safe_allowance(heir)
            assert self.get_allowance(heir) == pytest.approx(own + part * (own > 0), rel=1e-3)


@pytest.fixture
def site():
    site = Site()
    site.stop_router(site.absent)
    run_seconds(site.cluster, 2.5)
    return site


def test_heirs_divide_the_allowance_of_a_failed_sibling(site):
    assert len(site.heirs) > 1
    site.check_heirs()
    run_seconds(site.cluster, 100)
    site.check_heirs()


@pytest.mark.parametrize("has_plans", [False, True])
def test_heirs_inherit_from_a_sibling_that_fails_together_with_a_neighbour(has_plans):
    site = Site(has_controllers=has_plans, slices=(0, 1))
    if has_plans:
        site.cluster.stop_controller(site.controller)
    heads = site.topology.arc_head[site.topology.find_outgoing_arcs(site.absent)].tolist()
    for router in site.absent, min(set(heads) - set(site.heirs)):
        site.stop_router(router)
    run_seconds(site.cluster, 7)
    assert site.have_heirs_inherited()


@pytest.mark.parametrize("have_heirs_failed", [False, True])
def test_a_router_that_returns_regains_its_allowance(site, have_heirs_failed):
    for heir in site.heirs * have_heirs_failed:
        site.stop_router(heir)
    site.cluster.start_router(site.absent)
    run_seconds(site.cluster, 5)
    for router in site.cluster.routers:
        assert np.all(site.get_allowance(router) >= site.get_safe_allowance(router))


def test_the_claim_of_a_failed_heir_ends_at_a_router_in_quarantine(site):
    for heir in site.heirs:
        site.stop_router(heir)
    site.cluster.machines[NodeId(Role.ROUTER, site.absent)].record = None
    site.cluster.log_external_fault(FaultKind.ROUTER_DISK_LOSS, site.absent, is_active=True)
    site.cluster.start_router(site.absent)
    run_seconds(site.cluster, 5)
    assert site.cluster.routers[site.absent].core.forwarding.inheritance == NO_INHERITANCE


@pytest.mark.parametrize("is_heir_reached", [True, False])
def test_the_plans_of_a_returning_controller_end_the_inheritance(site, is_heir_reached):
    if not is_heir_reached:
        site.environment.delays_s[NodeId(Role.ROUTER, site.heirs[0])] = None
    site.cluster.start_controller(site.controller.machine)
    run_seconds(site.cluster, 10)
    assert site.cluster.routers[site.heirs[-1]].status.kind is ForwardingKind.PLAN
    assert site.list_inheritances() == {NO_INHERITANCE}


def test_a_router_on_its_safe_plan_limits_no_plan_of_a_working_controller():
    site, inheritances = Site(has_controllers=True), set()
    site.environment.delays_s[NodeId(Role.ROUTER, site.heirs[0])] = None
    run_seconds(site.cluster, 5 * SETTINGS.cycle_s)
    assert site.cluster.routers[site.heirs[0]].status.kind is ForwardingKind.SAFE
    site.cluster.extra_checks.append(lambda: inheritances.update(site.list_inheritances()))
    site.stop_router(site.absent)
    run_seconds(site.cluster, SETTINGS.cycle_s)
    assert inheritances == {NO_INHERITANCE}


def test_the_checker_finds_a_returning_router_that_ignores_the_claims(site, monkeypatch):
    def ignore_claims(inheritance, *arguments):
        return compute_allowance(inheritance._replace(is_claimed=False), *arguments)

    compute_allowance = Inheritance.compute_allowance
    monkeypatch.setattr(Inheritance, "compute_allowance", ignore_claims)
    site.cluster.start_router(site.absent)
    with pytest.raises(InvariantError, match="share violated"):
        run_seconds(site.cluster, 5)


def test_a_routers_file_has_at_most_its_siblings_allowances(tmp_path):
    site = Site()
    write_deployment(site.deployment, tmp_path)
    config = read_router_config(tmp_path, site.absent)
    assert list(config.sibling_fractions) == site.heirs
    for sibling, fraction in config.sibling_fractions.items():
        exact = site.get_safe_allowance(sibling)[config.safe_routing.allowance.arc]
        assert np.all((0.999 * exact - 1e-7 <= fraction) & (fraction <= exact))


@pytest.mark.parametrize("seed", range(2))
def test_random_fault_schedules_without_controllers_keep_every_invariant(seed):
    schedule = InheritanceSchedule(seed)
    schedule.run()
    assert schedule.environment.fault_count["inheritance"]


def test_a_heal_awaits_the_echo_of_a_router_that_a_claim_names(site):
    """The device of a stopped agent would otherwise use the allowance beside its heir."""
    heir = site.cluster.routers[site.heirs[0]]
    database = heir.synchronizer.database
    routers, claim_ids = find_missing_echoes(database, site.heirs[0], heir.read_clock())
    assert set(routers) == {site.absent}
    assert claim_ids == {claim.claim_id for claim in database.claims.values()}
    entry = database.get_link_advertisement(site.absent)
    assert select_echoes(database, entry, ()) == claim_ids


def test_the_device_of_a_stopped_agent_shares_no_arc_with_its_heir_after_a_heal():
    schedule = PlanInheritanceSchedule(98300263)
    add_devices(schedule, 98300263)
    schedule.run()


def test_a_random_fault_schedule_with_inheritance_on_plans_keeps_every_invariant():
    def count_heirs():
        inheritances = (e.core.forwarding.inheritance for e in schedule.cluster.routers.values())
        heir_counts.add(sum(bool(each.inherited_part) for each in inheritances))

    kinds, heir_counts = ("crash", "router_pause", "link_failure", "partition"), {0}
    for seed in range(103, 111):  # A change of the protocol shifts the draws of each.
        schedule = PlanInheritanceSchedule(seed, None, kinds)
        schedule.cluster.extra_checks.append(count_heirs)
        schedule.run()
        if max(heir_counts):
            break
    assert max(heir_counts) > 0


def test_a_drain_is_not_complete_while_a_safe_plan_ends_at_the_router():
    """Those paths have no weight while a sibling is reachable, but remain the last resort."""

    def list_egress_weights(router):
        policies = router.core.policies
        last_arcs = policies.paths.arc[policies.paths.path_offset[1:] - 1]
        return policies.weight[site.topology.arc_head[last_arcs] == site.absent].tolist()

    site = Site(slices=(0, 1))
    heir = site.cluster.routers[site.heirs[0]]
    write = build_write(IntentKind.ROUTER_DRAIN, site.absent)
    heir.run_step(partial(heir.core.receive_intent, write))
    run_seconds(site.cluster, 2.5)
    site.check_heirs()
    senders = list(filter(list_egress_weights, site.cluster.routers.values()))
    assert senders
    assert not any(any(list_egress_weights(each)) for each in senders)
    assert all(site.absent in e.core.get_operational_state().transit_sites for e in senders)


def test_heirs_divide_the_planned_allowance_of_a_failed_sibling():
    site = Site(has_controllers=True)
    site.cluster.stop_controller(site.controller)
    total = sum(site.get_allowance(heir).sum() for heir in site.heirs)
    is_used = sum(site.get_allowance(heir) for heir in site.heirs) > 0
    site.stop_router(site.absent)
    run_seconds(site.cluster, 10)
    assert sum(site.get_allowance(heir).sum() for heir in site.heirs) > 1.1 * total
    held = sum(site.get_allowance(router) for router in site.cluster.routers)
    share = site.deployment.share[site.slice_index]
    assert np.all(held[is_used] >= (0.999 - RESIDUAL_FRACTION) * share[is_used])


@pytest.fixture
def planned_site():
    """The heirs have plans, and use the remainder of the share."""
    site = Site(has_controllers=True)
    site.cluster.stop_controller(site.controller)
    site.planned_allowances = {each: site.get_allowance(each) for each in site.cluster.routers}
    site.stop_router(site.absent)
    run_seconds(site.cluster, 6)
    assert all(
        site.cluster.routers[e].core.forwarding.inheritance.inherited_part for e in site.heirs
    )
    return site


@pytest.mark.parametrize("have_heirs_failed", [False, True])
def test_a_router_that_returns_regains_its_planned_allowance(planned_site, have_heirs_failed):
    site = planned_site
    for heir in site.heirs * have_heirs_failed:
        site.stop_router(heir)
    site.cluster.start_router(site.absent)
    run_seconds(site.cluster, 5)
    for router in site.cluster.routers:
        assert np.all(site.get_allowance(router) >= site.planned_allowances[router] - 1e-12)


def test_heirs_with_plans_go_on_to_inherit_the_safe_allowance(planned_site):
    run_seconds(planned_site.cluster, 4 * SETTINGS.cycle_s)
    planned_site.check_heirs()


@pytest.mark.parametrize("is_heir_reached", [True, False])
def test_a_returning_controller_ends_the_declarations(planned_site, is_heir_reached):
    site = planned_site
    if not is_heir_reached:
        site.environment.delays_s[NodeId(Role.ROUTER, site.heirs[0])] = None
    site.cluster.start_controller(site.controller.machine)
    run_seconds(site.cluster, 10)
    assert site.list_inheritances() == {NO_INHERITANCE}


def test_a_declaration_limits_a_later_plan(planned_site):
    core = planned_site.cluster.routers[planned_site.heirs[0]].core
    inheritance = core.forwarding.inheritance._replace(inherited_part=b"")
    routing = Routing(core.policies, Allowance.from_dense(core.config.share))
    allowance = inheritance.apply_declaration(routing, core.config).allowance
    expected = planned_site.planned_allowances[planned_site.heirs[0]]
    assert allowance.to_dense(len(expected)) == pytest.approx(expected, abs=2**-16)


def test_a_failure_beside_a_working_controller_floods_no_claim():
    site = Site(has_controllers=True)
    site.stop_router(site.absent)
    run_seconds(site.cluster, SETTINGS.cycle_s)
    assert not site.cluster.routers[site.heirs[0]].synchronizer.database.share_records


def test_heirs_divide_the_planned_allowance_of_a_drained_sibling():
    site = Site(has_controllers=True)
    site.cluster.stop_controller(site.controller)
    total = sum(site.get_allowance(heir).sum() for heir in site.heirs)
    heir = site.cluster.routers[site.heirs[0]]
    write = build_write(IntentKind.ROUTER_DRAIN, site.absent)
    heir.run_step(partial(heir.core.receive_intent, write))
    run_seconds(site.cluster, 10)
    assert sum(site.get_allowance(heir).sum() for heir in site.heirs) > 1.1 * total


def test_an_undrained_router_regains_its_planned_allowance_while_other_heirs_keep_claiming():
    site = Site(has_controllers=True)
    site.cluster.stop_controller(site.controller)
    routers = site.absent, site.heirs[0]
    planned_allowance = site.get_allowance(site.absent)
    for router in routers:
        site.set_drain(router)
    run_seconds(site.cluster, 10)
    assert site.get_allowance(site.absent).sum() < 2 * RESIDUAL_FRACTION * planned_allowance.sum()
    site.set_drain(site.absent, False, sequence=2)
    run_seconds(site.cluster, 0.9)
    assert site.get_allowance(site.absent) == pytest.approx(planned_allowance)
    assert site.cluster.routers[site.heirs[-1]].core.forwarding.inheritance.inherited_part


@pytest.mark.parametrize("is_down_at_drain", [False, True])
def test_an_heir_that_restarts_inherits_from_a_drained_sibling(is_down_at_drain):
    site = Site(has_controllers=True)
    site.cluster.stop_controller(site.controller)
    if not is_down_at_drain:
        site.set_drain(site.absent)
        run_seconds(site.cluster, 10)
    site.cluster.crash_process(site.cluster.routers[site.heirs[0]], 2.0)
    site.set_drain(site.absent)
    run_seconds(site.cluster, 13)
    assert site.have_heirs_inherited()


def test_a_drain_and_a_reboot_beside_a_working_controller_flood_no_claim():
    site = Site(has_controllers=True)
    site.set_drain(site.absent)
    for router in site.absent, site.heirs[0]:
        run_seconds(site.cluster, 10)
        site.cluster.crash_process(site.cluster.routers[router], 0.1)
    run_seconds(site.cluster, 10)
    assert not site.cluster.routers[site.heirs[-1]].synchronizer.database.share_records


def test_heirs_whose_devices_take_three_seconds_all_inherit():
    site = Site(has_controllers=True, has_devices=True)
    site.cluster.stop_controller(site.controller)
    for heir in site.heirs:
        site.cluster.routers[heir].machine.device.duration_s = 3.0
    site.stop_router(site.absent)
    run_seconds(site.cluster, 25)
    for _ in range(10):
        run_seconds(site.cluster, 1)
        assert site.have_heirs_inherited()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no plan there shows a controller")
def test_heirs_inherit_from_a_drained_sibling_in_a_frozen_slice():
    site = Site(has_controllers=True)
    heir, write = (
        site.cluster.routers[site.heirs[0]],
        build_write(IntentKind.FREEZE, site.slice_index),
    )
    heir.run_step(partial(heir.core.receive_intent, write))
    run_seconds(site.cluster, 1)
    site.cluster.stop_controller(site.controller)
    site.set_drain(site.absent)
    run_seconds(site.cluster, 10)
    assert site.have_heirs_inherited()
