import numpy as np
import pytest

from checking.share_exploration import explore_transfers
from geltrun.router.shares.owner import Grant, ShareOwner
from geltrun.router.shares.timing import ShareTiming

PLANTED_BUGS = {
    "no acknowledgment": (ShareOwner, "_compute_reservations", lambda owner, _: owner.grant.share),
    "no clock margin": (
        ShareOwner,
        "_get_release_time",
        lambda owner, grant: grant.issued_at_s + owner._timing.lease_s,
    ),
    "old grants after a restart": (ShareTiming, "compute_restart_bound", lambda _, now_s: now_s),
    "an owner forgets its grants": (
        Grant,
        "build_unknown",
        lambda shape, time_s: Grant(time_s, time_s, np.zeros(shape)),
    ),
}


def test_no_order_of_grants_restarts_and_expiries_exceeds_the_capacity():
    state_count, violation = explore_transfers(max_depth=5)
    assert violation is None
    assert state_count > 1000


@pytest.mark.parametrize("name", PLANTED_BUGS)
def test_the_exploration_finds_a_planted_bug(name, monkeypatch):
    monkeypatch.setattr(*PLANTED_BUGS[name])
    assert explore_transfers(max_depth=6)[1] is not None


def test_acknowledgments_from_before_a_backward_clock_step_release_nothing():
    owner = ShareOwner(Grant.build_unknown((2, 1), 70.0), ShareTiming(10.0, 40.0, 2.25))
    target = np.array([[0.9], [0.1]])
    owner.issue_grant(target, 71.0)
    owner.record_acknowledgments(np.full(2, 99.0))
    owner.issue_grant(target, 72.0)
    assert not owner.grant.share.any()
    owner.record_acknowledgments(np.full(2, 71.0))
    owner.issue_grant(target, 73.0)
    assert owner.grant.share == pytest.approx(target)
