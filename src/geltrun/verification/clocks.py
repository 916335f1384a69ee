"""Correct routers' timestamps for clock offsets, using the order in which messages travel.

A plan is accepted after it is sent and before it is acknowledged, which bounds the offset of the
router's clock from its controller's. Timestamps inside those bounds are left as recorded.
Otherwise the offset is the middle of the bounds, as in NTP. Either way a shrink step stays before
the grow step that waited for it. Slices have separate budgets, so their relative order is free.
"""

import statistics

import msgspec

from geltrun.model.events import PlanAccepted, PlanAcknowledged, PlanSent
from geltrun.verification.node_logs import ForwardingState, NodeLog


def align_forwarding_states(
    controller_log: NodeLog, router_logs: dict[int, NodeLog]
) -> dict[int, list[ForwardingState]]:
    """Return one slice's forwarding states by site, on a common clock and ascending in time."""
    offsets_s = _estimate_offsets(controller_log, router_logs)
    # An offset that most routers have is the controller's own.
    samples_s = [offset for by_version in offsets_s.values() for offset in by_version.values()]
    common_offset_s = statistics.median(samples_s or [0.0])
    states: dict[int, list[ForwardingState]] = {site: [] for site in router_logs}
    for site, log in router_logs.items():
        offset_s = next(iter(offsets_s[site].values()), common_offset_s)
        for state in log.select_events(ForwardingState):
            offset_s = offsets_s[site].get(state.version, offset_s)
            time_s = state.time_s - (offset_s - common_offset_s)
            if states[site]:
                time_s = max(time_s, states[site][-1].time_s)
            states[site].append(msgspec.structs.replace(state, time_s=time_s))
    return states


def _estimate_offsets(
    controller_log: NodeLog, router_logs: dict[int, NodeLog]
) -> dict[int, dict[int, float]]:
    """Return the router's clock minus the controller's, by site and plan version."""
    sent_at_s = {
        (event.headend, event.election_id, event.version): event.time_s
        for event in reversed(controller_log.select_events(PlanSent))
    }
    acknowledged_at_s = {
        (event.headend, event.election_id, event.version): event.time_s
        for event in reversed(controller_log.select_events(PlanAcknowledged))
    }
    offsets_s: dict[int, dict[int, float]] = {site: {} for site in router_logs}
    for site, log in router_logs.items():
        for event in log.select_events(PlanAccepted):
            key = site, event.election_id, event.version
            if key in sent_at_s and key in acknowledged_at_s:
                start_s, end_s = sent_at_s[key], acknowledged_at_s[key]
                is_causal = start_s <= event.time_s <= end_s
                offset_s = 0.0 if is_causal else event.time_s - (start_s + end_s) / 2
                offsets_s[site].setdefault(event.version, offset_s)
    return offsets_s
