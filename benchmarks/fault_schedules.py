"""Check the protocol's invariants under random fault schedules, or exhaustively in small cases."""

import argparse
import gc
import logging
import sys
import traceback
from collections import Counter
from collections.abc import Iterable, Sequence

import joblib
from tabulate import tabulate
from tqdm import tqdm

from benchmarks.simulated_run import provision_scenario
from checking.devices import add_devices
from checking.dynamic_shares import DynamicShareSchedule
from checking.exploration import (
    Bounds,
    Deviations,
    explore_executions,
    list_extensions,
)
from checking.fuzzing import FaultSchedule
from checking.inheritance import InheritanceSchedule, PlanInheritanceSchedule
from checking.invariants import InvariantError
from checking.loan_schedules import LoanSchedule
from checking.machine_faults import MachineSchedule
from checking.operator import MigrationSchedule, OperatorSchedule
from checking.policies import PolicySchedule
from checking.siblings import SiblingSchedule
from geltrun.lab.generator.presets import generate_scenario
from geltrun.model.deployment import Deployment
from geltrun.model.scenario import Scenario

DEVICE_SEED_INTERVAL = 5  # --mixed gives devices to the multiples of this
GC_THRESHOLD = 100_000  # allocations per collection; the default of 700 costs 6% of the CPU time

# Counts by name, and a description of each violation.
Outcome = tuple[Counter[str], list[str]]


def build_demo_network() -> tuple[Scenario, Deployment]:
    scenario = generate_scenario("small")
    return scenario, provision_scenario(scenario, worker_count=1)


def check_schedule(
    schedule_type: type[FaultSchedule],
    seed: int,
    network: tuple[Scenario, Deployment] | None,
    kinds: Sequence[str],
    is_verbose: bool,
    has_devices: bool = False,
) -> Outcome:
    logging.disable()
    gc.set_threshold(GC_THRESHOLD)
    schedule = schedule_type(seed, network, kinds)
    if has_devices:
        add_devices(schedule, seed)
    counts, violations = Counter(schedules=1), []
    try:
        counts[f"recovered in cycle {schedule.run()} after healing"] += 1
    except InvariantError as error:
        counts[f"violations: {error.invariant}"] += 1
        violations.append(f"seed {seed}: {error}")
    except Exception:  # noqa: BLE001 (a node's exception is a finding, and ends no other schedule)
        violations.append(f"seed {seed}: {traceback.format_exc(limit=-3)}")
    if is_verbose:
        print(schedule.cluster.format_history())
    counts["events checked"] = schedule.cluster.event_count
    counts.update({f"fault: {kind}": n for kind, n in schedule.environment.fault_count.items()})
    counts.update({f"checks: {name}": n for name, n in schedule.liveness.count_checks().items()})
    return counts, violations


def check_loan_schedule(seed: int, kinds: Sequence[str]) -> Outcome:
    logging.disable()
    schedule, violations = LoanSchedule(seed, kinds), []
    try:
        schedule.run()
    except InvariantError as error:
        violations.append("\n".join([f"seed {seed}: {error}", *schedule.notes]))
    return Counter(schedules=1), violations


def check_subtree(bounds: Bounds, deviations: Deviations) -> Outcome:
    logging.disable()
    try:
        executions = explore_executions(bounds, deviations)
        return Counter(f"executions with {len(faults)} faults" for faults in executions), []
    except InvariantError as error:
        return Counter(), [f"{error} {error.__notes__}"]


def print_outcomes(outcomes: Iterable[Outcome]) -> int:
    """Return the number of violations."""
    total = Counter(violations=0)
    for counts, violations in outcomes:
        total.update(counts, violations=len(violations))
        for violation in violations:
            print(violation, flush=True)
    print(tabulate(sorted(total.items()), ["quantity", "count"], "github", intfmt=","))
    return total["violations"]


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=101)
    parser.add_argument("--schedules", type=int, default=100_000, help="1 also prints every event")
    parser.add_argument("--real-planner", action="store_true", help="on the demo network")
    parser.add_argument("--operator", action="store_true", help="also drain, freeze and migrate")
    parser.add_argument("--migrations", action="store_true", help="--operator with short faults")
    parser.add_argument("--machines", action="store_true", help="only faults with deadlines")
    parser.add_argument("--shares", action="store_true", help="with dynamic shares and an operator")
    parser.add_argument("--loans", action="store_true", help="only shares, on sparse networks")
    parser.add_argument("--siblings", action="store_true", help="with several routers per site")
    parser.add_argument("--inheritance", action="store_true", help="the same, without controllers")
    parser.add_argument("--policies", action="store_true", help="migrate between random policies")
    parser.add_argument("--mixed", action="store_true", help="the six kinds in turn, by seed")
    parser.add_argument(
        "--devices", action="store_true", help="slow and failing, in every schedule"
    )
    parser.add_argument("--faults", nargs="+", default=(), metavar="KIND", help="draw only these")
    parser.add_argument("--exhaustive", type=int, nargs=3, metavar=("ROUTERS", "CYCLES", "FAULTS"))
    parser.add_argument(
        "--shard",
        type=int,
        nargs=2,
        default=(0, 1),
        metavar=("INDEX", "COUNT"),
        help="run only one of COUNT consecutive ranges of the seeds",
    )
    parser.add_argument("--workers", type=int, default=-1)
    arguments = parser.parse_args(argv)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.schedules)
    if arguments.exhaustive:
        bounds = Bounds(*arguments.exhaustive)
        jobs = [joblib.delayed(check_subtree)(bounds, first) for first in list_extensions(bounds)]
    elif arguments.loans:
        jobs = [joblib.delayed(check_loan_schedule)(seed, arguments.faults) for seed in seeds]
    else:
        types = [FaultSchedule, OperatorSchedule, DynamicShareSchedule]
        types += [MigrationSchedule, MachineSchedule, SiblingSchedule]
        if arguments.migrations:
            types = [MigrationSchedule]
        elif arguments.machines:
            types = [MachineSchedule]
        elif arguments.siblings:
            types = [SiblingSchedule]
        elif arguments.inheritance:
            types = [InheritanceSchedule, PlanInheritanceSchedule]
        elif arguments.policies:
            types = [PolicySchedule]
        elif not arguments.mixed:
            types = [types[2 if arguments.shares else arguments.operator]]
        network = build_demo_network() if arguments.real_planner else None
        jobs = [
            joblib.delayed(check_schedule)(
                types[seed % len(types)],
                seed,
                network,
                arguments.faults,
                arguments.schedules == 1,
                arguments.devices or (arguments.mixed and seed % DEVICE_SEED_INTERVAL == 0),
            )
            for seed in seeds
        ]
    index, shard_count = arguments.shard
    if not 0 <= index < shard_count:
        parser.error(f"the shard index is {index}; expected 0 to {shard_count - 1}")
    jobs = jobs[len(jobs) * index // shard_count : len(jobs) * (index + 1) // shard_count]
    outcomes = joblib.Parallel(arguments.workers if jobs[1:] else 1, return_as="generator")(jobs)
    if print_outcomes(tqdm(outcomes, total=len(jobs), delay=3, mininterval=10, leave=False)):
        sys.exit(1)


if __name__ == "__main__":
    main()
