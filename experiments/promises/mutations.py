"""Plants bugs in a saved record, to show that the checks can fail.

    python -m experiments.promises.mutations CLUSTER_DIRECTORY

Each mutation changes the replies of one node. The exit status is 1 if a check with cases misses its
mutation at every node.
"""

import copy
import itertools
import pickle
import sys
from dataclasses import replace
from functools import cache
from pathlib import Path

import numpy as np

from experiments.promise_audit import RECORD_NAME
from experiments.promises import checks, command_checks, policy_checks, recovery_checks
from experiments.promises.analysis import Audit
from geltrun.model.node import Role
from geltrun.storage.run_directory import RunDirectory

ALTERNATING_FLAGS = itertools.cycle((True, False))


def replace_status(state, **fields):
    return replace(state, status=replace(state.status, **fields))


def scale_grants(state, factor):
    units = np.minimum(np.frombuffer(state.status.granted_units, "<u2") * factor, 2**16 - 1)
    return replace_status(state, granted_units=units.astype("<u2").tobytes())


def raise_grants(state, _first):
    return scale_grants(state, 1.001)


def drop_grants(state, _first):
    return scale_grants(state, 0)


def ignore_dynamic_mode(state, _first):
    return replace_status(state, granted_units=b"")


def raise_allowance(state, _first):
    allowance = state.allowance
    return replace(state, allowance=replace(allowance, fraction=allowance.fraction * 1.01))


def raise_allowance_intermittently(state, first):
    return raise_allowance(state, first) if state.time_s % 2 < 1 else state


@cache
def halve_interactive_limits(policies):
    factor = np.where(policies.policy_class == 0, 0.5, 1.0)
    return replace(policies, rate_limit_gbps=policies.rate_limit_gbps * factor)


def limit_interactive_traffic(state, _first):
    return replace(state, policies=halve_interactive_limits(state.policies))


@cache
def scale_limits(policies):
    return replace(policies, rate_limit_gbps=policies.rate_limit_gbps * 1.1)


def raise_limits(state, _first):
    return replace(state, policies=scale_limits(state.policies))


def raise_loads(state, _first):
    return replace(state, slice_load_gbps=state.slice_load_gbps * 1.2)


@cache
def mark_as_interactive(policies):
    return replace(policies, traffic_class=np.zeros_like(policies.traffic_class))


def use_paths_of_lower_classes(state, _first):
    if not state.policies.has_classes:
        return state
    return replace(state, policies=mark_as_interactive(state.policies))


@cache
def equalize_weights(policies):
    return replace(policies, weight=np.ones_like(policies.weight))


def use_backup_paths(state, _first):
    return replace(state, policies=equalize_weights(state.policies))


@cache
def shift_endpoints(policies):
    return replace(policies, endpoint=np.roll(policies.endpoint, 1))


def misroute_traffic(state, _first):
    return replace(state, policies=shift_endpoints(state.policies))


def drop_at_policers(state, _first):
    return replace(state, policer_drop_gbps=state.policer_drop_gbps + 1)


def drop_deliveries(state, _first):
    return replace(state, delivered_gbps=0)


def keep_plan_on_slow_clock(state, _first):
    if state.status.kind not in ("bridge", "safe") or not state.status.version:
        return state
    return replace(replace_status(state, kind="plan"), time_s=state.time_s - 30)


def keep_first_policies(state, first):
    return replace(state, policies=first.policies, allowance=first.allowance)


def change_paths_intermittently(state, first):
    return keep_first_policies(state, first) if state.time_s % 20 < 10 else state


def keep_first_deployment(state, first):
    return replace_status(state, deployment_id=first.status.deployment_id)


def restore_first_version_intermittently(state, first):
    return replace_status(state, version=first.status.version) if state.time_s % 2 < 1 else state


def stop_admitting_intermittently(state, _first):
    return replace_status(state, kind="empty") if state.time_s % 2 < 1 else state


def lead_intermittently(state, _first):
    return replace(state, is_standby=next(ALTERNATING_FLAGS))


def ignore_freezes(state, _first):
    return replace(state, is_frozen=False)


