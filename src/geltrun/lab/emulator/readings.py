"""The routers' noisy, lossy readings of their own offered traffic.

Reading ``index`` is the mean rate over the interval that ends ``index * interval_s`` scenario
seconds after the start of cycle 0. A router has it ``READING_DELAY_S`` later. A reading depends
only on the scenario, its index and the router's mean part of its site's traffic. A site's routers
have the same bias and noise, but lose their readings independently.

A *short* reading has the same errors, and covers ``SHORT_READING_S``. Traffic is constant inside a
row, so only the first short readings of each row are generated, whether or not any rate changes.
"""

import math

import numpy as np

from geltrun.lab.emulator.observation import (
    BIAS_MEMORY_CYCLES,
    FIRST_CYCLE,
    LOG_ERROR_DEVIATION,
    Stream,
    advance_bias,
    create_generator,
    draw_losses,
)
from geltrun.model.arrays import FloatArray
from geltrun.model.ingress import IngressTimeline
from geltrun.model.scenario import Scenario
from geltrun.model.settings import MAX_READINGS_PER_CYCLE, TIME_TOLERANCE_S
from geltrun.model.traffic import MIN_READ_INTERVAL_S, READING_DELAY_S, SHORT_READING_S

_SHORT_READINGS_PER_ROW = 2


class RouterReadings:
    """Caches the last reading, so one reading of all sites costs one pass over the pairs."""

    def __init__(self, scenario: Scenario, timeline: IngressTimeline | None = None) -> None:
        self._scenario = scenario
        self._timeline = timeline or IngressTimeline(scenario.topology)
        self.interval_s = max(MIN_READ_INTERVAL_S, scenario.cycle_s / MAX_READINGS_PER_CYCLE)
        self._bias_cycle, self._bias = FIRST_CYCLE, self._draw_innovation(FIRST_CYCLE)
        self._cached: tuple[int, FloatArray] | None = None

    def get_index(self, time_s: float) -> int:
        """Return the latest reading that routers have at ``time_s``, in scenario seconds."""
        return math.floor((time_s - READING_DELAY_S + TIME_TOLERANCE_S) / self.interval_s)

    def get_arrival_time(self, index: int) -> float:
        return index * self.interval_s + READING_DELAY_S

    def read_site(self, router: int, index: int) -> FloatArray:
        """Return Gbps in the shape of ``Scenario.get_offered_rates``; NaN where lost."""
        fraction = self.compute_fraction(router, self.get_arrival_time(index), self.interval_s)
        return self.select_pairs(router, self.read_pairs(index)) * fraction

    def select_short_reading(self, router: int, arrival_s: float, gbps: FloatArray) -> FloatArray:
        """Return a router's part of an element of ``list_short_readings``."""
        fraction = self.compute_fraction(router, arrival_s, SHORT_READING_S)
        return self.select_pairs(router, gbps) * fraction

    def compute_fraction(self, router: int, arrival_s: float, duration_s: float) -> float:
        """Return a router's part of its site's traffic in a reading."""
        end_s = arrival_s - READING_DELAY_S
        return float(self._timeline.compute_mean_fractions(end_s - duration_s, end_s)[router])

    def select_pairs(self, router: int, rate_gbps: FloatArray) -> FloatArray:
        """Return by endpoint the part of ``rate_gbps[ingress pair]`` that starts at ``router``."""
        pairs = self._scenario.ingress_pairs
        own = slice(*pairs.source.searchsorted(np.array([router, router + 1], np.int32)))
        demands = pairs.build_demands(rate_gbps).select_pairs(own)
        return demands.to_offered_rates(self._scenario.topology.site_count)

    def read_pairs(self, index: int) -> FloatArray:
        """Return for each ingress pair the Gbps of its whole site; NaN where lost."""
        if self._cached is None or self._cached[0] != index:
            end_s = index * self.interval_s
            self._cached = index, self._draw_reading(Stream.ROUTER_READING, end_s, self.interval_s)
        return self._cached[1]

    def list_short_readings(self, start_s: float, end_s: float) -> list[tuple[float, FloatArray]]:
        """Return (arrival time, Gbps as in ``read_pairs``) of those due in [start_s, end_s)."""
        row_s = self._scenario.traffic.interval_s
        earliest_s = start_s - READING_DELAY_S - (_SHORT_READINGS_PER_ROW + 1) * SHORT_READING_S
        ends_s = {
            (math.ceil((row * row_s - TIME_TOLERANCE_S) / SHORT_READING_S) + count)
            * SHORT_READING_S
            for row in range(max(math.ceil(earliest_s / row_s), 0), math.ceil(end_s / row_s))
            for count in range(1, _SHORT_READINGS_PER_ROW + 1)
        }
        return [
            (
                each + READING_DELAY_S,
                self._draw_reading(Stream.SHORT_READING, each, SHORT_READING_S),
            )
            for each in sorted(ends_s)
            if start_s <= each + READING_DELAY_S < end_s
        ]

    def _draw_reading(self, stream: Stream, end_s: float, duration_s: float) -> FloatArray:
        scenario = self._scenario
        cycle = max(math.floor((end_s - duration_s) / scenario.cycle_s), FIRST_CYCLE)
        offset_s = max(end_s - cycle * scenario.cycle_s, 0.0)
        # A generator's key has whole seconds.
        generator = create_generator(scenario.seed, stream, 0, cycle, offset_s / min(duration_s, 1))
        rate_gbps = scenario.compute_mean_rates(cycle, offset_s - duration_s, offset_s)
        noise = generator.normal(0, LOG_ERROR_DEVIATION, len(rate_gbps))
        is_lost = draw_losses(scenario, scenario.get_row(cycle, offset_s), generator)
        rate_gbps *= np.exp(self._compute_bias(cycle) + noise)
        return np.where(is_lost, np.nan, rate_gbps[scenario.ingress_pairs.site_pair])

    def _compute_bias(self, cycle: int) -> FloatArray:
        first_cycle = max(cycle - BIAS_MEMORY_CYCLES, FIRST_CYCLE)
        if not first_cycle <= self._bias_cycle <= cycle:
            self._bias_cycle, self._bias = first_cycle, self._draw_innovation(first_cycle)
        while self._bias_cycle < cycle:
            self._bias_cycle += 1
            self._bias = advance_bias(self._bias, self._draw_innovation(self._bias_cycle))
        return self._bias

    def _draw_innovation(self, cycle: int) -> FloatArray:
        generator = create_generator(self._scenario.seed, Stream.ROUTER_BIAS, 0, cycle)
        return generator.normal(0, LOG_ERROR_DEVIATION, len(self._scenario.traffic.source))
