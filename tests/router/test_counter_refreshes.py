"""The times at which a driver's cached counters were collected."""

import numpy as np
import pytest

from geltrun.router.counter_refreshes import RefreshTracker

PERIOD_S = 30


@pytest.mark.parametrize("gap_s", [(118, 121), (118, 185)])
def test_a_gap_in_the_reads_misdates_no_later_value(gap_s):
    tracker = RefreshTracker()
    for time_s in np.arange(0.05, 300, 0.1).tolist():
        if not gap_s[0] < time_s < gap_s[1]:
            counted_at_s = tracker.update(np.uint64([time_s // PERIOD_S]), time_s)
            if time_s > 2 * PERIOD_S:
                assert counted_at_s[0] == pytest.approx(time_s // PERIOD_S * PERIOD_S, abs=0.11)


def test_a_live_counter_is_current_after_quick_reads_and_a_gap():
    tracker = RefreshTracker()
    for now_s in 10.0, 10.2, 10.4, 10.6, 11.7, 12.75, 12.8, 14.0:
        assert tracker.update(np.array([1000 * now_s], np.uint64), now_s) == [now_s]
