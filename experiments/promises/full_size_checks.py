"""Checks the record of ``full_size``, in parallel. The exit status is 1 if a check fails.

python -m experiments.promises.full_size_checks OUTPUT_DIRECTORY [--reference]

``--reference`` compares the run with its reference instead. Each violation of a check is written
to OUTPUT_DIRECTORY/violations.
"""

import argparse
import gc
import multiprocessing
import pickle
import sys
from pathlib import Path

import numpy as np
from tabulate import tabulate

from experiments.promise_audit import CHECKS, print_checks, run_check
from experiments.promises.analysis import Audit, compute_live_capacity
from experiments.promises.full_size import (
    CYCLE_S,
    REFERENCE_CYCLE_COUNT,
    UNCONTROLLED_SLICE,
)
from experiments.promises.recording import Action, Record
from experiments.promises.recovery_checks import MAX_RECOVERY_S
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import FaultKind
from geltrun.ops.formats.scenario import read_scenario
from geltrun.storage.run_directory import RunDirectory

FAULT_NAMES = {
    FaultKind.CONTROLLER_KILL: "kill_process",
    FaultKind.CONTROLLER_PAUSE: "pause_process",
    FaultKind.ROUTER_RESTART: "kill_process",
    FaultKind.ROUTER_PAUSE: "pause_process",
    FaultKind.ROUTER_POWER_LOSS: "power_loss",
    FaultKind.ROUTER_DISK_LOSS: "wipe_store",
}
MIN_THROUGHPUT = 0.95
MAX_REFERENCE_DIFFERENCE = 0.005  # of a slice's offered traffic in a cycle
_audit = None  # which the forked workers inherit


def drop_unexplained_failures(record):
    """Remove failed polls of nodes without a fault, which excuse a slice. Return the count."""
    dropped_count = 0
    for node, calls in record.polls.items():
        periods = [(f.start_s, f.end_s + MAX_RECOVERY_S) for f in record.faults if f.target == node]
        record.polls[node] = [
            call
            for call in calls
            if call.reply or any(a < call.received_s and call.sent_s < b for a, b in periods)
        ]
        dropped_count += len(calls) - len(record.polls[node])
    return dropped_count


def read_audit(directory):
    record = Record(is_passive=False)
    gc.disable()
    for path in directory.root.glob("audit-*.pickle"):
        with path.open("rb") as file:
            shard = pickle.load(file)
        record.polls |= shard.polls
        record.intent_polls |= shard.intent_polls
        record.commands += shard.commands
    gc.freeze()
    gc.enable()
    get_time = directory.read_manifest().settings.get_time
    for fault in directory.read_faults():
        if name := FAULT_NAMES.get(fault.kind):
            node = NodeId(fault.kind.role, fault.target, fault.instance)
            period = get_time(fault.start_cycle, fault.offset_s), get_time(*fault.end)
            record.faults.append(Action(name, node, *period))
    print(f"Polls that failed without a fault of their node: {drop_unexplained_failures(record)}")
    return Audit(directory, record)


def sample_routers(audit, times_s, compute_value):
    """Return ``value[router, time]`` of the last reply, or 0 while the router has a fault."""
    values = np.zeros((audit.topology.router_count, len(times_s)))
    for router, calls in audit.replies.items():
        index = np.searchsorted([call.received_s for call in calls], times_s) - 1
        values[router] = [compute_value(calls[each].reply) if each >= 0 else 0.0 for each in index]
    for fault in audit.record.faults:
        if fault.target.role is Role.ROUTER:
            values[fault.target.index, (fault.start_s <= times_s) & (times_s < fault.end_s)] = 0.0
    return values


def compute_connected_gbps(audit, traffic, time_s):
    """Return the scenario's traffic from each slice whose sites a live path connects."""
    topology, down_links = audit.topology, set()
    for fault in audit.scheduled_faults:
        start_s, end_s = audit.get_period(fault)
        if start_s <= time_s < end_s and fault.kind is FaultKind.LINK_DOWN:
            down_links.add(fault.target)
        elif start_s <= time_s < end_s and fault.kind.role is Role.ROUTER:
            down_links.update(topology.find_router_links(fault.target))
    component = topology.find_components(compute_live_capacity(topology, frozenset(down_links)) > 0)
    is_member = np.zeros((topology.site_count, topology.router_count))
    is_member[topology.router_site, component] = 1
    is_connected = (is_member @ is_member.T)[traffic.source, traffic.target] > 0
    row = int((time_s - audit.settings.epoch_s) / CYCLE_S)
    site_slice = np.empty(topology.site_count, int)
    site_slice[topology.router_site] = audit.router_slice
    return np.bincount(site_slice[traffic.source], traffic.rate_gbps[row] * is_connected)


def compute_admitted_gbps(state):
    policies = state.policies
    return np.minimum(policies.select_rates(state.offered_gbps), policies.rate_limit_gbps).sum()


