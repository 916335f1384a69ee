"""Promise 4: a router keeps its last plan for three missed cycles, then uses its safe plan.

The router's own timer counts the cycles, so this check uses its uncorrected clock.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence

from geltrun.lab.verification.traffic import CycleSummary
from geltrun.lab.verification.verdict import Verdict, build_verdict
from geltrun.model.events import (
    ClockStepped,
    Event,
    LogGap,
    PlanAccepted,
    RouterStarted,
    TimerDelayed,
)
from geltrun.model.plan import ForwardingKind
from geltrun.model.settings import LEASE_CYCLES
from geltrun.ops.history.history import History
from geltrun.ops.history.interruptions import merge_gaps, sum_gaps
from geltrun.ops.history.node_logs import ForwardingState, NodeLog

MAX_TIMER_DELAY_S = 1.0  # how late a lease may end if the router logged that it could not run
ROUNDING_TOLERANCE_S = 1e-3


def check_fallback(history: History, cycles: Sequence[CycleSummary] = ()) -> Verdict:
    """With ``cycles``, also check that no link was overloaded while a router was in fallback."""
    violations: list[str] = []
    fallback_routers: set[int] = set()
    fallback_cycles: set[int] = set()
    for router, states in history.states.items():
        for time_s, text in (*_check_states(history, router), *_check_lease_ends(history, router)):
            violations.append(f"{history.describe_router(router, time_s)} {text}")
        for state, following in zip(states, [*states[1:], Event(history.end_s)], strict=False):
            if is_fallback(state) and state.admits_traffic and state.time_s < history.end_s:
                times_s = state.time_s, following.time_s
                first_cycle, last_cycle = map(history.manifest.settings.get_cycle, times_s)
                fallback_cycles.update(range(first_cycle, last_cycle + 1))
                fallback_routers.add(router)
    violations += [
        f"a link reached {cycle.max_utilization:.1%} during fallback in cycle {cycle.cycle}"
        for cycle in cycles
        if cycle.is_overloaded and cycle.cycle in fallback_cycles
    ]
    evidence = "no lease expired"
    if fallback_routers:
        evidence = (
            f"{len(fallback_routers)} routers moved to their safe plans when their leases ended"
        )
    return build_verdict(violations, evidence, bool(fallback_routers))


def is_fallback(event: Event) -> bool:
    """Return whether ``event`` is a safe state that follows a plan, unlike the initial one."""
    return (
        isinstance(event, ForwardingState)
        and event.lease_state is ForwardingKind.SAFE
        and event.version > 0
    )


def _check_lease_ends(history: History, router: int) -> Iterator[tuple[float, str]]:
    """The safe plan is in force after three missed cycles, whatever lease the last plan had.

    The whole allowance ends at the bridge time, which keeps clock errors from causing an overload.
    """
    settings = history.manifest.settings
    log = history.logs.get_router_log(router)
    expires_at_s: dict[int, float] = {}
    bridge_at_s: dict[int, float] = {}
    state: ForwardingState | None = None
    pending_steps, corrections = _find_pending_steps(log), log.find_plan_corrections()
    for event in [*log.events, LogGap(history.end_s, history.end_s)]:
        if isinstance(event, PlanAccepted):
            step_s = corrections.get(event.version, 0.0)
            bridge_at_s[event.version] = event.bridge_at_s + step_s
            latest_s = event.time_s - step_s + 2 * settings.clock_error_s
            cycle = min(event.cycle, settings.get_cycle(latest_s))
            expires_at_s[event.version] = settings.get_cycle_start(cycle + LEASE_CYCLES) + step_s
        elif isinstance(event, RouterStarted) and (
            not event.has_store or history.has_lost_disk(router, event)
        ):
            expires_at_s[0] = settings.compute_lease_bound(event.time_s)
        if not isinstance(event, ForwardingState | LogGap):
            continue
        if state is not None and state.version in expires_at_s:
            deadline_s = expires_at_s[state.version]
            if state.lease_state is ForwardingKind.PLAN and state.admits_traffic:
                deadline_s = min(deadline_s, bridge_at_s.get(state.version, math.inf))
            start_s = max(state.time_s, deadline_s)
            if steps := pending_steps.get(state):
                lag_s = sum(max(each.step_s, 0.0) for each in steps)
                start_s = max(start_s, min(deadline_s + lag_s, steps[-1].time_s))
            end_s = min(event.since_s if isinstance(event, LogGap) else event.time_s, history.end_s)
            overdue_s = (
                _compute_known_time(history, router, start_s, end_s) if start_s < end_s else 0
            )
            tolerance_s = settings.clock_error_s + ROUNDING_TOLERANCE_S
            if overdue_s > tolerance_s and not _is_timer_delay(log, start_s, end_s - tolerance_s):
                held = f"version {state.version}" if state.version else "no policies"
                yield start_s, f"kept {held} for {overdue_s:.2f} s past its lease"
        state = None
        if isinstance(event, ForwardingState) and event.lease_state is not ForwardingKind.SAFE:
            state = event


def _find_pending_steps(log: NodeLog) -> dict[Event, list[ClockStepped]]:
    """Return, for each state that admits nothing, the steps that correct the clock that it used.

    The router ends a lease by that clock, whereas its records are moved to the corrected one. Once
    a plan has confirmed the clock, only a step during the state itself counts.
    """
    steps: dict[Event, list[ClockStepped]] = defaultdict(list)
    states: list[Event] = []
    is_confirmed = True
    for event in log.events if log.event_counts[ClockStepped] else ():
        if isinstance(event, PlanAccepted | RouterStarted):
            states, is_confirmed = [], isinstance(event, PlanAccepted)
        elif isinstance(event, ForwardingState):
            states = [] if is_confirmed else states
            states += [] if event.admits_traffic else [event]
        elif isinstance(event, ClockStepped):
            for state in states:
                steps[state].append(event)
    return steps


def _compute_known_time(history: History, router: int, start_s: float, end_s: float) -> float:
    """Return for how long between the two times the log shows that the router was running."""
    outages = history.find_router_faults(router)
    down_s = sum(outage.compute_possible_overlap(start_s, end_s) for outage in outages)
    unknown_s = sum_gaps(merge_gaps(history.unknown_periods[router], start_s, end_s))
    return end_s - start_s - down_s - unknown_s


def _is_timer_delay(log: NodeLog, start_s: float, end_s: float) -> bool:
    """Return whether the router had a timer due at ``start_s``, but no CPU until ``end_s``."""
    return any(
        delay.due_at_s <= start_s and end_s <= delay.time_s <= start_s + MAX_TIMER_DELAY_S
        for delay in log.select_events(TimerDelayed)
    )


def _check_states(history: History, router: int) -> Iterator[tuple[float, str]]:
    """The precomputed paths take effect only after a whole lease, of a plan or of a lost store."""
    settings = history.manifest.settings
    safe_at_s: dict[int, float] = {}
    empty_until_s: float | None = None  # set from a lost store until the next plan
    log = history.logs.get_router_log(router)
    pending_steps, corrections = _find_pending_steps(log), log.find_plan_corrections()
    is_restored = False  # The backup can date from a quarantine after a lost store.
    for event in log.events:
        if isinstance(event, RouterStarted):
            is_restored |= history.has_lost_disk(router, event)
        if isinstance(event, PlanAccepted):
            # The correction of a clock that was behind ends the lease at once.
            step_s = min(corrections.get(event.version, 0.0), 0.0)
            safe_at_s[event.version] = settings.get_cycle_start(event.cycle + LEASE_CYCLES) + step_s
        elif isinstance(event, RouterStarted) and not event.has_store:
            cycle = settings.get_cycle(event.time_s)
            empty_until_s = settings.get_cycle_start(cycle + LEASE_CYCLES)
        if not isinstance(event, ForwardingState):
            continue
        if event.version > 0:
            empty_until_s, is_restored = None, False
        if empty_until_s is None:
            if event.kind is ForwardingKind.EMPTY and not is_restored:
                yield event.time_s, "dropped all policies although it had its store"
        elif event.time_s < empty_until_s - ROUNDING_TOLERANCE_S and event.admits_traffic:
            yield event.time_s, "admitted traffic without a plan within a lease of losing its store"
        if event.lease_state is ForwardingKind.SAFE:
            if not event.has_safe_paths:
                yield event.time_s, "fell back to paths other than those of its safe plan"
            remaining_s = safe_at_s.get(event.version, -math.inf) - event.time_s
            lead_s = sum(max(-each.step_s, 0.0) for each in pending_steps.get(event, ()))
            if remaining_s > lead_s + ROUNDING_TOLERANCE_S:
                yield event.time_s, f"fell back {remaining_s:.2f} s before its lease ended"
