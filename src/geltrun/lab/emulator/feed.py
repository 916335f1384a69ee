"""One controller's noisy, lossy view of a scenario's true traffic.

Every random draw is keyed by (seed, stream, slice, cycle), so a cycle's telemetry does not depend
on which cycles were requested before it.
"""

import math
from collections import deque
from dataclasses import dataclass
from enum import IntEnum

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.scenario import ROUTER_CRASHES, Scenario, TelemetryModel
from geltrun.model.traffic import BYTES_PER_GIGABIT, CounterReads, Demands, DemandView, Telemetry

# The feed begins here. Until cycle 0 the traffic is that of row 0.
FIRST_CYCLE = -16

_LOG_ERROR_DEVIATION = 0.042  # of the bias, and of the noise
_BIAS_CORRELATION = math.exp(-1 / 12)  # between consecutive cycles
# A 64-bit counter takes years to wrap, so this fraction of them starts just below 2**64.
_WRAPPING_FRACTION = 0.1


class _Stream(IntEnum):
    INITIAL_STATE = 0
    INCREMENT = 1
    LOSS = 2
    VIEW = 3
    VIEW_EXTREMES = 4


@dataclass(frozen=True, eq=False)
class _CounterState:
    cycle: int
    byte_count: IntArray  # [pair], uint64, at the start of the cycle


