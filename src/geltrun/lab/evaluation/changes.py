"""The policies and policer shares that routers logged during a range of cycles."""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from geltrun.lab.evaluation.conditions import Environment
from geltrun.model.arrays import FloatArray, IntArray, resize_with_zeros
from geltrun.model.events import ClockStepped, ForwardingChanged, PlanAccepted, SharesChanged
from geltrun.model.node import NodeId, Role
from geltrun.model.plan import NO_POLICIES, PolicyTable
from geltrun.ops.history.clocks import undo_clock_steps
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
    share: FloatArray  # [slice, outgoing arc], of the policer
    held_share: FloatArray | None = None  # what headends may use, if that is not share

    def get_held_share(self) -> FloatArray:
        return self.share if self.held_share is None else self.held_share


Change = TableChange | ShareChange


class Configuration(NamedTuple):
    """What all routers have programmed."""

    tables: list[PolicyTable]  # [site]
    share: FloatArray  # [slice, arc], of the policers
    held_share: FloatArray  # [slice, arc], what headends may use

    def apply_changes(self, changes: Sequence[Change]) -> "Configuration":
        tables, share, held_share = list(self.tables), self.share.copy(), self.held_share.copy()
        for change in changes:
            if isinstance(change, TableChange):
                tables[change.site] = change.policies
            else:
                share[:, change.arcs] = change.share
                held_share[:, change.arcs] = change.get_held_share()
        return Configuration(tables, share, held_share)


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
        since_s = min(
            logged_at_s[0], start_s - environment.skew_s - _get_grant_lifetime(environment)
        )
        has_clock_step = False
        for event in read_events(path, [ForwardingChanged, SharesChanged, ClockStepped], since_s):
            has_clock_step |= isinstance(event, ClockStepped)
            if isinstance(event, ForwardingChanged) and event.time_s in selected_times_s:
                tables[event.time_s].append(event.policies)
            elif event.time_s > end_s + environment.skew_s and len(tables) == len(selected_times_s):
                break
            elif isinstance(event, SharesChanged):
                shares.append(event)
        if has_clock_step:
            shares = _read_corrected_shares(path, environment, end_s + environment.skew_s)
        # The first state is the last of those that were logged at its time.
        policies = [tables[time_s].pop() for time_s in reversed(logged_at_s)]
        changes.append(TableChange(-math.inf, site, states[0], policies.pop()))
        changes += [TableChange(state.time_s, site, state, policies.pop()) for state in states[1:]]
        changes += _list_share_changes(environment, site, shares)
    return sorted(changes, key=lambda change: change.time_s)


def _read_corrected_shares(
    path: Path, environment: Environment, end_s: float
) -> list[SharesChanged]:
    """Read the whole log, because a step's reversal can be in another range of cycles."""
    events = list(read_events(path, [SharesChanged, ClockStepped, PlanAccepted]))
    times_s = undo_clock_steps(events, environment.settings.clock_error_s)
    return [
        SharesChanged(time_s, event.share, event.has_unknown_grants)
        for time_s, event in zip(times_s, events, strict=True)
        if isinstance(event, SharesChanged) and time_s <= end_s
    ]


def _list_share_changes(
    environment: Environment, site: int, events: list[SharesChanged]
) -> Iterator[ShareChange]:
    """If the clocks differ, a slice has its largest share on any tolerated clock."""
    arcs, skew_s = environment.network.topology.find_outgoing_arcs(site), environment.skew_s
    changes = _add_held_shares(environment, arcs, events)
    if not skew_s:
        yield from changes[1:]
        return
    times_s = np.array([change.time_s for change in changes[1:]])
    earliest_s, latest_s = (times_s - skew_s).tolist(), (times_s + skew_s).tolist()
    for time_s in sorted(earliest_s + latest_s):
        candidates = changes[bisect_right(latest_s, time_s) : bisect_right(earliest_s, time_s) + 1]
        shares = np.max([(each.share, each.get_held_share()) for each in candidates], axis=0)
        yield ShareChange(time_s, arcs, *shares)


def _add_held_shares(
    environment: Environment, arcs: IntArray, events: list[SharesChanged]
) -> list[ShareChange]:
    """Return the provisioned shares, then each change.

    After a restart or a clock step an owner has forgotten its grants. Headends may use the shares
    from before until it assigns the capacity again, or until the lease of those shares has ended.
    """
    changes = [assigned := ShareChange(-math.inf, arcs, environment.share[:, arcs])]
    expires_at_s = math.inf  # of the assigned shares
    for event in [*events, SharesChanged(math.inf, assigned.share)]:
        time_s = max(event.time_s, changes[-1].time_s)
        if changes[-1].held_share is not None and expires_at_s < time_s:
            changes.append(ShareChange(expires_at_s, arcs, changes[-1].share))
        change = ShareChange(time_s, arcs, resize_with_zeros(event.share, len(arcs)))
        if not event.has_unknown_grants:
            assigned, expires_at_s = change, math.inf
        elif time_s < (
            expires_at_s := min(expires_at_s, time_s + _get_grant_lifetime(environment))
        ):
            change = change._replace(held_share=np.maximum(change.share, assigned.share))
        changes.append(change)
    return changes[:-1]


def _get_grant_lifetime(environment: Environment) -> float:
    return environment.settings.share_lease_s + 2 * environment.settings.clock_error_s
