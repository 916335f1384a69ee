"""Dynamic against static shares: in outages, beside a faulty slice, and under fast traffic.

Each case is simulated with both kinds of shares, on the same traffic and router faults.
"""

import argparse
import itertools
import sys
import tempfile
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from unittest import mock

import numpy as np
from joblib import Parallel, delayed
from tabulate import tabulate

from benchmarks.designs import Design
from benchmarks.logged_policies import compute_admitted_rates
from benchmarks.workloads import build_workload, get_provisioning_workload
from checking.relay_bugs import RELAY_BUGS
from geltrun.lab.evaluation.report import EvaluationOptions, compute_report
from geltrun.lab.simulation.share_network import ShareNetwork
from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.events import GrantsChanged
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.model.shares import Envelope, ShareMode
from geltrun.storage.deployment import read_network
from geltrun.storage.event_log import read_events

FAULTY_SLICE = 0
OFFSET_S = 140.0
OUTAGE_CYCLES = 12
ROW_S = 10.0
PERIODS_S = 10, 20, 30, 40, 60, 90, 150, 300, 900, 3600

ChangeScenario = Callable[[Scenario, IntArray], Scenario]  # with each site's slice


@dataclass(frozen=True)
class Case:
    name: str
    cycle_count: int
    change_scenario: ChangeScenario = lambda scenario, _: scenario
    static_name: str = ""  # of the cases that have the same static run
    relay_bug: str = ""
    flooded_rank: int | None = None


@dataclass
class Outcome:
    cycle_gbps: FloatArray
    slice_gbps: FloatArray  # [slice], admitted
    flooded_gbps: FloatArray  # likewise, toward the flooded site
    max_utilization: float
    policer_drop_gbps: float
    resumed_s: float  # from the end of an outage until every router has all grants


def rank_sites(scenario: Scenario, end: IntArray) -> IntArray:
    return np.argsort(-np.bincount(end, scenario.traffic.rate_gbps[0]), kind="stable")


def find_flooded_site(scenario: Scenario, rank: int) -> int:
    """A network with fewer sites than ``rank`` has its last one flooded."""
    return int(rank_sites(scenario, scenario.traffic.target).take(rank, mode="clip"))


def add_outage(is_total: bool, has_reboots: bool, scenario: Scenario, site_slice: IntArray):
    """The reboots are of the busiest site, of a slice, of a site for a cycle, and of all sites."""
    slices = range(scenario.slice_count) if is_total else [FAULTY_SLICE]
    faults = [Fault(FaultKind.SHARE_OUTAGE, index, 1, 1 + OUTAGE_CYCLES) for index in slices]
    sites = rank_sites(scenario, scenario.traffic.source)
    reboots = {3: sites[:1], 5: sites[site_slice[sites] == 1], 7: sites[1:2], 10: sites}
    faults += [
        Fault(FaultKind.ROUTER_POWER_LOSS, site, cycle, cycle + 1 if cycle == 7 else None)
        for cycle, group in reboots.items()
        for site in group.tolist() * has_reboots
    ]
    return replace(scenario, faults=tuple(replace(each, offset_s=OFFSET_S) for each in faults))


def add_rogue(scenario: Scenario, _: IntArray) -> Scenario:
    return replace(scenario, faults=(Fault(FaultKind.SHARE_ROGUE, FAULTY_SLICE, 1),))


def add_flood(rank: int | None, scenario: Scenario, site_slice: IntArray) -> Scenario:
    """From cycle 1, the slice offers 100 times its traffic: to one site, or to all."""
    traffic, rate_gbps = scenario.traffic, scenario.traffic.rate_gbps.copy()
    is_flood = site_slice[traffic.source] == FAULTY_SLICE
    if rank is not None:
        is_flood &= traffic.target == find_flooded_site(scenario, rank)
    rate_gbps[1:, is_flood] *= 100
    return replace(scenario, traffic=replace(traffic, rate_gbps=rate_gbps))


