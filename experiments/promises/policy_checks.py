"""What an operator's policy promises, in the form of ``checks``."""

from functools import cache, lru_cache

import numpy as np

from experiments.promises.analysis import (
    CACHE_SIZE,
    TOLERANCE,
    compute_limit_gbps,
    compute_path_limits,
    expand_offsets,
    find_down_links,
    has_recent_time,
    sum_along_paths,
)
from experiments.promises.checks import find_rogue_slices, follows_member_failure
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

    @lru_cache(8)
    def build_excluded_mask(network, router):
        """Return ``is_excluded[class, endpoint, arc]``."""
        topology = network.topology
        is_excluded = np.zeros((len(TrafficClass), topology.site_count, topology.arc_count), bool)
        for index in np.ndindex(is_excluded.shape[:2]):
            is_excluded[index][list(find_excluded_arcs(network, router, *index[::-1]))] = True
        return is_excluded

    @cache
    def is_permitted(network, router, policies):
        paths = policies.paths
        hop_path = expand_offsets(paths.path_offset)
        policy = expand_offsets(paths.demand_offset)[hop_path]
        index = policies.policy_class[policy], policies.endpoint[policy], paths.arc
        is_used = compute_path_limits(policies)[hop_path] > 0
        return not build_excluded_mask(network, router)[index][is_used].any()

    for router, time_s, state in audit.list_states() * has_rules(audit, "exclusions"):
        networks = list_networks(audit, time_s, state)
        is_held = any(is_permitted(network, router, state.policies) for network in networks)
        yield is_held, time_s, f"router-{router} in {state.status.kind} uses an excluded arc"


def check_ceiling_limits(audit):
    """The simultaneous rate limits of all slices that are not rogue fit each hard ceiling"""
    topology = audit.topology

    @lru_cache(CACHE_SIZE)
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
        total = fraction[~find_rogue_slices(audit, time_s)].sum(axis=0)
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
    def list_bounds_ms(network, router):
        sites = range(network.topology.site_count)
        return np.array([find_latency_bound_ms(network, router, site) for site in sites])

    @cache
    def compute_slow_fraction(network, router, policies):
        policy = expand_offsets(policies.paths.demand_offset)
        latency_ms = sum_along_paths(policies.paths, network.topology.arc_latency_ms)
        is_slow = latency_ms > list_bounds_ms(network, router)[policies.endpoint[policy]]
        is_slow &= policies.policy_class[policy] == TrafficClass.INTERACTIVE
        path_gbps = compute_path_limits(policies) * is_slow
        slow_gbps = np.bincount(policy, path_gbps, len(policies.endpoint))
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
