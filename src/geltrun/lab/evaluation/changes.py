"""The policies and policer shares that routers logged, merged into one stream in order of time."""

import heapq
import itertools
import math
import operator
from bisect import bisect_left
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from geltrun.lab.evaluation.conditions import RunContext
from geltrun.model.arrays import FloatArray, IntArray, resize_with_zeros
from geltrun.model.errors import RunError
from geltrun.model.events import ForwardingChanged, SharesChanged
from geltrun.model.plan import NO_POLICIES, ForwardingKind, PolicyTable
from geltrun.model.scenario import FaultKind
from geltrun.model.settings import TIMER_LATENESS
from geltrun.ops.history.faults import FaultInterval
from geltrun.ops.history.history import History
from geltrun.ops.history.node_logs import ForwardingState
from geltrun.storage.run_directory import RunDirectory

_get_time = operator.attrgetter("time_s")


class LogPosition(NamedTuple):
    """The part of a router's log that a range of cycles needs, and how to correct its times."""

    logged_at_s: float  # of the state in force when the range starts; -inf if there is none
    skipped_count: int  # of earlier states that were logged at the same time
    lease_state: ForwardingKind  # of that state
    change_count: int  # during the range
    corrected_s: dict[int, float]  # by the index of a change


class TableChange(NamedTuple):
    time_s: float
    site: int
    kind: ForwardingKind
    version: int
    policies: PolicyTable


class PolicerChange(NamedTuple):
    time_s: float
    arcs: IntArray  # one router's outgoing arcs
    share: FloatArray  # [slice, outgoing arc], of the policer
    held_share: FloatArray  # the same, or more while headends may still use earlier shares


Change = TableChange | PolicerChange


class ChangeStream:
    """Holds one change of each router in memory. It starts with the state before ``cycles``."""

    def __init__(self, streams: Iterable[Iterator[Change]]) -> None:
        self._changes = iter(heapq.merge(*streams, key=_get_time))
        self._next_change = next(self._changes, None)

    @classmethod
    def from_logs(
        cls,
        directory: RunDirectory,
        context: RunContext,
        cycles: range,
        positions: Sequence[LogPosition],
    ) -> "ChangeStream":
        """Where clocks may differ, its shares are bounds, which can sum to more than a link."""
        skew_s = context.skew_s
        rogues = [fault for fault in context.faults if fault.kind is FaultKind.CONTROLLER_ROGUE]
        streams: list[Iterator[Change]] = []
        for router, position in enumerate(positions):
            tables = context.read_router_events(
                directory, router, ForwardingChanged, position.logged_at_s
            )
            shares = _read_shares(directory, context, cycles, router)
            streams.append(_select_tables(tables, router, position))
            streams.append(_allow_for_skew(shares, skew_s, rogues) if skew_s else shares)
        return cls(streams)

    @classmethod
    def from_logged_shares(
        cls, directory: RunDirectory, context: RunContext, cycles: range
    ) -> "ChangeStream":
        """Only the shares that the policers had, each on its router's clock."""
        routers = range(context.network.topology.router_count)
        return cls(_read_shares(directory, context, cycles, router) for router in routers)

    def take_changes(self, until_s: float) -> Iterator[Change]:
        while (change := self._next_change) and change.time_s < until_s:
            self._next_change = next(self._changes, None)
            yield change


def find_positions(history: History, router: int, ranges: Iterable[range]) -> Iterator[LogPosition]:
    settings, log = history.manifest.settings, history.logs.get_router_log(router)
    states, logged_states = history.states[router], log.select_events(ForwardingState)
    logged_at_s = [state.time_s for state in logged_states]
    for cycles in ranges:
        start, stop = (
            bisect_left(states, settings.get_cycle_start(cycle), key=_get_time)
            for cycle in (cycles.start, cycles.stop)
        )
        if states and states[0].time_s <= settings.epoch_s:
            start = max(start, 1)
        times_s = enumerate(zip(states[start:stop], logged_at_s[start:stop], strict=True))
        corrected_s = {
            index: state.time_s for index, (state, at_s) in times_s if state.time_s != at_s
        }
        first = -math.inf, 0, ForwardingKind.EMPTY
        if start:
            time_s = logged_at_s[start - 1]
            first = time_s, start - 1 - logged_at_s.index(time_s), states[start - 1].lease_state
        yield LogPosition(*first, stop - start, corrected_s)


