"""A paused router keeps its loans, so a revocation must cut it off within the flooding bound."""

from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.messages import LoanRevocation
from geltrun.router.heal_delay import HealDelay
from geltrun.router.liveness import MAX_HOLD_TIME_S, PAUSE_DETECTION_DELAY_S
from tests.router.shares.test_reactions import LOAN_AT_S, TOPOLOGY, revoke_loans, start_loan


def test_a_healed_link_carries_no_revoked_loan_of_a_borrower_with_a_long_hold_time():
    ring = start_loan(lambda *_: True)
    link_layer = ring.cluster.link_layer
    link_layer.set_paused(2, True, MAX_HOLD_TIME_S - PAUSE_DETECTION_DELAY_S)
    for link in 0, 2:
        link_layer.set_link_failure(link, True)
    revoke_loans(ring, 5)
    ring.cluster.scheduler.run_until(LOAN_AT_S + 6)
    link_layer.set_link_failure(0, False)
    ring.cluster.scheduler.run_until(LOAN_AT_S + 8)
    assert ring.get_granted_share(2)[11] + ring.get_granted_share(5)[11] > 1
    assert ring.cluster.routers[1].synchronizer.blocked_links == {1}
    assert not ring.cluster.routers[0].synchronizer.blocked_links
    link_layer.set_paused(2, False)
    ring.cluster.scheduler.run_until(LOAN_AT_S + 10)
    assert not ring.cluster.routers[1].synchronizer.blocked_links


def test_a_release_during_the_delay_of_a_heal_gets_the_whole_flooding_bound():
    database = LinkStateDatabase(TOPOLOGY)
    delay = HealDelay(0, database)
    for sequence, (healed_links, now_s) in enumerate([([0], 10.0), ([], 10.9)], start=1):
        entry = LoanRevocation(0, sequence, until_s=52.0, released_until_s=50.0 + sequence)
        database.merge_advertisements([entry])
        delay.advance(healed_links, now_s)
    for now_s, expected_links in (11.8, {0}), (11.9, set()):
        delay.advance([], now_s)
        assert delay.delayed_links == expected_links
