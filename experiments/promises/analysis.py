"""What the checks derive from a record.

Polls are not simultaneous. A router certainly held a state from the receipt of one reply to the
sending of the next call if both replies show it, so sums over routers use only those intervals.
"""

import math
from bisect import bisect
from collections import defaultdict
from functools import cache, lru_cache
from itertools import pairwise

import numpy as np

from geltrun.model.messages import LinkAdvertisement
from geltrun.model.node import NodeId, Role
from geltrun.storage.deployment import read_deployment
from geltrun.te.shares.settings import MIN_SHARE_FRACTION

LEASE_CYCLES = 4
TOLERANCE = 1e-6
HOLD_TIME_S = 3.0
MAX_STALL_S = 0.5
RECONNECTION_DELAY_S = 1.0
MAX_REFIT_DELAY_S = 2.5
MAX_INHERITANCE_S = 8.0  # after a sibling's fault: its start, and the withdrawal of the claim
CACHE_SIZE = 4096  # of results that have a value per arc or path
STORE_LOSSES = ("wipe_store", "corrupt_store", "restore_store")


class Audit:
    def __init__(self, directory, record):
        self.directory = directory
        self.record, self.settings = record, directory.read_manifest().settings
        self.deployment = read_deployment(directory.deployment_directory)
        later = sorted(directory.migration_directory.glob("*/manifest.json"))
        self.deployments = [self.deployment, *(read_deployment(path.parent) for path in later)]
        self.max_share = np.max([each.share for each in self.deployments], axis=0)
        self.topology = self.deployment.network.topology
        self.router_slice = self.deployment.network.router_slice
        self.scheduled_faults = directory.read_faults()
        self.share_outages = [
            (fault.target, *self.get_period(fault))
            for fault in self.scheduled_faults
            if fault.kind == "share_outage"
        ]
        self.replies = {
            router: [call for call in record.polls[NodeId(Role.ROUTER, router)] if call.reply]
            for router in range(self.topology.router_count)
        }
        self.poll_interval_s = max(  # of the router that is polled least often
            np.median(np.diff([call.sent_s for call in calls] or [0, 0]))
            for node, calls in record.polls.items()
            if node.role is Role.ROUTER
        )
        degree = np.bincount(self.topology.arc_tail)
        self.outages = [
            (node, call.sent_s, call.received_s)
            for node, calls in record.polls.items()
            for call in calls
            if call.reply is None or (node.role is Role.ROUTER and self.has_wrong_clock(call))
        ]
        self.disturbed_at_s = np.sort(
            [end_s for *_, end_s in self.outages]
            + [
                call.received_s
                for node, calls in record.intent_polls.items()
                for call in calls
                if call.reply and call.reply.software_version
                if len(call.reply.live_neighbours) < degree[node.index]
            ]
        )
        self.partitioned_at_s = np.sort(list(self._list_partition_times()))

    def _list_partition_times(self):
        """Yield when a router had lost a neighbour that responded to the observer."""
        outage_cycles = {(node, self.settings.get_cycle(end_s)) for node, _, end_s in self.outages}
        for node, calls in self.record.intent_polls.items():
            neighbours = set(self.topology.arc_head[self.topology.arc_tail == node.index].tolist())
            for _, time_s, state in calls:
                if state and state.software_version:
                    cycle = self.settings.get_cycle(time_s)
                    for router in neighbours - state.live_neighbours:
                        if (NodeId(Role.ROUTER, router), cycle) not in outage_cycles:
                            yield time_s

    def get_period(self, fault):
        """Return the start and end times of a scheduled fault."""
        get_time = self.settings.get_time
        return get_time(fault.start_cycle, fault.offset_s), get_time(*fault.end)

    def list_controllers(self, slice_index):
        return [n for n in self.record.polls if (n.role, n.index) == (Role.CONTROLLER, slice_index)]

    def has_controller(self, slice_index, start_s, end_s):
        """Return whether some controller of the slice had no fault in the period."""
        nodes = self.list_controllers(slice_index)
        if self.has_scheduled_fault("controller", slice_index, start_s):
            nodes = [node for node in nodes if node.instance]
        return any(not self.has_fault([node], start_s, end_s) for node in nodes)

    def is_partitioned(self, time_s, duration_s):
        return has_recent_time(self.partitioned_at_s, time_s, duration_s)

    def is_migrating(self, start_s, end_s):
        """Return whether a migration may have been open between ``start_s`` and ``end_s``."""
        for step in reversed(self.record.commands):
            if step.name.startswith(("migrate", "circuit")) and step.start_s < end_s:
                is_last = step.name.startswith(("migrate finish", "circuit")) and not step.error
                return not (is_last and step.end_s < start_s)
        return len(self.deployments) > 1 and not self.record.commands

    def was_out_of_service(self, routers, start_s, end_s):
        """Return whether one of ``routers`` had a fault, or was drained at an end of the period."""
        drained_routers = (self.find_intent(each)["router_drain"] for each in (start_s, end_s))
        is_drained = any(not each.isdisjoint(routers) for each in drained_routers)
        nodes = [NodeId(Role.ROUTER, each) for each in routers]
        return is_drained or self.has_fault(nodes, start_s, end_s)

    def may_inherit(self, router, time_s):
        """Return whether its site has just had a router on a safe plan, and one out of service."""
        start_s, site = time_s - MAX_INHERITANCE_S, self.topology.router_site[router]
        siblings = self.topology.find_site_routers(site)
        return (
            len(siblings) > 1
            and self.was_out_of_service(siblings, start_s, time_s)
            and any(
                start_s < call.received_s <= time_s and call.reply.status.kind == "safe"
                for each in siblings
                for call in self.replies[each]
            )
        )

    def list_adjacent_replies(self, router, time_s):
        """Return the router's last call with a reply before ``time_s``, and its next one."""
        index = bisect(calls := self.replies[router], time_s, key=lambda call: call.received_s)
        return calls[max(index - 1, 0) : index + 1]

    def has_wrong_clock(self, call):
        error_s = 2 * self.settings.clock_error_s
        return not call.sent_s - error_s < call.reply.time_s < call.received_s + error_s

    def is_connected(self, time_s, duration_s):
        """Return whether every node and bundle was up for ``duration_s`` before ``time_s``."""
        return not has_recent_time(self.disturbed_at_s, time_s, duration_s)

    def get_network(self, state):
        """Return the network of the deployment that a router's reply names."""
        deployment_id = state.status.deployment_id
        return next(d.network for d in self.deployments if d.deployment_id == deployment_id)

    def find_intent(self, time_s):
        """Return by kind the targets that any router had stored as set, around ``time_s``."""
        targets = defaultdict(set)
        for calls in self.record.intent_polls.values():
            index = bisect(calls, time_s, key=lambda call: call.received_s)
            for call in calls[max(index - 1, 0) : index + 1]:
                for record in call.reply.records if call.reply else ():
                    if record.is_set:
                        targets[record.key.kind].add(record.key.target)
        return targets

    def compute_usable_share(self, router, state):
        """After a migration, this is an upper bound."""
        return apply_grants(self.max_share[self.router_slice[router]], state.status.granted_units)

    def list_simultaneous_values(self, compute_value, combine_values=np.sum):
        """Yield (time, router, values[slice, arc]) when a router certainly has a new value.

        ``combine_values`` reduces the values of a slice's routers along axis 0.
        """
        changes, max_gap_s = [], self.settings.cycle_s / 2
        for router, calls in self.replies.items():
            intervals, values = [], [compute_value(router, call.reply) for call in calls]
            for (before, old), (after, new) in pairwise(zip(calls, values, strict=True)):
                if np.array_equal(old, new) and after.sent_s - before.received_s < max_gap_s:
                    is_continued = intervals and intervals[-1][1] == before.sent_s
                    start_s = intervals.pop()[0] if is_continued else before.received_s
                    intervals.append((start_s, after.sent_s, after.reply))
            for start_s, end_s, state in intervals:
                changes += [(start_s, True, router, state), (end_s, False, router, None)]
        values = np.zeros((self.topology.router_count, self.topology.arc_count))
        slice_values, changed_slices = np.zeros_like(self.max_share), set()
        for time_s, is_start, router, state in sorted(changes, key=lambda change: change[:3]):
            values[router] = compute_value(router, state) if is_start else 0.0
            changed_slices.add(self.router_slice[router])
            if is_start:
                for index in changed_slices:
                    slice_values[index] = combine_values(values[self.router_slice == index], axis=0)
                changed_slices.clear()
                yield time_s, router, slice_values

    def list_states(self):
        return [(router, c.received_s, c.reply) for router, cs in self.replies.items() for c in cs]

    def list_reconnection_delays(self):
        """Yield ``list_states``, each with the arcs whose tail returned during a revocation."""
        topology = self.topology
        for router, calls in self.replies.items():
            previous, end_s = {}, np.full(topology.router_count, -math.inf)
            entries = None
            for _, time_s, state in calls:
                if state.status.advertisements is entries:
                    yield router, time_s, state, state.time_s < end_s[topology.arc_tail]
                    continue
                entries = state.status.advertisements
                current = {e.origin: e for e in entries if isinstance(e, LinkAdvertisement)}
                down_links = find_down_links(state)
                links = set(down_links).union(*(each.down_links for each in previous.values()))
                for origin, each in current.items():
                    # A renewal with the same links down ends a failure that no poll saw.
                    last = previous.get(origin)
                    if not last or (each != last and each.down_links == last.down_links):
                        links.update(topology.find_router_links(origin))
                generation = state.status.find_generation(int(self.router_slice[router]))
                is_revoking = state.time_s < generation.until_s + RECONNECTION_DELAY_S
                if links != down_links and is_revoking:
                    is_live = topology.compute_arc_capacity(links) > 0
                    was_cut_off = ~topology.find_reachable_routers([router], is_live)
                    end_s[was_cut_off] = state.time_s + RECONNECTION_DELAY_S + MAX_STALL_S
                previous = current
                yield router, time_s, state, state.time_s < end_s[topology.arc_tail]

    def list_transitions(self):
        return [
            (router, *pair) for router, calls in self.replies.items() for pair in pairwise(calls)
        ]

    def has_fault(self, nodes, start_s, end_s, names=None):
        return any(
            fault.target in nodes and (names is None or fault.name in names)
            for fault in self.record.faults
            if fault.start_s <= end_s and start_s <= fault.end_s
        )

    def has_scheduled_fault(self, kind, slice_index, time_s):
        """Return whether a fault whose name starts with ``kind`` was active within one lease."""
        cycle = self.settings.get_cycle(time_s)
        return any(
            fault.start_cycle - 1 <= cycle <= (fault.end_cycle or math.inf) + LEASE_CYCLES
            for fault in self.scheduled_faults
            if fault.kind.startswith(kind) and fault.target == slice_index
        )


