"""The steady state of the fluid data plane: what links drop, and what reaches the endpoints.

Each arc passes a fraction of the arriving traffic of each slice and class. What arrives depends on
the fractions upstream, so they are a fixed point, found by iteration. Router processes reach the
same one by exchanging rates hop by hop. Without classes, the class axis has length 1.
"""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np

from geltrun.lab.dataplane.links import compute_pass_fraction, limit_by_priority
from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.classes import CLASS_COUNT, NO_CLASSES, ClassArray
from geltrun.model.paths import PathSet
from geltrun.solver.compilation import compile_inline, compile_kernel

# The fixed point is solved to this fraction of the traffic. Loads before drops do not depend on it.
DROP_TOLERANCE = 1e-8
MAX_SWEEP_COUNT = 100
UNDAMPED_SWEEP_COUNT = 8

# The rows of an output: the delivered Gbps, the same times its propagation delay in ms, and, only
# with classes, the Gbps delivered above the latency bound.
DELIVERED, DELAY, ABOVE_BOUND = 0, 1, 2


class FlowClasses(NamedTuple):
    traffic_class: IntArray  # [demand], int8
    max_latency_ms: FloatArray  # [demand]
    arc_max_latency_ms: FloatArray = np.zeros(0)  # [arc]; read only under a finite bound


NO_FLOW_CLASSES = FlowClasses(np.zeros(0, np.int8), np.zeros(0))


class PathFlows(NamedTuple):
    """A path carries its weight times the ``unit_gbps`` of its demand."""

    paths: PathSet
    weight: IntArray | FloatArray  # [path]
    unit_gbps: FloatArray  # [demand]
    classes: FlowClasses
    output: FloatArray  # [row, demand]

    def forward_traffic(
        self,
        latency_ms: FloatArray,
        pass_fraction: FloatArray,
        arriving_gbps: FloatArray,
        sign: float = 1.0,
    ) -> float:
        """Set the output, add ``sign`` times the loads, and return the delivered Gbps."""
        return _forward_flows(
            self.paths.demand_offset,
            self.paths.path_offset,
            self.paths.arc,
            self.weight,
            self.unit_gbps,
            *self.classes,
            pass_fraction,
            latency_ms,
            arriving_gbps,
            sign,
            self.output,
        )


@compile_inline
def exceeds_bound(
    arc: IntArray, path_offset: IntArray, path: int, arc_max_latency_ms: FloatArray, bound_ms: float
) -> bool:
    latency_ms = 0.0
    if bound_ms < np.inf:
        for hop in range(np.uint32(path_offset[path]), np.uint32(path_offset[path + 1])):
            latency_ms += arc_max_latency_ms[np.uint32(arc[hop])]
    return latency_ms > bound_ms


@compile_kernel
def _forward_flows(
    demand_offset: IntArray,
    path_offset: IntArray,
    arc: IntArray,
    weight: IntArray | FloatArray,
    unit_gbps: FloatArray,
    traffic_class: IntArray,
    max_latency_ms: FloatArray,
    arc_max_latency_ms: FloatArray,
    pass_fraction: FloatArray,
    latency_ms: FloatArray,
    arriving_gbps: FloatArray,
    sign: float,
    output: FloatArray,
) -> float:
    total_gbps, has_classes = 0.0, len(traffic_class) > 0
    for demand in range(len(demand_offset) - 1):
        delivered_gbps = delay_gbps_ms = above_bound_gbps = 0.0
        queue = traffic_class[demand] if has_classes else 0
        for path in range(np.uint32(demand_offset[demand]), np.uint32(demand_offset[demand + 1])):
            rate_gbps, path_latency_ms = weight[path] * unit_gbps[demand], 0.0
            if rate_gbps > 0:
                for hop in range(np.uint32(path_offset[path]), np.uint32(path_offset[path + 1])):
                    index = np.uint32(arc[hop])
                    arriving_gbps[queue, index] += sign * rate_gbps
                    rate_gbps *= pass_fraction[queue, index]
                    path_latency_ms += latency_ms[index]
                delivered_gbps += rate_gbps
                delay_gbps_ms += rate_gbps * path_latency_ms
                if has_classes and exceeds_bound(
                    arc, path_offset, path, arc_max_latency_ms, max_latency_ms[demand]
                ):
                    above_bound_gbps += rate_gbps
        if has_classes:
            output[ABOVE_BOUND, demand] = above_bound_gbps
        output[DELIVERED, demand], output[DELAY, demand] = delivered_gbps, delay_gbps_ms
        total_gbps += delivered_gbps
    return total_gbps


def compute_damping(sweep: int) -> float:
    """Congested arcs that feed each other can oscillate without damping."""
    return 1.0 if sweep < UNDAMPED_SWEEP_COUNT else 0.5


def compute_deliveries(
    paths: PathSet,
    flow_gbps: FloatArray,
    capacity_gbps: FloatArray,
    traffic_class: ClassArray = NO_CLASSES,
) -> FloatArray:
    """Return each demand's Gbps if links drop their excess, lowest class first, with no policer."""
    classes, class_count = NO_FLOW_CLASSES, 1
    if traffic_class is not NO_CLASSES:
        classes = FlowClasses(traffic_class, np.full(paths.demand_count, np.inf))
        class_count = CLASS_COUNT
    output = np.zeros((ABOVE_BOUND + 1, paths.demand_count))
    flows = PathFlows(paths, flow_gbps, np.ones(paths.demand_count), classes, output)
    forward_traffic = partial(flows.forward_traffic, np.zeros_like(capacity_gbps))
    settle_unpoliced_traffic(forward_traffic, capacity_gbps, class_count)
    return np.asarray(flows.output[DELIVERED])


def settle_unpoliced_traffic(
    forward_traffic: Callable[[FloatArray, FloatArray], object],
    capacity_gbps: FloatArray,
    class_count: int,
) -> FloatArray:
    """Return the Gbps [class, arc] that ``forward_traffic(pass_fraction, gbps)`` adds last."""
    pass_fraction = np.ones((class_count, len(capacity_gbps)))
    for sweep in range(MAX_SWEEP_COUNT):
        arriving_gbps = np.zeros_like(pass_fraction)
        forward_traffic(pass_fraction, arriving_gbps)
        passed_gbps = limit_by_priority(arriving_gbps, capacity_gbps)
        step = compute_pass_fraction(arriving_gbps, passed_gbps) - pass_fraction
        if np.vdot(np.abs(step), arriving_gbps) <= DROP_TOLERANCE * arriving_gbps.sum():
            break
        pass_fraction += compute_damping(sweep) * step
    return arriving_gbps
