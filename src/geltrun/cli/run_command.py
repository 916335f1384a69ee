"""``geltrun run``: every node as a process on this machine."""

import argparse
import asyncio
import math
import os
from dataclasses import replace
from functools import partial

from geltrun.cli.argument_types import parse_count, parse_cycle_seconds
from geltrun.cli.cycle_line import print_cycle_line
from geltrun.cli.parser import Options
from geltrun.cli.report_text import print_report
from geltrun.cli.run_options import (
    add_integration_arguments,
    add_run_arguments,
    add_trace_argument,
    prepare_run,
)
from geltrun.drivers.ovs.pipeline import MAX_SEGMENT_DEPTH, check_network
from geltrun.lab.evaluation.report import evaluate_run
from geltrun.lab.packets.cluster import MIN_DEFAULT_CYCLE_S, run_packet_cluster
from geltrun.lab.packets.layout import LINK_NAME, compute_scale
from geltrun.lab.packets.system import check_requirements
from geltrun.lab.supervisor.local_run import run_local_cluster
from geltrun.model.errors import InputError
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
    Options(parser).add(
        "--data-plane",
        str,
        "ovs forwards real packets through Open vSwitch, and needs root",
        choices=["emulator", "ovs"],
        default="emulator",
    )
    Options(parser).add(
        "--packet-rate N",
        parse_count,
        "with ovs, the packets per second of the scenario's peak (default: 1,500 per router)",
    )


def run_command(arguments: argparse.Namespace) -> int:
    has_packets = arguments.data_plane == "ovs"
    if has_packets:
        check_requirements()
        arguments.gnmi_reads = True
        run = prepare_run(arguments, check_network, MAX_SEGMENT_DEPTH)
        run = replace(run, settings=replace(run.settings, has_packets=True))
        default_cycle_s = max(choose_cycle_seconds(run.scenario), MIN_DEFAULT_CYCLE_S)
    elif arguments.packet_rate:
        raise InputError("--packet-rate needs --data-plane ovs")
    else:
        run = prepare_run(arguments)
        default_cycle_s = choose_cycle_seconds(run.scenario)
    directory, network = run.run_directory, run.deployment.network
    cycle_s = arguments.cycle_seconds or default_cycle_s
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
    if has_packets:
        kbps_per_gbps = compute_scale(run.scenario, arguments.packet_rate)
        print(
            f"Switches and hosts are in {directory.root / LINK_NAME};"
            f" {kbps_per_gbps:g} kbit/s of packets represent 1 Gbps",
            flush=True,
        )
        run_packet_cluster(directory, run.scenario, kbps_per_gbps, on_cycle_end)
    else:
        asyncio.run(run_local_cluster(directory, on_cycle_end, instance_count))
    return print_report(evaluate_run(directory, arguments.trace), show_cycles=False)


def choose_cycle_seconds(scenario: Scenario) -> float:
    core_count = len(os.sched_getaffinity(0))
    return 2 + math.ceil(2 * CPU_S_PER_PAIR * len(scenario.traffic.source) / core_count) / 2
