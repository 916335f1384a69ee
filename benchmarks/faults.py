"""Isolation, fallback, recovery and link failures at the backbone's peak, on the virtual clock."""

import argparse
import math
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import replace
from functools import cached_property, partial
from pathlib import Path

import numpy as np
from tabulate import tabulate

from benchmarks.fault_events import find_nearest_routers
from benchmarks.simulated_run import (
    provision_scenario,
    simulate_and_evaluate,
    simulate_in_directory,
)
from benchmarks.workloads import CUT_OFFSET_S, WORKLOADS, build_workload
from geltrun.lab.evaluation.report import EvaluationOptions, compute_report
from geltrun.lab.evaluation.schema import Report
from geltrun.lab.simulation.environment import Environment, Machine
from geltrun.lab.verification.verdict import PromiseStatus
from geltrun.model.events import ForwardingChanged, PlanAccepted
from geltrun.model.ingress import split_demands
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.model.settings import LEASE_CYCLES
from geltrun.storage.event_log import read_events

CYCLE_COUNT = 12
MAX_REBOOTED_SITE_COUNT = 100  # the flooding of 180 takes over ten minutes to simulate
Row = dict[str, object]


class UnreachableRouterEnvironment(Environment):
    """From cycle 1 on, no control message reaches or leaves the given routers."""

    def __init__(self, unreachable_sites: Collection[int]) -> None:
        self._unreachable_nodes = {NodeId(Role.ROUTER, site) for site in unreachable_sites}
        self._read_count = 0

    def draw_read_delay(self, node: NodeId) -> float:
        self._read_count += 1
        return 0.0

    def draw_message_delays(self, sender: Machine, receiver: Machine) -> tuple[float, ...]:
        is_unreachable = self._unreachable_nodes & {sender.node, receiver.node}
        return () if is_unreachable and self._read_count > 1 else (0.0,)


