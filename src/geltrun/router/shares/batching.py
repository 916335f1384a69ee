"""When a relay forwards. It does so less often while messages are queueing."""

import math

from geltrun.router.shares.timing import MIN_BATCH_DELAY_S, ShareTiming

MAX_QUEUEING_DELAY_S = 0.4
_HALF_LIFE_S = 2.0
# Per second. A peer's least delay rises this fast, to follow a longer route or a clock's drift.
_BASE_DELAY_DRIFT = 0.005
_SMOOTHING_GAIN = 0.1
# A transfer takes four updates. With fewer arcs a refit is cheaper, so they follow more closely.
# That does not apply to a repair, whose transfers continue for seconds.
_LARGE_ARC_COUNT = 1000


class BatchTimer:
    def __init__(self, timing: ShareTiming, arc_count: int, link_state_at_s: float) -> None:
        self._timing = timing
        self._refit_cost = min(arc_count / _LARGE_ARC_COUNT, 1.0)
        self._base_delays: dict[int, tuple[float, float]] = {}  # by sender: (delay, when measured)
        self._delay_s = self._measured_at_s = 0.0
        self._report_at_s = self._update_at_s = math.inf
        self.renew_at_s = math.inf  # when the members that an update has omitted get one
        self._is_report_urgent = False
        self._update_after_s = -math.inf
        self._link_state_at_s = link_state_at_s

    def record_delay(self, sender: int, delay_s: float, now_s: float) -> None:
        """The offset between the two clocks is part of the base delay, and so cancels."""
        base_s, measured_at_s = self._base_delays.get(sender, (delay_s, now_s))
        base_s = min(base_s + _BASE_DELAY_DRIFT * (now_s - measured_at_s), delay_s)
        self._base_delays[sender] = base_s, now_s
        mean_s = self._get_queueing_delay(now_s)
        sample_s = min(delay_s - base_s, MAX_QUEUEING_DELAY_S)
        self._delay_s, self._measured_at_s = mean_s + _SMOOTHING_GAIN * (sample_s - mean_s), now_s

    def record_link_state_change(self, now_s: float) -> None:
        self._link_state_at_s = self._update_after_s = now_s
        self.schedule_reports(True, now_s)

    def record_publication(self, now_s: float) -> None:
        """Send the retained shares now. The members get the claims with those of the others."""
        self._report_at_s, self._is_report_urgent = now_s, True
        self._update_after_s = max(self._update_after_s, now_s + 4 * self._get_batch_delay(now_s))
        self._update_at_s = max(self._update_at_s, self._update_after_s)

    def schedule_reports(self, is_urgent: bool, now_s: float) -> None:
        self._report_at_s = min(self._report_at_s, self._compute_send_time(is_urgent, now_s))
        self._is_report_urgent |= is_urgent

    def schedule_updates(self, is_urgent: bool, now_s: float) -> None:
        send_at_s = max(self._compute_send_time(is_urgent, now_s), self._update_after_s)
        self._update_at_s = min(self._update_at_s, send_at_s)
        self.renew_at_s = min(self.renew_at_s, self._compute_send_time(False, now_s))

    def take_reports(self, now_s: float) -> bool | None:
        """Return whether the reports are urgent, or None if none are due."""
        if now_s < self._report_at_s:
            return None
        is_urgent = self._is_report_urgent
        self._report_at_s, self._is_report_urgent = math.inf, False
        return is_urgent

    def take_updates(self, now_s: float) -> bool:
        if is_due := now_s >= self._get_update_time():
            self._update_at_s = math.inf
            self._update_after_s = now_s + self._get_update_interval(now_s)
        return is_due

    def get_next_deadline(self) -> float:
        return min(self._report_at_s, self._get_update_time())

    def _get_update_time(self) -> float:
        return min(self._update_at_s, max(self.renew_at_s, self._update_after_s))

    def _compute_send_time(self, is_urgent: bool, now_s: float) -> float:
        delay_s = self._get_batch_delay(now_s) if is_urgent else self._timing.renewal_delay_s
        return now_s + max(delay_s, 2 * self._get_queueing_delay(now_s))

    def _is_repairing(self, now_s: float) -> bool:
        return now_s < self._link_state_at_s + self._timing.reading_interval_s

    def _get_batch_delay(self, now_s: float) -> float:
        return MIN_BATCH_DELAY_S if self._is_repairing(now_s) else self._timing.batch_delay_s

    def _get_update_interval(self, now_s: float) -> float:
        """Return the least time between two updates, each of which can make the members refit."""
        interval_s = 6 * MIN_BATCH_DELAY_S
        if not self._is_repairing(now_s):
            interval_s = max(interval_s, self._timing.reading_interval_s / 20)
            interval_s = max(self._refit_cost * interval_s, 2 * MIN_BATCH_DELAY_S)
        return max(interval_s, 4 * self._get_queueing_delay(now_s))

    def _get_queueing_delay(self, now_s: float) -> float:
        return float(self._delay_s * 0.5 ** (max(now_s - self._measured_at_s, 0.0) / _HALF_LIFE_S))
