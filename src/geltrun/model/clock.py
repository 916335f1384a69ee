"""The node clock, and its comparison with the clocks of other nodes. No I/O.

A node counts time on the machine's *boot clock*, which never steps and includes suspends. It adds
an offset, which it takes from the wall clock at its start. Only two things change the offset:

- A *correction* steps it to the time of the node's peers (see ``ClockVoting``).
- *Slewing* moves it at ``SLEW_RATE``, so that no drift accumulates (see ``compute_slew``).

Every ``offset_s`` and ``vote_s`` of a peer says how far a time is ahead of this node's clock.
"""

import logging
import math
import statistics
from bisect import bisect_right
from collections.abc import Callable, Iterable
from enum import Enum, auto
from typing import NamedTuple

from geltrun.model.clock_votes import NO_VOTES, VOTE_RESOLUTION_S, Votes, VoteTable
from geltrun.model.messages import LinkStateUpdate
from geltrun.model.topology import Topology

SLEW_RATE = 500e-6  # also the most by which NTP corrects an oscillator
SLEW_INTERVAL_S = 1.0
MAX_DRIFT_S = 0.5
MAX_WALL_OFFSET_S = 1.0
# A message that takes longer cannot be told from a difference of the clocks.
MAX_MESSAGE_DELAY_S = 1.0
MAX_LATENCY_S = 0.15  # of a path; the rest of a longer exchange was spent before the response
MIN_STEP_S = 0.25  # a smaller change of a wall clock is left to slewing
# Neighbours tolerate the error that slewing adds. The margin of a bridge covers twice this much.
SLEW_MARGIN = 1 + 1 / 16
# Of a vote, in clock errors. The rest of that margin covers the error of measuring the votes.
VOTE_RADIUS = 1 + 1 / 32
MAX_UPDATE_ERROR_S = 0.1  # An update whose clock is further off is checked before its votes count.
ANNOUNCEMENT_INTERVAL_S = 0.1
# Without a new voter for this long, any time that a majority supports can be elected. The steps to
# it must end within 5 s of the last start, after which no router may stop admitting traffic.
VOTE_TIMEOUT_S = 3.5
MIN_CORRECTION_FRACTION = 0.125  # of the tolerated difference of two clocks
# An update whose clock is behind may only be late, so it is checked this rarely.
CHECK_INTERVAL_S = 30.0

logger = logging.getLogger(__name__)


class _Slew(NamedTuple):
    start_s: float  # on the boot clock
    offset_s: float  # of the node clock from the boot clock, at start_s
    change_s: float  # of the offset, in total


class NodeClock:
    """Its arguments are the functions that read the machine's two clocks."""

    def __init__(
        self, read_boot_clock: Callable[[], float], read_wall_clock: Callable[[], float]
    ) -> None:
        self.read_boot_clock = read_boot_clock
        self.read_wall_clock = read_wall_clock
        self.peers: PeerClocks | None = None  # a replayer only makes corrections
        self._has_wall_fault = False  # the wall clock is more than MAX_WALL_OFFSET_S off
        self.reset_offset()

    def reset_offset(self) -> None:
        """Take the time of the wall clock."""
        # A preemption between the two reads can only lower the difference.
        offset_s = max(self.read_wall_clock() - self.read_boot_clock() for _ in range(3))
        self._slew = _Slew(self.read_boot_clock(), offset_s, 0.0)

    def correct_offset(self, step_s: float) -> None:
        boot_s = self.read_boot_clock()
        self._slew = _Slew(boot_s, self._compute_offset(boot_s) + step_s, 0.0)

    def read_time(self) -> float:
        boot_s = self.read_boot_clock()
        offset_s = self._compute_offset(boot_s)
        if boot_s >= self._slew.start_s + SLEW_INTERVAL_S:
            wall_offset_s = self.read_wall_clock() - self.read_boot_clock() - offset_s
            change_s = self._filter_wall_offset(wall_offset_s)
            if self.peers:
                self.peers.record_slew(offset_s - self._slew.offset_s)
                change_s = self.peers.compute_slew(change_s)
            self._slew = _Slew(boot_s, offset_s, change_s)
        return boot_s + offset_s

    def read_wall_offset(self) -> float:
        """Return how far the wall clock is ahead."""
        return max(self.read_wall_clock() - self.read_time() for _ in range(2))  # as above

    def _compute_offset(self, boot_s: float) -> float:
        start_s, offset_s, change_s = self._slew
        limit_s = SLEW_RATE * (boot_s - start_s)
        return offset_s + min(max(change_s, -limit_s), limit_s)

    def _filter_wall_offset(self, wall_offset_s: float) -> float:
        had_fault, self._has_wall_fault = (
            self._has_wall_fault,
            abs(wall_offset_s) > MAX_WALL_OFFSET_S,
        )
        if self._has_wall_fault and not had_fault:
            logger.error("ignoring the wall clock, which is %+.3f s off", wall_offset_s)
        return 0.0 if self._has_wall_fault else wall_offset_s


