"""One function per promise. Each yields ``(is_held, time_s, description)`` for every case."""

import math
from bisect import bisect
from collections import defaultdict
from functools import lru_cache
from itertools import pairwise

import numpy as np

from experiments.promises.analysis import (
    CACHE_SIZE,
    HOLD_TIME_S,
    LEASE_CYCLES,
    MAX_INHERITANCE_S,
    MAX_REFIT_DELAY_S,
    MAX_STALL_S,
    STORE_LOSSES,
    TOLERANCE,
    apply_grants,
    compute_arc_load,
    compute_excess_gbps,
    compute_path_hash,
    compute_path_limits,
    decode_share,
    expand_offsets,
    find_down_links,
)
from experiments.promises.optimum import compute_delivered_ratio
from experiments.promises.recording import POLL_TIMEOUT_S
from geltrun.model.node import NodeId, Role

MAX_GRANT_RETURN_S = 30.0  # after a share outage
MAX_GRANT_PAUSE_S = 5.0  # after a migration step or a change of the share mode


def find_rogue_slices(audit, time_s):
    """Return ``is_rogue[slice]``."""
    slices = range(len(audit.max_share))
    return np.array([audit.has_scheduled_fault("controller_rogue", e, time_s) for e in slices])


def check_healthy_slices(audit):
    """1: a slice without a fault is on a plan of this cycle or the previous one"""
    settings, unhealthy_cycles = audit.settings, defaultdict(set)
    outages = [(fault.target, fault.start_s, fault.end_s) for fault in audit.record.faults]
    for node, start_s, end_s in outages + audit.outages:
        slice_index = audit.router_slice[node.index] if node.role is Role.ROUTER else node.index
        last_cycle = settings.get_cycle(end_s) + LEASE_CYCLES
        unhealthy_cycles[slice_index].update(range(settings.get_cycle(start_s), last_cycle + 1))
    for router, time_s, state in audit.list_states():
        slice_index, cycle = audit.router_slice[router], settings.get_cycle(state.time_s)
        is_faulty = audit.has_scheduled_fault("controller", slice_index, time_s)
        is_faulty |= audit.record.is_passive and audit.is_partitioned(time_s, settings.cycle_s)
        if cycle >= 1 and cycle not in unhealthy_cycles[slice_index] and not is_faulty:
            age = cycle + LEASE_CYCLES - settings.get_cycle(state.status.safe_at_s + 1e-3)
            is_held = state.status.kind == "plan" and age <= 1
            yield is_held, time_s, f"router-{router} is in {state.status.kind}, {age} cycles old"


def check_policer_drops(audit):
    """1: no policer drops the traffic of a slice that is not rogue"""
    for router, time_s, state in audit.list_states():
        drop_gbps = state.policer_drop_gbps[:, state.capacity_gbps > 0].sum(axis=1)
        slices = [
            int(slice_index)
            for slice_index in np.flatnonzero(drop_gbps > TOLERANCE)
            if not audit.has_scheduled_fault("controller_rogue", slice_index, time_s)
        ]
        is_held = not slices or follows_member_failure(audit, router, state)
        yield is_held, time_s, f"router-{router} drops traffic of slices {slices}"


def check_policer_shares(audit):
    """1: a policer that drops still passes the present allowances of slices that are not rogue"""
    sent_s = {router: [call.sent_s for call in calls] for router, calls in audit.replies.items()}
    window_s = max(1, 2.5 * audit.poll_interval_s)  # It has at least three polls.

    @lru_cache(CACHE_SIZE)
    def compute_min_fraction(*allowances):
        return np.min([each.to_dense(audit.topology.arc_count) for each in allowances], axis=0)

    for owner, time_s, state in audit.list_states():
        if not state.policer_drop_gbps.any() or state.policer_share is None:
            continue
        total = np.zeros_like(state.policer_share)
        is_rogue = find_rogue_slices(audit, time_s)
        for router, calls in audit.replies.items():
            index, slice_index = bisect(sent_s[router], time_s), audit.router_slice[router]
            calls = calls[max(index - 2, 0) : index + 1]
            calls = [call for call in calls if abs(call.sent_s - time_s) < window_s]
            if len(calls) == 3 and not is_rogue[slice_index]:
                fraction = compute_min_fraction(*(call.reply.allowance for call in calls))
                total[slice_index] += fraction[state.outgoing_arc]
        excess = (total - state.policer_share)[:, state.capacity_gbps > 0].max(initial=0)
        yield excess <= TOLERANCE, time_s, f"router-{owner} passes {excess:.2%} too little"