def _select_tables(
    tables: Iterator[ForwardingChanged], router: int, position: LogPosition
) -> Iterator[TableChange]:
    version, policies = 0, NO_POLICIES
    if position.logged_at_s > -math.inf:
        later = itertools.dropwhile(lambda event: event.time_s != position.logged_at_s, tables)
        first = next(itertools.islice(later, position.skipped_count, None), None)
        if first is None:
            raise RunError(f"the log of router-{router} was replaced while it was being evaluated")
        version, policies = first.version, first.policies
    # The trace omits the states before the first, so that one cannot be a repair of them.
    yield TableChange(-math.inf, router, position.lease_state, version, policies)
    for index, event in zip(range(position.change_count), tables, strict=False):
        time_s = position.corrected_s.get(index, event.time_s)
        yield TableChange(time_s, router, event.kind, event.version, event.policies)


def _read_shares(
    directory: RunDirectory, context: RunContext, cycles: range, router: int
) -> Iterator[PolicerChange]:
    since_s = context.settings.get_cycle_start(cycles.start)
    since_s -= context.skew_s + _get_grant_lifetime(context)
    events = context.read_router_events(directory, router, SharesChanged, since_s)
    return _add_held_shares(context, router, events)


def _add_held_shares(
    context: RunContext, router: int, events: Iterable[SharesChanged]
) -> Iterator[PolicerChange]:
    """Yield the provisioned shares, then each change.

    After a restart an owner has forgotten its grants. Headends may use the shares from before, or
    the provisioned ones, until it assigns the capacity again or those grants have expired. If its
    log lacks the last records before the restart, they may use any share.
    """
    arcs = context.network.topology.find_outgoing_arcs(router)
    gaps, lifetime_s = context.unknown_periods.get(router, []), _get_grant_lifetime(context)
    share = assigned_share = np.ascontiguousarray(context.share[:, arcs])
    time_s, expires_at_s = -math.inf, math.inf  # of assigned_share
    yield PolicerChange(time_s, arcs, share, share)
    for event in itertools.chain(events, [SharesChanged(math.inf, share)]):
        if time_s < expires_at_s < event.time_s:
            yield PolicerChange(expires_at_s, arcs, share, share)
        for gap in gaps if event.has_unknown_grants else ():
            if time_s <= gap.since_s < event.time_s < gap.time_s + lifetime_s:
                # It logs no shares between its start and its synchronization.
                assigned_share = np.ones_like(share)
                yield PolicerChange(min(gap.time_s, event.time_s), arcs, share, assigned_share)
        time_s, share = max(event.time_s, time_s), resize_with_zeros(event.share, len(arcs))
        if event.has_unknown_grants:
            expires_at_s = min(expires_at_s, time_s + lifetime_s)
        else:
            assigned_share, expires_at_s = share, math.inf
        held_share = share
        if event.has_unknown_grants and time_s < expires_at_s:
            held_share = np.max([share, assigned_share, context.share[:, arcs]], axis=0)
        yield PolicerChange(time_s, arcs, share, held_share)


def _allow_for_skew(
    changes: Iterator[PolicerChange], skew_s: float, rogues: Sequence[FaultInterval]
) -> Iterator[PolicerChange]:
    """Give each slice its largest share on any tolerated clock.

    A rogue slice gets its smallest, because it fills its share while another may already have it.
    """

    def list_bounds(share: FloatArray, held_share: FloatArray) -> list[FloatArray]:
        return [share, held_share, -share] if rogues else [share, held_share]

    def build_change(time_s: float) -> PolicerChange:
        share = maxima[0, 0].copy()
        for fault in rogues:
            if fault.start_s <= time_s < fault.end_s - 2 * skew_s:
                share[fault.target] = -maxima[0, 2, fault.target]
        return PolicerChange(time_s, first.arcs, share, maxima[0, 1])

    ends_s: deque[float] = deque()  # of each change in force on some clock, except the last
    first = next(changes)
    # [change in force, bound, slice, arc], the maximum over it and the later ones
    maxima = np.array([list_bounds(first.share, first.held_share)])
    yield first
    for time_s, _, share, held_share in changes:
        while ends_s and ends_s[0] <= time_s - skew_s:
            maxima = maxima[1:]
            yield build_change(ends_s.popleft())
        ends_s.append(time_s + skew_s)
        maxima = np.concatenate([maxima, [list_bounds(share, held_share)]])
        np.maximum(maxima[:-1], maxima[-1], out=maxima[:-1])
        yield build_change(time_s - skew_s)


def _get_grant_lifetime(context: RunContext) -> float:
    settings = context.settings
    return settings.share_lease_s + (2 + TIMER_LATENESS) * settings.clock_error_s
