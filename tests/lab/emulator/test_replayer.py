import numpy as np

from geltrun.lab.emulator.conditions import ConditionSchedule
from geltrun.lab.emulator.readings import RouterReadings
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.model.settings import ClusterSettings
from geltrun.model.traffic import TrafficSeries
from geltrun.protocols.rpc.forwarding_messages import decode_conditions, encode_conditions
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
    schedule = ConditionSchedule(scenario, settings, [0], 0)
    conditions = [each for cycle in range(-1, 3) for each in schedule.list_conditions(0, cycle)]
    assert [each.effective_at_s for each in conditions] == [90, 100, 110, 120]
    assert [each.offered_gbps.sum() for each in conditions] == [1, 1, 2, 2]
    assert [each.down_links for each in conditions] == [(), (), (0, 1), (2,)]


def test_conditions_change_at_each_row_and_fault_and_carry_the_readings():
    topology = build_topology([(0, 1, 100, 1)])
    traffic = TrafficSeries(np.int32([0]), np.int32([1]), np.array([[1], [2.0]]), 0, 150)
    faults = (Fault(FaultKind.LINK_DOWN, 0, 0, 1, offset_s=60),)
    scenario = Scenario(topology, traffic, traffic, faults=faults, rows_per_cycle=2)
    schedule = ConditionSchedule(scenario, ClusterSettings(epoch_s=100, cycle_s=10), [0], 0)
    conditions = [
        decode_conditions(encode_conditions(each), topology, 0)
        for each in schedule.list_conditions(0, 0)
    ]
    assert [
        (each.effective_at_s, each.offered_gbps[1], each.down_links) for each in conditions
    ] == [
        (100, 1, ()),
        (102, 1, (0,)),
        (105, 2, (0,)),
    ]
    reading = conditions[1].get_reading(103)
    assert reading.arrives_at_s == 100 + 81 / 30
    np.testing.assert_equal(reading.rate_gbps, RouterReadings(scenario).read_site(0, 8))


def test_readings_of_an_old_cluster_recompute_no_history(monkeypatch):
    traffic = TrafficSeries(np.int32([0]), np.int32([1]), np.array([[2.0]]), 0, 300)
    scenario = Scenario(build_topology([(0, 1, 100, 1)]), traffic, traffic)
    running, restarted, cycles = RouterReadings(scenario), RouterReadings(scenario), []
    for cycle in range(0, 2001, 100):
        expected_gbps = running.read_pairs(index := running.get_index(cycle * 300 + 100))
    draw = restarted._draw_innovation
    monkeypatch.setattr(restarted, "_draw_innovation", lambda c: cycles.append(c) or draw(c))
    np.testing.assert_allclose(restarted.read_pairs(index), expected_gbps, rtol=1e-12)
    assert min(cycles) > 1000
