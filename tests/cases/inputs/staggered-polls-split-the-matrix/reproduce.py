"""Routers that are polled at different offsets must form one matrix per interval."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.oracles import run_plan
from harness.workspace import IS_CONTROL, run_checks

SITES = "ABCDEF"
START_TIME_S = 1767600000
TOTAL_GBPS = 300.0  # 30 pairs of 10 Gbps, at all times


def check_total(workspace, polls, rate_gbps=10, may_refuse=False):
    """``polls`` holds (seconds, source). The busiest matrix must total ``TOTAL_GBPS``."""
    links = [(SITES[index - 1], SITES[index], 40, 1) for index in range(len(SITES))]
    rows = [
        (START_TIME_S + time_s, source, target, rate_gbps)
        for time_s, source in sorted(polls)
        for target in SITES
        if target != source
    ]
    workspace.write_csv("links.csv", "source,target,capacity_gbps,latency_ms", links)
    workspace.write_csv("traffic.csv", "time,source,target,rate_gbps", rows)
    plan, stderr = run_plan(workspace, "links.csv", "--traffic", "traffic.csv")
    if plan is None:
        return may_refuse, f"expected {TOTAL_GBPS} Gbps offered; observed {stderr!r}"
    offered_gbps = plan["summary"]["offered_gbps"]
    return (
        offered_gbps == TOTAL_GBPS,
        f"expected {TOTAL_GBPS} Gbps offered; observed {offered_gbps} ({stderr!r})",
    )


def check_changed_offset(workspace):
    """A day of 5-minute polls on whole minutes. From noon, router C is polled 2 minutes earlier."""
    shift_s = 0 if IS_CONTROL else -120
    return check_total(
        workspace,
        [
            (300 * poll + 60 * (index % 5) + shift_s * (site == "C" and poll >= 144), site)
            for poll in range(288)
            for index, site in enumerate(SITES)
        ],
        may_refuse=True,
    )


def check_one_late_poll(workspace):
    """The same day, in which one poll of router C is 2 minutes late."""
    delay_s = 0 if IS_CONTROL else 120
    return check_total(
        workspace,
        [
            (300 * poll + 60 * (index % 5) + delay_s * (site == "C" and poll == 144), site)
            for poll in range(288)
            for index, site in enumerate(SITES)
        ],
        may_refuse=True,
    )


def check_single_poll(workspace):
    """One poll of all routers, which takes 35 s."""
    step_s = 5 if IS_CONTROL else 7
    return check_total(workspace, [(step_s * index, site) for index, site in enumerate(SITES)])


def check_two_routers_per_site_in_one_poll(workspace):
    """Each site has two routers with half of its traffic. Their times differ by 1 s."""
    offsets_s = (0, 0 if IS_CONTROL else 1)
    return check_total(workspace, [(offset_s, site) for site in SITES for offset_s in offsets_s], 5)


def check_two_routers_per_site_in_a_series(workspace):
    offsets_s = (0, 0 if IS_CONTROL else 1)
    polls = [
        (300 * poll + offset_s, site)
        for poll in range(24)
        for site in SITES
        for offset_s in offsets_s
    ]
    return check_total(workspace, polls, 5)


def check_jitter_within_a_quarter(workspace):
    """Of 24 polls, one is 40 s late and the next is 40 s early. The documented limit is 75 s."""
    jitter_s = {} if IS_CONTROL else {10: 40, 11: -40}
    return check_total(
        workspace,
        [(300 * poll + jitter_s.get(poll, 0), site) for poll in range(24) for site in SITES],
    )


run_checks(
    check_one_late_poll,
    check_changed_offset,
    check_single_poll,
    check_two_routers_per_site_in_one_poll,
    check_two_routers_per_site_in_a_series,
    check_jitter_within_a_quarter,
)