def check_policer_sums(audit):
    """1: the policers of an arc pass at most its capacity, also during a migration"""
    for router, time_s, state in audit.list_states():
        if state.policer_share is not None:
            total = state.policer_share.sum(axis=0).max()
            yield total <= 1 + TOLERANCE, time_s, f"router-{router} passes {total:.3%}"


def follows_member_failure(audit, router, state):
    """Return whether the router first reported a reduced capacity in the last second."""
    return any(
        (after.reply.capacity_gbps < before.reply.capacity_gbps).any()
        for before, after in pairwise(audit.replies[router])
        if 0 <= state.time_s - after.reply.time_s < 1
    )


def check_versions(audit):
    """2: version and election ID never decrease, unless the store was lost"""
    for router, before, after in audit.list_transitions():
        old, new = before.reply.status, after.reply.status
        is_held = new.version >= old.version and new.election_id >= old.election_id
        is_recovering = new.boot_nonce != old.boot_nonce or old.kind == "empty"
        if not is_held and is_recovering and (new.kind == "empty" or new.version > old.version):
            start_s = before.sent_s - HOLD_TIME_S
            is_held = audit.record.is_passive or audit.has_fault(
                [NodeId(Role.ROUTER, router)], start_s, after.received_s, STORE_LOSSES
            )
        yield is_held, after.received_s, f"router-{router}: version {old.version} to {new.version}"


def check_stale_plans(audit):
    """2: whatever happened to its store, a router admits traffic only by its latest version"""
    for router, calls in audit.replies.items():
        max_version = 0
        for _, time_s, state in calls:
            version, max_version = state.status.version, max(max_version, state.status.version)
            if state.status.kind != "safe" and state.policies.rate_limit_gbps.any():
                yield (
                    version == max_version,
                    time_s,
                    f"router-{router} is back on version {version}",
                )


def check_plan_identity(audit):
    """2: one version is one set of paths and one lease, also after a restart"""
    contents = {}
    for router, time_s, state in audit.list_states():
        if state.status.kind == "plan":
            content = compute_path_hash(state.policies), state.status.safe_at_s
            is_held = contents.setdefault((router, state.status.version), content) == content
            yield is_held, time_s, f"router-{router} changed version {state.status.version}"


def compute_share_fraction(allowance, share):
    return allowance.to_dense(len(share)) / np.maximum(share, 1e-30)


def is_inheritance_valid(audit, router, time_s, fraction, plan_fraction):
    """Return whether ``fraction`` may replace ``plan_fraction`` in a slice without a controller.

    Both are parts of the share, by arc. A router that was just out of service may hold less. Its
    sibling may hold more on its plan's arcs, up to what the slice's other live routers leave.
    """
    topology, slice_index = audit.topology, audit.router_slice[router]
    period = time_s - MAX_INHERITANCE_S, time_s
    if topology.site_router_count[topology.router_site[router]] == 1:
        return False
    if audit.has_controller(slice_index, *period):
        return False
    increase = np.nan_to_num(fraction - plan_fraction)
    if increase.max() <= TOLERANCE:
        return audit.was_out_of_service([router], *period)
    siblings = set(topology.find_site_routers(topology.router_site[router])) - {router}
    if not audit.was_out_of_service(siblings, *period):
        return False
    total = np.nan_to_num(fraction)
    for other in set(np.flatnonzero(audit.router_slice == slice_index).tolist()) - {router}:
        states = [call.reply for call in audit.list_adjacent_replies(other, time_s)]
        if not audit.has_fault([NodeId(Role.ROUTER, other)], time_s, time_s):
            shares = [audit.compute_usable_share(other, state) for state in states]
            allowances = (state.allowance for state in states)
            total += np.min(list(map(compute_share_fraction, allowances, shares)), axis=0)
    is_increased = increase > TOLERANCE
    return bool(
        increase.min() >= -TOLERANCE
        and plan_fraction[is_increased].all()
        and total[is_increased].max() <= 1 + TOLERANCE
    )


