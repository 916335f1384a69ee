"""Traffic that changes inside a cycle: fluctuation, on/off transfers and shifts."""

import math
from dataclasses import replace

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.errors import InputError
from geltrun.model.limits import check_count, check_traffic_size
from geltrun.model.scenario import Scenario

MAX_GENERATED_ROWS_PER_CYCLE = 300
FLUCTUATION_SIGMA = 0.03  # of a log-normal factor, drawn for each pair and row
ON_OFF_DURATION_S = (60.0, 360.0)


def divide_cycles(scenario: Scenario, rows_per_cycle: int) -> Scenario:
    """Divide a scenario with one row per cycle into fluctuating rows.

    Each site's traffic moves on to the next cycle's level at its own time in the cycle.
    """
    traffic, rng = scenario.traffic, _create_generator(scenario, stream=0)
    check_count("the scenario", "rows per cycle", rows_per_cycle, 1, MAX_GENERATED_ROWS_PER_CYCLE)
    row_count, pairs = traffic.row_count * rows_per_cycle, np.arange(len(traffic.source))
    check_traffic_size("the scenario", row_count, len(pairs))
    delay_rows = rng.integers(rows_per_cycle, size=scenario.topology.site_count)[traffic.source]
    rate_gbps = np.empty((row_count, len(pairs)), np.float32)
    for row in range(row_count):
        factor = rng.lognormal(-(FLUCTUATION_SIGMA**2) / 2, FLUCTUATION_SIGMA, len(pairs))
        cycle = np.maximum((row - delay_rows) // rows_per_cycle, 0)
        rate_gbps[row] = traffic.rate_gbps[cycle, pairs] * factor
    traffic = replace(traffic, rate_gbps=rate_gbps, interval_s=traffic.interval_s / rows_per_cycle)
    return replace(scenario, traffic=traffic, rows_per_cycle=rows_per_cycle)


def add_transfers(scenario: Scenario, pair_fraction: float) -> Scenario:
    """Let ``pair_fraction`` of the pairs alternate between no traffic and twice their rate."""
    if not 0 <= pair_fraction <= 1:
        raise InputError(f"the fraction of on/off pairs is {pair_fraction}; expected 0 to 1")
    traffic, rng = scenario.traffic, _create_generator(scenario, stream=1)
    pairs = np.flatnonzero(rng.random(len(traffic.source)) < pair_fraction)
    is_on = rng.random(len(pairs)) < 0.5
    switch_at_s = rng.uniform(*ON_OFF_DURATION_S, len(pairs)) * rng.random(len(pairs))
    rate_gbps = traffic.rate_gbps.copy()
    for row in range(traffic.row_count):
        while (is_due := switch_at_s <= row * traffic.interval_s).any():
            is_on ^= is_due
            switch_at_s += is_due * rng.uniform(*ON_OFF_DURATION_S, len(pairs))
        rate_gbps[row, pairs] *= 2 * is_on
    return replace(scenario, traffic=replace(traffic, rate_gbps=rate_gbps))


def add_shift(scenario: Scenario, pair_factor: FloatArray, period_cycles: float) -> Scenario:
    """Apply ``pair_factor`` after ``period_cycles``, remove it after as long again, and so on."""
    traffic = scenario.traffic
    period_rows = math.ceil(round(period_cycles * scenario.rows_per_cycle, 6))
    is_shifted: BoolArray = np.arange(traffic.row_count) // period_rows % 2 == 1
    rate_gbps = traffic.rate_gbps.copy()
    rate_gbps[is_shifted] *= pair_factor
    return replace(scenario, traffic=replace(traffic, rate_gbps=rate_gbps))


def _create_generator(scenario: Scenario, stream: int) -> np.random.Generator:
    return np.random.default_rng([scenario.seed % 2**64, 30, stream])
