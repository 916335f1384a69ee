from functools import partial

import pytest

from checking.invariants import InvariantError
from checking.loan_schedules import LoanSchedule
from tests.router.shares import planted_bugs
from tests.router.shares.test_forgotten_records import Line

pytestmark = pytest.mark.usefixtures("silence_logging")

PARTITIONS = "partition", "partition"
OUTAGE = "share_outage", "reboot"


@pytest.mark.parametrize("seed", range(6))
def test_loans_on_a_sparse_network_keep_every_invariant(seed):
    LoanSchedule(seed).run()


def test_the_schedules_detect_a_headend_that_uses_a_larger_floor_than_owners_reserve(monkeypatch):
    monkeypatch.setattr("checking.loan_invariants.FLOOR_FRACTION", 0.1)
    with pytest.raises(InvariantError, match=r"division|policer"):
        LoanSchedule(0).run()


@pytest.mark.parametrize(
    ("seed", "kinds"),
    [
        pytest.param(113, ["pause", "pause"], id="a paused router delays a revocation"),
        pytest.param(29, ["migration", "reboot", "partition"], id="a grant follows a rollback"),
        pytest.param(46, ["one_sided_partition"], id="a cut is detected on one side"),
        pytest.param(262, ["successive_failures"], id="successive failures isolate a router"),
        pytest.param(2, PARTITIONS, id="two partitions, seed 2"),
        pytest.param(18, PARTITIONS, id="two partitions, seed 18"),
        pytest.param(2891, (), id="mixed faults, seed 2891"),
        pytest.param(1032, (), id="a region heals at both of its ends"),
        pytest.param(1116, (), id="a copy comes from an owner that was its own relay"),
        pytest.param(3022, (), id="a relay is on the floor of only its own arcs"),
        pytest.param(5193, (), id="brief static shares follow a cut"),
        pytest.param(6185, (), id="a side has forgotten a revocation that it has echoed"),
        pytest.param(9296, (), id="a relay answers just before it knows its leases"),
        pytest.param(2400, (), id="a revocation reaches a distant owner late"),
        pytest.param(3119, (), id="a loan closely follows static shares"),
        pytest.param(3568, (), id="static shares follow a revocation"),
        pytest.param(3580, (), id="a floor outlasts static shares"),
        pytest.param(30126, (), id="pauses delay a revocation on its way to an owner"),
        pytest.param(41168, (), id="only the revoking router has detected a cut"),
        pytest.param(60279, (), id="a minority revokes its loans"),
        pytest.param(10125, (), id="a router starts with static shares in a partition"),
        pytest.param(102965, (), id="a router resumes while others are isolated"),
        pytest.param(3952, (), id="a relay returns from a minority"),
        pytest.param(42000130, (), id="an outage closely follows the grants after a reset"),
        pytest.param(55000136, (), id="an owner resumes beside a cut"),
    ],
)
def test_a_rare_schedule_keeps_every_invariant(seed, kinds):
    LoanSchedule(seed, kinds).run()


@pytest.mark.parametrize(
    ("plant_bug", "seed", "kinds", "invariant"),
    [
        (planted_bugs.omit_floor_after_cut, 2, PARTITIONS, "division|policer"),
        (planted_bugs.release_leases_at_once, 0, ["mode_change"], "division|policer"),
        (planted_bugs.release_leases_at_once, 1, ["mode_change"], "division|policer"),
        (planted_bugs.release_leases_before_their_owners, 0, ["mode_change"], "policer"),
        (planted_bugs.borrow_despite_revocation, 0, ["mode_change"], "division|policer"),
        (planted_bugs.copy_grants_without_leases, 0, OUTAGE, "policer"),
        (planted_bugs.omit_flooded_requests, 0, OUTAGE, "provisioned"),
        (planted_bugs.police_a_revocation_at_once, 3, ["mode_change"], "policer"),
        (planted_bugs.omit_deployment_hash, 0, ["migration"], "division|policer"),
        (planted_bugs.omit_revocations, 12, OUTAGE, "provisioned"),
        (planted_bugs.renew_leases_without_grants, 12, OUTAGE, "provisioned"),
    ],
)
def test_a_recorded_schedule_detects_a_planted_bug(monkeypatch, plant_bug, seed, kinds, invariant):
    LoanSchedule(seed, kinds).run()
    plant_bug(monkeypatch)
    with pytest.raises(InvariantError, match=invariant):
        LoanSchedule(seed, kinds).run()


def run_double_failure():
    """On a line of 11 sites, the links 3 and 4 fail together. Sites 0 to 3 hear of neither."""
    schedule = LoanSchedule(1032, ["share_outage"])
    schedule.cluster.set_share_outage = lambda *_: None
    link_layer, scheduler = schedule.cluster.link_layer, schedule.cluster.scheduler
    link_layer.slow_probability[:] = 0

    def omit_link_3(set_down_links, links):
        set_down_links([link for link in links if link != 3])

    schedule.cluster.start_nodes()
    scheduler.run_until(5, schedule._check_state)
    for link in 3, 4:
        speaker = link_layer.speakers[link]
        speaker.set_down_links = partial(omit_link_3, speaker.set_down_links)
        link_layer.set_link_failure(link, True)
    for link, time_s in (4, 10), (3, 12):
        scheduler.call_at(time_s, partial(link_layer.set_link_failure, link, False))
    scheduler.run_until(13, schedule._check_state)
    assert not link_layer.speakers[0].synchronizer.database.link_state.down_links


def test_a_heal_waits_for_the_routers_behind_an_undetected_failure(monkeypatch):
    run_double_failure()
    planted_bugs.await_no_echo(monkeypatch)
    with pytest.raises(InvariantError, match=r"division|policer"):
        run_double_failure()


def run_return_without_later_grants():
    """Sites 8 to 10 return and leave the floor. Then no share message reaches site 10."""
    line = Line()
    for time_s, has_failed in (3, True), (20, False):
        line.run_until(time_s)
        line.set_link_failure(7, has_failed)
    line.run_until(25)
    line.schedule.environment.blocked_receivers[10] += 1
    line.run_until(45)


def test_a_router_that_has_returned_is_awaited_again(monkeypatch):
    run_return_without_later_grants()
    planted_bugs.keep_cut_after_return(monkeypatch)
    with pytest.raises(InvariantError, match=r"division|policer"):
        run_return_without_later_grants()


def test_the_checks_detect_a_cut_that_outlasts_a_return(monkeypatch):
    def lose_messages_to_a_returned_router():
        line = Line()
        for time_s, has_failed in (3, True), (25, False):
            line.run_until(time_s)
            line.set_link_failure(7, has_failed)
        line.run_until(30)
        line.cluster.environment.draw_share_delays = lambda router, _: (0.0,) * (router != 10)
        line.run_until(70)

    lose_messages_to_a_returned_router()
    planted_bugs.keep_cut_after_return(monkeypatch)
    with pytest.raises(InvariantError, match=r"division|policer"):
        lose_messages_to_a_returned_router()
