"""Whether one neighbour is alive, as in BFD (RFC 5880). No I/O. See journal/failure-detection.md.

The hold timer counts polls and reads no clock. The caller caps each poll's duration, so
neither a clock step nor this router's own stall can expire a neighbour.
"""

import math

HELLO_INTERVAL_S = 1.0
# In a larger network, routers on one host exchange no hellos, which cost 0.6 ms of CPU time each.
MAX_LOCAL_HELLO_ARCS = 500
# The links to a neighbour are down after this long without a message. A process restart is
# faster, and so causes no rerouting.
HOLD_TIME_S = 3.0
# The hold time doubles, up to this, whenever a stream outlives it: that neighbour was only slow.
MAX_HOLD_TIME_S = 12.0
# The hold time after this router's own start, when all of its neighbours connect at once.
INITIAL_HOLD_TIME_S = 30.0


class Liveness:
    """A neighbour is heard only while link-state streams are open in both directions."""

    def __init__(self) -> None:
        self.has_hellos = False  # if not, open streams are enough
        self.heard_at_s = -math.inf  # node clock at the last evidence that it was alive
        self._inbound_count = self._outbound_count = 0
        self._expects_hellos = False
        self._has_timed_out = False  # on the streams that are open now
        self._hold_time_s = HOLD_TIME_S
        self._remaining_s = INITIAL_HOLD_TIME_S

    @property
    def is_alive(self) -> bool:
        return self._remaining_s > 0

    def count_streams(self, inbound_change: int = 0, outbound_change: int = 0) -> None:
        self._inbound_count += inbound_change
        self._outbound_count += outbound_change
        self._has_timed_out = False
        if inbound_change > 0:
            # Hellos follow the database, which a bundle without a signal does not carry.
            self._expects_hellos, self._hold_time_s = False, HOLD_TIME_S
        if inbound_change + outbound_change > 0:
            self._restart_hold_timer()

    def record_message(self, now_s: float) -> None:
        self.heard_at_s, self._expects_hellos = now_s, self.has_hellos
        if self._has_timed_out:
            self._hold_time_s = min(2 * self._hold_time_s, MAX_HOLD_TIME_S)
            self._has_timed_out = False
        self._restart_hold_timer()

    def advance(self, elapsed_s: float, now_s: float) -> None:
        if self._expects_hellos or not self._is_connected():
            self._remaining_s -= elapsed_s
            self._has_timed_out = self._is_connected() and not self.is_alive
        else:
            self.heard_at_s = now_s

    def _is_connected(self) -> bool:
        return self._inbound_count > 0 and self._outbound_count > 0

    def _restart_hold_timer(self) -> None:
        if self._is_connected():
            self._remaining_s = self._hold_time_s
