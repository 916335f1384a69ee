"""Run-time settings that all nodes of a cluster have in common.

Times named ``now_s``, ``time_s`` and ``*_at_s`` are on the node clock: Unix time in a cluster of
processes and virtual time in a simulation. One cycle lasts ``cycle_s`` on the node clock and
represents ``interval_s`` scenario seconds.
"""

import math
from dataclasses import dataclass, replace
from enum import StrEnum
from typing import Annotated

from msgspec import Meta

from geltrun.model.limits import MAX_TIME_S, MIN_INTERVAL_S
from geltrun.model.shares import ClassPriority, ShareMode
from geltrun.model.traffic import MIN_READ_INTERVAL_S

# A plan of cycle t expires at the start of cycle t + LEASE_CYCLES.
LEASE_CYCLES = 4
# Of a cycle. Routers leave a plan about two clock errors before it expires.
MAX_CLOCK_ERROR_FRACTION = 0.05
# How late a router may leave an expired plan, as a fraction of the tolerated clock error.
TIMER_LATENESS = 0.25
SHARE_READING_SCENARIO_S = 10.0
MAX_READINGS_PER_CYCLE = 90  # a cycle above 15 minutes has longer intervals
SHARE_LEASE_READINGS = 4
# Also in a run whose cycles are compressed, the lease outlasts a stall of a busy machine.
MIN_SHARE_LEASE_S = 30.0
SAMPLE_INTERVAL_S = 1.0  # between two logged readings of a driver
TIME_TOLERANCE_S = 1e-6  # above the rounding error of a sum of scenario seconds
# However much a run compresses its cycles, messages and solves take real time.
MIN_REACTION_SCALE = 0.05

# The bounds are checked when a stored file is decoded.
Seconds = Annotated[float, Meta(ge=0, le=MAX_TIME_S)]
Interval = Annotated[float, Meta(ge=MIN_INTERVAL_S, le=MAX_TIME_S)]


class Mode(StrEnum):
    BUDGETED = "budgeted"
    REGULARIZED = "regularized"
    LP = "lp"


@dataclass(frozen=True)
class ClusterSettings:
    mode: Mode = Mode.BUDGETED
    epoch_s: Seconds = 0.0  # node clock at the start of cycle 0
    cycle_s: Interval = 300.0
    interval_s: Interval = 300.0
    clock_error_s: Seconds = 1.0  # the largest tolerated offset of a node clock from true time
    # Controllers read every router's counters over gNMI instead of their replayer's feed. It is off
    # because the reads then lack the scenario's noise, losses and history. Enable it to exercise
    # the read path of a real network. See journal/gnmi-and-bgp.md.
    has_gnmi_reads: bool = False
    gnmi_cache_s: Seconds = 0.0  # how much older than its timestamp a counter's value may be
    gnmi_max_updates: Annotated[int, Meta(ge=1)] = 128  # per notification of a subscription
    gobgp_port: int | None = None  # of the API of the GoBGP on each controller's machine
    share_mode: ShareMode = ShareMode.STATIC  # until an operator selects another
    class_priority: ClassPriority = ClassPriority.NETWORK
    has_packets: bool = False  # the routers forward the scenario's traffic as packets

    def replace_cycle(self, cycle_s: float) -> "ClusterSettings":
        """Return these settings with ``cycle_s``, and a clock error that is small beside it."""
        clock_error_s = min(ClusterSettings.clock_error_s, MAX_CLOCK_ERROR_FRACTION * cycle_s)
        return replace(self, cycle_s=cycle_s, clock_error_s=clock_error_s)

    @property
    def reaction_scale(self) -> float:
        """Node seconds per scenario second, for the timers of reactions inside a cycle."""
        return max(self.cycle_s / self.interval_s, MIN_REACTION_SCALE)

    @property
    def read_interval_s(self) -> float:
        """Scenario seconds between a controller's scheduled reads."""
        return MIN_READ_INTERVAL_S * self.reaction_scale * self.interval_s / self.cycle_s

    @property
    def share_reading_interval_s(self) -> float:
        return SHARE_READING_SCENARIO_S * self.reaction_scale

    @property
    def share_lease_s(self) -> float:
        """How long a headend may use a granted share without a renewal."""
        return max(SHARE_LEASE_READINGS * self.share_reading_interval_s, MIN_SHARE_LEASE_S)

    def get_cycle(self, time_s: float) -> int:
        return math.floor(self.to_cycles(time_s))

    def to_cycles(self, time_s: float) -> float:
        """Return the fractional cycles since the start of cycle 0."""
        return (time_s - self.epoch_s) / self.cycle_s

    def get_cycle_start(self, cycle: int) -> float:
        return self.epoch_s + cycle * self.cycle_s

    def get_time(self, cycle: int, offset_s: float) -> float:
        """Return the node clock ``offset_s`` scenario seconds after the start of ``cycle``."""
        return self.get_cycle_start(cycle) + offset_s * self.cycle_s / self.interval_s

    def get_offset(self, cycle: int, time_s: float) -> float:
        """Return the scenario seconds since the start of ``cycle``."""
        return (time_s - self.get_cycle_start(cycle)) * self.interval_s / self.cycle_s

    def compute_settled_time(self, cycle: int) -> float:
        """Return a time at the end of ``cycle``, but before routers bridge to their safe plans."""
        margin_s = min(3 * self.clock_error_s + 1e-3, self.cycle_s / 3)
        return self.get_cycle_start(cycle + 1) - margin_s

    def is_before_epoch(self, now_s: float) -> bool:
        """Return whether cycle 0 has not started on any tolerated clock."""
        return now_s < self.epoch_s - 2 * self.clock_error_s

    def compute_lease_bound(self, now_s: float) -> float:
        """Return the latest end of any lease granted so far, by a controller with any clock."""
        # The microsecond keeps a rounding error from selecting the previous cycle.
        latest_clock_s = now_s + 2 * self.clock_error_s + 1e-6
        return self.get_cycle_start(self.get_cycle(latest_clock_s) + LEASE_CYCLES)

    def to_scenario_seconds(self, time_s: float) -> float:
        """Return the scenario seconds since the start of cycle 0."""
        return (time_s - self.epoch_s) * self.interval_s / self.cycle_s
