"""The data that the page displays, and how a finished run supplies it."""

from collections.abc import Mapping
from dataclasses import dataclass

from geltrun.lab.evaluation.schema import Report
from geltrun.model.codec import compute_digest
from geltrun.model.errors import InputError
from geltrun.ops.inspection.demand import DemandDetail, describe_demand
from geltrun.ops.inspection.snapshot import Cluster, Snapshot
from geltrun.ops.inspection.status import ClusterStatus, describe_cluster
from geltrun.storage.deployment import read_network
from geltrun.storage.run_directory import RunDirectory, read_json

LISTED_DEMAND_COUNT = 20
STATES_WORST_FIRST = ("unreachable", "empty", "safe", "bridge", "plan")


@dataclass(frozen=True)
class HistoryPoint:
    cycle: float
    offered_gbps: float | None
    delivered_gbps: float | None
    central_gbps: float | None
    max_utilization: float | None
    slice_states: list[str]


@dataclass(frozen=True)
class PromiseRow:
    name: str
    status: str  # a PromiseStatus of a report; "ok" or "attention" while running
    detail: str


@dataclass(frozen=True)
class PageState:
    deployment_id: str  # whose topology indexes the arcs and sites
    status: ClusterStatus
    arc_utilization: list[float]
    arc_capacity_gbps: list[float]
    site_states: list[str]
    demands: list[DemandDetail]
    history: list[HistoryPoint]
    promises: list[PromiseRow]


@dataclass(frozen=True)
class NamedReport:
    name: str
    report: Report


def build_page_state(
    snapshot: Snapshot,
    status: ClusterStatus,
    history: list[HistoryPoint],
    promises: list[PromiseRow],
) -> PageState:
    topology, routers = snapshot.cluster.network.topology, snapshot.routers
    demands = [
        describe_demand(snapshot, *map(topology.get_site_index, (row.source, row.target)))
        for row in status.most_limited_demands
    ]
    site_states = [
        routers[site].lease_state.value if site in routers else "unreachable"
        for site in range(topology.site_count)
    ]
    utilization = snapshot.utilization.round(4).tolist()
    capacity_gbps = snapshot.capacity_gbps.tolist()
    return PageState(
        snapshot.cluster.deployment_id,
        status,
        utilization,
        capacity_gbps,
        site_states,
        demands,
        history,
        promises,
    )


def build_recorded_state(snapshot: Snapshot, report: Report) -> PageState:
    history = [
        HistoryPoint(
            index,
            summary.offered_gbps,
            summary.delivered_gbps,
            summary.central_gbps,
            summary.max_utilization,
            [
                find_worst_state(item.lease_state_counts[index], item.plan_age_cycles[index])
                for item in report.slices
            ],
        )
        for index, summary in enumerate(report.cycles)
    ]
    promises = [
        PromiseRow(name, verdict.status, verdict.detail)
        for name, verdict in report.promises.items()
    ]
    status = describe_cluster(snapshot, LISTED_DEMAND_COUNT)
    return build_page_state(snapshot, status, history, promises)


def read_report(directory: RunDirectory, cluster: Cluster) -> NamedReport:
    """Return the report of a run on the topology of ``cluster``."""
    topology = read_network(directory.deployment_directory).topology
    if compute_digest(topology) != compute_digest(cluster.network.topology):
        raise InputError(f"{directory.root} has another topology than {cluster.directory.root}")
    if not directory.report_path.exists():
        raise InputError(f"{directory.report_path} is missing; run `geltrun report` first")
    return NamedReport(directory.root.resolve().name, read_json(directory.report_path, Report))


def find_worst_state(state_counts: Mapping[str, int], missed_cycles: int | None) -> str:
    """Return the worst state of a slice's routers; "aging" for a plan that was not renewed."""
    state = min(state_counts, key=STATES_WORST_FIRST.index, default="unreachable")
    return "aging" if state == "plan" and missed_cycles else state
