"""Promise 1: a fault of a slice's controller, or of its share protocol, hurts no other slice."""

import bisect
import itertools
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from geltrun.lab.verification.fallback import is_fallback
from geltrun.lab.verification.traffic import UTILIZATION_TOLERANCE, CycleSummary, compute_ratio
from geltrun.lab.verification.verdict import PromiseStatus, Verdict, build_verdict
from geltrun.model.arrays import FloatArray, sum_by_index
from geltrun.model.deployment import Deployment, Network
from geltrun.model.events import GrantsChanged, LogGap, RolloutFinished
from geltrun.model.ingress import find_local_pairs, split_demands
from geltrun.model.scenario import SHARE_FAULTS, FaultKind, Scenario
from geltrun.model.settings import LEASE_CYCLES
from geltrun.model.shares import ShareMode
from geltrun.model.traffic import Demands
from geltrun.ops.history.faults import CONTROLLER_FAULTS, FaultInterval
from geltrun.ops.history.history import History
from geltrun.ops.history.interruptions import merge_gaps
from geltrun.ops.history.node_logs import ForwardingState

DAMAGE_TOLERANCE = 1e-9  # of offered traffic
# Of what a slice delivers with static shares: beside a faulty slice, and in its own share outage.
MIN_VS_STATIC = 0.98
MIN_OUTAGE_VS_STATIC = 0.97
# Timing changes what a router process delivers by this fraction, and moves loss between routers.
DELIVERY_TOLERANCE = 0.05
FLOOD_FACTOR = 2.0  # a flood is one slice's traffic to a site, above this times the site's capacity
# A lender renews its lease for 0.4 leases after its last grant.
MAX_UNGRANTED_LEASES = 1.4


class Deliveries(NamedTuple):
    """The mean Gbps of one cycle."""

    slice_gbps: FloatArray  # [slice]
    flooded_gbps: dict[tuple[int, int], float]  # by slice and by each site that another one floods
    source_gbps: FloatArray  # [router]
    source_offered_gbps: FloatArray  # [router]

    @classmethod
    def from_pairs(cls, network: Network, demands: Demands, pair_gbps: FloatArray) -> "Deliveries":
        gbps = _sum_by_slice_and_target(network, demands.build_demands(pair_gbps))
        keys = _list_flooded_pairs(network, demands)
        is_remote = ~find_local_pairs(demands, network.topology)
        source_gbps, offered_gbps = (
            sum_by_index(demands.source, each * is_remote, network.topology.router_count)
            for each in (pair_gbps, demands.rate_gbps)
        )
        return cls(gbps.sum(axis=1), {key: gbps[key] for key in keys}, source_gbps, offered_gbps)


@dataclass(frozen=True)
class References:
    """What other runs of the same scenario and deployment show."""

    fault_free: History | None = None  # without the controller faults
    # By cycle: in this run, in one with static shares, and in ``fault_free`` unless it is exact.
    deliveries: Mapping[int, Deliveries] = field(default_factory=dict)
    static_deliveries: Mapping[int, Deliveries] = field(default_factory=dict)
    fault_free_deliveries: Mapping[int, Deliveries] = field(default_factory=dict)


NO_REFERENCES = References()


def check_isolation(
    history: History, cycles: Sequence[CycleSummary] = (), references: References = NO_REFERENCES
) -> Verdict:
    verdicts = [
        _check_controller_faults(history, cycles, references),
        _check_share_faults(history, cycles, references),
        _check_floods(history, references),
    ]
    for status in PromiseStatus.VIOLATED, PromiseStatus.HELD:
        if details := [each.detail for each in verdicts if each.status is status]:
            return Verdict(status, "; ".join(details))
    return verdicts[0]


def needs_static_reference(scenario: Scenario, deployment: Deployment) -> bool:
    router_rows = map(scenario.traffic.get_demands, range(scenario.traffic.row_count))
    rows = (split_demands(row, scenario.topology) for row in router_rows)
    has_share_fault = any(fault.kind in SHARE_FAULTS for fault in scenario.faults)
    return has_share_fault or any(_list_flooded_pairs(deployment.network, row) for row in rows)


def _list_flooded_pairs(network: Network, demands: Demands) -> list[tuple[int, int]]:
    """Return each (slice, site) where the site is flooded, but not by that slice."""
    topology = network.topology
    capacity_gbps = topology.compute_arc_capacity() * topology.is_long_haul
    site_gbps = sum_by_index(topology.arc_head_site, capacity_gbps, topology.site_count)
    offered_gbps = _sum_by_slice_and_target(network, demands)
    is_flood = (offered_gbps > FLOOD_FACTOR * site_gbps) & (site_gbps > 0)
    return [(index, site) for index, site in np.argwhere(is_flood.any(axis=0) & ~is_flood).tolist()]


