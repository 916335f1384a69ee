"""``geltrun run``: every node as a process on this machine."""

import argparse
import asyncio
import math
import os
from functools import partial

from geltrun.cli.argument_types import parse_cycle_seconds
from geltrun.cli.cycle_line import print_cycle_line
from geltrun.cli.parser import Options
from geltrun.cli.report_text import print_report
from geltrun.cli.run_options import (
    add_integration_arguments,
    add_run_arguments,
    add_trace_argument,
    prepare_run,
)
from geltrun.lab.evaluation.report import evaluate_run
from geltrun.lab.supervisor.local_run import run_local_cluster
from geltrun.model.scenario import Scenario
from geltrun.router.native.loader import build_kernels

# CPU time that all nodes together may spend per pair and cycle, with slack.
CPU_S_PER_PAIR = 0.0105


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_run_arguments(parser)
    add_integration_arguments(parser)
    add_trace_argument(parser)
    Options(parser).add(
        "--cycle-seconds S",
        parse_cycle_seconds,
        "wall time of one cycle (default: from the network's size and the number of cores)",
    )


def run_command(arguments: argparse.Namespace) -> int:
    run = prepare_run(arguments)
    directory, network = run.run_directory, run.deployment.network
    cycle_s = arguments.cycle_seconds or choose_cycle_seconds(run.scenario)
    build_kernels()
    run.write_cluster_files(cycle_s)
    instance_count = run.scenario.controllers_per_slice
    print(
        f"Starting {network.topology.router_count} routers,"
        f" {instance_count * network.slice_count} controllers and"
        f" {network.slice_count} replayers for {run.cycle_count} cycles of {cycle_s:g} s",
        flush=True,
    )
    on_cycle_end = partial(print_cycle_line, directory, run.scenario, network)
    asyncio.run(run_local_cluster(directory, on_cycle_end, instance_count))
    return print_report(evaluate_run(directory, arguments.trace), show_cycles=False)


def choose_cycle_seconds(scenario: Scenario) -> float:
    core_count = len(os.sched_getaffinity(0))
    return 2 + math.ceil(2 * CPU_S_PER_PAIR * len(scenario.traffic.source) / core_count) / 2
