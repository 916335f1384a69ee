"""Whether one neighbour is alive, as in BFD (RFC 5880). No I/O. See journal/failure-detection.md.

The hold timer counts polls and reads no clock. The caller caps each poll's duration, so this
router's own stall expires no neighbour.

A paused router still forwards traffic, but floods no failure. Its neighbours must therefore take
its links down within the one second for which a failure may overload a bundle.

On one machine hellos are rare, and the kernel shows whether the neighbour's process is stopped.

While either end is short of CPU time, both send fewer hellos. Queued hellos would delay link state,
and each false timeout costs every router a repair. See journal/scarce-cpu.md.
"""

import math

HELLO_INTERVAL_S = 0.2
# Routers on one host share its CPUs, and a hello costs 0.6 ms. So they also share this rate.
LOCAL_HELLOS_PER_S = 500
LOCAL_HELLO_INTERVAL_S = 1.0  # the minimum
OVERLOADED_HELLO_INTERVAL_S = 2.0
# The links to a neighbour are down after this many hello intervals without a message.
DETECTION_MULTIPLIER = 3
POLLS_PER_HELLO = 2
# TCP resends a lost hello one round trip later. A longer wait would exceed the one second.
MAX_RETRANSMISSION_S = 0.25
PAUSE_DETECTION_DELAY_S = HELLO_INTERVAL_S * (DETECTION_MULTIPLIER + 1 / POLLS_PER_HELLO)
# The hold time after a stream closes. A process restart is faster, and so causes no rerouting.
HOLD_TIME_S = 3.0
# A slow neighbour's hold time grows to twice its silence, up to this. Each message then reduces it.
MAX_HOLD_TIME_S = 12.0
HOLD_TIME_DECAY = 0.99
# The hold time after this router's own start, when all of its neighbours connect at once.
INITIAL_HOLD_TIME_S = 30.0


def compute_local_hello_interval(arc_count: int) -> float:
    interval_s = max(arc_count / LOCAL_HELLOS_PER_S, LOCAL_HELLO_INTERVAL_S)
    return min(interval_s, MAX_HOLD_TIME_S / DETECTION_MULTIPLIER)


