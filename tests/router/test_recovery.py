"""Router 2 of the contended network restarts in cycle 1, when its controller is down."""

import pytest

from checking.contended_network import build_adversarial_controller, build_contended_network
from checking.fuzzing import SETTINGS
from checking.invariants import CheckedWorld
from geltrun.lab.simulation.environment import Environment
from geltrun.model.scenario import FaultKind
from geltrun.model.settings import LEASE_CYCLES

SITE, HUBS = 2, (0, 1)

pytestmark = pytest.mark.usefixtures("silence_logging")


@pytest.fixture
def world():
    network = build_contended_network(3, is_saturated=False)
    world = CheckedWorld(*network, SETTINGS, [0, 1], Environment(), build_adversarial_controller)
    world.start_nodes()
    run_for(world, 10)
    world.backups = {machine: machine.record for machine in world.machines.values()}
    run_for(world, SETTINGS.cycle_s)
    world.controller = world.controllers[0][0]
    world.stop_controller(world.controller)
    return world


def run_for(world, duration_s):
    world.run_until(world.scheduler.now_s + duration_s)


def restart_routers(world, sites, loses_power=False, is_restored=False, clock_offset_s=0.0):
    world.environment.draw_power_loss = lambda _: loses_power
    world.environment.draw_clock_offset = lambda _: clock_offset_s
    world.environment.draw_surviving_record = lambda m: (
        world.backups[m] if is_restored else m.record
    )
    for site in sites:
        world.crash_process(world.routers[site])
    run_for(world, 3)


def is_admitting(world):
    return world.routers[SITE].core.policies.rate_limit_gbps.any()


def test_processes_that_restart_together_resume_their_plans(world):
    restart_routers(world, range(5))
    assert is_admitting(world)


@pytest.mark.parametrize("loses_power", [False, True])
def test_a_router_restored_with_its_witnesses_keeps_its_plan_and_admits_nothing(world, loses_power):
    restart_routers(world, [SITE, *HUBS], loses_power, is_restored=True)
    for _ in range(2):
        router = world.routers[SITE]
        assert router.status.version > 0 and router.core.policies.paths.path_count > 0
        assert (router.status.kind, is_admitting(world)) == ("empty", False)
        restart_routers(world, [SITE], loses_power)


def test_an_unverified_router_falls_back_once_every_lease_has_ended(world):
    restart_routers(world, [SITE, *HUBS], loses_power=True)
    run_for(world, LEASE_CYCLES * SETTINGS.cycle_s)
    assert (world.routers[SITE].status.kind, is_admitting(world)) == ("safe", True)


def test_a_controller_restores_service_at_once_after_a_power_loss_of_all_routers(world):
    restart_routers(world, range(5), loses_power=True)
    world.start_controller(world.controller.machine)
    run_for(world, 2)
    assert (world.routers[SITE].status.kind, is_admitting(world)) == ("plan", True)


def test_unverified_routers_form_no_majority(world):
    restart_routers(world, [SITE, 3, *HUBS], is_restored=True)
    world.stop_router(4)
    world.start_controller(world.controller.machine)
    run_for(world, SETTINGS.cycle_s)
    assert not is_admitting(world)


def test_a_late_witness_verifies_the_store(world):
    world.routers[0].set_paused(True)
    restart_routers(world, [SITE], loses_power=True)
    assert not is_admitting(world)
    world.routers[0].set_paused(False)
    run_for(world, 1)
    assert is_admitting(world)


@pytest.mark.parametrize("offset_s", [-1000.0, -5.0, 5.0, 1000.0])
def test_a_router_that_starts_with_a_wrong_clock_resumes_once_it_is_corrected(world, offset_s):
    restart_routers(world, [SITE], clock_offset_s=offset_s)
    assert not is_admitting(world)
    world.routers[SITE].step_clock(-offset_s)
    run_for(world, 1)
    assert (world.routers[SITE].status.kind, is_admitting(world)) == ("plan", True)


def test_one_neighbour_with_a_wrong_clock_delays_no_restart(world):
    world.routers[0].step_clock(1000.0)
    restart_routers(world, [SITE])
    assert is_admitting(world)


@pytest.mark.parametrize("is_blank", [False, True])
def test_a_clock_before_the_epoch_makes_no_first_start(world, is_blank):
    machine = world.routers[SITE].machine
    world.backups[machine] = world.build_initial_record(machine.node)
    world.start_router = lambda site: world.link_layer.attach_speakers(
        {site: world._create_speaker(site, is_first_start=True)}
    )
    world._check_state = lambda: None  # The router cannot know before a neighbour's first message.
    restart_routers(world, [SITE], is_restored=is_blank, clock_offset_s=-1000.0)
    assert not is_admitting(world)


def test_a_router_that_its_neighbours_verified_forwards_but_abstains(world):
    for loses_power in True, False:
        restart_routers(world, [SITE], loses_power)
        assert is_admitting(world) and world.routers[SITE].status.abstains


def test_a_slice_keeps_its_quorum_when_its_first_router_loses_all_links():
    network = build_contended_network(2, is_saturated=False)
    world = CheckedWorld(*network, SETTINGS, [0], Environment(), build_adversarial_controller)
    world.start_nodes()
    run_for(world, SETTINGS.cycle_s)
    for link in 2, 3:
        world.log_external_fault(FaultKind.LINK_DOWN, link, is_active=True)
        world.link_layer.set_link_failure(link, True)
    run_for(world, 8 * SETTINGS.cycle_s)
    assert [world.routers[site].status.kind for site in (2, 3)] == ["safe", "plan"]
    assert world.routers[3].status.safe_at_s == SETTINGS.get_cycle_start(8 + LEASE_CYCLES)
    world.link_layer.set_link_failure(2, False)
    run_for(world, 5)
    assert world.routers[2].status.kind == "plan"


def test_a_controller_forgets_failures_that_healed_while_all_routers_were_down(world):
    world.start_controller(world.controller.machine)
    for link in 2, 3:
        world.log_external_fault(FaultKind.LINK_DOWN, link, is_active=True)
        world.link_layer.set_link_failure(link, True)
    run_for(world, 3)
    world.link_layer.failed_links.clear()
    restart_routers(world, range(5))
    assert world.run_until_recovered(1) == 1
    assert is_admitting(world)


def test_a_router_with_a_wrong_clock_still_advertises_a_failure(world):
    restart_routers(world, [1], clock_offset_s=-1000.0)
    world.log_external_fault(FaultKind.LINK_DOWN, 0, is_active=True)
    world.link_layer.set_link_failure(0, True)
    run_for(world, 1)
    assert 0 in world.routers[SITE].synchronizer.database.get_link_advertisement(1).down_links
