"""The content of ``report.json``. docs/reference/report.md explains each key."""

from dataclasses import dataclass, field

from geltrun.lab.evaluation.control_plane import Percentiles, RolloutSummary, SliceStatus
from geltrun.lab.evaluation.network_events import NetworkEvent
from geltrun.lab.evaluation.recovery import FailureRecovery
from geltrun.lab.verification.traffic import CycleSummary
from geltrun.lab.verification.verdict import Verdict
from geltrun.model.classes import NO_CLASSES, ClassName
from geltrun.model.scenario import FaultKind
from geltrun.model.settings import Mode

FORMAT_VERSION = 4


@dataclass(frozen=True)
class PairTraffic:
    source: str
    target: str
    offered_gbps: float
    delivered_gbps: float
    traffic_class: ClassName = NO_CLASSES


@dataclass(frozen=True)
class UnservableDemand:
    self_pair_count: int
    self_gbps: float
    unreachable_pair_count: int
    unreachable_gbps: float
    largest_pairs: list[PairTraffic]
    zero_capacity_links: list[int]


@dataclass(frozen=True)
class LinkFailure(FailureRecovery):
    links: list[int]  # that failed at the same instant
    cycle: int
    last_acknowledgment_s: float | None


@dataclass(frozen=True)
class ObservedFault:
    kind: FaultKind
    target: str
    start_cycle: float
    end_cycle: float | None
    origin: str


@dataclass(frozen=True)
class UnknownInterval:
    """The logs of ``sites`` lack records of this time, so no verdict covers those routers in it."""

    sites: list[str]
    cycle: int
    offset_s: float  # scenario seconds
    duration_s: float


@dataclass(frozen=True)
class MeasuredTraffic:
    max_utilization: float | None
    max_load_difference: float | None
    delivered_vs_replay: float | None
    healthy_policer_drop_gbps: float | None


@dataclass(frozen=True)
class LossBreakdown:
    cycles: list[int]
    offered_gbps: float
    lost_gbps: dict[str, float]  # by cause


@dataclass(frozen=True)
class ClassTraffic:
    offered_gbps: float
    throughput_vs_offered: float
    latency_stretch: float
    throughput_vs_central: float | None = None
    throughput_vs_optimum: float | None = None
    within_latency_bound: float | None = None
    min_pair_satisfaction: float | None = None


@dataclass(frozen=True)
class Activity:
    """Means per cycle."""

    replans_per_slice: float
    plans_per_router: float
    refits_per_router: float


@dataclass(frozen=True, kw_only=True)
class Report:
    format_version: int = FORMAT_VERSION
    deployment_id: str
    mode: Mode
    is_simulated: bool
    cycle_count: int
    throughput_vs_offered: float
    throughput_vs_central: float | None
    worst_cycle_vs_central: float | None
    throughput_vs_optimum: float | None
    worst_cycle_vs_optimum: float | None
    max_utilization: float
    overloaded_cycle_count: int
    latency_stretch: float
    cycle_latency_s: Percentiles
    promises: dict[str, Verdict]
    throughput_vs_servable: float
    max_first_second_utilization: float
    max_share_excess: float
    max_priority_utilization: float
    offered_gbps: float
    delivered_gbps: float
    excess_gbps: float
    healthy_policer_drop_gbps: float
    rogue_policer_drop_gbps: float
    pair_satisfaction_p1: float
    starved_pair_count: int
    churn: float
    estimate_disagreement: float | None
    controller_start_latency_s: Percentiles
    measured: MeasuredTraffic | None
    loss_breakdown: LossBreakdown | None
    unservable: UnservableDemand
    most_limited_demands: list[PairTraffic]
    link_failures: list[LinkFailure]
    faults: list[ObservedFault]
    log_gap_counts: dict[str, int]
    refusal_counts: dict[str, int]
    incomplete_rollout_count: int
    slowest_rollouts: list[RolloutSummary]
    cycles: list[CycleSummary]
    slices: list[SliceStatus]
    link_peak_utilization: list[float]
    # Format 1 lacks the keys below.
    classes: dict[str, ClassTraffic] = field(default_factory=dict)
    excluded_cycle_count: int | None = None
    worst_of_all_cycles_vs_central: float | None = None
    worst_of_all_cycles_vs_optimum: float | None = None
    total_churn: float | None = None
    activity: Activity | None = None
    operations: dict[str, Verdict] = field(default_factory=dict)
    later_cycles: list[CycleSummary] = field(default_factory=list)
    network_events: list[NetworkEvent] = field(default_factory=list)
    unknown_intervals: list[UnknownInterval] = field(default_factory=list)  # since format 3
