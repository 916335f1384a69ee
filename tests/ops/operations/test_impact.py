import numpy as np
import pytest

from geltrun.model.errors import InputError
from geltrun.ops.operations.impact import Conditions, check_connectivity
from tests.topologies import build_topology


def test_a_drain_may_not_break_a_ring_of_one_way_links():
    ring = build_topology([(site, (site + 1) % 3, 100, 1) for site in range(3)])
    ring = ring.replace_capacity(np.tile([100.0, 0.0], (3, 1)))
    before = Conditions(None, frozenset(), frozenset())
    was_connected = before.find_connected_pairs(ring)
    assert was_connected.all()
    is_connected = before.add_drains([], [1]).find_connected_pairs(ring)
    assert np.argwhere(~is_connected).tolist() == [[0, 2]]
    is_connected = before.add_drains([0], []).find_connected_pairs(ring)
    with pytest.raises(InputError, match="'s0' from 2 sites, and 3 pairs"):
        check_connectivity(ring.site_names, was_connected, is_connected)
