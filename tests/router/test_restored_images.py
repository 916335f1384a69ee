"""Disk images that are restored together, on a ring in which most routers have no other witness."""

import copy

import pytest

from geltrun.model.messages import Fence
from geltrun.model.node import NodeId, Role
from geltrun.model.settings import LEASE_CYCLES
from tests.router.test_clocks import SITES, Ring

pytestmark = pytest.mark.usefixtures("silence_logging")


@pytest.fixture
def ring():
    """Each router has acknowledged a plan after its image was taken. The controller is down."""
    ring = Ring()
    ring.images = {site: router.machine.record for site, router in ring.routers.items()}
    ring.memories = {
        site: copy.deepcopy(router.core._recovery) for site, router in ring.routers.items()
    }
    version = ring.routers[0].status.version
    ring.crash_process(ring.controllers[0][0])
    ring.run_for(20)
    assert all(router.status.version > version for router in ring.routers.values())
    ring.controller = ring.controllers[0][0]
    ring.stop_controller(ring.controller)
    return ring


def power_off(ring, sites, restored_sites=()):
    ring.stop_routers(sites)
    for site in sites:
        ring.erase_memory(NodeId(Role.ROUTER, site))
    restore_images(ring, restored_sites)


def restore_images(ring, sites):
    """The machines keep their boot IDs."""
    for site in sites:
        machine = ring.machines[NodeId(Role.ROUTER, site)]
        machine.record = machine.marked_record = ring.images[site]


def list_admitting_sites(ring):
    return sorted(s for s, each in ring.routers.items() if each.core.policies.rate_limit_gbps.any())


@pytest.mark.parametrize("site_count", [3, 6, 9])
@pytest.mark.parametrize("others_reboot", [False, True])
def test_no_router_of_a_restored_region_resumes_its_old_plan(ring, site_count, others_reboot):
    sites = SITES if others_reboot else range(site_count)
    power_off(ring, sites, range(site_count))
    for site in sites:
        ring.start_router(site)
    for _ in range(300):
        ring.run_for(0.01)
        down_links = ring.routers[9].synchronizer.database.link_state.down_links
        is_connected = ring.routers[9].core.admits_traffic and not down_links
        assert not (is_connected and min(list_admitting_sites(ring), default=9) < site_count)
    assert list_admitting_sites(ring) == list(SITES[site_count:])


@pytest.mark.parametrize("site_count", [3, 6])
def test_a_snapshot_that_is_restored_without_a_reboot_resumes_no_old_plan(ring, site_count):
    ring.stop_routers(range(site_count))
    restore_images(ring, range(site_count))
    ring.start_routers(range(site_count))
    assert list_admitting_sites(ring) == list(SITES[site_count:])


def write_fence(ring, site):
    status = ring.routers[site].status
    fence = Fence(status.deployment_id, 0, site, status.election_id + 1, status.election_id)
    ring.routers[site].receive_request(fence, ring.controller)
    ring.run_for(3)
    assert ring.routers[site].status.election_id == fence.election_id


def test_a_restore_stops_no_neighbour_that_heard_the_lost_write_and_a_later_one(ring):
    """Router 5 hears only the first write, and so names that one as lost."""
    power_off(ring, [3])
    ring.start_routers([3])
    write_fence(ring, 4)
    ring.link_layer.set_link_failure(4, True)
    write_fence(ring, 4)
    power_off(ring, [4], [4])
    ring.link_layer.set_link_failure(4, False)
    ring.link_layer.set_link_failure(3, True)
    ring.start_routers([4])
    ring.link_layer.set_link_failure(3, False)
    ring.run_for(3)
    assert list_admitting_sites(ring) == [site for site in SITES if site != 4]


@pytest.mark.parametrize(
    "is_after_writes",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="its store could be from the snapshot"
            ),
        ),
    ],
)
def test_a_restore_stops_no_router_that_has_restarted_before_it(ring, is_after_writes):
    """Router 4 passes on the lost sequence of router 5, which router 3 has never heard."""
    restored_sites = 4, 5
    healthy_sites = [site for site in SITES if site not in restored_sites]
    for step in ("write", "restart") if is_after_writes else ("restart", "write"):
        if step == "write":
            for site in restored_sites:
                write_fence(ring, site)
        else:
            ring.stop_routers(healthy_sites)
            ring.start_routers(healthy_sites)
            ring.run_for(5)
    power_off(ring, restored_sites, restored_sites)
    ring.start_routers(restored_sites)
    assert list_admitting_sites(ring) == healthy_sites


