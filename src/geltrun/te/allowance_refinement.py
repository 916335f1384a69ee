"""Move allowance between headends, toward the most traffic admitted on sampled demands.

The closed form in ``allowances.py`` assumes fixed splits. Here a headend reroutes for each sample,
as it does for real traffic. ``journal/sampled-allowances.md`` has the effect of each constant.
"""

from dataclasses import replace

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray, compact_indexes
from geltrun.model.packing import EPSILON_GBPS, PROTECTED_FRACTION
from geltrun.model.paths import PathSet
from geltrun.solver.compiled_paths import compute_demand_minimum
from geltrun.te.pairs import SliceTraffic
from geltrun.te.sampled_program import (
    SAMPLE_COUNT,
    Division,
    SampledProgram,
    improve_division,
)

_MIN_LOG_DEVIATION = 0.12  # a pair that has been steady can still burst
_ERROR_SCALE = 0.7  # of the samples' t distribution, over the log deviation
_MAX_LOG_ERROR = 2.0
# The samples omit rare bursts and failures, so only this fraction of the change is applied.
_APPLIED_FRACTION = 0.8
_MIN_RELATIVE_RATE = 0.1  # a pair below this fraction of the mean rate keeps its flows
_MIN_SPLIT = 0.05  # an idle path with a lower mean split remains a backup


def refine_division(
    division: Division,
    traffic: SliceTraffic,
    paths: PathSet,
    entry_arc: IntArray,
    arc_cost: FloatArray,
    limit_price: FloatArray,
    step_count: int,
) -> Division:
    """Refine the lowest class. ``paths`` are over entries. The flows may exceed the allowances."""
    flow_gbps, entry_gbps = division
    rate_gbps, demand = traffic.class_gbps[-1], paths.path_demand
    entry_price = np.minimum(limit_price, 1.0)[entry_arc]
    path_cost = paths.sum_along_paths(arc_cost[entry_arc])
    path_price = path_cost + paths.sum_along_paths(entry_price)
    least_price = np.minimum(compute_demand_minimum(paths, path_price), 1.0)
    is_variable = rate_gbps[demand] * len(rate_gbps) >= _MIN_RELATIVE_RATE * rate_gbps.sum()
    if not is_variable.any():
        return division

    # The problem omits each pair's protected traffic, and the allowance that carries it.
    served_gbps = paths.sum_by_demand(flow_gbps) + EPSILON_GBPS
    protected_gbps = np.minimum(PROTECTED_FRACTION * rate_gbps, served_gbps)
    variable_gbps = is_variable * flow_gbps * (1 - protected_gbps / served_gbps)[demand]
    free_gbps = entry_gbps - paths.compute_arc_load(flow_gbps - variable_gbps, len(entry_arc))
    selected = paths.select_paths(is_variable)
    pairs = np.flatnonzero(np.diff(selected.demand_offset))
    entries, hop_entry = compact_indexes(selected.arc)
    sampled_gbps = rate_gbps[pairs, None] * _sample_errors(traffic.log_deviation[pairs])
    program = SampledProgram(
        replace(selected, arc=hop_entry).select_demands(pairs),
        1 - path_cost[is_variable],
        entry_arc[entries],
        entry_price[entries],
        np.maximum(sampled_gbps - protected_gbps[pairs, None], 0.0),
        1 - least_price[pairs],
    )
    start = Division(variable_gbps[is_variable], np.maximum(free_gbps[entries], 0.0))
    end = improve_division(program, start, step_count)
    flow_gbps, entry_gbps = flow_gbps.copy(), entry_gbps.copy()
    flow_gbps[is_variable] += _APPLIED_FRACTION * (end.flow_gbps - start.flow_gbps)
    entry_gbps[entries] += _APPLIED_FRACTION * (end.entry_gbps - start.entry_gbps)
    flow_gbps[(division.flow_gbps == 0) & (flow_gbps < _MIN_SPLIT * rate_gbps[demand])] = 0.0
    return Division(flow_gbps, entry_gbps)


def _sample_errors(log_deviation: FloatArray) -> FloatArray:
    """Return ``factor[pair, sample]``: the same heavy-tailed quantiles, shuffled per pair."""
    probability = (np.arange(SAMPLE_COUNT) + 0.5) / SAMPLE_COUNT
    # The quantile function of Student's t with 2 degrees of freedom.
    quantile = (2 * probability - 1) / np.sqrt(2 * probability * (1 - probability))
    log_error = np.outer(_ERROR_SCALE * np.maximum(log_deviation, _MIN_LOG_DEVIATION), quantile)
    log_error = np.random.default_rng(0).permuted(log_error, axis=1)
    factor: FloatArray = np.exp(np.minimum(log_error, _MAX_LOG_ERROR))
    return factor
