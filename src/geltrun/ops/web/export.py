"""The responses that an exported page holds, since it has no server to ask.

A run has more views than a file can hold. The limits keep the most useful ones, and the page names
the command for any other.
"""

import itertools
from collections.abc import Iterator
from dataclasses import dataclass, replace

import numpy as np

from geltrun.ops.inspection.link_history import LinkSample
from geltrun.ops.inspection.snapshot import Snapshot
from geltrun.ops.web.content import ROW_COUNT, Detail, Overview, build_detail
from geltrun.ops.web.source import Context, PageState, Query, RunSource

MAX_CYCLE_COUNT = 48
MAX_DETAIL_COUNT = 10_000
# A response's cost grows with the network, so its count times the router count is bounded too.
MAX_ROUTER_CYCLE_COUNT = 4_000
MAX_ROUTER_DETAIL_COUNT = 400_000

ShowArguments = tuple[str, ...]  # a subject of ``geltrun show``, and its sites


@dataclass(frozen=True)
class ExportedInstant:
    query: Query
    state: PageState
    details: list[tuple[ShowArguments, Detail]]


@dataclass(frozen=True)
class Export:
    last_cycle: int
    contexts: dict[str, Context | None]
    instants: list[ExportedInstant]  # the page opens with the first
    link_histories: list[tuple[ShowArguments, list[LinkSample]]]


def build_export(source: RunSource, first_query: Query) -> Export:
    """Return the instant of ``first_query``, then the last cycle, then the nearest cycles."""
    router_count = source.cluster.network.topology.router_count
    first_cycle = source.select_view(first_query)[0].cycle
    recording = source.get_recording()
    last_cycle = recording.settings.get_cycle(recording.last_time_s)
    all_cycles = range(recording.history.started_cycle_count)
    nearest_cycles = sorted(all_cycles, key=lambda cycle: abs(cycle - first_cycle))
    cycles = list(dict.fromkeys([first_cycle, last_cycle, *nearest_cycles]))
    cycle_count = min(MAX_CYCLE_COUNT, max(MAX_ROUTER_CYCLE_COUNT // router_count, 2))
    queries = [first_query] if first_query.time else []
    queries += map(Query, cycles[:cycle_count])
    detail_count = min(MAX_DETAIL_COUNT, MAX_ROUTER_DETAIL_COUNT // router_count)
    export = Export(last_cycle, {}, [], [])
    for query in queries:
        state, (snapshot, overview) = source.build_state(query), source.select_view(query)
        other_selections = list(itertools.islice(_list_all_selections(snapshot), detail_count))
        detail_count -= len(other_selections)
        selections = dict.fromkeys([*_list_linked_selections(overview), *other_selections])
        details = [(each, build_detail(snapshot, each[0], each[1:])) for each in selections]
        export.contexts[state.context_id] = state.context
        export.instants.append(ExportedInstant(query, replace(state, context=None), details))
    export.link_histories.extend(
        (selection, source.read_link_history(replace(first_query, site=selection[1:])))
        for selection, _ in export.instants[0].details
        if selection[0] == "link"
    )
    return export


def _list_linked_selections(overview: Overview) -> Iterator[ShowArguments]:
    yield from (("demand", row.source, row.target) for row in overview.limited_demands)
    yield from (("link", row.source, row.target) for row in overview.status.busiest_links)
    subjects = [row.limiting_link for row in overview.limited_demands]
    subjects += [problem.sites for problem in overview.problems[:ROW_COUNT]]
    yield from (("router" if len(sites) == 1 else "link", *sites) for sites in subjects if sites)


def _list_all_selections(snapshot: Snapshot) -> Iterator[ShowArguments]:
    topology = snapshot.topology
    yield from (("router", name) for name in topology.router_names)
    for arc in np.argsort(-snapshot.utilization):
        yield "link", *topology.get_arc_routers(arc)
    for source, own_site in zip(topology.router_names, topology.router_site, strict=True):
        targets = (name for site, name in enumerate(topology.site_names) if site != own_site)
        yield from (("demand", source, target) for target in targets)
