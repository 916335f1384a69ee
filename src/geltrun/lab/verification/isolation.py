"""Promise 1: a fault of a slice's controller, or of its share protocol, hurts no other slice."""

import bisect
import itertools
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np

from geltrun.lab.verification.fallback import is_fallback
from geltrun.lab.verification.traffic import UTILIZATION_TOLERANCE, CycleSummary, compute_ratio
from geltrun.lab.verification.verdict import PromiseStatus, Verdict, build_verdict
from geltrun.model.arrays import FloatArray
from geltrun.model.events import GrantsChanged, RolloutFinished
from geltrun.model.scenario import ROUTER_CRASHES, SHARE_FAULTS, FaultKind
from geltrun.model.shares import ShareMode
from geltrun.ops.history.faults import CONTROLLER_FAULTS
from geltrun.ops.history.history import History
from geltrun.ops.history.node_logs import ForwardingState

DAMAGE_TOLERANCE = 1e-9  # of offered traffic
# Of what a slice delivers with static shares: beside a faulty slice, and in its own share outage.
MIN_VS_STATIC = 0.98
MIN_OUTAGE_VS_STATIC = 0.97
# A lender renews its lease for 0.4 leases after its last grant.
MAX_UNGRANTED_LEASES = 1.4


@dataclass(frozen=True)
class References:
    """What other runs of the same scenario and deployment show."""

    fault_free: History | None = None  # without the controller faults
    # By cycle, then [slice]: in this run, and in one with static shares if there is one.
    delivered_gbps: Mapping[int, FloatArray] = field(default_factory=dict)
    static_gbps: Mapping[int, FloatArray] = field(default_factory=dict)


NO_REFERENCES = References()


def check_isolation(
    history: History, cycles: Sequence[CycleSummary] = (), references: References = NO_REFERENCES
) -> Verdict:
    verdicts = [
        _check_controller_faults(history, cycles, references.fault_free),
        _check_share_faults(history, cycles, references),
    ]
    for status in PromiseStatus.VIOLATED, PromiseStatus.HELD:
        if details := [each.detail for each in verdicts if each.status is status]:
            return Verdict(status, "; ".join(details))
    return verdicts[0]


def _check_share_faults(
    history: History, cycles: Sequence[CycleSummary], references: References
) -> Verdict:
    settings, faults = history.manifest.settings, history.faults
    cycles = [
        each
        for each in cycles
        if any(
            fault.compute_overlap(*map(settings.get_cycle_start, (each.cycle, each.cycle + 1))) > 0
            for fault in faults
            if fault.kind in SHARE_FAULTS
        )
    ]
    if not cycles or settings.share_mode is ShareMode.STATIC:
        return Verdict(PromiseStatus.NOT_EXERCISED, "no share protocol failed")
    violations = [*_check_links(history, cycles), *_check_loan_expiry(history)]
    evidence = f"in {len(cycles)} cycles with a share fault, no healthy slice was policed"
    if not references.static_gbps:
        return build_verdict(violations, f"{evidence} (no static reference run)", True)
    delivered_gbps, static_gbps = (
        np.sum([rates[each.cycle] for each in cycles], axis=0)
        for rates in (references.delivered_gbps, references.static_gbps)
    )
    ratios = []
    for index, ratio in enumerate(map(compute_ratio, delivered_gbps, static_gbps)):
        kinds = {fault.kind for fault in faults if fault.target == index}
        if not kinds & {FaultKind.SHARE_ROGUE, FaultKind.CONTROLLER_ROGUE}:
            ratios.append(ratio)
            if ratio < (MIN_OUTAGE_VS_STATIC if FaultKind.SHARE_OUTAGE in kinds else MIN_VS_STATIC):
                violations.append(f"slice {index} carried {ratio:.1%} of what static shares do")
    if ratios:
        evidence += f", and each carried at least {min(ratios):.1%} of what static shares do"
    return build_verdict(violations, evidence, True)


def _check_links(history: History, cycles: Sequence[CycleSummary]) -> Iterator[str]:
    """A restarted router does not know its loans, so it polices them for up to one lease."""
    settings = history.manifest.settings
    starts_s = [fault.end_s for fault in history.faults if fault.kind in ROUTER_CRASHES]
    for each in cycles:
        start_s, end_s = map(settings.get_cycle_start, (each.cycle, each.cycle + 1))
        has_restart = any(start_s - settings.share_lease_s < at_s < end_s for at_s in starts_s)
        drop_gbps = 0.0 if has_restart else each.healthy_policer_drop_gbps
        suffix = f"under a share fault in cycle {each.cycle}"
        if each.is_overloaded or each.max_total_excess > UTILIZATION_TOLERANCE:
            yield f"healthy slices exceeded a link's shares or capacity {suffix}"
        if drop_gbps > DAMAGE_TOLERANCE * each.offered_gbps:
            yield f"policers dropped {drop_gbps:.3g} Gbps of healthy slices' traffic {suffix}"


def _check_loan_expiry(history: History) -> Iterator[str]:
    """Without a current grant, a router returns to its provisioned share in a bounded time.

    That time starts again with the start or end of any fault, which can end other grants.
    """
    settings = history.manifest.settings
    max_duration_s = MAX_UNGRANTED_LEASES * settings.share_lease_s + 2 * settings.clock_error_s
    faults = [fault for fault in history.faults if fault.kind not in CONTROLLER_FAULTS]
    fault_times_s = [time_s for fault in faults for time_s in (fault.start_s, fault.end_s)]
    for site in history.states:
        events = history.logs.get_router_log(site).select_events(GrantsChanged)
        changes = [next(g) for _, g in itertools.groupby(events, lambda e: e.is_below_provisioned)]
        ends_s = [*(change.time_s for change in changes[1:]), history.end_s]
        for change, end_s in zip(changes, ends_s, strict=False):
            times_s = sorted(each for each in fault_times_s if change.time_s < each < end_s)
            for since_s, until_s in itertools.pairwise([change.time_s, *times_s, end_s]):
                is_late = change.is_below_provisioned and until_s > since_s + max_duration_s
                if is_late and history.is_state_known(site, since_s + max_duration_s):
                    yield (
                        f"{history.describe_router(site, since_s)} stayed below its provisioned "
                        f"share for {until_s - since_s:.0f} s without a current grant"
                    )


def _check_controller_faults(
    history: History, cycles: Sequence[CycleSummary], reference: History | None
) -> Verdict:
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