def _sum_by_slice_and_target(network: Network, demands: Demands) -> FloatArray:
    gbps = np.zeros((network.slice_count, network.topology.site_count))
    index = network.router_slice[demands.source], demands.target
    np.add.at(gbps, index, demands.rate_gbps * ~find_local_pairs(demands, network.topology))
    return gbps


def _check_floods(history: History, references: References) -> Verdict:
    delivered_gbps, static_gbps = Counter[tuple[int, int]](), Counter[tuple[int, int]]()
    for cycle, static in references.static_deliveries.items():
        delivered_gbps.update(references.deliveries[cycle].flooded_gbps)
        static_gbps.update(static.flooded_gbps)
    faulty_slices = {fault.target for fault in history.faults if fault.kind.target_key == "slice"}
    keys = [(index, site) for index, site in +static_gbps if index not in faulty_slices]
    if not (ratios := {key: delivered_gbps[key] / static_gbps[key] for key in keys}):
        return Verdict(PromiseStatus.NOT_EXERCISED, "no site was flooded")
    (index, site), ratio = min(ratios.items(), key=lambda item: item[1])
    evidence = (
        f"toward the flooded site {history.network.topology.site_names[site]!r}, "
        f"the worst other slice ({index}) carried {ratio:.1%} of what static shares do"
    )
    return build_verdict([evidence] if ratio < MIN_VS_STATIC else [], evidence, True)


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
    violations = [*_check_links(cycles), *_check_loan_expiry(history)]
    evidence = f"in {len(cycles)} cycles with a share fault, no healthy slice was policed"
    if any(each.restart_policer_drop_gbps for each in cycles):
        evidence += " after a restarted router's first second"
    if not references.static_deliveries:
        return build_verdict(violations, f"{evidence} (no static reference run)", True)
    delivered_gbps, static_gbps = (
        np.sum([deliveries[each.cycle].slice_gbps for each in cycles], axis=0)
        for deliveries in (references.deliveries, references.static_deliveries)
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


def _check_links(cycles: Sequence[CycleSummary]) -> Iterator[str]:
    for each in cycles:
        drop_gbps = each.healthy_policer_drop_gbps - each.restart_policer_drop_gbps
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
    for router in history.states:
        events = history.logs.get_router_log(router).select_events(GrantsChanged)
        changes = [next(g) for _, g in itertools.groupby(events, lambda e: e.is_below_provisioned)]
        ends_s = [*(change.time_s for change in changes[1:]), history.end_s]
        for change, end_s in zip(changes, ends_s, strict=False):
            times_s = sorted(each for each in fault_times_s if change.time_s < each < end_s)
            for since_s, until_s in itertools.pairwise([change.time_s, *times_s, end_s]):
                is_late = change.is_below_provisioned and until_s > since_s + max_duration_s
                if is_late and history.is_state_known(router, since_s + max_duration_s):
                    yield (
                        f"{history.describe_router(router, since_s)} stayed below its provisioned "
                        f"share for {until_s - since_s:.0f} s without a current grant"
                    )


def _check_controller_faults(
    history: History, cycles: Sequence[CycleSummary], references: References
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
    if (reference := references.fault_free) is None:
        return _check_leases(history, faults, violations, "no reference run")
    router_count, differences, traffic_differences = 0, list[str](), list[str]()
    for slice_index in range(history.network.slice_count):
        # A slice's own fault changes its controller's state, and so its policies, from then on.
        own_faults = history.find_controller_faults(slice_index)
        outages_s = [start_s for start_s, _ in history.find_telemetry_outages(slice_index)]
        until_s = min([history.end_s, *outages_s, *(fault.start_s for fault in own_faults)])
        if faults[0].start_s < until_s:
            routers = history.network.find_slice_routers(slice_index)
            router_count += len(routers)
            differences += _compare_policies(history, reference, routers, until_s)
            period_s = faults[0].start_s, until_s
            traffic_differences += _compare_deliveries(history, references, routers, *period_s)
    if differences and not _is_repeatable(history, reference, faults[0].start_s):
        reason = "their deliveries match the fault-free run; their policies vary with timing"
        verdict = _check_leases(history, faults, violations + traffic_differences, reason)
        # The fault may have caused a difference, so the promise is not shown to hold.
        is_violated = verdict.status is PromiseStatus.VIOLATED
        return verdict if is_violated else Verdict(PromiseStatus.NOT_EXERCISED, verdict.detail)
    evidence = f"{router_count} routers of other slices match the fault-free run bit for bit"
    return build_verdict(violations + differences, evidence, router_count > 0)


def are_simulated(history: History, reference: History) -> bool:
    return history.manifest.is_simulated and reference.manifest.is_simulated


def _is_repeatable(history: History, reference: History, failed_at_s: float) -> bool:
    """The timing of processes changes their dynamic shares, and may change their plans."""
    if are_simulated(history, reference):
        return True
    differences = _compare_policies(history, reference, list(history.states), failed_at_s)
    return history.manifest.settings.share_mode is ShareMode.STATIC and not any(differences)


def _compare_deliveries(
    history: History, references: References, routers: list[int], since_s: float, until_s: float
) -> Iterator[str]:
    """Compare each router's traffic in the cycles that end between ``since_s`` and ``until_s``."""
    get_start = history.manifest.settings.get_cycle_start
    cycles = [c for c in references.fault_free_deliveries if since_s < get_start(c + 1) <= until_s]
    for router in routers if cycles else ():
        expected = [references.fault_free_deliveries[cycle] for cycle in cycles]
        expected_gbps = np.mean([each.source_gbps[router] for each in expected])
        loss_gbps = np.mean([each.source_offered_gbps[router] for each in expected]) - expected_gbps
        gbps = np.mean([references.deliveries[cycle].source_gbps[router] for cycle in cycles])
        if abs(gbps - expected_gbps) > DELIVERY_TOLERANCE * expected_gbps + loss_gbps:
            yield (
                f"{history.describe_router(router, since_s)} and later delivered {gbps:.4g} Gbps, "
                f"against {expected_gbps:.4g} in the fault-free run"
            )


def _check_leases(
    history: History, faults: list[FaultInterval], violations: list[str], reason: str
) -> Verdict:
    """After another slice's controller fails, no router falls back without a cause in its own."""
    kept_count = excused_count = 0
    for slice_index in range(history.network.slice_count):
        outages_s = history.find_controller_outages(slice_index)
        outages_s += history.find_telemetry_outages(slice_index)
        starts_s = [
            fault.start_s
            for fault in faults
            if fault.target != slice_index
            and not any(start_s <= fault.start_s < end_s for start_s, end_s in outages_s)
        ]
        for router in history.network.find_slice_routers(slice_index) if starts_s else ():
            times_s = [
                state.time_s
                for previous, state in itertools.pairwise(history.states[router])
                if is_fallback(state) and not is_fallback(previous)
                if starts_s[0] <= state.time_s < history.end_s
            ]
            violations += [
                f"{history.describe_router(router, time_s)} fell back although only another slice's"
                " controller failed"
                for time_s in times_s
                if not _has_cause_in_slice(history, router, time_s, outages_s)
            ][:1]
            kept_count += not times_s and history.is_state_known(router, starts_s[0])
            excused_count += bool(times_s)
    evidence = f"{kept_count} routers of other slices kept their leases ({reason})"
    if excused_count:
        evidence += f"; {excused_count} lost them to faults of their own slice"
    return build_verdict(violations, evidence, kept_count > 0)


def _has_cause_in_slice(
    history: History, router: int, fell_back_at_s: float, outages_s: list[tuple[float, float]]
) -> bool:
    """Return whether, during the lease, its controller was out or lacked the router or a quorum."""
    since_s = fell_back_at_s - LEASE_CYCLES * history.manifest.settings.cycle_s
    slice_index = int(history.network.router_slice[router])
    routers = history.network.find_slice_routers(slice_index)
    unreachable_routers = {
        each
        for each in routers
        for fault in history.find_router_faults(each)
        if fault.compute_overlap(since_s, fell_back_at_s) >= 0
    }
    for rollout in history.logs.get_controller_log(slice_index).select_events(RolloutFinished):
        if since_s <= rollout.time_s and rollout.planned_at_s <= fell_back_at_s:
            unreachable_routers.update(rollout.unacknowledged_sites)
    gaps = history.logs.get_controller_log(slice_index).select_events(LogGap)
    gaps += [*history.unknown_periods[router], *(LogGap(end, start) for start, end in outages_s)]
    lacks_router = router in unreachable_routers or 2 * len(unreachable_routers) >= len(routers)
    return lacks_router or bool(merge_gaps(gaps, since_s, fell_back_at_s))


def _compare_policies(
    history: History, reference: History, routers: list[int], until_s: float
) -> Iterator[str]:
    settings, reference_settings = history.manifest.settings, reference.manifest.settings
    is_exact = history.manifest.is_simulated and history.manifest == reference.manifest
    for router in routers:
        states, reference_states = history.states[router], reference.states[router]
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
            if is_different and (is_exact or history.is_state_known(router, time_s)):
                yield f"{history.describe_router(router, time_s)} differs from the fault-free run"
                break


def _find_digest(states: list[ForwardingState], time_s: float) -> str | None:
    index = bisect.bisect_right(states, time_s, key=lambda state: state.time_s)
    return states[index - 1].digest if index else None
