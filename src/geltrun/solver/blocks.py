"""A FlowProblem in the memory layout of the kernels.

Each demand's paths form blocks of four, one path per SIMD lane. Padding gives a block's paths one
length, so one loop follows all four.

The blocks' indexes are unsigned, because numba tests every signed index for a negative value.
"""

from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray, build_offsets, compute_row_lengths
from geltrun.solver.compilation import compile_in_place
from geltrun.solver.compiled_paths import compile_paths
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
    tier_value: FloatArray  # [tier]
    inverse_size: FloatArray  # [demand], 1 / demand_gbps
    split_curvature: FloatArray  # [demand], split_penalty / demand_gbps


class BlockArrays(NamedTuple):
    hop_start: IntArray  # [block + 1]
    hop_end: IntArray  # [block]
    arc: IntArray  # [hop, lane]
    cost: FloatArray  # [block, lane], the marginal cost at zero flow
    flow: FloatArray  # [block, lane], the iterate; it may overload an arc


def build_blocks(problem: FlowProblem) -> tuple[DemandArrays, BlockArrays, IntArray]:
    """The last result is each path's index in a flattened ``[block, lane]`` array."""
    paths, arc_count = compile_paths(problem.paths), len(problem.limit_gbps)
    block_offset = build_offsets(
        (compute_row_lengths(paths.demand_offset) + LANE_COUNT - 1) // LANE_COUNT
    )
    block_count, block_offset = int(block_offset[-1]), block_offset.view(np.uint32)
    inverse_size = 1 / np.maximum(problem.demand_gbps, MIN_DIVISOR)
    demands = DemandArrays(
        block_offset[:-1],
        # An empty demand gets no block, because a step would leave it a rounding error as flow.
        np.where(problem.demand_gbps < MIN_DIVISOR, block_offset[:-1], block_offset[1:]),
        np.require(problem.tier_gbps, float, ["C", "W"]),
        problem.tier_value.astype(float),
        inverse_size,
        problem.split_penalty * inverse_size,
    )
    hop_offset = np.zeros(block_count + 1, np.uint32)
    arc_type = np.uint16 if arc_count + PADDING_ARC_COUNT <= 2**16 else np.uint32
    blocks = BlockArrays(
        hop_offset,
        hop_offset[1:],
        np.empty((len(paths.arc), LANE_COUNT), arc_type),
        allocate_vectors(block_count, PROHIBITIVE_COST),
        allocate_vectors(block_count),
    )
    path_slot = np.empty(paths.path_count, np.intp)
    _interleave_paths(
        paths.demand_offset, paths.path_demand, paths.path_offset, paths.hop_path, paths.arc,
        problem.path_cost.astype(float), np.full(paths.path_count, problem.anchor_gbps, float),
        arc_count, demands, blocks, path_slot,
    )  # fmt: skip
    return demands, blocks, path_slot


@compile_in_place
def _interleave_paths(
    demand_offset: IntArray,
    path_demand: IntArray,
    path_offset: IntArray,
    hop_path: IntArray,
    path_arc: IntArray,
    path_cost: FloatArray,
    anchor_gbps: FloatArray,
    arc_count: int,
    demands: DemandArrays,
    blocks: BlockArrays,
    path_slot: IntArray,
) -> None:
    """Fill the last two arguments. Nested loops would mispredict their exits."""
    lane_count = np.uint32(LANE_COUNT)
    for path in range(len(path_slot)):
        demand = np.uint32(path_demand[path])
        path_slot[path] = LANE_COUNT * demands.block_start[demand] + path - demand_offset[demand]
        block, lane = divmod(np.uint32(path_slot[path]), lane_count)
        anchor_term = demands.split_curvature[demand] * anchor_gbps[path]
        blocks.cost[block, lane] = path_cost[path] - anchor_term
        blocks.hop_end[block] = max(
            blocks.hop_end[block], path_offset[path + 1] - path_offset[path]
        )
    for row in range(len(blocks.hop_end)):
        blocks.hop_end[row] += blocks.hop_start[row]
    for row in range(blocks.hop_start[-1]):
        for padding in range(LANE_COUNT):
            blocks.arc[row, padding] = arc_count + padding
    for hop in range(len(path_arc)):
        owner = np.uint32(hop_path[hop])
        block, lane = divmod(np.uint32(path_slot[owner]), lane_count)
        blocks.arc[np.uint32(blocks.hop_start[block] + hop - path_offset[owner]), lane] = path_arc[
            hop
        ]
