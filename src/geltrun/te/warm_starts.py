"""Selects the solution from which a solve starts: the last one, or the one before an outage.

When an outage ends, only the earlier solution has paths over the returning links. The routings and
bids that are restored then are near it too. See journal/solves-after-faults.md.
"""

from dataclasses import dataclass
from typing import Generic, TypeVar

from geltrun.model.arrays import BoolArray
from geltrun.model.outages import is_outage

Solution = TypeVar("Solution")

_MIN_RETURNED_RATIO = 0.25  # of the returned arcs to those of the outage that are still down


@dataclass(frozen=True, eq=False)
class WarmStarts(Generic[Solution]):
    """Each solution follows its ``is_live[arc]``."""

    last: tuple[BoolArray, Solution] | None = None
    earlier: tuple[BoolArray, Solution] | None = None

    def select_solution(self, is_live: BoolArray) -> Solution | None:
        if not (self.last and self.earlier):
            return None
        was_down = self.earlier[0] & ~self.last[0]
        has_returned = was_down & is_live
        is_enough = has_returned.sum() > _MIN_RETURNED_RATIO * (was_down & ~is_live).sum()
        return self.earlier[1] if is_enough and is_outage(has_returned.mean()) else self.last[1]

    def add_solution(self, is_live: BoolArray, solution: Solution) -> "WarmStarts[Solution]":
        """The earlier one stays during an outage, and while links fail: that may become one."""
        last = is_live, solution
        if self.last and self.earlier:
            has_new_failure = (self.last[0] & ~is_live).any()
            if has_new_failure or is_outage((self.earlier[0] & ~is_live).mean()):
                return WarmStarts(last, self.earlier)
        return WarmStarts(last, last)
