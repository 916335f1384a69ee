"""When the logs show that a slice's controller instances ran."""

import itertools
import math
from collections.abc import Iterator
from functools import cached_property

from geltrun.model.events import (
    Event,
    Heartbeat,
    LeadershipChanged,
    LogGap,
    PlanAccepted,
    PlanAcknowledged,
    PlanSent,
    ProcessExited,
    TimerDelayed,
)
from geltrun.model.node import NodeId
from geltrun.model.settings import ClusterSettings
from geltrun.ops.history.node_logs import NodeLogs
from geltrun.storage.event_log import HEARTBEAT_INTERVAL_S

MAX_RECORD_INTERVAL_S = 2 * HEARTBEAT_INTERVAL_S  # of a running controller


def list_terms(logs: NodeLogs, slice_index: int) -> list[tuple[float, NodeId]]:
    """Return when each instance became the slice's leader, in ascending order.

    A cut-off leader logs no change when it is replaced, nor when it leads again. It does so once a
    router acknowledges a plan of the slice's highest election ID, as in a live poll. An instance
    that lost its election before any acknowledgment has no term.
    """
    records = [
        (event, node)
        for node in logs.list_controllers(slice_index)
        if (log := logs.get_log(node)).event_counts[LeadershipChanged]
        for event in log.select_events(LeadershipChanged, PlanAcknowledged)
    ]
    # A checkpoint repeats the last change after a gap, also that of a replaced leader.
    gap_ends = {
        (gap.time_s, node)
        for node in logs.list_controllers(slice_index)
        for gap in logs.get_log(node).select_events(LogGap)
    }
    terms: list[tuple[float, NodeId]] = []
    confirmed_count = 0  # of the terms up to the last one with an acknowledged plan
    election_id, is_leader = 0, dict[NodeId, bool]()
    for event, node in sorted(records, key=lambda record: record[0].time_s):
        previous, leader = [None, None, *(each for _, each in terms[-2:])][-2:]
        is_unconfirmed = len(terms) > confirmed_count
        if isinstance(event, LeadershipChanged):
            is_repeated = (event.time_s, node) in gap_ends and leader and is_leader.get(leader)
            is_leader[node] = not event.is_standby
            if not (event.is_standby or is_repeated):
                terms.append((event.time_s, node))
            elif event.is_standby and is_unconfirmed and leader == node and previous:
                terms.pop()
        elif isinstance(event, PlanAcknowledged) and event.election_id >= election_id and terms:
            is_same_term = event.election_id == election_id or len(terms) > confirmed_count + 1
            if is_unconfirmed and is_same_term and previous == node != leader:
                terms.pop()
            elif leader != node and event.election_id > election_id:
                terms.append((event.time_s, node))
            if terms[-1][1] == node:
                confirmed_count = len(terms)
            election_id = event.election_id
    return terms


class ControllerActivity:
    def __init__(
        self, logs: NodeLogs, slice_index: int, routers: list[int], settings: ClusterSettings
    ) -> None:
        self._logs, self._routers, self._settings = logs, routers, settings
        self.merged_log = logs.get_controller_log(slice_index)
        self.router_delays = [  # when each of its routers got no CPU time
            [LogGap(each.time_s, each.due_at_s) for each in log.select_events(TimerDelayed)]
            for log in map(logs.get_router_log, routers)
        ]

    def has_unlogged_plan(self, start_s: float, end_s: float) -> bool:
        """Return whether a router then accepted a plan whose sender's records are missing."""
        return any(start_s <= time_s < end_s for time_s in self._unlogged_plan_times_s)

    def find_last_unlogged_plan(self, start_s: float, end_s: float) -> float:
        """Return when a router last accepted such a plan in that time, or else ``start_s``."""
        return max([start_s, *(time_s for time_s in self._unlogged_plan_times_s if time_s < end_s)])

    def has_accepted_plan(self, start_s: float, end_s: float) -> bool:
        return any(start_s <= time_s < end_s for time_s in self._plan_times_s)

    def list_outages(self, node: NodeId, until_s: float) -> Iterator[tuple[float, float]]:
        """Yield when ``node`` was paused, or lacks heartbeats.

        A silence counts if another instance took over. One that ended also counts if it lasted a
        cycle. A copy of a log ends early too, so the last one needs an exit or a missed rollout.
        """
        log, settings = self._logs.get_log(node), self._settings
        if not log.event_counts[Heartbeat]:  # Release 0.3 logs none.
            return
        pauses = [(each.due_at_s, each.time_s) for each in log.select_events(TimerDelayed)]
        yield from pauses
        changes = self.merged_log.select_events(LeadershipChanged)
        for last, event in itertools.pairwise([Event(-math.inf), *log.events, Event(math.inf)]):
            start_s, end_s = max(last.time_s, settings.epoch_s), min(event.time_s, until_s)
            if end_s - start_s <= MAX_RECORD_INTERVAL_S or isinstance(event, LogGap):
                continue
            if any(start_s < resumed_s and paused_s < end_s for paused_s, resumed_s in pauses):
                continue
            was_replaced = any(start_s < e.time_s < end_s and not e.is_standby for e in changes)
            if event.time_s < math.inf:
                is_outage = was_replaced or end_s - start_s >= settings.cycle_s
            else:
                has_exited = isinstance(last, ProcessExited)
                is_outage = was_replaced or has_exited or self._has_missed_rollout(start_s, end_s)
            if is_outage and not self.has_unlogged_plan(start_s + MAX_RECORD_INTERVAL_S, end_s):
                yield start_s, event.time_s

    def find_last_activity(self, node: NodeId) -> float:
        """Return the last time at which ``node`` provably ran; inf if it logs no heartbeats."""
        if not (log := self._logs.get_log(node)).event_counts[Heartbeat]:
            return math.inf
        return max([log.last_record_s, *self._unlogged_plan_times_s])

    def _has_missed_rollout(self, start_s: float, end_s: float) -> bool:
        """Return whether a running router got no plan by the middle of a cycle in that time."""
        settings = self._settings
        last_records_s = [
            self._logs.get_router_log(router).last_record_s for router in self._routers
        ]
        end_s = min(end_s, max(last_records_s, default=-math.inf))
        last_plan_s = max([start_s, *self._plan_times_s])
        next_cycle_s = settings.get_cycle_start(settings.get_cycle(last_plan_s) + 1)
        return next_cycle_s + settings.cycle_s / 2 <= end_s

    @cached_property
    def _plan_times_s(self) -> list[float]:
        logs = map(self._logs.get_router_log, self._routers)
        return [plan.time_s for log in logs for plan in log.select_events(PlanAccepted)]

    @cached_property
    def _unlogged_plan_times_s(self) -> list[float]:
        sent = {(each.headend, each.version) for each in self.merged_log.select_events(PlanSent)}
        return [
            plan.time_s
            for router in self._routers
            for plan in self._logs.get_router_log(router).select_events(PlanAccepted)
            if (router, plan.version) not in sent
        ]
