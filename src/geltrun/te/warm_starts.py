"""When a solve starts from the solution before an outage, instead of from the last one."""

from geltrun.model.arrays import BoolArray
from geltrun.model.outages import is_outage

_MIN_RETURNED_RATIO = 0.25  # of the returned arcs to those of the outage that are still down


def has_outage_ended(before: BoolArray, during: BoolArray, now: BoolArray) -> bool:
    """Each array selects the live arcs. After a small failure the last solution is as near."""
    was_down = before & ~during
    returned_count, down_count = int((was_down & now).sum()), int((was_down & ~now).sum())
    is_large = is_outage(returned_count / max(int(before.sum()), 1))
    return is_large and returned_count > _MIN_RETURNED_RATIO * down_count
