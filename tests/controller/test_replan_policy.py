"""Which routers a replan covers, and pacing. Sites 0 to 9 share 1,000 Gbps from a hub to a sink."""

import numpy as np
import pytest

from geltrun.controller.reported_shares import ReportedShares
from geltrun.controller.scheduler import PlanningScheduler
from geltrun.model.link_state import LinkState
from geltrun.model.settings import ClusterSettings, Mode
from geltrun.model.shares import SHARE_UNIT_COUNT
from geltrun.router.headend import fit_policies
from geltrun.te.planner import Planner
from tests.te.test_planner import build_config, build_estimate
from tests.topologies import build_topology

HUB, SINK = 10, 11
STAR = build_topology([(site, HUB, 2000, 1) for site in range(HUB)] + [(HUB, SINK, 1000, 1)])
CONFIG = build_config(STAR, build_estimate({(site, SINK): 50 for site in range(HUB)}))


def start_scheduler():
    return PlanningScheduler(CONFIG, ClusterSettings(), Planner(CONFIG, Mode.BUDGETED))


def plan_rates(scheduler, rate_gbps, now_s):
    """Return the new routings, or None if no plan is due at ``now_s``."""
    rates = {(site, SINK): each for site, each in enumerate(rate_gbps)}
    scheduler.set_estimate(build_estimate(rates), now_s)
    if job := scheduler.start_job(lambda *_: np.ones(STAR.arc_count), now_s):
        scheduler.finish_job(result := job.run())
        return result.routings
    return None


def compute_admitted_rate(routing, offered_gbps):
    budget_gbps = routing.allowance.to_dense(STAR.arc_count) * STAR.compute_arc_capacity()
    offered_gbps = offered_gbps * np.eye(STAR.site_count)[SINK]
    policies = fit_policies(routing.policies, budget_gbps, offered_gbps)
    return policies.compute_path_flow(offered_gbps).sum()


def encode_share(share):
    return np.full(STAR.arc_count, share * SHARE_UNIT_COUNT, "<u2").tobytes()


@pytest.mark.parametrize(("burst_gbps", "expected_count"), [(130, 3), (250, 5), (500, 12)])
def test_a_burst_replans_only_as_many_routers_as_it_needs(burst_gbps, expected_count):
    scheduler, rate_gbps = start_scheduler(), [*[50] * 9, burst_gbps]
    before = plan_rates(scheduler, [50] * 10, 0)
    after = plan_rates(scheduler, rate_gbps, 10)
    assert sum(after[site] is not before[site] for site in before) == expected_count
    admitted_gbps = [compute_admitted_rate(after[site], rate_gbps[site]) for site in range(HUB)]
    assert admitted_gbps == pytest.approx(rate_gbps)
    assert sum(each.allowance.to_dense(STAR.arc_count) for each in after.values()).max() <= 1
    assert plan_rates(scheduler, rate_gbps, 20) is None


def test_a_kept_router_is_compared_with_the_rates_of_its_own_plan():
    scheduler = start_scheduler()
    before = plan_rates(scheduler, [*[50] * 9, 20], 0)
    max_gbps = compute_admitted_rate(before[9], 1000)
    assert plan_rates(scheduler, [140, *[50] * 8, 0.99 * max_gbps], 10)[9] is before[9]
    after = plan_rates(scheduler, [140, *[50] * 8, 1.08 * max_gbps], 20)
    assert compute_admitted_rate(after[9], 1.08 * max_gbps) == pytest.approx(1.08 * max_gbps)


def test_an_overloaded_slice_that_plans_often_waits_for_shares_unless_the_change_is_large():
    scheduler = start_scheduler()
    scheduler.set_granted_units(0, encode_share(0.99), -10)
    rows = [[100, 125, *[110] * 8], [125, 100, *[110] * 8]]
    is_planned = [bool(plan_rates(scheduler, rows[index % 2], 10 * index)) for index in range(9)]
    assert is_planned == [True] * 8 + [False]
    assert scheduler.get_start_time(80) == pytest.approx(83.3)
    assert plan_rates(scheduler, [10, 215, *[110] * 8], 90)


def test_small_changes_of_a_large_loss_stop_causing_plans_also_during_a_repair():
    scheduler = start_scheduler()
    scheduler.set_link_state(LinkState(frozenset([9])), -1)
    rows = [[150] * 9, [151] * 9]
    is_planned = [bool(plan_rates(scheduler, rows[index % 2], 10 * index)) for index in range(12)]
    assert is_planned == [True] * 8 + [False] * 4


def test_an_idle_pair_resumes_on_a_full_link_without_a_new_plan():
    scheduler = start_scheduler()
    plan_rates(scheduler, [150] * 10, 0)
    routings = plan_rates(scheduler, [0, *[150] * 9], 10)
    assert compute_admitted_rate(routings[0], 150) > 0.02 * 150


def test_a_router_that_is_cut_off_reports_only_the_shares_of_its_own_arcs():
    shares, link_state = ReportedShares(CONFIG, ClusterSettings()), LinkState(frozenset([0]))
    shares.merge_report(1, encode_share(0.5), link_state, 0)
    shares.merge_report(0, encode_share(0.25), link_state, 0)
    assert shares.share == pytest.approx(np.where(STAR.arc_tail == 0, 0.25, 0.5), abs=1e-4)
