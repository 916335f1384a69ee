"""The steady state of the fluid data plane: what links drop, and what reaches the endpoints.

Each arc passes a fraction of each slice's arriving traffic. What arrives depends on the fractions
upstream, so they are a fixed point, found by iteration. Router processes reach the same one by
exchanging rates hop by hop.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.paths import PathSet
from geltrun.solver.compilation import compile_kernel

MAX_SWEEP_COUNT = 100
UNDAMPED_SWEEP_COUNT = 8  # congested arcs that feed each other can oscillate without damping


@dataclass(frozen=True, eq=False)
class PathFlows:
    slice_index: int
    paths: PathSet
    flow_gbps: FloatArray  # [path]
    output_index: IntArray  # [demand], int32, into delivered_gbps
    delivered_gbps: FloatArray  # the output of forward_traffic
    delay_gbps_ms: FloatArray  # [1], the output: delivered traffic times its propagation delay

    def forward_traffic(
        self, pass_fraction: FloatArray, latency_ms: FloatArray, arriving_gbps: FloatArray
    ) -> None:
        """Set the outputs and add to ``arriving_gbps``, which is [slice, arc]."""
        self.delay_gbps_ms[0] = _forward_flows(
            self.paths.demand_offset,
            self.paths.path_offset,
            self.paths.arc,
            self.flow_gbps,
            self.output_index,
            pass_fraction[self.slice_index],
            latency_ms,
            arriving_gbps[self.slice_index],
            self.delivered_gbps,
        )


@compile_kernel
def _forward_flows(
    demand_offset: IntArray,
    path_offset: IntArray,
    arc: IntArray,
    flow_gbps: FloatArray,
    output_index: IntArray,
    pass_fraction: FloatArray,
    latency_ms: FloatArray,
    arriving_gbps: FloatArray,
    delivered_gbps: FloatArray,
) -> float:
    delivered_gbps.fill(0.0)
    delay_gbps_ms = 0.0
    for demand in range(len(output_index)):
        for path in range(demand_offset[demand], demand_offset[demand + 1]):
            rate_gbps, path_latency_ms = flow_gbps[path], 0.0
            if rate_gbps > 0:
                for hop in range(path_offset[path], path_offset[path + 1]):
                    arriving_gbps[arc[hop]] += rate_gbps
                    rate_gbps *= pass_fraction[arc[hop]]
                    path_latency_ms += latency_ms[arc[hop]]
                delivered_gbps[output_index[demand]] += rate_gbps
                delay_gbps_ms += rate_gbps * path_latency_ms
    return delay_gbps_ms


def settle_traffic(
    flows: Sequence[PathFlows],
    latency_ms: FloatArray,
    pass_fraction: FloatArray,
    compute_pass_fraction: Callable[[FloatArray], FloatArray],
    tolerance: float,
) -> FloatArray:
    """Iterate ``pass_fraction[slice, arc]`` in place. Return the traffic arriving at each arc."""
    for sweep in range(MAX_SWEEP_COUNT):
        arriving_gbps = np.zeros_like(pass_fraction)
        for item in flows:
            item.forward_traffic(pass_fraction, latency_ms, arriving_gbps)
        step = compute_pass_fraction(arriving_gbps) - pass_fraction
        if np.vdot(np.abs(step), arriving_gbps) <= tolerance * arriving_gbps.sum():
            break
        pass_fraction += step if sweep < UNDAMPED_SWEEP_COUNT else step / 2
    return arriving_gbps


def compute_fitting_fraction(load_gbps: FloatArray, limit_gbps: FloatArray) -> FloatArray:
    """Return the fraction of ``load_gbps`` that fits ``limit_gbps``."""
    fraction = np.ones_like(load_gbps)
    np.divide(limit_gbps, load_gbps, out=fraction, where=load_gbps > limit_gbps)
    return fraction


def compute_delivered_total(
    paths: PathSet, flow_gbps: FloatArray, capacity_gbps: FloatArray
) -> float:
    """Return the Gbps delivered if links drop their excess in proportion, with no policer."""
    demands = np.arange(paths.demand_count, dtype=np.int32)
    flows = PathFlows(0, paths, flow_gbps, demands, np.zeros(len(demands)), np.zeros(1))
    settle_traffic(
        [flows],
        np.zeros_like(capacity_gbps),
        np.ones((1, len(capacity_gbps))),
        lambda arriving_gbps: compute_fitting_fraction(arriving_gbps, capacity_gbps),
        tolerance=1e-8,
    )
    return float(flows.delivered_gbps.sum())
