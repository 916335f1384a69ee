"""Router 2 of the contended network restarts in cycle 1, when its controller is down."""

from dataclasses import replace

import pytest

from checking.contended_network import build_adversarial_controller, build_contended_network
from checking.fuzzing import SETTINGS
from checking.invariants import CheckedCluster
from geltrun.lab.simulation.environment import Environment
from geltrun.model.clock import PeerClocks
from geltrun.model.messages import Fence, LinkStateUpdate
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import FaultKind
from geltrun.model.settings import LEASE_CYCLES
from geltrun.model.write_marker import WriteMarker
from geltrun.router.core import Router, build_initial_record
from geltrun.router.lease import RouterRecord
from geltrun.router.recovery import Recovery

SITE, HUBS = 2, (0, 1)

pytestmark = pytest.mark.usefixtures("silence_logging")


@pytest.fixture
def cluster():
    network = build_contended_network(3, is_saturated=False)
    cluster = CheckedCluster(
        *network, SETTINGS, [0, 1], Environment(), build_adversarial_controller
    )
    cluster.start_nodes()
    run_for(cluster, 10)
    cluster.backups = {machine: machine.record for machine in cluster.machines.values()}
    run_for(cluster, SETTINGS.cycle_s)
    cluster.controller = cluster.controllers[0][0]
    cluster.stop_controller(cluster.controller)
    return cluster


def run_for(cluster, duration_s):
    cluster.run_until(cluster.scheduler.now_s + duration_s)


def restart_routers(cluster, sites, loses_power=False, is_restored=False, clock_offset_s=0.0):
    cluster.environment.draw_power_loss = lambda _: loses_power
    cluster.environment.draw_clock_offset = lambda _: clock_offset_s
    cluster.environment.draw_surviving_record = lambda m: (
        cluster.backups[m] if is_restored else m.record
    )
    for site in sites:
        cluster.crash_process(cluster.routers[site])
    run_for(cluster, 3)


def is_admitting(cluster):
    return cluster.routers[SITE].core.policies.rate_limit_gbps.any()


def test_processes_that_restart_together_resume_their_plans(cluster):
    restart_routers(cluster, range(5))
    assert is_admitting(cluster)


@pytest.mark.parametrize("down_sites", [[], [0], [1, 3]])
def test_routers_that_reboot_together_resume_their_plans_and_votes(cluster, down_sites):
    for site in down_sites:
        cluster.stop_router(site)
    restart_routers(cluster, list(cluster.routers), loses_power=True)
    assert (cluster.routers[SITE].status.kind, is_admitting(cluster)) == ("plan", True)


def test_repeated_reboots_do_not_count_as_link_flaps(cluster):
    for _ in range(6):
        cluster.crash_process(cluster.routers[SITE], delay_s=1.0)
        run_for(cluster, 1.3)
        assert is_admitting(cluster)


@pytest.mark.parametrize("down_site", HUBS)
def test_either_witness_exposes_a_restored_disk_image(cluster, down_site):
    cluster.stop_router(down_site)
    machine = cluster.routers[SITE].machine
    machine.marked_record = cluster.backups[machine]
    restart_routers(cluster, [SITE], loses_power=True, is_restored=True)
    assert (cluster.routers[SITE].status.version, is_admitting(cluster)) == (0, False)


@pytest.mark.parametrize("loses_power", [False, True])
def test_a_router_restored_with_its_witnesses_keeps_its_plan_and_admits_nothing(
    cluster, loses_power
):
    restart_routers(cluster, [SITE, *HUBS], loses_power, is_restored=True)
    for _ in range(2):
        router = cluster.routers[SITE]
        assert router.status.version > 0 and router.core.policies.paths.path_count > 0
        assert (router.status.kind, is_admitting(cluster)) == ("empty", False)
        restart_routers(cluster, [SITE], loses_power)


def test_an_unverified_router_falls_back_once_every_lease_has_ended(cluster):
    restart_routers(cluster, [SITE, *HUBS], is_restored=True)
    run_for(cluster, LEASE_CYCLES * SETTINGS.cycle_s)
    assert (cluster.routers[SITE].status.kind, is_admitting(cluster)) == ("safe", True)


def test_a_controller_restores_service_at_once_after_a_power_loss_of_all_routers(cluster):
    restart_routers(cluster, range(5), loses_power=True)
    cluster.start_controller(cluster.controller.machine)
    run_for(cluster, 2)
    assert (cluster.routers[SITE].status.kind, is_admitting(cluster)) == ("plan", True)


