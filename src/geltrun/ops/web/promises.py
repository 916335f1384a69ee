"""What one instant shows of the five promises.

A snapshot can reveal that a promise is at risk, but only a report can show that it held.
"""

from collections.abc import Sequence

from geltrun.ops.web.content import Overview
from geltrun.ops.web.problems import MAX_LOST_FRACTION, OVERLOAD_UTILIZATION
from geltrun.ops.web.reports import CycleFigures, PromiseRow


def check_promises(
    overview: Overview, history: Sequence[CycleFigures], regressed_count: int = 0
) -> dict[str, PromiseRow]:
    """``history`` ends with the figures of ``overview``, or of its cycle.

    ``regressed_count`` routers have a lower plan version than they reported earlier.
    """
    states, kinds = overview.router_states, [problem.kind for problem in overview.problems]
    down_count = sum(row.controller == "unreachable" for row in overview.status.slices)
    policed_count = kinds.count("policer_drops")
    lost_count = max(regressed_count, states.count("empty"))
    unleased_count = states.count("empty") + states.count("safe")
    checks = {
        "isolation": (
            down_count + policed_count == 0,
            f"slices without a controller: {down_count}; above their shares: {policed_count}",
        ),
        "durability": (lost_count == 0, f"routers without their last plan: {lost_count}"),
        "overload": _check_overload(history),
        "fallback": (unleased_count == 0, f"routers without a lease: {unleased_count}"),
        "throughput": _check_throughput(history[-1]),
    }
    missing_count = states.count("unreachable")
    if missing_count + states.count("off") == len(states):
        return dict.fromkeys(checks, PromiseRow("unknown", "no router responds"))
    suffix = f"; routers without data: {missing_count}" if missing_count else ""
    if unknown_s := history[-1].unknown_s:
        suffix += f"; the logs lack {unknown_s:.2f} s of this cycle"
    suffixes = dict.fromkeys(checks, suffix)
    if unreadable_count := len(overview.status.unreadable_routers or ()):
        for name in "isolation", "overload", "throughput":
            suffixes[name] += f"; unreadable devices: {unreadable_count}"
        if overview.status.offered_gbps is None:
            checks["throughput"] = True, "no traffic is measured"
    return {
        name: PromiseRow(
            ("unknown" if suffixes[name] else "ok") if is_ok else "attention",
            detail + suffixes[name],
        )
        for name, (is_ok, detail) in checks.items()
    }


def _check_overload(history: Sequence[CycleFigures]) -> tuple[bool, str]:
    peaks = [each.max_utilization for each in history if each.max_utilization is not None]
    if (peak := max(peaks, default=None)) is None:
        return True, "no link is measured"
    period = f" in the last {len(history)} samples" if len(history) > 1 else ""
    return peak <= OVERLOAD_UTILIZATION, f"worst link {peak:.1%}{period}"


def _check_throughput(figures: CycleFigures) -> tuple[bool, str]:
    """No central solver delivers more than is offered, so that ratio is a lower bound."""
    reference_gbps = figures.central_gbps or figures.offered_gbps
    if not reference_gbps or figures.delivered_gbps is None:
        return False, "no traffic is offered"
    ratio = figures.delivered_gbps / reference_gbps
    reference = "a central solver's" if figures.central_gbps else "offered"
    return ratio >= 1 - MAX_LOST_FRACTION, f"{ratio:.1%} of {reference} traffic is delivered"
