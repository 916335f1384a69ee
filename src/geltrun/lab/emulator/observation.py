"""The errors of a measurement of offered traffic, for controllers and routers alike."""

import math
from enum import IntEnum

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.scenario import Scenario

# Measurements begin here. Until cycle 0 the traffic is that of row 0.
FIRST_CYCLE = -16

LOG_ERROR_DEVIATION = 0.042  # of the bias, and of the noise
BIAS_CORRELATION_CYCLES = 12
_BIAS_CORRELATION = math.exp(-1 / BIAS_CORRELATION_CYCLES)  # between consecutive cycles
# After this many cycles, an innovation's weight in the bias is below the precision of a float.
BIAS_MEMORY_CYCLES = 40 * BIAS_CORRELATION_CYCLES


class Stream(IntEnum):
    INITIAL_STATE = 0
    INCREMENT = 1
    LOSS = 2
    VIEW = 3
    VIEW_EXTREMES = 4
    ROUTER_BIAS = 5
    ROUTER_READING = 6
    STEADY_BIAS = 7
    STEADY_NOISE = 8
    SHORT_READING = 9


def create_generator(
    seed: int, stream: Stream, slice_index: int, cycle: int, offset_s: float = 0.0
) -> np.random.Generator:
    key = [stream, slice_index, cycle - FIRST_CYCLE, seed % 2**64]
    return np.random.default_rng([*key, round(offset_s)] if offset_s else key)


def advance_bias(bias: FloatArray, innovation: FloatArray) -> FloatArray:
    """Return the next cycle's bias. ``innovation`` has the deviation ``LOG_ERROR_DEVIATION``."""
    return _BIAS_CORRELATION * bias + math.sqrt(1 - _BIAS_CORRELATION**2) * innovation


def draw_losses(scenario: Scenario, row: int, generator: np.random.Generator) -> BoolArray:
    """Return ``is_lost[ingress pair]``. Half of the loss probability is for whole routers."""
    source = scenario.ingress_pairs.source
    half_loss = scenario.telemetry.peak_read_loss * scenario.relative_load[row] / 2
    is_router_lost = generator.random(scenario.topology.router_count) < half_loss
    is_pair_lost = generator.random(len(source)) < half_loss / (1 - half_loss)
    is_lost: BoolArray = is_router_lost[source] | is_pair_lost
    return is_lost
