import numpy as np
import pytest

from checking.contended_network import build_contended_network
from geltrun.controller.reservations import ReservationTable
from geltrun.model.messages import RouterReply, RouterStatus
from geltrun.model.plan import NO_POLICIES, Allowance, ForwardingKind, Routing
from geltrun.model.settings import ClusterSettings

SETTINGS = ClusterSettings()
ARC = 1  # sites 2 to 6 share 0.9 of it
SAFE_FRACTION = 0.17982  # of each site


@pytest.mark.parametrize(
    ("fractions", "safe_cycles", "expected"),
    [
        pytest.param([0.1, 0.3, 0.0], [5, 5, 5], 0.4, id="the plans hold least"),
        pytest.param([0.1, 0.7, 0.0], [5, 5, 5], 3 * SAFE_FRACTION, id="the safe plans hold least"),
        pytest.param([0.0, 0.45, 0.0], [5, 4, 5], SAFE_FRACTION, id="one lease ends first"),
    ],
)
def test_rebuild_with_missing_routers_grants_the_least_sum_of_any_cycle(
    fractions, safe_cycles, expected
):
    config = build_contended_network(5, is_saturated=True)[1].build_controller_config(0)
    table, now_s = ReservationTable(config, SETTINGS, 0), SETTINGS.get_cycle_start(2) + 10
    for site, fraction, safe_cycle in zip([2, 3, 6], fractions, safe_cycles, strict=True):
        safe_at_s = SETTINGS.get_cycle_start(safe_cycle)
        lease = ForwardingKind.PLAN, table.compute_bridge_time(safe_at_s), safe_at_s
        status = RouterStatus(site, config.deployment_id, 0, 1, 1, *lease, ())
        routing = Routing(NO_POLICIES, Allowance(np.array([ARC]), np.array([fraction])))
        table.record_fenced(RouterReply(1, 0, status, routing=routing), False, now_s)
    table.finish_rebuild({4, 5}, now_s)
    assert table.compute_available_share([4, 5], now_s)[ARC] == pytest.approx(expected)


def test_rebuild_counts_only_the_bridge_of_a_router_whose_clock_failed_after_its_report():
    config = build_contended_network(5, is_saturated=True)[1].build_controller_config(0)
    table, now_s = ReservationTable(config, SETTINGS, 0), SETTINGS.get_cycle_start(5) + 10
    safe_at_s = SETTINGS.get_cycle_start(4)
    lease = ForwardingKind.SAFE, table.compute_bridge_time(safe_at_s), safe_at_s
    status = RouterStatus(2, config.deployment_id, 0, 1, 1, *lease, ())
    routing = Routing(NO_POLICIES, Allowance(np.array([ARC]), np.array([0.6])))
    reply = RouterReply(1, 0, status, routing=routing)
    empty_lease = ForwardingKind.EMPTY, 0.0, SETTINGS.compute_lease_bound(now_s)
    empty_status = RouterStatus(3, config.deployment_id, 0, 1, 0, *empty_lease, ())
    table.record_fenced(RouterReply(1, 0, empty_status), False, now_s)
    table.record_fenced(reply, False, now_s)
    table.record_clock_fault(reply)
    table.finish_rebuild({4, 5, 6}, now_s)
    assert table.compute_available_share([4, 5, 6], now_s)[ARC] == pytest.approx(SAFE_FRACTION)


def test_router_keeps_its_bridge_beside_a_missing_and_an_unresponsive_router():
    """Site 3 has reported a plan above all that is usable while site 6 is missing."""
    config = build_contended_network(5, is_saturated=True)[1].build_controller_config(0)
    table, now_s = ReservationTable(config, SETTINGS, 0), SETTINGS.get_cycle_start(2) + 10
    safe_at_s = SETTINGS.get_cycle_start(5)
    lease = ForwardingKind.PLAN, table.compute_bridge_time(safe_at_s), safe_at_s
    for site, fraction in {2: 0.1, 3: 0.8, 4: 0.0, 5: 0.0}.items():
        status = RouterStatus(site, config.deployment_id, 0, 1, 1, *lease, ())
        routing = Routing(NO_POLICIES, Allowance(np.array([ARC]), np.array([fraction])))
        table.record_fenced(RouterReply(1, 0, status, routing=routing), False, now_s)
    table.finish_rebuild({6}, now_s)
    assert table.compute_available_share([3, 6], now_s)[ARC] == pytest.approx(0.1)


def test_a_partial_grant_has_no_rounding_residue():
    config = build_contended_network(5, is_saturated=True)[1].build_controller_config(0)
    table, now_s = ReservationTable(config, SETTINGS, 0), SETTINGS.get_cycle_start(2) + 10
    safe_at_s = SETTINGS.get_cycle_start(5)
    lease = ForwardingKind.PLAN, table.compute_bridge_time(safe_at_s), safe_at_s
    for site in range(2, 7):
        status = RouterStatus(site, config.deployment_id, 0, 1, 1, *lease, ())
        fraction = (config.share[ARC] - 1e-10) * (site == 3)
        routing = Routing(NO_POLICIES, Allowance(np.array([ARC]), np.array([fraction])))
        table.record_fenced(RouterReply(1, 0, status, routing=routing), False, now_s)
    table.finish_rebuild(set(), now_s)
    own_arc = config.network.topology.find_outgoing_arcs(2)[0]
    for arcs, fractions in ([ARC], [0.5]), ([ARC, own_arc], [0.5, 1e-20]):
        targets = {2: Allowance(np.array(arcs), np.array(fractions))}
        assert not dict(table.grant_allowances(targets, now_s))[2].fraction.any()
