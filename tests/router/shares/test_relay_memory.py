"""What bounds a relay's memory: the choice of the relay, and processing arcs in blocks."""

from functools import partial

import numpy as np
import pytest

from geltrun.model.arrays import list_blocks
from geltrun.model.deployment import Network
from geltrun.router.shares.view import sort_relay_candidates
from geltrun.te.shares import deadband
from tests.topologies import build_topology

list_small_blocks = partial(list_blocks, block_size=9)


def build_star(site_count):
    return build_topology([(0, site, 100, site) for site in range(1, site_count)])


@pytest.mark.parametrize(("site_count", "expected"), [(20, [0, 1]), (40, [1, 2])])
def test_a_hub_with_too_many_peers_is_not_the_relay(site_count, expected):
    network = Network(build_star(site_count), 1, np.zeros(site_count, np.int32), 8, 100)
    assert sort_relay_candidates(network)[:2].tolist() == expected


@pytest.mark.parametrize(
    ("arcs", "change", "expected_step"),
    [([99], 0.3, 1.0), ([99], 0.05, 0.5), ([99], 0.03, 0.0), (range(0, 90, 9), 0.03, 0.5)],
    ids=["a huge change", "one large change", "one small change", "small changes in many blocks"],
)
def test_the_deadband_covers_all_blocks(monkeypatch, arcs, change, expected_step):
    monkeypatch.setattr(deadband, "list_blocks", list_small_blocks)
    published_bid = np.full((2, 2, 100), 0.5)
    bid = published_bid + np.outer([change, -change], np.isin(range(100), arcs))
    result = deadband.apply_deadband(published_bid, bid, published_bid[0], np.ones(100), True)
    assert result - published_bid == pytest.approx(expected_step * (bid - published_bid))