def test_unverified_routers_form_no_majority(cluster):
    restart_routers(cluster, [SITE, 3, *HUBS], is_restored=True)
    unreachable = cluster.routers[4].machine
    cluster.environment.draw_message_delays = lambda *ends: () if unreachable in ends else (0.0,)
    cluster.start_controller(cluster.controller.machine)
    run_for(cluster, SETTINGS.cycle_s)
    assert not is_admitting(cluster)


def test_a_late_witness_verifies_the_store(cluster):
    for site in 2, 3:
        cluster.routers[site].set_paused(True)
    cluster.stop_controller(cluster.controllers[1][0])
    for site in 1, 4:
        cluster.routers[site].synchronizer.witnesses.heard_sequences.clear()
    restart_routers(cluster, [0], loses_power=True)
    assert not cluster.routers[0].core.policies.rate_limit_gbps.any()
    cluster.routers[2].set_paused(False)
    run_for(cluster, 1)
    assert cluster.routers[0].core.policies.rate_limit_gbps.any()


@pytest.mark.parametrize("sites", [[SITE], [SITE, 0], [SITE, *HUBS]])
@pytest.mark.parametrize("offset_s", [-1000.0, -1.5, 1.5, 5.0, 1000.0])
def test_routers_that_start_with_a_wrong_clock_take_the_time_of_the_others(
    cluster, sites, offset_s
):
    restart_routers(cluster, sites, clock_offset_s=offset_s)
    assert (cluster.routers[SITE].status.kind, is_admitting(cluster)) == ("plan", True)
    for router in cluster.routers.values():
        assert router.read_clock() == pytest.approx(cluster.scheduler.now_s, abs=0.1)


@pytest.mark.parametrize("stop_s", [1.5, 8.0])
def test_a_router_whose_boot_clock_has_stopped_takes_the_time_of_the_others(cluster, stop_s):
    router, nonce = cluster.routers[0], cluster.routers[0].status.boot_nonce
    cluster.start_controller(cluster.controller.machine)
    router.clock.correct_offset(-stop_s)
    run_for(cluster, SETTINGS.cycle_s)
    assert router.read_clock() == pytest.approx(cluster.scheduler.now_s, abs=0.1)
    assert (router.status.boot_nonce != nonce) == (stop_s > 2 * SETTINGS.clock_error_s)
    assert router.core.admits_traffic


def test_a_router_whose_boot_clock_has_stopped_gives_no_starting_neighbour_its_time(cluster):
    run_for(cluster, 1)
    for site in HUBS:
        cluster.stop_router(site)
    cluster.routers[SITE].clock.correct_offset(-8.0)
    restart_routers(cluster, [3, 4])
    for site in HUBS:
        cluster.start_router(site)
    run_for(cluster, 4)
    for router in cluster.routers.values():
        assert router.read_clock() == pytest.approx(cluster.scheduler.now_s, abs=0.1)
        assert router.core.admits_traffic


@pytest.mark.parametrize("offset_s", [-1.7, 1.7])
def test_a_small_error_that_one_neighbour_could_not_correct_does_not_spread(cluster, offset_s):
    for site in range(5):
        cluster.stop_router(site)
    for site in 0, SITE, 3, 4, 1:
        cluster.environment.draw_clock_offset = lambda node: offset_s * (node.index == 0)
        cluster.start_router(site)
        run_for(cluster, 3)
    for router in cluster.routers.values():
        assert router.read_clock() == pytest.approx(cluster.scheduler.now_s, abs=0.1)
        assert router.core.admits_traffic


def test_one_neighbour_with_a_wrong_clock_delays_no_restart(cluster):
    cluster.routers[3].clock.correct_offset(-8.0)
    restart_routers(cluster, [0])
    assert cluster.routers[0].core.policies.rate_limit_gbps.any()
    assert cluster.routers[0].read_clock() == pytest.approx(cluster.scheduler.now_s, abs=0.1)


@pytest.mark.parametrize("is_blank", [False, True])
def test_a_clock_before_the_epoch_makes_no_first_start(cluster, is_blank):
    machine = cluster.routers[SITE].machine
    cluster.backups[machine] = cluster.build_initial_record(machine.node)
    cluster.start_router = lambda site: cluster.link_layer.attach_speakers(
        {site: cluster._create_speaker(site, is_first_start=True)}
    )
    cluster._check_state = lambda: (
        None
    )  # The router cannot know before a neighbour's first message.
    restart_routers(cluster, [SITE], is_restored=is_blank, clock_offset_s=-1000.0)
    assert is_admitting(cluster) != is_blank


