"""The policies and policer shares that routers logged during a range of cycles."""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from geltrun.lab.evaluation.conditions import Environment
from geltrun.model.arrays import FloatArray, IntArray, resize_with_zeros
from geltrun.model.events import ForwardingChanged, SharesChanged
from geltrun.model.node import NodeId, Role
from geltrun.model.plan import NO_POLICIES, PolicyTable
from geltrun.ops.history.node_logs import ForwardingState
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RunDirectory


class StateSelection(NamedTuple):
    states: list[ForwardingState]  # one router's state before a range, then its changes
    logged_at_s: list[float]  # of each state, on the router's own clock


class TableChange(NamedTuple):
    time_s: float
    site: int
    state: ForwardingState
    policies: PolicyTable


class ShareChange(NamedTuple):
    time_s: float
    arcs: IntArray  # one router's outgoing arcs
    share: FloatArray  # [slice, outgoing arc]


Change = TableChange | ShareChange


class Configuration(NamedTuple):
    """What all routers have programmed."""

    tables: list[PolicyTable]  # [site]
    share: FloatArray  # [slice, arc]

    def apply_changes(self, changes: Sequence[Change]) -> "Configuration":
        tables, share = list(self.tables), self.share.copy()
        for change in changes:
            if isinstance(change, TableChange):
                tables[change.site] = change.policies
            else:
                share[:, change.arcs] = change.share
        return Configuration(tables, share)


def read_changes(
    directory: RunDirectory,
    environment: Environment,
    cycles: range,
    selections: Sequence[StateSelection],
) -> list[Change]:
    """Return the changes in order of time, starting with those in force before ``cycles``."""
    start_s, end_s = map(environment.settings.get_cycle_start, (cycles.start, cycles.stop))
    changes: list[Change] = []
    for site, (states, logged_at_s) in enumerate(selections):
        path = directory.get_event_log_path(NodeId(Role.ROUTER, site))
        tables = defaultdict(list, {-math.inf: [NO_POLICIES]})  # by logged time
        selected_times_s = set(logged_at_s) | tables.keys()
        shares: list[SharesChanged] = []
        since_s = min(logged_at_s[0], start_s - environment.skew_s)
        for event in read_events(path, [ForwardingChanged, SharesChanged], since_s):
            if isinstance(event, ForwardingChanged) and event.time_s in selected_times_s:
                tables[event.time_s].append(event.policies)
            elif event.time_s > end_s + environment.skew_s and len(tables) == len(selected_times_s):
                break
            elif isinstance(event, SharesChanged):
                shares.append(event)
        # The first state is the last of those that were logged at its time.
        policies = [tables[time_s].pop() for time_s in reversed(logged_at_s)]
        changes.append(TableChange(-math.inf, site, states[0], policies.pop()))
        changes += [TableChange(state.time_s, site, state, policies.pop()) for state in states[1:]]
        changes += _list_share_changes(environment, site, shares)
    return sorted(changes, key=lambda change: change.time_s)


def _list_share_changes(
    environment: Environment, site: int, events: list[SharesChanged]
) -> Iterator[ShareChange]:
    """If the clocks differ, a slice has its largest share on any tolerated clock."""
    arcs, skew_s = environment.network.topology.find_outgoing_arcs(site), environment.skew_s
    shares = [resize_with_zeros(event.share, len(arcs)) for event in events]
    times_s = np.maximum.accumulate([event.time_s for event in events])
    if not skew_s:
        yield from map(ShareChange, times_s.tolist(), [arcs] * len(shares), shares)
        return
    shares.insert(0, environment.share[:, arcs])
    earliest_s, latest_s = (times_s - skew_s).tolist(), (times_s + skew_s).tolist()
    for time_s in sorted(earliest_s + latest_s):
        candidates = shares[bisect_right(latest_s, time_s) : bisect_right(earliest_s, time_s) + 1]
        yield ShareChange(time_s, arcs, np.max(candidates, axis=0))
