"""Responds to the page's queries about one run, from its polls and from its logs.

One response holds everything that the page displays, so no page mixes two runs or two instants.
"""

import math
import secrets
import time
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from enum import StrEnum
from functools import lru_cache

from geltrun.model.errors import InputError, RunError
from geltrun.model.settings import LEASE_CYCLES
from geltrun.ops.inspection.link_history import LinkSample, read_link_history, sample_link
from geltrun.ops.inspection.recording import Recording
from geltrun.ops.inspection.snapshot import Cluster, Snapshot
from geltrun.ops.inspection.timeline import TimelineEntry, list_timeline
from geltrun.ops.web import content, reports
from geltrun.ops.web.layout import MapLayout, build_layout
from geltrun.ops.web.live_history import LiveHistory, Samples
from geltrun.ops.web.promises import check_promises
from geltrun.ops.web.report_links import EventPeriod, find_worst_link, list_event_periods
from geltrun.storage.run_directory import RUN_SUPERVISOR_NAME

MAX_TIMELINE_ENTRY_COUNT = 2000
CACHED_SNAPSHOT_COUNT = 2
# The cycles of one block have the same period of link history, which is then read only once.
LINK_HISTORY_BLOCK_CYCLES = 6


class Phase(StrEnum):
    WAITING = "waiting"  # the directory holds no complete run
    LIVE = "live"
    UNREACHABLE = "unreachable"  # no router responds, but no supervisor has logged a stop
    STOPPED = "stopped"
    FINISHED = "finished"


@dataclass(frozen=True)
class Query:
    """Without ``cycle`` and ``time``, it asks for the latest state."""

    cycle: int | None = None
    time: str | None = None
    show: str | None = None  # "router", "link" or "demand"
    site: tuple[str, ...] = ()
    context_id: str = ""  # of the context that the browser already has


@dataclass(frozen=True)
class Context:
    """The large part of a state that seldom changes."""

    layout: MapLayout
    report: reports.RunFigures | None
    compared_runs: list[reports.ComparedRun]
    snapshot_offset_cycles: float  # from a cycle's start to the instant that represents it
    worst_link: tuple[str, str] | None  # of the report, in its busy direction
    event_periods: list[EventPeriod]  # of the report's ``network_events``


@dataclass(frozen=True)
class PageState:
    phase: Phase
    error: str | None = None  # why there is no overview
    context_id: str = ""
    context: Context | None = None
    overview: content.Overview | None = None
    detail: content.Detail | None = None
    age_s: float = 0.0  # of a poll
    max_age_s: float | None = None  # after which the next poll is overdue
    promises: dict[str, reports.PromiseRow] = field(default_factory=dict)  # of this instant
    history: list[content.HistoryPoint] = field(default_factory=list)
    timeline: list[TimelineEntry] = field(default_factory=list)
    omitted_entry_count: int = 0
    logged_cycles: float = 0.0  # from the start of cycle 0 to the end of the logs
    log_error: str | None = None


