"""Agents start together while the devices of revoked routers still hold their allowances."""

import random
from functools import partial
from itertools import product

import pytest

from checking.devices import DeviceChecker, SimulatedDevice
from geltrun.model.events import RoutersRevoked
from geltrun.model.node import Role
from tests.controller.scripted_cluster import build_cluster, list_events, run_seconds
from tests.controller.test_revocation import (
    SITES,
    compute_used_share,
    get_link,
    list_kinds,
    set_links_failed,
)

pytestmark = pytest.mark.usefixtures("silence_logging")

HUBS = 0, 1
FAST_S, SLOW_S = 0.01, 1.5


class ScriptedDevices:
    """No call fails, and each router's calls have one duration."""

    def __init__(self, cluster):
        self.cluster, self.generator, self.durations_s = cluster, random.Random(0), {}
        self.devices = {}
        for node, machine in cluster.machines.items():
            if node.role is Role.ROUTER:
                machine.device = self.devices[node.index] = SimulatedDevice(self, machine)
        cluster.first_checks.append(DeviceChecker(self).check_state)

    def draw_outcome(self, device):
        router = next(router for router, each in self.devices.items() if each is device)
        return self.durations_s.get(router, FAST_S), False


def revoke_routers(revoked_routers):
    """Stop their agents. With several, the last one's only neighbour is the one before it."""
    cluster = build_cluster(len(SITES), has_chain=len(revoked_routers) > 1, slices=(0, 1))
    devices = ScriptedDevices(cluster)
    cluster.start_nodes()
    run_seconds(cluster, 5)
    set_links_failed(
        cluster, [get_link(*each) for each in product(revoked_routers[1:], HUBS)], True
    )
    run_seconds(cluster, 5)
    for router in revoked_routers:
        cluster.stop_router(router)
    run_seconds(cluster, 15)
    assert set(list_events(cluster, RoutersRevoked)[-1].sites) == set(revoked_routers)
    assert compute_used_share(cluster, set(SITES) - set(revoked_routers)) == pytest.approx(1)
    return cluster, devices


def start_routers(cluster, delays_s):
    for router in delays_s.keys() & cluster.routers.keys():
        cluster.stop_router(router)
    for router, delay_s in delays_s.items():
        cluster.scheduler.call_later(delay_s, partial(cluster.start_router, router))
    run_seconds(cluster, 40)


@pytest.mark.parametrize("duration_s", [FAST_S, SLOW_S])
@pytest.mark.parametrize("delays_s", [(0, 0), (0.01, 0), (0, 0.7), (0.7, 0), (0, 2.5), (2.5, 0)])
@pytest.mark.parametrize("revoked_routers", [[2], [3, 2]], ids=str)
@pytest.mark.parametrize("restarted_routers", [[0], [0, 1], [0, 1, 4, 5, 6]], ids=str)
def test_a_starting_neighbour_opens_no_link_to_a_revoked_allowance(
    restarted_routers, revoked_routers, delays_s, duration_s
):
    cluster, devices = revoke_routers(revoked_routers)
    devices.durations_s = dict.fromkeys(revoked_routers, duration_s)
    start_routers(
        cluster,
        dict.fromkeys(restarted_routers, delays_s[0]) | dict.fromkeys(revoked_routers, delays_s[1]),
    )
    assert list_kinds(cluster, SITES) == ["plan"] * len(SITES)
    blocked_links = {
        link for each in devices.devices.values() for link in each.installed.state.blocked_links
    }
    assert blocked_links == cluster.link_layer.failed_links


@pytest.mark.parametrize("delay_s", [0, 0.01, 0.7])
def test_a_router_that_stays_down_blocks_no_bundle_between_others(delay_s):
    cluster, devices = revoke_routers([2])
    for hub in HUBS:
        cluster.stop_router(hub)
    cluster.start_router(0)
    cluster.scheduler.call_later(delay_s, partial(cluster.start_router, 1))
    run_seconds(cluster, delay_s + 0.3)
    for hub in HUBS:
        assert devices.devices[hub].installed.state.blocked_links == {get_link(2, hub)}
