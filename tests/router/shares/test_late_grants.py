"""What a late grant costs, and the work after a fault that would make grants late."""

import numpy as np
import pytest

from geltrun.model.deployment import Network
from geltrun.model.link_state import LinkState
from geltrun.model.settings import ClusterSettings
from geltrun.router.shares.batching import BatchTimer
from geltrun.router.shares.lending import SliceLending
from geltrun.router.shares.timing import ShareTiming
from geltrun.router.shares.view import ShareConfig, build_view
from geltrun.te.shares.bidder import SliceBidder
from geltrun.te.shares.claims import ClaimModel
from tests.router.shares.test_reactions import (
    LOAN_AT_S,
    build_lending,
    provision_ring,
    restart_router,
    start_loan,
)
from tests.router.test_overload import set_overloaded
from tests.topologies import build_topology

TIMING = ShareTiming.from_settings(ClusterSettings())


@pytest.mark.parametrize(
    ("restarted_sites", "stopped_sites"),
    [
        pytest.param([4], [], id="a borrower's router"),
        pytest.param([5], [], id="a lender's router"),
        pytest.param([0, 3, 4], [], id="three routers"),
        pytest.param([4], [0], id="beside a dead router of the slice"),
        pytest.param([4], [5], id="beside a dead router of another slice"),
    ],
)
def test_grants_that_are_4_seconds_late_end_no_loan_of_another_owner(
    restarted_sites, stopped_sites
):
    restart_at_s = LOAN_AT_S + 23
    ring = start_loan(lambda _, each: 0 <= each.sent_at_s - restart_at_s < 4)
    for site in stopped_sites:
        ring.cluster.stop_router(site)
    ring.run_until(restart_at_s)
    for site in restarted_sites:
        restart_router(ring, site)
    for delay_s in range(70):
        ring.run_until(restart_at_s + delay_s)
        assert ring.get_granted_share(2)[4] > 0.8, delay_s
    assert not ring.cluster.routers[1].synchronizer.database.revocations


def test_a_copy_ends_the_floor_on_the_arcs_of_an_owner_that_returns_later():
    ring = start_loan(lambda *_: True)
    expected_share = np.minimum(ring.get_granted_share(3), provision_ring().share[1])
    for time_s, has_failed in (LOAN_AT_S + 8, True), (LOAN_AT_S + 10, False):
        for link in 5, 0:
            ring.cluster.link_layer.set_link_failure(link, has_failed)
        if has_failed:
            restart_router(ring, 3)
        ring.cluster.scheduler.run_until(time_s)  # Router 0 keeps an allowance while cut off.
    assert ring.get_granted_share(3) == pytest.approx(expected_share, abs=1e-4)


def test_a_restart_among_overloaded_routers_revokes_nothing():
    ring = start_loan()
    restart_router(ring, 4)
    set_overloaded(ring, True)
    ring.run_until(LOAN_AT_S + 10)
    assert not ring.cluster.routers[1].synchronizer.database.revocations


def test_only_changed_rates_get_extra_steps_of_the_static_routing(monkeypatch):
    def count_steps(rate_gbps):
        steps = []
        monkeypatch.setattr(SliceBidder, "_update_static_fraction", steps.append)
        lending.bidder.update_static_routing(rate_gbps)
        return len(steps)

    lending, rate_gbps = build_lending()
    assert count_steps(rate_gbps) == 60
    lending.bidder.set_capacity(np.full(12, 50.0), frozenset())
    assert [count_steps(factor * rate_gbps) for factor in (1, 1.01, 2)] == [3, 3, 60]


def test_a_reading_after_a_fault_blocks_a_relay_of_20_sites_for_at_most_12_routings(monkeypatch):
    def compute_claims(*arguments):
        calls.append(arguments)
        return compute_intact(*arguments)

    links = [(site, (site + step) % 20, 100, 5) for site in range(20) for step in (1, 3)]
    network = Network(build_topology(links), 2, np.arange(20, dtype=np.int32) % 2, 4, 8)
    share = np.full((2, 80), 0.5)
    config = ShareConfig(network, 0, 0, share[0], share, share, share[None], np.ones(20, int))
    lending = SliceLending(config, build_view(config, LinkState()), TIMING)
    compute_intact, calls = ClaimModel.compute_claims, []
    monkeypatch.setattr(ClaimModel, "compute_claims", compute_claims)
    rate_gbps, price = np.full((1, 10, 20), 20.0), np.zeros(80)
    lending.set_rates(rate_gbps, price, share[0], 0.0)
    assert len(calls) <= 12
    rate_gbps = rate_gbps / 10
    for _ in range(20):
        lending.bidder.update_static_routing(rate_gbps)
    short_share = 0.96 * lending.bidder.compute_guaranteed_load(rate_gbps, price) / 100
    calls.clear()
    lending.set_rates(rate_gbps, price, short_share, 10.0)
    assert len(calls) <= 12


def test_a_change_of_link_state_does_not_make_a_relay_evaluate_its_rates_again(monkeypatch):
    ring, calls = start_loan(), []
    monkeypatch.setattr(SliceLending, "set_rates", lambda *arguments: calls.append(arguments))
    ring.cluster.link_layer.set_link_failure(4, True)
    ring.run_until(LOAN_AT_S + 0.4)
    assert not calls


@pytest.mark.parametrize("arc_count", [12, 100, 4800])
def test_a_repair_causes_at_most_17_updates_per_second(arc_count):
    timer, update_count = BatchTimer(TIMING, arc_count, 0.0), 0
    for time_s in np.arange(0, 1, 0.001):
        timer.schedule_updates(True, time_s)
        update_count += timer.take_updates(time_s)
    assert update_count <= 17
