import numpy as np
import pytest

from geltrun.model.deployment import Network
from geltrun.model.traffic import Demands
from geltrun.te.shares.bid_filter import BidFilter
from geltrun.te.shares.bidder import SliceBidder
from geltrun.te.shares.claims import ClaimModel
from geltrun.te.shares.division import divide_arcs
from geltrun.te.shares.prices import Prices
from geltrun.te.shares.reserve import LoadReserve
from geltrun.te.shares.settled import SharePredictor
from tests.topologies import build_topology

# Arc 0 leads from site 0 to site 1, and arcs 2 and 4 around it.
TRIANGLE = build_topology([(0, 1, 100, 10), (0, 2, 100, 10), (2, 1, 100, 10)])
EVEN_SHARE = np.full((2, 1), 0.5)


def compute_claims(model, rate_gbps, price):
    return model.compute_claims(rate_gbps, price, 0 * rate_gbps)[0]


def settle_claims(topology, rate_gbps, round_count=200):
    """Return the claims of two slices that each send ``rate_gbps[class, site]`` from site 0."""
    model, prices = ClaimModel(topology, [0]), Prices(topology.arc_count)
    rate_gbps = np.array(rate_gbps, float)[:, None]
    for _ in range(round_count):
        claim_gbps = compute_claims(model, rate_gbps, prices.price)
        bid_gbps = np.vstack([claim_gbps, 0 * prices.price])[:, None].repeat(2, axis=1)
        prices.update(bid_gbps, topology.compute_arc_capacity())
    return 2 * claim_gbps


@pytest.mark.parametrize("seed", range(5))
def test_claims_conserve_flow_at_every_site(seed):
    rng = np.random.default_rng(seed)
    ends = [(site, (site + 1) % 20) for site in range(20)] + rng.integers(20, size=(40, 2)).tolist()
    topology = build_topology([(*end, rng.uniform(10, 400), rng.uniform(0, 30)) for end in ends])
    rate_gbps = rng.uniform(0, 5, (1, 2, 20))
    price = rng.uniform(0, 3, topology.arc_count)
    (claim_gbps,) = compute_claims(ClaimModel(topology, [3, 7]), rate_gbps, price)
    net_gbps = np.bincount(topology.arc_head, claim_gbps) - np.bincount(
        topology.arc_tail, claim_gbps
    )
    expected_gbps = rate_gbps[0].sum(axis=0)
    expected_gbps[[3, 7]] -= rate_gbps[0].sum(axis=1)
    assert net_gbps == pytest.approx(expected_gbps, abs=0.02)


def test_claims_avoid_a_failed_arc_and_transit_no_drained_site():
    model, rate_gbps = ClaimModel(TRIANGLE, [0]), np.array([[[0.0, 10.0, 4.0]]])
    model.set_capacity(TRIANGLE.compute_arc_capacity([0]))
    assert compute_claims(model, rate_gbps, np.zeros(6))[0, ::2] == pytest.approx([0, 14, 10])
    model.set_capacity(TRIANGLE.compute_arc_capacity([0]), frozenset({2}))
    assert compute_claims(model, rate_gbps, np.zeros(6))[0, ::2] == pytest.approx([0, 4, 0])


def test_prices_move_only_the_excess_to_a_detour():
    assert settle_claims(TRIANGLE, [[0, 75, 0]])[0, ::2] == pytest.approx([99, 51, 51], abs=0.1)


def test_prices_move_bulk_traffic_before_interactive_traffic():
    claim_gbps = settle_claims(TRIANGLE, [[0, 30, 0], [0, 0, 0], [0, 45, 0]])
    assert claim_gbps[:, 0] == pytest.approx([60, 0, 39], abs=0.5)


def test_interactive_traffic_claims_a_slow_detour_for_its_excess():
    topology = build_topology([(0, 1, 100, 10), (0, 2, 100, 40), (2, 1, 100, 40)])
    claim_gbps = settle_claims(topology, [[0, 75, 0], [0, 0, 0], [0, 0, 0]], 400)
    assert claim_gbps[0, ::2] == pytest.approx([99, 51, 51], abs=0.5)


def test_prices_have_not_converged_while_an_expensive_arc_is_idle():
    prices, bid_gbps = Prices(2), np.array([[[0.0, 50.0]]] * 2)
    prices.price = np.array([20.0, 0.0])
    assert prices.update(bid_gbps, np.full(2, 100.0)) > 1


def test_prices_converge_on_long_paths_of_penalized_arcs():
    ring = build_topology([(site, (site + 1) % 8, 100, 10 + site / 4) for site in range(8)])
    rate_gbps = 70 * np.eye(8)[[4]]
    assert settle_claims(ring, rate_gbps, 100) == pytest.approx(
        settle_claims(ring, rate_gbps, 101), abs=0.1
    )


@pytest.mark.parametrize(
    ("claim", "expected"),
    [
        ([[0.1, 0.2]], [0.5, 0.5]),  # the provisioned shares cover both
        ([[0.6, 0.0]], [0.84, 0.16]),  # the claim with its headroom
        ([[2.0, 0.0]], [0.95, 0.05]),  # the floor stays
        ([[0.0, 0.8], [0.0, 0.0], [1.0, 0.0]], [0.16, 0.84]),  # interactive before another's bulk
    ],
)
def test_an_arc_is_divided_by_floor_class_headroom_and_provisioned_share(claim, expected):
    share = divide_arcs(np.array(claim)[..., None], EVEN_SHARE / 10, EVEN_SHARE)
    assert share.ravel() == pytest.approx(expected)
    assert share.sum() <= 1


