"""One controller's noisy, lossy view of a scenario's true traffic.

Every random draw is keyed by (seed, stream, slice, time). Each interval between two scheduled reads
has its own noise. A sample depends only on its time, so neither another reader nor a restart can
change it. Counters are by ingress router, and the parts of a pair of sites share its errors.

A cluster outlives its scenario, at constant traffic. From ``steady_cycle`` on, the counters have a
closed form, so that a restart does not recompute the cluster's whole age.
"""

import itertools
import math
from collections import defaultdict, deque
from dataclasses import dataclass

import numpy as np

from geltrun.lab.emulator.observation import (
    BIAS_CORRELATION_CYCLES,
    FIRST_CYCLE,
    LOG_ERROR_DEVIATION,
    Stream,
    advance_bias,
    create_generator,
    draw_losses,
)
from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.classes import select_classes
from geltrun.model.ingress import IngressTimeline, compute_offered_fractions
from geltrun.model.scenario import ROUTER_CRASHES, Scenario, TelemetryModel
from geltrun.model.settings import TIME_TOLERANCE_S
from geltrun.model.traffic import (
    BYTES_PER_GIGABIT,
    MIN_READ_INTERVAL_S,
    CounterReads,
    DemandView,
    Telemetry,
)

# A 64-bit counter takes years to wrap, so this fraction of them starts just below 2**64.
_WRAPPING_FRACTION = 0.1
STEADY_DELAY_CYCLES = 128  # from the scenario's end
# The counters jump by this at the steady cycle. No rate explains it, so a controller discards that
# increment, as after a reset. It would accept the smaller jump between two kinds of noise.
_STEADY_JUMP_BYTES = np.uint64(2**63)
_REMEMBERED_READ_COUNT = 512  # of each reader


@dataclass(frozen=True, eq=False)
class _CounterState:
    cycle: int
    offset_s: float
    byte_count: IntArray  # [ingress pair], uint64
    bias: FloatArray  # [pair], of the log rate during ``cycle``


