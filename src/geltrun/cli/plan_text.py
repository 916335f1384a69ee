"""The tables that ``geltrun plan`` prints."""

import heapq
from collections import Counter
from collections.abc import Iterator
from dataclasses import replace

from tabulate import tabulate

from geltrun import api
from geltrun.model.formatting import format_number
from geltrun.ops.inspection.tables import format_name

# Of the fields of a summary that are not in Gbps.
RATIO_FORMATS = {"max_utilization": "{:.1%}".format, "latency_stretch": "{:.3f}".format}
TEXT_HEADERS = "paths", "during the failure of", "shared-risk groups"


def format_summaries(summaries: dict[str, api.PlanSummary]) -> str:
    columns = {name: _format_fields(summary) for name, summary in summaries.items()}
    labels = next(iter(columns.values()))
    rows = [{"": label} | {name: columns[name][label] for name in columns} for label in labels]
    return _format_table(rows)


def format_classes(plan: api.TrafficPlan) -> str:
    rows = [{"class": name} | _format_fields(summary) for name, summary in plan.classes.items()]
    return _format_table(rows)


def format_links(plan: api.TrafficPlan, row_count: int) -> str:
    rows = [
        {
            "busiest links": f"{link.source} > {link.target}",
            "capacity Gbps": format_number(link.capacity_gbps),
            "load Gbps": format_number(link.load_gbps),
            "utilization": f"{link.utilization:.1%}" if link.capacity_gbps else "down",
        }
        for link in heapq.nlargest(row_count, plan.links, key=lambda link: link.utilization)
    ]
    return _format_table(rows)


def format_demands(plan: api.TrafficPlan, row_count: int) -> str:
    rows = [
        {
            "demand": f"{each.source} > {each.target}"
            + ("" if each.traffic_class == "default" else f" ({each.traffic_class})"),
            "offered Gbps": format_number(each.offered_gbps),
            "carried Gbps": format_number(each.carried_gbps),
            "paths": "\n".join(
                f"{' > '.join(path.sites)} ({path.fraction:.1%})" for path in each.paths
            ),
        }
        for each in plan.find_limited_demands(row_count)
    ]
    return _format_table(rows)


def format_failures(impacts: list[api.FailureImpact], kind: str, row_count: int) -> str:
    impacts = [impact for impact in impacts if impact.kind == kind]
    rows = [
        {
            kind: impact.name,
            "lost Gbps": format_number(impact.lost_gbps),
            **{
                name: format_number(each.lost_gbps)
                for name, each in impact.classes.items()
                if impact.classes.keys() != {"default"}
            },
            "unreachable Gbps": format_number(impact.unreachable_gbps),
            "displaced Gbps": format_number(impact.displaced_gbps),
            "added ms": f"{impact.added_latency_ms:z.1f}",
            "worst pair ms": f"{impact.max_added_latency_ms:.1f}",
        }
        for impact in impacts[:row_count]
    ]
    loss_count = sum(impact.lost_gbps > impact.unreachable_gbps for impact in impacts)
    partition_count = sum(impact.unreachable_gbps > 0 for impact in impacts)
    return (
        f"Of {len(impacts):,} {kind} failures, {partition_count:,} disconnect traffic "
        f"and {loss_count:,} lose reachable traffic.\n{_format_table(rows)}"
    ).rstrip()


def format_worst_links(links: list[api.WorstLoad], row_count: int) -> str:
    rows = [
        {
            "worst utilization": f"{link.source} > {link.target}",
            "baseline": f"{link.baseline_utilization:.1%}",
            "worst": f"{link.utilization:.1%}",
            "capacity Gbps": format_number(link.capacity_gbps),
            "during the failure of": f"{link.failure.kind} {link.failure.name}"
            if link.failure
            else "none",
        }
        for link in heapq.nlargest(
            row_count, links, key=lambda link: (round(link.utilization, 3), link.load_gbps)
        )
    ]
    return _format_table(rows)


def format_upgrades(upgrades: list[api.Upgrade], row_count: int) -> str:
    rows = [
        {
            "upgrade": " + ".join(map(" - ".join, [(each.source, each.target), *each.series])),
            "added Gbps": format_number(each.added_gbps),
            "gained Gbps": format_number(each.gained_gbps),
            "gain per Gbps": f"{each.gained_gbps / each.added_gbps:.2f}",
        }
        for each in upgrades[:row_count]
    ]
    return _format_table(rows) or "No upgrade carries more traffic."


def format_upgrade_plan(plan: api.UpgradePlan, has_costs: bool, row_count: int) -> Iterator[str]:
    """The table has every circuit. Without ``has_costs``, a cost is the circuit's Gbps."""
    traffic = "traffic" if plan.classes == ("default",) else f"{' or '.join(plan.classes)} traffic"
    is_complete = not (plan.baseline_lost_gbps or plan.remaining_failures)
    result = f"no failure loses {traffic} that has a path"
    if plan.circuits:
        counts = Counter(replace(each, circuit_id="") for each in plan.circuits)
        yield _format_table([_format_circuit(*item, has_costs) for item in counts.items()])
        cost, min_cost = map(format_number, (plan.cost, plan.min_cost))
        total = f"cost {cost}" if has_costs else f"add {cost} Gbps"
        text = f"These {len(plan.circuits):,} circuits {total}; the lower bound is {min_cost}."
        yield f"{text} With them, {result}." if is_complete else text
    elif is_complete:
        yield f"No circuit is needed: {result}."
    if plan.baseline_lost_gbps:
        lost = format_number(plan.baseline_lost_gbps)
        yield f"No candidate removes the baseline's loss of {lost} Gbps."
    for failures, text in (
        (plan.remaining_failures, f"still lose {traffic}, and no candidate removes that loss"),
        (
            plan.disconnecting_failures,
            f"disconnect {traffic}, and need a new route in --candidates",
        ),
    ):
        if names := [f"{each.kind} {each.name}" for each in failures]:
            suffix = f", and {len(names) - row_count:,} more" if len(names) > row_count else ""
            yield f"{len(names):,} failures {text}: {', '.join(names[:row_count])}{suffix}."


def _format_circuit(circuit: api.Circuit, count: int, has_costs: bool) -> dict[str, str]:
    return {
        "add circuits": f"{circuit.source} - {circuit.target}",
        "count": str(count),
        "Gbps each": " / ".join(map(format_number, dict.fromkeys(circuit.capacities_gbps))),
        "latency ms": f"{circuit.latency_ms:g}",
        **({"cost each": format_number(circuit.cost)} if has_costs else {}),
        "shared-risk groups": ", ".join(circuit.groups),
    }


def _format_fields(summary: api.PlanSummary | api.ClassSummary) -> dict[str, str]:
    return {
        format_name(name): RATIO_FORMATS.get(name, format_number)(value)
        for name, value in vars(summary).items()
    }


def _format_table(rows: list[dict[str, str]]) -> str:
    """The keys are the headers. The first column and ``TEXT_HEADERS`` hold text."""
    if not rows:
        return ""
    alignment = ["left" if header in TEXT_HEADERS else "right" for header in rows[0]]
    return tabulate(rows, "keys", colalign=["left", *alignment[1:]], disable_numparse=True)
