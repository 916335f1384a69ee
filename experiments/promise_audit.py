"""Checks the promises against what clients of a running cluster see. See journal/promise-audit.md.

    python -m experiments.promise_audit --run OUTPUT_DIRECTORY --seed 101
    python -m experiments.promise_audit --observe CLUSTER_DIRECTORY --seconds 120

The exit status is 1 if a check fails. ``geltrun verify`` reports each restored router store as one
durability violation, so compare its count with that of ``router restore_store``.
"""

import argparse
import asyncio
import itertools
import pickle
import random
import signal
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
from tabulate import tabulate

from experiments.promises import checks, command_checks, policy_checks, recovery_checks
from experiments.promises.analysis import Audit
from experiments.promises.commands import GELTRUN, Operator
from experiments.promises.faults import NODE_FAULTS, FaultInjector
from experiments.promises.recording import Record, poll_cluster
from experiments.promises.workload import add_workload_arguments, build_scenario, write_workload
from geltrun.storage.deployment import read_network
from geltrun.storage.run_directory import RunDirectory

RECORD_NAME = "audit.pickle"
FAULTY_SLICES = (0, 1, 2)
FIRST_FAULT_CYCLE = 3
RECOVERY_CYCLES = 7
CHECKS = checks.CHECKS + command_checks.CHECKS + recovery_checks.CHECKS + policy_checks.CHECKS


async def observe_cluster(directory, record, arguments):
    """Poll until the last cycle, ``arguments.seconds`` or SIGTERM."""
    manifest, network = directory.read_manifest(), read_network(directory.deployment_directory)
    remaining_s = manifest.settings.get_cycle_start(manifest.cycle_count) - time.time()
    interval_s = max(0.1, network.topology.router_count / arguments.polls_per_second)
    task = asyncio.create_task(poll_cluster(directory, network, record, interval_s))
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    with suppress(TimeoutError, asyncio.CancelledError):
        await asyncio.wait_for(task, arguments.seconds or remaining_s - interval_s)


async def exercise_cluster(directory, supervisor, record, arguments):
    settings, generator = directory.read_manifest().settings, random.Random(arguments.seed)
    network = read_network(directory.deployment_directory)
    injector = FaultInjector(directory, network, record, supervisor.pid, generator)
    faults = itertools.cycle(generator.sample(NODE_FAULTS, len(NODE_FAULTS)))
    end_s = settings.get_cycle_start(arguments.cycles - RECOVERY_CYCLES)
    async with asyncio.TaskGroup() as group:
        observer = group.create_task(observe_cluster(directory, record, arguments))
        await asyncio.sleep(settings.get_cycle_start(FIRST_FAULT_CYCLE - 1) - time.time())
        on_drain = partial(injector.wipe_link_ends, FAULTY_SLICES)
        client = Operator(directory, record).send_commands(
            FAULTY_SLICES, generator, arguments.run / "shifted-deployment", on_drain
        )
        tasks = [observer, group.create_task(client)]
        await asyncio.sleep(1.5 * settings.cycle_s)
        for index in FAULTY_SLICES:
            injection = injector.inject_faults(index, faults, end_s)
            tasks.append(group.create_task(injection))
        while not observer.done() and supervisor.poll() is None:
            await asyncio.sleep(0.1)
        for task in tasks:
            task.cancel()


async def operate_cluster(directory, record, arguments):
    """Observe a cluster, and with ``arguments.operate`` drain links and freeze those slices."""
    tasks = []
    if arguments.operate:
        client = Operator(directory, record).send_commands(
            arguments.operate, random.Random(arguments.seed), arguments.migrate_to
        )
        tasks.append(asyncio.create_task(client))
    await observe_cluster(directory, record, arguments)


