"""A revoked router that cannot write resumes its stored plan once the others have made room."""

from dataclasses import replace

import pytest

from geltrun.model.intent import IntentKind
from geltrun.model.messages import Fence
from geltrun.model.settings import LEASE_CYCLES
from tests.controller.scripted_cluster import (
    CONTROLLER,
    LAST_ROUTER,
    restart_controller,
    restart_router_without_store,
    run_cycles,
    run_seconds,
    start_cluster,
    write_intent,
)
from tests.controller.test_generations import fill_disks
from tests.controller.test_revocation import (
    compute_used_share,
    get_link,
    list_kinds,
    require_admission,
    set_links_failed,
)

pytestmark = pytest.mark.usefixtures("silence_logging")

LINK_FROM_3_TO_4 = 9  # in the network with a chain


def revoke_last_router(cluster, outage_s=5, is_cut=False):
    links = [get_link(4, hub) for hub in (0, 1)]
    set_links_failed(cluster, links, True) if is_cut else cluster.stop_router(4)
    cluster.environment.delays_s[LAST_ROUTER] = None
    run_seconds(cluster, outage_s)
    if 4 not in cluster.revoked_sites:
        pytest.fail("router 4 was not revoked")
    fill_disks(cluster, [4])
    del cluster.environment.delays_s[LAST_ROUTER]
    set_links_failed(cluster, links, False) if is_cut else cluster.start_router(4)


@pytest.mark.parametrize("router_count", [3, 5])
@pytest.mark.parametrize("is_cut", [False, True])
@pytest.mark.parametrize(("outage_s", "kind"), [(5, "plan"), (400, "plan"), (1500, "safe")])
def test_router_resumes_and_later_gets_a_plan(outage_s, kind, is_cut, router_count):
    cluster = start_cluster(router_count)
    version = cluster.routers[4].status.version
    revoke_last_router(cluster, outage_s, is_cut)
    run_seconds(cluster, 10)
    assert (cluster.routers[4].status.kind, cluster.routers[4].status.version) == (kind, version)
    require_admission(cluster, [2, 3, 4])
    restart_controller(cluster)
    run_cycles(cluster, LEASE_CYCLES + 1)
    assert list_kinds(cluster, [2, 3, 4]) == ["plan", "plan", "safe"]
    fill_disks(cluster, [])
    run_seconds(cluster, 10)
    assert list_kinds(cluster, [4]) == ["plan"]
    assert compute_used_share(cluster, list(cluster.routers)) == pytest.approx(1)


def test_router_of_a_frozen_slice_resumes():
    cluster = start_cluster()
    write_intent(cluster, IntentKind.FREEZE, 0)
    run_seconds(cluster, 5)
    revoke_last_router(cluster)
    run_seconds(cluster, 10)
    assert list_kinds(cluster, [2, 3, 4]) == ["plan"] * 3


@pytest.mark.parametrize(("outage_s", "kind"), [(5, "plan"), (400, "plan"), (1500, "safe")])
def test_router_resumes_in_a_slice_that_was_frozen_during_its_outage(outage_s, kind):
    cluster = start_cluster()
    cluster.scheduler.call_later(4, lambda: write_intent(cluster, IntentKind.FREEZE, 0))
    revoke_last_router(cluster, outage_s)
    run_seconds(cluster, 10)
    assert list_kinds(cluster, [2, 3, 4]) == ["plan", "plan", kind]
    require_admission(cluster, [2, 3, 4])
    run_cycles(cluster, LEASE_CYCLES + 1)
    fill_disks(cluster, [])
    run_seconds(cluster, 10)
    assert list_kinds(cluster, [2, 3, 4]) == ["plan"] * 3


def test_delayed_resumption_does_not_apply_after_a_restart():
    def record_request(request, sender):
        if isinstance(request, Fence) and request.resumed_boot_nonce is not None:
            requests.append(request)
        receive_request(request, sender)

    cluster, requests = start_cluster(), []
    revoke_last_router(cluster)
    router, controller = cluster.routers[4], cluster.find_controller(CONTROLLER)
    receive_request, router.receive_request = router.receive_request, record_request
    run_seconds(cluster, 10)
    cluster.stop_controller(controller)
    cluster.stop_router(4)
    cluster.start_router(4)
    run_seconds(cluster, 5)
    router = cluster.routers[4]
    fence = replace(requests[-1], previous_election_id=router.status.election_id)
    router.receive_request(fence, controller)
    run_seconds(cluster, 1)
    assert (router.status.election_id, router.status.kind) == (fence.election_id, "empty")
    cluster.start_controller(cluster.machines[CONTROLLER])
    run_seconds(cluster, 10)
    assert list_kinds(cluster, [2, 3, 4]) == ["plan"] * 3


def test_router_without_its_store_does_not_resume():
    cluster = start_cluster()
    revoke_last_router(cluster)
    restart_router_without_store(cluster, 4)
    run_seconds(cluster, 60)
    assert list_kinds(cluster, [2, 3, 4]) == ["plan", "plan", "empty"]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a router that can neither verify its store nor write admits nothing for a lease",
)
def test_router_without_its_store_admits_traffic_on_a_full_disk():
    cluster = start_cluster()
    fill_disks(cluster, [4])
    restart_router_without_store(cluster, 4)
    run_seconds(cluster, 60)
    assert cluster.routers[4].core.admits_traffic


@pytest.mark.parametrize("cycle", range(3))
def test_unsaved_quarantine_releases_no_allowance(cycle):
    """Router 4 cannot verify its store at the first start, but can at the second."""
    cluster = start_cluster(has_chain=True)
    run_cycles(cluster, cycle)  # Each cycle has other allowances.
    cluster.stop_controller(cluster.find_controller(CONTROLLER))
    fill_disks(cluster, [4])
    cluster.stop_router(4)
    cluster.erase_memory(LAST_ROUTER)
    set_links_failed(cluster, links := [get_link(4, 1), LINK_FROM_3_TO_4], True)
    cluster.stop_router(0)
    for site in 0, 4:
        cluster.start_router(site)
    restart_router_without_store(cluster, 2)
    run_seconds(cluster, 5)
    assert list_kinds(cluster, [2, 3, 4]) == ["empty", "plan", "empty"]
    controller = cluster.start_controller(cluster.machines[CONTROLLER])
    run_seconds(cluster, 20)
    cluster.stop_controller(controller)
    cluster.stop_router(4)
    set_links_failed(cluster, links, False)
    cluster.start_router(4)
    run_seconds(cluster, 5)  # The cluster checks the share.
    assert list_kinds(cluster, [4]) == ["plan"]
