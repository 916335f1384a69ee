"""The two-stage linear program that divides allowances, and a fixed number of steps on it.

An entry is a (headend, arc). Its allowance ``a[entry]`` is fixed before the traffic is known, and
the headend then chooses the flows ``x[path, sample] >= 0``:

    maximize    the mean over the samples of  sum of path_value * x
    subject to  load of x on each entry <= a,  flow of x for each pair <= its sampled rate,
                and an unchanged sum of a on each arc.

The method is the primal-dual hybrid gradient with diagonal step sizes. Each constraint has one
price per sample, and allowance moves to the entries of an arc that have the highest mean price.
"""

from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.paths import PathSet
from geltrun.solver.compilation import compile_in_place, compile_kernel
from geltrun.solver.vectors import (
    WIDE_LANE_COUNT,
    allocate_vectors,
    load_vector,
    select_maximum,
    store_vector,
    sum_lanes,
)

SAMPLE_COUNT = WIDE_LANE_COUNT
# Step sizes are relative to a path's scale: its flow plus _IDLE_SCALE times its pair's rate.
_IDLE_SCALE = 0.15
_FLOW_STEP = 1.0
_ALLOWANCE_STEP = 0.3


class Division(NamedTuple):
    flow_gbps: FloatArray  # [path], the mean over the samples
    entry_gbps: FloatArray  # [entry], the allowance


class SampledProgram(NamedTuple):
    """Every pair and every entry has a path. The prices are a starting point."""

    paths: PathSet  # over entries
    path_value: FloatArray
    entry_arc: IntArray
    entry_price: FloatArray
    rate_gbps: FloatArray  # [pair, sample]
    pair_price: FloatArray


# The kernel's arguments. Their fields rate, flow, load and price have a lane per sample.
class _Pairs(NamedTuple):
    path_offset: IntArray
    entry_end: IntArray  # exceeds every entry of the pair's paths
    step: FloatArray
    rate: FloatArray
    price: FloatArray


class _Paths(NamedTuple):
    hop_offset: IntArray
    hop_entry: IntArray
    value: FloatArray
    step: FloatArray
    flow: FloatArray


class _Entries(NamedTuple):
    step: FloatArray
    load: FloatArray
    price: FloatArray
    mean_price: FloatArray


def improve_division(program: SampledProgram, start: Division, step_count: int) -> Division:
    path_set, entry_count = program.paths, len(program.entry_arc)
    mean_gbps = program.rate_gbps.mean(axis=1)[path_set.path_demand]
    scale_gbps = start.flow_gbps + _IDLE_SCALE * mean_gbps
    entry_scale_gbps = path_set.compute_arc_load(scale_gbps, entry_count)
    pairs = _Pairs(
        path_set.demand_offset.astype(np.uint32),
        np.maximum.reduceat(path_set.arc, path_set.path_offset[path_set.demand_offset[:-1]]) + 1,
        1 / (_FLOW_STEP * path_set.sum_by_demand(scale_gbps)),
        _allocate_samples(program.rate_gbps),
        _allocate_samples(program.pair_price),
    )
    paths = _Paths(
        path_set.path_offset.astype(np.uint32),
        path_set.arc.astype(np.uint32),
        program.path_value,
        _FLOW_STEP * scale_gbps / (np.diff(path_set.path_offset) + 1),
        _allocate_samples(start.flow_gbps / mean_gbps),
    )
    paths.flow[:] *= pairs.rate[path_set.path_demand]
    entries = _Entries(
        1 / (_FLOW_STEP * entry_scale_gbps),
        _allocate_samples(start.entry_gbps),
        _allocate_samples(program.entry_price),
        np.empty(entry_count),
    )
    entry_gbps = last_entry_gbps = start.entry_gbps
    for _ in range(step_count):
        _update_samples(pairs, paths, entries, 2 * entry_gbps - last_entry_gbps)
        last_entry_gbps = entry_gbps
        entry_gbps = _move_allowances(
            program.entry_arc, entry_gbps, entries.mean_price, _ALLOWANCE_STEP * entry_scale_gbps
        )
    return Division(paths.flow.mean(axis=1), entry_gbps)


def _allocate_samples(value: FloatArray) -> FloatArray:
    """``value`` has the shape [row] or [row, sample]."""
    return allocate_vectors(len(value), value.reshape(len(value), -1), is_wide=True)


@compile_in_place
def _update_samples(pairs: _Pairs, paths: _Paths, entries: _Entries, limit: FloatArray) -> None:
    """Step every price and flow once.

    An entry is repriced just before its first use, so that its headend's rows are then in cache.
    """
    entry = 0
    for pair in range(len(pairs.step)):
        while entry < pairs.entry_end[pair]:
            load, price = load_vector(entries.load, entry), load_vector(entries.price, entry)
            price = select_maximum(price + entries.step[entry] * (load - limit[entry]), 0.0)
            store_vector(entries.price, entry, price)
            store_vector(entries.load, entry, 0.0 * load)
            entries.mean_price[entry] = sum_lanes(price) / SAMPLE_COUNT
            entry += 1
        price, unserved = load_vector(pairs.price, pair), load_vector(pairs.rate, pair)
        for path in range(pairs.path_offset[pair], pairs.path_offset[pair + 1]):
            path_entries = paths.hop_entry[paths.hop_offset[path] : paths.hop_offset[path + 1]]
            gain = paths.value[path] - price
            for index in path_entries:
                gain = gain - load_vector(entries.price, index)
            last_flow = load_vector(paths.flow, path)
            flow = select_maximum(last_flow + paths.step[path] * gain, 0.0)
            store_vector(paths.flow, path, flow)
            extrapolated = 2.0 * flow - last_flow
            unserved = unserved - extrapolated
            for index in path_entries:
                store_vector(entries.load, index, load_vector(entries.load, index) + extrapolated)
        store_vector(pairs.price, pair, select_maximum(price - pairs.step[pair] * unserved, 0.0))


@compile_kernel
def _move_allowances(
    entry_arc: IntArray, entry_gbps: FloatArray, price: FloatArray, step_gbps: FloatArray
) -> FloatArray:
    """Move each allowance by its price less its arc's mean price, and keep each arc's total."""
    sums = np.full((4, entry_arc.max() + 1), EPSILON_GBPS)
    price_sum, weight_sum, old_gbps, new_gbps = sums[0], sums[1], sums[2], sums[3]
    for entry, arc in enumerate(entry_arc):
        weight = step_gbps[entry] * (entry_gbps[entry] > 0)
        price_sum[arc] += weight * price[entry]
        weight_sum[arc] += weight
        old_gbps[arc] += entry_gbps[entry]
    moved_gbps = np.empty_like(entry_gbps)
    for entry, arc in enumerate(entry_arc):
        gradient = price[entry] - price_sum[arc] / weight_sum[arc]
        moved_gbps[entry] = max(entry_gbps[entry] + gradient * step_gbps[entry], 0.0)
        new_gbps[arc] += moved_gbps[entry]
    for entry, arc in enumerate(entry_arc):
        moved_gbps[entry] *= old_gbps[arc] / new_gbps[arc]
    return moved_gbps
