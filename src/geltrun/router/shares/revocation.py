"""When the latest revocation (see ``grants``) takes effect at one router.

Revocations travel with link state, so they work while the share protocol does not. Static shares
are a revocation without an end. Borrowers obey at once, then the policers, and last the lenders.
"""

import math

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, resize_with_zeros
from geltrun.router.shares.timing import FLOODING_BOUND_S, ShareTiming


class RevocationTimer:
    def __init__(self) -> None:
        self.until_s = self._unheard_until_s = -math.inf
        # (when, until_s) of each revocation, for the policers and for the leases.
        self._policer_steps: list[tuple[float, float]] = []
        self._lease_steps: list[tuple[float, float]] = []
        self._flooded_at_s: FloatArray = np.zeros(0)  # [site]; inf while it is unreachable

    def set_revocation(self, until_s: float, delay_s: float, now_s: float) -> None:
        """Every headend has heard of it after ``delay_s``."""
        if until_s != self.until_s:
            self.until_s = until_s
            for steps, step_s in (
                (self._policer_steps, FLOODING_BOUND_S),
                (self._lease_steps, delay_s),
            ):
                steps[:] = [(at_s, end_s) for at_s, end_s in steps if end_s > now_s]
                steps.append((now_s + step_s, until_s))

    def record_mode_change(self, timing: ShareTiming, now_s: float) -> None:
        """Static shares may have ended any lease so far, even unheard by this router."""
        end_s = math.nextafter(now_s + timing.lease_s, 0.0)
        self._unheard_until_s = end_s + FLOODING_BOUND_S + timing.clock_margin_s
        self.until_s = -math.inf
        for steps, max_s in (
            (self._policer_steps, self._unheard_until_s),
            (self._lease_steps, end_s),
        ):
            steps[:] = [(at_s, max_s if end == math.inf else end) for at_s, end in steps]

    def set_reachable(self, is_reachable: BoolArray, now_s: float) -> None:
        """The users of an owner's arcs may hear of a revocation only when it becomes reachable."""
        was_reachable = resize_with_zeros(self._flooded_at_s < math.inf, len(is_reachable))
        known_s = resize_with_zeros(self._flooded_at_s, len(is_reachable))
        flooded_at_s = np.where(was_reachable, known_s, now_s + FLOODING_BOUND_S)
        self._flooded_at_s = np.where(is_reachable, flooded_at_s, math.inf)

    def get_revoked_until(self) -> float:
        return max(self.until_s, self._unheard_until_s)

    def get_policed_until(self, now_s: float) -> float:
        return _find_latest(self._policer_steps, now_s)

    def compute_released_until(self, now_s: float) -> FloatArray:
        """Return, by owner, the revocation that all users of its arcs have heard of."""
        until_s = _find_latest(self._lease_steps, now_s)
        return np.where(self._flooded_at_s <= now_s, until_s, -math.inf)

    def find_next_change(self, now_s: float) -> float:
        if self.get_revoked_until() <= now_s:
            return math.inf
        steps_s = [at_s for at_s, _ in self._policer_steps + self._lease_steps]
        times_s = np.append(self._flooded_at_s, steps_s)
        return float(times_s[times_s > now_s].min(initial=math.inf))


def _find_latest(steps: list[tuple[float, float]], now_s: float) -> float:
    return max((until_s for at_s, until_s in steps if at_s <= now_s), default=-math.inf)