def check_plan_allowances(audit):
    """2, 4: outside migrations, a version or a safe plan without heirs is one part of the share"""
    fractions, deployments = {}, {each.deployment_id: each for each in audit.deployments}
    for deployment_id, deployment in deployments.items():
        for router, safe in enumerate(deployment.safe_routings):
            share = deployment.share[audit.router_slice[router]]
            fractions[router, "safe", deployment_id] = compute_share_fraction(safe.allowance, share)
    for router, time_s, state, is_delayed in audit.list_reconnection_delays():
        status, is_migrating = state.status, audit.is_migrating(time_s - POLL_TIMEOUT_S, time_s)
        if status.kind in ("plan", "safe") and len(state.allowance.arc) and not is_migrating:
            key = (
                router,
                (status.version if status.kind == "plan" else "safe"),
                status.deployment_id,
            )
            share = deployments[status.deployment_id].share[audit.router_slice[router]]
            fraction = compute_share_fraction(
                state.allowance, apply_grants(share, status.granted_units)
            )
            is_known = (fraction > 0) | ~is_delayed  # The delay sets an allowance to 0.
            expected = fractions.setdefault(key, np.full(len(share), np.nan))
            np.copyto(expected, fraction, where=is_known & np.isnan(expected))
            is_held = np.allclose(expected[is_known], fraction[is_known], rtol=1e-9)
            is_held = is_held or audit.may_inherit(router, time_s)
            is_held = is_held or is_inheritance_valid(
                audit, router, time_s, np.where(is_known, fraction, expected), expected
            )
            yield is_held, time_s, f"router-{router} changed the allowance of version {key[1]}"


def check_segment_lists(audit):
    """2: every segment list leads from its headend to its endpoint"""
    tail, head = audit.topology.arc_tail, audit.topology.arc_head
    tables = {(router, state.policies): time_s for router, time_s, state in audit.list_states()}
    for (router, policies), time_s in tables.items():
        arc, path_offset = policies.paths.arc, policies.paths.path_offset
        expected_tail = np.roll(head[arc], 1)
        expected_tail[path_offset[:-1]] = router
        endpoint = policies.endpoint[expand_offsets(policies.paths.demand_offset)]
        is_held = np.array_equal(tail[arc], expected_tail) and np.array_equal(
            audit.topology.router_site[head[arc[path_offset[1:] - 1]]], endpoint
        )
        yield is_held, time_s, f"router-{router} has a disconnected segment list"


def check_failed_writes(audit):
    """2: a router that cannot write installs no plan"""
    for fault in audit.record.faults:
        if fault.name == "fail_writes" and fault.target.role is Role.ROUTER:
            versions = {
                call.reply.status.version
                for call in audit.replies[fault.target.index]
                if fault.start_s + MAX_STALL_S < call.sent_s < fault.end_s - MAX_STALL_S
            }
            yield len(versions) == 1, fault.start_s, f"{fault.target} had versions {versions}"


def check_lost_stores(audit):
    """2: a router that lost its store admits nothing until a plan arrives or its lease ends"""
    for router, calls in audit.replies.items():
        lease_end_s = 0.0
        for _, time_s, state in calls:
            if state.status.version:
                lease_end_s = state.status.safe_at_s
            elif state.time_s < lease_end_s:
                is_held = state.status.kind == "empty" and not len(state.policies.endpoint)
                yield is_held, time_s, f"router-{router} is in {state.status.kind}"


def check_link_loads(audit):
    """3: no measured load, with a rogue slice policed, is above 100%"""
    for router, time_s, state in audit.list_states():
        load_gbps = state.slice_load_gbps.sum(axis=0)
        for slice_index in np.flatnonzero(state.policer_drop_gbps.any(axis=1)):
            if audit.has_scheduled_fault("controller_rogue", slice_index, time_s):
                load_gbps -= state.policer_drop_gbps[slice_index]
        is_live = state.capacity_gbps > 0
        peak = (load_gbps[is_live] / state.capacity_gbps[is_live]).max(initial=0)
        is_held = peak <= 1 + TOLERANCE or follows_member_failure(audit, router, state)
        yield is_held, time_s, f"router-{router} has a link at {peak:.2%}"


def check_rate_limits(audit):
    """3: a router's rate limits fit its allowance of the live capacity"""
    for router, time_s, state in audit.list_states():
        links = find_down_links(state)
        excess_gbps = compute_excess_gbps(audit.topology, state.policies, state.allowance, links)
        yield excess_gbps <= TOLERANCE, time_s, f"router-{router} is {excess_gbps:.3f} Gbps over"


def check_shares(audit):
    """3: a slice's simultaneous allowances sum to at most its share"""

    def compute_fraction(router, state):
        share = audit.compute_usable_share(router, state)
        return state.allowance.to_dense(len(share)) / np.maximum(share, 1e-30)

    for time_s, router, fraction in audit.list_simultaneous_values(compute_fraction):
        slice_index = audit.router_slice[router]
        if not audit.has_scheduled_fault("controller_rogue", slice_index, time_s):
            total = fraction[slice_index].max()
            yield total <= 1 + TOLERANCE, time_s, f"slice {slice_index} uses {total:.3%}"


