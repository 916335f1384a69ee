"""How a router leaves the floor (see ``grants``) while share messages are lost.

It floods its request, and the first other router of its slice floods a copy of its grants. That
costs two advertisements, and ends no loan. If that router has no grants either, it revokes the
loans (see ``revocation``).

A relay also floods a request if a link fails and no share message follows: its slice may have lent
the only remaining route. A copy without any share message proves an outage, and it revokes too.
"""

import math
from collections.abc import Callable

from geltrun.model.shares import GrantCopy, GrantRequest
from geltrun.router.shares.flooded import FloodedValues, RecordKind

REQUEST_TIMEOUT_S = 1.5  # it doubles with each flooded request after the third
# A start can take 1.3 s before it, and the revocation 0.6 s. The floor must end within 5 s.
REVOCATION_TIMEOUT_S = 3.0
# A router that is short of CPU time expects late messages, and waits this many times as long.
OVERLOAD_FACTOR = 4
# So does one of this many that return together. Their floods and revocations delay them further.
MIN_GROUP_SIZE = 16
# While link state changes, routers are still returning, and grants are expected to be late.
QUIET_TIME_S = 1.5
_MIN_ANSWER_INTERVAL_S = _CHECK_INTERVAL_S = 0.5


class FloorFallback:
    def __init__(self, router: int, flooded: FloodedValues) -> None:
        self._router, self._flooded = router, flooded
        self._request: GrantRequest | None = None  # while the floor limits this router
        self._since_s = self._answered_at_s = -math.inf
        self._request_at_s = self._check_at_s = math.inf
        self.link_state_at_s = -math.inf  # its last change
        self.changed_at_s = -math.inf  # likewise, of link state or the resets
        self._request_count = 0
        self._is_flooded_copy_received = False
        self._unanswered: dict[int, GrantRequest] = {}  # of the others, by router
        self._answer_at_s = math.inf

    def get_next_deadline(self) -> float:
        return min(self._request_at_s, self._check_at_s, self._answer_at_s)

    def set_request(self, request: GrantRequest | None, since_s: float) -> None:
        """The timeouts of a new ``request`` count from ``since_s``."""
        if request != self._request:
            self._request, self._since_s = request, since_s if request else math.inf
            self._request_count, self._is_flooded_copy_received = 0, False
            self._request_at_s = self._since_s + REQUEST_TIMEOUT_S
            self._check_at_s = self._since_s + QUIET_TIME_S + _CHECK_INTERVAL_S

    def record_relay_copy(self, copy: GrantCopy, now_s: float) -> None:
        """A relay that has the present request will also send what it still lacks itself."""
        if self._request in copy.requests:
            self._request_at_s = max(self._request_at_s, now_s + 2 * REQUEST_TIMEOUT_S)

    def take_copies(self, now_s: float) -> list[GrantCopy]:
        """Return the newly flooded copies that answer this router, and note the new requests."""
        self._unanswered |= self._flooded.take_values(RecordKind.REQUEST, GrantRequest)
        if self._unanswered:
            self._answer_at_s = max(now_s, self._answered_at_s + _MIN_ANSWER_INTERVAL_S)
        if not self._request:
            return []
        copies = self._flooded.take_values(RecordKind.COPY, GrantCopy)
        answers = [c for _, c in copies if any(e.site == self._router for e in c.requests)]
        self._is_flooded_copy_received |= any(self._request in copy.requests for copy in answers)
        return answers

    def answer_requests(
        self,
        is_responder: Callable[[GrantRequest], bool],
        build_copy: Callable[[tuple[GrantRequest, ...]], GrantCopy],
        now_s: float,
    ) -> bool:
        """Return whether it has answered any."""
        if now_s >= self._answer_at_s:
            if requests := tuple(filter(is_responder, self._unanswered.values())):
                self._flooded.flood_value(RecordKind.COPY, build_copy(requests), now_s)
                self._answered_at_s = now_s
            self._unanswered, self._answer_at_s = {}, math.inf
        return self._answered_at_s == now_s

    def flood_request(self, has_responder: bool, is_overloaded: bool, now_s: float) -> None:
        if now_s >= self._request_at_s:
            self._request_at_s = now_s + _CHECK_INTERVAL_S
            if has_responder and self._is_request_due(is_overloaded, now_s):
                self._request_at_s = now_s + REQUEST_TIMEOUT_S * 2 ** max(
                    self._request_count - 1, 0
                )
                self._flooded.flood_value(RecordKind.REQUEST, self._request, now_s)
                self._request_count += 1

    def is_stalled(self, is_overloaded: bool, now_s: float) -> bool:
        """Return, at intervals, whether link state has settled, or the floor is overdue."""
        if now_s < self._check_at_s:
            return False
        self._check_at_s = now_s + _CHECK_INTERVAL_S
        if now_s < (revoke_at_s := self._get_revocation_time(is_overloaded)):
            self._check_at_s = min(self._check_at_s, revoke_at_s)
        elif not is_overloaded:
            return True
        quiet_s = QUIET_TIME_S * (OVERLOAD_FACTOR if is_overloaded else 1)
        return now_s >= max(self.link_state_at_s, self._since_s) + quiet_s

    def is_overdue(self, is_overloaded: bool, now_s: float) -> bool:
        return now_s >= self._get_revocation_time(is_overloaded)

    def is_revocation_due(self, has_responder: bool, is_overloaded: bool, now_s: float) -> bool:
        is_answered = self._is_flooded_copy_received or not has_responder
        return is_answered and self.is_overdue(is_overloaded, now_s)

    def _get_revocation_time(self, is_overloaded: bool) -> float:
        """No change defers it, since a return causes such changes itself."""
        if is_overloaded:
            return self._since_s + OVERLOAD_FACTOR * (REVOCATION_TIMEOUT_S + _CHECK_INTERVAL_S)
        return self._since_s + REVOCATION_TIMEOUT_S

    def _is_request_due(self, is_overloaded: bool, now_s: float) -> bool:
        """Messages are late while routers still start or return, so each change defers it.

        A revocation awaits the answer, so the request must precede the time of that.
        """
        timeout_s = REQUEST_TIMEOUT_S * (OVERLOAD_FACTOR if is_overloaded else 1)
        start_s = max(self._since_s, self.changed_at_s - _CHECK_INTERVAL_S)
        end_s = self._get_revocation_time(is_overloaded) - _CHECK_INTERVAL_S
        if is_overloaded:
            end_s = self._since_s + OVERLOAD_FACTOR * timeout_s
        return now_s + 1e-6 >= min(end_s, start_s + timeout_s)
