"""When a router pushes a changed status to its controllers. No I/O.

All connected routers of a slice hold the same link advertisements and shares, so a controller needs
those from only one. The first ``REPORTER_COUNT`` routers of the slice in each partition are its
*reporters*, and push every change. Another router pushes at once what concerns only itself, and the
first change of link state after a quiet interval, since it may be the nearest to a failure. The
rest waits for its next push, at most ``PUSH_INTERVAL_S``.
"""

import math

import numpy as np

from geltrun.model.deployment import RouterConfig
from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.messages import REPORTER_COUNT, RouterStatus

PUSH_INTERVAL_S = 2.0


class StatusPacer:
    def __init__(self, database: LinkStateDatabase) -> None:
        self._database = database
        self._pushed: RouterStatus | None = None
        self._own_state: object = None  # of that status
        self._link_state_at_s = -math.inf  # when a push last had new advertisements
        self.due_at_s = math.inf  # when to push the status that was withheld

    def is_due(self, now_s: float) -> bool:
        """It also is after a backward step of the clock."""
        return self.due_at_s < math.inf and not 0 < self.due_at_s - now_s < 2 * PUSH_INTERVAL_S

    def reset_status(self) -> None:
        """Push the next status, whatever has changed."""
        self._pushed, self.due_at_s = None, math.inf

    def decide_push(self, status: RouterStatus, config: RouterConfig, now_s: float) -> bool:
        """Take a changed status, which has the database's entries. Return whether to push it."""
        pushed, own_state = self._pushed, self._select_own_state(status)
        has_link_state = pushed is None or pushed.advertisements != status.advertisements
        if (
            pushed is None
            or (has_link_state and abs(now_s - self._link_state_at_s) > 2 * PUSH_INTERVAL_S)
            or own_state != self._own_state
            or self._is_reporter(config)
        ):
            self._pushed, self._own_state, self.due_at_s = status, own_state, math.inf
            self._link_state_at_s = now_s if has_link_state else self._link_state_at_s
            return True
        self.due_at_s = min(self.due_at_s, now_s + PUSH_INTERVAL_S)
        return False

    def _is_reporter(self, config: RouterConfig) -> bool:
        is_member = config.network.router_slice[: config.router] == config.slice_index
        is_reachable = self._database.find_reachable_routers(config.router)[: config.router]
        return bool(np.count_nonzero(is_member & is_reachable) < REPORTER_COUNT)

    def _select_own_state(self, status: RouterStatus) -> object:
        """Commands and generations are rare, so they count too."""
        database = self._database
        fields = status.kind, status.deployment_id, status.has_failed_write, status.step_report
        entry = database.advertisements.get(status.router)
        return fields, entry, database.intent_records, database.generations.copy()