class TelemetryFeed:
    def __init__(
        self,
        scenario: Scenario,
        router_slice: IntArray,
        slice_index: int,
        read_interval_s: float | None = None,
        timeline: IngressTimeline | None = None,
    ) -> None:
        """``read_interval_s`` is in scenario seconds. The default is one read per cycle.

        ``timeline`` must have the moves up to the time of each read.
        """
        self.steady_cycle = scenario.cycle_count + STEADY_DELAY_CYCLES
        self._scenario = scenario
        self._traffic, self._pairs = scenario.traffic, scenario.ingress_pairs
        self._timeline = timeline or IngressTimeline(scenario.topology)
        self._slice_index = slice_index
        self._slice_count = int(router_slice.max()) + 1
        is_own_site = scenario.topology.find_sites_with(router_slice == slice_index)
        self._is_own_pair = is_own_site[self._traffic.source]
        # The time of the last move in the steady cycles that a read has passed, and the seconds by
        # [ingress pair] that the moves until then add to those counted at the present fractions.
        self._steady_moves: tuple[float, FloatArray | float] = -math.inf, 0.0
        self._router_crashes = [fault for fault in scenario.faults if fault.kind in ROUTER_CRASHES]
        self._read_interval_s = read_interval_s or scenario.cycle_s
        # By reader, the (cycle, offset_s) of its last reads inside a cycle.
        self._reads: dict[str, deque[tuple[int, float]]] = defaultdict(
            lambda: deque(maxlen=_REMEMBERED_READ_COUNT)
        )
        self._state: _CounterState
        self._initialize_counters()

    def read(
        self, first_cycle: int, last_cycle: int, offset_s: float = 0.0, reader: str = ""
    ) -> list[Telemetry]:
        """Return one sample per cycle of an inclusive range, without those before FIRST_CYCLE.

        The last is taken ``offset_s`` into its cycle. If that is within ``MIN_READ_INTERVAL_S`` of
        a cycle's start or of another read by ``reader``, it repeats the nearest served read.
        """
        offset_s = self._admit_read(last_cycle, offset_s, reader)
        has_counters = self._scenario.telemetry.model is TelemetryModel.COUNTERS
        take_sample = self._read_counters if has_counters else self._build_view
        cycles = range(max(first_cycle, FIRST_CYCLE), last_cycle + 1)
        return [take_sample(cycle, offset_s * (cycle == last_cycle)) for cycle in cycles]

    def _admit_read(self, cycle: int, offset_s: float, reader: str) -> float:
        """Return the offset of the read that serves a request for ``offset_s``."""
        offsets_s = [0.0, *(each_s for index, each_s in self._reads[reader] if index == cycle)]
        spacing_s = min(abs(offset_s - each) for each in (*offsets_s, self._scenario.cycle_s))
        if spacing_s < MIN_READ_INTERVAL_S - TIME_TOLERANCE_S:
            return min(offsets_s, key=lambda each: abs(offset_s - each))
        self._reads[reader].append((cycle, offset_s))
        return offset_s

    def _create_generator(self, stream: Stream, cycle: int, offset_s: float) -> np.random.Generator:
        slice_index = 0 if stream is Stream.VIEW_EXTREMES else self._slice_index
        return create_generator(self._scenario.seed, stream, slice_index, cycle, offset_s)

    def _build_view(self, cycle: int, offset_s: float) -> DemandView:
        exponent = self._draw_exponents(cycle, offset_s)
        factor = (1 + self._scenario.telemetry.max_divergence) ** exponent
        demands = self._traffic.get_demands(self._scenario.get_row(cycle, offset_s))
        topology = self._scenario.topology
        is_ingress = self._timeline.get_state(cycle * self._scenario.cycle_s + offset_s)
        # A view has the true demand of every pair, also of a site with no router in service.
        fraction = compute_offered_fractions(topology, is_ingress)
        rate_gbps = self._pairs.split_rates(demands.rate_gbps * factor, fraction)
        return DemandView(cycle, self._pairs.build_demands(rate_gbps))

    def _draw_exponents(self, cycle: int, offset_s: float) -> FloatArray:
        """Return values in [-1/2, 1/2], of shape [pair] or [1]; 0 is the true demand."""
        model = self._scenario.telemetry.model
        if self._slice_count == 1:
            return np.zeros(1)
        if model in (TelemetryModel.OWN_HIGH, TelemetryModel.OWN_LOW):
            return np.where(self._is_own_pair == (model is TelemetryModel.OWN_HIGH), 0.5, -0.5)
        size = len(self._is_own_pair) if model is TelemetryModel.UNIFORM else 1
        exponent = self._create_generator(Stream.VIEW, cycle, offset_s).uniform(-0.5, 0.5, size)
        # All feeds agree on one slice that errs low and another that errs high, which keeps the
        # true demand between the controllers' minimum and maximum.
        shared = self._create_generator(Stream.VIEW_EXTREMES, cycle, offset_s)
        low_slice = shared.integers(self._slice_count, size=size)
        high_slice = (low_slice + shared.integers(1, self._slice_count, size)) % self._slice_count
        exponent = np.where(low_slice == self._slice_index, -np.abs(exponent), exponent)
        return np.where(high_slice == self._slice_index, np.abs(exponent), exponent)

    def _read_counters(self, cycle: int, offset_s: float) -> CounterReads:
        traffic, scenario = self._pairs, self._scenario
        generator = self._create_generator(Stream.LOSS, cycle, offset_s)
        is_read = ~draw_losses(scenario, scenario.get_row(cycle, offset_s), generator)
        for fault in self._router_crashes:
            if fault.is_active(cycle, offset_s):
                is_read &= traffic.source != fault.target
        return CounterReads(
            cycle,
            traffic.source[is_read],
            traffic.target[is_read],
            self._compute_counts(cycle, offset_s)[is_read],
            np.full(np.count_nonzero(is_read), float(cycle * scenario.cycle_s + offset_s)),
            select_classes(traffic.traffic_class, is_read),
        )

    def _compute_counts(self, cycle: int, offset_s: float) -> IntArray:
        if cycle >= self.steady_cycle:
            return self._compute_steady_counts(cycle, offset_s)
        if cycle < self._cycle_states[0].cycle:
            self._initialize_counters()
        state = max(
            (
                each
                for each in (*self._cycle_states, self._state)
                if (each.cycle, each.offset_s) <= (cycle, offset_s + TIME_TOLERANCE_S)
            ),
            key=lambda each: (each.cycle, each.offset_s),
        )
        while state.cycle < cycle or self._get_interval_end(state) <= offset_s + TIME_TOLERANCE_S:
            state = self._advance_counters(state, self._get_interval_end(state))
            if state.cycle > self._cycle_states[-1].cycle:
                self._cycle_states.append(state)
            if state.cycle > cycle:  # ``offset_s`` is within the tolerance of the cycle's end.
                return state.byte_count
        self._state = state
        if offset_s > state.offset_s + TIME_TOLERANCE_S:
            state = self._advance_counters(state, offset_s)
        return state.byte_count

    def _get_interval_end(self, state: _CounterState) -> float:
        """Return the offset of the next scheduled read. Before cycle 0 there is one per cycle."""
        cycle_s, interval_s = self._scenario.cycle_s, self._read_interval_s
        end_s = (round(state.offset_s / interval_s) + 1) * interval_s
        return end_s if state.cycle >= 0 and end_s < cycle_s - TIME_TOLERANCE_S else cycle_s

    def _compute_steady_counts(self, cycle: int, offset_s: float) -> IntArray:
        """Each counter runs at the true rate, on a clock with a slow and a fast error."""
        pairs, timeline, cycle_s = self._pairs, self._timeline, self._scenario.cycle_s
        time_s = cycle * cycle_s + offset_s
        since_s, moved_s = self._steady_moves
        if not self.steady_cycle * cycle_s <= since_s <= time_s:
            since_s, moved_s = self.steady_cycle * cycle_s, 0.0
        for move_at_s in timeline.list_move_times(since_s, time_s):
            step = timeline.get_fractions(since_s) - timeline.get_fractions(move_at_s)
            moved_s = moved_s + pairs.split_rates(self._compute_counted_time(0, move_at_s), step)
            self._steady_moves = (since_s := move_at_s), moved_s
        counted_s = moved_s + pairs.split_rates(
            self._compute_counted_time(cycle, offset_s), timeline.get_fractions(since_s)
        )
        rate_gbps = self._traffic.rate_gbps[-1][pairs.site_pair]
        byte_count = rate_gbps * counted_s * BYTES_PER_GIGABIT % 2.0**64
        return np.asarray(byte_count, np.uint64) + self._initial_byte_count + _STEADY_JUMP_BYTES

    def _compute_counted_time(self, cycle: int, offset_s: float) -> FloatArray:
        """Return the seconds on each pair's clock."""
        cycle_s = self._scenario.cycle_s
        elapsed_s = (cycle - FIRST_CYCLE) * cycle_s + offset_s
        return (
            elapsed_s
            + self._draw_time_error(
                Stream.STEADY_BIAS, elapsed_s, BIAS_CORRELATION_CYCLES * cycle_s
            )
            + self._draw_time_error(Stream.STEADY_NOISE, elapsed_s, cycle_s)
        )

    def _draw_time_error(self, stream: Stream, elapsed_s: float, interval_s: float) -> FloatArray:
        """Interpolate one draw per ``interval_s``. The slope's deviation is that of a rate."""
        index, remainder_s = divmod(elapsed_s, interval_s)
        deviation_s = LOG_ERROR_DEVIATION * interval_s / math.sqrt(2)
        before, after = (
            self._create_generator(stream, each, 0.0).normal(0, deviation_s, len(self._is_own_pair))
            for each in (int(index), int(index) + 1)
        )
        return before + (after - before) * (remainder_s / interval_s)

    def _initialize_counters(self) -> None:
        generator = self._create_generator(Stream.INITIAL_STATE, FIRST_CYCLE, 0.0)
        scenario, pair_count = self._scenario, len(self._pairs.source)
        fraction = self._timeline.get_fractions(-math.inf)
        rate_gbps = self._pairs.split_rates(self._traffic.get_demands(0).rate_gbps, fraction)
        cycles_to_wrap = generator.uniform(0, scenario.cycle_count - FIRST_CYCLE, pair_count)
        byte_count = np.where(
            generator.random(pair_count) < _WRAPPING_FRACTION,
            ~_count_bytes(rate_gbps * cycles_to_wrap, scenario.cycle_s),
            generator.integers(2**64, size=pair_count, dtype=np.uint64),
        )
        self._initial_byte_count = byte_count
        bias = generator.normal(0, LOG_ERROR_DEVIATION, len(self._is_own_pair))
        # At the start of the last read's interval, and of the latest cycles.
        self._state = _CounterState(FIRST_CYCLE, 0.0, byte_count, bias)
        self._cycle_states: deque[_CounterState] = deque([self._state], maxlen=1 - FIRST_CYCLE)

    def _advance_counters(self, state: _CounterState, end_s: float) -> _CounterState:
        """Add the increment up to ``end_s``, which is at most the next scheduled read."""
        scenario, cycle, start_s, bias = self._scenario, state.cycle, state.offset_s, state.bias
        next_cycle, offset_s = (cycle, end_s) if end_s < scenario.cycle_s else (cycle + 1, 0.0)
        noise_offset_s = self._get_interval_end(state) % scenario.cycle_s
        generator = self._create_generator(Stream.INCREMENT, cycle, noise_offset_s)
        factor = np.exp(bias + generator.normal(0, LOG_ERROR_DEVIATION, len(bias)))

        def count_bytes_since(since_s: float) -> IntArray:
            origin_s, count = cycle * scenario.cycle_s, np.zeros_like(state.byte_count)
            times_s = self._timeline.list_move_times(origin_s + since_s, origin_s + end_s)
            offsets_s = since_s, *(each - origin_s for each in times_s), end_s
            for from_s, until_s in itertools.pairwise(offsets_s):
                router_gbps = scenario.compute_mean_rates(cycle, from_s, until_s) * factor
                fraction = self._timeline.get_fractions(origin_s + from_s)
                count += _count_bytes(
                    self._pairs.split_rates(router_gbps, fraction), until_s - from_s
                )
            return count

        byte_count = state.byte_count + count_bytes_since(start_s)
        for fault in sorted(self._router_crashes, key=lambda fault: fault.end):
            if (cycle, start_s) < fault.end <= (next_cycle, offset_s):
                is_reset = self._pairs.source == fault.target
                byte_count[is_reset] = count_bytes_since(fault.end[1] or end_s)[is_reset]
        if next_cycle > cycle:
            bias = advance_bias(bias, generator.normal(0, LOG_ERROR_DEVIATION, len(bias)))
        return _CounterState(next_cycle, offset_s, byte_count, bias)


def _count_bytes(rate_gbps: FloatArray, duration_s: float) -> IntArray:
    byte_count = rate_gbps * (duration_s * BYTES_PER_GIGABIT)
    return np.asarray(np.minimum(byte_count, 2.0**63), np.uint64)
