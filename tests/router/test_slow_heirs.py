"""An heir's device misses a whole cut. Every event checks the allowances in the devices."""

from dataclasses import replace
from functools import partial

import pytest

from checking.fuzzing import SETTINGS
from checking.invariants import CheckedCluster, InvariantError
from checking.siblings import build_sibling_network
from geltrun.controller.core import Controller
from geltrun.model.intent import IntentKind
from geltrun.model.node import NodeId, Role
from geltrun.router.inheritance import NO_INHERITANCE
from geltrun.router.liveness import MAX_HOLD_TIME_S
from tests.controller.scripted_cluster import ScriptedEnvironment, run_seconds
from tests.controller.test_revocation import set_links_failed
from tests.intent_writes import build_write
from tests.router.test_joint_starts import ScriptedDevices

pytestmark = pytest.mark.usefixtures("silence_logging")

ABSENT, HEIRS = 2, (3, 4)  # one site of slice 0, which also has routers 0 and 1


def start_cluster(has_plans):
    scenario, deployment = build_sibling_network(3)
    settings = replace(SETTINGS, interval_s=40.0)
    cluster = CheckedCluster(scenario, deployment, settings, [0], ScriptedEnvironment(), Controller)
    devices = ScriptedDevices(cluster)
    cluster.start_nodes()
    run_seconds(cluster, 5 * has_plans)
    cluster.stop_controller(cluster.controllers[0][0])
    return cluster, devices


def list_cut_links(cluster, routers):
    topology = cluster.scenario.topology
    ends = enumerate(zip(topology.link_source, topology.link_target, strict=True))
    return [link for link, (source, target) in ends if (source in routers) != (target in routers)]


def get_inheritance(cluster, router):
    return cluster.routers[router].core.forwarding.inheritance


def delay_devices(devices):
    """A call takes effect only as it returns."""
    devices.durations_s |= dict.fromkeys(HEIRS, 8.0)
    devices.generator.choice = lambda _: 1.0


RESTART_BUG = pytest.mark.xfail(
    strict=True, raises=InvariantError, reason="a restarted router takes the heirs for failed"
)


@pytest.mark.parametrize(
    ("duration_s", "restarts"),
    [(1.0, False), (3.0, False), (6.0, False), pytest.param(6.0, True, marks=RESTART_BUG)],
)
def test_a_drained_router_shares_no_arc_with_a_slow_heir_after_a_heal(duration_s, restarts):
    cluster, devices = start_cluster(has_plans=False)
    bundles = cluster.routers[ABSENT].synchronizer.bundles
    set_links_failed(cluster, [link for heir in HEIRS for link in bundles[heir]], True)
    heir = cluster.routers[HEIRS[0]]
    heir.run_step(partial(heir.core.receive_intent, build_write(IntentKind.ROUTER_DRAIN, ABSENT)))
    run_seconds(cluster, 5)
    assert all(get_inheritance(cluster, each).absent_routers for each in HEIRS)
    delay_devices(devices)
    links = set(list_cut_links(cluster, [ABSENT, 6])) - cluster.link_layer.failed_links
    set_links_failed(cluster, links, True)
    if restarts:
        cluster.crash_process(cluster.routers[ABSENT], 0.5)
    run_seconds(cluster, duration_s)
    set_links_failed(cluster, links, False)
    run_seconds(cluster, 5)


def test_a_declaration_outlasts_a_cut_for_as_long_as_the_device_of_an_heir_can_lag():
    cluster, devices = start_cluster(has_plans=True)
    cluster.crash_process(cluster.routers[ABSENT], 1e6)
    run_seconds(cluster, 10)
    assert all(get_inheritance(cluster, each).inherited_part for each in HEIRS)
    delay_devices(devices)
    set_links_failed(cluster, list_cut_links(cluster, [1, 9]), True)
    run_seconds(cluster, MAX_HOLD_TIME_S - 1)
    assert get_inheritance(cluster, 1).declaration
    run_seconds(cluster, 2)
    assert get_inheritance(cluster, 1) == NO_INHERITANCE


@pytest.mark.xfail(strict=True, raises=InvariantError, reason="a heal awaits only named routers")
def test_a_paused_router_with_a_plan_shares_no_arc_with_an_heir_after_a_heal():
    """The controller does not reach the heirs, and gives their sibling's allowance to others."""
    scenario, deployment = build_sibling_network(3)
    environment, settings = ScriptedEnvironment(), replace(SETTINGS, interval_s=40.0)
    cluster = CheckedCluster(scenario, deployment, settings, [0], environment, Controller)
    environment.delays_s = {NodeId(Role.ROUTER, heir): None for heir in HEIRS}
    cluster.start_nodes()
    run_seconds(cluster, 6 * SETTINGS.cycle_s + 5)
    cluster.stop_controller(cluster.controllers[0][0])
    cluster.set_process_paused(cluster.routers[0], True, 10.0)
    links = list_cut_links(cluster, [0, 1, 8, 9])
    set_links_failed(cluster, links, True)
    cluster.crash_process(cluster.routers[ABSENT], 1e6)
    run_seconds(cluster, 4)
    if not all(get_inheritance(cluster, each).absent_routers for each in HEIRS):
        pytest.fail("the heirs have not inherited the safe allowance")
    set_links_failed(cluster, links, False)
    run_seconds(cluster, 5)
