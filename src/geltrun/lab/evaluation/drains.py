"""The drains in force, from the routers' logs."""

import math
from collections import defaultdict
from typing import NamedTuple

from geltrun.lab.verification.history import History
from geltrun.model.events import IntentChanged


class Drains(NamedTuple):
    since_s: float
    links: frozenset[int]
    sites: frozenset[int]


NO_DRAINS = Drains(-math.inf, frozenset(), frozenset())


def list_drain_changes(history: History) -> list[Drains]:
    """A drain starts or ends when the first router that knew the state before it learns so."""
    records = [
        (event, site)
        for site in history.states
        for event in history.logs.get_router_log(site).select_events(IntentChanged)
    ]
    changes = [NO_DRAINS]
    known: dict[int, Drains] = defaultdict(lambda: NO_DRAINS)  # by site
    for event, site in sorted(records, key=lambda record: record[0].time_s):
        old, current = known[site], changes[-1]
        new = Drains(event.time_s, frozenset(event.drained_links), frozenset(event.drained_sites))
        known[site] = new
        links = (current.links - (old.links - new.links)) | (new.links - old.links)
        sites = (current.sites - (old.sites - new.sites)) | (new.sites - old.sites)
        if (links, sites) != (current.links, current.sites):
            changes.append(Drains(event.time_s, links, sites))
    return changes
