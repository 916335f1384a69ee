"""A FlowProblem in the memory layout of the kernels.

Each demand's paths form blocks of four, one path per SIMD lane. Padding gives a block's paths one
length, so one loop follows all four.

The blocks' indexes are unsigned, because numba tests every signed index for a negative value.
"""

from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, build_offsets
from geltrun.solver.compilation import compile_in_place, compile_inline
from geltrun.solver.problem import FlowProblem
from geltrun.solver.vectors import LANE_COUNT, allocate_vectors

MIN_DIVISOR = 1e-100
# The cost of a lane without a path, and the price of an arc with a limit of 0.
PROHIBITIVE_COST = 1e100
# One padding arc per lane follows the real arcs. It has no price and no limit.
PADDING_ARC_COUNT = LANE_COUNT


class DemandArrays(NamedTuple):
    block_start: IntArray  # [demand]
    block_end: IntArray  # [demand]
    tier_gbps: FloatArray  # [demand, tier]
    tier_value: FloatArray  # [demand, tier]
    inverse_size: FloatArray  # [demand], 1 / demand_gbps
    split_curvature: FloatArray  # [demand], split_penalty / demand_gbps


class BlockArrays(NamedTuple):
    hop_start: IntArray  # [block + 1]
    hop_end: IntArray  # [block]
    arc: IntArray  # [hop, lane]
    cost: FloatArray  # [block, lane], the marginal cost at zero flow
    flow: FloatArray  # [block, lane], the iterate; it may overload an arc


def build_blocks(problem: FlowProblem) -> tuple[DemandArrays, BlockArrays, BoolArray]:
    """The last result is ``has_path[block, lane]``, which selects the paths in their order."""
    paths, arc_count = problem.paths, len(problem.limit_gbps)
    block_offset = build_offsets((np.diff(paths.demand_offset) + LANE_COUNT - 1) // LANE_COUNT)
    inverse_size = 1 / np.maximum(problem.demand_gbps, MIN_DIVISOR)
    demands = DemandArrays(
        block_offset[:-1].view(np.uint32),
        # An empty demand gets no block, because a step would leave it a rounding error as flow.
        np.where(problem.demand_gbps < MIN_DIVISOR, block_offset[:-1], block_offset[1:]).view(
            np.uint32
        ),
        np.require(problem.tier_gbps, float, ["C", "W"]),
        np.full(problem.tier_gbps.shape, problem.tier_value, float),
        inverse_size,
        problem.split_penalty * inverse_size,
    )
    block_count = int(block_offset[-1])
    hop_offset = np.zeros(block_count + 1, np.uint32)
    arc_type = np.promote_types(np.min_scalar_type(arc_count + PADDING_ARC_COUNT), np.uint16)
    arc = np.empty((len(paths.arc), LANE_COUNT), arc_type)
    has_path = np.empty((block_count, LANE_COUNT), bool)
    _interleave_paths(
        paths.demand_offset, paths.path_offset, paths.arc, arc_count, hop_offset[1:], arc, has_path
    )
    cost, flow = allocate_vectors(block_count, PROHIBITIVE_COST), allocate_vectors(block_count)
    path_cost = problem.path_cost
    if problem.anchor_gbps is not None:
        curvature = demands.split_curvature.take(paths.path_demand)
        path_cost = path_cost - curvature * problem.anchor_gbps
    cost[has_path] = path_cost
    return demands, BlockArrays(hop_offset, hop_offset[1:], arc, cost, flow), has_path


@compile_inline
def _get_hop_range(path_offset: IntArray, path: int, path_end: int) -> tuple[int, int]:
    start, end = np.uint64(min(path, path_end)), np.uint64(min(path + 1, path_end))
    return path_offset[start], path_offset[end]


@compile_in_place
def _interleave_paths(
    demand_offset: IntArray,
    path_offset: IntArray,
    path_arc: IntArray,
    arc_count: int,
    hop_end: IntArray,
    arc: IntArray,
    has_path: BoolArray,
) -> None:
    """Fill the last three arrays. A lane without a path has an empty range of hops."""
    block = hop = 0
    for demand in range(len(demand_offset) - 1):
        path_end = demand_offset[demand + 1]
        for first in range(demand_offset[demand], path_end, LANE_COUNT):
            hop_count = 0
            for lane in range(LANE_COUNT):
                start, end = _get_hop_range(path_offset, first + lane, path_end)
                hop_count, has_path[block, lane] = max(hop_count, end - start), end > start
            for lane in range(LANE_COUNT):
                start, end = _get_hop_range(path_offset, first + lane, path_end)
                for depth in range(hop_count):
                    # Arithmetic replaces a branch here, which would be mispredicted.
                    real_arc = path_arc[np.uint64(min(start + depth, end - 1))]
                    padding_arc = (start + depth >= end) * (arc_count + lane)
                    arc[np.uint64(hop + depth), lane] = max(real_arc, padding_arc)
            hop += hop_count
            hop_end[block] = hop
            block += 1
