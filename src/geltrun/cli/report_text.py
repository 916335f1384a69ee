"""A report as text, for ``run``, ``simulate``, ``report`` and ``verify``."""

import textwrap

from tabulate import tabulate

from geltrun.cli.exit_status import ExitStatus
from geltrun.lab.evaluation.checks import Checks
from geltrun.lab.evaluation.schema import ClassTraffic, ObservedFault, Report
from geltrun.lab.verification.traffic import CycleSummary, compute_ratio
from geltrun.lab.verification.verdict import PromiseStatus
from geltrun.model.formatting import format_number


def print_report(report: Report, show_cycles: bool = True) -> ExitStatus:
    if show_cycles:
        print(format_cycles(report.cycles + report.later_cycles, report.faults))
    print(f"\n{tabulate(_list_totals(report), tablefmt='plain')}\n")
    return print_promises(report)


def print_promises(report: Report | Checks) -> ExitStatus:
    verdicts = report.promises | {
        name: verdict
        for name, verdict in report.operations.items()
        if verdict.status is not PromiseStatus.NOT_EXERCISED
    }
    rows = [(name, verdict.status, verdict.detail) for name, verdict in verdicts.items()]
    print(tabulate(rows, ("promise", "status", "detail")))
    if report.log_gap_counts:
        print(f"\nRecords are missing from the logs of {', '.join(report.log_gap_counts)}.")
    for each in report.unknown_intervals:
        period = f"{each.duration_s:.2f} s from {each.offset_s:.0f} s into cycle {each.cycle}"
        print(f"Unknown for {period}: no records of {textwrap.shorten(', '.join(each.sites), 50)}")
    if any(verdict.status is PromiseStatus.VIOLATED for verdict in verdicts.values()):
        return ExitStatus.PROMISE_VIOLATED
    return ExitStatus.SUCCESS


def format_cycles(cycles: list[CycleSummary], faults: list[ObservedFault] | None = None) -> str:
    rows = [
        (
            cycle.cycle,
            cycle.offered_gbps,
            compute_ratio(cycle.delivered_gbps, cycle.offered_gbps),
            cycle.throughput_vs_central,
            cycle.throughput_vs_optimum,
            cycle.max_utilization,
            *([] if faults is None else [_describe_new_faults(faults, cycle.cycle)]),
        )
        for cycle in cycles
    ]
    ratios = "delivered", "of central", "of optimum"
    headers = "cycle", "offered Gbps", *ratios, "worst link", "new faults"
    return tabulate(rows, headers, floatfmt=("", ",.1f", *[".2%"] * 3, ".1%"), missingval="-")


def _describe_new_faults(faults: list[ObservedFault], cycle: int) -> str:
    # A supervisor injects a fault slightly before its cycle starts, hence the rounding.
    faults = [fault for fault in faults if round(fault.start_cycle, 1) // 1 == cycle]
    return textwrap.shorten(", ".join(f"{fault.kind} {fault.target}" for fault in faults), 60)


def _describe_class(traffic: ClassTraffic) -> str:
    fractions = {
        "of offered": traffic.throughput_vs_offered,
        "of the optimum": traffic.throughput_vs_optimum,
        "within its latency bound": traffic.within_latency_bound,
    }
    return ", ".join(
        f"{value:.3%} {label}" for label, value in fractions.items() if value is not None
    )


def _describe_worst_cycles(report: Report) -> list[tuple[str, str]]:
    ratios = {
        "worst cycle": (
            report.worst_of_all_cycles_vs_central,
            report.worst_of_all_cycles_vs_optimum,
        )
    }
    if report.excluded_cycle_count:
        ratios["with controllers up"] = report.worst_cycle_vs_central, report.worst_cycle_vs_optimum
    return [
        (label, f"{vs_central:.2%} of central, {vs_optimum:.2%} of the optimum")
        for label, (vs_central, vs_optimum) in ratios.items()
        if vs_central is not None
    ]


def _list_totals(report: Report) -> list[tuple[str, str]]:
    throughput = f"{report.throughput_vs_offered:.2%} of offered"
    if report.throughput_vs_central is not None:
        throughput += f", {report.throughput_vs_central:.2%} of central"
        throughput += f", {report.throughput_vs_optimum:.2%} of the optimum"
    latency = report.cycle_latency_s
    rows = [
        ("throughput", throughput),
        *_describe_worst_cycles(report),
        ("latency stretch", f"{report.latency_stretch:.3f} x the lowest-latency paths"),
        ("cycle latency", f"p50 {latency.p50:.3f} s, p99 {latency.p99:.3f} s"),
    ]
    rows += [
        (name, _describe_class(traffic))
        for name, traffic in report.classes.items()
        if report.cycles[0].classes
    ]
    if report.network_events:
        worst = max(report.network_events, key=lambda event: event.avoidable_gigabits)
        changes = textwrap.shorten(", ".join(worst.changes), 40)
        repair = "not repaired" if worst.repair_s is None else f"repaired in {worst.repair_s:.2f} s"
        loss = f"{worst.avoidable_gigabits:,.0f} Gb avoidable, {repair}"
        rows.append(("costliest event", f"{changes} in cycle {worst.cycle}: {loss}"))
    if breakdown := report.loss_breakdown:
        losses = (
            f"{cause} {format_number(gbps, 1)}"
            for cause, gbps in breakdown.lost_gbps.items()
            if abs(gbps) >= 0.05
        )
        rows.append(("lost Gbps", ", ".join(losses) or "under 0.05"))
    unservable = report.unservable
    if unservable.largest_pairs:
        counts = f"{unservable.self_pair_count} self pairs, {unservable.unreachable_pair_count}"
        total_gbps = unservable.self_gbps + unservable.unreachable_gbps
        rows.append(
            ("unservable", f"{counts} unreachable pairs, {format_number(total_gbps, 1)} Gbps")
        )
    if measured := report.measured:
        counters = "link loads are not measured"
        if measured.max_utilization is not None:
            counters = f"worst link {measured.max_utilization:.1%}"
        if measured.max_load_difference is not None:
            counters += f", within {measured.max_load_difference:.3%} of capacity from the replay"
        rows.append(("router counters", counters))
        if measured.delivered_vs_replay is None:
            rows.append(("", "deliveries are not measured"))
        else:
            rows.append(("", f"delivered {measured.delivered_vs_replay:.2%} of the replay"))
            rows.append(("", "the replay has no delay; emulated flows lag, most on busy CPUs"))
    return rows
