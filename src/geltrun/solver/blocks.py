"""A FlowProblem in the memory layout of the kernels.

Each demand's paths form blocks of four, one path per SIMD lane. Padding gives a block's paths one
length, so one loop follows all four.

The blocks' indexes are unsigned, because numba tests every signed index for a negative value.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray, build_offsets, compute_row_lengths
from geltrun.model.paths import PathSet
from geltrun.solver.compilation import compile_in_place, compile_inline
from geltrun.solver.compiled_paths import append_paths, compile_paths
from geltrun.solver.problem import FlowProblem
from geltrun.solver.vectors import LANE_COUNT, allocate_vectors

MIN_DIVISOR = 1e-100
# The cost of a lane without a path, and the price of an arc with a limit of 0.
PROHIBITIVE_COST = 1e100
# One padding arc per lane follows the real arcs. It has no price and no limit.
PADDING_ARC_COUNT = LANE_COUNT
_MIN_SPARE_BLOCK_COUNT = 16


class DemandArrays(NamedTuple):
    block_start: IntArray  # [demand]
    block_end: IntArray  # [demand]; equal to the start if the demand is 0
    path_count: IntArray  # [demand]
    tier_gbps: FloatArray  # [demand, tier]
    tier_value: FloatArray  # [tier]
    inverse_size: FloatArray  # [demand], 1 / demand_gbps
    split_curvature: FloatArray  # [demand], split_penalty / demand_gbps


class BlockArrays(NamedTuple):
    hop_start: IntArray  # [block]
    hop_end: IntArray  # [block]; equal to the start if the block has moved
    arc: IntArray  # [hop, lane]
    path_cost: FloatArray  # [block, lane]
    anchor: FloatArray  # [block, lane]
    cost: FloatArray  # [block, lane], the marginal cost at zero flow
    flow: FloatArray  # [block, lane], the iterate; it may overload an arc


class PathBlocks:
    """A problem's ``demands`` and ``blocks``. Adding a path moves only its own demand's blocks."""

    def __init__(self, problem: FlowProblem) -> None:
        self._problem, self._paths = problem, compile_paths(problem.paths)
        paths, self._arc_count = self._paths, len(problem.limit_gbps)
        path_count = compute_row_lengths(paths.demand_offset).view(np.uint32)
        offset = build_offsets((path_count + LANE_COUNT - 1) // LANE_COUNT).view(np.uint32)
        inverse_size = 1 / np.maximum(problem.demand_gbps, MIN_DIVISOR)
        self.demands = DemandArrays(
            offset[:-1],
            # An empty demand gets no block, because a step would leave it a rounding error as flow.
            np.where(problem.demand_gbps < MIN_DIVISOR, offset[:-1], offset[1:]),
            path_count,
            np.require(problem.tier_gbps, float, ["C", "W"]),
            problem.tier_value.astype(float),
            inverse_size,
            problem.split_penalty * inverse_size,
        )
        self._block_count = int(offset[-1])
        self._buffers = self._allocate_buffers(self._block_count, len(paths.arc))
        self._path_slot: IntArray | None = None
        self._has_changed = False
        self._hop_count = _interleave_paths(
            paths.path_offset, paths.hop_path, paths.arc, paths.path_demand, self.path_slot,
            problem.path_cost.astype(float), np.full(paths.path_count, problem.anchor_gbps, float),
            self._arc_count, self.demands, self._select_used_blocks(),
        )  # fmt: skip

    @property
    def path_slot(self) -> IntArray:
        """[path], its index in a flattened ``[block, lane]`` array."""
        if self._path_slot is None:
            paths = self._paths
            shift = LANE_COUNT * self.demands.block_start.astype(np.intp) - paths.demand_offset[:-1]
            self._path_slot = shift.take(paths.path_demand) + np.arange(paths.path_count)
        return self._path_slot

    def build_problem(self) -> FlowProblem:
        """Return the problem with the paths that were added, and with the present anchor."""
        if not self._has_changed:
            return self._problem
        cost, anchor_gbps = (
            table.take(self.path_slot) for table in (self.blocks.path_cost, self.blocks.anchor)
        )
        return replace(self._problem, paths=self._paths, path_cost=cost, anchor_gbps=anchor_gbps)

    def add_paths(self, added: PathSet, cost: FloatArray) -> None:
        """The paths start without flow, after their demands' other paths."""
        added, start, self._has_changed = compile_paths(added), 0, True
        self._paths, self._path_slot = append_paths(self._paths, added).paths, None
        while True:
            start, self._block_count, self._hop_count = _insert_paths(
                added.path_offset, added.arc, added.path_demand, cost.astype(float), start,
                self._arc_count, self._block_count, self._hop_count, self.demands, self._buffers,
            )  # fmt: skip
            if start == added.path_count:
                break
            old, hop_count = self._buffers, self._hop_count + len(added.arc)
            self._buffers = self._allocate_buffers(len(old.flow), hop_count)
            for source, target in zip(old, self._buffers, strict=True):
                length = self._hop_count if source is old.arc else self._block_count
                target[:length] = source[:length]
        self._select_used_blocks()

    def move_anchor(self) -> None:
        """Make the present flows the anchor."""
        self._has_changed = True
        _move_anchor(self.demands, self.blocks)

    def _allocate_buffers(self, block_count: int, hop_count: int) -> BlockArrays:
        """They are uninitialized, and have room for added blocks."""
        block_count += block_count // 2 + _MIN_SPARE_BLOCK_COUNT
        arc_type = np.uint16 if self._arc_count + PADDING_ARC_COUNT <= 2**16 else np.uint32
        tables = allocate_vectors(4 * block_count, None).reshape(4, block_count, LANE_COUNT)
        hop_start, hop_end = np.empty((2, block_count), np.uint32)
        return BlockArrays(hop_start, hop_end, np.empty((hop_count, LANE_COUNT), arc_type), *tables)

    def _select_used_blocks(self) -> BlockArrays:
        arc = self._buffers.arc
        self.blocks: BlockArrays = BlockArrays._make(
            array if array is arc else array[: self._block_count] for array in self._buffers
        )
        return self.blocks


