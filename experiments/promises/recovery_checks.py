"""What recovery, standbys and expiring loans promise, in the form of ``checks``."""

import math
from itertools import pairwise

import numpy as np

from experiments.promises.analysis import STORE_LOSSES, compute_optimum_gbps, decode_share
from geltrun.model.node import NodeId, Role
from geltrun.model.shares import SHARE_UNIT_COUNT

MAX_RECOVERY_S = 5.0
MISSED_MIGRATION_S = 5.0  # the further wait of a router whose disk predates a migration step
MAX_TAKEOVER_S = 10.0
MAX_LOAN_EXPIRY_S = 60.0
RESTRICTIONS = ("link_drain", "site_drain", "freeze")


def admits_traffic(state):
    return state.status.kind != "empty" and state.policies.rate_limit_gbps.any()


def list_recoveries(audit):
    """Yield (site, first reply's time, seconds until it admitted traffic) for each restart."""
    for site, before, after in audit.list_transitions():
        nonce = after.reply.status.boot_nonce
        if nonce != before.reply.status.boot_nonce:
            calls = [call for call in audit.replies[site] if call.reply.status.boot_nonce == nonce]
            last = next((call for call in calls if admits_traffic(call.reply)), calls[-1])
            yield site, after.received_s, last.received_s - after.received_s


def list_leader_times(audit, slice_index):
    """Return the sorted (time, node) of each reply in which a controller of the slice leads."""
    return sorted(
        (call.received_s, node)
        for node in audit.list_controllers(slice_index)
        for call in audit.record.polls[node]
        if call.reply and not call.reply.is_standby
    )


def list_takeovers(audit):
    """Yield each leader's fault, and the seconds until its last running router had a new plan."""
    for fault in audit.record.faults:
        node = fault.target
        is_outage = fault.name != "fail_writes" and fault.end_s > fault.start_s + MAX_TAKEOVER_S
        if node.role is not Role.CONTROLLER or not is_outage:
            continue
        leaders = [n for at_s, n in list_leader_times(audit, node.index) if at_s < fault.start_s]
        if leaders[-1:] == [node] and audit.has_controller(node.index, fault.start_s, fault.end_s):
            delays_s = [
                find_takeover_time(audit.replies[site], fault.start_s) - fault.start_s
                for site in np.flatnonzero(audit.site_slice == node.index)
                if not audit.has_fault([NodeId(Role.ROUTER, site)], fault.start_s, fault.end_s)
            ]
            yield fault, max(delays_s, default=0.0)


def find_takeover_time(calls, start_s):
    """Return when a router first had a later election ID and version than at ``start_s``."""
    old = [call.reply.status for call in calls if call.received_s < start_s][-1]
    for _, time_s, state in calls:
        if state.status.election_id == old.election_id:
            old = state.status
        elif state.status.election_id > old.election_id and state.status.version > old.version:
            return time_s
    return math.inf


def check_recovery_times(audit):
    """A restarted router with its disk or a controller admits traffic within 5 s"""
    for site, time_s, delay_s in list_recoveries(audit):
        start_s, end_s = time_s - 2 * MAX_RECOVERY_S, time_s + MAX_RECOVERY_S
        has_disk = not audit.has_fault([NodeId(Role.ROUTER, site)], start_s, time_s, STORE_LOSSES)
        if has_disk or audit.has_controller(audit.site_slice[site], time_s, end_s):
            has_missed_step = not has_disk and any(
                command.name.startswith(("migrate", "circuit")) and command.start_s < time_s
                for command in audit.record.commands
            )
            is_held = delay_s <= MAX_RECOVERY_S + MISSED_MIGRATION_S * has_missed_step
            yield is_held, time_s, f"router-{site} took {delay_s:.1f} s"


def check_running_routers(audit):
    """A router that admits traffic stops only through a fault of its own or of all neighbours"""
    topology = audit.topology
    for site, before, after in audit.list_transitions():
        if admits_traffic(before.reply):
            period = before.sent_s - MAX_RECOVERY_S, after.received_s
            is_held = admits_traffic(after.reply) or any(
                all(audit.has_fault([NodeId(Role.ROUTER, each)], *period) for each in sites)
                for sites in ([site], topology.arc_head[topology.arc_tail == site])
            )
            is_held |= after.reply.status.boot_nonce != before.reply.status.boot_nonce
            is_held |= not after.reply.capacity_gbps.any()
            yield is_held, after.received_s, f"router-{site} stopped in {after.reply.status.kind}"