def run_cluster(directory, record, arguments):
    scenario_directory = arguments.run / "scenario"
    arguments.run.mkdir(parents=True)
    scenario = build_scenario(
        arguments.seed, arguments.cycles, arguments.cycle_seconds, arguments.routers
    )
    scenario = replace(scenario, controllers_per_slice=arguments.controllers)
    write_workload(scenario, arguments.run, has_policy=arguments.policy)
    command = [*GELTRUN, "run", scenario_directory, "--output", directory.root]
    command += ["--cycle-seconds", str(arguments.cycle_seconds), "--shares", "dynamic"]
    command += ["--deployment", arguments.run / "deployment"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as supervisor:
        try:
            while not directory.process_list_path.exists() and supervisor.poll() is None:
                time.sleep(0.1)
            asyncio.run(exercise_cluster(directory, supervisor, record, arguments))
            print(f"geltrun run exited with status {supervisor.wait()}")
        finally:
            supervisor.kill()


def print_recoveries(audit):
    """Print one row per drill. The loss is sampled each second, against that second's optimum."""
    recoveries, rows = list(recovery_checks.list_recoveries(audit)), []
    for name, _, start_s, end_s, _ in audit.record.drills:
        delays_s = [each[2:] for each in recoveries if start_s < each.start_s < end_s]
        compute_fraction = partial(recovery_checks.compute_delivered_fraction, audit)
        loss = 1 - np.minimum(list(map(compute_fraction, np.arange(start_s, end_s))), 1)
        max_delays_s = np.max(delays_s, axis=0) if delays_s else [None] * 3
        cycle_loss = f"{loss.sum() / audit.settings.cycle_s:.3%}"
        rows.append([name, len(delays_s), *max_delays_s, (loss > 0.01).sum(), cycle_loss])
    headers = ["Drill", "Restarts", "Slowest to admit, s", "To a plan, s", "To its shares, s"]
    headers += ["Below 99%, s", "Loss, of a cycle"]
    if rows:
        print(tabulate(rows, headers, "github", floatfmt=".1f"), end="\n\n")


def print_checks(audit, map_checks=map):
    """Print one row per check, and return the number of violations."""
    record, violation_count = audit.record, 0
    restart_kinds = Counter(
        str(after.reply.status.kind)
        for _, before, after in audit.list_transitions()
        if before.reply.status.boot_nonce != after.reply.status.boot_nonce
    )
    print("Routers per slice:", np.bincount(audit.router_slice))
    print("Replies:", dict(Counter(str(state.status.kind) for *_, state in audit.list_states())))
    print("Router restarts, by first state:", dict(restart_kinds))
    print("Faults:", dict(Counter(f"{each.target.role} {each.name}" for each in record.faults)))
    print("Commands:", dict(Counter(c.name + " failed" * bool(c.error) for c in record.commands)))
    revocation_times_s = np.array(recovery_checks.list_revocation_times(audit))
    print("Loan revocations at, s:", (revocation_times_s - audit.settings.epoch_s).round(1))
    for fault, delay_s in recovery_checks.list_takeovers(audit):
        print(f"Takeover after {fault.name} of {fault.target}: {delay_s:.1f} s")
    print("\n| Promise | Cases | Violations | In cycles | First |\n" + "| --- " * 5 + "|")
    for row, count in map_checks(partial(run_check, audit), CHECKS):
        print(row, flush=True)
        violation_count += count
    return violation_count


def run_check(audit, check):
    """Return the row of ``check`` in the table, and its number of violations."""
    case_count, violations, first = 0, [], ""
    for is_held, time_s, description in check(audit):
        case_count += 1
        if not is_held:
            violations.append((time_s, description))
    cycles = sorted({audit.settings.get_cycle(time_s) for time_s, _ in violations})
    if violations:
        time_s, description = min(violations)
        first = f"{time_s - audit.settings.epoch_s:.1f} s: {description}"
    cells = check.__doc__, case_count, len(violations), cycles or "", first
    return f"| {' | '.join(map(str, cells))} |", len(violations)


def save_record(directory, record):
    (directory.root / RECORD_NAME).write_bytes(pickle.dumps(record))


def check_record(directory, record, has_logs=True):
    """Print the checks, with ``has_logs`` also ``geltrun verify``. Return the exit status."""
    audit = Audit(directory, record)
    if not audit.list_states():
        sys.exit(f"no router of {directory.root} responded")
    print_recoveries(audit)
    has_failed = print_checks(audit) > 0
    if has_logs:
        print("\ngeltrun verify:", flush=True)
        has_failed |= subprocess.run([*GELTRUN, "verify", directory.root]).returncode != 0
    return int(has_failed)


def main(argv=None):
    parser = argparse.ArgumentParser(description=__doc__)
    add_mode = parser.add_mutually_exclusive_group(required=True).add_argument
    add_mode("--run", type=Path, help="start a cluster in this new directory and inject faults")
    add_mode("--observe", type=Path, help="only record and check this running cluster")
    add_mode("--check", type=Path, help="check the record that you saved in this cluster directory")
    parser.add_argument("--seconds", type=float, help="to observe (default: until the last cycle)")
    parser.add_argument("--operate", type=int, nargs="+", help="drain links, freeze these slices")
    parser.add_argument("--migrate-to", type=Path, help="with --operate: a second deployment")
    parser.add_argument("--polls-per-second", type=float, default=200, help="over all routers")
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--controllers", type=int, default=1, help="instances per slice")
    parser.add_argument("--cycles", type=int, default=32)
    parser.add_argument("--cycle-seconds", type=float, default=10.0)
    add_workload_arguments(parser)
    arguments = parser.parse_args(argv)
    directory = RunDirectory(arguments.observe or arguments.check or arguments.run / "cluster")
    record, record_path = Record(is_passive=not arguments.run), directory.root / RECORD_NAME
    if arguments.check:
        record = pickle.loads(record_path.read_bytes())
    else:
        if arguments.run:
            run_cluster(directory, record, arguments)
        else:
            asyncio.run(operate_cluster(directory, record, arguments))
        save_record(directory, record)
    return check_record(directory, record, has_logs=bool(arguments.run))


if __name__ == "__main__":
    sys.exit(main())
