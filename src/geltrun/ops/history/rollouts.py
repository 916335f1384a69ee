"""Which of one slice's rollouts were incomplete, by its controllers' ``RolloutFinished`` events.

A newer plan often supersedes a rollout in progress, which is then logged with unacknowledged
routers. That is no fault, unless a router completes no rollout for ``MAX_DELAY_CYCLES``.
"""

import itertools
from collections.abc import Iterator, Sequence

from geltrun.model.events import RolloutFinished

MAX_DELAY_CYCLES = 0.5


def list_overdue_series(
    rollouts: Sequence[RolloutFinished], router: int, cycle_s: float
) -> Iterator[list[RolloutFinished]]:
    """Yield each series of ``rollouts`` that ``router`` did not complete for too long."""
    for is_unacknowledged, group in itertools.groupby(
        rollouts, lambda rollout: router in rollout.unacknowledged_sites
    ):
        series = list(group)
        delay_s = series[-1].time_s - series[0].planned_at_s
        if is_unacknowledged and delay_s > MAX_DELAY_CYCLES * cycle_s:
            yield series


def count_incomplete_rollouts(rollouts: Sequence[RolloutFinished], cycle_s: float) -> int:
    """A controller logs a superseded rollout at the ``planned_at_s`` of the next one."""
    planned_times_s = {rollout.planned_at_s for rollout in rollouts}
    overdue_times_s = {
        rollout.time_s
        for router in {router for rollout in rollouts for router in rollout.unacknowledged_sites}
        for series in list_overdue_series(rollouts, router, cycle_s)
        for rollout in series
    }

    def is_incomplete(rollout: RolloutFinished) -> bool:
        is_superseded = rollout.time_s != rollout.planned_at_s and rollout.time_s in planned_times_s
        return not is_superseded or rollout.time_s in overdue_times_s

    return sum(is_incomplete(rollout) for rollout in rollouts if rollout.unacknowledged_sites)
