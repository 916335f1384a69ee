"""The node clock, and its comparison with the clocks of other nodes. No I/O.

A node counts time on the machine's *boot clock*, which never steps and includes suspends. It adds
an offset, which it takes from the wall clock at its start. Only two things change the offset:

- A *correction* steps it, because most peers prove that it is wrong (see ``PeerClocks``).
- *Slewing* moves it towards the wall clock at ``SLEW_RATE``, so that no drift accumulates. It stops
  ``MAX_DRIFT_S`` from the peers' median, and ignores a wall clock that has stepped.
"""

import logging
import math
import statistics
from collections.abc import Callable
from typing import NamedTuple

SLEW_RATE = 500e-6  # also the most by which NTP corrects an oscillator
SLEW_INTERVAL_S = 1.0
MAX_DRIFT_S = 0.5
MAX_WALL_OFFSET_S = 1.0
# A message that takes longer cannot be told from a difference of the clocks.
MAX_MESSAGE_DELAY_S = 1.0
MAX_ROUND_TRIP_S = 0.3  # of a link; the rest of a longer exchange was spent before the response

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
        self.peers = PeerClocks(0.0, 0)  # replaced by a node that has peers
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
            self._slew = _Slew(boot_s, offset_s, self._select_change(wall_offset_s))
        return boot_s + offset_s

    def read_wall_offset(self) -> float:
        """Return how far the wall clock is ahead."""
        return self.read_wall_clock() - self.read_time()

    def _compute_offset(self, boot_s: float) -> float:
        start_s, offset_s, change_s = self._slew
        limit_s = SLEW_RATE * (boot_s - start_s)
        return offset_s + min(max(change_s, -limit_s), limit_s)

    def _select_change(self, wall_offset_s: float) -> float:
        had_fault, self._has_wall_fault = (
            self._has_wall_fault,
            abs(wall_offset_s) > MAX_WALL_OFFSET_S,
        )
        if self._has_wall_fault and not had_fault:
            logger.error("ignoring the wall clock, which is %+.3f s off", wall_offset_s)
        change_s = 0.0 if self._has_wall_fault else wall_offset_s
        median_s = self.peers.compute_median_offset()
        return min(max(change_s, median_s - MAX_DRIFT_S), median_s + MAX_DRIFT_S)


class _Sample(NamedTuple):
    """Bounds on how far a peer's clock is ahead of this node's."""

    min_offset_s: float
    max_offset_s: float
    is_provisional: bool

    @property
    def estimated_offset_s(self) -> float:
        """This assumes equal delays in both directions."""
        return self.min_offset_s + min(self.max_offset_s - self.min_offset_s, MAX_ROUND_TRIP_S) / 2


class PeerClocks:
    """The clocks of a router's neighbours, or of a controller's routers.

    A clock is *provisional* until most of the node's peers have agreed with it. Provisional clocks
    count only if there are no others, so nodes that start with one error cannot confirm each other.
    """

    def __init__(self, clock_error_s: float, peer_count: int) -> None:
        self.peer_count = peer_count
        self.is_provisional = True
        self.tolerance_s = 2 * clock_error_s + 1e-6
        self._samples: dict[int, _Sample] = {}  # by peer

    @property
    def is_disputed(self) -> bool:
        """Whether most of the clocks that count disagree with this node's, or none is known."""
        samples = self._list_established() or list(self._samples.values())
        return 2 * sum(map(self._agrees, samples)) < max(len(samples), min(self.peer_count, 1))

    @property
    def has_quorum(self) -> bool:
        """Whether enough clocks are known to correct that of a starting node."""
        return bool(self._list_established()) or 2 * len(self._samples) > self.peer_count + 1

    def agrees_with(self, peer: int) -> bool:
        return peer not in self._samples or self._agrees(self._samples[peer])

    def supports_step(self, step_s: float) -> bool:
        """Return whether most clocks that count would certainly be nearer after the step."""
        samples = self._list_established() or list(self._samples.values())
        offsets_s = (min(max(0.0, each.min_offset_s), each.max_offset_s) for each in samples)
        return 2 * sum(abs(each - step_s) < abs(each) for each in offsets_s) > len(samples)

    def record_response(
        self, peer: int, offset_s: float, round_trip_s: float, is_provisional: bool = False
    ) -> bool:
        """``offset_s`` is the response's clock minus this node's. Return whether that is usable."""
        is_plausible = -self.tolerance_s - MAX_MESSAGE_DELAY_S <= offset_s <= self.tolerance_s
        if not (is_plausible or (round_trip_s <= MAX_MESSAGE_DELAY_S and math.isfinite(offset_s))):
            return False
        self._samples[peer] = _Sample(offset_s, offset_s + round_trip_s, is_provisional)
        if self.is_provisional:
            self.is_provisional = (
                2 * sum(map(self._agrees, self._samples.values())) <= self.peer_count
            )
        return True

    def discard_samples(self) -> None:
        self._samples, self.is_provisional = {}, True

    def discard_peer(self, peer: int) -> None:
        self._samples.pop(peer, None)

    def record_correction(self, step_s: float) -> None:
        self.is_provisional |= abs(step_s) > self.tolerance_s
        for peer, (min_s, max_s, is_provisional) in self._samples.items():
            self._samples[peer] = _Sample(min_s - step_s, max_s - step_s, is_provisional)

    def compute_correction(self, is_starting: bool = False) -> float:
        """Return the step to the median peer, or 0 unless most are certainly ahead or behind."""
        samples = self._list_established()
        voter_count = len(samples) + (not (self.is_provisional or is_starting))
        if not samples:
            samples, voter_count = list(self._samples.values()), self.peer_count + 1
        index = voter_count // 2
        if index >= len(samples):
            return 0.0

        def find_step(min_offsets_s: list[float], max_offsets_s: list[float]) -> float:
            return min(max(0.0, sorted(min_offsets_s)[-1 - index]), sorted(max_offsets_s)[index])

        if not find_step(
            [each.min_offset_s for each in samples], [each.max_offset_s for each in samples]
        ):
            return 0.0
        offsets_s = [each.estimated_offset_s for each in samples]
        return find_step(offsets_s, offsets_s)

    def compute_median_offset(self) -> float:
        """Return how far the median is ahead, of this node and the peers that agree with it."""
        samples = filter(self._agrees, list(self._samples.values()))
        return statistics.median([0.0, *(each.min_offset_s for each in samples)])

    def _list_established(self) -> list[_Sample]:
        return [sample for sample in self._samples.values() if not sample.is_provisional]

    def _agrees(self, sample: _Sample) -> bool:
        return sample.min_offset_s <= self.tolerance_s and sample.max_offset_s >= -self.tolerance_s
