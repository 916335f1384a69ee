"""Fault schedules that have violated an invariant; see journal/schedules-after-share-rounds.md."""

import math

import pytest

from checking.devices import add_devices
from checking.dynamic_shares import DynamicShareSchedule
from checking.fuzzing import FaultSchedule
from checking.loan_schedules import LoanSchedule
from checking.machine_faults import MachineSchedule
from checking.operator import MigrationSchedule, OperatorSchedule
from checking.siblings import SiblingSchedule

SHARE_FAULTS = ["share_partition", "share_isolation", "share_owner_restart", "share_site_cut"]
SHARE_FAULTS += ["share_replay", "crash", "mass_reboot", "router_pause"]


@pytest.fixture(autouse=True, params=["shipped", "without-restoration"])
def select_configuration(request, monkeypatch):
    """Most seeds predate ``controller.restoration``, whose plans shift their later faults."""
    if request.param == "without-restoration":
        monkeypatch.setattr("geltrun.model.outages.MIN_OUTAGE_FRACTION", math.inf)
        monkeypatch.setattr("geltrun.controller.election.RETURN_QUIET_TIME_S", -math.inf)


def test_a_router_with_siblings_keeps_admitting_traffic_after_clock_faults():
    SiblingSchedule(9400001, None, ()).run()


def test_the_floor_ends_promptly_after_restarts_and_share_faults():
    DynamicShareSchedule(9102006, None, SHARE_FAULTS).run()


def test_skewed_clocks_that_were_right_for_half_a_second_are_no_time_source():
    SiblingSchedule(42000117, None, ()).run()


def test_a_corrected_wall_clock_completes_a_vote_within_the_deadlines():
    MachineSchedule(41005048, None, ()).run()


def test_a_router_with_siblings_keeps_admitting_traffic_under_a_new_controller():
    SiblingSchedule(63000069, None, ()).run()


def test_a_late_plan_does_not_stop_a_router_whose_quarantine_has_ended():
    SiblingSchedule(41005565, None, ()).run()


def test_a_vote_of_skewed_clocks_corrects_a_region_with_a_wrong_time():
    OperatorSchedule(41007409, None, ()).run()


@pytest.mark.parametrize(
    ("schedule_type", "seed"),
    [(SiblingSchedule, 42000117), (OperatorSchedule, 41007409)],
)
def test_skewed_clocks_decide_the_time_before_the_timeout(monkeypatch, schedule_type, seed):
    """Only the checker loses its allowance for the timeout. The routers keep theirs."""
    monkeypatch.setattr("checking.clock_invariant.VOTE_TIMEOUT_S", 0.0)
    schedule_type(seed, None, ()).run()


def test_a_witness_of_two_writes_stays_in_service_after_the_restore_of_its_neighbour():
    schedule = DynamicShareSchedule(96003020, None, ())
    add_devices(schedule, 96003020)
    schedule.run()


def test_a_late_witness_repeats_no_quarantine():
    DynamicShareSchedule(51000008, None, ()).run()


def test_votes_stay_valid_while_unconfirmed_clocks_slew():
    MachineSchedule(51000136, None, ()).run()


def test_a_slow_release_of_an_allowance_stops_no_router():
    MigrationSchedule(51022059, None, ()).run()


def test_a_heal_waits_for_a_revoked_router_whose_own_heal_is_in_flight():
    schedule = FaultSchedule(51027210, None, ())
    add_devices(schedule, 51027210)
    schedule.run()


def test_the_first_phase_of_a_rollout_stops_no_router():
    schedule = OperatorSchedule(4093, None, ())
    add_devices(schedule, 4093)
    schedule.run()


def test_a_router_that_has_resumed_from_a_restored_image_keeps_admitting_traffic():
    DynamicShareSchedule(51023024, None, ()).run()


def test_a_floor_that_outlasts_the_release_of_static_shares_revokes_the_loans():
    LoanSchedule(51028008, ()).run()


@pytest.mark.parametrize("seed", [71000469, 71000523, 81001263])
def test_a_rollout_for_a_drain_stops_no_router_without_estimated_traffic(seed):
    MigrationSchedule(seed, None, ()).run()


def test_a_vote_of_skewed_clocks_moves_no_clock_beyond_the_tolerance():
    schedule = DynamicShareSchedule(71000570, None, ())
    add_devices(schedule, 71000570)
    schedule.run()


def test_a_slow_response_causes_no_endless_clock_steps():
    schedule = SiblingSchedule(81000875, None, ())
    add_devices(schedule, 81000875)
    schedule.run()


def test_an_interrupted_announcement_revokes_no_member_that_has_lost_its_disk():
    OperatorSchedule(93002197, None, ()).run()


def test_a_returning_hub_leaves_no_running_router_to_be_revoked():
    schedule = OperatorSchedule(95000365, None, ())
    add_devices(schedule, 95000365)
    schedule.run()


@pytest.mark.parametrize(
    ("schedule_type", "seed"), [(SiblingSchedule, 96002405), (MigrationSchedule, 96003465)]
)
def test_the_device_of_a_revoked_router_stays_cut_off_in_a_joint_restart(schedule_type, seed):
    schedule = schedule_type(seed, None, ())
    add_devices(schedule, seed)
    schedule.run()


def test_a_restore_stops_no_router_that_has_run_since_the_first_start():
    OperatorSchedule(97000207, None, ()).run()
