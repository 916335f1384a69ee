"""What bounds a relay's memory: the choice of the relay."""

import numpy as np
import pytest

from geltrun.model.deployment import Network
from geltrun.router.shares.view import sort_relay_candidates
from tests.topologies import build_topology


def build_star(site_count):
    return build_topology([(0, site, 100, site) for site in range(1, site_count)])


@pytest.mark.parametrize(("site_count", "expected"), [(20, [0, 1]), (40, [1, 2])])
def test_a_hub_with_too_many_peers_is_not_the_relay(site_count, expected):
    network = Network(build_star(site_count), 1, np.zeros(site_count, np.int32), 8, 100)
    assert sort_relay_candidates(network)[:2].tolist() == expected
