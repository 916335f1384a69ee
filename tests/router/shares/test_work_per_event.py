"""An event costs one solve per relay, one transfer, and one cut."""

from collections import Counter

import numpy as np
import pytest

from checking.share_exploration import TIMING
from geltrun.model.link_state import LinkState, LinkStateDatabase
from geltrun.model.messages import LinkAdvertisement
from geltrun.model.shares import MemberReport, PackedArray, RelayUpdate, SliceClaims
from geltrun.router.shares.bids import MAX_QUIET_TIME_S
from geltrun.router.shares.cuts import RANK_DELAY_S, CutHistory
from geltrun.router.shares.flooded import FloodedValues
from geltrun.router.shares.floor import OVERLOAD_FACTOR
from geltrun.router.shares.link_reports import LinkReports
from geltrun.router.shares.owner import ShareOwner
from geltrun.router.shares.relay_tables import RelayTables
from geltrun.router.shares.timing import DETECTION_BOUND_S
from geltrun.router.shares.view import ShareConfig, build_view
from geltrun.te.shares.allocation import ShareAllocator
from geltrun.te.shares.bidder import SliceBidder
from tests.router.shares.test_reactions import (
    LOAN_AT_S,
    STEP_AT_S,
    TOPOLOGY,
    Ring,
    build_traffic,
    provision_ring,
    restart_router,
    start_loan,
)
from tests.router.shares.test_solver_process import build_job


@pytest.fixture
def solve_counts(monkeypatch):
    def count_solve(bidder, *arguments):
        counts[bidder.config.slice_index] += 1
        return solve_network(bidder, *arguments)

    solve_network, counts = SliceBidder._solve_network, Counter()
    monkeypatch.setattr(SliceBidder, "_solve_network", count_solve)
    return counts


def list_granted_units(ring, router, end_s):
    """Return each value that the router's shares have until ``end_s``."""

    def record_units():
        if (granted_units := ring.cluster.routers[router].core.shares.granted_units) != units[-1]:
            units.append(granted_units)

    units = [ring.cluster.routers[router].core.shares.granted_units]
    ring.cluster.scheduler.run_until(end_s, record_units)
    return units


def test_a_link_is_disputed_until_its_other_end_reports_it_or_is_unreachable():
    database = LinkStateDatabase(TOPOLOGY)
    reports = LinkReports(database, 0)
    for origin, down_links, expected in [
        (0, (0,), {0}),
        (1, (0,), set()),
        (0, (), {0}),
        (1, (), set()),
        (2, (2,), {2}),  # Router 3 has stopped.
        (4, (3,), set()),
    ]:
        database.merge_advertisements([LinkAdvertisement(origin, database.version + 1, down_links)])
        assert reports.find_disputed_links() == expected


@pytest.mark.parametrize("dispute_s", [0.5, np.inf])
def test_a_relay_awaits_the_second_report_of_a_failure_for_a_limited_time(
    monkeypatch, solve_counts, dispute_s
):
    def find_disputed_links(_):
        return frozenset({4} if ring.cluster.scheduler.now_s < LOAN_AT_S + dispute_s else ())

    ring, end_s = start_loan(), LOAN_AT_S + min(dispute_s, MAX_QUIET_TIME_S)
    solve_counts.clear()
    monkeypatch.setattr(LinkReports, "find_disputed_links", find_disputed_links)
    ring.cluster.link_layer.set_link_failure(4, True)
    ring.run_until(end_s)
    assert not solve_counts
    for router in ring.cluster.routers.values():  # as the second report would
        router.run_step(lambda _: None)
    ring.run_until(end_s + 0.5)
    assert solve_counts == {0: 1, 1: 1}


def test_a_heal_restores_the_earlier_shares():
    ring = start_loan()
    ring.cluster.link_layer.set_link_failure(2, True)
    earlier_units, *_, outage_units = list_granted_units(ring, 2, LOAN_AT_S + 10)
    ring.cluster.link_layer.set_link_failure(2, False)
    assert list_granted_units(ring, 2, LOAN_AT_S + 15)[-1] == earlier_units != outage_units


def test_the_bid_from_before_an_outage_needs_no_solve_even_after_a_partial_return(solve_counts):
    def compute_bid(time_s, down_links):
        traffic = job.traffic._replace(capacity_gbps=TOPOLOGY.compute_arc_capacity(down_links))
        return bidder.compute_bid(job._replace(time_s=time_s, traffic=traffic, is_requested=True))

    job = build_job(1.0)
    allocator = ShareAllocator(job.config.network, job.config.provisioned_share)
    bidder = SliceBidder(job.config, allocator)
    earlier_bid = compute_bid(0.0, []).bid
    for time_s, down_links in (1.0, [2]), (2.0, [2, 4]), (100.0, [4]):
        compute_bid(time_s, down_links)
    assert np.array_equal(compute_bid(101.0, []).bid, earlier_bid)
    assert solve_counts == {0: 4}


def test_a_heal_after_a_change_of_traffic_gets_a_new_solve(solve_counts):
    ring = Ring()
    ring.run_until(STEP_AT_S - 10)
    ring.cluster.link_layer.set_link_failure(2, True)
    ring.run_until(STEP_AT_S + 33)
    solve_counts.clear()
    ring.cluster.link_layer.set_link_failure(2, False)
    ring.run_until(STEP_AT_S + 36)
    assert solve_counts == {0: 1, 1: 1}
    assert ring.get_granted_share(2)[4] > 0.8


