"""The routers at which traffic entered, from the logs of the replayers or of a simulation."""

import itertools
from collections.abc import Iterable

import numpy as np

from geltrun.model.events import Event, IngressChanged
from geltrun.model.ingress import IngressTimeline
from geltrun.model.scenario import Scenario
from geltrun.model.topology import Topology
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RunDirectory


def read_ingress_timeline(directory: RunDirectory, scenario: Scenario) -> IngressTimeline:
    patterns = ("replayer-*.events", "supervisor-*.events") if scenario.has_ingress_moves else ()
    paths = (path for pattern in patterns for path in directory.log_directory.glob(pattern))
    logs = (read_events(path, [IngressChanged]) for path in paths)
    return build_ingress_timeline(scenario.topology, itertools.chain(*logs))


def build_ingress_timeline(topology: Topology, events: Iterable[Event]) -> IngressTimeline:
    """The result is on the node clock."""
    timeline = IngressTimeline(topology)
    changes = (event for event in events if isinstance(event, IngressChanged))
    for event in sorted(changes, key=lambda change: change.moves_at_s):
        timeline.record_move(event.moves_at_s, list(event.routers), np.array(event.is_in_service))
    return timeline
