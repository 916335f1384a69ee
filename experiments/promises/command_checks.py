"""What a confirmed command promises, in the form of ``checks``."""

import math
from pathlib import Path

from experiments.promises.analysis import (
    MAX_STALL_S,
    TOLERANCE,
    compute_excess_gbps,
    compute_path_hash,
)
from geltrun.model.node import NodeId, Role


def list_command_periods(audit, name, has_targets=True):
    """Yield each confirmed command with ``name``, and when the next one for its target was sent."""
    commands = [command for command in audit.record.commands if name in command.name]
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
    """From one cycle after a confirmed freeze, a router that keeps its plan keeps its paths"""
    for command, end_s in list_command_periods(audit, "freeze"):
        start_s, paths = command.end_s + audit.settings.cycle_s, {}
        for site, time_s, state in list_period_replies(audit.record.polls, start_s, end_s):
            if command.name.startswith("un") or audit.site_slice[site] != command.target:
                continue
            if state.status.kind in ("safe", "empty"):
                paths.pop(site, None)
            elif state.status.kind == "plan":
                path_hash = compute_path_hash(state.policies)
                is_held, paths[site] = paths.get(site, path_hash) == path_hash, path_hash
                yield is_held, time_s, f"router-{site} changed its paths"


def check_drains(audit):
    """After a confirmed drain no rate limit depends on the link"""
    for command, end_s in list_command_periods(audit, "drain"):
        links = frozenset([command.target])
        for site, time_s, state in list_period_replies(audit.record.polls, command.end_s, end_s):
            if command.name.startswith("drain"):
                excess = compute_excess_gbps(audit.topology, state.policies, state.allowance, links)
                description = f"router-{site} in {state.status.kind} uses link {command.target}"
                yield excess <= TOLERANCE, time_s, description


def check_stored_commands(audit):
    """In a connected cluster, every router stores each drain and freeze that this version wrote"""
    polls, cycle_s = audit.record.intent_polls, audit.settings.cycle_s
    replies = list_period_replies(polls, 0, math.inf)
    upgraded_at_s = min(time_s for _, time_s, state in replies if state.software_version)
    for name, kind in ("drain", "link_drain"), ("freeze", "freeze"):
        for command, end_s in list_command_periods(audit, name):
            for site, time_s, state in list_period_replies(polls, command.end_s + 1, end_s):
                is_faulty = audit.has_fault([NodeId(Role.ROUTER, site)], time_s - cycle_s, time_s)
                is_upgraded = command.start_s > upgraded_at_s - cycle_s and state.software_version
                if is_upgraded and not is_faulty and audit.is_connected(time_s, cycle_s):
                    keys = [record.key for record in state.records if record.is_set]
                    is_held = ((kind, command.target) in keys) == command.name.startswith(name)
                    yield is_held, time_s, f"router-{site} lacks {command.name} {command.target}"


def check_share_modes(audit):
    """Every router that admits traffic is in the confirmed share mode"""
    for command, end_s in list_command_periods(audit, "shares", has_targets=False):
        for site, time_s, state in list_period_replies(audit.record.polls, command.end_s, end_s):
            if len(state.allowance.arc):
                is_held = bool(state.status.granted_units) == (command.target == "dynamic")
                yield is_held, time_s, f"router-{site} is not in mode {command.target}"


def check_migrations(audit):
    """Every router that admits traffic has the deployment of a confirmed commit or finish"""
    for command, end_s in list_command_periods(audit, "migrate", has_targets=False):
        is_initial = Path(command.target).name == "deployment"
        for site, time_s, state in list_period_replies(audit.record.polls, command.end_s, end_s):
            if len(state.allowance.arc) and "prepare" not in command.name:
                deployment_id = state.status.deployment_id
                is_held = (deployment_id == audit.deployment.deployment_id) == is_initial
                yield is_held, time_s, f"router-{site} has deployment {deployment_id}"


CHECKS = [function for name, function in dict(globals()).items() if name.startswith("check_")]