def has_recent_time(sorted_times_s, time_s, duration_s):
    first, last = np.searchsorted(sorted_times_s, (time_s - duration_s, time_s + HOLD_TIME_S))
    return first != last


def decode_share(granted_units):
    return np.frombuffer(granted_units, "<u2") / (2**16 - 1)


def apply_grants(provisioned_share, granted_units):
    if not granted_units:
        return provisioned_share
    return np.maximum(decode_share(granted_units), MIN_SHARE_FRACTION * provisioned_share)


_down_links_by_id = {}


def find_down_links(state):
    """The cache holds each tuple of advertisements, so that no other object gets its ID."""
    if id(advertisements := state.status.advertisements) not in _down_links_by_id:
        entries = (each for each in advertisements if isinstance(each, LinkAdvertisement))
        links = frozenset(link for each in entries for link in each.down_links)
        _down_links_by_id[id(advertisements)] = advertisements, intern_links(links)
    return _down_links_by_id[id(advertisements)][1]


@cache
def intern_links(links):
    return links


def expand_offsets(offsets):
    """Return for each item the index of the range of ``offsets`` that has it."""
    return np.repeat(np.arange(len(offsets) - 1), np.diff(offsets))


def sum_along_paths(paths, arc_value):
    hop_path = expand_offsets(paths.path_offset)
    return np.bincount(hop_path, arc_value[paths.arc], len(paths.path_offset) - 1)