class _Sample(NamedTuple):
    """A peer's response. Its clock's offset is from ``min_offset_s`` to one round trip more."""

    min_offset_s: float = 0.0
    round_trip_s: float = 0.0
    max_latency_s: float = MAX_LATENCY_S
    is_provisional: bool = False
    vote_offset_s: float = 0.0  # of the peer's vote from the peer's clock

    def estimate_offset(self, shift_s: float = 0.0) -> float:
        """Return the offset plus ``shift_s``, or 0 if the delay of a message can explain it."""
        offset_s = self.min_offset_s + shift_s
        if offset_s <= 0 <= offset_s + self.round_trip_s:
            return 0.0
        return offset_s + self.delay_s

    @property
    def delay_s(self) -> float:
        """The estimated delay of the response."""
        return min(self.round_trip_s / 2, self.max_latency_s)

    def select_certain_votes(self, votes: Votes, peer_vote_s: float) -> Votes:
        """Omit those of the peer's ``votes`` that a slow response may have misplaced."""
        shift_s = self.vote_offset_s - peer_vote_s
        peer_offset_s = self.estimate_offset(self.vote_offset_s) - peer_vote_s
        offsets_s = {
            voter: offset_s
            for voter, offset_s in votes.offsets_s.items()
            if abs(self.estimate_offset(shift_s + offset_s) - peer_offset_s - offset_s) < MIN_STEP_S
        }
        return Votes(votes.voters - (votes.offsets_s.keys() - offsets_s.keys()), offsets_s)

    def apply_step(self, step_s: float) -> "_Sample":
        """Keep the vote's estimate across a step of this node's clock, or steps could alternate."""
        vote_offset_s = self.estimate_offset(self.vote_offset_s) - self.min_offset_s - self.delay_s
        return self._replace(min_offset_s=self.min_offset_s - step_s, vote_offset_s=vote_offset_s)


