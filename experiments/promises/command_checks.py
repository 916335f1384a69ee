"""What a confirmed command promises, in the form of ``checks``."""

import math
import re
from pathlib import Path

from experiments.promises.analysis import (
    HOLD_TIME_S,
    MAX_STALL_S,
    TOLERANCE,
    compute_excess_gbps,
    compute_limit_gbps,
    compute_path_hash,
    decode_share,
)
from experiments.promises.commands import CIRCUIT_CAPACITY_GBPS
from geltrun.model.node import NodeId, Role

STATIC_SHARE_DELAY_S = 5.0
INTENT_KINDS = {
    "drain --link": "link_drain",
    "drain --site": "site_drain",
    "drain --router": "router_drain",
    "freeze": "freeze",
}


def list_command_periods(audit, pattern, has_targets=True):
    """Yield each confirmed command that matches, and when the next one for its target was sent."""
    commands = [command for command in audit.record.commands if re.search(pattern, command.name)]
    for index, command in enumerate(commands):
        later = commands[index + 1 :]
        later = (each for each in later if not has_targets or each.target == command.target)
        if not command.error:
            yield command, next((each.start_s for each in later), math.inf)


def list_period_replies(polls, start_s, end_s):
    return [
        (node.index, time_s, reply)
        for node, calls in polls.items()
        for sent_s, time_s, reply in calls
        if node.role is Role.ROUTER and reply and start_s < sent_s and time_s < end_s
    ]


def check_freezes(audit):
    """In a connected cluster, a controller follows a confirmed freeze or unfreeze"""
    for command, end_s in list_command_periods(audit, "freeze"):
        for sent_s, time_s, state in audit.record.polls[NodeId(Role.CONTROLLER, command.target)]:
            if (
                command.end_s + MAX_STALL_S < sent_s < time_s < end_s
                and audit.is_connected(time_s, audit.settings.cycle_s)
                and not audit.has_scheduled_fault("controller_partition", command.target, time_s)
            ):
                is_held = state.is_frozen == command.name.startswith("freeze")
                yield is_held, time_s, f"{command.name} {command.target} is not in force"


def check_frozen_paths(audit):
    """A cycle after a freeze, paths change only with the policy or the loss of a plan's copies"""
    has_new_policy = len({each.network.get_operator_policy() for each in audit.deployments}) > 1
    for command, end_s in list_command_periods(audit, "freeze"):
        start_s, paths = command.end_s + audit.settings.cycle_s, {}
        controller = NodeId(Role.CONTROLLER, command.target)
        has_restarted = any(
            node == controller and command.start_s < time_s < end_s
            for node, _, time_s in audit.outages
        )
        for router, time_s, state in list_period_replies(audit.record.polls, start_s, end_s):
            if command.name.startswith("un") or audit.router_slice[router] != command.target:
                continue
            has_lost_plan = state.status.kind in ("safe", "empty") and has_restarted
            if has_lost_plan or (has_new_policy and audit.is_migrating(time_s - 1, time_s)):
                paths.pop(router, None)
            elif state.status.kind == "plan":
                path_hash = compute_path_hash(state.policies)
                is_held, paths[router] = paths.get(router, path_hash) == path_hash, path_hash
                yield is_held, time_s, f"router-{router} changed its paths"


def check_drains(audit):
    """After a confirmed drain no rate limit depends on the link, or on the group's links"""
    for command, end_s in list_command_periods(audit, "drain --(link|group)"):
        links = frozenset(audit.topology.group_links.get(command.target, [command.target]))
        for router, time_s, state in list_period_replies(audit.record.polls, command.end_s, end_s):
            if command.name.startswith("drain"):
                excess = compute_excess_gbps(audit.topology, state.policies, state.allowance, links)
                description = f"router-{router} in {state.status.kind} uses link {command.target}"
                yield excess <= TOLERANCE, time_s, description


def check_site_drains(audit):
    """After a confirmed drain no rate limit crosses the site"""
    topology = audit.topology
    for command, end_s in list_command_periods(audit, "drain --site"):
        drained_site = topology.site_names.index(command.target)
        for router, time_s, state in list_period_replies(audit.record.polls, command.end_s, end_s):
            if command.name.startswith("drain") and topology.router_site[router] != drained_site:
                limit_gbps = compute_limit_gbps(topology, state.policies)
                is_held = not limit_gbps[
                    topology.router_site[topology.arc_tail] == drained_site
                ].any()
                yield (
                    is_held,
                    time_s,
                    f"router-{router} crosses site {drained_site}",
                )


