"""A command that selects dynamic shares again."""

import pytest

from checking.command_runner import CommandRunner
from geltrun.model.intent import SHARE_MODE_KEY, IntentRecord, Version, compute_repeat_step
from geltrun.model.shares import ShareMode
from geltrun.ops.operations.commands import change_share_mode
from tests.router.shares.test_reactions import LOAN_AT_S, start_loan


def test_selecting_dynamic_shares_again_ends_no_loan():
    ring, errors = start_loan(), []
    for step in range(600):
        if step in (0, 100):
            command = change_share_mode(range(6), ShareMode.DYNAMIC, Version(step + 1))
            CommandRunner(ring.cluster, command, errors.append)
        ring.run_until(LOAN_AT_S + (step + 1) / 10)
        assert ring.get_admitted_gbps(2) == pytest.approx(150), step
    assert errors == [None, None]


def test_a_borrower_that_has_missed_concurrent_static_shares_returns_its_loans_before_a_heal():
    ring = start_loan(lambda *_: True)
    cluster, borrower = ring.cluster, ring.cluster.routers[2]
    for site in 1, 2:  # They detect no cut.
        cluster.link_layer.speakers[site].set_down_links = lambda *_: None
    for link in 0, 2:
        cluster.link_layer.set_link_failure(link, True)
    cluster.routers[0].originate_advertisements([IntentRecord(SHARE_MODE_KEY, Version(1))])
    cluster.scheduler.run_until(LOAN_AT_S + 4)
    version = Version(2, step=compute_repeat_step(None))
    for site in 0, 2:
        record = IntentRecord(SHARE_MODE_KEY, version, share_mode=ShareMode.DYNAMIC)
        cluster.routers[site].originate_advertisements([record])
    cluster.scheduler.run_until(LOAN_AT_S + 5)
    assert ring.get_granted_share(2)[11] + ring.get_granted_share(5)[11] > 1
    assert not borrower.synchronizer.database.link_state.down_links
    cluster.link_layer.set_link_failure(0, False)

    def check_shares():
        if 0 not in cluster.routers[0].synchronizer.blocked_links:
            assert ring.get_granted_share(2)[11] + ring.get_granted_share(5)[11] <= 1

    cluster.scheduler.run_until(LOAN_AT_S + 7, check_shares)
    assert not cluster.routers[0].synchronizer.blocked_links
    assert borrower.synchronizer.database.revocations[2].until_s > LOAN_AT_S + 44