def drop_drains(state, _first):
    return replace(state, records=[r for r in state.records if "drain" not in r.key.kind])


# The check, the mutation of a reply given the node's first one, and optionally where it applies.
MUTATIONS = [
    (checks.check_healthy_slices, lambda state, _: replace_status(state, kind="safe")),
    (checks.check_plan_allowances, raise_allowance_intermittently),
    (checks.check_policer_drops, drop_at_policers),
    (checks.check_plan_identity, change_paths_intermittently),
    (checks.check_segment_lists, misroute_traffic),
    (checks.check_link_loads, raise_loads),
    (checks.check_rate_limits, raise_limits),
    (checks.check_reachable_allowances, raise_allowance),
    (checks.check_safe_plans, keep_first_policies),
    (checks.check_throughput, drop_deliveries),
    (checks.check_shares, raise_allowance),
    (checks.check_share_transfers, raise_grants),
    (checks.check_total_allowances, raise_allowance),
    (checks.check_grant_renewals, drop_grants),
    (checks.check_class_priority, limit_interactive_traffic),
    (checks.check_leases, keep_plan_on_slow_clock),
    (checks.check_versions, restore_first_version_intermittently),
    (checks.check_stale_plans, restore_first_version_intermittently),
    (recovery_checks.check_recovery_times, lambda state, _: replace_status(state, kind="empty")),
    (recovery_checks.check_running_routers, stop_admitting_intermittently),
    (recovery_checks.check_node_clocks, lambda state, _: replace(state, time_s=state.time_s + 5)),
    (recovery_checks.check_clock_steps, stop_admitting_intermittently),
    (recovery_checks.check_takeovers, lambda state, _: replace_status(state, election_id=1)),
    (recovery_checks.check_leader_changes, lead_intermittently, Role.CONTROLLER),
    (recovery_checks.check_share_outages, drop_grants),
    (recovery_checks.check_recovered_throughput, drop_deliveries),
    (command_checks.check_freezes, ignore_freezes, Role.CONTROLLER),
    (command_checks.check_frozen_paths, change_paths_intermittently),
    (command_checks.check_drains, keep_first_policies),
    (command_checks.check_site_drains, keep_first_policies),
    (command_checks.check_router_drains, keep_first_policies),
    (command_checks.check_circuits, keep_first_policies),
    (command_checks.check_stored_commands, drop_drains, Role.ROUTER, "intent_polls"),
    (command_checks.check_share_modes, ignore_dynamic_mode),
    (command_checks.check_migrations, keep_first_deployment),
    (policy_checks.check_exclusions, use_paths_of_lower_classes),
    (policy_checks.check_ceiling_limits, raise_limits),
    (policy_checks.check_ceiling_loads, raise_loads),
    (policy_checks.check_latency_bounds, use_backup_paths),
]


def run_mutation(audit, check, mutate_reply, role=Role.ROUTER, field_name="polls"):
    """Return "detected" if the check fails more often at some node, "missed" or "no cases"."""
    if not (verdicts := [case[0] for case in check(audit)]):
        return "no cases"
    polls = getattr(audit.record, field_name)
    for node in (node for node in polls if node.role is role):
        calls = [call for call in polls[node] if call.reply]
        calls = [call._replace(reply=mutate_reply(call.reply, calls[0].reply)) for call in calls]
        mutant = copy.copy(audit)
        mutant.record = replace(audit.record, **{field_name: polls | {node: calls}})
        if role is Role.ROUTER and field_name == "polls":
            mutant.replies = audit.replies | {node.index: calls}
        if sum(not case[0] for case in check(mutant)) > verdicts.count(False):
            return "detected"
    return "missed"


def main():
    directory = RunDirectory(Path(sys.argv[1]))
    audit = Audit(directory, pickle.loads((directory.root / RECORD_NAME).read_bytes()))
    results = []
    for check, *mutation in MUTATIONS:
        results.append(run_mutation(audit, check, *mutation))
        print(f"{check.__name__}: {results[-1]}", flush=True)
    return int("missed" in results)


if __name__ == "__main__":
    sys.exit(main())
