"""Where a router's log stops, and what its neighbours logged about the time that follows.

A power loss drops the unsynced end of a log, and a copy of a running node's log ends early. So the
router may have run, and changed its state, after its last record.
"""

import math
import statistics
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

from geltrun.model.events import (
    LinkStatusChanged,
    LogGap,
    NeighbourLost,
    PlanAccepted,
    PlanAcknowledged,
    ProcessExited,
    RouterStarted,
)
from geltrun.model.topology import Topology
from geltrun.ops.history.node_logs import ForwardingState, NodeLog, NodeLogs, PoliciesLogged

NO_RESTART = RouterStarted(math.inf, has_store=True, version=0, digest="")


class Interruption(NamedTuple):
    site: int
    last_record_s: float  # -inf if the log has none
    restart: RouterStarted  # NO_RESTART at the end of the log
    timeouts: list[NeighbourLost]  # of the neighbours' hold timers, between the two
    has_exit_record: bool = False  # so none was lost
    # Before ``restart``: the last acknowledgment in a controller's log of a plan that this lacks.
    acknowledged_at_s: float = -math.inf
    witnessed_at_s: float = -math.inf  # a neighbour would have noticed an earlier stop

    @property
    def last_alive_s(self) -> float:
        """The median tolerates a neighbour with a wrong clock."""
        heard_at_s = statistics.median_low([t.heard_at_s for t in self.timeouts] or [-math.inf])
        return max(heard_at_s, self.last_record_s, self.acknowledged_at_s, self.witnessed_at_s)

    @property
    def is_late_start(self) -> bool:
        """Whether no log shows that the router ran before ``restart``."""
        return self.restart is not NO_RESTART and self.last_alive_s == -math.inf

    @property
    def detected_at_s(self) -> float:
        """When the neighbours took the router's links down, or else when it started again."""
        return statistics.median_low([t.time_s for t in self.timeouts] or [self.restart.time_s])


def find_interruptions(
    topology: Topology, logs: NodeLogs, due_at_s: Mapping[int, float]
) -> Iterator[Interruption]:
    """Yield one for each restart of a router, and one for the end of its log.

    A log that begins after ``due_at_s[router]`` has one for its first start too.
    """
    timeouts: dict[int, list[NeighbourLost]] = defaultdict(list)  # by the router that was lost
    final_timeouts: dict[int, list[NeighbourLost]] = defaultdict(list)
    for router in range(topology.router_count):
        for timeout, is_final in _list_timeouts(topology, logs, router):
            timeouts[timeout.neighbour].append(timeout)
            final_timeouts[timeout.neighbour] += [timeout] if is_final else []
    restarted_routers = [
        router
        for router, due_s in due_at_s.items()
        if any(e.time_s > due_s for e in logs.get_router_log(router).select_events(RouterStarted))
    ]
    acknowledgments = _list_unlogged_acknowledgments(logs, restarted_routers)
    for router in range(topology.router_count):
        log = logs.get_router_log(router)
        starts = [*log.select_events(RouterStarted), NO_RESTART]
        for last, start in zip(log.last_records, starts, strict=True):
            if not (last or start is NO_RESTART or start.time_s > due_at_s.get(router, math.inf)):
                continue
            last_s = (start if start.is_erasure else last).time_s if last else -math.inf
            times_s = (time_s for time_s in acknowledgments[router] if time_s < start.time_s)
            acknowledged_at_s = max(times_s, default=-math.inf)
            candidates = (final_timeouts if start is NO_RESTART else timeouts)[router]
            alive_s = max(last_s, acknowledged_at_s)
            evidence = [each for each in candidates if alive_s < each.time_s < start.time_s]
            has_exit_record = isinstance(last, ProcessExited) and alive_s == last_s
            yield Interruption(router, last_s, start, evidence, has_exit_record, acknowledged_at_s)


def _list_unlogged_acknowledgments(
    logs: NodeLogs, routers: Iterable[int]
) -> dict[int, list[float]]:
    """Return by router the times of those whose plan its log lacks, with a default of none."""
    keys = {
        router: {(plan.election_id, plan.version) for plan in log.select_events(PlanAccepted)}
        for router in routers
        for log in [logs.get_router_log(router)]
    }
    times_s = defaultdict(list)
    for log in logs.by_writer.values() if keys else ():
        for each in log.select_events(PlanAcknowledged):
            if each.headend in keys and (each.election_id, each.version) not in keys[each.headend]:
                times_s[each.headend].append(each.time_s)
    return times_s


def find_damaged_periods(log: NodeLog) -> Iterator[LogGap]:
    """Yield each gap of a router's log, extended to the next record of its policies."""
    since_s, gaps = math.inf, set(log.list_running_gaps())
    for event in log.events if gaps else ():
        if isinstance(event, LogGap) and event in gaps:
            since_s = min(since_s, event.since_s)
        elif (
            isinstance(event, ForwardingState | PoliciesLogged | PlanAccepted | RouterStarted)
            and since_s < math.inf
        ):
            yield LogGap(event.time_s, since_s)
            since_s = math.inf
    yield LogGap(math.inf, since_s)


def merge_gaps(gaps: Iterable[LogGap], start_s: float, end_s: float) -> list[LogGap]:
    """Return the disjoint, ascending parts of ``gaps`` between ``start_s`` and ``end_s``."""
    merged: list[LogGap] = []
    for since_s, until_s in sorted((max(g.since_s, start_s), min(g.time_s, end_s)) for g in gaps):
        if merged and since_s <= merged[-1].time_s:
            merged[-1] = LogGap(max(until_s, merged[-1].time_s), merged[-1].since_s)
        elif since_s < until_s:
            merged.append(LogGap(until_s, since_s))
    return merged


def subtract_gaps(period: LogGap, gaps: Iterable[LogGap]) -> list[LogGap]:
    """Return the ascending parts of ``period`` that none of ``gaps`` covers."""
    gaps = merge_gaps(gaps, period.since_s, period.time_s)
    ends_s = [*(gap.since_s for gap in gaps), period.time_s]
    parts = map(LogGap, ends_s, [period.since_s, *(gap.time_s for gap in gaps)])
    return [part for part in parts if part.since_s < part.time_s]


def is_in_gaps(time_s: float, gaps: Iterable[LogGap]) -> bool:
    return any(gap.since_s <= time_s < gap.time_s for gap in gaps)


def sum_gaps(gaps: Iterable[LogGap]) -> float:
    """Return the seconds that at least one of ``gaps`` covers."""
    return math.fsum(gap.time_s - gap.since_s for gap in merge_gaps(gaps, -math.inf, math.inf))


def _list_timeouts(
    topology: Topology, logs: NodeLogs, router: int
) -> Iterator[tuple[NeighbourLost, bool]]:
    """Yield each timeout at ``router``, and whether a link to that neighbour stayed down."""
    log = logs.get_router_log(router)
    is_up = {event.link: event.is_up for event in log.select_events(LinkStatusChanged)}
    links = [link for link in is_up if link < topology.link_count and not is_up[link]]
    lost_routers = {*topology.link_source[links], *topology.link_target[links]}
    return ((each, each.neighbour in lost_routers) for each in log.select_events(NeighbourLost))
