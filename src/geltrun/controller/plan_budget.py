"""Limits the rate of replans, so that a router is sent at most 60 plans in a cycle.

The budget grows linearly during the cycle. Once a router has used it, replans for demand, shares
and link failures wait, and the changes meanwhile share one plan. The rest of the 60 is for the
plans that never wait. Throughput has priority over the count, so the loss of a wait is bounded.
"""

import math
from collections import Counter
from collections.abc import Iterable

from geltrun.model.settings import ClusterSettings

# Plans per router, at the start and at the end of a cycle.
INITIAL_BUDGET = 16
FINAL_BUDGET = 46
LINK_STATE_RESERVE = 6  # further plans, so that changing demand does not delay a repair
MAX_REPAIR_LOSS = 0.01  # of the slice's traffic; above it, no change of link state waits
# What all waits of a cycle may lose, as a fraction of the traffic that the slice carries in it.
# The reserve is added for the last plans of the 60.
MAX_CYCLE_LOSS = 0.025
RESERVE_LOSS, RESERVE_PLAN_COUNT = 0.012, 50
# The same for one wait. It doubles with every few plans above the budget, up to a fraction of what
# remains, so that the first waits leave enough for the rest of the cycle.
BASE_WAIT_LOSS = 0.001
DOUBLING_PLAN_COUNT = 4
MAX_WAIT_FRACTION = 0.5


class PlanBudget:
    def __init__(self, settings: ClusterSettings) -> None:
        self._settings = settings
        self._cycle = -1
        self._plan_counts: Counter[int] = Counter()  # by router
        self._loss_s = 0.0  # of this cycle's waits, in seconds of the slice's traffic

    def record_sent(self, routers: Iterable[int], now_s: float) -> None:
        if (cycle := self._settings.get_cycle(now_s)) != self._cycle:
            self._cycle, self._plan_counts, self._loss_s = cycle, Counter(), 0.0
        self._plan_counts.update(routers)

    def record_wait(self, gained_fraction: float, duration_s: float) -> None:
        self._loss_s += gained_fraction * duration_s

    def compute_available_time(self, is_repair: bool) -> float:
        """Return from when the budget covers the plans that have been sent."""
        plan_count = max(self._plan_counts.values(), default=0) - LINK_STATE_RESERVE * is_repair
        if plan_count <= INITIAL_BUDGET:
            return -math.inf
        fraction = min((plan_count - INITIAL_BUDGET) / (FINAL_BUDGET - INITIAL_BUDGET), 1.0)
        return self._settings.get_cycle_start(self._cycle) + fraction * self._settings.cycle_s

    def compute_max_wait(self, gained_fraction: float, now_s: float) -> float:
        """Return how long a replan may wait that would gain this part of the slice's traffic."""
        cycle_s, elapsed = self._settings.cycle_s, self._settings.to_cycles(now_s) - self._cycle
        budget = INITIAL_BUDGET + elapsed * (FINAL_BUDGET - INITIAL_BUDGET)
        plan_count = max(self._plan_counts.values(), default=0)
        excess = min(max(plan_count - budget, 0), FINAL_BUDGET)
        max_loss = MAX_CYCLE_LOSS + RESERVE_LOSS * (plan_count > RESERVE_PLAN_COUNT)
        loss_s: float = min(
            BASE_WAIT_LOSS * cycle_s * 2 ** (excess / DOUBLING_PLAN_COUNT),
            MAX_WAIT_FRACTION * max(max_loss * cycle_s - self._loss_s, 0.0),
        )
        return loss_s / gained_fraction if gained_fraction else math.inf