class FaultBenchmark:
    def __init__(self, workload: str, seed: int, worker_count: int | None) -> None:
        self._scenario = build_workload(workload, seed, CYCLE_COUNT)
        self._deployment = provision_scenario(self._scenario, worker_count)
        self._network = self._deployment.network
        self._options = EvaluationOptions(
            has_baselines=False, breakdown_cycle_count=0, worker_count=worker_count
        )

    def measure_isolation(self) -> Iterator[Row]:
        """One controller is faulty for longer than a lease, and then returns."""
        faults = {
            "killed": Fault(FaultKind.CONTROLLER_KILL, 0, 1, 7),
            "paused": Fault(FaultKind.CONTROLLER_PAUSE, 1, 1, 7),
            "cut off": Fault(FaultKind.CONTROLLER_PARTITION, 2, 1, 7),
            "rogue, gross": Fault(FaultKind.CONTROLLER_ROGUE, 0, 1, 7),
            "rogue, creeping": Fault(FaultKind.CONTROLLER_ROGUE, 1, 1, 7, is_creeping=True),
        }
        for name, fault in faults.items():
            report = self._simulate_faults([fault], cycle_count=8, with_reference=True)
            yield {
                "controller": name,
                "isolation": report.promises["isolation"].detail,
                "rogue Gbps policed": round(max(c.rogue_policer_drop_gbps for c in report.cycles)),
                "others' Gbps dropped": max(
                    c.rogue_damage_gbps + c.healthy_policer_drop_gbps for c in report.cycles
                ),
            } | summarize_safety(report)

    def measure_fallback(self) -> Iterator[Row]:
        """During each outage, a router restarts and a member of the busiest bundle fails."""
        all_slices = range(self._network.slice_count)
        for length, slices in [*((n, [n % len(all_slices)]) for n in range(1, 7)), (6, all_slices)]:
            return_cycle = 1 + length
            site = self._network.find_slice_routers(slices[0])[0]
            faults = [
                *(Fault(FaultKind.CONTROLLER_KILL, index, 1, return_cycle) for index in slices),
                Fault(FaultKind.ROUTER_RESTART, site, min(length, 3)),
                Fault(FaultKind.LINK_DOWN, self._list_busy_bundles()[0][0], length, return_cycle),
            ]
            report = self._simulate_faults(faults, return_cycle + 1)
            ratio = self._compare_throughput(report)
            yield {
                "controllers down": len(slices),
                "cycles": length,
                "worst cycle / no fault": f"{min(ratio):.2%}",
                "first cycle back / no fault": f"{ratio[return_cycle]:.2%}",
                "fallback": report.promises["fallback"].detail,
            } | summarize_safety(report)

    def measure_controller_restarts(self) -> Iterator[Row]:
        """Every controller returns from an outage, and cannot reach one of its routers."""
        slices = range(self._network.slice_count)
        sites = [self._network.find_slice_routers(index)[-1] for index in slices]
        for length in 0, 1, LEASE_CYCLES + 1:
            faults = [Fault(FaultKind.CONTROLLER_KILL, index, 1, 1 + length) for index in slices]
            report = simulate_and_evaluate(
                replace(self._scenario, faults=tuple(faults) if length else ()),
                self._deployment,
                self._options,
                cycle_count=2 * LEASE_CYCLES,
                create_environment=lambda _: UnreachableRouterEnvironment(sites),
            )
            yield {
                "cycles down": length,
                "start to first plan s": report.controller_start_latency_s.max,
                "cycles / no fault": " ".join(f"{r:.2%}" for r in self._compare_throughput(report)),
            } | summarize_safety(report)

    def measure_recovery(self) -> Iterator[Row]:
        """Combined faults, in mid-cycle. The other faults of a case last to the end of the run."""

        def build_faults(kind: FaultKind, targets: Iterable[int], *cycles: int) -> list[Fault]:
            return [Fault(kind, int(each), *cycles, offset_s=CUT_OFFSET_S) for each in targets]

        topology, site_slice = self._network.topology, self._network.router_slice
        demands = split_demands(self._scenario.traffic.get_demands(0), topology)
        small, *others, large = np.argsort(np.bincount(demands.source, demands.rate_gbps))
        peers = set(self._network.find_slice_routers(site_slice[small])) - {small}
        neighbour = topology.arc_head[topology.find_outgoing_arcs(large)[0]]
        machine = find_nearest_routers(
            topology, topology.router_site[large], max(topology.site_count // 30, 1)
        )
        lose_power = partial(build_faults, FaultKind.ROUTER_POWER_LOSS)
        down = lose_power([small], 1, CYCLE_COUNT)
        steps = [replace(f, step_s=20.0) for f in build_faults(FaultKind.CLOCK_STEP, machine, 1)]
        kills, pauses, partitions = (
            build_faults(FaultKind(f"controller_{name}"), range(self._network.slice_count), 1)
            for name in ("kill", "pause", "partition")
        )
        cut = build_faults(FaultKind.LINK_DOWN, self._list_busy_bundles()[0], 2)
        cases = {  # the instances per slice, the earlier faults, and the measured faults
            "a router is down, and its slice reboots": (1, down, lose_power(peers, 2)),
            "a router is down, and all others reboot": (1, down, lose_power([*others, large], 2)),
            "the controllers and a neighbour are down, and a router reboots": (
                1,
                kills + lose_power([neighbour], 1, CYCLE_COUNT),
                lose_power([large], 2),
            ),
            "a machine's clock steps by 20 s": (1, [], steps),
            "it reboots with that clock": (1, steps, lose_power(machine, 2)),
            "every active controller is killed": (2, [], kills),
            "every active controller is paused": (2, [], pauses),
            "every active controller is cut off": (2, [], partitions),
            "they were killed, and the busiest bundle fails": (2, kills, cut),
        }
        if topology.router_count > MAX_REBOOTED_SITE_COUNT:
            del cases["a router is down, and all others reboot"]
        for name, (instance_count, earlier_faults, faults) in cases.items():
            scenario = replace(
                self._scenario,
                faults=(*earlier_faults, *faults),
                controllers_per_slice=instance_count,
            )
            yield {"case": name} | self._measure_last_fault(scenario)

    def _measure_last_fault(self, scenario: Scenario) -> Row:
        cycle, options = scenario.faults[-1].start_cycle, replace(self._options, has_baselines=True)
        start_s = cycle * scenario.cycle_s + CUT_OFFSET_S
        with simulate_in_directory(
            scenario, self._deployment, options.worker_count, cycle + 1
        ) as directory:
            report = compute_report(directory, write_trace=False, options=options)
            sites = range(self._network.topology.router_count)
            paths = [directory.get_event_log_path(NodeId(Role.ROUTER, site)) for site in sites]
            admitted_s, fenced_s = np.max([find_recovery_times(p, start_s) for p in paths], axis=0)
        event, summary = report.network_events[-1], report.cycles[cycle]
        cycle_gigabits = summary.optimum_gbps * scenario.cycle_s
        return {
            "all admit after s": admitted_s - start_s,
            "takeover s": fenced_s - start_s,
            "s to 99%": event.near_optimum_s,
            "loss, of a cycle": f"{event.avoidable_gigabits / cycle_gigabits:.3%}",
            "cycle / optimum": f"{summary.delivered_gbps / summary.optimum_gbps:.2%}",
        } | summarize_safety(report)

    def measure_safe_plans(self) -> Iterator[Row]:
        report = self._simulate_faults(self._list_controller_kills(0), CYCLE_COUNT)
        worst = min(cycle.delivered_gbps / cycle.offered_gbps for cycle in report.cycles)
        yield {
            "safe plans, of offered": f"{report.throughput_vs_offered:.2%}",
            "worst cycle": f"{worst:.2%}",
            "with controllers": f"{self._fault_free_report.throughput_vs_offered:.2%}",
        } | summarize_safety(report)

    def measure_link_failures(self) -> Iterator[Row]:
        """Three busy bundles fail in turn, each for one cycle, within the last plans' lease."""
        bundles = self._list_busy_bundles()[: LEASE_CYCLES - 1]
        capacity_gbps = self._network.topology.link_capacity_gbps
        for name, member_count in ("one member", 1), ("whole bundle", None):
            faults = [
                Fault(FaultKind.LINK_DOWN, link, cycle, cycle + 1)
                for cycle, links in enumerate(bundles, start=1)
                for link in links[:member_count]
            ]
            for kills in [], self._list_controller_kills(1):
                report = self._simulate_faults([*kills, *faults], LEASE_CYCLES)
                intact_cycles = self._simulate_faults(kills, LEASE_CYCLES).cycles
                for failure in report.link_failures:
                    intact, failed = intact_cycles[failure.cycle], report.cycles[failure.cycle]
                    lost_gbps = intact.delivered_gbps - failed.delivered_gbps
                    yield {
                        "failure": f"{name}, {capacity_gbps[failure.links].sum():,.0f} Gbps",
                        "controllers": "down" if kills else "up",
                        "repair s": failure.repair_s,
                        "last acknowledgment s": failure.last_acknowledgment_s,
                        "Gb dropped": round(failure.dropped_gigabits),
                        "Gb lost in the cycle": round(
                            lost_gbps * self._scenario.traffic.interval_s
                        ),
                        "of the cycle": f"{lost_gbps / intact.delivered_gbps:.3%}",
                    } | summarize_safety(report)

    @cached_property
    def _fault_free_report(self) -> Report:
        return self._simulate_faults([], CYCLE_COUNT)

    def _simulate_faults(
        self, faults: Iterable[Fault], cycle_count: int, with_reference: bool = False
    ) -> Report:
        scenario = replace(self._scenario, faults=tuple(faults))
        return simulate_and_evaluate(
            scenario, self._deployment, self._options, cycle_count, with_reference
        )

    def _compare_throughput(self, report: Report) -> list[float]:
        expected = self._fault_free_report.cycles
        return [c.delivered_gbps / expected[c.cycle].delivered_gbps for c in report.cycles]

    def _list_controller_kills(self, start_cycle: int) -> list[Fault]:
        slices = range(self._network.slice_count)
        return [Fault(FaultKind.CONTROLLER_KILL, index, start_cycle) for index in slices]

    def _list_busy_bundles(self) -> list[list[int]]:
        """Return each bundle's links, in descending order of the bundle's peak load."""
        topology = self._network.topology
        load_gbps = self._fault_free_report.link_peak_utilization * topology.link_capacity_gbps
        bundles = np.argsort(-np.bincount(topology.link_bundle, load_gbps))
        return [np.flatnonzero(topology.link_bundle == bundle).tolist() for bundle in bundles]


def find_recovery_times(log_path: Path, start_s: float) -> tuple[float, float]:
    """Return since when a router admits traffic, and has plans of its last controller instance."""
    admitted_s, planned_s, election_id = start_s, start_s, 0
    for event in read_events(log_path, [ForwardingChanged, PlanAccepted]):
        time_s = max(event.time_s, start_s)
        if isinstance(event, ForwardingChanged):
            is_admitting = event.policies.rate_limit_gbps.any()
            admitted_s = min(admitted_s, time_s) if is_admitting else math.inf
        elif isinstance(event, PlanAccepted) and event.election_id != election_id:
            planned_s, election_id = time_s, event.election_id
    return admitted_s, planned_s


def summarize_safety(*reports: Report) -> Row:
    violations = [
        f"{name}: {verdict.detail}"
        for report in reports
        for name, verdict in report.promises.items()
        if verdict.status is PromiseStatus.VIOLATED
    ]
    return {
        "worst link": f"{max(report.max_utilization for report in reports):.2%}",
        "violations": "; ".join(violations) or "none",
    }


def main(argv: Sequence[str] | None = None) -> None:
    tables = {
        "isolation": FaultBenchmark.measure_isolation,
        "fallback": FaultBenchmark.measure_fallback,
        "lost-reservations": FaultBenchmark.measure_controller_restarts,
        "recovery": FaultBenchmark.measure_recovery,
        "safe-plans": FaultBenchmark.measure_safe_plans,
        "link-failures": FaultBenchmark.measure_link_failures,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tables", choices=tables, nargs="+", default=list(tables))
    parser.add_argument("--workload", choices=WORKLOADS, default="peak")
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--workers", type=int)
    arguments = parser.parse_args(argv)
    benchmark = FaultBenchmark(arguments.workload, arguments.seed, arguments.workers)
    for name in arguments.tables:
        rows = list(tables[name](benchmark))
        print(tabulate(rows, "keys", "github", ".3f", ",", missingval="-"), "\n", flush=True)


if __name__ == "__main__":
    main()
