"""Where a router's log stops, and what its neighbours logged about the time that follows.

A power loss drops the unsynced end of a log, and a copy of a running node's log ends early. So the
router may have run, and changed its state, after its last record.
"""

import math
import statistics
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from geltrun.model.events import (
    LinkStatusChanged,
    LogGap,
    NeighbourLost,
    PlanAccepted,
    ProcessExited,
    RouterStarted,
)
from geltrun.model.topology import Topology
from geltrun.ops.history.node_logs import ForwardingState, NodeLog, NodeLogs

NO_RESTART = RouterStarted(math.inf, has_store=True, version=0, digest="")


class Interruption(NamedTuple):
    site: int
    last_record_s: float  # -inf if the log is empty
    restart: RouterStarted  # NO_RESTART at the end of the log
    timeouts: list[NeighbourLost]  # of the neighbours' hold timers, between the two
    has_exit_record: bool = False  # so none was lost

    @property
    def last_alive_s(self) -> float:
        """The median tolerates a neighbour with a wrong clock."""
        heard_at_s = statistics.median_low([t.heard_at_s for t in self.timeouts] or [-math.inf])
        return max(heard_at_s, self.last_record_s)

    @property
    def detected_at_s(self) -> float:
        """When the neighbours took the router's links down, or else when it started again."""
        return statistics.median_low([t.time_s for t in self.timeouts] or [self.restart.time_s])


def find_interruptions(topology: Topology, logs: NodeLogs) -> Iterator[Interruption]:
    """Yield one for each restart of a router, and one for the end of its log."""
    timeouts: dict[int, list[NeighbourLost]] = defaultdict(list)  # by the site that was lost
    final_timeouts: dict[int, list[NeighbourLost]] = defaultdict(list)
    for site in range(topology.site_count):
        for timeout, is_final in _list_timeouts(topology, logs, site):
            timeouts[timeout.neighbour].append(timeout)
            final_timeouts[timeout.neighbour] += [timeout] if is_final else []
    for site in range(topology.site_count):
        log = logs.get_router_log(site)
        starts = [*log.select_events(RouterStarted), NO_RESTART]
        for last, start in zip(log.last_records, starts, strict=True):
            if last or start is NO_RESTART:
                last_s = (start if start.is_erasure else last).time_s if last else -math.inf
                candidates = (final_timeouts if start is NO_RESTART else timeouts)[site]
                evidence = [each for each in candidates if last_s < each.time_s < start.time_s]
                yield Interruption(site, last_s, start, evidence, isinstance(last, ProcessExited))


def find_damaged_periods(log: NodeLog) -> Iterator[LogGap]:
    """Yield each gap of a router's log, extended to the next record of its policies."""
    since_s = math.inf
    for event in log.events if log.select_events(LogGap) else ():
        if isinstance(event, LogGap):
            since_s = min(since_s, event.since_s)
        elif isinstance(event, RouterStarted):  # A torn last record is part of an interruption.
            since_s = math.inf
        elif isinstance(event, ForwardingState | PlanAccepted) and since_s < math.inf:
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


def sum_gaps(gaps: Iterable[LogGap]) -> float:
    """Return the seconds that at least one of ``gaps`` covers."""
    return math.fsum(gap.time_s - gap.since_s for gap in merge_gaps(gaps, -math.inf, math.inf))


def _list_timeouts(
    topology: Topology, logs: NodeLogs, site: int
) -> Iterator[tuple[NeighbourLost, bool]]:
    """Yield each timeout at ``site``, and whether a link to that neighbour stayed down."""
    log = logs.get_router_log(site)
    is_up = {event.link: event.is_up for event in log.select_events(LinkStatusChanged)}
    links = [link for link in is_up if link < topology.link_count and not is_up[link]]
    lost_sites = {*topology.link_source[links], *topology.link_target[links]}
    return ((each, each.neighbour in lost_sites) for each in log.select_events(NeighbourLost))
