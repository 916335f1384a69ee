"""The trace: every change of every router's forwarding state, one file per cycle."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np

from geltrun.lab.evaluation.conditions import Environment
from geltrun.lab.evaluation.replay import Change
from geltrun.model.arrays import build_offsets
from geltrun.model.paths import PathSet
from geltrun.model.plan import NO_POLICIES, PolicyTable


def concatenate_tables(tables: Sequence[PolicyTable]) -> PolicyTable:
    """Return the policies of several headends as one table, whose endpoints are not ascending."""
    tables = [NO_POLICIES, *tables]
    return PolicyTable(
        np.concatenate([table.endpoint for table in tables]),
        np.concatenate([table.rate_limit_gbps for table in tables]),
        PathSet(
            build_offsets(np.concatenate([np.diff(table.paths.demand_offset) for table in tables])),
            build_offsets(np.concatenate([np.diff(table.paths.path_offset) for table in tables])),
            np.concatenate([table.paths.arc for table in tables]),
        ),
        np.concatenate([table.weight for table in tables]),
    )


def write_cycle_trace(
    trace_directory: Path, environment: Environment, cycle: int, changes: Sequence[Change]
) -> None:
    settings, topology = environment.settings, environment.network.topology
    elapsed_s = np.array([change.state.time_s for change in changes], np.float64)
    elapsed_s -= settings.get_cycle_start(cycle)
    table = concatenate_tables([change.policies for change in changes])
    # A policy without a positive weight has no valid segment list (RFC 9256, section 5.1). It
    # forwards nothing, as if it were absent, and a reader would divide by its total weight.
    is_valid = table.paths.sum_by_demand(table.weight.astype(np.float64)) > 0
    paths = table.paths.select_demands(np.flatnonzero(is_valid))
    first_hop = paths.path_offset[:-1]
    headend = topology.arc_tail[paths.arc[first_hop]]
    policy_count = np.array([len(change.policies.endpoint) for change in changes], np.int32)
    np.savez_compressed(
        trace_directory / f"cycle-{cycle:05d}.npz",
        change_time_s=np.maximum(elapsed_s, 0.0) * (settings.interval_s / settings.cycle_s),
        change_site=np.array([change.site for change in changes], np.int32),
        change_version=np.array([change.state.version for change in changes], np.int64),
        change_kind=np.array([change.state.kind.value for change in changes], "U6"),
        change_policy_offset=build_offsets(is_valid.astype(np.int32))[build_offsets(policy_count)],
        policy_target=table.endpoint[is_valid],
        policy_rate_limit_gbps=table.rate_limit_gbps[is_valid],
        policy_path_offset=paths.demand_offset,
        path_weight=table.weight[is_valid[table.paths.path_demand]],
        path_site_offset=build_offsets(np.diff(paths.path_offset) + 1),
        path_site=np.insert(topology.arc_head[paths.arc], first_hop, headend),
    )
