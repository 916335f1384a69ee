"""Promise 1: a controller's fault changes forwarding and delivered traffic only in its slice."""

import bisect
from collections.abc import Iterator, Sequence

from geltrun.lab.verification.fallback import is_fallback
from geltrun.lab.verification.traffic import CycleSummary
from geltrun.lab.verification.verdict import PromiseStatus, Verdict, build_verdict
from geltrun.model.events import RolloutFinished
from geltrun.ops.history.faults import CONTROLLER_FAULTS
from geltrun.ops.history.history import History
from geltrun.ops.history.node_logs import ForwardingState

DAMAGE_TOLERANCE = 1e-9  # of offered traffic


def check_isolation(
    history: History, cycles: Sequence[CycleSummary] = (), reference: History | None = None
) -> Verdict:
    """``reference`` is a run of the same scenario and deployment without the controller faults."""
    faults = [fault for fault in history.faults if fault.kind in CONTROLLER_FAULTS]
    if not faults:
        return Verdict(PromiseStatus.NOT_EXERCISED, "no controller failed")
    violations = [
        f"links dropped {cycle.rogue_damage_gbps:.3g} Gbps of healthy slices' traffic "
        f"under a rogue controller in cycle {cycle.cycle}"
        for cycle in cycles
        if cycle.rogue_damage_gbps > DAMAGE_TOLERANCE * cycle.offered_gbps
    ]
    router_count = 0
    for slice_index in range(history.network.slice_count):
        # A slice's own fault changes its controller's state, and so its policies, from then on.
        own_faults = history.find_controller_faults(slice_index)
        outages_s = [start_s for start_s, _ in history.find_telemetry_outages(slice_index)]
        until_s = min([history.end_s, *outages_s, *(fault.start_s for fault in own_faults)])
        if faults[0].start_s < until_s:
            sites = history.network.find_slice_sites(slice_index)
            router_count += len(sites)
            if reference is None:
                violations += _check_leases(history, slice_index, faults[0].start_s, until_s)
            else:
                violations += _compare_policies(history, reference, sites, until_s)
    evidence = f"{router_count} routers of other slices kept their leases (no reference run)"
    if reference is not None:
        evidence = f"{router_count} routers of other slices match the fault-free run bit for bit"
    return build_verdict(violations, evidence, router_count > 0)


def _check_leases(
    history: History, slice_index: int, since_s: float, until_s: float
) -> Iterator[str]:
    """No router falls back while it is up and its own controller is up and can reach it."""
    rollouts = history.logs.get_controller_log(slice_index).select_events(RolloutFinished)
    if any(rollout.unacknowledged_sites for rollout in rollouts):
        return
    sites = history.network.find_slice_sites(slice_index)
    if any(history.find_router_faults(site) for site in sites):
        return
    for site in sites:
        for state in history.states[site]:
            if is_fallback(state) and since_s <= state.time_s < until_s:
                router = history.describe_router(site, state.time_s)
                yield f"{router} fell back although only another slice's controller failed"
                break


def _compare_policies(
    history: History, reference: History, sites: list[int], until_s: float
) -> Iterator[str]:
    settings, reference_settings = history.manifest.settings, reference.manifest.settings
    is_exact = history.manifest.is_simulated and history.manifest == reference.manifest
    for site in sites:
        states, reference_states = history.states[site], reference.states[site]
        if is_exact:
            times_s = sorted((state.time_s, state.time_s) for state in states + reference_states)
        else:
            # Timing differs between runs of real processes.
            times_s = [
                (
                    settings.compute_settled_time(cycle),
                    reference_settings.compute_settled_time(cycle),
                )
                for cycle in range(history.manifest.cycle_count)
            ]
        for time_s, reference_time_s in times_s:
            expected_digest = _find_digest(reference_states, reference_time_s)
            is_different = time_s < until_s and _find_digest(states, time_s) != expected_digest
            if is_different and (is_exact or history.is_state_known(site, time_s)):
                yield f"{history.describe_router(site, time_s)} differs from the fault-free run"
                break


def _find_digest(states: list[ForwardingState], time_s: float) -> str | None:
    index = bisect.bisect_right(states, time_s, key=lambda state: state.time_s)
    return states[index - 1].digest if index else None
