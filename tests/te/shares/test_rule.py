"""The share rule without the protocol: claims, their budget, and the division."""

import numpy as np
import pytest
from msgspec import UNSET

from geltrun.model.classes import LatencyBound
from geltrun.model.deployment import Network
from geltrun.model.link_state import LinkState
from geltrun.model.shares import ClassPriority
from geltrun.model.traffic import Demands
from geltrun.te.shares.allocation import ShareAllocator
from geltrun.te.shares.division import compute_held_fraction, divide_arcs
from geltrun.te.shares.jobs import NetworkTraffic
from geltrun.te.shares.settings import ShareRuleSettings
from geltrun.te.shares.settled import compute_settled_shares
from tests.topologies import build_topology

# Arc 0 leads from site 0 to site 1, and arcs 2 and 4 around it.
TRIANGLE_LINKS = [(0, 1, 100, 10), (0, 2, 100, 10), (2, 1, 100, 10)]
TRIANGLE = build_topology(TRIANGLE_LINKS)
# Sites 0 and 1 both send to site 3 across arc 4.
BOTTLENECK_LINKS = [(0, 2, 400, 4), (1, 2, 400, 4), (2, 3, 100, 40)]
EVEN_SHARE = np.full((2, 1), 0.5)
NO_MARGINS = ShareRuleSettings(reading_error=0.0, interactive_margin=(0.0, 0.0))


def compute_claims(
    links,
    rates,
    priority=ClassPriority.NETWORK,
    settings=NO_MARGINS,
    failed_links=(),
    drained_sites=frozenset(),
):
    """Return ``claim_gbps[class, slice, arc]``. ``rates`` has Gbps by class for each pair."""
    topology, class_count = build_topology(links), len(next(iter(rates.values())))
    site_count, bound = topology.site_count, LatencyBound() if class_count > 1 else UNSET
    network = Network(topology, 2, np.arange(site_count) % 2, site_count, site_count, bound)
    rate_gbps = np.zeros((class_count, site_count, site_count))
    for (source, target), class_gbps in rates.items():
        rate_gbps[:, source, target] = class_gbps
    capacity_gbps = topology.compute_arc_capacity(failed_links)
    constraints = network.build_path_constraints(LinkState(drained_sites=drained_sites))
    traffic = NetworkTraffic(rate_gbps, capacity_gbps, constraints, np.ones(2, bool))
    share = EVEN_SHARE.repeat(topology.arc_count, axis=1)
    allocator = ShareAllocator(network, share, priority, settings)
    return allocator.compute_bids(allocator.allocate_flows(traffic), traffic)[:-1] * capacity_gbps


@pytest.mark.parametrize("seed", range(5))
def test_claims_conserve_flow_at_every_site(seed):
    rng = np.random.default_rng(seed)
    ends = [(site, (site + 1) % 20) for site in range(20)] + rng.integers(20, size=(40, 2)).tolist()
    links = [(*end, rng.uniform(10, 400), rng.uniform(0, 30)) for end in ends]
    rate_gbps, topology = rng.uniform(0, 5, (2, 20)), build_topology(links)
    rates = {(s, t): [rate_gbps[row, t]] for row, s in enumerate((3, 7)) for t in range(20)}
    claim_gbps = compute_claims(links, rates)[0, 1]
    received_gbps, sent_gbps = (
        np.bincount(e, claim_gbps) for e in (topology.arc_head, topology.arc_tail)
    )
    expected_gbps = rate_gbps.sum(axis=0)
    expected_gbps[[3, 7]] -= rate_gbps.sum(axis=1)
    assert received_gbps - sent_gbps == pytest.approx(expected_gbps, abs=0.02)


@pytest.mark.parametrize(("drained_sites", "expected"), [((), [0, 14, 10]), ((2,), [0, 4, 0])])
def test_claims_avoid_a_failed_arc_and_transit_no_drained_site(drained_sites, expected):
    rates, options = {(0, 1): [10], (0, 2): [4]}, {"drained_sites": frozenset(drained_sites)}
    claim_gbps = compute_claims(TRIANGLE_LINKS, rates, failed_links=[0], **options)
    assert claim_gbps[0, 0, ::2] == pytest.approx(expected, abs=0.01)


def test_only_the_excess_claims_a_long_detour():
    links = [(0, 1, 100, 1), (0, 2, 100, 40), (2, 1, 100, 40)]
    claim_gbps = compute_claims(links, {(0, 1): [150]})
    assert claim_gbps[0, 0, ::2] == pytest.approx([100, 50, 50], abs=0.5)


def test_bulk_traffic_takes_the_detour_before_interactive_traffic():
    claim_gbps = compute_claims(TRIANGLE_LINKS, {(0, 1): [60, 0, 90]})
    assert claim_gbps[0, 0, ::2] == pytest.approx([60, 0, 0], abs=0.5)
    assert claim_gbps[2, 0, [0, 2]].sum() == pytest.approx(90, abs=0.5)


