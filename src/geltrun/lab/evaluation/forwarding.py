"""The steady state of the fluid data plane: what links drop, and what reaches the endpoints.

Each arc passes a fraction of each slice's arriving traffic. What arrives depends on the fractions
upstream, so they are a fixed point, found by iteration. Router processes reach the same one by
exchanging rates hop by hop.
"""

from collections.abc import Callable, Sequence

import numpy as np

from geltrun.lab.dataplane.links import compute_pass_fraction
from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.paths import PathSet
from geltrun.solver.compilation import compile_kernel

MAX_SWEEP_COUNT = 100
UNDAMPED_SWEEP_COUNT = 8  # congested arcs that feed each other can oscillate without damping

# The rows of an output: the delivered Gbps, and the same times its propagation delay in ms.
DELIVERED, DELAY = 0, 1


class PathFlows:
    def __init__(self, slice_index: int, paths: PathSet, flow_gbps: FloatArray) -> None:
        self.slice_index = slice_index
        self._paths = paths
        self._flow_gbps = flow_gbps  # [path]
        self.output = np.zeros((2, paths.demand_count))

    def forward_traffic(
        self, pass_fraction: FloatArray, latency_ms: FloatArray, arriving_gbps: FloatArray
    ) -> float:
        """Set the output, add to ``arriving_gbps[slice, arc]``, and return the delivered Gbps."""
        return _forward_flows(
            self._paths.demand_offset,
            self._paths.path_offset,
            self._paths.arc,
            self._flow_gbps,
            pass_fraction[self.slice_index],
            latency_ms,
            arriving_gbps[self.slice_index],
            self.output,
        )


@compile_kernel
def _forward_flows(
    demand_offset: IntArray,
    path_offset: IntArray,
    arc: IntArray,
    flow_gbps: FloatArray,
    pass_fraction: FloatArray,
    latency_ms: FloatArray,
    arriving_gbps: FloatArray,
    output: FloatArray,
) -> float:
    total_gbps = 0.0
    for demand in range(len(demand_offset) - 1):
        delivered_gbps = delay_gbps_ms = 0.0
        for path in range(demand_offset[demand], demand_offset[demand + 1]):
            rate_gbps, path_latency_ms = flow_gbps[path], 0.0
            if rate_gbps > 0:
                for hop in range(path_offset[path], path_offset[path + 1]):
                    arriving_gbps[arc[hop]] += rate_gbps
                    rate_gbps *= pass_fraction[arc[hop]]
                    path_latency_ms += latency_ms[arc[hop]]
                delivered_gbps += rate_gbps
                delay_gbps_ms += rate_gbps * path_latency_ms
        output[DELIVERED, demand], output[DELAY, demand] = delivered_gbps, delay_gbps_ms
        total_gbps += delivered_gbps
    return total_gbps


def settle_traffic(
    flows: Sequence[PathFlows],
    latency_ms: FloatArray,
    pass_fraction: FloatArray,
    apply_links: Callable[[FloatArray], FloatArray],
    tolerance: float,
) -> FloatArray:
    """Iterate ``pass_fraction[slice, arc]`` in place. Return the traffic arriving at each arc."""
    for sweep in range(MAX_SWEEP_COUNT):
        arriving_gbps = np.zeros_like(pass_fraction)
        for item in flows:
            item.forward_traffic(pass_fraction, latency_ms, arriving_gbps)
        step = apply_links(arriving_gbps) - pass_fraction
        if np.vdot(np.abs(step), arriving_gbps) <= tolerance * arriving_gbps.sum():
            break
        pass_fraction += step if sweep < UNDAMPED_SWEEP_COUNT else step / 2
    return arriving_gbps


def compute_deliveries(
    paths: PathSet, flow_gbps: FloatArray, capacity_gbps: FloatArray
) -> FloatArray:
    """Return each demand's Gbps if links drop their excess in proportion, with no policer."""
    flows = PathFlows(0, paths, flow_gbps)
    settle_traffic(
        [flows],
        np.zeros_like(capacity_gbps),
        np.ones((1, len(capacity_gbps))),
        lambda arriving_gbps: compute_pass_fraction(arriving_gbps, capacity_gbps),
        tolerance=1e-8,
    )
    return np.asarray(flows.output[DELIVERED])
