"""When a relay forwards. The relays move in *rounds*, so that one message carries a whole step.

    members' reports --> a report to each relay --> their reports --> an update to each member

A relay takes each step once it has the replies to the previous one. A transfer therefore takes four
rounds, and two refits of each router, however slow the routers are. Safety does not depend on any
of this, so a relay stops waiting for a reply that is much later than the others.
"""

import math
from collections.abc import Collection

from geltrun.router.shares.timing import MIN_BATCH_DELAY_S, ShareTiming

ROUND_MODULUS = 2**31
MIN_ROUND_INTERVAL_S = 2 * MIN_BATCH_DELAY_S
# The last replies may take this many times as long as the first half, within the two timeouts.
LATE_REPLY_FACTOR = 3.0
MIN_REPLY_TIMEOUT_S = 0.4
MAX_REPLY_TIMEOUT_S = 2.0
MAX_RENEWAL_COUNT = 3  # of a member's updates per renewal interval, if the routers are out of phase
# After this many rounds the lenders have shrunk, so the next transfer can overlap the last one.
_SHRINK_ROUND_COUNT = 2


class Barrier:
    """A sender that has missed a timeout is not awaited again until it has been heard."""

    def __init__(self) -> None:
        self._pending: set[int] = set()
        self._silent: set[int] = set()
        self._awaited_count = 0
        self.started_at_s = self.ends_at_s = -math.inf

    def start_wait(self, senders: Collection[int], now_s: float) -> None:
        self._silent |= self._pending
        self._pending = set(senders) - self._silent
        self._awaited_count, self.started_at_s = len(self._pending), now_s
        self.ends_at_s = now_s + MAX_REPLY_TIMEOUT_S * bool(self._pending)

    def record_message(self, sender: int, is_reply: bool, now_s: float) -> None:
        self._silent.discard(sender)
        if is_reply and sender in self._pending:
            self._pending.remove(sender)
            timeout_s = max(LATE_REPLY_FACTOR * (now_s - self.started_at_s), MIN_REPLY_TIMEOUT_S)
            if 2 * len(self._pending) <= self._awaited_count:
                end_s = self.started_at_s + timeout_s if self._pending else now_s
                self.ends_at_s = min(self.ends_at_s, end_s)

    def limit_senders(self, senders: Collection[int], now_s: float) -> None:
        for sender in self._pending.difference(senders):
            self.record_message(sender, True, now_s)


class RoundTimer:
    def __init__(self, timing: ShareTiming) -> None:
        self._timing = timing
        self.number = 0  # of its last round, modulo ROUND_MODULUS
        self.members, self.peers = Barrier(), Barrier()  # by router
        self._peer_numbers: dict[int, int] = {}  # by router, of its last report
        self._is_open = False  # it has sent the reports of the round, but not the updates
        self._start_at_s = math.inf  # of the next round
        self.has_news = self.has_renewals = False  # for the next reports
        self._renew_reports_at_s = self._renew_updates_at_s = math.inf
        self._renew_updates_after_s = -math.inf
        self._rounds_since_bids = _SHRINK_ROUND_COUNT

    @property
    def can_publish(self) -> bool:
        """Whether new bids would share the owners' round of the last transfer, or follow it."""
        return self._rounds_since_bids >= _SHRINK_ROUND_COUNT or self._start_at_s == math.inf

    def record_publication(self, now_s: float) -> None:
        self._rounds_since_bids, self._start_at_s, self.has_news = 0, now_s, True

    def record_news(self, now_s: float) -> None:
        """Replies need no further batching."""
        is_reply = now_s <= self.members.ends_at_s
        self.has_news = True
        self._start_at_s = min(self._start_at_s, now_s + MIN_BATCH_DELAY_S * (not is_reply))

    def record_member_renewal(self, now_s: float) -> None:
        renew_at_s, self.has_renewals = now_s + self._timing.renewal_delay_s, True
        self._renew_reports_at_s = min(self._renew_reports_at_s, renew_at_s)

    def record_peer_report(
        self, sender: int, number: int, is_urgent: bool, is_renewal: bool, now_s: float
    ) -> None:
        self._peer_numbers[sender], lead = number, self._compute_lead(number)
        self.peers.record_message(sender, lead >= 0, now_s)
        if lead > 0 or (is_urgent and not self._is_open):
            self._start_at_s = min(self._start_at_s, now_s)
        if is_renewal:
            renew_at_s = max(now_s + self._timing.renewal_delay_s, self._renew_updates_after_s)
            self._renew_updates_at_s = min(self._renew_updates_at_s, renew_at_s)

    def get_ready_time(self) -> float:
        """Return when the next round can start."""
        ready_at_s = max(self.members.ends_at_s, self.peers.started_at_s + MIN_ROUND_INTERVAL_S)
        return math.inf if self._is_open else ready_at_s

    def get_report_time(self) -> float:
        return min(max(self._start_at_s, self.get_ready_time()), self._renew_reports_at_s)

    def get_update_time(self) -> float:
        if self._is_open:
            return self.peers.ends_at_s
        return max(self._renew_updates_at_s, self.members.ends_at_s)

    def start_reports(self, relays: Collection[int], now_s: float) -> tuple[int, bool, bool]:
        """Return the reports' ``round_number``, ``is_urgent`` and ``is_renewal``."""
        is_urgent, is_renewal = False, self.has_renewals
        self.has_renewals, self._renew_reports_at_s = False, math.inf
        if now_s >= max(self._start_at_s, self.get_ready_time()):
            numbers = {router: self._peer_numbers.get(router, self.number) for router in relays}
            lead = max(1, *map(self._compute_lead, numbers.values()))
            self.number = (self.number + lead) % ROUND_MODULUS
            self._peer_numbers = numbers
            self.peers.start_wait(
                [router for router in relays if numbers[router] != self.number], now_s
            )
            is_urgent, self.has_news = self.has_news, False
            self._is_open, self._start_at_s = True, math.inf
            self._rounds_since_bids += 1
        return self.number, is_urgent, is_renewal

    def extend_round(self, now_s: float) -> None:
        """Exchange reports again before the updates of an open round."""
        if self._is_open:
            self._is_open, self._start_at_s, self.has_news = False, now_s, True
            self._rounds_since_bids -= 1

    def start_updates(self, now_s: float) -> bool:
        """Return whether the members without news get an update too."""
        self._is_open = False
        if is_renewal := now_s >= self._renew_updates_at_s:
            self._renew_updates_at_s = math.inf
            self._renew_updates_after_s = (
                now_s + self._timing.renewal_interval_s / MAX_RENEWAL_COUNT
            )
        return is_renewal

    def _compute_lead(self, number: int) -> int:
        """Return by how many rounds ``number`` is ahead of its own; negative if it is behind."""
        return (number - self.number + ROUND_MODULUS // 2) % ROUND_MODULUS - ROUND_MODULUS // 2