def mark_open_bug(value, reason):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.param(value, marks=mark)


@pytest.mark.parametrize(
    "starts_first", [False, mark_open_bug(True, "the announced write follows their start")]
)
def test_a_region_that_is_restored_in_two_steps_resumes_no_old_plan(ring, starts_first):
    """Routers 1 and 4 are down until the end, so routers 2 and 3 have no witness until then."""
    ring.stop_routers(range(1, 5))
    restore_images(ring, range(1, 5))
    ring.start_routers([2, 3] if starts_first else [])
    ring.run_for(10)
    for site in 0, 5:
        write_fence(ring, site)
    ring.stop_routers([0, 5])
    restore_images(ring, [0, 5])
    ring.start_routers([0, 1, 4, 5] if starts_first else range(6))
    ring.run_for(10)
    assert list_admitting_sites(ring) == [6, 7, 8, 9]


@pytest.mark.parametrize("error_s", [-30.0, 30.0, -1000.0])
def test_a_region_that_is_restored_with_a_wrong_clock_resumes_no_old_plan(ring, error_s):
    ring.stop_routers(range(6))
    restore_images(ring, range(6))
    ring.step_wall_clocks(range(6), error_s)
    ring.start_routers(range(6))
    ring.run_for(10)
    assert list_admitting_sites(ring) == [6, 7, 8, 9]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no witness is outside the region")
def test_a_restored_region_resumes_no_old_plan_if_only_its_interior_has_written(ring):
    ring.run_for(5)
    ring.images = {site: router.machine.record for site, router in ring.routers.items()}
    write_fence(ring, 2)
    power_off(ring, range(1, 4), range(1, 4))
    ring.start_routers(range(1, 4))
    assert 2 not in list_admitting_sites(ring)


def test_restored_routers_that_verified_each_other_stop_when_their_region_connects(ring):
    power_off(ring, range(6), range(6))
    ring.start_routers(range(1, 5))
    assert list_admitting_sites(ring) == [1, 2, 3, 4, 6, 7, 8, 9]
    ring.start_routers([0])
    assert list_admitting_sites(ring) == [6, 7, 8, 9]
    power_off(ring, [2])
    ring.start_routers([2])
    assert list_admitting_sites(ring) == [6, 7, 8, 9]


@pytest.mark.parametrize("has_controller", [False, True])
def test_a_restored_region_admits_traffic_after_a_plan_or_a_lease(ring, has_controller):
    power_off(ring, range(6), range(6))
    ring.start_routers(range(6))
    if has_controller:
        ring.start_controller(ring.controller.machine)
    ring.run_for(5 if has_controller else LEASE_CYCLES * ring.settings.cycle_s)
    assert list_admitting_sites(ring) == list(SITES)


@pytest.mark.parametrize("restored_sites", [[], [4]])
def test_a_power_loss_of_all_routers_resumes_the_plans_of_the_intact_stores(ring, restored_sites):
    power_off(ring, SITES, restored_sites)
    ring.start_routers(SITES)
    assert list_admitting_sites(ring) == [site for site in SITES if site not in restored_sites]


UNWITNESSED_WRITE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="its store may be from the same snapshot"
)


@pytest.mark.parametrize("is_link_down", [False, pytest.param(True, marks=UNWITNESSED_WRITE)])
def test_a_restore_stops_no_neighbour_that_has_rebooted_before_the_lost_write(ring, is_link_down):
    power_off(ring, [3])
    ring.start_routers([3])
    ring.link_layer.set_link_failure(3, is_link_down)
    write_fence(ring, 4)
    power_off(ring, [4], [4])
    ring.start_routers([4])
    ring.link_layer.set_link_failure(3, False)
    ring.run_for(3)
    assert list_admitting_sites(ring) == [site for site in SITES if site != 4]


def test_a_process_that_is_restored_with_its_memory_discards_its_plan(ring):
    ring.link_layer.set_paused(4, True)
    ring.run_for(5)
    ring.routers[4].core._recovery = ring.memories[4]
    ring.routers[4].synchronizer.witnesses.sequence = ring.memories[4].record.sequence
    ring.link_layer.set_paused(4, False)
    ring.run_for(3)
    assert list_admitting_sites(ring) == [site for site in SITES if site != 4]
