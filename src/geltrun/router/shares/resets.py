"""A router's *reset*, which it floods at each restart, and the operator records that it has had.

The reset tells the headends that its policers pass no loan, and its relay that its earlier
acknowledgments are void. Its time identifies the run of the router.

An owner adds to its grants a *digest* of the operator records that it knows. A headend accepts only
the digests that it has had since its deployments last changed. Otherwise a grant from before a
migration would be intact again after its rollback.
"""

import math
import zlib
from collections import deque
from collections.abc import Mapping, Sequence

from geltrun.model.intent import IntentRecord
from geltrun.model.messages import GrantReset

_MAX_DIGEST_COUNT = 16
_RESET_STEP_S = 1e-3  # more than the times of thousands of grants can advance while they are ahead


class ResetHistory:
    def __init__(self, router: int, clock_error_s: float) -> None:
        self._clock_error_s = clock_error_s
        self.own_reset = GrantReset(router)
        self._flooded_at_s = -math.inf  # of this router's reset in the database
        self.digest = 0
        self.accepted_digests: deque[int] = deque(maxlen=_MAX_DIGEST_COUNT)

    @property
    def is_unflooded(self) -> bool:
        return self._flooded_at_s < self.own_reset.time_s

    @property
    def is_superseded(self) -> bool:
        """Whether a reset from before this router's start has only now reached it."""
        return self._flooded_at_s > self.own_reset.time_s

    def set_resets(self, resets: Mapping[int, GrantReset]) -> None:
        router = self.own_reset.origin
        self._flooded_at_s = resets.get(router, GrantReset(router)).time_s

    def set_intent(self, records: Sequence[IntentRecord]) -> None:
        self.digest = zlib.crc32(repr(records).encode())
        if self.digest not in self.accepted_digests:
            self.accepted_digests.append(self.digest)

    def start_reset(self, now_s: float, is_dynamic: bool) -> None:
        """The clock before a restart may have been ahead, and so may the last reset's time."""
        last_at_s = max(self._flooded_at_s, self.own_reset.time_s)
        time_s = max(now_s + 2 * self._clock_error_s, last_at_s + _RESET_STEP_S)
        self.own_reset = GrantReset(self.own_reset.origin, time_s, is_dynamic=is_dynamic)


def find_new_routers(
    resets: Mapping[int, GrantReset], period_s: float, now_s: float
) -> tuple[list[int], float]:
    """Return the routers with a reset in this period or the last one, and when that next changes.

    Routers that start together thus stop being new together, which moves each relay's role once.
    """
    start_s = math.floor(now_s / period_s) * period_s
    if start_s + period_s <= now_s:  # by rounding
        start_s += period_s
    routers = [router for router, reset in resets.items() if reset.time_s >= start_s - period_s]
    return routers, start_s + period_s if routers else math.inf