def check_node_clocks(audit):
    """A router that admits traffic has the observer's time, whatever its wall clock shows"""
    for site, calls in audit.replies.items():
        for call in calls:
            if admits_traffic(call.reply):
                description = f"router-{site} is {call.reply.time_s - call.received_s:+.1f} s off"
                yield not audit.has_wrong_clock(call), call.received_s, description


def check_takeovers(audit):
    """Within 10 s of a leader's fault, a standby has installed plans on all running routers"""
    for fault, delay_s in list_takeovers(audit):
        yield delay_s <= MAX_TAKEOVER_S, fault.start_s, f"{fault.target}: {delay_s:.1f} s"


def check_leader_changes(audit):
    """A standby becomes the leader only after a fault of the previous leader"""
    for node, calls in audit.record.polls.items():
        if node.role is not Role.CONTROLLER:
            continue
        leader_times = list_leader_times(audit, node.index)
        for before, (_, time_s, state) in pairwise(call for call in calls if call.reply):
            if before.reply.is_standby and not state.is_standby:
                leaders = [each for at_s, each in leader_times if at_s < before.sent_s][-1:]
                is_held = not leaders or audit.has_fault(leaders, time_s - MAX_TAKEOVER_S, time_s)
                is_held |= audit.has_scheduled_fault("controller", node.index, time_s)
                yield is_held, time_s, f"{node} took over from a working leader"


def check_share_outages(audit):
    """A minute into a share outage, and 10 s after a restart, a router has its provisioned share"""
    min_share = np.min([each.share for each in audit.deployments], axis=0)
    for site, time_s, state in audit.list_states():
        slice_index, units = audit.site_slice[site], state.status.granted_units
        has_expired = any(
            target == slice_index and start_s + MAX_LOAN_EXPIRY_S < time_s < end_s
            for target, start_s, end_s in audit.share_outages
        )
        period = time_s - 2 * MAX_RECOVERY_S, time_s
        if units and has_expired and not audit.has_fault([NodeId(Role.ROUTER, site)], *period):
            is_short = min_share[slice_index] - decode_share(units) > 1 / SHARE_UNIT_COUNT
            owners = [NodeId(Role.ROUTER, each) for each in set(audit.topology.arc_tail[is_short])]
            is_held = all(audit.has_fault([n], time_s - MAX_RECOVERY_S, time_s) for n in owners)
            yield is_held, time_s, f"router-{site} has less on {is_short.sum()} arcs"


def compute_delivered_fraction(audit, time_s):
    """Return the delivered traffic over the optimum among the routers that reply at ``time_s``."""
    topology, delivered_gbps = audit.topology, 0.0
    offered_gbps, capacity_gbps = np.zeros([topology.site_count] * 2), np.zeros(topology.arc_count)
    for site, calls in audit.replies.items():
        for state in [call.reply for call in calls if 0 <= time_s - call.received_s < 1][-1:]:
            offered_gbps[site] = np.atleast_2d(state.offered_gbps).sum(axis=0)
            capacity_gbps[state.outgoing_arc] = state.capacity_gbps
            delivered_gbps += state.delivered_gbps
    return delivered_gbps / max(compute_optimum_gbps(topology, offered_gbps, capacity_gbps), 1e-9)


def check_recovered_throughput(audit):
    """5: after a drill or a takeover, without a drain or freeze, 95% of the optimum is delivered"""
    times_s = {
        round(fault.start_s + MAX_TAKEOVER_S + MAX_RECOVERY_S) for fault, _ in list_takeovers(audit)
    }
    intents = [call for calls in audit.record.intent_polls.values() for call in calls if call.reply]
    for time_s in times_s | {drill.end_s for drill in audit.record.drills}:
        records = min(intents, key=lambda call: abs(call.received_s - time_s)).reply.records
        if not any(each.is_set and each.key.kind in RESTRICTIONS for each in records):
            fraction = compute_delivered_fraction(audit, time_s)
            yield fraction >= 0.95, time_s, f"{fraction:.2%} of the optimum is delivered"


CHECKS = [function for name, function in dict(globals()).items() if name.startswith("check_")]
