"""The reads of a controller's warm-up."""

import pytest

from geltrun.controller.read_schedule import ReadSchedule
from geltrun.model.settings import ClusterSettings


@pytest.mark.parametrize(
    ("settings", "now_s", "expected_times_s"),
    [
        (ClusterSettings(), -5, [0]),
        (ClusterSettings(), 15, [0, 10]),
        (ClusterSettings(), 302, [280, 290, 300]),
        (ClusterSettings(), 319, [290, 300, 310]),
        (ClusterSettings(), 599, [570, 580, 590]),
        (ClusterSettings(has_gnmi_reads=True), 599, [300]),
        (ClusterSettings(cycle_s=25, interval_s=25), 49, [10, 25, 35]),
        (ClusterSettings(cycle_s=15, interval_s=15), 44, [30]),
    ],
)
def test_a_warm_up_ends_with_the_latest_past_reads(settings, now_s, expected_times_s):
    schedule, times_s = ReadSchedule(settings), []
    while not times_s or schedule.is_warming_up:
        schedule.record_read(read := schedule.get_next_read(now_s), now_s)
        times_s.append(settings.get_time(read.last_cycle, read.offset_s))
    assert times_s == pytest.approx(expected_times_s)
