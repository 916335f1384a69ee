import numpy as np
import pytest

from geltrun.model.scenario import Scenario
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.formats.scenario import write_scenario
from tests.topologies import build_topology


@pytest.fixture
def write_ring_scenario(tmp_path):
    """Six lightly loaded sites in two slices."""

    def write_with_faults(cycle_count, faults=(), **settings):
        topology = build_topology([(site, (site + 1) % 6, 400, 1) for site in range(6)] * 2)
        source, target = np.array(np.nonzero(1 - np.eye(6)), np.int32)
        traffic = TrafficSeries(source, target, np.full((cycle_count, 30), 10.0), 0.0, 300.0)
        scenario = Scenario(
            topology, traffic, traffic, slice_count=2, faults=tuple(faults), **settings
        )
        write_scenario(scenario, tmp_path / "ring")
        return tmp_path / "ring"

    return write_with_faults