def check_share_transfers(audit):
    """3: the largest shares that the slices use simultaneously sum to at most 1"""
    min_share = np.min([each.share for each in audit.deployments], axis=0)

    def compute_share(router, state):
        share = apply_grants(min_share[audit.router_slice[router]], state.status.granted_units)
        return share * bool(len(state.allowance.arc))

    for time_s, _, share in audit.list_simultaneous_values(compute_share, np.max):
        total = share.sum(axis=0)
        yield total.max() <= 1 + TOLERANCE, time_s, f"arc {total.argmax()} has {total.max():.3%}"


def check_total_allowances(audit):
    """3: the simultaneous allowances of all slices that are not rogue sum to at most 1"""
    arc_count = audit.topology.arc_count
    for time_s, _, fraction in audit.list_simultaneous_values(
        lambda _, state: state.allowance.to_dense(arc_count)
    ):
        total = fraction[~find_rogue_slices(audit, time_s)].sum(axis=0)
        yield total.max() <= 1 + TOLERANCE, time_s, f"arc {total.argmax()} has {total.max():.3%}"


def check_reachable_allowances(audit):
    """3: those allowances sum to at most 1, counting only the routers that reach the arc"""
    topology = audit.topology

    @lru_cache(CACHE_SIZE)
    def find_reachable_arcs(router, down_links):
        is_live = topology.compute_arc_capacity(down_links) > 0
        return topology.find_reachable_routers([router], is_live)[topology.arc_tail]

    def compute_fraction(router, state):
        is_reachable = find_reachable_arcs(router, find_down_links(state))
        return state.allowance.to_dense(topology.arc_count) * is_reachable

    for time_s, _, fraction in audit.list_simultaneous_values(compute_fraction):
        total = fraction[~find_rogue_slices(audit, time_s)].sum(axis=0)
        yield total.max() <= 1 + TOLERANCE, time_s, f"arc {total.argmax()} has {total.max():.3%}"


def check_grant_renewals(audit):
    """Half a share lease after a node's outage, and 30 s after a share outage, no grant lacks"""
    min_share = np.min([each.share for each in audit.deployments], axis=0)
    gaps = [(start_s, end_s + MAX_GRANT_RETURN_S) for _, start_s, end_s in audit.share_outages]
    gaps += [
        (command.start_s, command.end_s + MAX_GRANT_PAUSE_S)
        for command in audit.record.commands
        if command.name.startswith(("shares", "migrate", "circuit"))
    ]
    for router, time_s, state in audit.list_states():
        units, is_gap = state.status.granted_units, any(a < time_s < b for a, b in gaps)
        if units and not is_gap and audit.is_connected(time_s, audit.settings.share_lease_s / 2):
            is_missing = (decode_share(units) == 0) & (min_share[audit.router_slice[router]] > 0.01)
            missing_count = max(is_missing.sum(), state.ungranted_arc_count)
            yield not missing_count, time_s, f"router-{router} lacks {missing_count} grants"


def check_class_priority(audit):
    """No lower class uses an allowance that could carry 1% more of the interactive traffic"""
    for router, calls in audit.replies.items():
        changed_at_s, checked_policies = math.inf, None
        for (_, _, previous), (_, time_s, state) in pairwise(calls):
            has_restarted = state.status.boot_nonce != previous.status.boot_nonce
            if has_restarted or state.offered_gbps is not previous.offered_gbps:
                changed_at_s, checked_policies = time_s, None
            is_settled = time_s > changed_at_s + MAX_REFIT_DELAY_S and state.offered_gbps.ndim == 2
            if is_settled and state.policies.has_classes and state.policies is not checked_policies:
                checked_policies, gain_gbps = state.policies, compute_interactive_gain(audit, state)
                is_held = gain_gbps <= 0.01 * state.offered_gbps[0].sum()
                yield is_held, time_s, f"router-{router} could admit {gain_gbps:.2f} Gbps more"


