"""The report of a shadow cluster. See docs/guides/shadow.md."""

from collections.abc import Sequence
from dataclasses import dataclass

from geltrun.lab.verification.traffic import compute_ratio
from geltrun.model.classes import CLASS_NAMES
from geltrun.model.settings import ClusterSettings
from geltrun.ops.inspection.times import Calendar
from geltrun.shadow.archive import ArchiveRow
from geltrun.shadow.comparison import Comparison, Outcome


@dataclass(frozen=True)
class RoutingFigures:
    delivered_gbps: float
    throughput_vs_offered: float
    class_throughput_vs_offered: dict[str, float]
    latency_stretch: float
    overloaded_time_fraction: float
    max_utilization: float
    busiest_link: tuple[str, str]
    busiest_time: str


@dataclass(frozen=True)
class PeriodFigures:
    first_cycle: int
    last_cycle: int
    since: str
    until: str
    sampled_s: float
    unknown_s: float  # without a sample: counters were held, a poll failed or a node was down
    offered_gbps: float
    geltrun: RoutingFigures
    shortest_path: RoutingFigures


def summarize_rows(rows: Sequence[ArchiveRow], settings: ClusterSettings) -> PeriodFigures:
    """``rows`` is ascending and not empty."""
    total = sum((row.comparison for row in rows[1:]), rows[0].comparison)
    first_cycle, last_cycle = rows[0].first_cycle, rows[-1].last_cycle
    return PeriodFigures(
        first_cycle,
        last_cycle,
        Calendar().format_time(settings.get_cycle_start(first_cycle)),
        Calendar().format_time(settings.get_cycle_start(last_cycle + 1)),
        total.duration_s,
        max((last_cycle + 1 - first_cycle) * settings.cycle_s - total.duration_s, 0.0),
        float(total.offered_gigabits.sum()) / total.duration_s,
        _summarize_outcome(total, total.geltrun, compute_ratio(*total.delay.tolist())),
        _summarize_outcome(total, total.shortest_path, latency_stretch=1.0),
    )


def _summarize_outcome(
    total: Comparison, outcome: Outcome, latency_stretch: float
) -> RoutingFigures:
    delivered, offered = outcome.delivered_gigabits.tolist(), total.offered_gigabits.tolist()
    class_names = CLASS_NAMES if len(offered) > 1 else ()
    return RoutingFigures(
        sum(delivered) / total.duration_s,
        compute_ratio(sum(delivered), sum(offered)),
        {
            name: delivered[index] / offered[index]
            for index, name in enumerate(class_names)
            if offered[index] > 0
        },
        latency_stretch,
        outcome.overloaded_s / total.duration_s,
        outcome.peak.utilization,
        outcome.peak.link,
        Calendar().format_time(outcome.peak.time_s),
    )
