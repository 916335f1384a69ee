"""What an operator's policy promises, in the form of ``checks``."""

from functools import cache

import numpy as np

from experiments.promises.analysis import (
    TOLERANCE,
    compute_limit_gbps,
    find_down_links,
    has_recent_time,
    list_paths,
)
from experiments.promises.checks import follows_member_failure
from experiments.promises.policies import (
    compute_hard_ceilings,
    find_excluded_arcs,
    find_latency_bound_ms,
)
from experiments.promises.recording import POLL_TIMEOUT_S
from experiments.promises.recovery_checks import RESTRICTIONS
from geltrun.model.classes import TrafficClass

MAX_SLOW_FRACTION = 0.25  # of a pair's interactive traffic, as in ``geltrun verify``


def list_networks(audit, time_s, state):
    """Return the networks of which one binds the reply: that of any deployment in a migration."""
    if audit.is_migrating(time_s - POLL_TIMEOUT_S, time_s):
        return tuple(deployment.network for deployment in audit.deployments)
    return (audit.get_network(state),)


def compute_ceilings(audit, time_s, state):
    return np.max([compute_hard_ceilings(n) for n in list_networks(audit, time_s, state)], axis=0)


def has_rules(audit, kind):
    return any(getattr(each.network.get_operator_policy(), kind) for each in audit.deployments)


def check_exclusions(audit):
    """No path with a rate limit, of a plan, a repair or a safe plan, has an excluded arc"""

    @cache
    def is_permitted(network, router, policies):
        classes = policies.policy_class[policies.paths.path_demand]
        return all(
            find_excluded_arcs(network, router, endpoint, traffic_class).isdisjoint(arcs)
            for traffic_class, (endpoint, arcs, limit_gbps) in zip(
                classes, list_paths(policies), strict=True
            )
            if limit_gbps > 0
        )

    for router, time_s, state in audit.list_states() * has_rules(audit, "exclusions"):
        networks = list_networks(audit, time_s, state)
        is_held = any(is_permitted(network, router, state.policies) for network in networks)
        yield is_held, time_s, f"router-{router} in {state.status.kind} uses an excluded arc"


def check_ceiling_limits(audit):
    """The simultaneous rate limits of all slices that are not rogue fit each hard ceiling"""
    topology, slices = audit.topology, range(len(audit.max_share))

    @cache
    def compute_capacity(networks, down_links):
        """A circuit keeps its capacity until the command that reduces it has returned."""
        capacity_gbps = np.max([n.topology.compute_arc_capacity(down_links) for n in networks], 0)
        return np.where(capacity_gbps > 0, capacity_gbps, np.inf)

    def compute_fraction(_router, state):
        networks = list_networks(audit, state.time_s, state)
        capacity_gbps = compute_capacity(networks, find_down_links(state))
        ceiling = compute_ceilings(audit, state.time_s, state)
        return compute_limit_gbps(topology, state.policies) / capacity_gbps / ceiling

    if not has_rules(audit, "ceilings"):
        return
    for time_s, _, fraction in audit.list_simultaneous_values(compute_fraction):
        is_rogue = [audit.has_scheduled_fault("controller_rogue", each, time_s) for each in slices]
        total = fraction[~np.array(is_rogue)[audit.router_slice]].sum(axis=0)
        description = f"arc {total.argmax()} has {total.max():.2%} of its ceiling"
        yield total.max() <= 1 + TOLERANCE, time_s, description


def check_ceiling_loads(audit):
    """No measured load that the policers pass is above a hard ceiling, also with a rogue slice"""
    for router, time_s, state in audit.list_states() * has_rules(audit, "ceilings"):
        load_gbps = (state.slice_load_gbps - state.policer_drop_gbps).sum(axis=0)
        ceiling = compute_ceilings(audit, time_s, state)[state.outgoing_arc]
        is_live = state.capacity_gbps > 0
        peak = (load_gbps[is_live] / (ceiling * state.capacity_gbps)[is_live]).max(initial=0)
        is_held = peak <= 1 + TOLERANCE or follows_member_failure(audit, router, state)
        yield is_held, time_s, f"router-{router} has a link at {peak:.2%} of its ceiling"


def check_latency_bounds(audit):
    """A cycle after the last fault or restriction, 75% of a pair's weight is within its bound"""

    @cache
    def compute_slow_fraction(network, router, policies):
        slow_gbps, latency_ms = np.zeros(len(policies.endpoint)), network.topology.arc_latency_ms
        paths = zip(policies.paths.path_demand, list_paths(policies), strict=True)
        for policy, (endpoint, arcs, limit_gbps) in paths:
            is_slow = latency_ms[arcs].sum() > find_latency_bound_ms(network, router, endpoint)
            if is_slow and policies.policy_class[policy] == TrafficClass.INTERACTIVE:
                slow_gbps[policy] += limit_gbps
        return (slow_gbps / np.maximum(policies.rate_limit_gbps, 1e-30)).max(initial=0)

    cycle_s = audit.settings.cycle_s
    restricted_at_s = np.sort(
        [
            call.received_s
            for calls in audit.record.intent_polls.values()
            for call in calls
            if call.reply
            and any(e.is_set and e.key.kind in RESTRICTIONS for e in call.reply.records)
        ]
    )
    for router, time_s, state in audit.list_states() * has_rules(audit, "latency_bounds"):
        is_quiet = audit.is_connected(time_s, cycle_s) and not find_down_links(state)
        is_quiet &= not has_recent_time(restricted_at_s, time_s, cycle_s)
        is_quiet &= not audit.has_scheduled_fault("controller", audit.router_slice[router], time_s)
        if is_quiet and state.status.kind == "plan":
            fraction = compute_slow_fraction(audit.get_network(state), router, state.policies)
            yield fraction <= MAX_SLOW_FRACTION, time_s, f"router-{router} has {fraction:.0%} above"


CHECKS = [function for name, function in dict(globals()).items() if name.startswith("check_")]
