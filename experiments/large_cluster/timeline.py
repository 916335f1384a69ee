"""One table of a run's events and traces, which is small enough to keep and to search."""

import math
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from experiments.large_cluster.machines import USAGE_DIRECTORY_NAME
from geltrun.model import events
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RunDirectory

TIMELINE_NAME = "timeline.tsv"


def describe_event(event: events.Event) -> str | None:
    """Return the value of the event's row, or None if it has no row."""
    match event:
        case events.ForwardingChanged():
            limit_gbps = event.policies.rate_limit_gbps.sum()
            return f"{limit_gbps:.0f} Gbps {event.kind.name} {event.version}"
        case events.LinkLoadChanged():
            return f"{event.delivered_gbps:.0f} Gbps"
        case events.DemandEstimated():
            return f"{event.demands.rate_gbps.sum():.0f} Gbps"
        case events.SharesChanged():
            return f"{event.has_unknown_grants}"
        case events.GrantsChanged():
            return f"{event.ungranted_arc_count} ungranted"
        case events.PlanSent() | events.PlanAcknowledged():
            return f"router-{event.headend} {event.version}"
        case events.PlanAccepted():
            return f"{event.version}"
        case events.RolloutFinished():
            diagnostics = " ".join(f"{key}={each:.4g}" for key, each in event.diagnostics.items())
            return (
                f"{event.time_s - event.triggered_at_s:.2f} s after {event.trigger}, "
                f"{event.time_s - event.planned_at_s:.2f} s after the solve, "
                f"{len(event.unacknowledged_sites)} unacknowledged; {diagnostics}"
            )
        case events.RoutersRevoked():
            return f"{len(event.sites)}"
        case events.IngressChanged():
            return f"{sum(event.is_in_service)} of {len(event.routers)}"
        case events.Heartbeat() | events.RecordSaved() | events.PoliciesSelected():
            return None
    return " ".join(str(getattr(event, name)) for name in event.__struct_fields__[1:])[:80]


def read_rows(log_path: Path, epoch_s: float) -> list[tuple[float, str, str, str]]:
    node, rows = log_path.stem, []
    for event in read_events(log_path):
        if math.isfinite(event.time_s) and (value := describe_event(event)) is not None:
            rows.append((event.time_s - epoch_s, node, type(event).__name__, value))
    trace_path = log_path.parents[1] / USAGE_DIRECTORY_NAME / f"{node}.trace"
    for line in trace_path.read_text().splitlines() if trace_path.exists() else ():
        time_s, name, value = line.split("\t")
        rows.append((float(time_s) - epoch_s, node, name, value))
    return rows


def write_timeline(run_directory: Path) -> None:
    """Each row has the seconds since cycle 0, the node, a name and a value."""
    directory = RunDirectory(run_directory)
    read_node_rows = partial(read_rows, epoch_s=directory.read_manifest().settings.epoch_s)
    with ProcessPoolExecutor() as executor:
        tables = executor.map(read_node_rows, directory.log_directory.glob("*.events"))
        rows = sorted((row for table in tables for row in table), key=lambda row: row[0])
    with (run_directory / TIMELINE_NAME).open("w") as file:
        file.writelines("{:.3f}\t{}\t{}\t{}\n".format(*row) for row in rows)
