"""When a controller plans. Sites 0 and 1 share the 30 Gbps that lead to site 3."""

import math
from dataclasses import replace

import numpy as np
import pytest

from geltrun.controller.scheduler import PlanningScheduler
from geltrun.model.link_state import LinkState
from geltrun.model.settings import ClusterSettings, Mode
from geltrun.model.shares import quantize_shares
from geltrun.te.planner import Planner
from tests.te.test_planner import LADDER, build_config, build_estimate


def start_scheduler(mode=Mode.BUDGETED):
    """Return a scheduler that has planned 2 Gbps from site 0 and 10 Gbps from site 1."""
    config = build_config(LADDER, build_estimate({(0, 3): 2, (1, 3): 10}))
    scheduler = PlanningScheduler(config, ClusterSettings(mode), Planner(config, mode))
    set_rates(scheduler, 2, 10, 0)
    assert run_job(scheduler, 0) == "telemetry"
    return scheduler


def set_rates(scheduler, first_gbps, second_gbps, now_s):
    estimate = build_estimate({(0, 3): first_gbps, (1, 3): second_gbps})
    scheduler.set_estimate(replace(estimate, cycle=int(now_s // 300)), now_s)


def start_job(scheduler, now_s):
    return scheduler.start_job(lambda *_: np.ones(LADDER.arc_count), now_s)


def run_job(scheduler, now_s):
    """Return the trigger of the job that was due, if any."""
    if job := start_job(scheduler, now_s):
        scheduler.finish_job(job.run())
    return job and job.trigger


def test_a_change_that_the_headends_absorb_causes_no_plan():
    scheduler = start_scheduler()
    set_rates(scheduler, 4, 6, 10)
    assert scheduler.get_start_time(10) == math.inf


def test_without_rate_limits_the_same_change_causes_a_plan():
    scheduler = start_scheduler(Mode.REGULARIZED)
    set_rates(scheduler, 4, 6, 10)
    assert run_job(scheduler, 10) == "demand"


def test_a_change_that_exceeds_an_allowance_causes_a_plan_at_once():
    scheduler = start_scheduler()
    set_rates(scheduler, 27, 2, 10)
    assert run_job(scheduler, 10) == "demand"


def test_a_change_during_a_solve_is_compared_with_its_result():
    scheduler = start_scheduler()
    set_rates(scheduler, 27, 2, 10)
    job = start_job(scheduler, 10)
    set_rates(scheduler, 2, 19, 20)
    scheduler.finish_job(job.run())
    assert run_job(scheduler, 21) == "demand"


def test_an_overload_causes_no_further_plan_until_it_changes():
    scheduler, triggers = start_scheduler(), []
    for now_s, second_gbps in (10, 40), (20, 40), (30, 1):
        set_rates(scheduler, 40, second_gbps, now_s)
        triggers.append(run_job(scheduler, now_s))
    assert triggers == ["demand", None, "demand"]


def test_a_cycle_is_planned_from_its_first_read_if_that_shows_a_loss():
    scheduler = start_scheduler()
    set_rates(scheduler, 27, 2, 300)
    assert run_job(scheduler, 300) == "telemetry"


def test_a_cycle_is_otherwise_planned_from_its_second_read_or_after_a_timeout():
    scheduler = start_scheduler()
    set_rates(scheduler, 2, 10, 300)
    assert scheduler.get_start_time(300) == 311
    set_rates(scheduler, 2, 10, 310)
    job = start_job(scheduler, 310)
    assert (job.trigger, job.triggered_at_s, job.cycle) == ("telemetry", 310, 1)


def test_a_cycle_after_a_missed_one_is_planned_from_its_first_read():
    scheduler = start_scheduler()
    set_rates(scheduler, 2, 10, 600)
    assert run_job(scheduler, 600) == "telemetry"


def test_a_failure_does_not_wait_for_the_second_read():
    scheduler = start_scheduler()
    set_rates(scheduler, 2, 10, 300)
    scheduler.set_link_state(LinkState(down_links=frozenset([0])), 302)
    assert scheduler.get_start_time(302) == pytest.approx(302.1)
    assert run_job(scheduler, 302.2) == "link_state"


@pytest.mark.parametrize("change", [0.02, 0.11])
def test_a_small_change_of_exact_rates_that_loses_traffic_causes_a_plan(change):
    scheduler = start_scheduler()
    set_rates(scheduler, 15, 15, 10)
    assert run_job(scheduler, 10) == "demand"
    for now_s in 20, 30, 40:
        set_rates(scheduler, 15, 15, now_s)
        assert run_job(scheduler, now_s) is None
    set_rates(scheduler, 15 * (1 + change), 15 * (1 - change), 50)
    assert run_job(scheduler, 50) == "demand"


def test_noise_on_a_full_link_causes_no_plan():
    scheduler = start_scheduler()
    set_rates(scheduler, 15, 15, 10)
    assert run_job(scheduler, 10) == "demand"
    for now_s in range(20, 300, 10):
        noise_gbps = 0.5 * (-1) ** (now_s // 10)
        set_rates(scheduler, 15 + noise_gbps, 15 - noise_gbps, now_s)
        assert run_job(scheduler, now_s) is None


def test_traffic_to_an_unreachable_site_causes_no_plan():
    scheduler = start_scheduler()
    links = np.flatnonzero((LADDER.link_source == 3) | (LADDER.link_target == 3))
    scheduler.set_link_state(LinkState(frozenset(links.tolist())), 1)
    assert run_job(scheduler, 2) == "link_state"
    set_rates(scheduler, 20, 5, 10)
    assert scheduler.get_start_time(10) == math.inf


def test_a_returning_site_whose_backup_policies_suffice_needs_no_prompt_repair():
    config = build_config(LADDER, build_estimate({(0, 3): 2, (1, 3): 10}))
    site_slice = (np.arange(LADDER.site_count) == 3).astype(np.int32)
    config = replace(config, network=replace(config.network, site_slice=site_slice))
    scheduler = PlanningScheduler(config, ClusterSettings(), Planner(config, Mode.BUDGETED))
    set_rates(scheduler, 2, 10, 0)
    assert run_job(scheduler, 0) == "telemetry"
    links = np.flatnonzero((LADDER.link_source == 3) | (LADDER.link_target == 3))
    scheduler.set_link_state(LinkState(frozenset(links.tolist())), 1)
    assert run_job(scheduler, 2) == "link_state"
    scheduler.set_link_state(LinkState(), 20)
    assert scheduler.get_start_time(20) == 23


def test_a_change_among_sites_that_no_planned_router_reaches_causes_no_plan():
    scheduler, ends = start_scheduler(), np.array([LADDER.link_source, LADDER.link_target])
    inner_link = int(np.flatnonzero((ends == 3).any(axis=0) & (ends > 1).all(axis=0))[0])
    sites = frozenset(ends[:, inner_link].tolist())
    links = frozenset(np.flatnonzero(np.isin(ends, list(sites)).any(axis=0)).tolist())
    scheduler.set_link_state(LinkState(links - {inner_link}), 1)
    scheduler.set_unresponsive_routers(sites, 1)
    assert run_job(scheduler, 2) == "link_state"
    scheduler.set_link_state(LinkState(links), 20)
    assert scheduler.get_start_time(20) == math.inf


@pytest.mark.parametrize("is_first", [True, False])
def test_a_first_result_for_shares_that_have_since_grown_is_solved_again(is_first):
    def report_share(fraction, now_s):
        units = quantize_shares(np.full(LADDER.arc_count, fraction)).tobytes()
        scheduler.set_granted_units(0, units, now_s)

    config = build_config(LADDER, build_estimate({(0, 3): 2, (1, 3): 10}))
    scheduler = PlanningScheduler(config, ClusterSettings(), Planner(config, Mode.BUDGETED))
    scheduler = scheduler if is_first else start_scheduler()
    report_share(0.03, 300)
    set_rates(scheduler, 2, 10, 300)
    job = start_job(scheduler, 330)
    report_share(0.9, 331)
    assert scheduler.finish_job(job.run()) is not is_first
    assert not is_first or run_job(scheduler, 332) == "telemetry"


def test_failures_preempt_jobs_only_until_those_have_taken_as_long_as_a_solve():
    scheduler, is_preempted = start_scheduler(), []
    scheduler.record_solve_end(1.0)
    set_rates(scheduler, 27, 2, 300)
    for link, start_s in enumerate([300.0, 300.4, 300.8, 301.2]):
        job = start_job(scheduler, start_s)
        scheduler.set_link_state(LinkState(frozenset([link])), start_s + 0.4)
        is_preempted.append(scheduler.is_preempted(job.inputs))
        if is_preempted[-1]:
            scheduler.cancel_job(job, start_s + 0.4)
            scheduler.repeat_request(job.trigger, job.triggered_at_s)
            assert not job.run().routings
    assert is_preempted == [True, True, True, False]
    assert (job.trigger, job.triggered_at_s) == ("telemetry", 300)
    assert scheduler.finish_job(job.run())


def test_a_new_cycle_preempts_only_the_job_of_another_trigger():
    scheduler = start_scheduler()
    set_rates(scheduler, 27, 2, 299)
    job = start_job(scheduler, 299)
    assert not scheduler.delays_cycle(job)
    set_rates(scheduler, 27, 2, 300)
    assert scheduler.delays_cycle(job)
    assert not scheduler.delays_cycle(replace(job, trigger="telemetry"))


def test_a_router_that_stops_responding_preempts_a_job():
    scheduler = start_scheduler()
    set_rates(scheduler, 27, 2, 10)
    job = start_job(scheduler, 10)
    scheduler.set_unresponsive_routers(frozenset([0]), 11)
    assert scheduler.is_preempted(job.inputs)


@pytest.mark.parametrize(("rollout_s", "expected_s"), [(0.6, 0.0), (1.5, 0.5), (9.0, 2.0)])
def test_only_a_slow_rollout_delays_the_next_replan(rollout_s, expected_s):
    scheduler = start_scheduler()
    scheduler.set_installing(True, 10 - rollout_s)
    scheduler.set_installing(False, 10)
    set_rates(scheduler, 27, 2, 10)
    assert scheduler.get_start_time(10) == pytest.approx(10 + expected_s)
