import numpy as np
import pytest

from geltrun.model.deployment import Network
from geltrun.model.traffic import Demands
from geltrun.te.shares.claims import ClaimModel
from geltrun.te.shares.division import divide_arcs
from geltrun.te.shares.prices import Prices
from geltrun.te.shares.settled import SharePredictor
from tests.topologies import build_topology

# Arc 0 leads from site 0 to site 1, and arcs 2 and 4 around it.
TRIANGLE = build_topology([(0, 1, 100, 10), (0, 2, 100, 10), (2, 1, 100, 10)])
EVEN_SHARE = np.full((2, 1), 0.5)


def settle_claims(topology, rate_gbps, round_count=200):
    """Return the claims of two slices that each send ``rate_gbps[class, site]`` from site 0."""
    model, prices = ClaimModel(topology, [0]), Prices(topology.arc_count)
    for _ in range(round_count):
        claim_gbps = model.compute_claims(np.array(rate_gbps, float)[:, None], prices.price)
        prices.update(np.tile(claim_gbps.sum(axis=0), (2, 1)), topology.compute_arc_capacity())
    return 2 * claim_gbps


@pytest.mark.parametrize("seed", range(5))
def test_claims_conserve_flow_at_every_site(seed):
    rng = np.random.default_rng(seed)
    ends = [(site, (site + 1) % 20) for site in range(20)] + rng.integers(20, size=(40, 2)).tolist()
    topology = build_topology([(*end, rng.uniform(10, 400), rng.uniform(0, 30)) for end in ends])
    rate_gbps = rng.uniform(0, 5, (1, 2, 20))
    price = rng.uniform(0, 3, topology.arc_count)
    (claim_gbps,) = ClaimModel(topology, [3, 7]).compute_claims(rate_gbps, price)
    net_gbps = np.bincount(topology.arc_head, claim_gbps) - np.bincount(
        topology.arc_tail, claim_gbps
    )
    expected_gbps = rate_gbps[0].sum(axis=0)
    expected_gbps[[3, 7]] -= rate_gbps[0].sum(axis=1)
    assert net_gbps == pytest.approx(expected_gbps, abs=0.02)


def test_claims_avoid_a_failed_arc_and_transit_no_drained_site():
    model, rate_gbps = ClaimModel(TRIANGLE, [0]), np.array([[[0.0, 10.0, 4.0]]])
    model.set_capacity(TRIANGLE.compute_arc_capacity([0]))
    assert model.compute_claims(rate_gbps, np.zeros(6))[0, ::2] == pytest.approx([0, 14, 10])
    model.set_capacity(TRIANGLE.compute_arc_capacity([0]), frozenset({2}))
    assert model.compute_claims(rate_gbps, np.zeros(6))[0, ::2] == pytest.approx([0, 4, 0])


def test_prices_move_only_the_excess_to_a_detour():
    assert settle_claims(TRIANGLE, [[0, 75, 0]])[0, ::2] == pytest.approx([99, 51, 51], abs=0.1)


def test_prices_move_bulk_traffic_before_interactive_traffic():
    claim_gbps = settle_claims(TRIANGLE, [[0, 30, 0], [0, 0, 0], [0, 45, 0]])
    assert claim_gbps[:, 0] == pytest.approx([60, 0, 39], abs=0.5)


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


def test_a_slice_that_the_history_lacks_gets_the_arcs_that_it_needs():
    network = Network(TRIANGLE, 2, np.array([0, 1, 1]), 4, 16)
    predictor = SharePredictor(network, np.outer([0.02, 0.98], np.ones(6)))
    demands = Demands(np.array([0]), np.array([1]), np.array([40.0]))
    assert predictor.compute_shares(demands, TRIANGLE.compute_arc_capacity())[0, 0] > 0.4