def test_a_slice_keeps_its_quorum_when_its_first_router_loses_all_links():
    network = build_contended_network(2, is_saturated=False)
    cluster = CheckedCluster(*network, SETTINGS, [0], Environment(), build_adversarial_controller)
    cluster.start_nodes()
    run_for(cluster, SETTINGS.cycle_s)
    for link in 2, 3:
        cluster.log_external_fault(FaultKind.LINK_DOWN, link, is_active=True)
        cluster.link_layer.set_link_failure(link, True)
    run_for(cluster, 8 * SETTINGS.cycle_s)
    assert [cluster.routers[site].status.kind for site in (2, 3)] == ["safe", "plan"]
    assert not cluster.routers[2].core.policies.rate_limit_gbps.any()
    assert cluster.routers[3].status.safe_at_s == SETTINGS.get_cycle_start(8 + LEASE_CYCLES)
    cluster.link_layer.set_link_failure(2, False)
    run_for(cluster, 5)
    assert cluster.routers[2].status.kind == "plan"


def test_a_controller_forgets_failures_that_healed_while_all_routers_were_down(cluster):
    cluster.start_controller(cluster.controller.machine)
    for link in 2, 3:
        cluster.log_external_fault(FaultKind.LINK_DOWN, link, is_active=True)
        cluster.link_layer.set_link_failure(link, True)
    run_for(cluster, 3)
    cluster.link_layer.failed_links.clear()
    restart_routers(cluster, range(5))
    assert cluster.run_until_recovered(1) == 1
    assert is_admitting(cluster)


def test_a_router_with_an_unchecked_clock_still_advertises_a_failure(cluster, monkeypatch):
    monkeypatch.setattr(PeerClocks, "record_response", lambda *_: False)
    restart_routers(cluster, [1], clock_offset_s=-1000.0)
    cluster.log_external_fault(FaultKind.LINK_DOWN, 0, is_active=True)
    cluster.link_layer.set_link_failure(0, True)
    run_for(cluster, 1)
    assert 0 in cluster.routers[SITE].synchronizer.database.get_link_advertisement(1).down_links


def test_a_clock_correction_does_not_make_a_later_start_discard_an_intact_store():
    recovery = Recovery(SITE, SETTINGS, None, WriteMarker.INVALID, 10.0)
    recovery.finish_write(recovery.begin_write(recovery.record, 0, 11.0))
    recovery.start_quarantine(20.0)
    restarted = Recovery(SITE, SETTINGS, recovery.saved_record, WriteMarker.EARLIER_BOOT, 21.0)
    assert not restarted.is_rolled_back(recovery.record.sequence, 21.0)


@pytest.mark.parametrize("is_blank", [False, True])
def test_a_restart_does_not_repeat_a_quarantine_that_has_ended(cluster, is_blank):
    cluster.stop_controller(cluster.controllers[1][0])
    if is_blank:
        cluster.backups[cluster.routers[SITE].machine] = None
    restart_routers(cluster, range(5), is_restored=True)
    run_for(cluster, LEASE_CYCLES * SETTINGS.cycle_s)
    restart_routers(cluster, [SITE])
    assert (cluster.routers[SITE].status.kind, is_admitting(cluster)) == ("safe", True)


def test_rebooted_witnesses_without_a_controller_expose_a_restored_disk_image(cluster):
    cluster.stop_controller(cluster.controllers[1][0])
    machine = cluster.routers[SITE].machine
    image = machine.record
    controller = cluster.start_controller(cluster.controller.machine)
    run_for(cluster, 5)
    cluster.stop_controller(controller)
    cluster.stop_router(SITE)
    restart_routers(cluster, HUBS, loses_power=True)
    cluster.log_external_fault(FaultKind.ROUTER_DISK_LOSS, SITE, is_active=True)
    machine.record, machine.marked_record, machine.has_rebooted = image, image, True
    cluster.start_router(SITE)
    run_for(cluster, 3)
    assert (cluster.routers[SITE].status.version, is_admitting(cluster)) == (0, False)