def check_router_drains(audit):
    """After a confirmed drain no rate limit leads to the router, and no traffic enters at it"""
    topology = audit.topology
    for command, end_s in list_command_periods(audit, "drain --router"):
        if command.name.startswith("un"):
            continue
        drained_router = topology.router_names.index(command.target)
        for router, time_s, state in list_period_replies(audit.record.polls, command.end_s, end_s):
            if router == drained_router:
                is_held = not state.offered_gbps.any()
            else:
                limit_gbps = compute_limit_gbps(topology, state.policies)
                is_held = not limit_gbps[topology.arc_head == drained_router].any()
            yield is_held, time_s, f"router-{router} uses router {drained_router}"


def check_circuits(audit):
    """After a confirmed circuit change, rate limits fit the allowance of the new capacity"""
    topology = audit.topology
    for command, end_s in list_command_periods(audit, "circuit|migrate", has_targets=False):
        if command.name not in CIRCUIT_CAPACITY_GBPS:
            continue
        capacity_gbps = topology.compute_arc_capacity([command.target]).copy()
        capacity_gbps[topology.link_arcs[command.target]] += CIRCUIT_CAPACITY_GBPS[command.name]
        for router, time_s, state in list_period_replies(audit.record.polls, command.end_s, end_s):
            budget_gbps = state.allowance.to_dense(topology.arc_count) * capacity_gbps
            excess_gbps = (compute_limit_gbps(topology, state.policies) - budget_gbps).max()
            yield (
                excess_gbps <= TOLERANCE,
                time_s,
                f"router-{router} is {excess_gbps:.3f} Gbps over",
            )


def check_stored_commands(audit):
    """In a connected cluster, every router stores each drain and freeze that this version wrote"""
    polls, cycle_s = audit.record.intent_polls, audit.settings.cycle_s
    replies = list_period_replies(polls, 0, math.inf)
    upgraded_at_s = min(time_s for _, time_s, state in replies if state.software_version)
    topology = audit.topology
    targets = {name: topology.find_site_routers(i)[0] for i, name in enumerate(topology.site_names)}
    targets |= {name: index for index, name in enumerate(topology.router_names)}
    for name, kind in INTENT_KINDS.items():
        for command, end_s in list_command_periods(audit, name):
            key = kind, targets.get(command.target, command.target)
            for router, time_s, state in list_period_replies(polls, command.end_s + 1, end_s):
                is_faulty = audit.has_fault([NodeId(Role.ROUTER, router)], time_s - cycle_s, time_s)
                is_upgraded = command.start_s > upgraded_at_s - cycle_s and state.software_version
                if is_upgraded and not is_faulty and audit.is_connected(time_s, cycle_s):
                    keys = [record.key for record in state.records if record.is_set]
                    is_held = (key in keys) == command.name.startswith(name)
                    yield is_held, time_s, f"router-{router} lacks {command.name} {command.target}"


def check_share_modes(audit):
    """A confirmed share mode holds. Static shares end loans at once, and lending 5 s later"""
    for command, end_s in list_command_periods(audit, "shares", has_targets=False):
        for router, time_s, state in list_period_replies(audit.record.polls, command.end_s, end_s):
            if len(state.allowance.arc):
                units = state.status.granted_units
                is_held = bool(units) == (command.target == "dynamic")
                is_returning = time_s < command.end_s + STATIC_SHARE_DELAY_S
                node = NodeId(Role.ROUTER, router)
                is_returning |= audit.has_fault([node], time_s - HOLD_TIME_S, time_s)
                if units and (is_returning or not audit.is_connected(time_s, HOLD_TIME_S)):
                    provisioned_share = audit.max_share[audit.router_slice[router]]
                    is_held |= (decode_share(units) <= provisioned_share + TOLERANCE).all()
                yield is_held, time_s, f"router-{router} is not in mode {command.target}"


def check_migrations(audit):
    """Every router that admits traffic has the deployment of a confirmed commit or finish"""
    for command, end_s in list_command_periods(audit, "circuit|migrate", has_targets=False):
        is_initial = Path(str(command.target)).name == "deployment"
        for router, time_s, state in list_period_replies(audit.record.polls, command.end_s, end_s):
            if len(state.allowance.arc) and "prepare" not in command.name:
                deployment_id = state.status.deployment_id
                is_held = (deployment_id == audit.deployment.deployment_id) == is_initial
                yield is_held, time_s, f"router-{router} has deployment {deployment_id}"


CHECKS = [function for name, function in dict(globals()).items() if name.startswith("check_")]
