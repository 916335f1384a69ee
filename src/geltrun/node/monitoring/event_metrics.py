"""Metrics and log lines derived from a node's events, so that the cores need no instrumentation."""

from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from geltrun.clock import node_clock
from geltrun.model import events
from geltrun.model.arrays import FloatArray
from geltrun.model.messages import Refusal
from geltrun.model.shares import ShareMode
from geltrun.model.traffic import BYTES_PER_GIGABIT
from geltrun.node.metrics import Metric, Sample, label_samples
from geltrun.node.monitoring.logs import log_event
from geltrun.storage.background_log import BackgroundEventLog, CompletionFlag
from geltrun.storage.log_segments import Retention


class MonitoredEventLog(BackgroundEventLog):
    def __init__(
        self,
        path: Path,
        retention: Retention | None = None,
        completion_flag: CompletionFlag | None = None,
    ) -> None:
        super().__init__(path, retention, completion_flag)
        self._event_counts: Counter[str] = Counter()
        self._refusal_counts: Counter[Refusal] = Counter()
        self._estimated_gbps: float | None = None
        self._rollout: events.RolloutFinished | None = None
        self._grants: events.GrantsChanged | None = None
        self._load: events.LinkLoadChanged | None = None
        self._policed_gigabits: FloatArray = np.zeros(1)  # [slice], until the time of _load
        self._is_load_known = True

    def append(self, event: events.Event) -> None:
        super().append(event)
        log_event(event)
        self._event_counts[type(event).__name__] += 1
        match event:
            case events.RouterStarted():
                # Prometheus sees the first increase of a counter only if it has seen the zero.
                self._refusal_counts.update(dict.fromkeys(Refusal, 0))
            case events.PlanRefused():
                self._refusal_counts[event.refusal] += 1
            case events.LinkLoadChanged():
                self._policed_gigabits = self._compute_policed_gigabits(event.time_s)
                self._load = event
            case events.DriverStatusChanged():
                self._policed_gigabits = self._compute_policed_gigabits(event.time_s)
                self._load = self._load and replace(self._load, time_s=event.time_s)
                self._is_load_known = event.is_readable or event.is_only_behind
            case events.GrantsChanged():
                self._grants = event
            case events.LeadershipChanged():
                self._rollout = None
            case events.DemandEstimated():
                self._estimated_gbps = float(event.demands.rate_gbps.sum())
            case events.RolloutFinished():
                self._rollout = event

    def collect_samples(self) -> Iterator[Sample]:
        yield from label_samples(Metric.EVENTS_TOTAL, self._event_counts.items())
        yield from label_samples(Metric.ROUTER_REFUSED_PLANS_TOTAL, self._refusal_counts.items())
        if self._grants:
            modes = ((mode.value, mode is self._grants.mode) for mode in ShareMode)
            yield from label_samples(Metric.ROUTER_SHARE_MODE, modes)
            yield Sample(Metric.ROUTER_UNGRANTED_ARCS, self._grants.ungranted_arc_count)
        if self._load and self._is_load_known:
            byte_counts = enumerate(
                self._compute_policed_gigabits(node_clock.read_time()) * BYTES_PER_GIGABIT
            )
            yield from label_samples(Metric.ROUTER_POLICER_DROPPED_BYTES_TOTAL, byte_counts)
        if self._estimated_gbps is not None:
            byte_rate = self._estimated_gbps * BYTES_PER_GIGABIT
            yield Sample(Metric.CONTROLLER_ESTIMATED_DEMAND_BYTES_PER_SECOND, byte_rate)
        if self._rollout:
            yield from _collect_rollout_samples(self._rollout)

    def _compute_policed_gigabits(self, now_s: float) -> FloatArray:
        if self._load is None or not self._is_load_known:
            return self._policed_gigabits
        drop_gbps: FloatArray = np.nansum(self._load.policer_drop_gbps, axis=1)
        return self._policed_gigabits + drop_gbps * max(now_s - self._load.time_s, 0.0)


def _collect_rollout_samples(rollout: events.RolloutFinished) -> Iterator[Sample]:
    yield Sample(Metric.CONTROLLER_ROLLOUT_TIMESTAMP_SECONDS, rollout.time_s)
    yield Sample(Metric.CONTROLLER_ROLLOUT_SECONDS, rollout.time_s - rollout.triggered_at_s)
    yield Sample(Metric.CONTROLLER_PLANNING_SECONDS, rollout.planned_at_s - rollout.triggered_at_s)
    yield Sample(Metric.CONTROLLER_UNACKNOWLEDGED_ROUTERS, len(rollout.unacknowledged_sites))
    yield from label_samples(Metric.CONTROLLER_PLANNER_DIAGNOSTIC, rollout.diagnostics.items())
