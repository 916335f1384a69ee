"""The tables that ``geltrun plan`` prints."""

import heapq
from collections.abc import Callable

from tabulate import tabulate

from geltrun import api
from geltrun.model.formatting import format_number

# Field of PlanSummary: (label, formatter).
SUMMARY_ROWS: dict[str, tuple[str, Callable[[float], str]]] = {
    "offered_gbps": ("offered Gbps", format_number),
    "carried_gbps": ("carried Gbps", format_number),
    "unreachable_gbps": ("unreachable Gbps", format_number),
    "upper_bound_gbps": ("upper bound Gbps", format_number),
    "max_utilization": ("max utilization", "{:.1%}".format),
    "latency_stretch": ("latency stretch", "{:.3f}".format),
}


def format_summaries(summaries: dict[str, api.PlanSummary]) -> str:
    rows = [
        [label, *(format_value(getattr(summary, name)) for summary in summaries.values())]
        for name, (label, format_value) in SUMMARY_ROWS.items()
    ]
    return _format_table(rows, {"": "left"} | dict.fromkeys(summaries, "right"))


def format_classes(plan: api.TrafficPlan) -> str:
    rows = [
        [name, *(SUMMARY_ROWS[field][1](value) for field, value in vars(summary).items())]
        for name, summary in plan.classes.items()
    ]
    columns = dict.fromkeys(["offered Gbps", "carried Gbps", "latency stretch"], "right")
    return _format_table(rows, {"class": "left"} | columns)


def format_links(plan: api.TrafficPlan, row_count: int) -> str:
    rows = [
        [
            f"{link.source} > {link.target}",
            format_number(link.capacity_gbps),
            format_number(link.load_gbps),
            f"{link.utilization:.1%}" if link.capacity_gbps else "down",
        ]
        for link in heapq.nlargest(row_count, plan.links, key=lambda link: link.utilization)
    ]
    columns = dict.fromkeys(["capacity Gbps", "load Gbps", "utilization"], "right")
    return _format_table(rows, {"busiest links": "left"} | columns)


def format_demands(plan: api.TrafficPlan, row_count: int) -> str:
    rows = [
        [
            f"{demand.source} > {demand.target} ({demand.traffic_class})".removesuffix(
                " (default)"
            ),
            format_number(demand.offered_gbps),
            format_number(demand.carried_gbps),
            "\n".join(f"{' > '.join(path.sites)} ({path.fraction:.1%})" for path in demand.paths),
        ]
        for demand in plan.find_limited_demands(row_count)
    ]
    columns = {"demand": "left", "offered Gbps": "right", "carried Gbps": "right", "paths": "left"}
    return _format_table(rows, columns)


def format_failures(impacts: list[api.FailureImpact], kind: str, row_count: int) -> str:
    impacts = [impact for impact in impacts if impact.kind == kind]
    rows = [
        [
            impact.name,
            *map(format_number, (impact.lost_gbps, impact.unreachable_gbps, impact.displaced_gbps)),
            f"{impact.added_latency_ms:z.1f}",
            f"{impact.max_added_latency_ms:.1f}",
        ]
        for impact in impacts[:row_count]
    ]
    columns = ["lost Gbps", "unreachable Gbps", "displaced Gbps", "added ms", "worst pair ms"]
    table = _format_table(rows, {kind: "left"} | dict.fromkeys(columns, "right"))
    loss_count = sum(impact.lost_gbps > impact.unreachable_gbps for impact in impacts)
    partition_count = sum(impact.unreachable_gbps > 0 for impact in impacts)
    return (
        f"Of {len(impacts):,} {kind} failures, {partition_count:,} disconnect traffic "
        f"and {loss_count:,} lose reachable traffic.\n{table}"
    ).rstrip()


def format_upgrades(upgrades: list[api.Upgrade], row_count: int) -> str:
    rows = [
        [
            " + ".join(map(" - ".join, [(upgrade.source, upgrade.target), *upgrade.series])),
            format_number(upgrade.added_gbps),
            format_number(upgrade.gained_gbps),
            f"{upgrade.gained_gbps / upgrade.added_gbps:.2f}",
        ]
        for upgrade in upgrades[:row_count]
    ]
    columns = dict.fromkeys(["added Gbps", "gained Gbps", "gain per Gbps"], "right")
    table = _format_table(rows, {"upgrade": "left"} | columns)
    return table or "No upgrade carries more traffic."


def _format_table(rows: list[list[str]], alignment: dict[str, str]) -> str:
    if not rows:
        return ""
    return tabulate(rows, list(alignment), colalign=list(alignment.values()), disable_numparse=True)
