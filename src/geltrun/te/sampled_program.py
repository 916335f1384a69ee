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

from geltrun.model.arrays import FloatArray, IntArray, sum_by_index
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.paths import PathSet
from geltrun.solver.compilation import compile_in_place

SAMPLE_COUNT = 32
# Step sizes are relative to a path's scale: its flow plus _IDLE_SCALE times its pair's rate.
_IDLE_SCALE = 0.15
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


def improve_division(program: SampledProgram, start: Division, step_count: int) -> Division:
    paths, rate_gbps = program.paths, _expand_samples(program.rate_gbps)
    demand, path = paths.path_demand, np.arange(paths.path_count)
    mean_gbps = program.rate_gbps.mean(axis=1)[demand]
    scale_gbps = start.flow_gbps + _IDLE_SCALE * mean_gbps
    entry_scale_gbps = paths.compute_arc_load(scale_gbps, len(program.entry_arc))
    flow_step = _expand_samples(scale_gbps / (np.diff(paths.path_offset) + 1))
    pair_step = _expand_samples(1 / paths.sum_by_demand(scale_gbps))
    entry_step = _expand_samples(1 / entry_scale_gbps)

    flow_gbps = _expand_samples(start.flow_gbps / mean_gbps) * rate_gbps[demand]
    pair_price, entry_price = map(_expand_samples, (program.pair_price, program.entry_price))
    entry_gbps = start.entry_gbps
    for _ in range(step_count):
        cost = _expand_samples(-program.path_value)
        _add_rows(cost, path, pair_price, demand)
        _add_rows(cost, paths.hop_path, entry_price, paths.arc)
        decrease_gbps = np.minimum(flow_step * cost, flow_gbps)
        flow_gbps -= decrease_gbps
        moved_gbps = _move_allowances(
            program.entry_arc,
            entry_gbps,
            entry_price.mean(axis=1),
            _ALLOWANCE_STEP * entry_scale_gbps,
        )
        # The prices respond to the flows and allowances one step further on.
        next_gbps, excess_gbps = flow_gbps - decrease_gbps, -rate_gbps
        overload_gbps, entry_gbps = _expand_samples(entry_gbps - 2 * moved_gbps), moved_gbps
        _add_rows(excess_gbps, demand, next_gbps, path)
        _add_rows(overload_gbps, paths.arc, next_gbps, paths.hop_path)
        pair_price = np.maximum(pair_price + pair_step * excess_gbps, 0)
        entry_price = np.maximum(entry_price + entry_step * overload_gbps, 0)
    return Division(flow_gbps.mean(axis=1), entry_gbps)


def _expand_samples(value: FloatArray) -> FloatArray:
    """Return ``[row, sample]`` in float32. ``value`` has that shape, or ``[row]``."""
    return np.full((len(value), SAMPLE_COUNT), value.astype(np.float32).reshape(len(value), -1))


@compile_in_place
def _add_rows(total: FloatArray, target: IntArray, value: FloatArray, source: IntArray) -> None:
    for index in range(len(target)):
        total_row, value_row = total[target[index]], value[source[index]]
        for sample in range(SAMPLE_COUNT):
            total_row[sample] += value_row[sample]


def _move_allowances(
    entry_arc: IntArray, entry_gbps: FloatArray, price: FloatArray, step_gbps: FloatArray
) -> FloatArray:
    """Move each allowance by its price less its arc's mean price, and keep each arc's total."""

    def sum_by_arc(value: FloatArray) -> FloatArray:
        return sum_by_index(entry_arc, value, 0)[entry_arc] + EPSILON_GBPS

    weight = step_gbps * (entry_gbps > 0)
    gradient = price - sum_by_arc(weight * price) / sum_by_arc(weight)
    moved_gbps: FloatArray = np.maximum(entry_gbps + gradient * step_gbps, 0.0)
    return moved_gbps * sum_by_arc(entry_gbps) / sum_by_arc(moved_gbps)
