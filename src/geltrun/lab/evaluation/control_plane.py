"""Latencies and lease states, from the controllers' and routers' logs."""

import bisect
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

import numpy as np

from geltrun.model.events import (
    ControllerStarted,
    CycleTimed,
    PlanAccepted,
    PlanAcknowledged,
    RolloutFinished,
)
from geltrun.model.plan import ForwardingKind
from geltrun.ops.history.history import History

CYCLE_ROUNDING_S = 1e-5  # keeps the start of a cycle from rounding into the previous one


@dataclass(frozen=True)
class Percentiles:
    """All are 0 if there is no sample."""

    p50: float
    p99: float
    max: float
    sample_count: int

    @classmethod
    def from_samples(cls, samples: Iterable[float]) -> "Percentiles":
        values = list(samples)
        p50, p99, maximum = np.percentile(values or [0.0], [50, 99, 100]).tolist()
        return cls(p50, p99, maximum, len(values))


@dataclass(frozen=True)
class RolloutSummary:
    cycle: int
    slice: int
    trigger: str
    triggered_at_s: float
    latency_s: float  # to the last acknowledgment that arrived; without any, to the abandonment
    planning_s: float
    slowest_site: str | None
    silent_sites: list[str]
    diagnostics: dict[str, float]


@dataclass(frozen=True)
class SliceStatus:
    """Each list has one entry per cycle, for the end of that cycle."""

    slice: int
    site_count: int
    plan_age_cycles: list[int | None]  # of the oldest plan in force; None if there is none
    lease_state_counts: list[dict[str, int]]  # routers by lease state


def list_rollouts(history: History) -> Iterator[RolloutSummary]:
    site_names = history.network.topology.router_names
    for slice_index in range(history.network.slice_count):
        acknowledgment: PlanAcknowledged | None = None
        for event in history.logs.get_controller_log(slice_index).events:
            if isinstance(event, PlanAcknowledged):
                acknowledgment = event
            elif isinstance(event, RolloutFinished):
                if acknowledgment and acknowledgment.time_s < event.planned_at_s:
                    acknowledgment = None
                yield RolloutSummary(
                    event.cycle,
                    slice_index,
                    event.trigger,
                    event.triggered_at_s,
                    (acknowledgment or event).time_s - event.triggered_at_s,
                    event.planned_at_s - event.triggered_at_s,
                    site_names[acknowledgment.headend] if acknowledgment else None,
                    [site_names[router] for router in event.unacknowledged_sites],
                    event.diagnostics,
                )


def compute_cycle_latency(history: History, rollouts: list[RolloutSummary]) -> Percentiles:
    """Return wall times. A simulation's messages take none, so it logs its computing time."""
    if history.manifest.is_simulated:
        logs = history.logs.by_writer.values()
        return Percentiles.from_samples(
            event.wall_s for log in logs for event in log.select_events(CycleTimed)
        )
    return Percentiles.from_samples(
        rollout.latency_s for rollout in rollouts if rollout.trigger == "telemetry"
    )


def compute_replanning_latency(
    history: History, rollouts: list[RolloutSummary], failed_at_s: float
) -> float | None:
    """Return the time from a link failure to the last acknowledgment of the plans that follow it.

    A slice's plan is its first one triggered by link state in that cycle, or else its first one.
    """
    settings = history.manifest.settings
    cycle = settings.get_cycle(failed_at_s + CYCLE_ROUNDING_S)
    responses: dict[int, RolloutSummary] = {}
    for rollout in rollouts:
        if rollout.cycle == cycle and rollout.triggered_at_s >= failed_at_s:
            previous = responses.setdefault(rollout.slice, rollout)
            if rollout.trigger == "link_state" and previous.trigger != "link_state":
                responses[rollout.slice] = rollout
    return max(
        (item.triggered_at_s + item.latency_s - failed_at_s for item in responses.values()),
        default=None,
    )


def list_start_latencies(history: History) -> Iterator[float]:
    """Yield the time from each controller start, or from cycle 0, to its first acknowledgment."""
    for slice_index in range(history.network.slice_count):
        started_at_s = None
        for event in history.logs.get_controller_log(slice_index).events:
            if isinstance(event, ControllerStarted):
                started_at_s = max(event.time_s, history.manifest.settings.epoch_s)
            elif isinstance(event, PlanAcknowledged) and started_at_s is not None:
                yield event.time_s - started_at_s
                started_at_s = None


def compute_slice_status(history: History, slice_index: int) -> SliceStatus:
    cycles = range(history.manifest.cycle_count)
    ages: list[list[int]] = [[] for _ in cycles]
    counts: list[Counter[str]] = [Counter() for _ in cycles]
    routers = history.network.find_slice_routers(slice_index)
    for router in routers:
        plans = history.logs.get_router_log(router).select_events(PlanAccepted)
        plan_cycle = {plan.version: plan.cycle for plan in plans}
        times_s = [state.time_s for state in history.states[router]]
        for cycle in cycles:
            end_s = history.manifest.settings.get_cycle_start(cycle + 1)
            if state_count := bisect.bisect_left(times_s, end_s):
                state = history.states[router][state_count - 1]
                counts[cycle][state.lease_state.value] += 1
                if state.lease_state is not ForwardingKind.SAFE and state.version in plan_cycle:
                    ages[cycle].append(cycle - plan_cycle[state.version])
    oldest = [max(cycle_ages, default=None) for cycle_ages in ages]
    return SliceStatus(slice_index, len(routers), oldest, [dict(count) for count in counts])
