"""The relays move shares in rounds, so the work of a transfer does not grow with the delays."""

import random
from collections import Counter

import pytest

from geltrun.model.shares import MemberReport, RelayUpdate
from geltrun.router.shares.rounds import (
    MAX_REPLY_TIMEOUT_S,
    MIN_REPLY_TIMEOUT_S,
    ROUND_MODULUS,
    Barrier,
    RoundTimer,
)
from geltrun.router.shares.timing import ShareTiming
from tests.router.shares.test_reactions import STEP_AT_S, Ring, build_traffic, restart_router


@pytest.mark.parametrize("delay_s", [0.0, 0.05, 0.3])
def test_a_transfer_costs_a_router_four_updates_and_two_changes_whatever_the_delays(delay_s):
    def draw_delays(receiver, message):
        update_counts[receiver] += isinstance(message, RelayUpdate)
        return (generator.uniform(delay_s / 2, delay_s),)

    def record_units():
        for site, router in ring.cluster.routers.items():
            units[site].add(router.core.shares.granted_units)

    ring, generator, update_counts = Ring(), random.Random(1), Counter()
    units = [set() for _ in range(6)]
    ring.run_until(STEP_AT_S + 1.9)
    ring.draw_share_delays = draw_delays
    ring.cluster.scheduler.run_until(STEP_AT_S + 9, record_units)
    assert ring.get_granted_share(2)[4] > 0.8
    assert max(update_counts.values()) <= 4 + 1  # and one renewal
    assert max(map(len, units)) <= 1 + 2


@pytest.mark.parametrize(
    ("reply_times_s", "expected_s"),
    [
        ([0.1, 0.1, 0.1, 0.3], 0.3),
        ([0.1, 0.1, 0.1], MIN_REPLY_TIMEOUT_S),
        ([0.1, 0.5], 1.5),
        ([0.1], MAX_REPLY_TIMEOUT_S),
    ],
)
def test_a_barrier_waits_for_late_replies_in_proportion_to_the_others(reply_times_s, expected_s):
    barrier = Barrier()
    barrier.start_wait(range(4), 0.0)
    for sender, time_s in enumerate(reply_times_s):
        barrier.record_message(sender, True, time_s)
    assert barrier.ends_at_s == pytest.approx(expected_s)


def test_a_silent_sender_delays_only_one_round_until_it_is_heard():
    barrier = Barrier()
    for now_s, expected_s in (0.0, MAX_REPLY_TIMEOUT_S), (5.0, 5.0), (6.0, 6.0):
        barrier.start_wait([7], now_s)
        assert barrier.ends_at_s == expected_s
    barrier.record_message(7, False, 7.0)
    barrier.start_wait([7], 8.0)
    assert barrier.ends_at_s == 8.0 + MAX_REPLY_TIMEOUT_S


def test_a_relay_joins_a_round_whose_number_has_wrapped():
    rounds = RoundTimer(ShareTiming(10.0, 40.0, 2.25))
    rounds.number = ROUND_MODULUS - 1
    rounds.record_peer_report(1, 3, False, False, 5.0)
    assert rounds.get_report_time() == 5.0
    assert rounds.start_reports([1], 5.0) == (3, False, False)
    assert rounds.get_update_time() == 5.0


def test_a_restarted_router_soon_shares_the_one_renewal_of_each_interval():
    def count_message(receiver, message):
        counts[type(message), receiver if isinstance(message, RelayUpdate) else message.sender] += 1
        return (0.0,)

    ring, counts = Ring(traffic=build_traffic([[20, 20]] * 10)), Counter()
    ring.run_until(35)
    restart_router(ring, 4)
    ring.run_until(65)
    ring.draw_share_delays = count_message
    ring.run_until(165)
    assert [counts[RelayUpdate, site] for site in (4, 5)] == [10, 10]
    assert [counts[MemberReport, site] for site in (4, 5)] == [10, 10]
