from itertools import permutations

import numpy as np
import pytest

from geltrun.lab.generator.scaling import scale_to_utilization
from geltrun.model.scenario import Scenario
from geltrun.model.traffic import TrafficSeries
from tests.topologies import build_topology


@pytest.mark.parametrize(("site_count", "day_count"), [(170, 1), (2, 101)])
def test_the_median_cycle_is_scaled_and_not_noon(site_count, day_count):
    topology = build_topology([(0, site, 100, 1) for site in range(1, site_count)])
    source, target = np.array([*permutations(range(site_count), 2)], np.int32).T
    rate_gbps = np.outer(np.tile([1, 2, 9, 3, 4], day_count), np.ones(len(source)))
    traffic = TrafficSeries(source, target, rate_gbps, 0.0, 300.0)
    scaled = scale_to_utilization(Scenario(topology, traffic, traffic, 1), 0.8).traffic
    assert np.median(scaled.rate_gbps[:, 0]) * (site_count - 1) == pytest.approx(80, rel=1e-3)