@compile_inline
def _clear_block(blocks: BlockArrays, block: int) -> None:
    blocks.hop_start[block] = blocks.hop_end[block] = 0
    for lane in range(LANE_COUNT):
        blocks.path_cost[block, lane] = blocks.cost[block, lane] = PROHIBITIVE_COST
        blocks.anchor[block, lane] = blocks.flow[block, lane] = 0.0


@compile_in_place
def _interleave_paths(
    path_offset: IntArray,
    hop_path: IntArray,
    path_arc: IntArray,
    path_demand: IntArray,
    path_slot: IntArray,
    path_cost: FloatArray,
    anchor_gbps: FloatArray,
    arc_count: int,
    demands: DemandArrays,
    blocks: BlockArrays,
) -> int:
    """Fill ``blocks``, and return their hop count. Nested loops would mispredict their exits."""
    lane_count, hop_count = np.uint32(LANE_COUNT), 0
    for row in range(len(blocks.hop_end)):
        _clear_block(blocks, row)
    for path in range(len(path_slot)):
        block, lane = divmod(np.uint32(path_slot[path]), lane_count)
        anchor_term = demands.split_curvature[np.uint32(path_demand[path])] * anchor_gbps[path]
        blocks.path_cost[block, lane], blocks.anchor[block, lane] = (
            path_cost[path],
            anchor_gbps[path],
        )
        blocks.cost[block, lane] = path_cost[path] - anchor_term
        length = path_offset[path + 1] - path_offset[path]
        blocks.hop_end[block] = max(blocks.hop_end[block], length)
    for row in range(len(blocks.hop_end)):
        blocks.hop_start[row] = hop_count
        blocks.hop_end[row] = hop_count = hop_count + int(np.int64(blocks.hop_end[row]))
    for row in range(hop_count):
        for padding in range(LANE_COUNT):
            blocks.arc[row, padding] = arc_count + padding
    for hop in range(len(path_arc)):
        owner = np.uint32(hop_path[hop])
        block, lane = divmod(np.uint32(path_slot[owner]), lane_count)
        hop_row = np.uint32(blocks.hop_start[block] + hop - path_offset[owner])
        blocks.arc[hop_row, lane] = path_arc[hop]
    return hop_count


@compile_inline
def _move_block(blocks: BlockArrays, source: int, target: int) -> None:
    blocks.hop_start[target], blocks.hop_end[target] = (
        blocks.hop_start[source],
        blocks.hop_end[source],
    )
    for table in (blocks.path_cost, blocks.anchor, blocks.cost, blocks.flow):
        for lane in range(LANE_COUNT):
            table[target, lane] = table[source, lane]
    _clear_block(blocks, source)


@compile_in_place
def _insert_paths(
    path_offset: IntArray,
    path_arc: IntArray,
    path_demand: IntArray,
    path_cost: FloatArray,
    first_path: int,
    arc_count: int,
    block_count: int,
    hop_count: int,
    demands: DemandArrays,
    blocks: BlockArrays,
) -> tuple[int, int, int]:
    """Insert paths until ``blocks`` may be full. Return the next path, and both new counts."""
    for path in range(first_path, len(path_demand)):
        demand, length = path_demand[path], path_offset[path + 1] - path_offset[path]
        start = int(np.int64(demands.block_start[demand]))
        count = int(np.int64(demands.path_count[demand]))
        index, lane = count // LANE_COUNT, count % LANE_COUNT
        if block_count + index >= len(blocks.flow) or hop_count + length > len(blocks.arc):
            return path, block_count, hop_count
        if lane == 0:  # A demand's blocks are adjacent.
            for moved in range(index):
                _move_block(blocks, start + moved, block_count + moved)
            start, block_count = block_count, block_count + index + 1
            _clear_block(blocks, start + index)
            is_empty = demands.inverse_size[demand] >= 1 / MIN_DIVISOR
            demands.block_start[demand] = start
            demands.block_end[demand] = start if is_empty else block_count
        block = start + index
        row = int(np.int64(blocks.hop_start[block]))
        old_length = np.int64(blocks.hop_end[block]) - row
        if length > old_length:
            for hop in range(length):
                for other in range(LANE_COUNT):
                    is_copied = hop < old_length
                    arc = np.int64(blocks.arc[row + hop, other]) if is_copied else arc_count + other
                    blocks.arc[hop_count + hop, other] = arc
            row, hop_count = hop_count, hop_count + length
            blocks.hop_start[block], blocks.hop_end[block] = row, hop_count
        for hop in range(length):
            blocks.arc[row + hop, lane] = path_arc[path_offset[path] + hop]
        blocks.path_cost[block, lane] = blocks.cost[block, lane] = path_cost[path]
        demands.path_count[demand] += 1
    return len(path_demand), block_count, hop_count


@compile_in_place
def _move_anchor(demands: DemandArrays, blocks: BlockArrays) -> None:
    for demand in range(len(demands.block_start)):
        for block in range(demands.block_start[demand], demands.block_end[demand]):
            for lane in range(LANE_COUNT):
                blocks.anchor[block, lane] = anchor_gbps = max(blocks.flow[block, lane], 0.0)
                anchor_term = demands.split_curvature[demand] * anchor_gbps
                blocks.cost[block, lane] = blocks.path_cost[block, lane] - anchor_term
