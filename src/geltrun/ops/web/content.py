"""The data that the page displays for one snapshot. It comes from the views of the commands."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from geltrun.model.errors import InputError, RunError
from geltrun.ops.history.faults import ROUTER_FAULTS
from geltrun.ops.history.history import History
from geltrun.ops.history.intent import find_intent
from geltrun.ops.inspection.demand import DemandDetail, describe_demand
from geltrun.ops.inspection.equipment import View, describe_subject
from geltrun.ops.inspection.snapshot import Snapshot
from geltrun.ops.inspection.status import ClusterStatus, describe_cluster
from geltrun.ops.web.problems import Problem, find_switched_off_routers, list_problems
from geltrun.ops.web.reports import CycleFigures, RunFigures

ROW_COUNT = 20
STATES_WORST_FIRST = ("unreachable", "empty", "safe", "bridge", "plan", "off")


@dataclass(frozen=True)
class Overview:
    status: ClusterStatus
    problems: list[Problem]
    arc_utilization: list[float]  # NaN where it is unknown
    router_states: list[str]
    limited_demands: list[DemandDetail]


@dataclass(frozen=True)
class Detail:
    """What ``geltrun show`` prints: a view, or an error."""

    view: View | None = None
    error: str | None = None


@dataclass(frozen=True)
class HistoryPoint:
    figures: CycleFigures
    slice_states: list[str]


def build_overview(snapshot: Snapshot) -> Overview:
    topology, routers = snapshot.topology, snapshot.reached_routers
    status = describe_cluster(snapshot, ROW_COUNT)
    states = dict.fromkeys(find_switched_off_routers(snapshot), "off")
    states |= {index: router.lease_state.value for index, router in routers.items()}
    pairs = dict.fromkeys((row.source, row.target) for row in status.most_limited_demands)
    return Overview(
        status,
        list_problems(snapshot, status),
        snapshot.utilization.round(6).tolist(),
        [states.get(router, "unreachable") for router in range(topology.router_count)],
        [
            describe_demand(
                snapshot, topology.get_router_index(source), topology.get_site_index(target)
            )
            for source, target in pairs
        ],
    )


def build_figures(snapshot: Snapshot, status: ClusterStatus) -> CycleFigures:
    cycle = snapshot.settings.to_cycles(snapshot.time_s)
    return CycleFigures(cycle, status.offered_gbps, status.delivered_gbps, status.max_utilization)


def build_detail(snapshot: Snapshot, subject: str, site_names: Sequence[str]) -> Detail:
    try:
        return Detail(describe_subject(snapshot, subject, site_names, ROW_COUNT))
    except (InputError, RunError) as error:
        return Detail(error=str(error))


def list_reported_history(report: RunFigures, history: History) -> list[HistoryPoint]:
    settings, points = history.manifest.settings, []
    router_faults = [fault for fault in history.faults if fault.kind in ROUTER_FAULTS]
    for cycle, figures in enumerate(report.cycles):
        states = [
            find_worst_state(item.lease_state_counts[cycle], item.plan_age_cycles[cycle])
            for item in report.slices
        ]
        time_s = settings.compute_settled_time(cycle)
        withdrawn_routers = find_intent(history.intent_changes, time_s).withdrawn_routers
        for fault in router_faults:
            if fault.covers_time(time_s) and fault.target not in withdrawn_routers:
                states[history.network.router_slice[fault.target]] = "unreachable"
        points.append(HistoryPoint(figures, states))
    return points


def find_worst_state(states: Iterable[str], missed_cycles: int | None) -> str:
    """Return the worst state of a slice's routers; "aging" for a plan that was not renewed."""
    state = min(states, key=STATES_WORST_FIRST.index, default="unreachable")
    return "aging" if state == "plan" and missed_cycles else state
