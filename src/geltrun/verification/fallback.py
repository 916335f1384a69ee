"""Promise 4: a router keeps its last plan for three missed cycles, then uses its safe plan.

The router's own timer counts the cycles, so this check uses its uncorrected clock.
"""

import itertools
from collections.abc import Iterator, Sequence

from geltrun.model.events import Event, LogGap, PlanAccepted, RouterStarted
from geltrun.model.plan import ForwardingKind
from geltrun.model.settings import LEASE_CYCLES
from geltrun.verification.history import History
from geltrun.verification.node_logs import ForwardingState
from geltrun.verification.traffic import CycleSummary
from geltrun.verification.verdict import Verdict, build_verdict

TIMER_TOLERANCE_S = 1.0  # how late a loaded machine may run the lease timer
ROUNDING_TOLERANCE_S = 1e-3


def check_fallback(history: History, cycles: Sequence[CycleSummary] = ()) -> Verdict:
    """With ``cycles``, also check that no link was overloaded while a router was in fallback."""
    violations = [
        f"{history.describe_router(site, time_s)} {text}"
        for site in history.states
        for time_s, text in (*_check_lease_ends(history, site), *_check_states(history, site))
    ]
    fallback_sites: set[int] = set()
    fallback_cycles: set[int] = set()
    for site, states in history.states.items():
        for state, following in itertools.pairwise([*states, Event(history.end_s)]):
            if is_fallback(state) and state.time_s < history.end_s:
                times_s = state.time_s, following.time_s
                first_cycle, last_cycle = map(history.manifest.settings.get_cycle, times_s)
                fallback_cycles.update(range(first_cycle, last_cycle + 1))
                fallback_sites.add(site)
    violations += [
        f"a link reached {cycle.max_utilization:.1%} during fallback in cycle {cycle.cycle}"
        for cycle in cycles
        if cycle.is_overloaded and cycle.cycle in fallback_cycles
    ]
    evidence = "no lease expired"
    if fallback_sites:
        evidence = (
            f"{len(fallback_sites)} routers moved to their safe plans when their leases ended"
        )
    return build_verdict(violations, evidence, bool(fallback_sites))


def is_fallback(event: Event) -> bool:
    """Return whether ``event`` is a safe state that follows a plan, unlike the initial one."""
    return (
        isinstance(event, ForwardingState)
        and event.lease_state is ForwardingKind.SAFE
        and event.version > 0
    )


def _check_lease_ends(history: History, site: int) -> Iterator[tuple[float, str]]:
    """No plan is in force after three missed cycles, whatever lease it was given."""
    settings = history.manifest.settings
    outages = history.find_router_faults(site)
    expires_at_s: dict[int, float] = {}
    state: ForwardingState | None = None
    for event in [*history.logs.get_router_log(site).events, LogGap(history.end_s, history.end_s)]:
        if isinstance(event, PlanAccepted):
            cycle = min(event.cycle, settings.get_cycle(event.time_s + 2 * settings.clock_error_s))
            expires_at_s[event.version] = settings.get_cycle_start(cycle + LEASE_CYCLES)
        if not isinstance(event, ForwardingState | LogGap):
            continue
        if state is not None and state.version in expires_at_s:
            start_s = max(state.time_s, expires_at_s[state.version])
            end_s = min(event.since_s if isinstance(event, LogGap) else event.time_s, history.end_s)
            down_s = sum(max(outage.compute_overlap(start_s, end_s), 0) for outage in outages)
            if (overdue_s := end_s - start_s - down_s) > TIMER_TOLERANCE_S:
                yield start_s, f"kept version {state.version} for {overdue_s:.1f} s past its lease"
        leased_states = ForwardingKind.PLAN, ForwardingKind.BRIDGE
        state = None
        if isinstance(event, ForwardingState) and event.lease_state in leased_states:
            state = event


def _check_states(history: History, site: int) -> Iterator[tuple[float, str]]:
    """The safe state starts no earlier than the lease ends, and uses the precomputed paths."""
    safe_at_s: dict[int, float] = {}
    has_lost_store = False
    for event in history.logs.get_router_log(site).events:
        if isinstance(event, PlanAccepted):
            safe_at_s[event.version] = event.safe_at_s
            has_lost_store = False
        elif isinstance(event, RouterStarted):
            has_lost_store |= not event.has_store
        elif not isinstance(event, ForwardingState):
            continue
        elif event.lease_state is ForwardingKind.SAFE:
            if not event.has_only_safe_paths:
                yield event.time_s, "fell back to paths that are not in its safe plan"
            remaining_s = safe_at_s.get(event.version, event.time_s) - event.time_s
            if remaining_s > ROUNDING_TOLERANCE_S:
                yield event.time_s, f"fell back {remaining_s:.1f} s before its lease ended"
        elif event.kind is ForwardingKind.EMPTY and not has_lost_store:
            yield event.time_s, "dropped all policies although it had its store"