def compute_arc_load(topology, paths, path_gbps):
    hop_gbps = np.repeat(path_gbps, np.diff(paths.path_offset))
    return np.bincount(paths.arc, hop_gbps, topology.arc_count).astype(float)


def compute_path_limits(policies):
    """Return the Gbps of each segment list at its policy's rate limit."""
    policy = expand_offsets(policies.paths.demand_offset)
    total_weight = np.bincount(policy, policies.weight, len(policies.endpoint))
    return (policies.rate_limit_gbps / np.maximum(total_weight, 1))[policy] * policies.weight


@lru_cache(CACHE_SIZE)
def compute_limit_gbps(topology, policies):
    """Return each arc's load if traffic fills every rate limit."""
    return compute_arc_load(topology, policies.paths, compute_path_limits(policies))


@lru_cache(CACHE_SIZE)
def compute_live_capacity(topology, unusable_links):
    return topology.compute_arc_capacity(unusable_links)


@cache
def compute_excess_gbps(topology, policies, allowance, unusable_links):
    load_gbps = compute_limit_gbps(topology, policies)
    capacity_gbps = compute_live_capacity(topology, unusable_links)
    return (load_gbps - allowance.to_dense(topology.arc_count) * capacity_gbps).max()


@cache
def compute_path_hash(policies):
    paths = policies.paths
    endpoint = policies.endpoint[expand_offsets(paths.demand_offset)]
    return hash(tuple(a.astype(int).tobytes() for a in (endpoint, paths.path_offset, paths.arc)))
