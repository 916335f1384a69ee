"""When a site's traffic moves between its routers, its slice lends nothing that they need."""

from dataclasses import replace

import numpy as np
import pytest

from geltrun.model.classes import TrafficClass
from geltrun.model.intent import IntentKind
from geltrun.model.shares import ShareMode, SliceClaims, decode_granted_share
from tests.simulated_sites import SimulatedSites, build_scenario

pytestmark = pytest.mark.usefixtures("silence_logging")

A1, A2, B = range(3)
LINKS = [("a1", "hub", 400), ("a2", "hub", 400), ("b", "hub", 400), ("hub", "d", 100)]


def start_sites(links=LINKS, site_slice=(0, 1, 1, 1)):
    """Site a sends 80 Gbps of interactive traffic, and slice 1 fills the link with bulk."""
    scenario = build_scenario(links, {("a", "d"): 80, ("b", "d"): 100}, 2)
    classes = np.int8([TrafficClass.INTERACTIVE, TrafficClass.BULK])
    traffic = replace(scenario.traffic, traffic_class=classes)
    scenario = replace(scenario, traffic=traffic, history=traffic)
    cluster = SimulatedSites(scenario, ShareMode.DYNAMIC, site_slice=site_slice)
    cluster.run_seconds(12)
    return cluster


def list_admitted_gbps(cluster, routers, duration_s=30):
    """Return one sample per second."""
    return [
        cluster.run_seconds(1)
        or sum(
            cluster.routers[each].core.policies.compute_path_flow(offered_gbps).sum()
            for each, offered_gbps in zip(
                routers, map(cluster.get_offered_rates, routers), strict=True
            )
        )
        for _ in range(duration_s)
    ]


@pytest.mark.parametrize(("failed", "sibling"), [(A2, A1), (A1, A2)], ids=["member", "relay"])
def test_a_slice_keeps_the_share_of_a_failed_router_for_its_sibling(failed, sibling):
    cluster = start_sites()
    cluster.stop_router(failed)
    cluster.run_seconds(3)
    assert min(list_admitted_gbps(cluster, [sibling])) > 79
    cluster.start_router(failed)
    cluster.run_seconds(4)
    assert min(list_admitted_gbps(cluster, [A1, A2])) > 79


def test_a_drain_and_an_undrain_displace_other_slices_only_until_the_traffic_has_moved():
    cluster = start_sites()
    bulk_gbps = min(list_admitted_gbps(cluster, [B], 5))
    for is_set, duration_s in (True, 1), (False, 3):
        cluster.write_flag(IntentKind.ROUTER_DRAIN, A2, is_set, duration_s)
        assert min(list_admitted_gbps(cluster, [B])) > bulk_gbps - 5


def test_a_router_that_fails_with_a_neighbour_is_out_of_service():
    """Its link to router 5 is never advertised as down. Arc 6 is the full one."""
    cluster = start_sites([*LINKS, ("a2", "x", 400), ("x", "hub", 400)], (0, 1, 1, 1, 1))
    for router in A2, 5:
        cluster.stop_router(router)
    cluster.run_seconds(6)
    units = cluster.routers[A1].core.shares.granted_units
    assert decode_granted_share(units, 12)[6] > 0.79


def test_the_return_of_an_idle_sibling_lowers_no_rate_of_the_other():
    """All traffic of site a enters at a1, whichever routers are in service."""

    def record_rates(_, message):
        if isinstance(message, SliceClaims) and message.sender in (A1, A2):
            rates_gbps.append((message.rate_root[:, A1].astype(float) ** 2).sum())
        return (0.0,)

    rates_gbps = []
    cluster = start_sites()
    readings = cluster.share_network.readings
    readings.compute_fraction = lambda router, *_: float(router != A2)
    cluster.run_seconds(30)
    cluster.stop_router(A2)
    cluster.run_seconds(30)
    cluster.environment.draw_share_delays = record_rates
    cluster.start_router(A2)
    cluster.run_seconds(20)
    assert min(rates_gbps) > 72


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="link state alone dates a move")
def test_a_sibling_that_returns_without_a_plan_ends_no_loan_of_the_other():
    cluster = start_sites([LINKS[0], ("a2", "d", 100), *LINKS[2:]])
    cluster.stop_router(A2)
    cluster.run_seconds(30)
    cluster.stop_controllers()
    (previous_gbps,) = list_admitted_gbps(cluster, [A1], 1)
    cluster.start_router(A2)
    cluster.run_seconds(5)
    admitted_gbps = list_admitted_gbps(cluster, [A1], 10)
    if cluster.get_offered_rates(A2).any() or previous_gbps < 79:
        pytest.fail("router a1 does not have and admit all traffic of its site")
    assert min(admitted_gbps) > 79
