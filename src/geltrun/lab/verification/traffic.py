"""Promises 3 and 5, which are checked on the replay of true demand through the logged policies."""

import math
from collections.abc import Collection, Sequence
from dataclasses import dataclass

from geltrun.lab.verification.verdict import Verdict, build_verdict

MAX_UTILIZATION = 1.05
MAX_OVERLOADED_FRACTION = 0.001
MIN_THROUGHPUT_VS_CENTRAL = 0.95
MAX_THROUGHPUT_VS_OPTIMUM = 1.05  # above it, the baselines do not describe the evaluated network
UTILIZATION_TOLERANCE = 1e-6  # routers log their measurements in single precision


@dataclass(frozen=True)
class ClassCycle:
    offered_gbps: float
    delivered_gbps: float
    above_bound_gbps: float | None  # delivered above the latency bound, if the class has one
    min_pair_satisfaction: float
    central_gbps: float | None
    optimum_gbps: float | None


@dataclass(frozen=True)
class CycleSummary:
    """One cycle of the report. Rates are means over the cycle; see docs/reference/report.md."""

    cycle: int
    offered_gbps: float
    delivered_gbps: float
    max_utilization: float
    central_gbps: float | None = None
    optimum_gbps: float | None = None
    are_controllers_up: bool = True
    max_share_excess: float = 0.0  # a healthy slice's rate limits over capacity, less its share
    max_total_excess: float = 0.0  # the same, summed over the slices on one link at one instant
    rogue_damage_gbps: float = 0.0  # healthy slices' congestion drops while a rogue was active
    unservable_gbps: float = 0.0
    rate_limited_gbps: float = 0.0
    dropped_gbps: float = 0.0
    excess_gbps: float = 0.0
    healthy_policer_drop_gbps: float = 0.0
    restart_policer_drop_gbps: float = 0.0  # the part of that in a restarted router's first second
    rogue_policer_drop_gbps: float = 0.0
    max_priority_utilization: float = 0.0
    max_first_second_utilization: float = 0.0
    latency_stretch: float = 1.0
    churn: float = 0.0
    pair_satisfaction_p1: float = 1.0
    starved_pair_count: int = 0
    estimate_disagreement: float | None = None
    healthy_slices_vs_central: float | None = None  # of the slices whose controller was up
    measured_gbps: float | None = None  # delivered, as router processes counted it
    total_churn: float | None = None
    min_pair_satisfaction: float | None = None
    classes: dict[str, ClassCycle] | None = None
    unknown_s: float = 0.0  # for how long the logs lack the state of some router
    unknown_gbps: float = 0.0  # offered to those routers meanwhile, so its delivery is an estimate
    healthy_slices_central_gbps: float | None = None  # since format 4
    max_unmeasured_gbps: float = 0.0  # what the links of unreadable drivers could have carried
    # Of load or rate limits, when a failure is in its first second only if the clocks differ.
    max_skewed_utilization: float = 0.0

    @property
    def is_overloaded(self) -> bool:
        return self.max_utilization > 1 + UTILIZATION_TOLERANCE

    @property
    def throughput_vs_central(self) -> float | None:
        if self.central_gbps is None:
            return None
        return compute_ratio(self.delivered_gbps, self.central_gbps)

    @property
    def throughput_vs_optimum(self) -> float | None:
        if self.optimum_gbps is None:
            return None
        return compute_ratio(self.delivered_gbps, self.optimum_gbps)

    @property
    def promised_ratio(self) -> float | None:
        """The throughput over central, of the slices whose controller is up."""
        if self.are_controllers_up:
            return self.throughput_vs_central
        return self.healthy_slices_vs_central

    @property
    def is_throughput_unknown(self) -> bool:
        """Whether the verdict on ``promised_ratio`` depends on records that the logs lack."""
        if self.promised_ratio is None or self.central_gbps is None:
            return False
        central_gbps = self.healthy_slices_central_gbps or self.central_gbps
        margin_gbps = (self.promised_ratio - MIN_THROUGHPUT_VS_CENTRAL) * central_gbps
        # Unmeasured traffic also raises the baseline, so delivering it gains little margin.
        weight = MIN_THROUGHPUT_VS_CENTRAL if margin_gbps >= 0 else 1 - MIN_THROUGHPUT_VS_CENTRAL
        return abs(margin_gbps) < self.unknown_gbps + weight * self.max_unmeasured_gbps

    def exceeds_baseline(self, baseline_gbps: float | None) -> bool:
        """Return whether far more than ``baseline_gbps`` is delivered, and the verdict needs one.

        It needs none if 95% of the servable traffic is delivered.
        """
        servable_gbps = self.offered_gbps - self.unservable_gbps
        if (
            baseline_gbps is None
            or self.delivered_gbps >= MIN_THROUGHPUT_VS_CENTRAL * servable_gbps
        ):
            return False
        known_gbps = self.delivered_gbps - self.unknown_gbps - UTILIZATION_TOLERANCE * servable_gbps
        return known_gbps > MAX_THROUGHPUT_VS_OPTIMUM * baseline_gbps

    @property
    def is_throughput_proven(self) -> bool:
        ratios = self.throughput_vs_central, self.healthy_slices_vs_central
        is_met = all(ratio is None or ratio >= MIN_THROUGHPUT_VS_CENTRAL for ratio in ratios)
        return is_met and not self.is_throughput_unknown


def compute_ratio(value: float, reference: float) -> float:
    """Return 1 for a ``reference`` of 0: without traffic, none is lost."""
    return float(value / reference) if reference > 0 else 1.0


