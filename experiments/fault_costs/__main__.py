"""Measure the traffic that machine faults cost on a cluster of real processes.

    python -m experiments.fault_costs GELTRUN_EXECUTABLE SEED OUTPUT_DIRECTORY [--faults NAME ...]

It runs any release, and imports geltrun only to read event logs. The scenario is the peak matrix of
`geltrun generate PRESET`, held constant, in uncompressed cycles. With --two-hosts the
region's routers have their own supervisor and address, so their adjacencies use gRPC and hellos.
If a phase's `final %` is below 99, its loss continues into the next phase; run that fault alone.

Delivered traffic is measured twice: by replaying the trace, and by polling Router/GetState.
All faults take about 35 minutes. The exit status is 1 if a promise is violated.
"""

import argparse
import json
import os
import sys
from pathlib import Path

from experiments.fault_costs.recording import (
    run_cluster,
)
from experiments.fault_costs.replay import compute_optima
from experiments.fault_costs.schedule import (
    RECOVERY_WAITS_S,
    Network,
    build_fixture,
    build_schedule,
    configure_cluster,
)
from experiments.fault_costs.verdicts import (
    analyze_run,
)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("executable", help="path of the geltrun executable")
    parser.add_argument("seed", type=int)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument(
        "--faults",
        nargs="+",
        default=list(RECOVERY_WAITS_S),
        help=f"of {', '.join(RECOVERY_WAITS_S)}; NAME:S waits S seconds after the fault has ended",
    )
    parser.add_argument(
        "--cycle-seconds", type=int, default=60, help="also the duration of each outage"
    )
    parser.add_argument("--warm-up-seconds", type=int, default=20, help="before the first fault")
    parser.add_argument(
        "--timeline-step", type=float, default=0, help="print each event's stages in steps of S s"
    )
    parser.add_argument(
        "--profile", action="store_true", help="sample stacks for experiments.fault_costs.profile"
    )
    parser.add_argument(
        "--record-jobs", action="store_true", help="save the inputs of all solves, for a replay"
    )
    parser.add_argument(
        "--recovery-seconds", type=int, default=190, help="the longest wait after a fault has ended"
    )
    parser.add_argument("--preset", default="backbone", help="such as backbone or fleet")
    parser.add_argument(
        "--generate-options",
        default="",
        help="more options of `geltrun generate`, for a new fixture",
    )
    parser.add_argument(
        "--save-delay", type=float, default=0, help="seconds added to each save of a store"
    )
    parser.add_argument(
        "--busy-processes", type=int, default=0, help="busy loops on the cluster's cores"
    )
    parser.add_argument("--shares", choices=["dynamic", "static"], default="dynamic")
    parser.add_argument(
        "--standbys", action="store_true", help="add one standby controller per slice"
    )
    parser.add_argument(
        "--two-hosts", action="store_true", help="give the region its own supervisor and address"
    )
    parser.add_argument(
        "--poll-interval", type=float, default=5.0, help="seconds between GetState calls per router"
    )
    parser.add_argument(
        "--workers",
        type=int,
        default=min(8, len(os.sched_getaffinity(0))),
        help="analysis processes",
    )
    parser.add_argument("--first-port", type=int, default=21000)
    parser.add_argument(
        "--start-delay", type=int, default=20, help="seconds from configure to cycle 0"
    )
    parser.add_argument("--fixture-directory", type=Path, help="default: OUTPUT_DIRECTORY/fixture")
    parser.add_argument("--stage", choices=["all", "prepare", "run", "analyze"], default="all")
    options = parser.parse_args()
    if unknown := {fault.partition(":")[0] for fault in options.faults} - RECOVERY_WAITS_S.keys():
        parser.error(f"faults has {sorted(unknown)}; expected any of {list(RECOVERY_WAITS_S)}")
    options.output_directory = options.output_directory.resolve()
    options.fixture_directory = (
        options.fixture_directory or options.output_directory / "fixture"
    ).resolve()
    options.cluster_directory = options.output_directory / "cluster"
    if options.stage != "analyze" and options.cluster_directory.exists():
        parser.error(f"output_directory {options.output_directory} already contains a cluster")
    return options


def main() -> int:
    options = parse_options()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    os.environ.setdefault("XDG_STATE_HOME", str(options.output_directory / "state"))
    os.environ.setdefault("PYTHONPYCACHEPREFIX", str(options.fixture_directory / "bytecode"))
    os.environ.pop("PYTHONDONTWRITEBYTECODE", None)  # An installed package has its bytecode.
    if options.stage in ("all", "prepare"):
        build_fixture(options)
    network = Network(options.fixture_directory)
    schedule_path = options.output_directory / "schedule.json"
    if options.stage == "prepare":
        compute_optima(options, network, build_schedule(options, network)["phases"])
        return 0
    if options.stage != "analyze":
        schedule = build_schedule(options, network)
        schedule_path.write_text(json.dumps(schedule))
        print(
            f"running {schedule['cycle_count']} cycles of {options.cycle_seconds} s",
            file=sys.stderr,
            flush=True,
        )
        run_cluster(options, schedule, configure_cluster(options, network, schedule))
    if options.stage == "run":
        return 0
    if options.stage == "all":  # The analysis forks, which is unsafe beside the recorder's gRPC.
        os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:], "--stage", "analyze"])
    return analyze_run(options, network, json.loads(schedule_path.read_text()))


if __name__ == "__main__":
    sys.exit(main())