class Liveness:
    """A neighbour is heard only while link-state streams are open in both directions."""

    def __init__(self) -> None:
        self.hello_interval_s = math.inf  # without hellos, open streams are enough
        self.round_trip_s = 0.0
        self.heard_at_s = -math.inf  # node clock at the last evidence that it was alive
        self._inbound_count = self._outbound_count = 0
        self._expects_hellos = self.is_overloaded = self.is_neighbour_overloaded = False
        self._awaits_first_message = False  # of the last inbound stream
        self._has_empty_stream = False  # since the last message; new streams then prove nothing
        self._silence_s, self._hold_time_s = 0.0, INITIAL_HOLD_TIME_S
        self._peak_silence_s = 0.0  # between the hellos of this connection, with decay
        self._slow_remaining_s = 0.0  # for this long, a hello may still have the longer interval
        self._stop: object = None  # of its process, at the last poll
        self._is_stopped = False  # at two polls, without running in between

    @property
    def is_alive(self) -> bool:
        return self._silence_s < self._hold_time_s and not self._is_stopped

    def get_poll_interval(self) -> float:
        is_suspected = self._stop is not None and not self._is_stopped
        return (HELLO_INTERVAL_S if is_suspected else self.get_hello_interval()) / POLLS_PER_HELLO

    def record_stop(self, stop: object, now_s: float) -> None:
        """Take None unless its process is stopped, and else a value that changes when it runs."""
        if (
            stop is None and self._is_stopped and self._is_connected()
        ):  # The next hello may not be due yet.
            self._silence_s = 0.0
        elif stop is None and self.is_alive and self.hello_interval_s > LOCAL_HELLO_INTERVAL_S:
            self.heard_at_s = now_s if self._is_connected() else self.heard_at_s
        self._is_stopped, self._stop = stop is not None and stop == self._stop, stop

    def get_hello_interval(self) -> float:
        """Return the interval after an update that states the current ``is_overloaded``."""
        is_slow = self.is_overloaded or self.is_neighbour_overloaded
        return max(self.hello_interval_s, OVERLOADED_HELLO_INTERVAL_S * is_slow)

    def count_streams(self, inbound_change: int = 0, outbound_change: int = 0) -> None:
        if self._is_stopped:  # If the process has been killed, the neighbour stays down.
            self._silence_s = self._hold_time_s
        self._has_empty_stream |= inbound_change < 0 and self._awaits_first_message
        if self._is_connected() and self.is_alive and not self._has_empty_stream:
            self._silence_s, self._hold_time_s = 0.0, HOLD_TIME_S
        self._inbound_count += inbound_change
        self._outbound_count += outbound_change
        if inbound_change > 0:
            # The first message shows whether hellos follow.
            self._expects_hellos = False
            self._awaits_first_message = self.hello_interval_s < math.inf
        if (
            inbound_change + outbound_change > 0
            and self._is_connected()
            and not self._has_empty_stream
        ):
            self._silence_s, self._peak_silence_s, self._hold_time_s = 0.0, 0.0, HOLD_TIME_S
            if self._expects_hellos:  # The first message has preceded the outbound stream.
                self._hold_time_s = max(HOLD_TIME_S, DETECTION_MULTIPLIER * self.hello_interval_s)

    def record_message(
        self, now_s: float, is_neighbour_overloaded: bool = False, sends_rare_hellos: bool = True
    ) -> None:
        """Version 0.5.0 sends no hellos where their interval exceeds ``LOCAL_HELLO_INTERVAL_S``."""
        is_first, self.is_neighbour_overloaded = not self._expects_hellos, is_neighbour_overloaded
        max_interval_s = MAX_HOLD_TIME_S if sends_rare_hellos else LOCAL_HELLO_INTERVAL_S
        self.heard_at_s, self._expects_hellos = now_s, self.hello_interval_s <= max_interval_s
        if self._is_connected() and self._awaits_first_message:
            self._silence_s = 0.0
        self._awaits_first_message = self._has_empty_stream = False
        if self._is_connected() and self._expects_hellos:
            interval_s = self.get_hello_interval()
            if self._slow_remaining_s > 0:
                interval_s = max(interval_s, OVERLOADED_HELLO_INTERVAL_S)
            min_hold_time_s = DETECTION_MULTIPLIER * interval_s
            min_hold_time_s += min(self.round_trip_s, MAX_RETRANSMISSION_S)
            slowdown_s = interval_s - self.hello_interval_s  # That part of a silence is not late.
            silence_s = self._silence_s - slowdown_s
            self._peak_silence_s = max(HOLD_TIME_DECAY * self._peak_silence_s, silence_s)
            late_hold_time_s = 2 * (self._peak_silence_s + slowdown_s)
            hold_time_s = max(min_hold_time_s, late_hold_time_s, HOLD_TIME_S * is_first)
            self._silence_s, self._hold_time_s = 0.0, min(hold_time_s, MAX_HOLD_TIME_S)

    def advance(self, elapsed_s: float, now_s: float) -> None:
        self._slow_remaining_s -= elapsed_s
        if self.is_overloaded or self.is_neighbour_overloaded:
            # One hello tells the other end that the overload is over, and its next one is late too.
            self._slow_remaining_s = DETECTION_MULTIPLIER * OVERLOADED_HELLO_INTERVAL_S
        expects_message = self._expects_hellos or self._awaits_first_message
        if self.is_overloaded and self.is_alive and expects_message and self._is_connected():
            # The hello that would raise the hold time may be waiting in this router's own queue.
            min_hold_time_s = DETECTION_MULTIPLIER * OVERLOADED_HELLO_INTERVAL_S
            self._hold_time_s = max(self._hold_time_s, min_hold_time_s)
        if expects_message or not self._is_connected():
            self._silence_s += elapsed_s
        elif self._stop is None:
            self.heard_at_s = now_s

    def _is_connected(self) -> bool:
        return self._inbound_count > 0 and self._outbound_count > 0