class PeerClocks:
    """The clocks of a router's neighbours, or of a controller's routers."""

    def __init__(self, clock_error_s: float) -> None:
        self.tolerance_s = 2 * clock_error_s + 1e-6
        self._samples: dict[int, _Sample] = {}  # by peer
        # By peer: the bounds of its last vote, plus _slewed_s at its arrival.
        self._vote_bounds_s: dict[int, tuple[float, float]] = {}
        self._slewed_s = 0.0

    def agrees_with(self, peer: int) -> bool:
        sample = self._samples.get(peer, _Sample())
        return -self.tolerance_s - sample.round_trip_s <= sample.min_offset_s <= self.tolerance_s

    def record_response(self, peer: int, offset_s: float, round_trip_s: float) -> bool:
        """``offset_s`` is the response's clock minus this node's. Return whether that is usable."""
        is_plausible = -self.tolerance_s - MAX_MESSAGE_DELAY_S <= offset_s <= self.tolerance_s
        if not (is_plausible or (round_trip_s <= MAX_MESSAGE_DELAY_S and math.isfinite(offset_s))):
            return False
        self._samples[peer] = _Sample(offset_s, round_trip_s)
        self._record_vote(peer, offset_s, round_trip_s)
        return True

    def discard_peer(self, peer: int) -> None:
        self._samples.pop(peer, None)
        self._vote_bounds_s.pop(peer, None)

    def record_slew(self, change_s: float) -> None:
        self._slewed_s += change_s

    def compute_correction(self) -> float:
        """Return the step to the median of the largest group of clocks, if that is a majority.

        The step deviates from the median as far as that group needs to agree, with some slack.
        """
        offsets_s = sorted(sample.estimate_offset() for sample in self._samples.values())
        width_s = 2 * self.tolerance_s
        groups = (
            offsets_s[index : bisect_right(offsets_s, low + width_s)]
            for index, low in enumerate(offsets_s)
        )
        if 2 * len(group := max(groups, key=len, default=[])) <= len(offsets_s):
            return 0.0
        radius_s = max(self.tolerance_s * (1 - MIN_CORRECTION_FRACTION), (group[-1] - group[0]) / 2)
        return min(max(statistics.median(group), group[-1] - radius_s), group[0] + radius_s)

    def compute_slew(self, wall_offset_s: float) -> float:
        """Return the part of ``wall_offset_s`` that most peers vote for too.

        One wrong wall clock therefore moves a node clock by at most the delay of a message. A node
        whose two clocks drift together is held within ``MAX_DRIFT_S`` of the median vote.
        """
        votes_s = [
            min(max(low_s - self._slewed_s, wall_offset_s), high_s - self._slewed_s)
            for low_s, high_s in list(self._vote_bounds_s.values())
        ]
        majority_s = _find_majority_offset(votes_s, len(votes_s))
        change_s = statistics.median([0.0, wall_offset_s, majority_s])
        median_s = statistics.median([0.0, *votes_s])
        return min(max(change_s, median_s - MAX_DRIFT_S), median_s + MAX_DRIFT_S)

    def _record_vote(self, peer: int, min_vote_s: float, delay_s: float) -> None:
        if abs(min_vote_s) <= self.tolerance_s + MAX_WALL_OFFSET_S:
            low_s = min_vote_s + self._slewed_s
            self._vote_bounds_s[peer] = low_s, low_s + delay_s


class _WallStep(NamedTuple):
    time_s: float
    wall_offset_s: float  # after the step


class ClockState(Enum):
    UNSET = auto()  # it comes from wall clocks that may be wrong
    HOLDOVER = auto()  # it is probably right, but no neighbour may rely on it
    CONFIRMED = auto()


