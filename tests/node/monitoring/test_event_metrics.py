"""The metrics that a node derives from its events."""

import numpy as np

from geltrun.model.events import LinkLoadChanged
from geltrun.model.traffic import BYTES_PER_GIGABIT
from geltrun.node.metrics import Metric
from geltrun.node.monitoring.event_metrics import MonitoredEventLog


def test_the_policer_counter_continues_after_a_missing_reading(tmp_path):
    log = MonitoredEventLog(tmp_path / "router-0.events")
    for time_s, drop_gbps in (0, [np.nan, 1.0]), (2, [10.0, 0.0]), (5, [0.0, 0.0]):
        log.append(LinkLoadChanged(time_s, np.ones(2), np.ones((1, 2)), np.array([drop_gbps]), 0))
    values = {each.metric: each.value for each in log.collect_samples()}
    assert values[Metric.ROUTER_POLICER_DROPPED_BYTES_TOTAL] == 32 * BYTES_PER_GIGABIT
