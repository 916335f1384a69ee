"""The trace: every change of every router's forwarding state, one file per cycle."""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np

from geltrun.lab.evaluation.changes import Change, ChangeStream, PolicerChange, TableChange
from geltrun.lab.evaluation.conditions import RunContext
from geltrun.lab.evaluation.network_state import Configuration
from geltrun.lab.evaluation.replay import CycleTraffic
from geltrun.model.arrays import FloatArray, build_offsets
from geltrun.model.classes import CLASS_NAMES
from geltrun.model.paths import PathSet
from geltrun.model.plan import NO_POLICIES, PolicyTable
from geltrun.model.topology import Topology
from geltrun.storage.run_directory import RunDirectory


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
        np.concatenate([table.policy_class for table in tables]),
    )


class TraceWriter:
    """Writes ``cycles`` in order."""

    def __init__(self, directory: RunDirectory, context: RunContext, cycles: range) -> None:
        self._directory, self._context = directory, context
        self._shares = ChangeStream.from_logged_shares(directory, context, cycles)
        earlier = self._shares.take_changes(context.settings.get_cycle_start(cycles.start))
        shares = Configuration.from_changes(context, earlier)[1:]
        self._first_shares = PolicerChange(-math.inf, np.arange(context.share.shape[1]), *shares)

    def write_cycle(
        self, traffic: CycleTraffic, tables: Sequence[TableChange], has_classes: bool
    ) -> None:
        changes: list[Change] = [*tables] if traffic.cycle else [*tables, self._first_shares]
        changes += self._shares.take_changes(traffic.period_s[1])
        _write_cycle_trace(self._directory, self._context, traffic.cycle, changes, has_classes)


def _write_cycle_trace(
    directory: RunDirectory,
    context: RunContext,
    cycle: int,
    changes: Sequence[Change],
    has_classes: bool,
) -> None:
    def compute_offsets(selected: Sequence[Change]) -> FloatArray:
        offset_s = [context.settings.get_offset(cycle, change.time_s) for change in selected]
        return np.array(offset_s, np.float64).clip(0)

    topology = context.network.topology
    tables = [change for change in changes if isinstance(change, TableChange)]
    shares = [PolicerChange(0.0, np.zeros(0, np.int32), *[context.share[:, :0]] * 2)]
    shares += [change for change in changes if isinstance(change, PolicerChange)]
    share_arc = np.concatenate([change.arcs for change in shares])
    policy_count = np.array([len(change.policies.endpoint) for change in tables], np.int32)
    np.savez_compressed(
        directory.trace_directory / f"cycle-{cycle:05d}.npz",
        change_time_s=compute_offsets(tables),
        change_site=np.array([change.site for change in tables], np.int32),
        change_version=np.array([change.version for change in tables], np.int64),
        change_kind=np.array([change.kind.value for change in tables], "U6"),
        change_policy_offset=build_offsets(policy_count),
        share_time_s=compute_offsets(shares).repeat([len(change.arcs) for change in shares]),
        share_source=topology.arc_tail[share_arc],
        share_target=topology.arc_head[share_arc],
        share_fraction=np.concatenate([change.share.T for change in shares]),
        **_describe_policies([change.policies for change in tables], topology, has_classes),
        **_describe_ingress(context, cycle),
    )


def _describe_ingress(context: RunContext, cycle: int) -> dict[str, Any]:
    """Each cycle starts with an entry at time 0."""
    if not (timeline := context.ingress):
        return {}
    start_s, end_s = map(context.settings.get_cycle_start, (cycle, cycle + 1))
    times_s = [start_s, *timeline.list_move_times(start_s, end_s)]
    return {
        "ingress_time_s": np.array([context.settings.get_offset(cycle, each) for each in times_s]),
        "ingress_fraction": np.array([timeline.get_fractions(each) for each in times_s]),
    }


def _describe_policies(
    tables: Sequence[PolicyTable], topology: Topology, has_classes: bool
) -> dict[str, Any]:
    table = concatenate_tables(tables)
    paths, first_hop = table.paths, table.paths.path_offset[:-1]
    headend = topology.arc_tail[paths.arc[first_hop]]
    # A policy without a positive weight has no valid segment list (RFC 9256, section 5.1).
    is_valid = paths.sum_by_demand(table.weight.astype(np.float64)) > 0
    arrays: dict[str, Any] = {
        "policy_target": table.endpoint,
        "policy_rate_limit_gbps": np.where(is_valid, table.rate_limit_gbps, 0.0),
        "policy_path_offset": paths.demand_offset,
        "path_weight": table.weight,
        "path_site_offset": build_offsets(np.diff(paths.path_offset) + 1),
        "path_site": np.insert(topology.arc_head[paths.arc], first_hop, headend),
    }
    if has_classes:
        arrays["policy_class"] = np.array(CLASS_NAMES)[table.policy_class]
    return arrays