def compute_interactive_gain(audit, state):
    """Return the most that one interactive policy could take from lower classes on one path."""
    policies, paths = state.policies, state.policies.paths
    offered_gbps = state.offered_gbps[policies.traffic_class, policies.endpoint]
    used_fraction = np.minimum(offered_gbps / np.maximum(policies.rate_limit_gbps, 1e-30), 1)
    policy = expand_offsets(paths.demand_offset)
    lower_fraction = used_fraction * (policies.traffic_class > 0)
    path_gbps = compute_path_limits(policies) * lower_fraction[policy]
    lower_gbps = compute_arc_load(audit.topology, paths, path_gbps)
    lost_gbps = (offered_gbps - policies.rate_limit_gbps) * (policies.traffic_class == 0)
    if not len(policy):
        return 0.0
    min_lower_gbps = np.minimum.reduceat(lower_gbps[paths.arc], paths.path_offset[:-1])
    return np.minimum(lost_gbps[policy], min_lower_gbps).max(initial=0.0)


def check_leases(audit):
    """4: a lease lasts at most 3 missed cycles, and the safe plan starts when it ends"""
    settings = audit.settings
    calls = ((router, *call) for router, calls in audit.replies.items() for call in calls)
    for router, sent_s, time_s, state in calls:
        status, clock_s = state.status, state.time_s
        cycle = settings.get_cycle(max(clock_s, time_s) + 2 * settings.clock_error_s)
        is_held = status.safe_at_s <= settings.get_cycle_start(cycle + LEASE_CYCLES) + 1e-3
        end_s = status.bridge_at_s if status.kind == "plan" else status.safe_at_s
        if status.kind == "safe":
            is_held &= clock_s >= end_s
        elif status.kind == "plan":
            is_held &= max(clock_s, sent_s) <= end_s + settings.clock_error_s
        else:
            is_held &= min(clock_s, time_s) <= end_s + settings.clock_error_s
        yield is_held, time_s, f"router-{router} is in {status.kind} {clock_s - end_s:+.2f} s"


def check_safe_plans(audit):
    """4: a router in fallback uses its deployment's safe paths"""
    for router, time_s, state in audit.list_states():
        if state.status.kind == "safe":
            is_held = compute_path_hash(state.policies) in [
                compute_path_hash(each.safe_routings[router].policies)
                for each in audit.deployments
                if each.deployment_id == state.status.deployment_id
            ]
            yield is_held, time_s, f"router-{router} is not on its safe plan"


def check_controller_restarts(audit):
    """A controller that restarts with one router of at least three paused plans for the others"""
    for name, node, start_s, end_s, _ in audit.record.faults:
        if name != "restart_controller_during_pause":
            continue
        slice_index = audit.router_slice[node.index]
        routers = set(np.flatnonzero(audit.router_slice == slice_index)) - {node.index}
        if len(routers) < 2 or audit.has_scheduled_fault("controller_part", slice_index, end_s):
            continue
        for router in routers:
            calls = [c for c in audit.replies[router] if start_s + MAX_STALL_S < c.sent_s < end_s]
            is_held = len({call.reply.status.version for call in calls}) > 1
            yield is_held, start_s, f"router-{router} got no plan while {node} was paused"


def check_throughput(audit):
    """5: with every router up and on this cycle's plan, 95% of the optimum is delivered"""
    settings, topology, cycles = audit.settings, audit.topology, defaultdict(dict)
    for router, _, state in audit.list_states():
        cycle, phase = divmod((state.time_s - settings.epoch_s) / settings.cycle_s, 1)
        if 0.7 < phase < 0.95 and state.status.kind == "plan":
            is_current = settings.get_cycle(state.status.safe_at_s + 1e-3) == cycle + LEASE_CYCLES
            cycles[int(cycle)] |= {router: state} if is_current else {}
    outage_cycles = {
        settings.get_cycle(call.received_s)
        for node, calls in audit.record.polls.items()
        for call in calls
        if node.role is Role.ROUTER and call.reply is None
    }
    for cycle, states in cycles.items():
        time_s = settings.get_cycle_start(cycle)
        has_rogue = any(
            audit.has_scheduled_fault("controller_rogue", slice_index, time_s)
            for slice_index in set(audit.router_slice)
        )
        if len(states) < topology.router_count or has_rogue or cycle in outage_cycles:
            continue
        ratio = compute_delivered_ratio(audit, states, sample_s := time_s + 0.9 * settings.cycle_s)
        frozen_slices = sorted(audit.find_intent(sample_s)["freeze"])
        yield ratio >= 0.95, time_s, f"{ratio:.2%} of an upper bound; frozen: {frozen_slices}"


CHECKS = [function for name, function in dict(globals()).items() if name.startswith("check_")]
