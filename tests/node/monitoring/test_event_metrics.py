"""The metrics that a node derives from its events."""

from types import SimpleNamespace

import numpy as np

from geltrun.model.events import DriverStatusChanged, LinkLoadChanged
from geltrun.model.traffic import BYTES_PER_GIGABIT
from geltrun.node.metrics import Metric
from geltrun.node.monitoring.event_metrics import MonitoredEventLog
from geltrun.router.driver_readings import _DriverStatus


def test_the_policer_counter_continues_after_a_missing_reading(tmp_path):
    log = MonitoredEventLog(tmp_path / "router-0.events")
    for time_s, drop_gbps in (0, [np.nan, 1.0]), (2, [10.0, 0.0]), (5, [0.0, 0.0]):
        log.append(LinkLoadChanged(time_s, np.ones(2), np.ones((1, 2)), np.array([drop_gbps]), 0))
    values = {each.metric: each.value for each in log.collect_samples()}
    assert values[Metric.ROUTER_POLICER_DROPPED_BYTES_TOTAL] == 32 * BYTES_PER_GIGABIT


def test_the_policer_counter_is_absent_and_stands_still_while_the_device_is_unreadable(tmp_path):
    def collect_values():
        metric = Metric.ROUTER_POLICER_DROPPED_BYTES_TOTAL
        return [each.value for each in log.collect_samples() if each.metric is metric]

    log = MonitoredEventLog(tmp_path / "router-0.events")
    log.append(LinkLoadChanged(0, np.ones(1), np.ones((1, 1)), np.array([[10.0]]), 0))
    log.append(DriverStatusChanged(2, False))
    assert collect_values() == []
    log.append(DriverStatusChanged(100, True))
    log.append(LinkLoadChanged(101, np.ones(1), np.ones((1, 1)), np.zeros((1, 1)), 0))
    assert collect_values() == [30 * BYTES_PER_GIGABIT]


def test_the_policer_counter_continues_while_the_device_is_only_behind(tmp_path):
    log = MonitoredEventLog(tmp_path / "router-0.events")
    status = _DriverStatus(log.append)
    log.append(LinkLoadChanged(0, np.ones(1), np.ones((1, 1)), np.array([[10.0]]), 0))
    status.record_state(SimpleNamespace(time_s=2, device_lag_s=5))
    log.append(LinkLoadChanged(7, np.ones(1), np.ones((1, 1)), np.zeros((1, 1)), 0))
    values = {each.metric: each.value for each in log.collect_samples()}
    assert values.get(Metric.ROUTER_POLICER_DROPPED_BYTES_TOTAL) == 70 * BYTES_PER_GIGABIT