class ClockVoting(PeerClocks):
    """Decides a router's time. Each router *votes* with its wall clock.

    Neighbours exchange the votes that they know (see ``clock_votes``). The median vote is *elected*
    once most routers of the whole network support it. A router that has an elected time calls it
    *confirmed*, and passes it on without a new vote, so no region with one error can hold out.

    A router takes the confirmed time, its own or a neighbour's, that is nearest to the median of
    their votes. If there is none, it takes the elected time, or else that median. It takes that
    time exactly, with two exceptions that spare a running router a step: a clock in holdover may
    differ by the tolerance, and a first start keeps a time that a majority supports. The states::

        UNSET, HOLDOVER --most routers vote for it, or a neighbour has it confirmed--> CONFIRMED
        CONFIRMED --the wall clock steps, or the process was paused--> HOLDOVER
        any state --a correction by more than the tolerance--> UNSET
    """

    def __init__(
        self, clock_error_s: float, topology: Topology, router: int, is_first_start: bool
    ) -> None:
        super().__init__(SLEW_MARGIN * clock_error_s)
        self.state = ClockState.UNSET
        self.correction_s = 0.0  # to apply to the clock; then call ``record_correction``
        self.table = VoteTable(VOTE_RADIUS * clock_error_s)
        self._is_first_start = is_first_start  # until a correction or a holdover
        self._router = router
        self._provisional_peers: set[int] = set()  # by their last updates
        self._retried_peers: set[int] = set()  # their next response counts even if it is slow
        # By source of the last step: how far behind it this clock is if the response was read late.
        self._max_lags_s: dict[int, float] = {}
        self._lag_s = 0.0  # the part of that which a later update has proven
        self._lag_check_until_s = math.inf  # afterwards, a difference may have other causes
        self._wall_offset_s = 0.0
        self._followed_slew_s = 0.0  # the part of ``_slewed_s`` that the votes include
        self._wall_step = _WallStep(-math.inf, 0.0)  # the last one
        self._check_at_s = self._announce_at_s = -math.inf  # the earliest times of the next ones
        self._report_at_s = -math.inf  # likewise
        self._unlogged_offset_s = 0.0
        self._announced_votes: object = None
        self._vote_timeout_at_s, self._has_vote_timed_out = math.inf, False
        self._voter_count = 0  # at the last announcement
        self.set_topology(topology)

    @property
    def is_provisional(self) -> bool:
        return self.state is not ClockState.CONFIRMED

    @property
    def vote_s(self) -> float:
        """Once the node clock is set, it replaces a wall clock that is far off."""
        is_usable = self.state is ClockState.UNSET or abs(self._wall_offset_s) <= MAX_WALL_OFFSET_S
        return self._wall_offset_s if is_usable else 0.0

    def set_topology(self, topology: Topology) -> None:
        self._router_count = topology.router_count
        self.latencies_s = {  # by neighbour
            int(topology.arc_head[arc]): float(topology.arc_latency_ms[arc]) / 1000
            for arc in topology.find_outgoing_arcs(self._router)
        }

    def get_votes(self, peer: int) -> Votes:
        """A confirmed clock has votes only at a first start, for neighbours that still count."""
        is_needed = self.is_provisional or peer in self._provisional_peers
        return self.table.encode_votes() if is_needed else NO_VOTES

    def take_unlogged_offset(self) -> float:
        """Return the least by which a neighbour is ahead, if that is due to be logged; else 0."""
        offset_s, self._unlogged_offset_s = self._unlogged_offset_s, 0.0
        return offset_s

    def get_announcement_time(self) -> float:
        """Return when the neighbours are due an update with this router's votes."""
        is_announced = (self.state, self.table.version, self.vote_s) == self._announced_votes
        return self._vote_timeout_at_s if is_announced else self._announce_at_s

    def record_announcement(self, now_s: float) -> None:
        self._announced_votes = self.state, self.table.version, self.vote_s
        if now_s >= self._vote_timeout_at_s:  # The next announcement selects the time again.
            self._has_vote_timed_out, self._announced_votes = True, None
        previous_count, self._voter_count = self._voter_count, self.table.voter_count
        is_open = self.is_provisional and not self._has_vote_timed_out
        if not (is_open and self.table.has_quorum(self._router_count)):
            self._vote_timeout_at_s = math.inf
        elif self._voter_count > previous_count or self._vote_timeout_at_s == math.inf:
            self._vote_timeout_at_s = now_s + VOTE_TIMEOUT_S
        self._announce_at_s = now_s + ANNOUNCEMENT_INTERVAL_S

    def detect_wall_step(self, wall_offset_s: float, now_s: float) -> bool:
        """Return whether the wall clock has moved so far that the neighbours must respond again."""
        self._follow_slew()
        if abs(wall_offset_s - self._wall_offset_s) > VOTE_RESOLUTION_S:
            self._wall_offset_s = wall_offset_s
        if abs(wall_offset_s - self._wall_step.wall_offset_s) <= MIN_STEP_S:
            return False
        self.start_holdover()
        self._wall_step = _WallStep(now_s, wall_offset_s)
        return True

    def start_holdover(self) -> None:
        """The boot clock may have stopped or jumped."""
        self.state = self.state if self.is_provisional else ClockState.HOLDOVER
        self._is_first_start &= self.state is ClockState.UNSET
        self._samples, self._has_vote_timed_out = {}, False
        self.table.clear_votes()
        self._max_lags_s, self._lag_s = {}, 0.0

    def discard_peer(self, peer: int) -> None:
        super().discard_peer(peer)
        self.table.discard_peer(peer)
        self._retried_peers.discard(peer)
        self._max_lags_s.pop(peer, None)

    def record_update(self, peer: int, update: LinkStateUpdate, now_s: float) -> bool:
        """Return whether ``update`` must be checked by a response, whose delay is known."""
        offset_s = update.clock_s - now_s
        self._record_vote(peer, offset_s + update.clock_vote_s, self.latencies_s[peer])
        if offset_s > MAX_UPDATE_ERROR_S and now_s >= self._report_at_s:
            self._unlogged_offset_s, self._report_at_s = offset_s, now_s + CHECK_INTERVAL_S
        has_unknown_offset = self._has_outdated_sample(peer, update)
        if not (has_unknown_offset or self._may_have_restarted(peer, update, offset_s)):
            has_unknown_offset = not self._merge_votes(peer, update, offset_s)
        self._lag_check_until_s = min(self._lag_check_until_s, now_s + CHECK_INTERVAL_S)
        max_lag_s = self._max_lags_s.get(peer, 0.0) if now_s < self._lag_check_until_s else 0.0
        if MIN_STEP_S < offset_s <= max_lag_s:
            self._lag_s, self.correction_s = offset_s, self.correction_s or offset_s
        if offset_s < -self.tolerance_s and self.state is not ClockState.UNSET:
            if now_s < self._check_at_s:
                return False
            self._check_at_s = now_s + CHECK_INTERVAL_S
        # A short stop is corrected only by the response of a confirmed neighbour.
        may_be_behind = self._wall_offset_s > MIN_STEP_S and offset_s > MIN_STEP_S
        needs_sample = may_be_behind and self._samples.get(peer, _Sample()).is_provisional
        can_confirm = (self.is_provisional or needs_sample) and not update.is_clock_provisional
        return can_confirm or has_unknown_offset or abs(offset_s) > self.tolerance_s

    def record_sample(
        self, peer: int, response: LinkStateUpdate, round_trip_s: float, now_s: float
    ) -> bool:
        """Return whether the clock of ``response`` is usable. It is not across a possible stop."""
        offset_s, vote_s = response.clock_s - now_s, response.clock_vote_s
        is_usable = now_s - round_trip_s >= self._wall_step.time_s and math.isfinite(vote_s)
        latency_s, is_provisional = self.latencies_s.get(peer, 0.0), response.is_clock_provisional
        sample = _Sample(offset_s, round_trip_s, latency_s, is_provisional, vote_s)
        is_usable = is_usable and not self._start_retry(peer, sample)
        if not (is_usable and self.record_response(peer, offset_s, round_trip_s)):
            return False
        self._samples[peer] = sample
        self._record_vote(peer, offset_s + vote_s, latency_s)
        self._merge_votes(peer, response, offset_s)
        return True

    def select_time(self, live_peer_count: int, is_starting: bool) -> None:
        """Set ``correction_s``. If none is needed, confirm the clock if possible."""
        votes_s = {
            peer: sample.estimate_offset(sample.vote_offset_s)
            for peer, sample in self._samples.items()
        }
        if self.is_provisional:
            self.table.set_direct_votes(votes_s | {self._router: self.vote_s})
        voter_count = max(live_peer_count, 1) + 1  # A router's own vote is never a majority.
        median_s = _find_majority_offset([*votes_s.values(), self._wall_offset_s], voter_count)
        samples = [*self._samples.values(), _Sample(is_provisional=self.is_provisional)]
        confirmed_s = [each.estimate_offset() for each in samples if not each.is_provisional]
        offset_s = min(confirmed_s, key=lambda each: abs(each - median_s), default=median_s)
        elected_s = None if confirmed_s else self._find_elected_offset()
        if self._keeps_first_time():
            offset_s = elected_s = 0.0
        elif elected_s is not None:
            offset_s = elected_s
        # During a start, a confirmed time may still be on its way.
        is_final = bool(confirmed_s) or (elected_s is not None and not is_starting)
        # A short stop of the boot clock puts the wall clock and the confirmed time ahead alike.
        stop_s = min(offset_s, self._wall_offset_s - VOTE_RESOLUTION_S)
        if not confirmed_s:
            stop_s = min(stop_s, self._find_unconfirmed_lag(live_peer_count))
        # An earlier time may be that of a stopped machine. No fault puts a confirmed clock ahead.
        may_step_back = self.is_provisional and len(self._samples) >= live_peer_count
        if offset_s < -self.tolerance_s and not (is_starting or may_step_back):
            self.correction_s = 0.0
            return
        if abs(offset_s) > self._get_step_threshold(is_final, is_starting):
            self.correction_s = offset_s
        elif VOTE_RESOLUTION_S < median_s <= self.tolerance_s < max(confirmed_s, default=0.0):
            self.correction_s = median_s  # towards a neighbour whose bundle would stay down
        else:
            self.correction_s = stop_s if stop_s > MIN_STEP_S else self._lag_s
        if is_final and not self.correction_s:
            if self.is_provisional and not self._is_first_start:
                self.table.clear_votes()
            self.state, self._has_vote_timed_out = ClockState.CONFIRMED, False

    def record_correction(self) -> None:
        """The clock has stepped by ``correction_s``."""
        step_s, self.correction_s, self._is_first_start = self.correction_s, 0.0, False
        if self.is_provisional:
            self.table.record_step(step_s)
        else:
            self.table.clear_votes()
        if abs(step_s) > self.tolerance_s:
            self.state = ClockState.UNSET
        self._max_lags_s, self._lag_s, self._lag_check_until_s = {}, 0.0, math.inf
        for peer, sample in self._samples.items():
            if sample.estimate_offset() == step_s:
                self._max_lags_s[peer] = min(sample.round_trip_s, self.tolerance_s)
            self._samples[peer] = sample.apply_step(step_s)
        time_s, wall_offset_s = self._wall_step
        self._wall_step = _WallStep(time_s + step_s, wall_offset_s - step_s)
        self._wall_offset_s -= step_s
        self._vote_timeout_at_s += step_s
        self._check_at_s = self._announce_at_s = self._report_at_s = -math.inf
        self.record_slew(step_s)
        self._followed_slew_s += step_s

    def _follow_slew(self) -> None:
        """Slewing moves this clock away from the votes, which are not measured again."""
        if abs(slew_s := self._slewed_s - self._followed_slew_s) > VOTE_RESOLUTION_S:
            self._followed_slew_s += slew_s
            for peer, sample in self._samples.items():
                self._samples[peer] = sample._replace(vote_offset_s=sample.vote_offset_s - slew_s)
            if self.is_provisional:
                self.table.record_step(slew_s)

    def _start_retry(self, peer: int, sample: _Sample) -> bool:
        """A step would include the time that a response has waited here, so ask once more."""
        is_slow = sample.round_trip_s > 2 * sample.max_latency_s + VOTE_RESOLUTION_S
        may_step = self.is_provisional and sample.estimate_offset() != 0
        is_due = is_slow and may_step and peer not in self._retried_peers
        (self._retried_peers.add if is_due else self._retried_peers.discard)(peer)
        return is_due

    def _get_step_threshold(self, is_final: bool, is_starting: bool) -> float:
        """A step interrupts the traffic of a running router, unless it is short and forward."""
        if is_starting:
            return VOTE_RESOLUTION_S
        if self.state is ClockState.UNSET and is_final:
            return min(self.table.radius_s / 2, MIN_STEP_S)
        return self.tolerance_s

    def _find_unconfirmed_lag(self, live_peer_count: int) -> float:
        """Return how far all neighbours are ahead of a clock that was never confirmed, or 0."""
        if self.state is not ClockState.UNSET or len(self._samples) < live_peer_count:
            return 0.0
        return min((sample.estimate_offset() for sample in self._samples.values()), default=0.0)

    def _keeps_first_time(self) -> bool:
        if not (self._is_first_start and self.is_provisional):
            return False
        return self.table.has_majority(0.0, self.table.radius_s, self._router_count)

    def _find_elected_offset(self) -> float | None:
        table, router_count = self.table, self._router_count
        is_holdover = self.state is ClockState.HOLDOVER
        if is_holdover and table.has_majority(0.0, self.tolerance_s, router_count):
            return 0.0
        offset_s = table.find_elected_offset(router_count)
        if offset_s is None and self._has_vote_timed_out:
            offset_s = table.find_supported_offset(router_count)
        # The median moves with each measurement, and each step back would repeat a start.
        is_near = offset_s is not None and abs(offset_s) <= min(table.radius_s / 2, MIN_STEP_S)
        return 0.0 if is_near else offset_s

    def _has_outdated_sample(self, peer: int, update: LinkStateUpdate) -> bool:
        """Return whether the peer's last response would misplace this router's vote in ``update``.

        A peer whose wall clock has moved back, as across a restart, otherwise only seems late.
        """
        peer_offset_s = self._estimate_voter_offset(peer, update)
        if peer_offset_s is None or not self._has_own_vote(update):
            return False
        vote_s = peer_offset_s + update.clock_vote_offsets_s.get(self._router, 0.0)
        return abs(vote_s - self.vote_s) > MIN_STEP_S

    def _may_have_restarted(self, peer: int, update: LinkStateUpdate, min_offset_s: float) -> bool:
        """Return whether ``update`` seems late, and lacks the vote that would confirm that.

        Its votes are then ignored. The peer sends them again once it has measured this router's.
        """
        peer_offset_s = self._estimate_voter_offset(peer, update)
        if peer_offset_s is None or self._has_own_vote(update):
            return False
        return peer_offset_s - min_offset_s > self.latencies_s[peer] + MIN_STEP_S

    def _has_own_vote(self, update: LinkStateUpdate) -> bool:
        return self._router in update.clock_vote_offsets_s or self._router in update.clock_voters

    def _estimate_voter_offset(self, peer: int, update: LinkStateUpdate) -> float | None:
        """Return that of the peer's clock by its last response, if both routers are voting."""
        sample = self._samples.get(peer)
        if not (sample and self.is_provisional and update.is_clock_provisional):
            return None
        return sample.estimate_offset(sample.vote_offset_s) - update.clock_vote_s

    def _merge_votes(self, peer: int, update: LinkStateUpdate, min_offset_s: float) -> bool:
        """Return False if only a response can show the offset of the peer's clock.

        ``min_offset_s`` includes the unknown delay of ``update``, which must not move the votes.
        So they are placed by the peer's own vote in its last response, which no step changes.
        """
        is_provisional = update.is_clock_provisional
        (self._provisional_peers.add if is_provisional else self._provisional_peers.discard)(peer)
        if not (self.is_provisional and (is_provisional or self._is_first_start)):
            return True
        offset_s, max_delay_s = 0.0, self.latencies_s.get(peer, 0.0) + MAX_UPDATE_ERROR_S
        if sample := self._samples.get(peer):
            offset_s = sample.estimate_offset(sample.vote_offset_s) - update.clock_vote_s
            max_delay_s = self.tolerance_s + sample.round_trip_s
        if not -max_delay_s <= min_offset_s - offset_s <= MAX_UPDATE_ERROR_S:
            return False
        votes = Votes(update.clock_voters, update.clock_vote_offsets_s)
        if sample and sample.round_trip_s > MIN_STEP_S:
            votes = sample.select_certain_votes(votes, update.clock_vote_s)
        self.table.merge_votes(peer, votes, offset_s)
        return True


def _find_majority_offset(offsets_s: Iterable[float], voter_count: int) -> float:
    """Return the farthest offset that most of ``voter_count`` reach. Missing offsets count as 0."""
    ordered_s, index = sorted(offsets_s), voter_count // 2
    if index >= len(ordered_s):
        return 0.0
    return max(0.0, ordered_s[-1 - index]) + min(0.0, ordered_s[index])