def add_periods(is_burst: bool, period_s: int, scenario: Scenario, site_slice: IntArray):
    """Half of the slices burst for one row after each period, or both halves alternate."""
    traffic, rows_per_cycle = scenario.traffic, round(scenario.cycle_s / ROW_S)
    time_s = ROW_S * np.arange(scenario.cycle_count * rows_per_cycle)[:, None]
    is_even = site_slice[traffic.source] % 2 == 0
    factor = np.where((time_s // period_s % 2 == 0) == is_even, 1.9, 0.1)
    if is_burst:
        factor = np.where(is_even, np.where(time_s % (period_s + ROW_S) == 0, 4.0, 0.2), 1.0)
    traffic = replace(traffic, rate_gbps=factor * traffic.rate_gbps[0], interval_s=ROW_S)
    return replace(scenario, traffic=traffic, rows_per_cycle=rows_per_cycle)


def list_cases(table: str) -> Iterator[Case]:
    if table == "outage":
        for is_total, has_reboots in itertools.product([False, True], repeat=2):
            reboots = "with reboots" if has_reboots else "no reboot"
            name = f"{'all slices' if is_total else 'one slice'}, {reboots}"
            yield Case(name, OUTAGE_CYCLES + 2, partial(add_outage, is_total, has_reboots), reboots)
    elif table == "isolation":
        yield Case("claims everything", 3, add_rogue, "intact")
        yield Case("offers 100 times its traffic", 3, partial(add_flood, None))
        for rank in 0, 5:
            yield Case(f"floods the site of rank {rank}", 3, partial(add_flood, rank), "", "", rank)
        yield from (Case(f"relay {b}", 3, static_name="intact", relay_bug=b) for b in RELAY_BUGS)
    else:
        for is_burst, period_s in itertools.product([False, True], PERIODS_S):
            name = f"{'bursts after' if is_burst else 'swaps every'} {period_s} s"
            yield Case(name, max(4, period_s // 140), partial(add_periods, is_burst, period_s))


def simulate_case(workload: str, seed: int, case: Case, design: Design, path: Path) -> Outcome:
    def send_messages(network: ShareNetwork, envelopes: list[Envelope]) -> None:
        is_faulty = envelopes and site_slice[envelopes[0][1].sender] == FAULTY_SLICE
        if is_faulty and case.relay_bug and network.scheduler.now_s > scenario.cycle_s:
            envelopes = RELAY_BUGS[case.relay_bug](envelopes)
        send_intact(network, envelopes)

    site_slice, send_intact = read_network(path).router_slice, ShareNetwork.send_messages
    scenario = build_workload(workload, seed, case.cycle_count, site_slice)
    scenario = case.change_scenario(scenario, site_slice)
    options = EvaluationOptions(breakdown_cycle_count=0, worker_count=1)
    with (
        mock.patch.object(ShareNetwork, "send_messages", send_messages),
        replace(design, worker_count=1).simulate_scenario(scenario, path) as directory,
    ):
        report = compute_report(directory, write_trace=False, options=options)
        admitted_gbps = compute_admitted_rates(scenario, directory, scenario.cycle_s)
        paths = [directory.get_event_log_path(f"router-{i}") for i in range(len(site_slice))]
        last_grants = [e for each in paths for e in list(read_events(each, [GrantsChanged]))[-1:]]
    granted_at_s = max([0.0, *(np.inf if e.ungranted_arc_count else e.time_s for e in last_grants)])
    traffic, pair_slice = scenario.traffic, site_slice[scenario.traffic.source]
    is_flooded = traffic.target == find_flooded_site(scenario, case.flooded_rank or 0)
    print(workload, seed, case.name, design.share_mode, sep=" | ", file=sys.stderr)
    return Outcome(
        np.array([cycle.delivered_gbps for cycle in report.cycles]),
        np.bincount(pair_slice, admitted_gbps),
        np.bincount(pair_slice, admitted_gbps * is_flooded),
        report.max_utilization,
        max(cycle.healthy_policer_drop_gbps for cycle in report.cycles),
        granted_at_s - (1 + OUTAGE_CYCLES) * scenario.cycle_s - OFFSET_S,
    )


def compare_outcomes(table: str, case: Case, dynamic: Outcome, static: Outcome) -> dict[str, str]:
    def format_worst(name: str, omitted: Sequence[int] = ()) -> str:
        ratio = (getattr(dynamic, name) + 1e-9) / (getattr(static, name) + 1e-9)
        return f"{np.delete(ratio, omitted).min():.1%}"

    row = {"of static": f"{dynamic.cycle_gbps.sum() / static.cycle_gbps.sum():.1%}"}
    if table == "isolation":
        row["worst other slice"] = format_worst("slice_gbps", [FAULTY_SLICE])
        if case.flooded_rank is not None:
            row["toward the site"] = format_worst("flooded_gbps", [FAULTY_SLICE])
    else:
        row["worst cycle"] = format_worst("cycle_gbps")
    if table == "outage":
        row["grants resume s"] = f"{dynamic.resumed_s:.0f}"
    row["worst link"] = f"{dynamic.max_utilization:.1%}"
    return row | {"policed Gbps": f"{dynamic.policer_drop_gbps:.2g}"}


def measure_table(table: str, arguments: argparse.Namespace, root: Path) -> list[dict]:
    design, runs, rows = Design.from_arguments(arguments), {}, []
    for workload, seed in itertools.product(arguments.workloads, arguments.seeds):
        path = root / f"{get_provisioning_workload(workload)}-{seed}"
        design.provision_scenario(build_workload(get_provisioning_workload(workload), seed), path)
        for case in (each for each in list_cases(table) if arguments.cases in each.name):
            names = {ShareMode.DYNAMIC: case.name, ShareMode.STATIC: case.static_name or case.name}
            keys = [(workload, seed, mode, name) for mode, name in names.items()]
            rows.append(({"workload": workload, "seed": seed, table: case.name}, case, keys))
            for key in keys:
                runs[key] = workload, seed, case, replace(design, share_mode=key[2]), path
    results = Parallel(arguments.jobs, batch_size=1)(
        delayed(simulate_case)(*r) for r in runs.values()
    )
    outcomes = dict(zip(runs, results, strict=True))
    return [
        row | compare_outcomes(table, case, *map(outcomes.get, keys)) for row, case, keys in rows
    ]


def main(argv: Sequence[str] | None = None) -> None:
    parser, tables = (
        argparse.ArgumentParser(description=__doc__),
        ["outage", "isolation", "traffic"],
    )
    parser.add_argument("workloads", nargs="*", default=["demo"])
    parser.add_argument("--tables", nargs="+", choices=tables, default=tables)
    parser.add_argument("--cases", default="", help="only those whose name contains this")
    parser.add_argument("--seeds", type=int, nargs="+", default=[101])
    Design.add_arguments(parser)
    arguments = parser.parse_args(argv)
    with tempfile.TemporaryDirectory(prefix="geltrun-benchmark-") as root:
        for table in arguments.tables:
            rows = measure_table(table, arguments, arguments.deployments or Path(root))
            print(tabulate(rows, "keys", "github", disable_numparse=True), end="\n\n", flush=True)


if __name__ == "__main__":
    main()
