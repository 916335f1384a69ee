"""The routers at which traffic entered, from the logs of the replayers or of a simulation."""

import itertools
import math
from collections.abc import Iterable, Sequence
from dataclasses import replace

import numpy as np

from geltrun.model.events import Event, IngressChanged, LogGap, select_valid_moves
from geltrun.model.ingress import MOVE_DELAY_S, IngressTimeline
from geltrun.model.scenario import Scenario
from geltrun.model.settings import SAMPLE_INTERVAL_S
from geltrun.model.topology import Topology
from geltrun.ops.history.faults import ROUTER_FAULTS, FaultInterval, list_outages
from geltrun.ops.history.history import History
from geltrun.ops.history.interruptions import is_in_gaps, merge_gaps
from geltrun.ops.history.numbering import find_largest_network
from geltrun.ops.history.reading import list_used_deployments
from geltrun.storage.deployment import read_network
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RunDirectory

# From a router's last record until its traffic is in the readings of its siblings.
MEASURED_MOVE_DELAY_S = MOVE_DELAY_S + SAMPLE_INTERVAL_S


def read_ingress_timeline(directory: RunDirectory, scenario: Scenario) -> IngressTimeline:
    deployments = list_used_deployments(directory)[1:]
    networks = {path.name: read_network(path) for path in deployments}
    first_router_count = scenario.topology.router_count
    if any(network.topology.has_routers for network in networks.values()):
        networks = {"": read_network(directory.deployment_directory)} | networks
        scenario = replace(scenario, topology=find_largest_network(networks).topology)
    patterns = ("replayer-*.events", "supervisor-*.events") if scenario.has_ingress_moves else ()
    paths = (path for pattern in patterns for path in directory.log_directory.glob(pattern))
    logs = (read_events(path, [IngressChanged]) for path in paths)
    return build_ingress_timeline(scenario.topology, itertools.chain(*logs), first_router_count)


def find_ingress_timeline(history: History) -> IngressTimeline | None:
    """Return None if no traffic can move."""
    logs, topology = history.logs.by_writer.values(), history.network.topology
    events = [event for log in logs for event in log.select_events(IngressChanged)]
    added_routers = (each.target for each in history.absences if each.kind in ROUTER_FAULTS)
    timeline = build_ingress_timeline(topology, events, min(added_routers, default=None))
    return timeline if events or topology.has_routers else None


def list_periods_out_of_service(timeline: IngressTimeline, routers: list[int]) -> list[LogGap]:
    """Return when none of ``routers`` takes traffic."""
    times_s = [-math.inf, *timeline.list_move_times(-math.inf, math.inf), math.inf]
    return [
        LogGap(end_s, start_s)
        for start_s, end_s in itertools.pairwise(times_s)
        if not timeline.get_state(start_s)[routers].any()
    ]


def list_vacated_periods(
    timeline: IngressTimeline | None, faults: Sequence[FaultInterval], router: int
) -> list[LogGap]:
    """Return when ``router`` is down, and the traffic that its driver last measured has left it.

    No replayer may have logged that. The traffic then moves if a sibling runs.
    """
    if timeline is None or not (outages := list_outages(faults, router)):
        return []
    topology, periods = timeline.topology, []
    siblings = set(topology.find_site_routers(topology.router_site[router])) - {router}
    logged_periods = list_periods_out_of_service(timeline, [router])
    for outage in outages:
        periods += merge_gaps(logged_periods, outage.since_s, outage.time_s)
        moved_at_s = outage.since_s + MEASURED_MOVE_DELAY_S
        if not all(is_in_gaps(moved_at_s, list_outages(faults, each)) for each in siblings):
            periods.append(LogGap(outage.time_s, moved_at_s))
    return merge_gaps(periods, -math.inf, math.inf)


def build_ingress_timeline(
    topology: Topology, events: Iterable[Event], first_router_count: int | None = None
) -> IngressTimeline:
    """The result is on the node clock."""
    timeline = IngressTimeline(topology, first_router_count)
    for event in sorted(select_valid_moves(events), key=lambda change: change.moves_at_s):
        timeline.record_move(event.moves_at_s, list(event.routers), np.array(event.is_in_service))
    return timeline
