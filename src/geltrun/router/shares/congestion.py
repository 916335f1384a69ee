"""Measures how long messages wait for a CPU or a link, so that a relay can batch for longer."""

MAX_QUEUEING_DELAY_S = 0.4
_HALF_LIFE_S = 2.0
# Per second. A peer's least delay rises this fast, to follow a longer route or a clock's drift.
_BASE_DELAY_DRIFT = 0.005
_SMOOTHING_GAIN = 0.1


class CongestionEstimator:
    def __init__(self) -> None:
        self._base_delays: dict[int, tuple[float, float]] = {}  # by sender: (delay, when measured)
        self._delay_s = self._measured_at_s = 0.0

    def record_message(self, sender: int, sent_at_s: float, now_s: float) -> None:
        """The offset between the two clocks is part of the base delay, and so cancels."""
        delay_s = now_s - sent_at_s
        base_s, measured_at_s = self._base_delays.get(sender, (delay_s, now_s))
        base_s = min(base_s + _BASE_DELAY_DRIFT * (now_s - measured_at_s), delay_s)
        self._base_delays[sender] = base_s, now_s
        mean_s = self.get_queueing_delay(now_s)
        sample_s = min(delay_s - base_s, MAX_QUEUEING_DELAY_S)
        self._delay_s, self._measured_at_s = mean_s + _SMOOTHING_GAIN * (sample_s - mean_s), now_s

    def get_queueing_delay(self, now_s: float) -> float:
        return float(self._delay_s * 0.5 ** (max(now_s - self._measured_at_s, 0.0) / _HALF_LIFE_S))
