"""Tells a grant that was issued after a router's reset (see ``grants``) from an older one.

A router floods each of its resets with the link state. An owner adds to its grants a *digest* of
the resets and operator records that it knows. A headend accepts only the digests that it has had
since its own last reset. So the owner had heard of that reset, and nobody waits for a clock error.

The test binds every headend, and so a relay's own, whose acknowledgment the relay always awaits. A
relay therefore acknowledges no such grant in a returning router's name until it hears of the reset.
"""

import math
import zlib
from collections import deque
from collections.abc import Mapping, Sequence

import numpy as np

from geltrun.model.intent import IntentRecord
from geltrun.model.messages import GrantReset

_MAX_DIGEST_COUNT = 16
_RESET_STEP_S = 1e-3  # more than the times of thousands of grants can advance while they are ahead


class ResetHistory:
    def __init__(self, site: int, clock_error_s: float) -> None:
        self._clock_error_s = clock_error_s
        self.own_reset = GrantReset(site)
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

    def set_records(self, resets: Mapping[int, GrantReset], intent: Sequence[IntentRecord]) -> None:
        reset_at_s = {site: e.time_s for site, e in resets.items() if e.time_s > -math.inf}
        content = np.array(sorted(reset_at_s.items())).tobytes() + repr(intent).encode()
        self.digest = zlib.crc32(content)
        self._flooded_at_s = reset_at_s.get(self.own_reset.origin, -math.inf)
        if self._flooded_at_s == self.own_reset.time_s and self.digest not in self.accepted_digests:
            self.accepted_digests.append(self.digest)

    def start_reset(self, now_s: float) -> None:
        """The clock before a restart may have been ahead, and so may the last reset's time."""
        last_at_s = max(self._flooded_at_s, self.own_reset.time_s)
        time_s = max(now_s + 2 * self._clock_error_s, last_at_s + _RESET_STEP_S)
        self.own_reset = GrantReset(self.own_reset.origin, time_s)
        self.accepted_digests.clear()
