"""A controller's session with one router.

At most one request is open, and a retry repeats it. Only a reply to the open request is accepted,
so a session's state never moves backwards, however replies are delayed or duplicated.
"""

import math
from typing import NamedTuple

from geltrun.model.messages import Fence, RouterReply, RouterRequest, RouterStatus
from geltrun.model.plan import ForwardingKind, Plan
from geltrun.model.settings import ClusterSettings

# Each timer is also capped at a fraction of the cycle, which can be short in an emulation.
INITIAL_RETRY_DELAY_S = 2.0
MAX_RETRY_DELAY_S = 15.0
RESPONSE_TIMEOUT_S = 40.0
# For the first request to a revoked router that returns. The plans meanwhile leave it a share.
RETURN_TIMEOUT_S = 3.0
REFUSAL_LIMIT = 3  # consecutive refusals after which a router counts as unresponsive


class Stamp(NamedTuple):
    """When a request was first sent. The sequence orders all requests of one instance."""

    sequence: int = 0
    time_s: float = -math.inf


class RouterSession:
    def __init__(self, settings: ClusterSettings) -> None:
        self._settings = settings
        self.status: RouterStatus | None = None  # of the last accepted reply
        self.installed: Plan | None = None  # acknowledged, with no plan sent since
        self.is_unresponsive = False
        self.write_duration_s = 0.0  # the round trip of the last plan or needed fence
        # Bounds of how far the router's clock was ahead, at its last acknowledgment.
        self.min_clock_offset_s, self.max_clock_offset_s = -math.inf, math.inf
        self._timeout_at_s, self._exempt_until_s = math.inf, -math.inf
        self._response_timeout_s = min(RESPONSE_TIMEOUT_S, settings.cycle_s / 2)
        self._retry_count = self._refusal_count = self._late_reply_count = 0
        self.reset_election()

    def reset_election(self) -> None:
        self.request: RouterRequest | None = None
        self.has_had_plan = False  # it was sent one, or a resumption
        self.has_plan_in_flight = False  # a sent plan may yet be accepted
        self.generation_id: int | None = None  # of the fence in force; None if one is needed
        self.fenced_sequence = 0  # taken when a needed fence was last acknowledged
        self.is_neutral = (
            False  # its replies in this election all were; see ``controller.election``
        )
        self.confirmed = Stamp()  # of the last acknowledged request, or of the revocation
        self.is_revoked = False  # in this election, and sent no plan since
        self.is_voter = False  # the router trusted its store at that acknowledgment
        self.is_volatile = False  # it had not saved the fence, and so forgets it at a restart
        self.has_replied = False
        self.sent = Stamp()  # of the last opened request
        self._send_at_s = -math.inf

    @property
    def is_fenced(self) -> bool:
        return self.generation_id is not None

    @property
    def is_empty(self) -> bool:
        return self.status is not None and self.status.kind is ForwardingKind.EMPTY

    @property
    def holds_nothing(self) -> bool:
        """Whether it is revoked, and any report since has confirmed that."""
        return self.is_revoked and (self.is_neutral or not self.fenced_sequence)

    @property
    def is_refusing(self) -> bool:
        return self._refusal_count >= REFUSAL_LIMIT

    @property
    def is_unwritable(self) -> bool:
        """A router that cannot write still votes in its election, but would not in a new one."""
        return bool(self.is_refusing and self.status and self.status.has_failed_write)

    @property
    def needs_resumption(self) -> bool:
        """Whether the router is revoked and can save no plan, but can resume its stored one."""
        is_resumable = self.status is not None and self.status.resumable_bridge_at_s is not None
        return is_resumable and self.is_unwritable

    @property
    def can_vote_in_campaign(self) -> bool:
        return not (self.is_unresponsive or self.is_unwritable or self.is_empty)

    def has_voted_since(self, stamp: Stamp) -> bool:
        """Return whether the router has a vote, and has needed no new fence since ``stamp``."""
        return self.is_voter and self.fenced_sequence < stamp.sequence

    def awaits_quorum(self, quorum: Stamp) -> bool:
        """After a reply that is not neutral, no earlier quorum counts for any router."""
        return self.is_neutral and quorum.sequence <= self.fenced_sequence

    def record_revocation(self, announced: Stamp) -> None:
        """Its silence so far says nothing about its return, so a job can then include it."""
        self.reset_election()
        self.confirmed, self.is_revoked = announced, True
        self.is_unresponsive, self._timeout_at_s = self.is_refusing, math.inf

    def reset_fence(self) -> None:
        """The next fence replaces an open one."""
        self.generation_id = None
        if isinstance(self.request, Fence):
            self.request, self._send_at_s = None, -math.inf

    def record_restart(self) -> None:
        self.generation_id, self._refusal_count = None, 0

    def is_idle(self, now_s: float) -> bool:
        return self.request is None and now_s >= self._send_at_s

    def list_deadlines(self) -> tuple[float, float]:
        return self._send_at_s, self._timeout_at_s

    def open_request(self, request: RouterRequest, stamp: Stamp) -> None:
        self.request, self.sent, self._retry_count = request, stamp, 0
        is_resumption = isinstance(request, Fence) and request.resumed_boot_nonce is not None
        if isinstance(request, Plan) or is_resumption:
            self.installed, self.has_plan_in_flight, self.is_revoked = None, True, False
            self.has_had_plan, self.is_neutral = True, False
        timeout_at_s = stamp.time_s + self._response_timeout_s
        if self.is_revoked and not self.has_replied:
            timeout_at_s = min(timeout_at_s, stamp.time_s + RETURN_TIMEOUT_S)
        self._timeout_at_s = min(self._timeout_at_s, max(timeout_at_s, self._exempt_until_s))

    def poll_request(self, now_s: float) -> RouterRequest | None:
        """Return the open request if its first transmission or a retry is due."""
        self.is_unresponsive |= now_s >= self._timeout_at_s
        if self.request is None or now_s < self._send_at_s:
            return None
        self._send_at_s = now_s + self._compute_backoff(self._retry_count, MAX_RETRY_DELAY_S)
        self._retry_count += 1
        return self.request

    def inspect_status(self, status: RouterStatus, now_s: float) -> bool:
        """Take a status that may be out of date. Return whether it prompts a request."""
        has_restarted = self.status is None or self.status.boot_nonce != status.boot_nonce
        is_clock_ahead = status.clock_s > now_s and self.has_clock_fault(status, now_s)
        if needs_fence := has_restarted or is_clock_ahead:
            self.generation_id = None
        can_write_again = self.status and self.status.has_failed_write > status.has_failed_write
        is_retrying = self.request is not None and self._retry_count > 1
        if is_retry_due := bool(has_restarted or can_write_again or is_retrying):
            self._send_at_s, self._retry_count = -math.inf, 0
        return needs_fence or is_retry_due

    def is_awaited_reply(self, reply: RouterReply) -> bool:
        request = self.request
        if request is None or reply.election_id != request.election_id:
            return False
        if isinstance(request, Fence):
            return reply.request_id == request.request_id
        return reply.version == request.version

    def has_clock_fault(self, status: RouterStatus, now_s: float) -> bool:
        """Return whether the reply proves that the two clocks differ by more than is tolerated."""
        tolerance_s = 2 * self._settings.clock_error_s + 1e-6
        return not self.sent.time_s - tolerance_s <= status.clock_s <= now_s + tolerance_s

    def close_acknowledged(self, status: RouterStatus, now_s: float) -> None:
        self.confirmed = self.sent
        if isinstance(self.request, Plan) or not self.is_fenced:
            self.write_duration_s = now_s - self.sent.time_s
        self.min_clock_offset_s = status.clock_s - now_s
        self.max_clock_offset_s = status.clock_s - self.sent.time_s
        self.is_voter = status.kind is not ForwardingKind.EMPTY and not status.abstains
        self.is_volatile = status.abstains and status.has_failed_write
        if isinstance(self.request, Plan):
            self.installed, self.has_plan_in_flight, self._refusal_count = self.request, False, 0
        elif self.request:
            generation = self.request.generation
            self.generation_id = generation.generation_id if generation else 0
            if self.installed and (self.installed.version != status.version or not self.is_voter):
                self.installed = None
        is_late = now_s >= self.sent.time_s + self._response_timeout_s
        self._late_reply_count = self._late_reply_count + 1 if is_late else 0
        self._exempt_until_s = -math.inf
        if self._late_reply_count > 1:
            # Otherwise a router that is always this slow would leave and rejoin with each request.
            cycle = self._settings.get_cycle(now_s)
            self._exempt_until_s = self._settings.get_cycle_start(cycle + 1)
        self.request, self._send_at_s, self._timeout_at_s = None, -math.inf, math.inf
        self.is_unresponsive = False

    def close_refused(self, now_s: float, is_counted: bool) -> None:
        """Start over with a fence: at once after one refusal, and with backoff after more."""
        self._refusal_count += is_counted
        is_durable_fence = isinstance(self.request, Fence) and not self.request.may_be_volatile
        can_retry = is_durable_fence and self.needs_resumption  # with a volatile fence
        self.request, self.generation_id, self._send_at_s = None, None, -math.inf
        if is_counted and self._refusal_count > 1 and not can_retry:
            self._send_at_s = now_s + self._compute_backoff(self._refusal_count - 2, math.inf)
        self.is_unresponsive |= self.is_refusing

    def close_clock_fault(self, now_s: float) -> None:
        self.request, self.generation_id, self.is_unresponsive = None, None, True
        self._send_at_s = now_s + self._compute_backoff(1, MAX_RETRY_DELAY_S)

    def _compute_backoff(self, attempt_count: int, max_delay_s: float) -> float:
        delay_s = math.ldexp(INITIAL_RETRY_DELAY_S, min(attempt_count, 16))
        return min(delay_s, max_delay_s, self._settings.cycle_s / 3)