def test_a_rebooted_router_does_not_wait_for_the_neighbours_of_retired_bundles():
    config = build_contended_network(3, is_saturated=False)[1].build_router_config(0)
    topology = config.network.topology
    capacity_gbps = topology.link_capacity_gbps * (topology.link_source <= 2)
    network = replace(config.network, topology=replace(topology, link_capacity_gbps=capacity_gbps))
    arguments = replace(config, network=network), SETTINGS, build_initial_record(config), [].append
    router = Router(*arguments, 100.0, 1, marker=WriteMarker.EARLIER_BOOT)
    router.receive_response(1, LinkStateUpdate(clock_s=100.0), 0.01, 100.0)
    router.advance(102.0)
    assert router.admits_traffic


def test_a_disk_image_that_is_restored_with_its_witnesses_admits_nothing(cluster):
    for site in SITE, *HUBS:
        machine = cluster.routers[site].machine
        machine.marked_record = cluster.backups[machine]
    restart_routers(cluster, [SITE, *HUBS], loses_power=True, is_restored=True)
    assert not is_admitting(cluster)


def reboot_hub_beside_silent_neighbours(cluster, image=None):
    """Hub 0 keeps only router 4, its farthest neighbour and so no witness of its writes."""
    cluster.stop_controller(cluster.controllers[1][0])
    for site in 1, 2, 3:
        cluster.stop_router(site)
    if image:
        machine = cluster.routers[0].machine
        machine.marked_record = cluster.backups[machine] = image
    restart_routers(cluster, [0, 4] if image is None else [0], True, is_restored=bool(image))
    return cluster.routers[0].core


def test_a_router_that_reboots_beside_two_silent_neighbours_resumes_its_plan(cluster):
    for site in 2, 3:
        cluster.routers[site].set_paused(True)
    cluster.stop_controller(cluster.controllers[1][0])
    restart_routers(cluster, [0], loses_power=True)
    run_for(cluster, 10)
    assert cluster.routers[0].core.policies.rate_limit_gbps.any()


def test_a_rebooted_neighbour_that_was_no_witness_verifies_the_store(cluster):
    assert reboot_hub_beside_silent_neighbours(cluster).admits_traffic


def test_a_common_power_loss_right_after_a_write_causes_no_quarantine(cluster):
    version = cluster.routers[0].status.version
    while cluster.routers[0].status.version == version:
        run_for(cluster, 0.1)
    assert reboot_hub_beside_silent_neighbours(cluster).admits_traffic


def test_a_neighbour_that_missed_a_whole_rollout_verifies_no_store(cluster):
    cluster.stop_router(4)
    run_for(cluster, 2 * SETTINGS.cycle_s)
    cluster.stop_controller(cluster.controllers[1][0])
    for site in range(4):
        cluster.stop_router(site)
    cluster.erase_memory(NodeId(Role.ROUTER, 0))
    for site in 0, 4:
        cluster.start_router(site)
    run_for(cluster, 10)
    assert cluster.routers[0].status.kind == "empty"


def test_a_neighbour_that_was_no_witness_exposes_a_restored_disk_image(cluster):
    image = cluster.routers[0].machine.record
    run_for(cluster, SETTINGS.cycle_s)
    core = reboot_hub_beside_silent_neighbours(cluster, image)
    assert (core.get_status().version, core.admits_traffic) == (0, False)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a rebooted router admits nothing if only silent neighbours remember its last write",
)
def test_a_router_that_reboots_beside_a_neighbour_with_an_empty_disk_resumes_its_plan(cluster):
    cluster.stop_controller(cluster.controllers[1][0])
    for site in range(5):
        cluster.stop_router(site)
        cluster.erase_memory(NodeId(Role.ROUTER, site))
    cluster.log_external_fault(FaultKind.ROUTER_DISK_LOSS, 4, is_active=True)
    cluster.machines[NodeId(Role.ROUTER, 4)].record = None
    for site in 0, 4:
        cluster.start_router(site)
    run_for(cluster, 10)
    assert cluster.routers[0].core.admits_traffic


def test_a_late_response_does_not_undo_a_volatile_fence():
    settled = RouterRecord(SITE, sequence=1 << 40)
    recovery = Recovery(SITE, SETTINGS, settled, WriteMarker.EARLIER_BOOT, 100.0)
    recovery.start_quarantine(100.0)
    fence = Fence("", 0, SITE, election_id=7)
    recovery.begin_write(recovery.record.apply_fence(fence), 0, 100.0)
    recovery.record = recovery.record.apply_fence(fence)
    topology = build_contended_network(3, is_saturated=False)[0].topology
    for hub in HUBS:
        recovery.record_response(hub, settled.sequence, topology)
    assert recovery.record.election_id == 7