@pytest.mark.parametrize("slow_slice", [0, 1])
def test_one_slow_relay_does_not_split_a_transfer(slow_slice):
    ring = Ring()
    ring.run_until(STEP_AT_S)
    ring.draw_bid_duration = lambda router: 1.0 * (router % 2 == slow_slice)
    assert len(list_granted_units(ring, 2, STEP_AT_S + 9)) <= 1 + 2
    assert ring.get_granted_share(2)[4] > 0.8


def test_a_cut_that_isolates_no_whole_slice_needs_no_reply_to_an_update():
    def count_update(receiver, message):
        counts[receiver] += isinstance(message, RelayUpdate) and message.needs_reply
        return (0.0,)

    ring, counts = Ring(traffic=build_traffic([[5, 5]] * 10)), Counter()
    ring.run_until(34)
    ring.draw_share_delays = count_update
    ring.cluster.stop_router(5)
    ring.run_until(39)
    assert ring.cluster.routers[0].sequencer.share_agent._view.is_isolated[5]
    assert not counts.total()


def build_config(router):
    return ShareConfig.from_config(provision_ring().build_router_config(router), ())


def update_cuts(cuts, router, down_links, now_s):
    view = build_view(build_config(router), LinkState(frozenset(down_links)))
    cuts.update_cuts(TOPOLOGY, view, {}, now_s)
    return view.ranking.tolist().index(router)


def test_a_later_writer_of_a_cut_counts_its_delay_from_the_last_failure():
    cuts = CutHistory(3, FloodedValues(3), 1.0)
    update_cuts(cuts, 3, [5, 0], 0.0)
    rank = update_cuts(cuts, 3, [5, 0, 1], 30.0)
    assert rank > 0
    assert cuts.write_at_s == pytest.approx(30.0 + RANK_DELAY_S * np.log2(1 + rank))


def test_an_overloaded_minority_writes_its_cut_later():
    cuts = CutHistory(0, FloodedValues(0), 1.0)
    assert update_cuts(cuts, 0, [5, 1], 0.0) == 0
    for is_overloaded, factor in (True, OVERLOAD_FACTOR), (False, 1):
        cuts.set_overloaded(is_overloaded)
        assert cuts.write_at_s == factor * DETECTION_BOUND_S


def test_a_recall_causes_no_update_until_every_slice_can_acknowledge_it():
    def list_receivers(view):
        return [router for router, _ in tables.build_updates(view, None, 9.0)]

    config = build_config(0)
    tables, view = RelayTables(config), build_view(config, LinkState())
    owner = ShareOwner(config, TIMING, 8.0, is_first_start=False)
    for _ in range(2):
        list_receivers(view)
    owner.issue_grant(view, -np.inf, 9.0)
    acknowledged_s = PackedArray.from_array(np.full((2, 6), -np.inf))
    report = MemberReport(0, 9.0, None, owner.build_grants(0), acknowledged_s, True)
    tables.merge_member_report(report, np.inf)
    assert not list_receivers(build_view(config, LinkState(frozenset({4, 5}))))
    assert list_receivers(view) == [0, 2, 4]


def test_a_relay_that_has_already_reported_publishes_in_the_same_round():
    def draw_delays(receiver, message):
        if isinstance(message, RelayUpdate) and receiver == 2:
            values.add((message.claim.tobytes(), message.acknowledgments.share_units.tobytes()))
        return (0.1 * (isinstance(message, SliceClaims) and message.sender % 2 == 1),)

    def start_rounds():
        for router in ring.cluster.routers.values():
            if relay := router.sequencer.share_agent._relay:
                relay._rounds.record_news(ring.cluster.scheduler.now_s)

    ring, values = Ring(), set()
    ring.run_until(STEP_AT_S - 10)
    ring.draw_share_delays = draw_delays
    ring.run_until(STEP_AT_S + 1)
    ring.cluster.scheduler.run_until(STEP_AT_S + 2.5, start_rounds)
    # No retained share has changed without the claims.
    assert len(values) == len({claim for claim, _ in values}) > 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the relay lacks that router's rates")
def test_a_router_that_returns_to_a_new_relay_without_a_reading_ends_no_loan(monkeypatch):
    ring = start_loan()
    ring.cluster.stop_router(5)
    for time_s, router in (120, 1), (125, 3):
        ring.cluster.scheduler.run_until(time_s)
        restart_router(ring, router)
    ring.cluster.scheduler.run_until(202)
    if ring.get_granted_share(2)[4] < 0.8:
        pytest.fail("slice 0 has no loan before the return")
    with monkeypatch.context() as patch:
        patch.setattr(
            ring.cluster.share_network.readings, "read_site", lambda *_: np.full(6, np.nan)
        )
        ring.cluster.start_router(5)
    ring.cluster.scheduler.run_until(207)
    assert ring.get_granted_share(2)[4] > 0.8


def test_a_new_relay_sends_no_rates_before_a_distant_member_has_connected():
    """Router 2 succeeds router 0, and the stream of router 4 takes 1.5 s to open."""

    def draw_share_delays(receiver, message):
        if (message.sender, receiver) == (4, 2):
            first_times_s.setdefault("report", scheduler.now_s + 1.5)
            return (max(first_times_s["report"] - scheduler.now_s, 0.0),)
        if isinstance(message, SliceClaims) and message.sender == 2:
            first_times_s.setdefault("claims", scheduler.now_s)
        return (0.0,)

    ring, first_times_s = start_loan(), {}
    ring.draw_share_delays, scheduler = draw_share_delays, ring.cluster.scheduler
    ring.cluster.stop_router(0)
    scheduler.run_until(LOAN_AT_S + 20)
    assert first_times_s["report"] <= first_times_s["claims"]
