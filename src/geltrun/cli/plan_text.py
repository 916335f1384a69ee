"""The tables that ``geltrun plan`` prints."""

import heapq

from tabulate import tabulate

from geltrun import api
from geltrun.model.formatting import format_number
from geltrun.ops.inspection.tables import format_name

# Of the fields of a summary that are not in Gbps.
RATIO_FORMATS = {"max_utilization": "{:.1%}".format, "latency_stretch": "{:.3f}".format}
TEXT_HEADERS = "paths", "during the failure of"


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


def format_upgrades(upgrades: list[api.Upgrade], row_count: int) -> str:
    """The gains in the baseline and those during failures have a table each."""
    tables = []
    for has_failures in False, True:
        selected = [upgrade for upgrade in upgrades if bool(upgrade.failures) == has_failures]
        tables.append(_format_table(list(map(_format_upgrade, selected[:row_count]))))
    return "\n\n".join(filter(None, tables)) or "No upgrade carries more traffic."


def _format_upgrade(upgrade: api.Upgrade) -> dict[str, str]:
    bundles = (upgrade.source, upgrade.target), *upgrade.series
    row = {
        "upgrade": " + ".join(map(" - ".join, bundles)),
        "added Gbps": format_number(upgrade.added_gbps),
        "gained Gbps": format_number(upgrade.gained_gbps),
        "gain per Gbps": f"{upgrade.gained_gbps / upgrade.added_gbps:.2f}",
    }
    if upgrade.failures:
        first, *others = upgrade.failures
        suffix = f", and {len(others):,} more" if others else ""
        row["during the failure of"] = f"{first.kind} {first.name}{suffix}"
    return row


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
