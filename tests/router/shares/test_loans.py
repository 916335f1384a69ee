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


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(InvariantError, match="division|policer"),
    reason="an owner reserves 3% of a provisioned share, and a router of 0.4.0 uses 10%",
)
def test_loans_leave_each_slice_a_tenth_of_its_provisioned_share(monkeypatch):
    monkeypatch.setattr("checking.loan_invariants.FLOOR_FRACTION", 0.1)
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
        (planted_bugs.omit_hold_time_of_a_region, 46, ["one_sided_partition"], "division"),
        (planted_bugs.omit_hold_time_of_the_floor, 2891, (), "division|policer"),
        (planted_bugs.omit_flooding_time_of_an_isolation, 262, ["successive_failures"], "policer"),
        (planted_bugs.omit_reset_after_isolation, 12, PARTITIONS, "division|policer"),
        (planted_bugs.release_leases_at_once, 2, PARTITIONS, "division"),
        (planted_bugs.release_leases_before_their_owners, 18, PARTITIONS, "policer"),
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


def test_some_partition_detects_a_minority_that_acknowledges_for_the_others(monkeypatch):
    """Most do not, because a router that finds itself marked as isolated resets."""

    def run_schedules():
        for seed in range(30, 130):
            LoanSchedule(seed, PARTITIONS).run()

    planted_bugs.acknowledge_from_a_minority(monkeypatch)
    with pytest.raises(InvariantError, match=r"division|policer"):
        run_schedules()
