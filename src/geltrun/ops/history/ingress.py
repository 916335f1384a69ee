"""The routers at which traffic entered, from the logs of the replayers or of a simulation."""

import itertools
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import replace

import numpy as np

from geltrun.model.events import Event, IngressChanged
from geltrun.model.ingress import IngressTimeline
from geltrun.model.scenario import Scenario
from geltrun.model.topology import Topology
from geltrun.ops.history.numbering import find_largest_network
from geltrun.ops.history.reading import list_used_deployments
from geltrun.storage.deployment import read_network
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RunDirectory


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


def build_ingress_timeline(
    topology: Topology, events: Iterable[Event], first_router_count: int | None = None
) -> IngressTimeline:
    """The result is on the node clock. Each replayer's ``events`` are in the order of its log."""
    timeline = IngressTimeline(topology, first_router_count)
    moves = defaultdict[tuple[int, ...], list[IngressChanged]](list)  # by routers
    for event in (each for each in events if isinstance(each, IngressChanged)):
        # A move that was logged on a fast clock never happens: the next one replaces it.
        while moves[event.routers] and moves[event.routers][-1].moves_at_s > event.moves_at_s:
            moves[event.routers].pop()
        moves[event.routers].append(event)
    changes = itertools.chain(*moves.values())
    for event in sorted(changes, key=lambda change: change.moves_at_s):
        timeline.record_move(event.moves_at_s, list(event.routers), np.array(event.is_in_service))
    return timeline