def list_sample_times(audit, cycle_count):
    return audit.settings.epoch_s + np.arange(cycle_count * CYCLE_S) + 0.5


def print_throughput(audit, root):
    """Print each cycle's deliveries over the connected traffic, which no solver can exceed.

    Return the number of cycles with controllers up that are below ``MIN_THROUGHPUT`` of it.
    """
    traffic, rows, miss_count = read_scenario(root / "scenario").traffic, [], 0
    times_s = list_sample_times(audit, audit.directory.read_manifest().cycle_count)
    bound_gbps = np.array([compute_connected_gbps(audit, traffic, t).sum() for t in times_s])
    delivered_gbps = sample_routers(audit, times_s, lambda state: state.delivered_gbps).sum(axis=0)
    np.savetxt(root / "throughput.txt", delivered_gbps / bound_gbps, "%.4f")
    for cycle, seconds in enumerate(np.arange(len(times_s)).reshape(-1, CYCLE_S)):
        start_s, end_s = times_s[seconds[[0, -1]]]
        kinds = {
            fault.kind
            for fault in audit.scheduled_faults
            if audit.get_period(fault)[0] < end_s and start_s < audit.get_period(fault)[1]
        }
        group = "controllers up"
        if not audit.has_controller(UNCONTROLLED_SLICE, start_s, end_s):
            group = "no controller"
        elif FaultKind.SHARE_OUTAGE in kinds:
            group = "inherent limit"
        ratio = delivered_gbps[seconds].sum() / bound_gbps[seconds].sum()
        miss_count += group == "controllers up" and ratio < MIN_THROUGHPUT
        min_ratio = (delivered_gbps / bound_gbps)[seconds].min()
        rows.append([cycle, group, f"{ratio:.2%}", f"{min_ratio:.1%}", " ".join(sorted(kinds))])
    print(tabulate(rows, ["Cycle", "Group", "Delivered", "Worst second", "Faults"], "github"))
    return miss_count


def print_commands(audit):
    for name, target, start_s, end_s, error in audit.record.commands:
        period = f"{start_s - audit.settings.epoch_s:.0f} to {end_s - audit.settings.epoch_s:.0f} s"
        print(f"{period}: {name} {target}: {error.strip()[:400] or 'confirmed'}")


def compare_reference(root):
    """Print by how much each slice without a fault admits less than in the reference."""
    admitted_gbps, traffic = [], read_scenario(root / "scenario").traffic
    for name in ("reference", "cluster"):
        audit = read_audit(RunDirectory(root / name))
        times_s = list_sample_times(audit, REFERENCE_CYCLE_COUNT)
        router_gbps = sample_routers(audit, times_s, compute_admitted_gbps)
        slices = range(len(audit.max_share))
        admitted_gbps.append([router_gbps[audit.router_slice == i].sum(axis=0) for i in slices])
    offered_gbps = np.transpose([compute_connected_gbps(audit, traffic, t) for t in times_s])
    reference, actual, offered = (
        np.reshape(each, (len(slices), -1, CYCLE_S)).sum(axis=2)
        for each in (*admitted_gbps, offered_gbps)
    )
    faulty_slices = {
        fault.target
        for fault in audit.scheduled_faults
        if fault.kind.role is Role.CONTROLLER and fault.start_cycle < REFERENCE_CYCLE_COUNT
    }
    loss = (reference - actual) / offered
    rows = [[i, i in faulty_slices, *(f"{each:+.3%}" for each in loss[i])] for i in slices]
    print(tabulate(rows, ["Slice", "Has a fault", *range(REFERENCE_CYCLE_COUNT)], "github"))
    return int(np.delete(loss, list(faulty_slices), axis=0).max() > MAX_REFERENCE_DIFFERENCE)


def run_forked_check(index):
    check, epoch_s = CHECKS[index], _audit.settings.epoch_s
    with (_audit.directory.root.parent / "violations" / check.__name__).open("w") as file:

        def record_violations(audit):
            for case in check(audit):
                if not case[0]:
                    print(f"{case[1] - epoch_s:.2f} {case[2]}", file=file)
                yield case

        record_violations.__doc__ = check.__doc__
        return run_check(_audit, record_violations)


def main():
    global _audit
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--reference", action="store_true")
    parser.add_argument("--workers", type=int, default=6)
    arguments = parser.parse_args()
    root = arguments.output_directory
    if arguments.reference:
        return compare_reference(root)
    _audit = read_audit(RunDirectory(root / "cluster"))
    (root / "violations").mkdir(exist_ok=True)
    with multiprocessing.get_context("fork").Pool(arguments.workers, maxtasksperchild=1) as pool:
        results = pool.imap(run_forked_check, range(len(CHECKS)))
        print_commands(_audit)
        failure_count = print_throughput(_audit, root)
        failure_count += print_checks(_audit, lambda *_: results)
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
