"""Traffic classes, which have strict priority, and the latency bound of the first.

Classes are optional. Pairs and policies have a ``traffic_class`` field that is ``NO_CLASSES``
without them, which is not encoded. A headend's rates and counters have the shape ``[site]`` without
classes and ``[class, site]`` with them, so ``np.atleast_2d`` gives the rows in order of priority.
"""

from dataclasses import dataclass
from enum import IntEnum
from typing import Final, TypeAlias

import msgspec
import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_LATENCY_MS

MAX_LATENCY_FACTOR = 1000


class TrafficClass(IntEnum):
    """In descending order of priority. Traffic without a class is ``DEFAULT``."""

    INTERACTIVE = 0
    DEFAULT = 1
    BULK = 2


CLASS_COUNT = len(TrafficClass)
# By class, the cost of a lost Gbps where a limit on the paths of a policy forces a choice.
CLASS_LOSS_COSTS = (19.0, 3.0, 1.0)
CLASS_NAMES = tuple(traffic_class.name.lower() for traffic_class in TrafficClass)

ClassArray: TypeAlias = IntArray | msgspec.UnsetType  # int8 values of TrafficClass
ClassName: TypeAlias = str | msgspec.UnsetType
NO_CLASSES: Final = msgspec.UNSET


@dataclass(frozen=True)
class LatencyBound:
    """Interactive traffic takes a path above this latency only instead of being dropped."""

    factor: float = 1.2  # of the pair's lowest live latency
    slack_ms: float = 5.0

    def __post_init__(self) -> None:
        if not 1 <= self.factor <= MAX_LATENCY_FACTOR:
            raise InputError(f"latency_factor is {self.factor}; expected 1 to {MAX_LATENCY_FACTOR}")
        if not 0 <= self.slack_ms <= MAX_LATENCY_MS:
            raise InputError(
                f"latency_slack_ms is {self.slack_ms}; expected 0 to {MAX_LATENCY_MS:,.0f}"
            )

    def compute_max_latency(self, lowest_latency_ms: FloatArray) -> FloatArray:
        return self.factor * lowest_latency_ms + self.slack_ms


DEFAULT_LATENCY_BOUND = LatencyBound()


def select_classes(traffic_class: ClassArray, index: IntArray | BoolArray | slice) -> ClassArray:
    return NO_CLASSES if traffic_class is NO_CLASSES else traffic_class[index]


def get_class_name(traffic_class: ClassArray, index: int | np.intp) -> ClassName:
    return NO_CLASSES if traffic_class is NO_CLASSES else CLASS_NAMES[int(traffic_class[index])]


def fill_classes(traffic_class: ClassArray, length: int) -> IntArray:
    """Return ``traffic_class``, or ``length`` times ``DEFAULT`` for ``NO_CLASSES``."""
    if traffic_class is NO_CLASSES:
        return np.full(length, TrafficClass.DEFAULT, np.int8)
    return traffic_class
