"""What recovery, standbys and expiring loans promise, in the form of ``checks``."""

import json
import math
from datetime import datetime
from functools import partial
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from experiments.promises.analysis import (
    STORE_LOSSES,
    decode_share,
    find_down_links,
)
from experiments.promises.optimum import compute_delivered_ratio
from experiments.promises.recording import Action
from geltrun.model.node import NodeId, Role
from geltrun.model.shares import SHARE_UNIT_COUNT

MAX_RECOVERY_S = 5.0
MISSED_MIGRATION_S = 5.0  # the further wait of a router whose disk predates a migration step
MAX_TAKEOVER_S = 10.0
MAX_LOAN_EXPIRY_S = 60.0
MAX_REVOCATION_S = 15.0  # from a restart to the revocation that it can cause
RESTARTS = ("power_loss", "kill_process", "upgrade", *STORE_LOSSES)
RESTRICTIONS = ("link_drain", "site_drain", "router_drain", "freeze")


def admits_traffic(state):
    return state.status.kind != "empty" and state.policies.rate_limit_gbps.any()


def has_plan(state):
    return state.status.kind == "plan" and admits_traffic(state)


def has_drained_plan(audit, router, state):
    """The plan of a drained router has no rate limit above 0."""
    is_idle = state.status.kind == "plan" and not state.policies.rate_limit_gbps.any()
    return is_idle and router in audit.find_intent(state.time_s)["router_drain"]


def has_shares(audit, router, state):
    """Return whether the router admits traffic, and is on the floor of no arc that it reaches."""
    topology, units = audit.topology, state.status.granted_units
    is_live = topology.compute_arc_capacity(find_down_links(state)) > 0
    is_live &= topology.find_reachable_routers([router], is_live)[topology.arc_tail]
    is_live &= audit.deployment.share[audit.router_slice[router]] > 0.01
    return admits_traffic(state) and (not units or decode_share(units)[is_live].all())


class Recovery(NamedTuple):
    """Each delay counts from ``start_s``, and at most until the router's next fault."""

    router: int
    start_s: float  # when its process and one of a neighbour had been started
    admission_s: float
    plan_s: float
    shares_s: float


def list_recoveries(audit):
    for router, calls in audit.replies.items():
        faults = [
            each for each in audit.record.faults if each.target == NodeId(Role.ROUTER, router)
        ]
        neighbours = audit.topology.arc_head[audit.topology.arc_tail == router]
        for started_at_s in (fault.end_s for fault in faults if fault.name in RESTARTS):
            start_s = min(find_return_time(audit, each, started_at_s) for each in neighbours)
            end_s = min((f.start_s for f in faults if f.start_s >= started_at_s), default=math.inf)
            if period := [call for call in calls if start_s < call.sent_s < end_s]:
                conditions = admits_traffic, has_plan, partial(has_shares, audit, router)
                drained_at_s = find_first_time(period, partial(has_drained_plan, audit, router))
                times_s = (min(find_first_time(period, each), drained_at_s) for each in conditions)
                delays_s = (time_s - start_s for time_s in times_s)
                yield Recovery(router, start_s, *delays_s)


def find_return_time(audit, router, time_s):
    """Return the end of the router's fault at ``time_s``, or ``time_s`` if it has none."""
    faults = (each for each in audit.record.faults if each.target == NodeId(Role.ROUTER, router))
    return max([time_s, *(fault.end_s for fault in faults if fault.start_s <= time_s)])


