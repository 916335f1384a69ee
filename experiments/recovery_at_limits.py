"""Check that a cluster of processes is within 1% of the optimum a minute after a hard fault.

    taskset -c 0-3 python -m experiments.recovery_at_limits DIRECTORY [FAULT ...] [--seed N]

The network has classes and a standby per slice. Each FAULT lasts for one cycle of 30 s. The third
cycle after it is checked, and the next fault follows. The exit status is 1 if a checked cycle is
too low, or if a promise other than throughput is violated. It also prints the nodes' memory.
"""

import argparse
import json
import sys
import threading
from dataclasses import replace
from pathlib import Path

import numpy as np
from tabulate import tabulate

from benchmarks.commands import run_geltrun
from benchmarks.fault_events import find_boundary_links
from experiments.large_cluster.drill import assign_regions
from experiments.large_cluster.machines import summarize_memory
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.ops.formats.scenario import read_scenario, write_scenario

CYCLE_S, WARM_UP_CYCLES, CYCLES_PER_FAULT = 30, 2, 4
FAULT_NAMES = ["flap", "pause", "double-load", "outage", "partition"]
FLAPPING_ROUTER_COUNT, FLAP_PERIOD_S, FLAP_DOWN_S = 4, 6, 3
MIN_RECOVERED_RATIO = 0.99


def list_faults(scenario: Scenario, name: str, cycle: int) -> list[Fault]:
    """The flapping routers are those of the sites that send the most."""
    topology, traffic = scenario.topology, scenario.traffic
    region = np.flatnonzero(assign_regions(topology) == 0)
    if name == "flap":
        site_gbps = np.bincount(traffic.source, traffic.rate_gbps[0], topology.site_count)
        routers = np.argsort(-site_gbps[topology.router_site])[:FLAPPING_ROUTER_COUNT].tolist()
        return [
            Fault(
                FaultKind.ROUTER_POWER_LOSS,
                router,
                cycle,
                cycle,
                offset_s=float(start_s),
                end_offset_s=float(start_s + FLAP_DOWN_S),
            )
            for index, router in enumerate(routers)
            for start_s in range(index, CYCLE_S - FLAP_DOWN_S, FLAP_PERIOD_S)
        ]
    kind, targets = {
        "pause": (FaultKind.ROUTER_PAUSE, region),
        "outage": (FaultKind.ROUTER_POWER_LOSS, region),
        "partition": (FaultKind.LINK_DOWN, find_boundary_links(topology, region)),
        "double-load": (None, []),
    }[name]
    return [Fault(kind, int(target), cycle, cycle + 1) for target in targets]


def build_scenario(scenario: Scenario, fault_names: dict[int, str], cycle_count: int) -> Scenario:
    rate_gbps = np.tile(scenario.traffic.rate_gbps[0], (cycle_count, 1))
    rate_gbps[[cycle for cycle, name in fault_names.items() if name == "double-load"]] *= 2
    faults = [list_faults(scenario, name, cycle) for cycle, name in fault_names.items()]
    return replace(
        scenario,
        traffic=replace(scenario.traffic, rate_gbps=rate_gbps, interval_s=float(CYCLE_S)),
        faults=tuple(fault for each in faults for fault in each),
        controllers_per_slice=2,
    )


def print_memory(run_directory: Path, is_finished: threading.Event) -> None:
    while not is_finished.wait(CYCLE_S):
        if summary := summarize_memory(run_directory):
            print("MiB:", summary, flush=True)


def check_report(report: dict, fault_names: dict[int, str]) -> bool:
    checked_cycles = [cycle + CYCLES_PER_FAULT - 1 for cycle in fault_names]
    rows = [
        {
            "cycle": each["cycle"],
            "event": "checked"
            if each["cycle"] in checked_cycles
            else fault_names.get(each["cycle"]),
            "of optimum": each["delivered_gbps"] / each["optimum_gbps"],
            "of central": each["delivered_gbps"] / each["central_gbps"],
            "worst link": each["max_utilization"],
        }
        for each in report["cycles"]
    ]
    print(tabulate(rows, "keys", floatfmt=".4f"))
    statuses = {name: verdict["status"] for name, verdict in report["promises"].items()}
    print(statuses)
    is_safe = all(status != "violated" for name, status in statuses.items() if name != "throughput")
    return is_safe and all(
        rows[each]["of optimum"] >= MIN_RECOVERED_RATIO for each in checked_cycles
    )


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path)
    parser.add_argument("faults", nargs="*", default=FAULT_NAMES[:3], help=", ".join(FAULT_NAMES))
    parser.add_argument("--preset", default="backbone")
    parser.add_argument("--routers", type=int)
    parser.add_argument("--seed", type=int, default=9801)
    arguments = parser.parse_args()
    if unknown_names := set(arguments.faults).difference(FAULT_NAMES):
        parser.error(f"faults has {sorted(unknown_names)}; expected any of {FAULT_NAMES}")
    generated, deployment, scenario, run = (
        arguments.directory / name for name in ("generated", "deployment", "scenario", "run")
    )
    if not deployment.exists():
        options = "--seed", arguments.seed, "--hold-peak", "--classes"
        options += ("--routers", arguments.routers) if arguments.routers else ()
        run_geltrun("generate", arguments.preset, generated, *options)
        run_geltrun("provision", generated, deployment)
    cycle_count = WARM_UP_CYCLES + CYCLES_PER_FAULT * len(arguments.faults)
    fault_cycles = range(WARM_UP_CYCLES, cycle_count, CYCLES_PER_FAULT)
    fault_names = dict(zip(fault_cycles, arguments.faults, strict=True))
    write_scenario(build_scenario(read_scenario(generated), fault_names, cycle_count), scenario)
    is_finished = threading.Event()
    threading.Thread(target=print_memory, args=(run, is_finished), daemon=True).start()
    run_geltrun(
        "run", scenario, "--deployment", deployment, "--cycle-seconds", CYCLE_S, "--output", run
    )
    is_finished.set()
    return int(not check_report(json.loads((run / "report.json").read_text()), fault_names))


if __name__ == "__main__":
    sys.exit(main())
