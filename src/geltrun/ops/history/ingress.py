"""The routers at which traffic entered, from the logs of the replayers or of a simulation."""

from collections.abc import Iterable

import numpy as np

from geltrun.model.events import Event, IngressChanged
from geltrun.model.ingress import IngressTimeline
from geltrun.model.topology import Topology


def build_ingress_timeline(topology: Topology, events: Iterable[Event]) -> IngressTimeline:
    """The result is on the node clock."""
    timeline = IngressTimeline(topology)
    changes = (event for event in events if isinstance(event, IngressChanged))
    for event in sorted(changes, key=lambda change: change.moves_at_s):
        timeline.record_move(event.moves_at_s, list(event.routers), np.array(event.is_in_service))
    return timeline
