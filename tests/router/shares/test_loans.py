import pytest

from checking.invariants import InvariantError
from checking.loan_schedules import LoanSchedule
from tests.router.shares import planted_bugs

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
        (planted_bugs.omit_floor_after_cut, 12, PARTITIONS, "division|policer"),
        (planted_bugs.release_leases_at_once, 2, PARTITIONS, "division"),
        (planted_bugs.release_leases_before_their_owners, 0, ["mode_change"], "policer"),
        (planted_bugs.borrow_despite_revocation, 0, ["mode_change"], "division|policer"),
        (planted_bugs.keep_cut_after_return, 2, PARTITIONS, "division"),
        (planted_bugs.omit_heal_delay_after_cut, 12, ["one_sided_partition"], "division"),
        (planted_bugs.copy_grants_without_leases, 0, OUTAGE, "policer"),
        (planted_bugs.omit_flooded_requests, 0, OUTAGE, "provisioned"),
        (planted_bugs.police_a_revocation_at_once, 2, PARTITIONS, "policer"),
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
