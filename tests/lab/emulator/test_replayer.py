import numpy as np

from geltrun.lab.emulator.replayer import build_conditions
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.model.settings import ClusterSettings
from geltrun.model.traffic import TrafficSeries
from tests.topologies import build_topology


def test_a_router_is_told_its_own_traffic_and_the_signal_of_its_own_links():
    topology = build_topology([(0, 1, 100, 1), (0, 1, 100, 1), (0, 2, 100, 1), (1, 2, 100, 1)])
    traffic = TrafficSeries(
        np.int32([0, 1]), np.int32([2, 0]), np.array([[1, 9], [2, 9.0]]), 0, 300
    )
    faults = (
        Fault(FaultKind.LINK_DOWN, 3, start_cycle=0),
        Fault(FaultKind.LINK_DOWN, 2, start_cycle=2),
        Fault(FaultKind.ROUTER_RESTART, 2, start_cycle=0),
        Fault(FaultKind.ROUTER_RESTART, 1, start_cycle=1, end_cycle=2),
    )
    scenario = Scenario(topology, traffic, traffic, faults=faults)
    settings = ClusterSettings(epoch_s=100, cycle_s=10)
    conditions = [build_conditions(scenario, settings, 0, cycle) for cycle in range(-1, 3)]
    assert [each.effective_at_s for each in conditions] == [90, 100, 110, 120]
    assert [each.offered_gbps.sum() for each in conditions] == [1, 1, 2, 2]
    assert [each.down_links for each in conditions] == [(), (), (0, 1), (2,)]