def find_worst_cycle(cycles: Sequence[CycleSummary]) -> tuple[float, int] | None:
    """Return the lowest throughput over central, and its cycle."""
    ratios = ((each.throughput_vs_central, each.cycle) for each in cycles)
    return min(((ratio, cycle) for ratio, cycle in ratios if ratio is not None), default=None)


def check_overload(cycles: Sequence[CycleSummary], duration_s: float = math.inf) -> Verdict:
    """The promise is not exercised if some router's state is unknown for all of ``duration_s``.

    Nor is it if only a difference of the clocks would keep it from being violated.
    """
    peak = max(cycles, key=lambda cycle: cycle.max_utilization)
    overloaded_count = sum(cycle.is_overloaded for cycle in cycles)
    evidence = (
        f"worst link {peak.max_utilization:.1%} in cycle {peak.cycle}; "
        f"{overloaded_count} of {len(cycles)} cycles above 100%"
    )
    excess, excess_cycle = max((cycle.max_total_excess, cycle.cycle) for cycle in cycles)
    if excess > UTILIZATION_TOLERANCE:
        evidence += (
            f"; rate limits exceeded the shares by {excess:.3%} of a link in cycle {excess_cycle}"
        )
    if unknown_s := sum(cycle.unknown_s for cycle in cycles):
        unknown = [cycle for cycle in cycles if cycle.unknown_s]
        evidence += f"; unknown for {unknown_s:.2f} s in {_describe_cycles(unknown)}"
    # The promise covers the worst pattern of demand, which fills every rate limit and share.
    peaks = [max(cycle.max_utilization, 1 + cycle.max_total_excess) for cycle in cycles]
    known_count = len(peaks) * max(1 - unknown_s / duration_s, 0.0) if unknown_s else len(peaks)
    skewed_peaks = list(map(max, peaks, (cycle.max_skewed_utilization for cycle in cycles)))
    skewed = max(cycles, key=lambda cycle: cycle.max_skewed_utilization)
    if skewed.max_skewed_utilization > 1 + UTILIZATION_TOLERANCE:
        evidence += (
            f"; unknown whether {skewed.max_skewed_utilization:.1%} in cycle {skewed.cycle} was"
            " in a failure's first second, because the clocks may differ"
        )
    is_violated = _exceeds_limits(peaks, round(known_count))
    is_exercised = not math.isclose(unknown_s, duration_s, rel_tol=1e-6)
    is_exercised &= not _exceeds_limits(skewed_peaks, round(known_count))
    return build_verdict([evidence] if is_violated else [], evidence, is_exercised)


def _exceeds_limits(peaks: Sequence[float], cycle_count: int) -> bool:
    failed_count = sum(each > 1 + UTILIZATION_TOLERANCE for each in peaks)
    return max(peaks) > MAX_UTILIZATION or failed_count > MAX_OVERLOADED_FRACTION * cycle_count


def check_throughput(
    cycles: Sequence[CycleSummary], silent_cycles: Collection[int] = ()
) -> Verdict:
    """While a controller is down, the promise is judged on the other slices' traffic.

    The verdict on ``silent_cycles`` depends on whether a controller without records was down. Such
    a cycle leaves the promise not exercised, and so does one far above the optimum.
    """
    invalid = [cycle for cycle in cycles if cycle.exceeds_baseline(cycle.optimum_gbps)]
    has_silent_cycle = any(cycle.cycle in silent_cycles for cycle in cycles)
    unknown = [c for c in cycles if c.is_throughput_unknown or c.cycle in silent_cycles]
    cycles = [c for c in cycles if not (c.is_throughput_unknown or c.cycle in silent_cycles)]
    included = [cycle for cycle in cycles if cycle.are_controllers_up]
    excluded = [cycle for cycle in cycles if not cycle.are_controllers_up]
    ratios = [ratio for c in included if (ratio := c.promised_ratio) is not None]
    other_ratios = [ratio for c in excluded if (ratio := c.promised_ratio) is not None]
    details = ["no cycle had both a central baseline and every controller up"]
    if worst := find_worst_cycle(included):
        low_count = sum(ratio < MIN_THROUGHPUT_VS_CENTRAL for ratio in ratios)
        details = [
            f"worst {worst[0]:.1%} of central in cycle {worst[1]}",
            f"{low_count} of {len(ratios)} cycles below {MIN_THROUGHPUT_VS_CENTRAL:.0%}",
        ]
    if excluded and (worst := find_worst_cycle(cycles)):
        other_slices = f" (other slices at least {min(other_ratios):.1%})" if other_ratios else ""
        details.append(f"{len(excluded)} excluded for a controller fault{other_slices}")
        details.append(f"worst of all {worst[0]:.1%} in cycle {worst[1]}")
    if unknown:
        details = [*details * bool(cycles), f"unknown in {_describe_cycles(unknown)}"]
    if has_silent_cycle:
        details.append("a controller's log ends early, and it may have been down")
    if invalid:
        details.append(
            f"the baselines are invalid in {_describe_cycles(invalid)}: cycle {invalid[0].cycle}"
            f" delivered {invalid[0].delivered_gbps:.1f} Gbps, above the optimum of"
            f" {invalid[0].optimum_gbps:.1f} Gbps"
        )
    evidence, ratios = "; ".join(details), ratios + other_ratios
    is_violated = any(ratio < MIN_THROUGHPUT_VS_CENTRAL for ratio in ratios)
    is_exercised = bool(ratios) and not (has_silent_cycle or invalid)
    return build_verdict([evidence] if is_violated else [], evidence, is_exercised)


def _describe_cycles(cycles: Sequence[CycleSummary]) -> str:
    return f"cycle {cycles[0].cycle}" if len(cycles) == 1 else f"{len(cycles)} cycles"
