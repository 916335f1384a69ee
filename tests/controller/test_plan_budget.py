"""At most 60 plans per cycle. Each job counts as a rollout of two phases to both routers."""

import numpy as np
import pytest

from geltrun.model.link_state import LinkState
from tests.controller.test_scheduler import run_job, set_rates, start_scheduler
from tests.te.test_planner import LADDER

MAX_PLAN_COUNT = 60


def count_plans(scheduler, change_inputs):
    """Change the inputs once per second of cycle 0."""
    plan_count = 0
    for now_s in np.arange(1, 300, 0.5):
        if now_s.is_integer():
            change_inputs(int(now_s))
        if run_job(scheduler, now_s):
            scheduler.record_sent([0, 1, 0, 1], now_s)
            plan_count += 2
    return plan_count


def exhaust_budget(scheduler):
    scheduler.record_sent([0] * 50, 5)


def test_changing_demand_causes_at_most_60_plans():
    scheduler = start_scheduler()

    def alternate_rates(now_s):
        step_gbps = 0.6 * (-1) ** (now_s // 2)
        set_rates(scheduler, 15 + step_gbps, 15 - step_gbps, now_s)

    assert 30 <= count_plans(scheduler, alternate_rates) <= MAX_PLAN_COUNT


@pytest.mark.parametrize("duration_s", [4, 5, 8])
def test_a_flapping_link_causes_at_most_60_plans(duration_s):
    scheduler = start_scheduler()

    def toggle_link(now_s):
        scheduler.set_link_state(LinkState(frozenset([0] * (now_s // duration_s % 2))), now_s)

    assert 30 <= count_plans(scheduler, toggle_link) <= MAX_PLAN_COUNT


@pytest.mark.parametrize("duration_s", [1, 2])
def test_brief_failures_that_lose_no_traffic_cause_only_the_first_repair(duration_s):
    scheduler = start_scheduler()

    def toggle_link(now_s):
        scheduler.set_link_state(LinkState(frozenset([0] * (now_s // duration_s % 2))), now_s)

    assert 2 <= count_plans(scheduler, toggle_link) <= 4


def test_changing_demand_leaves_plans_for_a_repair():
    scheduler = start_scheduler()
    scheduler.record_sent([0] * 20, 5)
    scheduler.set_link_state(LinkState(frozenset([0])), 10)
    assert scheduler.get_start_time(10) == pytest.approx(10.1)


def test_a_drain_and_a_returning_router_do_not_wait_for_the_budget():
    scheduler = start_scheduler()
    exhaust_budget(scheduler)
    scheduler.set_link_state(LinkState(drained_links=frozenset([0])), 10)
    assert run_job(scheduler, 10.1) == "link_state"
    scheduler.set_unresponsive_routers(frozenset([0]), 20)
    assert run_job(scheduler, 20) == "router_state"
    scheduler.set_unresponsive_routers(frozenset(), 30)
    assert run_job(scheduler, 30) == "router_state"


def test_all_waits_of_a_cycle_lose_under_three_percent():
    scheduler, wait_s = start_scheduler(), 0.0
    exhaust_budget(scheduler)
    for index, now_s in enumerate(range(10, 300, 10)):
        set_rates(scheduler, *[(29, 1), (1, 29)][index % 2], now_s)
        start_s = scheduler.get_start_time(now_s)
        assert run_job(scheduler, start_s) == "demand"
        wait_s += start_s - now_s
    assert 0 < wait_s * 28 / 30 < 0.03 * 300


def test_a_site_that_becomes_reachable_does_not_wait_for_the_budget():
    scheduler = start_scheduler()
    scheduler.set_link_state(LinkState(frozenset(range(LADDER.link_count))), 1)
    assert run_job(scheduler, 2) == "link_state"
    exhaust_budget(scheduler)
    scheduler.set_link_state(LinkState(), 20)
    assert scheduler.get_start_time(20) == pytest.approx(20.1)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="replans exceed 60 plans in a cycle if waiting would lose over 2.5% of its traffic",
)
def test_large_changes_of_demand_cause_at_most_60_plans():
    scheduler = start_scheduler()

    def swap_rates(now_s):
        set_rates(scheduler, *[(29, 1), (1, 29)][now_s // 5 % 2], now_s)

    assert count_plans(scheduler, swap_rates) <= MAX_PLAN_COUNT


def test_a_failure_and_a_heal_that_lose_traffic_do_not_wait_for_the_budget():
    scheduler = start_scheduler()
    set_rates(scheduler, 15, 15, 1)
    assert run_job(scheduler, 1) == "demand"
    exhaust_budget(scheduler)
    link = int(np.flatnonzero((LADDER.link_source == 3) | (LADDER.link_target == 3))[0])
    for now_s, down_links in (20, [link]), (40, []):
        scheduler.set_link_state(LinkState(frozenset(down_links)), now_s)
        assert run_job(scheduler, now_s + 0.1) == "link_state"


@pytest.mark.parametrize("step_gbps", [2.5, 3.0])
def test_a_change_at_every_read_and_share_transfer_causes_at_most_60_plans(step_gbps):
    scheduler, generator = start_scheduler(), np.random.default_rng(1)

    def draw_rates(now_s):
        if now_s % 10 in (0, 3):
            change_gbps = generator.normal(0, step_gbps)
            set_rates(scheduler, 10 + change_gbps, 20 - change_gbps, now_s)

    assert 40 <= count_plans(scheduler, draw_rates) <= MAX_PLAN_COUNT


def test_traffic_that_cannot_be_served_does_not_prolong_a_wait():
    scheduler = start_scheduler()
    set_rates(scheduler, 300, 0.1, 1)
    assert run_job(scheduler, 1) == "demand"
    exhaust_budget(scheduler)
    set_rates(scheduler, 300, 10, 10)
    assert (scheduler.get_start_time(10) - 10) * 10 / 30 < 0.03 * 300