class RunSource:
    def __init__(
        self, cluster: Cluster, is_live: bool, compared_runs: Sequence[reports.ComparedRun]
    ) -> None:
        """If ``is_live``, the caller calls ``add_snapshot`` and ``read_logs`` periodically."""
        self.cluster = cluster
        self.samples: Samples | None = None
        self.max_age_s: float | None = None
        self.log_error: str | None = "the logs have not been read yet"
        self._polls = LiveHistory(cluster)
        self._id = secrets.token_hex(8)
        self._logs: tuple[Recording, list[TimelineEntry]] | None = None
        self._report: reports.RunFigures | None = None
        self._reported_history: list[content.HistoryPoint] = []
        self._runs = [run for run in compared_runs if reports.has_same_topology(run, cluster)]
        self._layouts: dict[str, MapLayout] = {}  # by deployment ID
        self._worst_links: dict[int, tuple[str, str] | None] = {}  # by the report's cycle count
        self._get_logged_view = lru_cache(CACHED_SNAPSHOT_COUNT)(self._read_logged_view)
        if not cluster.manifest.is_simulated and cluster.manifest.settings.epoch_s == 0:
            raise RunError(f"the nodes of {cluster.directory.root} are starting")
        if is_live:
            return
        self.read_logs()
        if self._report and self._runs:
            self._runs.insert(0, reports.read_compared_run(cluster))

    def read_logs(self) -> None:
        # Only its report shows that a simulation has written all of its logs.
        if self.cluster.manifest.is_simulated or self.cluster.directory.report_path.exists():
            self._report = reports.read_report(self.cluster.directory)
        recording = Recording(self.cluster)
        self._logs, self.log_error = (recording, list_timeline(recording)), None
        self._get_logged_view.cache_clear()
        if self._report:
            self._reported_history = content.list_reported_history(self._report, recording.history)

    def add_snapshot(self, snapshot: Snapshot) -> None:
        self.samples = self._polls.add_snapshot(snapshot, self._logs[0] if self._logs else None)

    def get_recording(self) -> Recording:
        if self._logs is None:
            raise InputError(f"a past cycle needs the logs: {self.log_error}")
        return self._logs[0]

    def build_state(self, query: Query) -> PageState:
        samples, report, history = self.samples, self._report, self._reported_history
        try:
            snapshot, overview = self.select_view(query, samples)
        except InputError as error:
            return PageState(self._get_phase(samples), str(error))
        cycle_count = self._logs and report and report.cycle_count
        context_id = f"{self._id}-{snapshot.cluster.deployment_id}-{cycle_count}"
        if samples and snapshot.is_live:
            promises = samples.promises
        else:
            figures = [point.figures for point in history if point.figures.cycle == query.cycle]
            figures = figures or [content.build_figures(snapshot, overview.status)]
            promises = check_promises(overview, figures)
        timeline = self._merge_timelines(samples)
        return PageState(
            self._get_phase(samples),
            context_id=context_id,
            context=None if context_id == query.context_id else self._get_context(snapshot.cluster),
            overview=overview,
            detail=content.build_detail(snapshot, query.show, query.site) if query.show else None,
            age_s=time.time() - snapshot.time_s if snapshot.is_live else 0.0,
            max_age_s=self.max_age_s if snapshot.is_live else None,
            promises=promises,
            history=samples.history if samples else history,
            timeline=timeline[-MAX_TIMELINE_ENTRY_COUNT:],
            omitted_entry_count=max(len(timeline) - MAX_TIMELINE_ENTRY_COUNT, 0),
            logged_cycles=max(self._get_log_end(), 0.0),
            log_error=self.log_error,
        )

    def read_link_history(self, query: Query) -> list[LinkSample]:
        if len(query.site) != 2:
            raise InputError(f"the query has {len(query.site)} sites; expected the 2 of a link")
        samples = self.samples
        snapshot, _ = self.select_view(query, samples)
        arc = snapshot.topology.find_arc(*query.site)
        if samples and snapshot.is_live:
            return sample_link(samples.link_snapshots, arc)
        recording = self.get_recording()
        end_cycle = (snapshot.cycle // LINK_HISTORY_BLOCK_CYCLES + 2) * LINK_HISTORY_BLOCK_CYCLES
        last_cycle = min(end_cycle, recording.history.started_cycle_count) - 1
        return read_link_history(recording, arc, recording.get_cycle_time(last_cycle))

    def select_view(
        self, query: Query, samples: Samples | None = None
    ) -> tuple[Snapshot, content.Overview]:
        if query.time is not None:
            return self._get_logged_view(self.get_recording().parse_time(query.time))
        if query.cycle is not None:
            return self._get_logged_view(self.get_recording().get_cycle_time(query.cycle))
        if samples:
            return samples.snapshot, samples.overview
        return self._get_logged_view(self.get_recording().last_time_s)

    def _read_logged_view(self, time_s: float) -> tuple[Snapshot, content.Overview]:
        snapshot = self.get_recording().read_snapshot(time_s)
        return snapshot, content.build_overview(snapshot)

    def _get_log_end(self) -> float:
        """Return the end of the logs in cycles, or -inf without logs."""
        end_s = self._logs[0].history.end_s if self._logs else -math.inf
        return self.cluster.manifest.settings.to_cycles(end_s)

    def _get_context(self, cluster: Cluster) -> Context:
        if cluster.deployment_id not in self._layouts:
            self._layouts[cluster.deployment_id] = build_layout(cluster.network)
        settings = cluster.manifest.settings
        offset_cycles = settings.to_cycles(settings.compute_settled_time(0))
        layout = self._layouts[cluster.deployment_id]
        worst_link, periods = None, []
        if (report := self._report) and self._logs:
            recording = self._logs[0]
            if report.cycle_count not in self._worst_links:
                self._worst_links = {report.cycle_count: find_worst_link(report, recording)}
            worst_link = self._worst_links[report.cycle_count]
            periods = list_event_periods(report, recording)
        return Context(layout, report, self._runs, offset_cycles, worst_link, periods)

    def _get_phase(self, samples: Samples | None) -> Phase:
        if samples:
            return Phase.LIVE if samples.snapshot.reached_routers else Phase.UNREACHABLE
        is_run = RUN_SUPERVISOR_NAME in self.get_recording().history.logs.by_writer
        has_last_cycle = self.cluster.manifest.is_simulated or is_run
        return Phase.FINISHED if self._report and has_last_cycle else Phase.STOPPED

    def _merge_timelines(self, samples: Samples | None) -> list[TimelineEntry]:
        """The polls cover the time after the logs, or all of it if those are on other machines."""
        entries, end_cycle = self._logs[1] if self._logs else [], self._get_log_end()
        if not samples:
            return entries
        if entries and samples.snapshot.cycle > end_cycle + LEASE_CYCLES:
            # The logs are a copy from earlier, and do not show that a fault is still in effect.
            recording = self.get_recording()
            end = recording.calendar.format_time(recording.history.end_s)
            entries = [
                each
                if each.end
                else replace(
                    each, end=end, end_cycle=end_cycle, detail=f"{each.detail}, until the logs end"
                )
                for each in entries
            ]
        entries = entries + [each for each in samples.timeline if each.start_cycle > end_cycle]
        return sorted(entries, key=lambda entry: entry.start_cycle)