def test_interactive_traffic_claims_a_slow_detour_only_for_its_excess():
    links = [(0, 1, 100, 10), (0, 2, 100, 40), (2, 1, 100, 40)]
    claim_gbps = compute_claims(links, {(0, 1): [150, 0, 0]})
    assert claim_gbps[0, 0, ::2] == pytest.approx([100, 50, 50], abs=0.5)


@pytest.mark.parametrize("class_gbps", [[80, 0, 0], [0, 80, 0]])
@pytest.mark.parametrize(
    ("priority", "expected"), [(ClassPriority.NETWORK, [20, 80]), (ClassPriority.SLICE, [50, 50])]
)
def test_a_higher_class_displaces_the_bulk_of_another_slice(class_gbps, priority, expected):
    claim_gbps = compute_claims(
        BOTTLENECK_LINKS, {(0, 3): [0, 0, 200], (1, 3): class_gbps}, priority
    )
    assert claim_gbps[:, :, 4].sum(axis=0) == pytest.approx(expected, abs=0.5)


def test_the_margin_of_interactive_traffic_displaces_no_interactive_traffic():
    rates, settings = {(0, 3): [45, 0, 0], (1, 3): [54, 0, 0]}, ShareRuleSettings(budget=1.0)
    claim_gbps = compute_claims(BOTTLENECK_LINKS, rates, settings=settings)
    assert (claim_gbps[0, :, 4] > [44.9, 53.9]).all()


@pytest.mark.parametrize("flood_gbps", [301, 1e9])
def test_readings_far_above_the_capacity_of_a_site_have_no_priority(flood_gbps):
    claim_gbps = compute_claims(BOTTLENECK_LINKS, {(0, 3): [0, 0, 45], (1, 3): [flood_gbps, 0, 0]})
    assert claim_gbps[:, :, 4].sum(axis=0) == pytest.approx([45, 55], abs=0.5)


@pytest.mark.parametrize(
    ("claim", "expected"),
    [
        ([[0.1, 0.2]], [0.5, 0.5]),  # the provisioned shares cover both
        ([[0.6, 0.0]], [0.84, 0.16]),  # the claim with its headroom
        ([[2.0, 0.0]], [0.95, 0.05]),  # the floor stays
        ([[0.0, 0.8], [0.0, 0.0], [1.0, 0.0]], [0.2, 0.8]),  # interactive before another's bulk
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


@pytest.mark.parametrize(
    ("rate_gbps", "previous", "expected"),
    [
        ([40, 40], 1, 1),
        ([10, 10], 1, 0.3),
        ([10, 40], 1, 1),
        ([10, 10], 0.4, 0.4),
        ([14, 9], 0.3, 0.4),
    ],
)
def test_a_frozen_slice_holds_what_its_least_fallen_pairs_need(rate_gbps, previous, expected):
    fraction = compute_held_fraction(np.array(rate_gbps), np.full(2, 40.0), previous)
    assert fraction == pytest.approx(expected)


def test_a_slice_drops_nothing_for_one_that_floods_their_common_link():
    topology = build_topology([(0, 2, 4000, 4), (1, 2, 4000, 4), (2, 3, 100, 40)])
    network = Network(topology, 2, np.array([0, 1, 0, 1]), 4, 4)
    demands = Demands(np.array([0, 1]), np.array([3, 3]), np.array([4500.0, 30.0]))
    capacity_gbps = topology.compute_arc_capacity()
    share = compute_settled_shares(network, EVEN_SHARE.repeat(6, 1), demands, capacity_gbps)
    assert 0.3 < share[1, 4] < 0.35


def test_a_slice_that_the_history_lacks_gets_the_arcs_that_it_needs():
    network = Network(TRIANGLE, 2, np.array([0, 1, 1]), 4, 16)
    demands = Demands(np.array([0]), np.array([1]), np.array([40.0]))
    share, capacity_gbps = np.outer([0.02, 0.98], np.ones(6)), TRIANGLE.compute_arc_capacity()
    assert compute_settled_shares(network, share, demands, capacity_gbps)[0, 0] > 0.4


@pytest.mark.parametrize(
    ("claims", "is_kept"),
    [
        pytest.param([0.52, 0.1], True, id="noise"),
        pytest.param([0.7, 0.1], False, id="a claim above the share"),
        pytest.param([0.4, 0.33], False, id="most of a headroom is missing"),
        pytest.param([0.2, 0.1], False, id="the provisioned shares suffice"),
    ],
)
def test_an_arc_keeps_its_shares_while_they_cover_the_claims_and_most_headroom(claims, is_kept):
    def divide_arc(claims, previous_share=None):
        claim = np.array([claims])[..., None]
        return divide_arcs(claim, claim[0], EVEN_SHARE, previous_share=previous_share)

    previous_share = divide_arc([0.5, 0.1])
    assert not np.array_equal(divide_arc(claims), previous_share)
    expected_share = previous_share if is_kept else divide_arc(claims)
    assert np.array_equal(divide_arc(claims, previous_share), expected_share)