@pytest.mark.parametrize(("claim", "expected"), [(0.8, 0.05), (0.97, 0.03), (2.0, 0.015)])
def test_an_idle_slice_keeps_a_tenth_of_its_share_unless_claims_need_it(claim, expected):
    share = divide_arcs(np.array([[[claim], [0.0]]]), 0 * EVEN_SHARE, EVEN_SHARE)
    assert share[1, 0] == pytest.approx(expected)


def test_no_claim_takes_a_retained_share_and_none_retains_more_than_its_own():
    claim = np.array([[[10.0], [0.0]], [[0.0], [0.0]], [[0.0], [0.3]]])
    for retained, expected in (0.3, [0.7, 0.3]), (0.9, [0.5, 0.5]):
        share = divide_arcs(claim, np.array([[1.0], [retained]]), EVEN_SHARE)
        assert share.ravel() == pytest.approx(expected)


def test_a_slice_drops_nothing_for_one_that_floods_their_common_link():
    topology = build_topology([(0, 2, 4000, 4), (1, 2, 4000, 4), (2, 3, 100, 40)])
    predictor = SharePredictor(
        Network(topology, 2, np.array([0, 1, 0, 1]), 4, 4), EVEN_SHARE.repeat(6, 1)
    )
    demands = Demands(np.array([0, 1]), np.array([3, 3]), np.array([4500.0, 30.0]))
    share = predictor.compute_shares(demands, topology.compute_arc_capacity())[:, 4]
    assert 0.3 < share[1] < 0.35


def test_the_static_routing_converges_on_a_long_detour_of_equal_shares():
    ring = build_topology([(site, (site + 1) % 6, 100, 10) for site in range(6)])
    share = np.where(np.arange(12) == 0, 0.64, 0.14)
    network = Network(ring, 2, np.array([0, 1, 1, 1, 1, 1]), 12, 16)
    bidder = SliceBidder(network, 0, np.array([share, 1 - share]))
    bidder.set_capacity(ring.compute_arc_capacity(), frozenset())
    rate_gbps, price = 170 * np.eye(6)[None, [1]], np.full(12, 50.0)
    for _ in range(100):
        claim_gbps = bidder.compute_bid(rate_gbps, price)[0]
    assert claim_gbps[ring.arc_tail == 0].sum() == pytest.approx(64 + 14, rel=0.02)


def test_claims_that_ignore_the_price_get_only_idle_capacity_until_they_fall():
    def limit_claim(claim_gbps, price):
        bid_gbps, capacity_gbps = np.array([[[claim_gbps], [20.0]]] * 2), np.array([100.0])
        bid_filter.limit_bids(bid_gbps, 100 * EVEN_SHARE, capacity_gbps, np.array([price]))
        return bid_gbps[0, 0, 0]

    bid_filter = BidFilter(2, drop_price=30.0)
    rounds = [(1000, 35), (1000, 50), (1000, 0), (90, 0)]
    assert [limit_claim(*each) for each in rounds] == pytest.approx([1000, 67, 67, 90])


@pytest.mark.parametrize(("class_index", "is_ignored"), [(0, False), (2, True)])
def test_only_lower_classes_on_a_narrow_arc_are_ignored_and_lending_continues(
    class_index, is_ignored
):
    bid_filter, capacity_gbps = BidFilter(2, drop_price=30.0), np.array([1.0, 100.0])
    bid_gbps = np.zeros((4, 2, 2))
    bid_gbps[class_index, 0, 0] = 6.0
    bid_filter.limit_bids(bid_gbps, EVEN_SHARE * capacity_gbps, capacity_gbps, np.array([80, 0]))
    assert bid_filter.is_active == is_ignored
    assert not bid_gbps[-1].any()


@pytest.mark.parametrize(
    ("load_gbps", "expected_gbps"),
    [
        ([40, 5], 0),
        ([5, 5, 40, 5], 35),
        ([5, 5, 40, 5, 5], 0),
        ([5, 5, 40, 40, 5], 0),  # one more reading would not reach the next such burst
        ([5, 40, *[5] * 20, 40, 5], 0),  # the bursts are known to be far apart
        ([40, 5, 5, 5], 0),
        ([40, 5, 5, 5, 40, 5, 5, 5], 35),  # it has returned quickly before
        ([40, 5, 5, 5, 40, *[5] * 8], 0),  # but now it is overdue
        ([40, *[5] * 12, 40, 5, 5, 5], 35),  # a loan would have returned after this burst
        ([40, *[5] * 12, 40, 40, 40, 5, 5, 5], 0),
    ],
)
def test_a_fall_is_retained_while_short_dips_or_bursts_repeat(load_gbps, expected_gbps):
    reserve = LoadReserve(1)
    for time, change_gbps in enumerate(np.diff(load_gbps)):
        reserve.record_change(np.array([float(change_gbps)]), np.array(load_gbps[time + 1]), time)
    assert reserve.reserve_gbps[0] == pytest.approx(expected_gbps, abs=1)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a constant load's first dip is lent at once, so its return loses 2 s",
)
def test_the_first_fall_of_a_constant_load_is_retained_for_one_reading():
    reserve = LoadReserve(1)
    reserve.record_change(np.array([-35.0]), np.array(5), 0)
    assert reserve.reserve_gbps[0] == pytest.approx(35, abs=1)


def test_a_slice_that_the_history_lacks_gets_the_arcs_that_it_needs():
    network = Network(TRIANGLE, 2, np.array([0, 1, 1]), 4, 16)
    predictor = SharePredictor(network, np.outer([0.02, 0.98], np.ones(6)))
    demands = Demands(np.array([0]), np.array([1]), np.array([40.0]))
    assert predictor.compute_shares(demands, TRIANGLE.compute_arc_capacity())[0, 0] > 0.4