class TelemetryFeed:
    def __init__(self, scenario: Scenario, site_slice: IntArray, slice_index: int) -> None:
        self._scenario = scenario
        self._traffic = scenario.traffic
        self._slice_index = slice_index
        self._slice_count = int(site_slice.max()) + 1
        self._is_own_pair = site_slice[self._traffic.source] == slice_index
        self._peak_total_gbps = float(self._traffic.rate_gbps.sum(axis=1).max())
        self._router_outages = [
            (fault.target, range(fault.start_cycle, fault.end_cycle or fault.start_cycle))
            for fault in scenario.faults
            if fault.kind in ROUTER_CRASHES
        ]
        self._recent_states: deque[_CounterState] = deque(maxlen=1 - FIRST_CYCLE)
        self._bias: FloatArray = np.zeros(0)  # [pair], in the cycle of the newest state

    def read(self, first_cycle: int, last_cycle: int) -> list[Telemetry]:
        """Return the telemetry of an inclusive range, without the cycles before FIRST_CYCLE."""
        cycles = range(max(first_cycle, FIRST_CYCLE), last_cycle + 1)
        if self._scenario.telemetry.model is TelemetryModel.COUNTERS:
            return [self._read_counters(cycle) for cycle in cycles]
        return [self._build_view(cycle) for cycle in cycles]

    def _create_generator(self, stream: _Stream, cycle: int) -> np.random.Generator:
        slice_key = 0 if stream is _Stream.VIEW_EXTREMES else self._slice_index
        seed = self._scenario.seed % 2**64
        return np.random.default_rng([stream, slice_key, cycle - FIRST_CYCLE, seed])

    def _get_true_rates(self, cycle: int) -> FloatArray:
        return self._traffic.get_demands(self._traffic.get_row(cycle)).rate_gbps

    def _build_view(self, cycle: int) -> DemandView:
        factor = (1 + self._scenario.telemetry.max_divergence) ** self._draw_exponents(cycle)
        rate_gbps = self._get_true_rates(cycle) * factor
        return DemandView(cycle, Demands(self._traffic.source, self._traffic.target, rate_gbps))

    def _draw_exponents(self, cycle: int) -> FloatArray:
        """Return values in [-1/2, 1/2], of shape [pair] or [1]; 0 is the true demand."""
        model = self._scenario.telemetry.model
        if self._slice_count == 1:
            return np.zeros(1)
        if model in (TelemetryModel.OWN_HIGH, TelemetryModel.OWN_LOW):
            return np.where(self._is_own_pair == (model is TelemetryModel.OWN_HIGH), 0.5, -0.5)
        size = len(self._is_own_pair) if model is TelemetryModel.UNIFORM else 1
        exponent = self._create_generator(_Stream.VIEW, cycle).uniform(-0.5, 0.5, size)
        # All feeds agree on one slice that errs low and another that errs high, which keeps the
        # true demand between the controllers' minimum and maximum.
        shared = self._create_generator(_Stream.VIEW_EXTREMES, cycle)
        low_slice = shared.integers(self._slice_count, size=size)
        high_slice = (low_slice + shared.integers(1, self._slice_count, size)) % self._slice_count
        exponent = np.where(low_slice == self._slice_index, -np.abs(exponent), exponent)
        return np.where(high_slice == self._slice_index, np.abs(exponent), exponent)

    def _read_counters(self, cycle: int) -> CounterReads:
        states = self._recent_states
        if not states or cycle < states[0].cycle:
            self._initialize_counters()
        while states[-1].cycle < cycle:
            self._advance_counters()
        is_read = ~self._draw_losses(cycle)
        return CounterReads(
            cycle,
            self._traffic.source[is_read],
            self._traffic.target[is_read],
            states[cycle - states[0].cycle].byte_count[is_read],
            np.full(np.count_nonzero(is_read), float(cycle * self._traffic.interval_s)),
        )

    def _compute_byte_counts(self, rate_gbps: FloatArray) -> IntArray:
        byte_count = rate_gbps * (self._traffic.interval_s * BYTES_PER_GIGABIT)
        return np.asarray(np.minimum(byte_count, 2.0**63), np.uint64)

    def _initialize_counters(self) -> None:
        generator = self._create_generator(_Stream.INITIAL_STATE, FIRST_CYCLE)
        pair_count = len(self._is_own_pair)
        cycles_to_wrap = generator.uniform(0, self._traffic.row_count - FIRST_CYCLE, pair_count)
        byte_count = np.where(
            generator.random(pair_count) < _WRAPPING_FRACTION,
            ~self._compute_byte_counts(self._get_true_rates(0) * cycles_to_wrap),
            generator.integers(2**64, size=pair_count, dtype=np.uint64),
        )
        self._bias = generator.normal(0, _LOG_ERROR_DEVIATION, pair_count)
        self._recent_states.clear()
        self._recent_states.append(_CounterState(FIRST_CYCLE, byte_count))

    def _advance_counters(self) -> None:
        state = self._recent_states[-1]
        generator = self._create_generator(_Stream.INCREMENT, state.cycle)
        noise, innovation = generator.normal(0, _LOG_ERROR_DEVIATION, (2, len(self._bias)))
        measured_gbps = self._get_true_rates(state.cycle) * np.exp(self._bias + noise)
        byte_count = state.byte_count + self._compute_byte_counts(measured_gbps)
        for site, outage in self._router_outages:
            if outage.stop == state.cycle + 1:
                byte_count[self._traffic.source == site] = 0
        self._bias *= _BIAS_CORRELATION
        self._bias += math.sqrt(1 - _BIAS_CORRELATION**2) * innovation
        self._recent_states.append(_CounterState(state.cycle + 1, byte_count))

    def _draw_losses(self, cycle: int) -> BoolArray:
        """Return ``is_lost[pair]``. Half of the loss probability is for whole routers."""
        generator = self._create_generator(_Stream.LOSS, cycle)
        relative_load = self._get_true_rates(cycle).sum() / (self._peak_total_gbps or 1.0)
        half_loss = self._scenario.telemetry.peak_read_loss * relative_load / 2
        is_site_lost = generator.random(self._scenario.topology.site_count) < half_loss
        for site, outage in self._router_outages:
            is_site_lost[site] |= cycle in outage
        is_pair_lost = generator.random(len(self._is_own_pair)) < half_loss / (1 - half_loss)
        is_lost: BoolArray = is_site_lost[self._traffic.source] | is_pair_lost
        return is_lost
