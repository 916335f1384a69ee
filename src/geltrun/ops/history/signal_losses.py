"""When each router had its own links down, according to its log."""

import math
from collections import defaultdict

import numpy as np

from geltrun.model.events import LinkStatusChanged, LogGap, NeighbourLost, RouterStarted
from geltrun.model.topology import Topology
from geltrun.ops.history.interruptions import NO_RESTART
from geltrun.ops.history.node_logs import NodeLog, NodeLogs

SignalLosses = dict[int, list[tuple[float, float]]]


def list_neighbours(topology: Topology, router: int) -> list[tuple[int, int]]:
    """Return each link of ``router``, with the router at its other end."""
    links = np.flatnonzero(
        (topology.link_source == router) | (topology.link_target == router)
    ).tolist()
    return [(k, int(topology.link_source[k] + topology.link_target[k]) - router) for k in links]


def list_all_signal_losses(
    topology: Topology, logs: NodeLogs, is_backdated: bool = True
) -> list[SignalLosses]:
    logs_by_router = map(logs.get_router_log, range(topology.router_count))
    return [_list_signal_losses(log, topology, is_backdated) for log in logs_by_router]


def _list_signal_losses(log: NodeLog, topology: Topology, is_backdated: bool) -> SignalLosses:
    """Return the start and end of each time that a router had no signal, by link.

    If ``is_backdated``, a lost neighbour's links fail when it was last heard, not at the timeout.
    """
    losses = defaultdict(list)
    lost_at_s: dict[int, float] = {}
    heard_at_s: dict[int, float] = {}  # by link, from a timeout until the change that it causes
    gap_starts_s = {gap.time_s: gap.since_s for gap in log.select_events(LogGap)}
    for event in [*log.select_events(RouterStarted, LinkStatusChanged, NeighbourLost), NO_RESTART]:
        if isinstance(event, RouterStarted):
            heard_at_s.clear()
            for link in list(lost_at_s):
                losses[link].append((lost_at_s.pop(link), event.time_s))
        elif isinstance(event, NeighbourLost):
            if is_backdated and math.isfinite(event.heard_at_s):
                for link, _ in list_neighbours(topology, event.neighbour):
                    if link not in lost_at_s:
                        heard_at_s[link] = event.heard_at_s
        elif not isinstance(event, LinkStatusChanged) or event.link >= topology.link_count:
            continue
        elif not event.is_up:
            lost_at_s.setdefault(event.link, heard_at_s.pop(event.link, event.time_s))
        elif event.link in lost_at_s:
            # A checkpoint shows only that the link returned during the gap before it.
            end_s = gap_starts_s.get(event.time_s, event.time_s)
            losses[event.link].append((lost_at_s.pop(event.link), end_s))
    return losses