def find_first_time(calls, condition):
    return next((call for call in calls if condition(call.reply)), calls[-1]).received_s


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
    partitions = [
        Action(fault.kind, NodeId(Role.CONTROLLER, fault.target), *audit.get_period(fault))
        for fault in audit.scheduled_faults
        if fault.kind == "controller_partition"
    ]
    for fault in audit.record.faults + partitions:
        node = fault.target
        is_outage = fault.name != "fail_writes" and fault.end_s > fault.start_s + MAX_TAKEOVER_S
        if node.role is not Role.CONTROLLER or not is_outage:
            continue
        period = fault.start_s, fault.start_s + MAX_TAKEOVER_S
        leaders = [n for at_s, n in list_leader_times(audit, node.index) if at_s < fault.start_s]
        if leaders[-1:] == [node] and audit.has_controller(node.index, *period):
            delays_s = [
                find_takeover_time(audit.replies[router], fault.start_s) - fault.start_s
                for router in np.flatnonzero(audit.router_slice == node.index)
                if not audit.has_fault([NodeId(Role.ROUTER, router)], *period)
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
    """5 s after its start, a router with a controller has a plan, and one with its disk admits"""
    for router, time_s, admission_s, plan_s, _ in list_recoveries(audit):
        start_s, end_s = time_s - 2 * MAX_RECOVERY_S, time_s + MAX_RECOVERY_S
        has_disk = not audit.has_fault([NodeId(Role.ROUTER, router)], start_s, time_s, STORE_LOSSES)
        has_controller = audit.has_controller(audit.router_slice[router], time_s + 1e-3, end_s)
        if has_disk or has_controller:
            delay_s = plan_s if has_controller else admission_s
            has_missed_step = not has_disk and any(
                command.name.startswith(("migrate", "circuit")) and command.start_s < time_s
                for command in audit.record.commands
            )
            is_held = delay_s <= MAX_RECOVERY_S + MISSED_MIGRATION_S * has_missed_step
            yield is_held, time_s, f"router-{router} took {delay_s:.1f} s"


def check_running_routers(audit):
    """A router that admits traffic stops only through its drain, its fault or all neighbours'"""
    topology = audit.topology
    for router, before, after in audit.list_transitions():
        if admits_traffic(before.reply):
            period = before.sent_s - MAX_RECOVERY_S, after.received_s
            is_held = admits_traffic(after.reply) or any(
                all(audit.has_fault([NodeId(Role.ROUTER, each)], *period) for each in routers)
                for routers in ([router], topology.arc_head[topology.arc_tail == router])
            )
            is_held |= after.reply.status.boot_nonce != before.reply.status.boot_nonce
            is_held |= not after.reply.capacity_gbps.any()
            is_held |= has_drained_plan(audit, router, after.reply)
            yield is_held, after.received_s, f"router-{router} stopped in {after.reply.status.kind}"


def check_node_clocks(audit):
    """A router that admits traffic has the observer's time, whatever its wall clock shows"""
    for router, calls in audit.replies.items():
        for call in calls:
            if admits_traffic(call.reply):
                description = f"router-{router} is {call.reply.time_s - call.received_s:+.1f} s off"
                yield not audit.has_wrong_clock(call), call.received_s, description


def check_clock_steps(audit):
    """A step of running wall clocks stops no router, takes no link down and ends no grant"""
    for drill in audit.record.drills:
        for router, time_s, state in audit.list_states():
            if drill.name == "step_running_clocks" and drill.start_s < time_s < drill.end_s:
                is_disturbed = find_down_links(state) or state.ungranted_arc_count
                yield has_plan(state) and not is_disturbed, time_s, f"router-{router} was affected"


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
    for router, time_s, state in audit.list_states():
        slice_index, units = audit.router_slice[router], state.status.granted_units
        has_expired = any(
            target == slice_index and start_s + MAX_LOAN_EXPIRY_S < time_s < end_s
            for target, start_s, end_s in audit.share_outages
        )
        period = time_s - 2 * MAX_RECOVERY_S, time_s
        if units and has_expired and not audit.has_fault([NodeId(Role.ROUTER, router)], *period):
            is_short = min_share[slice_index] - decode_share(units) > 1 / SHARE_UNIT_COUNT
            owners = [NodeId(Role.ROUTER, each) for each in set(audit.topology.arc_tail[is_short])]
            is_held = all(audit.has_fault([n], time_s - MAX_RECOVERY_S, time_s) for n in owners)
            yield is_held, time_s, f"router-{router} has less on {is_short.sum()} arcs"


def list_revocation_times(audit):
    """Return when a relay revoked all loans. No reply shows that, so this reads the text logs."""
    root = audit.directory.root
    paths = [*root.parent.glob("machines/router-*.log"), *root.glob("nodes/router-*/node.log")]
    lines = (line for path in paths for line in path.read_text().splitlines())
    entries = (json.loads(line) for line in lines if "revoking all loans" in line)
    return sorted(datetime.fromisoformat(entry["time"]).timestamp() for entry in entries)


def check_local_restarts(audit):
    """A restart revokes no loans, unless a second router of some slice or a command is involved"""
    revocation_times_s = list_revocation_times(audit)
    faults = [each for each in audit.record.faults if each.target.role is Role.ROUTER]
    for restart in (each for each in faults if each.name in RESTARTS):
        start_s, end_s = restart.start_s - MAX_REVOCATION_S, restart.end_s + MAX_REVOCATION_S
        routers = {f.target.index for f in faults if f.start_s < end_s and start_s < f.end_s}
        has_command = any(
            command.start_s < end_s and start_s < command.end_s
            for command in audit.record.commands
            if command.name.startswith(("shares", "migrate", "circuit"))
        )
        if len(set(audit.router_slice[list(routers)])) == len(routers) and not has_command:
            is_held = not any(restart.end_s < each < end_s for each in revocation_times_s)
            yield is_held, restart.end_s, f"loans were revoked after {restart.target} restarted"


def compute_delivered_fraction(audit, time_s):
    """Return the delivered traffic over the optimum among the routers that reply at ``time_s``."""
    states = {
        router: call.reply
        for router in audit.replies
        for call in audit.list_adjacent_replies(router, time_s)
        if 0 <= time_s - call.received_s < max(1, 1.5 * audit.poll_interval_s)
    }
    return compute_delivered_ratio(audit, states, time_s)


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
