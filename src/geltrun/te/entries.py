"""Each (headend, arc) that a path uses is an *entry*.

Paths over entries in place of arcs share nothing between headends, so one array operation serves
all headends.
"""

from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import IntArray
from geltrun.model.paths import PathSet
from geltrun.solver.compilation import compile_kernel
from geltrun.solver.compiled_paths import CompiledPathSet


class Entries(NamedTuple):
    paths: PathSet  # over the entries
    offset: IntArray  # [headend + 1]
    arc: IntArray  # [entry], ascending for each headend


def list_entries(paths: PathSet, headend_offset: IntArray, arc_count: int) -> Entries:
    """``headend_offset[headend + 1]`` groups the demands of ``paths``."""
    hop_offset = paths.path_offset[paths.demand_offset[headend_offset]]
    hop_entry, offset, arc = _number_entries(
        hop_offset, paths.arc, np.full(arc_count, -1, np.int32)
    )
    return Entries(CompiledPathSet(paths.demand_offset, paths.path_offset, hop_entry), offset, arc)


@compile_kernel
def _number_entries(
    hop_offset: IntArray, hop_arc: IntArray, last_headend: IntArray
) -> tuple[IntArray, IntArray, IntArray]:
    hop_entry, arc_entry = np.empty(len(hop_arc), np.int32), np.empty(len(last_headend), np.int32)
    offset, entry_arc = np.empty(len(hop_offset), np.int32), np.empty(len(hop_arc) + 1, np.intp)
    offset[0] = count = 0
    for headend in range(len(hop_offset) - 1):
        hops = range(np.uint32(hop_offset[headend]), np.uint32(hop_offset[headend + 1]))
        for hop in hops:
            last_headend[np.uint32(hop_arc[hop])] = headend
        for arc in range(len(arc_entry)):
            arc_entry[arc], entry_arc[np.uint64(count)] = count, arc
            count += last_headend[arc] == headend
        for hop in hops:
            hop_entry[hop] = arc_entry[np.uint32(hop_arc[hop])]
        offset[headend + 1] = count
    return hop_entry, offset, entry_arc[:count]
