"""The verdicts on a run, or on some of its cycles."""

import itertools
from collections import Counter
from collections.abc import Collection, Iterator
from dataclasses import dataclass

from geltrun.lab.evaluation.schema import UnknownInterval
from geltrun.lab.verification.durability import check_durability
from geltrun.lab.verification.fallback import check_fallback
from geltrun.lab.verification.isolation import References, check_isolation
from geltrun.lab.verification.operations import check_drains, check_freezes
from geltrun.lab.verification.policy import PolicyFindings, judge_policy
from geltrun.lab.verification.traffic import (
    CycleSummary,
    check_overload,
    check_throughput,
)
from geltrun.lab.verification.verdict import Verdict
from geltrun.model.events import LogGap
from geltrun.model.settings import TIME_TOLERANCE_S
from geltrun.ops.history.history import History
from geltrun.ops.history.interruptions import merge_gaps


@dataclass(frozen=True)
class Checks:
    cycles: list[CycleSummary]
    promises: dict[str, Verdict]
    operations: dict[str, Verdict]
    log_gap_counts: dict[str, int]
    unknown_intervals: list[UnknownInterval]

    @classmethod
    def from_cycles(
        cls,
        history: History,
        references: References,
        cycles: list[CycleSummary],
        policy_findings: dict[int, PolicyFindings],
        silent_cycles: Collection[int],
    ) -> "Checks":
        logs = history.logs.by_writer.items()
        # The start of a cycle, before its rollout, says nothing about its throughput.
        complete_cycles = [each for each in cycles if each.cycle < history.complete_cycle_count]
        get_start = history.manifest.settings.get_cycle_start
        start_s, end_s = (
            get_start(cycles[0].cycle),
            min(get_start(cycles[-1].cycle + 1), history.end_s),
        )
        duration_s = sum(min(get_start(c.cycle + 1), end_s) - get_start(c.cycle) for c in cycles)
        return cls(
            cycles,
            {
                "isolation": check_isolation(history, cycles, references),
                "durability": check_durability(history),
                "overload": check_overload(cycles, duration_s),
                "fallback": check_fallback(history, cycles),
                "throughput": check_throughput(complete_cycles, silent_cycles),
            },
            {"drains": check_drains(history), "freezes": check_freezes(history)}
            | judge_policy(history.policies.policies, policy_findings),
            dict(Counter(writer for writer, log in logs for _ in log.select_events(LogGap))),
            list(_list_unknown_intervals(history, start_s, end_s)),
        )


def _list_unknown_intervals(
    history: History, start_s: float, end_s: float
) -> Iterator[UnknownInterval]:
    settings = history.manifest.settings
    periods = {router: history.list_traffic_gaps(router) for router in history.states}
    for interval in merge_gaps(itertools.chain(*periods.values()), start_s, end_s):
        since_s, until_s = interval.since_s, interval.time_s
        routers = [router for router, gaps in periods.items() if merge_gaps(gaps, since_s, until_s)]
        cycle = settings.get_cycle(since_s + TIME_TOLERANCE_S)
        names = [history.network.topology.router_names[router] for router in routers]
        yield UnknownInterval(names, cycle, settings.get_offset(cycle, since_s), until_s - since_s)
    if history.unlogged_s and end_s == history.end_s:
        cycle, names = settings.get_cycle(end_s), list(history.network.topology.router_names)
        yield UnknownInterval(names, cycle, settings.get_offset(cycle, end_s), history.unlogged_s)
